//! `patient`: forces the wait for late reports, and then spoils the signing unblamed (A2, S7).
//!
//! The liars keep their reports back until there is a proposal, so all stay awaited and too few report
//! for the witnesses to close early. One liar in each attempt then keeps its share back, and hands it
//! in once it is of no use. The gang's [`Habits`](super::Habits) vary all of that.

use std::collections::{BTreeMap, BTreeSet};

use basin_protocol::history;
use basin_protocol::signing::{Call, Reply, Topic};
use basin_protocol::wire::{Message, ToStation, ToWitness};
use basin_reading::{Epoch, NodeKey};

use super::stall_signing::plausible_share;
use super::{Hold, Letter, Plot, Trick};

#[derive(Default)]
pub struct Patient {
    /// The copies of its report that wait for the proposal.
    reports: Vec<Letter>,
    /// The attempts that fall to this liar, by coordinator, epoch and number.
    doomed: BTreeSet<(NodeKey, Epoch, u32)>,
    /// How many of those it has answered in this epoch, by coordinator.
    answers: BTreeMap<NodeKey, usize>,
    /// The shares that it hands in once their epoch is signed.
    held: Vec<(Epoch, Letter)>,
}

impl Patient {
    fn spoil(&mut self, plot: &mut Plot, epoch: Epoch, reply: Reply, letter: Letter) {
        plot.count("attempts_spoiled");
        match plot.gang.habits.hold {
            Hold::UntilSigned => self.held.push((epoch, letter)),
            Hold::JustInTime => plot.post_at(plot.now_ms + 3 * plot.delta_ms(), letter),
            Hold::ForGood => {}
            Hold::Corrupt => {
                let share = reply.share.map(|(number, _)| number).zip(plausible_share(plot));
                let message = Message::ToWitness(ToWitness::Signing(Reply { share, ..reply }));
                plot.post(Letter { message, ..letter });
            }
        }
    }
}

impl Trick for Patient {
    fn open(&mut self, plot: &mut Plot) {
        self.reports.clear();
        self.answers.clear();
        self.doomed.retain(|(_, epoch, _)| epoch + 1 >= plot.epoch());
        self.held.retain(|(epoch, _)| epoch + 1 >= plot.epoch());
    }

    fn hear(&mut self, plot: &mut Plot, from: NodeKey, message: &Message) -> bool {
        if let Message::ToStation(ToStation::Proposal(..)) = message {
            self.reports.drain(..).for_each(|letter| plot.post(letter));
        }
        if let Message::History(history::Message::News(news)) = message {
            let is_signed = |epoch: Epoch| news.signed.iter().any(|(it, ..)| *it == epoch);
            let useless = self.held.extract_if(.., |(epoch, _)| is_signed(*epoch));
            useless.for_each(|(_, letter)| plot.post(letter));
        }
        if let Message::ToStation(ToStation::Signing { call, .. }) = message
            && let Call { topic: Topic::Reading(epoch), attempt: Some(attempt), .. } = call
            && !(plot.gang.habits.relent && *epoch < plot.epoch())
        {
            let habits = plot.gang.habits;
            let mut liars = plot.liars().iter().enumerate();
            let spoiler = liars.find(|(rank, seat)| {
                attempt.signers().contains(*seat) && habits.spoils(*epoch, *rank)
            });
            if spoiler.is_some_and(|(_, seat)| Some(seat) == plot.seat()) {
                self.doomed.insert((from, *epoch, attempt.number));
            }
        }
        true
    }

    fn say(&mut self, plot: &mut Plot, mut letter: Letter) -> Option<Letter> {
        let Some(rank) = plot.rank() else { return Some(letter) };
        let (habits, liars) = (plot.gang.habits, plot.liars().len());
        if let Message::ToWitness(ToWitness::Report { epoch, offers, .. }) = &mut letter.message {
            offers.retain(|_| !habits.abstains(*epoch, rank, liars));
            if habits.reports_late(*epoch, rank, liars) {
                plot.count("reports_delayed");
                self.reports.push(letter);
                return None;
            }
        }
        let Message::ToWitness(ToWitness::Signing(reply)) = letter.message else {
            return Some(letter);
        };
        let Topic::Reading(epoch) = reply.topic else { return Some(letter) };
        let coordinator = *letter.to.first()?;
        match reply.share {
            Some((number, _)) if self.doomed.remove(&(coordinator, epoch, number)) => {
                let answers = self.answers.entry(coordinator).or_default();
                *answers += 1;
                if *answers <= habits.good_answers {
                    return Some(letter);
                }
                self.spoil(plot, epoch, reply, letter);
                None
            }
            _ => (!habits.abstains(epoch, rank, liars)).then_some(letter),
        }
    }

    fn act(&mut self, plot: &mut Plot) {
        let at_ms = plot.gang.habits.report_at_ms.filter(|_| !self.reports.is_empty());
        if at_ms.is_some_and(|it| plot.has_come(plot.tick_ms() + it)) {
            self.reports.drain(..).for_each(|letter| plot.post(letter));
        }
    }
}
