//! What the page says of the stations' reports, while no signed level tells residents enough.

use basin_archive::Archive;
use basin_reading::{Reported, Unconfirmed};
use serde::Serialize;

use crate::evidence::NARROW_MM;
use crate::words::{metres, span};

#[derive(Serialize)]
pub struct Reports {
    time_ms: u64,
    pub text: String,
}

impl Reports {
    /// `None` while the reach signs on time and within a narrow bound, or nothing is reported.
    pub fn of(archive: &Archive) -> Option<Self> {
        let (schedule, latest) = (archive.schedule(), archive.latest());
        let running = schedule.epoch_at(archive.present_ms());
        let (epoch, reported, why) = match latest.filter(|it| it.epoch + 1 >= running) {
            Some(latest) if latest.bound_mm <= Some(NARROW_MM) => return None,
            Some(latest) => (latest.epoch, archive.reported(latest.epoch)?, "The gauges differ"),
            None => {
                let (epoch, reported) = archive.newest_reported()?;
                (epoch, reported, "The gauges have signed no level just now")
            }
        };
        let text = match reported {
            Reported::Bracket(bracket) => format!(
                "{why}. Their {} reports put the river {}.",
                bracket.reports(),
                span([bracket.low_mm(), bracket.high_mm()])
            ),
            Reported::Unconfirmed(Unconfirmed { reports, lowest_mm, median_mm, highest_mm }) => {
                format!(
                    "UNCONFIRMED: only {reports} of the gauges can be heard, too few to rule out faulty ones. \
                 The lowest says {}\u{a0}m, the median {}\u{a0}m and the highest {}\u{a0}m.",
                    metres(&lowest_mm),
                    metres(&median_mm),
                    metres(&highest_mm)
                )
            }
        };
        Some(Self { time_ms: schedule.tick_ms(epoch), text })
    }
}
