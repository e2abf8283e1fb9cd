//! `plead`: forces one new sharing after another (K2).
//!
//! For every sharing one liar says that it has no share. They take turns, so that no seat's wait
//! doubles while another could still plead at once.

use basin_protocol::log::{Plea, Post};
use basin_protocol::statement::Signed;

use super::{Letter, Plot, Trick};

#[derive(Default)]
pub struct Plead {
    /// The sharing that it has pleaded about in this epoch.
    pleaded: Option<u64>,
}

impl Plead {
    fn plead(&mut self, plot: &mut Plot) -> Option<()> {
        let (log, author) = (&plot.known().log, plot.me());
        let sharing = log.state().sharings.last()?.id.slot;
        if self.pleaded == Some(sharing) || log.state().plan.is_some() {
            return None;
        }
        self.pleaded = Some(sharing);
        let in_force = plot.known().rosters.in_force(plot.now_ms);
        let may_plead = |liar: &_| log.state().may_plead(liar, in_force, plot.now_ms);
        let mut liars = plot.keys(plot.liars());
        liars.sort_by_key(|liar| log.state().plea_waits.contains_key(liar));
        // If none may, the first tries anyway.
        (*liars.iter().find(|liar| may_plead(liar)).or(liars.first())? == author).then_some(())?;
        let plea = Plea { author, sharing, key_epoch: 0 };
        let plea = Signed::new(plea, plot.roster().charter_scope, &plot.identity);
        plot.post(Letter::unasked(plot.roster().witness_keys(), Post::Plea(plea)));
        plot.count("false_pleas");
        Some(())
    }
}

impl Trick for Plead {
    fn open(&mut self, _plot: &mut Plot) {
        self.pleaded = None;
    }

    fn act(&mut self, plot: &mut Plot) {
        self.plead(plot);
    }
}
