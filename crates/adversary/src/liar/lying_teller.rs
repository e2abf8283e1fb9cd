//! A witness that seconds any successor for the gang alone, and tells nobody of its lock.
//!
//! It waits for no nomination of the gang's, and minds neither the time, its lock nor what else it
//! has seconded. What the stations make of that is in [`rig_poll`](super::rig_poll).

use std::collections::BTreeMap;

use basin_protocol::election;
use basin_protocol::motion::{Motion, Resolution};
use basin_protocol::seats::Seat;
use basin_protocol::statement::Statement;
use basin_protocol::wire::Message;
use basin_reading::{NodeKey, Signature};
use rand::Rng;

use super::{Letter, Plot, Trick};

struct Case {
    motion: Motion,
    nominations: BTreeMap<Seat, Signature>,
    seconded: bool,
}

#[derive(Default)]
pub struct LyingTeller {
    cases: Vec<Case>,
}

impl LyingTeller {
    const MAX_CASES: usize = 16;

    fn take(&mut self, plot: &mut Plot, from: Seat, motion: &Motion, signature: Signature) {
        let is_new = self.cases.iter().all(|case| case.motion != *motion);
        if is_new && self.cases.len() < Self::MAX_CASES {
            let (motion, nominations) = (motion.clone(), BTreeMap::new());
            self.cases.push(Case { motion, nominations, seconded: false });
        }
        let open = self.cases.iter_mut().find(|case| case.motion == *motion && !case.seconded);
        let Some(case) = open else { return };
        case.nominations.insert(from, signature);
        let roster = plot.roster();
        let voters = (&roster.stations[..], roster.quorum().honest_alone());
        let Some(decides) = plot.complete(&case.nominations, voters, Statement::Nominate(motion))
        else {
            return;
        };
        case.seconded = true;
        let nominated = Resolution { motion: motion.clone(), decides };
        let signature = plot.sign(Statement::Second(motion));
        // Now and then it is open about it, or four such witnesses would never let a key be made.
        let to = if plot.dice("open second").gen_ratio(1, 4) {
            plot.liars().with(plot.honest())
        } else {
            plot.count("seconds_hidden");
            plot.liars()
        };
        let second = election::Message::Second { nominated, signature };
        plot.post(Letter::urgent(plot.keys(to), second.into()));
    }
}

impl Trick for LyingTeller {
    fn open(&mut self, plot: &mut Plot) {
        self.cases.retain(|case| case.motion.epoch >= plot.epoch());
    }

    fn hear(&mut self, plot: &mut Plot, from: NodeKey, message: &Message) -> bool {
        if let Message::Election(step) = message
            && let election::Message::Nominate { motion, signature } = &**step
            && let Some(seat) = plot.seat_of(&from)
        {
            self.take(plot, seat, motion, *signature);
        }
        true
    }

    fn say(&mut self, plot: &mut Plot, letter: Letter) -> Option<Letter> {
        let Message::Election(step) = &letter.message else { return Some(letter) };
        let is_lock = matches!(**step, election::Message::Elected(_));
        is_lock.then(|| plot.keep_in_gang("elections_hidden", letter))
    }
}
