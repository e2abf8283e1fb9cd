//! A witness that stamps and closes anything.
//!
//! Each station that decides is sent a stamp for its own motion, whatever the others were sent and
//! whether or not the epoch is over. Only a successor's stamp it often keeps for the gang.
//! Asked afterwards, the witness has closed every slot.

use std::collections::BTreeMap;

use basin_protocol::motion::Motion;
use basin_protocol::seats::Seat;
use basin_protocol::statement::Statement;
use basin_protocol::tally::Endorsements;
use basin_protocol::wire::Message;
use basin_reading::{NodeKey, Signature};
use rand::Rng;

use super::false_history::ALL_MISSED;
use super::{Letter, Plot, Trick};

struct Case {
    motion: Motion,
    stamp: Signature,
    decides: BTreeMap<Seat, Signature>,
    /// Those who have decided it, and not yet been sent its stamp.
    owed: Vec<NodeKey>,
}

#[derive(Default)]
pub struct LyingWitness {
    cases: Vec<Case>,
}

impl LyingWitness {
    const MAX_CASES: usize = 64;

    fn case(&mut self, plot: &mut Plot, motion: &Motion) -> Option<&mut Case> {
        let is_new = self.cases.iter().all(|case| case.motion != *motion);
        if is_new && self.cases.len() < Self::MAX_CASES {
            if self.cases.iter().any(|case| case.motion.slot() == motion.slot()) {
                plot.count("double_stamps");
            }
            plot.count("stamps_without_quorum");
            self.cases.push(Case {
                motion: motion.clone(),
                stamp: plot.identity.sign(&Statement::Stamp(motion).bytes(plot.charter.reach)),
                decides: plot.all_sign(Statement::Decide(motion)).0.into_iter().collect(),
                owed: Vec::new(),
            });
        }
        self.cases.iter_mut().find(|case| case.motion == *motion)
    }
}

impl Trick for LyingWitness {
    fn open(&mut self, plot: &mut Plot) {
        self.cases.retain(|case| case.motion.epoch + 1 >= plot.epoch());
    }

    fn hear(&mut self, plot: &mut Plot, from: NodeKey, message: &Message) -> bool {
        let Message::Decide { motion, signature } = message else { return true };
        let Some((seat, case)) = plot.seat_of(&from).zip(self.case(plot, motion)) else {
            return true;
        };
        case.decides.insert(seat, *signature);
        if motion.successor().is_some() && plot.dice("hidden permit").gen_bool(0.5) {
            plot.count("successors_hidden");
        } else {
            case.owed.push(from);
        }
        // A stamp with decides is worth more, so it waits for them; in some epochs it forges them.
        let needed = plot.roster().quorum().honest_alone();
        let decides: Vec<_> = if plot.dice("decides").gen_bool(0.75) {
            case.decides.iter().map(|(seat, decide)| (*seat, *decide)).take(needed).collect()
        } else {
            (0..=Seat::MAX).take(needed).map(|seat| (seat, *signature)).collect()
        };
        if decides.len() == needed {
            let decides = Some(Endorsements(decides));
            let stamp = Message::Stamp { motion: motion.clone(), signature: case.stamp, decides };
            plot.post(Letter::urgent(std::mem::take(&mut case.owed), stamp));
        }
        true
    }

    fn say(&mut self, plot: &mut Plot, mut letter: Letter) -> Option<Letter> {
        match &mut letter.message {
            Message::Stamp { .. } => return Some(plot.keep_in_gang("stamps_hidden", letter)),
            Message::Answer(answer) => {
                (answer.claims, answer.readings) = (ALL_MISSED, Vec::new());
                let closed = Statement::closed(answer.window, ALL_MISSED.refused, &plot.roster());
                answer.claims.closing = Some(plot.identity.sign(&closed.bytes(plot.charter.reach)));
                plot.count("false_closings");
            }
            Message::Welcome(welcome) => welcome.pending = None,
            _ => {}
        }
        Some(letter)
    }
}
