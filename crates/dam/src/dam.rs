//! The loop that hands the sources' news to the guards, and shows, saves and logs what they make of it.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use basin_reading::{Reading, SignedReading};
use tokio::sync::{mpsc, watch};
use tokio::time::{MissedTickBehavior, interval};

use crate::clock::Clocks;
use crate::config::{Config, DEFAULT_MAX_BOUND_MM};
use crate::disk::Writer;
use crate::evidence::Evidence;
use crate::guard::{Guard, Verdict};
use crate::registers::Panel;
use crate::source::{News, Offer};
use crate::status::Quality;
use crate::voucher::{BareVoucher, Pin, Vouched, VoucherFile};

const HEARTBEAT: Duration = Duration::from_secs(1);
/// How soon after a jump of the wall clock the dam asks the time.
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A doubt about the roster is raised again so often. Each time costs a station that is a source bytes.
const DOUBT_EVERY_MS: u64 = 500;

const OTHER_DATUM: &str = "the reach is not known to be on this dam's datum, so no level is good: \
                           convert the controller's set points, set `datum`, and restart the dam";

pub struct Reach {
    pub pin: Pin,
    /// Tells the reach's sources to ask for the time and the voucher now.
    pub doubts: watch::Sender<()>,
    pub saved_bare: Option<Arc<BareVoucher>>,
    guard: Guard,
    voucher_file: VoucherFile,
    has_time: bool,
    /// When it last raised a doubt about the roster, while that lasts.
    doubted_ms: Option<u64>,
    /// As last logged.
    quality: Quality,
}

impl Reach {
    fn take_voucher(&mut self, signed: &Vouched, source: &str, writer: &mut Writer) -> Result<()> {
        if let Some(saved) = &signed.saved_annex {
            self.guard.name_the_datum(saved.datum.clone());
        }
        if self.guard.vouch_on(&signed.voucher, signed.annex.as_ref())? {
            let generation = signed.voucher.generation;
            tracing::info!(reach = %self.pin.reach, generation, source, "learned the witnesses");
            if self.guard.status().is_on_another_datum {
                let datum = signed
                    .annex
                    .as_ref()
                    .and_then(|it| it.datum.as_ref())
                    .map_or("none".into(), ToString::to_string);
                tracing::error!(reach = %self.pin.reach, datum, "{OTHER_DATUM}");
            } else {
                // The saved voucher also tells the next start which datum to keep to.
                self.voucher_file.save(signed, writer);
            }
            self.doubts.send_replace(());
        }
        if let Some(generation) = signed.endorsement.as_ref().and_then(|it| self.guard.endorse(it))
        {
            tracing::info!(reach = %self.pin.reach, generation, source, "learned a roster that has no voucher yet");
            if self.guard.status().is_on_another_datum {
                tracing::error!(reach = %self.pin.reach, "{OTHER_DATUM}");
            }
            self.doubts.send_replace(());
        }
        Ok(())
    }

    fn log_quality(&mut self, clocks: Clocks) {
        let (reach, now) = (self.pin.reach, self.guard.status().quality(clocks));
        let (quality, was) = (now.name(), std::mem::replace(&mut self.quality, now).name());
        match now {
            _ if quality == was => {}
            Quality::Good => tracing::info!(%reach, quality, was, "the quality has changed"),
            _ => tracing::warn!(%reach, quality, was, "the quality has changed"),
        }
    }

    /// Goes on asking for as long as the time, or the roster, is unverified.
    fn mind_the_time(&mut self, clocks: Clocks) {
        let (reach, has_time) = (self.pin.reach, self.guard.status().time.now_ms(clocks).is_some());
        let is_in_doubt = self.guard.is_roster_in_doubt();
        self.doubted_ms.take_if(|ms| !is_in_doubt || *ms + DOUBT_EVERY_MS <= clocks.up_ms);
        if !has_time || (is_in_doubt && self.doubted_ms.is_none()) {
            self.doubted_ms = is_in_doubt.then_some(clocks.up_ms);
            self.doubts.send_replace(());
        }
        match (std::mem::replace(&mut self.has_time, has_time), has_time) {
            (false, true) => tracing::info!(%reach, "the witnesses have told the time"),
            (true, false) => tracing::warn!(%reach, "the time is unverified: asking the witnesses"),
            _ => {}
        }
    }
}

pub struct Dam {
    /// In the configuration's order.
    pub reaches: Vec<Reach>,
    pub panel: watch::Sender<Panel>,
    evidence: Evidence,
    writer: Writer,
    conflicts: u64,
}

