//! Up to which reading a relay knows the scale (O11).
//!
//! A reading can come before the roster that has calibrated it. So the rosters here give its scale only if
//! its reports [bear that out](Scale::is_borne_out_by), or the witnesses have since confirmed that none is lacking (P2).

use std::sync::{Mutex, OnceLock};
use std::time::Duration;

use basin_api::wire::OutcomeJson;
use basin_reading::{Datum, Epoch, Outcome, Reading, Scale};
use tokio::time::sleep;

use crate::{Archive, RECENT_REPORT_EPOCHS, lock};

const RETRY: Duration = Duration::from_millis(250);

/// The newest reading whose scale is known. It is unset at a server that judges no levels.
pub(crate) type KnownScale = OnceLock<Mutex<Option<Reading>>>;

impl Archive {
    /// The first epoch from which levels are measured from the same datum as in this one, without a break.
    pub fn first_on_the_datum_of(&self, epoch: Epoch) -> Epoch {
        let Some(own) = self.roster_at(epoch) else { return 0 };
        let same = self.last_run_of_rosters(|it| {
            it.from_epoch <= epoch
                && Datum::are_same(it.annex.datum.as_ref(), own.annex.datum.as_ref())
        });
        same.start
    }

    /// The newest reading that is known to be on the scale of its roster here. So are all earlier ones.
    pub fn latest_of_known_scale(&self) -> Option<OutcomeJson> {
        let latest = self.latest()?;
        let Some(known) = self.held_reports().known_scale.get() else { return Some(latest) };
        let mut last = *lock(known);
        let first = last.map_or(0, |it| it.epoch + 1);
        for epoch in first.max(latest.epoch.saturating_sub(RECENT_REPORT_EPOCHS))..=latest.epoch {
            let Some(level_mm) = self.outcome(epoch).and_then(Outcome::level_mm) else { continue };
            if Scale::is_borne_out_by(self.bound_mm(epoch, level_mm)) {
                last = Some(Reading::new(self.reach(), self.schedule(), epoch, level_mm));
            }
        }
        let epoch = advance(known, last?).epoch;
        Some(if epoch >= latest.epoch {
            latest
        } else {
            self.json(epoch, Some(self.outcome(epoch)?))
        })
    }

    /// From this call on, a reading's scale is in doubt until something bears it out. The future asks the
    /// witnesses whenever nothing else does, and never ends. If no quorum answers, it goes by `has_all_rosters`,
    /// since a relay that hears few witnesses must still warn of a flood.
    pub fn confirm_scales<A: Fn() -> F, F: Future<Output = bool>>(
        &self,
        has_all_rosters: A,
    ) -> impl Future<Output = ()> + use<A, F> {
        self.held_reports().known_scale.get_or_init(Mutex::default);
        let (archive, mut changes) = (self.clone(), self.changes());
        async move {
            loop {
                while archive.has_lost_rosters() {
                    match has_all_rosters().await {
                        true => archive.trust_its_rosters(),
                        false => sleep(RETRY).await,
                    }
                }
                let reader = archive.clone();
                let in_doubt = match archive.is_the_news_in_memory() {
                    true => Ok(reader.latest_in_doubt()),
                    false => tokio::task::spawn_blocking(move || reader.latest_in_doubt()).await,
                };
                match in_doubt {
                    Ok(Some(reading))
                        if archive.confirm().await.is_some() || has_all_rosters().await =>
                    {
                        archive
                            .held_reports()
                            .known_scale
                            .get()
                            .map(|known| advance(known, reading));
                        archive.signal_change();
                    }
                    Ok(None) => _ = changes.changed().await,
                    _ => sleep(RETRY).await,
                }
            }
        }
    }

    /// Whether [`Archive::confirm_scales`] has been called, whose future must then be kept running.
    pub fn doubts_scales(&self) -> bool {
        self.held_reports().known_scale.get().is_some()
    }

    /// Whether only the newest reading may be in doubt, and that can be found out without the disk.
    fn is_the_news_in_memory(&self) -> bool {
        let known = self.held_reports().known_scale.get().and_then(|it| *lock(it));
        known.zip(self.store().newest_signed()).is_some_and(|(known, (epoch, _))| {
            let epochs = known.epoch..=epoch;
            self.newest(0..=Epoch::MAX) == Some(epoch)
                && epoch.abs_diff(known.epoch) <= 1
                && epochs.into_iter().all(|it| self.has_reports_in_memory(it))
        })
    }

    /// The newest reading, if its scale is not known.
    fn latest_in_doubt(&self) -> Option<Reading> {
        let latest = self.latest()?.signed_reading()?.reading;
        self.latest_of_known_scale().is_none_or(|it| it.epoch < latest.epoch).then_some(latest)
    }
}

fn advance(known: &Mutex<Option<Reading>>, reading: Reading) -> Reading {
    let mut known = lock(known);
    known.take_if(|it| it.epoch < reading.epoch);
    *known.get_or_insert(reading)
}
