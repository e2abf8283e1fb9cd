//! What the stations' messages are, by kind, without the transport's headers and repairs.

use std::collections::BTreeMap;
use std::fmt;

use basin_protocol::history;
use basin_protocol::wire::{Conflict, Message, ToStation, ToWitness};

/// By kind: how many messages, and their bytes.
#[derive(Clone, Debug, Default)]
pub struct Content(BTreeMap<&'static str, (u64, u64)>);

impl Content {
    pub fn add(&mut self, bytes: &[u8]) {
        self.count(Message::decode(bytes).as_ref().map_or("garbage", kind), 1, bytes.len() as u64);
    }

    pub(super) fn merge(&mut self, other: Self) {
        other.0.into_iter().for_each(|(kind, (messages, bytes))| self.count(kind, messages, bytes));
    }

    fn count(&mut self, kind: &'static str, messages: u64, bytes: u64) {
        let sums = self.0.entry(kind).or_default();
        *sums = (sums.0 + messages, sums.1 + bytes);
    }

    pub fn messages(&self, kind: &str) -> u64 {
        self.0.get(kind).map_or(0, |(messages, _)| *messages)
    }

    /// Writes the means for one station and epoch, with the heaviest kind first.
    pub(super) fn show(&self, f: &mut fmt::Formatter<'_>, station_epochs: u64) -> fmt::Result {
        let mut rows = Vec::from_iter(self.0.iter().map(|(kind, it)| (format!("  {kind}"), *it)));
        rows.sort_by_key(|(_, (_, bytes))| std::cmp::Reverse(*bytes));
        let all = self.0.values().fold((0, 0), |sums, it| (sums.0 + it.0, sums.1 + it.1));
        for (name, sums) in [("  content".into(), all)].into_iter().chain(rows) {
            let [messages, bytes] = [sums.0, sums.1].map(|it| it as f64 / station_epochs as f64);
            if bytes >= 0.5 {
                writeln!(f, "{name:13} {bytes:5.0} bytes in {messages:5.2} messages")?;
            }
        }
        Ok(())
    }
}

fn kind(message: &Message) -> &'static str {
    match message {
        Message::ToWitness(ToWitness::Report { .. }) => "reports",
        Message::ToWitness(
            ToWitness::Waited(_) | ToWitness::AskProposal(_) | ToWitness::PutOff { .. },
        )
        | Message::ToStation(ToStation::AskWaited(_)) => "waits",
        Message::ToWitness(ToWitness::Echo(_)) => "echoes",
        Message::ToWitness(ToWitness::Signing(_)) => "shares",
        Message::ToStation(ToStation::Proposal(..)) => "proposals",
        Message::ToStation(ToStation::Leftovers { .. }) => "leftovers",
        Message::ToStation(ToStation::Signing { .. }) => "calls",
        Message::History(history::Message::News(it)) if !it.pages.is_empty() => "pages",
        Message::ToStation(ToStation::Conflict(Conflict::Signed { .. }))
        | Message::History(history::Message::News(_)) => "outcomes",
        Message::ToStation(ToStation::Conflict(_) | ToStation::AskPrevotes(_)) => "rivals",
        Message::History(_) | Message::Hello(_) | Message::Welcome(_) => "history",
        Message::Position(_) => "positions",
        Message::ToWitness(ToWitness::Ticked { .. })
        | Message::ToStation(ToStation::Begun { .. })
        | Message::Time(_)
        | Message::Times(_)
        | Message::IsIt(_)
        | Message::Only { .. } => "time",
        Message::Log(_) | Message::ToWitness(ToWitness::Acknowledgement(_)) => "log",
        _ => "other",
    }
}
