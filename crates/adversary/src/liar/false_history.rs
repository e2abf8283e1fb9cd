//! `false-history`: forged readings, false `missed` marks and stale rosters for whoever asks
//! (C5, H1, P1).
//!
//! The gang tells one story, so that its claims add up. `basin-liar` tells it over HTTP too.

use basin_protocol::history::{self, Outcomes};
use basin_protocol::verdict::Verdict;
use basin_protocol::wire::{Conflict, Message, ToStation, ToWitness, Welcome};
use basin_reading::{Epoch, NodeKey, Present, Signature};
use rand::Rng;

use super::{Letter, Plot, Trick};

const FORGED_BY_MM: i32 = 1000;

pub struct FalseHistory;

impl Trick for FalseHistory {
    /// Nobody has to ask: it says at every tick that the epoch is missed.
    fn open(&mut self, plot: &mut Plot) {
        let settled = vec![plot.false_verdict(plot.epoch(), Verdict::Missed)];
        let news = history::Message::News(Outcomes { settled, ..Outcomes::default() });
        plot.post(Letter { to: plot.victims(), message: Message::History(news) });
        plot.count("false_missed_marks");
    }

    /// A station that believed that another level is signed would keep its share (A7).
    fn hear(&mut self, plot: &mut Plot, from: NodeKey, message: &Message) -> bool {
        if let Message::ToWitness(ToWitness::Echo(echo)) = message
            && !plot.gang.has(&from)
        {
            let (epoch, signature) = (echo.proposal.epoch, plot.identity.sign(b""));
            let level_mm = echo.proposal.level_mm.saturating_add(FORGED_BY_MM);
            let answer = ToStation::Conflict(Conflict::Signed { epoch, level_mm, signature });
            plot.post(Letter { to: vec![from], message: Message::ToStation(answer) });
            plot.count("forged_readings");
        }
        true
    }

    fn say(&mut self, plot: &mut Plot, mut letter: Letter) -> Option<Letter> {
        if letter.to.iter().all(|key| plot.gang.has(key)) {
            return Some(letter);
        }
        match &mut letter.message {
            Message::History(history::Message::Answer(outcomes)) => falsify(plot, outcomes),
            Message::Welcome(welcome) => falsify_welcome(plot, welcome),
            Message::Present(nonce, present, signature) => {
                falsify_present(plot, present);
                let text = present.message(plot.known().rosters.charter().reach, *nonce);
                *signature = plot.identity.sign(text.as_bytes());
            }
            Message::Rosters(_) => return Some(plot.keep_in_gang("stale_rosters", letter)),
            _ => {}
        }
        Some(letter)
    }
}

/// In some epochs it denies every reading. In others it changes them.
fn falsify(plot: &mut Plot, outcomes: &mut Outcomes) {
    if plot.dice("history").gen_bool(0.5) {
        let denied = outcomes.signed.drain(..).rev().take(4);
        let missed = denied.map(|(epoch, ..)| plot.false_verdict(epoch, Verdict::Missed));
        outcomes.settled = missed.collect();
        outcomes.pages.iter_mut().for_each(|it| it.page.missed = it.page.epochs().collect());
        plot.count("false_missed_marks");
    } else {
        outcomes.signed.iter_mut().for_each(forge);
        outcomes.signed.pop();
        outcomes.signed.push((plot.epoch() - 1, FORGED_BY_MM, plot.identity.sign(b"")));
        plot.count("forged_readings");
    }
}

/// A true signature on another level, or on the same level in another epoch.
fn forge((epoch, level_mm, _): &mut (Epoch, i32, Signature)) {
    match *epoch % 2 {
        0 => *level_mm = level_mm.saturating_add(FORGED_BY_MM),
        _ => *epoch -= 1,
    }
}

/// A node that believed it would vote without its locks under an old roster, or never start.
fn falsify_welcome(plot: &mut Plot, welcome: &mut Welcome) {
    (welcome.generation, welcome.head) = (0, None);
    welcome.amendments.clear();
    welcome.epoch_locks.clear();
    welcome.record_locks.clear();
    welcome.more_from = None;
    match plot.dice("welcome").gen_range(0..4) {
        0 => welcome.outcomes = Outcomes::default(),
        1 => welcome.generation = u64::MAX,
        2 => welcome.more_from = Some(plot.now_ms),
        _ => falsify(plot, &mut welcome.outcomes),
    }
    plot.count("stale_rosters");
}

/// A server that believed it would deny a reading, give an old roster or none, or keep a wrong time.
fn falsify_present(plot: &mut Plot, present: &mut Present) {
    match plot.epoch() % 4 {
        0 => *present = Present { clock_ms: 0, unvoted_from: 0, generation: 0 },
        1 => present.clock_ms = u64::MAX,
        2 => present.unvoted_from = Epoch::MAX,
        _ => present.generation = u64::MAX,
    }
    plot.count("false_presents");
}
