//! Whether a reach is in flood, which puts it first at an overloaded witness (L3). It needs no setting.
//!
//! A river is **in flood** while it stands well above its **base**, which follows it down at once and up only
//! slowly. A witness goes by the readings, and by the bracket of an epoch that has none. A parked witness has
//! neither, so each station judges its own gauge, and says when that is in flood. Any 15 include an honest
//! station, so liars alone can claim no flood.

use std::collections::BTreeMap;

use basin_reading::{Epoch, NodeKey, Reported, Scale};

use crate::machine::{Action, Label, Saved};
use crate::statement::{load, put};
use crate::view::View;
use crate::witness::Witness;

/// More than liars can move a reading among sound gauges on a calm river.
const RISE_MM: i64 = 250;
/// The base rises by half a metre a day.
const MS_PER_MM: u64 = 180_000;
/// A flood lasts for so many epochs after its last sign. So witnesses whose news differs a little agree on it.
const HELD_EPOCHS: u64 = 24;
/// The base is saved once it is so much lower, which on a steady river is ten times a day.
const UNSAVED_MM: i64 = 50;
const LABEL: &str = "flood-base";
/// A hold that no reading shows is saved once it is so much longer.
const UNSAVED_EPOCHS: u64 = 4;
const HOLD_LABEL: &str = "flood-until";
/// A station repeats its word to a witness that still has the reach parked after so many epochs, and then after
/// twice as many each time. The word may have been lost, since the witness is overloaded.
const FIRST_REPEAT_EPOCHS: u64 = 2;
/// It repeats the word this often in any case.
const REPEAT_EPOCHS: u64 = HELD_EPOCHS / 2;

#[derive(Default)]
pub(super) struct Flood {
    /// The base less its rise since 1970, which makes it the least of all that has been seen on that scale.
    base: Option<(Scale, i64)>,
    saved: Option<(Scale, i64)>,
    /// How far above the base it was last seen. A calibration changes the levels, and not this.
    height_mm: i64,
    until: Epoch,
    /// At a witness: the same by brackets and the stations' words alone, and as it is saved.
    unsigned_until: Epoch,
    saved_until: Epoch,
    /// The epoch of the start. The readings before it are read again, for their hold is not saved.
    started: Epoch,
    /// At a witness: the last epoch in which each station said that its gauge is in flood.
    rising: BTreeMap<NodeKey, Epoch>,
    /// At a station: the last epoch in which it told each witness so, and after how many it may again.
    told: BTreeMap<NodeKey, (Epoch, u64)>,
}

impl Flood {
    /// A node may start in a flood. A base that a fast clock has dated would make one of any level.
    pub fn load(saved: &Saved, open: Epoch) -> Self {
        let newest = load::<(Epoch, Scale, i64)>(saved, LABEL).find(|it| it.0 <= open);
        let base = newest.map(|(_, scale, base_mm)| (scale, base_mm));
        let until = load(saved, HOLD_LABEL).find(|it| *it <= open + HELD_EPOCHS).unwrap_or(0);
        Self { base, saved: base, until, started: open, ..Self::default() }
    }

    pub fn save(&mut self, open: Epoch) -> impl Iterator<Item = Action> + use<> {
        let hold = (self.saved_until + UNSAVED_EPOCHS <= self.unsigned_until).then(|| {
            self.saved_until = self.unsigned_until;
            put(Label(HOLD_LABEL.into()), &self.saved_until)
        });
        self.save_the_base(open).into_iter().chain(hold)
    }

    fn save_the_base(&mut self, open: Epoch) -> Option<Action> {
        let (scale, base_mm) = self.base?;
        if self.saved.is_some_and(|it| it.0 == scale && it.1 < base_mm + UNSAVED_MM) {
            return None;
        }
        self.saved = self.base;
        Some(put(Label(LABEL.into()), &(open, scale, base_mm)))
    }

    pub fn is_on(&self, open: Epoch) -> bool {
        open < self.until
    }

    /// An honest gauge has reached `low_mm`, and one has not passed `high_mm`.
    fn note(&mut self, view: View, epoch: Epoch, (low_mm, high_mm): (i32, i32)) {
        let rosters = &view.known.rosters;
        let scale = rosters.at(view.epoch()).annex.scale;
        if rosters.at(epoch).annex.scale != scale {
            return;
        }
        let risen_mm = (rosters.schedule().tick_ms(epoch) / MS_PER_MM) as i64;
        let [low_mm, high_mm] = [low_mm, high_mm].map(|it| i64::from(it) - risen_mm);
        let known = self.base.filter(|it| it.0 == scale);
        let base_mm = known.map_or(high_mm - self.height_mm, |it| it.1.min(high_mm));
        (self.base, self.height_mm) = (Some((scale, base_mm)), (low_mm - base_mm).max(0));
        if self.height_mm >= RISE_MM {
            self.until = self.until.max(epoch + HELD_EPOCHS);
        }
    }

    pub fn on_sample(&mut self, view: View, epoch: Epoch, stage_mm: i32) {
        self.note(view, epoch, (stage_mm, stage_mm));
    }

    /// A witness calls this once an epoch.
    pub fn watch(&mut self, view: View, witness: &Witness) {
        let open = view.epoch();
        // Some of these may have been fetched only since the last look.
        for epoch in open.saturating_sub(HELD_EPOCHS)..self.started.min(open) {
            self.note_reading(view, epoch);
        }
        self.note_reading(view, open.saturating_sub(1));
        if !self.note_reading(view, open) {
            let reports = witness.checked_reports(open);
            let levels = reports.first_of(reports.authors()).into_iter();
            let levels = levels.map(|(seat, report)| (seat, report.level_mm));
            let reported = Reported::of(levels, view.known.rosters.at(open).quorum(), 0);
            if let Some(bracket) = reported.and_then(Reported::bracket) {
                self.note(view, open, (bracket.low_mm(), bracket.high_mm()));
                self.unsigned_until = self.until;
            }
        }
    }

    fn note_reading(&mut self, view: View, epoch: Epoch) -> bool {
        view.ledger.signed_mm(epoch).map(|mm| self.note(view, epoch, (mm, mm))).is_some()
    }

    /// Whether a station that is parked somewhere should tell this witness now that its gauge is in flood.
    pub fn must_tell(&mut self, open: Epoch, witness: NodeKey, is_parked: bool) -> bool {
        if !self.is_on(open + HELD_EPOCHS - 2) {
            self.told.retain(|_, (told, _)| open < *told + REPEAT_EPOCHS);
            return false;
        }
        let last = self.told.get(&witness).copied();
        let due = |(told, pause)| told + if is_parked { pause } else { REPEAT_EPOCHS };
        let is_due = last.is_none_or(|it| due(it) <= open);
        if is_due {
            let pause = last.map_or(FIRST_REPEAT_EPOCHS, |(_, it)| REPEAT_EPOCHS.min(2 * it));
            self.told.insert(witness, (open, pause));
        }
        is_due
    }

    /// The witness may have restarted, or missed the word while there was no connection.
    pub fn on_connected(&mut self, witness: &NodeKey) {
        self.told.remove(witness);
    }

    pub fn on_rising(&mut self, view: View, from: NodeKey) {
        let (open, roster) = (view.epoch(), view.known.rosters.at(view.epoch()));
        self.rising.insert(from, open);
        self.rising
            .retain(|it, said| open < *said + HELD_EPOCHS && roster.station_seat(it).is_some());
        if self.rising.len() >= roster.quorum().one_honest() {
            self.until = self.until.max(open + HELD_EPOCHS);
            self.unsigned_until = self.until;
        }
    }
}