impl Dam {
    pub fn new(config: &Config, config_path: &Path) -> Result<Self> {
        let evidence = Evidence::open(&config.evidence_dir)?;
        let (mut reaches, mut writer) = (Vec::new(), Writer::spawn()?);
        for entry in &config.reaches {
            let pin = Pin { reach: entry.reach, key: entry.key()? };
            let mut guard = Guard::new(pin.reach, pin.key, entry.period_ms, Clocks::read())
                .keeping_to(entry.datum.clone())
                .with_max_bound(entry.max_bound_mm.unwrap_or(DEFAULT_MAX_BOUND_MM));
            if evidence.count(entry.reach)? > 0 {
                let dir = config.evidence_dir.display();
                tracing::error!(reach = %entry.reach, %dir, "alarm: there is evidence of a conflict");
                guard.raise_alarm();
            }
            let dirs = [&config.dir, &config.evidence_dir].map(|it| Path::new(".").join(it));
            let voucher_file = VoucherFile::new(pin.reach, config_path, dirs);
            let saved_bare = voucher_file.restore(&pin, &mut guard, &mut writer)?.map(Arc::new);
            let doubts = watch::Sender::new(());
            reaches.push(Reach {
                pin,
                doubts,
                saved_bare,
                guard,
                voucher_file,
                has_time: false,
                doubted_ms: None,
                quality: Quality::TimeUnverified,
            });
        }
        let statuses = reaches.iter().map(|reach| reach.guard.status()).collect();
        let panel = watch::Sender::new(Panel { heartbeat: 0, reaches: statuses });
        Ok(Self { reaches, panel, evidence, writer, conflicts: 0 })
    }

    /// Returns only if the configuration turns out to be wrong.
    pub async fn run(mut self, mut offers: mpsc::Receiver<Offer>) -> Result<()> {
        let [mut heartbeat, mut look] = [HEARTBEAT, LOOK_EVERY].map(interval);
        heartbeat.set_missed_tick_behavior(MissedTickBehavior::Skip);
        look.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            tokio::select! {
                Some(offer) = offers.recv() => self.judge(offer)?,
                _ = heartbeat.tick() => self.beat(),
                _ = look.tick() => {}
            }
            self.writer.settle().await;
            self.show();
        }
    }

    fn beat(&mut self) {
        self.panel.send_modify(|panel| panel.heartbeat = panel.heartbeat.wrapping_add(1));
    }

    fn show(&mut self) {
        let clocks = Clocks::read();
        for reach in &mut self.reaches {
            reach.guard.tick(clocks);
            reach.mind_the_time(clocks);
            reach.log_quality(clocks);
        }
        let statuses = self.reaches.iter().map(|reach| reach.guard.status()).collect();
        self.panel.send_modify(|panel| panel.reaches = statuses);
    }

    fn judge(&mut self, Offer { position, news, source }: Offer) -> Result<()> {
        let reach = &mut self.reaches[position];
        reach.guard.tick(Clocks::read());
        let held_before = reach.guard.status().held;
        match news {
            News::Reading(offered) => self.judge_reading(position, offered, &source)?,
            News::Report(offered) => {
                if !reach.guard.offer_report(offered, &source) {
                    reach.doubts.send_replace(());
                }
            }
            News::Scale(claimed) => {
                if reach.guard.offer_scale(claimed) {
                    reach.doubts.send_replace(());
                }
            }
            News::Challenge(answered) => {
                if reach.guard.offer_answer(&answered) {
                    let by = answered.answer.signers().name();
                    tracing::info!(reach = %reach.pin.reach, by, source, "the challenge is answered");
                }
            }
            News::Witnesses { voucher, answers } => {
                voucher
                    .iter()
                    .try_for_each(|signed| reach.take_voucher(signed, &source, &mut self.writer))?;
                if let Some((clocks, generations)) = answers {
                    reach.guard.hear_generations(&generations);
                    reach.guard.hear(clocks);
                }
            }
        }
        let guard = &mut self.reaches[position].guard;
        if let Some(taken) = guard.status().held.filter(|held| Some(*held) != held_before) {
            let Reading { reach, epoch, level_mm, .. } = taken.signed.reading;
            tracing::info!(%reach, epoch, level_mm, source, "reading");
        }
        if let Some(pair) = guard.take_evidence() {
            self.evidence.save(pair, &mut self.writer);
        }
        Ok(())
    }

    fn judge_reading(
        &mut self,
        position: usize,
        offered: SignedReading,
        source: &str,
    ) -> Result<()> {
        let Reach { guard, doubts, .. } = &mut self.reaches[position];
        let (verdict, status) = (guard.offer(offered)?, guard.status());
        let (reach, epoch) = (status.reach, offered.reading.epoch);
        tracing::debug!(%reach, epoch, source, ?verdict);
        match verdict {
            Verdict::Conflicts(earlier) => self.log_conflict([earlier, offered]),
            // Ever more rarely, or a liar could fill the log.
            Verdict::Forged if status.forgeries.is_power_of_two() => {
                tracing::warn!(%reach, epoch, source, so_far = status.forgeries, "forged reading");
            }
            // The bound may be a loose one, or the witnesses' clocks may have been set.
            Verdict::Stale | Verdict::Early => doubts.send_replace(()),
            _ => {}
        }
        Ok(())
    }

    /// It may be news to the authority, or a replay without end, so it is logged ever more rarely.
    fn log_conflict(&mut self, pair: [SignedReading; 2]) {
        self.conflicts += 1;
        if self.conflicts.is_power_of_two() {
            let (evidence, so_far) = (Evidence::text(pair), self.conflicts);
            tracing::warn!(evidence, so_far, "an epoch has two signed readings");
        }
    }
}
