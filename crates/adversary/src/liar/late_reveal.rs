//! `late-reveal`: forces the slow agreement, and keeps it open to its last round.
//!
//! A lying leader proposes to so few stations that only the gang can make a certificate of their
//! votes. The gang also makes warrants of its own, each better than the last, and shows one in the
//! final moment of every round. The last goes to a single station, in the last round in which the
//! gang has enough signatures, and everybody else learns of it only in the round after that.

use basin_protocol::agreement::flood::Flood;
use basin_protocol::agreement::warrant::Warrant;
use basin_protocol::seats::Seats;
use basin_protocol::signing::leaders;
use basin_protocol::statement::Statement;
use basin_protocol::wire::Step;
use rand::Rng;
use rand::seq::SliceRandom;

use super::forgery::Pull;
use super::{Plot, Trick};

/// What is kept for the end.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Finale {
    /// Nobody can decide before the last round is over.
    Warrant,
    /// One station decides at once, and the rest must not decide otherwise.
    Certificate,
    /// The gang's votes reach some stations just too late to count.
    LateVotes,
}

#[derive(Default)]
pub struct LateReveal {
    /// Whoever signs a late chain is suspected when signers are chosen. A discreet gang therefore
    /// uses only those who have led and failed already, and makes nobody decide early.
    discreet: bool,
    proposed: bool,
    voted: bool,
    /// Each liar sees to one round.
    revealed: bool,
}

impl LateReveal {
    pub fn discreet() -> Self {
        Self { discreet: true, ..Self::default() }
    }

    fn finale(&self, plot: &Plot) -> Option<Finale> {
        let all = [Finale::Warrant, Finale::Certificate, Finale::LateVotes];
        let finales = if self.discreet { &all[..1] } else { &all };
        finales.choose(&mut plot.dice("finale")).copied()
    }

    fn revealers(&self, plot: &Plot) -> Seats {
        let Some((term, _)) = plot.dossier().term.filter(|_| self.discreet) else {
            return plot.liars();
        };
        let led = leaders(&plot.roster(), 0).into_iter().take(term as usize + 1);
        led.filter(|seat| plot.liars().contains(*seat)).collect()
    }

    fn vote_late(plot: &mut Plot) {
        if let Some(&level_mm) = plot.certifiable_mm().first() {
            let signature = plot.sign(Statement::Vote(plot.ballot(), level_mm));
            plot.post(plot.step(plot.dupes(), Step::Vote { level_mm, signature }));
            plot.count("late_votes");
        }
    }

    fn reveal(&self, plot: &mut Plot, round: usize) -> Option<()> {
        let revealers = self.revealers(plot);
        let rounds_left = revealers.len().checked_sub(round)?;
        let warrant = match (rounds_left, self.finale(plot)?) {
            (0, Finale::Certificate) => plot.certificate(*plot.certifiable_mm().first()?)?,
            _ => lowest_warrant_but(plot, rounds_left)?,
        };
        // Shown to all, a warrant is relayed by all to all: the largest burst that can be forced.
        let to: Seats = if rounds_left > 0 { plot.honest() } else { plot.pick_honest("last", 1) };
        plot.post(plot.step(to, plot.relay(warrant, revealers.iter().take(round).collect())));
        plot.count(if rounds_left > 0 { "late_reveals" } else { "last_round_reveals" });
        Some(())
    }
}

/// A warrant that leaves room for so many better ones.
fn lowest_warrant_but(plot: &Plot, better: usize) -> Option<Warrant> {
    let mut lows_mm: Vec<_> = plot.dossier().bounds.values().map(|(it, _)| it.low_mm).collect();
    lows_mm.sort_unstable();
    let honest_needed = plot.roster().quorum().one_honest().checked_sub(plot.liars().len())?;
    let lowest_mm = lows_mm.get(honest_needed.checked_sub(1)?)?;
    plot.bounded_warrant(lowest_mm.saturating_add(better as i32))
}

impl Trick for LateReveal {
    fn open(&mut self, _plot: &mut Plot) {
        *self = Self { discreet: self.discreet, ..Self::default() };
    }

    fn act(&mut self, plot: &mut Plot) {
        if plot.i_lead() && !self.proposed && plot.has_all_reports() {
            self.proposed = true;
            if let Some(proposal) = plot.proposal(plot.honest(), Pull::Up) {
                plot.post(plot.step(plot.dupes(), Step::Proposal(proposal)));
                plot.count("slow_agreements_forced");
            }
        }
        let rounds_late = plot.dice("votes").gen_range(0..2);
        let too_late_ms =
            plot.after_deltas_ms(Flood::START + rounds_late) + plot.charter.delta_ms / 4;
        if plot.gang_leads() && !self.voted && plot.has_come(too_late_ms) {
            self.voted = true;
            if self.finale(plot) == Some(Finale::LateVotes) {
                Self::vote_late(plot);
            }
        }
        // The slow agreement may also run under an honest leader, if the network has failed it.
        let Some(round) = plot.rank().map(|rank| rank + 1).filter(|_| !self.revealed) else {
            return;
        };
        if plot.has_come(plot.last_moment_ms(Flood::START + round as u64)) {
            self.revealed = true;
            if plot.dossier().levels_mm.is_empty() {
                self.reveal(plot, round);
            }
        }
    }
}
