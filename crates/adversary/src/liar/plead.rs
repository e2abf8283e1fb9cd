//! `plead`: forces one new sharing after another, and tries to leave an honest station out of each.
//!
//! In every generation one liar says that it has no share. They take turns, so that no seat runs
//! into debt while another could still plead at once. Each generation has its *victim*, who hears
//! of the successor before the other honest stations, and of the plea too late to join in time.
//!
//! The gang confirms its shares to one honest station only. That one erases the sharings before,
//! while the others go on counting on them.

use basin_protocol::keeper::{self, Plea, generation_digest, tenure};
use basin_protocol::seats::keys_of;
use basin_protocol::wire::Message;
use basin_reading::{NodeKey, Roster};

use super::{Letter, Plot, Trick};

/// When, in Δ after the tick, the plea goes to all but the victim, and when to the victim.
const PLEA_DELTAS: u64 = 2;
const LATE_PLEA_DELTAS: u64 = 15;

#[derive(Default)]
pub struct Plead {
    has_pleaded: bool,
}

impl Trick for Plead {
    fn open(&mut self, _plot: &mut Plot) {
        self.has_pleaded = false;
    }

    fn say(&mut self, plot: &mut Plot, mut letter: Letter) -> Option<Letter> {
        match &letter.message {
            Message::Generation(signed) if signed.generation.roster.from_epoch > plot.epoch() => {
                reveal_unevenly(plot, &signed.generation.roster, &letter);
                Some(plot.keep_in_gang("successors_hoarded", letter))
            }
            Message::Keeper(keeper::Message::Plea(_)) => {
                Some(plot.keep_in_gang("pleas_withheld", letter))
            }
            Message::Keeper(keeper::Message::Confirm(confirmed))
                if *confirmed == tenure(&generation_digest(&plot.newest_roster())) =>
            {
                let confidant = plot.keys(plot.honest()).pop();
                let receivers = letter.to.len();
                letter.to.retain(|key| plot.gang.has(key) || Some(*key) == confidant);
                if letter.to.len() < receivers {
                    plot.count("confirmations_withheld");
                }
                Some(letter)
            }
            _ => Some(letter),
        }
    }

    fn act(&mut self, plot: &mut Plot) {
        if !self.has_pleaded && plot.has_come(plot.after_deltas_ms(PLEA_DELTAS)) {
            self.has_pleaded = true;
            plead(plot);
        }
    }
}

fn plead(plot: &mut Plot) {
    let roster = plot.roster();
    let Some((me, rank)) = plot.me().zip(plot.rank()) else { return };
    if roster.generation as usize % plot.liars().len() != rank {
        return;
    }
    let plea = Plea::new(&plot.identity, me, &generation_digest(&roster));
    let message = Message::Keeper(keeper::Message::Plea(plea));
    let (victim, others) = single_out(plot, &roster, keys_of(&roster.stations));
    plot.post_at(plot.after_deltas_ms(LATE_PLEA_DELTAS), Letter::urgent(victim, message.clone()));
    plot.post_and_confide(Letter::urgent(others, message));
    plot.count("false_pleas");
}

/// The victim learns of the successor at its first tick, while the others still speak of the last.
fn reveal_unevenly(plot: &mut Plot, successor: &Roster, letter: &Letter) {
    let (victim, others) = single_out(plot, successor, letter.to.clone());
    let tick_ms = plot.charter.schedule.tick_ms(successor.from_epoch);
    plot.post_at(tick_ms - plot.dossier().lag_ms, Letter { to: victim, ..letter.clone() });
    plot.post_at(tick_ms + plot.charter.delta_ms / 5, Letter { to: others, ..letter.clone() });
}

/// Parts `keys` into that of this generation's victim, and the rest.
fn single_out(plot: &Plot, roster: &Roster, keys: Vec<NodeKey>) -> (Vec<NodeKey>, Vec<NodeKey>) {
    let honest = plot.keys(plot.honest());
    let victim = honest.get(roster.generation as usize % honest.len().max(1));
    keys.into_iter().partition(|key| Some(key) == victim)
}
