//! How long each reach rests between two steps of signing an outage's blank pages (L1).
//!
//! The bulk turns that sign a page are the least of its cost. Every witness then checks and records it in an epoch's
//! turn, and every relay asks for it. So the pages go by the time that the threads have left after all of that.

use std::time::Duration;

/// The threads may be at work for this part of the time. Above it, the epochs begin to wait.
const FILL: f64 = 0.6;
/// The shortest rest is one part in so many of a period.
const PARTS: u32 = 64;

/// The rest after a review. It is a period at most, so that pages are signed in any overload.
pub fn next_rest(rest: Duration, period: Duration, at_work: f64, is_short: bool) -> Duration {
    if is_short {
        period
    } else if at_work > FILL {
        (2 * rest).clamp(period / PARTS, period)
    } else {
        Some(rest * 3 / 4).filter(|it| *it >= period / PARTS).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PERIOD: Duration = Duration::from_secs(5);

    #[test]
    fn l1_blank_pages_take_what_the_epochs_leave_and_never_fill_the_threads() {
        for epochs in [0.1, 0.3, 0.5] {
            // With a step in each period, the pages take a fiftieth of the threads.
            let at_work = |rest: Duration| epochs + 0.02 * PERIOD.div_duration_f64(rest);
            let next = |rest: &Duration| Some(next_rest(*rest, PERIOD, at_work(*rest), false));
            let loads = std::iter::successors(Some(PERIOD), next).map(at_work).skip(12).take(40);
            assert!(loads.clone().all(|it| it < 0.8), "{epochs}");
            assert!(loads.sum::<f64>() / 40.0 > 0.45, "{epochs}");
        }
    }

    #[test]
    fn l1_blank_pages_crawl_at_once_on_a_witness_that_is_short_and_soon_run_on_an_idle_one() {
        let crawl = next_rest(Duration::ZERO, PERIOD, 0.1, true);
        let later = (0..16).fold(crawl, |rest, _| next_rest(rest, PERIOD, 0.1, false));
        assert_eq!((crawl, later), (PERIOD, Duration::ZERO));
    }
}
