//! A leader that forces the second view, and need never be deposed for it (A6, A7, A11).
//!
//! It proposes to so few stations that only the gang can make a certificate of their votes. Shown
//! that just before 5Δ, one station decides and does not complain, and the other fifteen are too
//! few. Or it shows it as the stations lock, or keeps it for [`late_chains`](super::late_chains).

use basin_protocol::agreement::ToStation;
use rand::seq::SliceRandom;

use super::forgery::Pull;
use super::{Plot, Trick};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Finale {
    BeforeTheComplaints,
    BeforeTheLocks,
    AfterTheLocks,
    Never,
}

pub struct LateCertificate {
    finales: &'static [Finale],
    has_proposed: bool,
    has_shown: bool,
}

impl LateCertificate {
    pub fn at_any_moment() -> Self {
        use Finale::*;
        let finales = &[BeforeTheComplaints, BeforeTheLocks, AfterTheLocks, Never];
        Self { finales, has_proposed: false, has_shown: false }
    }

    pub fn keeping_the_lead() -> Self {
        Self { finales: &[Finale::BeforeTheComplaints], ..Self::at_any_moment() }
    }

    fn show(&mut self, plot: &mut Plot) -> Option<()> {
        let at_ms = match self.finales.choose(&mut plot.dice("finale"))? {
            Finale::BeforeTheComplaints => plot.just_before(plot.instance.hand_in_ms()),
            Finale::BeforeTheLocks => plot.just_before(plot.instance.lock_ms()),
            Finale::AfterTheLocks => plot.instance.lock_ms(),
            Finale::Never => return None,
        };
        self.has_shown = plot.has_come(at_ms);
        let certificate = self.has_shown.then(|| plot.any_certificate())??;
        plot.post(plot.show(plot.pick_honest("last", 1), ToStation::Certificate(certificate)));
        plot.count("last_moment_certificates");
        Some(())
    }
}

impl Trick for LateCertificate {
    fn open(&mut self, _plot: &mut Plot) {
        (self.has_proposed, self.has_shown) = (false, false);
    }

    fn act(&mut self, plot: &mut Plot) {
        if !plot.i_lead() || self.has_shown {
            return;
        }
        if !self.has_proposed && plot.has_all_reports() {
            self.has_proposed = true;
            if let Some(proposal) = plot.proposal(plot.honest(), Pull::Up) {
                plot.post(plot.show(plot.dupes(), ToStation::Proposal(proposal)));
                plot.count("slow_agreements_forced");
            }
        }
        self.show(plot);
    }
}
