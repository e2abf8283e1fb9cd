//! How close the reach runs to its Δ.
//!
//! The measure is when a quorum of reports is in. Liars cannot make it later, and it includes all
//! that Δ must cover: delivery, processing and the difference between clocks.

use std::collections::VecDeque;

use crate::{Charter, Status};

#[derive(Default)]
pub struct Margin {
    /// Milliseconds after the tick, for the last epochs that had a quorum of reports.
    delays_ms: VecDeque<u64>,
}

impl Margin {
    const EPOCHS: usize = 12;

    pub fn note(&mut self, delay_ms: u64) {
        if self.delays_ms.len() == Self::EPOCHS {
            self.delays_ms.pop_front();
        }
        self.delays_ms.push_back(delay_ms);
    }

    pub fn report(&self, charter: &Charter, status: &mut Status) {
        let delta_ms = charter.delta_ms;
        let worst_ms = self.delays_ms.iter().copied().max().unwrap_or(0);
        status.metrics.insert("basin_delta_ms".into(), delta_ms);
        status.metrics.insert("basin_report_delay_ms".into(), worst_ms);
        // The worst epoch meets its deadline with hops of about Δ/2.
        let close = self.delays_ms.iter().filter(|delay_ms| 3 * **delay_ms > 2 * delta_ms).count();
        if 2 * close >= Self::EPOCHS {
            status.warnings.push(format!(
                "reports take up to {worst_ms} ms of the {delta_ms} ms allowed: \
                 check the links and the clocks, or raise the delay bound"
            ));
        }
    }
}

#[cfg(test)]
mod tests {
    use basin_reading::{NodeKey, ReachId, Schedule};

    use super::*;

    fn status_after(delays_ms: &[u64]) -> Status {
        let charter = Charter {
            reach: ReachId(1),
            schedule: Schedule { period_ms: 5000, phase_ms: 0 },
            delta_ms: 150,
            tolerance_mm: None,
            authority: NodeKey([0; 32]),
            founders: Vec::new(),
            founding_witnesses: Vec::new(),
        };
        let (mut margin, mut status) = (Margin::default(), Status::default());
        delays_ms.iter().for_each(|delay_ms| margin.note(*delay_ms));
        margin.report(&charter, &mut status);
        status
    }

    #[test]
    fn warns_of_a_lasting_delay_and_not_of_one_slow_epoch() {
        let once = status_after(&[70, 70, 400, 70, 70, 70, 70]);
        assert_eq!((once.metrics["basin_report_delay_ms"], once.warnings.len()), (400, 0));
        assert_eq!(status_after(&[101; 6]).warnings.len(), 1);
        assert_eq!(status_after(&[[101; 12], [70; 12]].concat()).warnings.len(), 0);
    }
}
