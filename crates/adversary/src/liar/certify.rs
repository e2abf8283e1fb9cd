//! A leader that makes a certificate of any two honest votes, and shows it to the voters alone (A6).

use std::collections::BTreeSet;

use basin_protocol::agreement::ToStation;

use super::{Plot, Trick};

#[derive(Default)]
pub struct Certify {
    /// Each level, and the voter that has been shown its certificate.
    shown: BTreeSet<(i32, u8)>,
}

impl Trick for Certify {
    fn open(&mut self, _plot: &mut Plot) {
        self.shown.clear();
    }

    fn act(&mut self, plot: &mut Plot) {
        if !plot.i_lead() {
            return;
        }
        let votes = plot.dossier().votes.iter().map(|(level_mm, it)| (*level_mm, it.seats()));
        for (level_mm, voters) in votes.collect::<Vec<_>>() {
            if voters.iter().any(|voter| !self.shown.contains(&(level_mm, voter)))
                && let Some(certificate) = plot.certificate(level_mm)
            {
                let to = voters.iter().filter(|voter| self.shown.insert((level_mm, *voter)));
                plot.post(plot.show(to.collect(), ToStation::Certificate(certificate)));
                plot.count("certificates_made");
            }
        }
    }
}
