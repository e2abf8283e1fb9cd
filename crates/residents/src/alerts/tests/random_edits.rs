//! Random rivers, with random edits of the stages, a change of datum, slow clocks, and times in which the relay is down.

use std::collections::BTreeSet;

use super::datum::ZERO_MM;
use super::notices::Agency;
use super::random::{Dice, reading_ms};
use super::*;
use crate::AlertStatus;
use crate::notices::notice::{Kind, Notice};

/// Rivers that have shown what the first hundred do not.
const FOUND_BUGS: [u64; 1] = [508];
const MINUTES: u64 = 150;
const HYSTERESIS_MM: i32 = 100;
const RIVER_MM: [i32; 10] = [1000, 1000, 1000, 2500, 3950, 4500, 5500, 5950, 6500, 8500];
const STAGES_MM: [i32; 7] = [600, 2000, 3000, 4000, 5000, 6000, 8000];

#[derive(Clone, Copy, Debug)]
struct Mark {
    name: &'static str,
    level_mm: i32,
    kind: Kind,
}

/// One state of the settings, which the relay loads just before the reading of this minute.
#[derive(Debug)]
struct Edit {
    minute: u64,
    status: &'static str,
    marks: Vec<Mark>,
}

impl Edit {
    fn random(dice: &mut Dice, minute: u64) -> Self {
        let mut names =
            ["A", "B", "C", "D", "E", "F", "G", "H"].into_iter().skip(dice.pick(&[0, 1]));
        let mut marks = Vec::new();
        for level_mm in STAGES_MM {
            if dice.percent(if level_mm < CALM_MM { 15 } else { 45 }) {
                let kind = dice.pick(&[Kind::Alert, Kind::Stage]);
                marks.push(Mark { name: names.next().unwrap(), level_mm, kind });
            }
        }
        marks.push(Mark { name: "Top", level_mm: 9000, kind: Kind::Alert });
        Self { minute, status: dice.pick(&["Actual", "Actual", "Actual", "Exercise"]), marks }
    }

    /// A stage's instruction gives its level away, on either datum.
    fn config(&self) -> String {
        let row = |Mark { name, level_mm, kind }: &Mark| {
            let severity = if *level_mm < 5000 { "Minor" } else { "Extreme" };
            let notify_only = *kind == Kind::Stage;
            format!(
                "{{ name = '{name}', level_mm = {level_mm}, severity = '{severity}', \
                instruction = 'Mark {level_mm}.', notify_only = {notify_only} }},"
            )
        };
        let (status, rows) = (self.status, String::from_iter(self.marks.iter().map(row)));
        let converted = Vec::from_iter(self.marks.iter().map(|it| it.level_mm + ZERO_MM));
        format!(
            "title = 'Valley'\nnotify.url = 'https://warnings.example.org/basin'\n\
            alerts = {{ sender = 'floods@example.org', status = '{status}' }}\n\
            [[reaches]]\nreach = 'r07'\nname = 'Mill Bridge'\nstages = [{rows}]\n\
            datums.NAVD88.stages_mm = {converted:?}"
        )
    }

    fn reached(&self, kind: Kind, level_mm: i32) -> Option<Mark> {
        self.marks.iter().copied().rfind(|it| it.kind == kind && it.level_mm <= level_mm)
    }

    fn has_said(&self, notice: &Notice, mark: Mark) -> bool {
        (notice.kind, &*format!("{:?}", notice.status)) == (mark.kind, self.status)
            && notice.text.ends_with(&format!("Mark {}.", mark.level_mm))
    }
}

#[derive(Default)]
struct Record {
    river_mm: Vec<i32>,
    edits: Vec<Edit>,
    told: Vec<Notice>,
    /// The identifiers of the feed's messages.
    published: BTreeSet<String>,
    /// The minute in which each notice was posted.
    posted: Vec<u64>,
}

fn minute_of(notice: &Notice) -> u64 {
    let of_stage = || notice.id.split('-').nth(3).unwrap().parse().unwrap();
    (notice.cap.as_deref().map_or_else(of_stage, reading_ms) - time_ms(0)) / 60_000
}

/// The relay starts with its clock an hour slow and hears nobody, perhaps twice.
fn start_with_a_slow_clock(agency: &mut Agency, clock: &mut Dice, minute: u64, copied: u64) {
    let slow = minute.saturating_sub(60).max(copied - 1);
    for _ in 0..clock.pick(&[1, 2]) {
        agency.restart(slow);
        agency.relay.watcher.date_the_start(time_ms(slow), false);
        agency.outbox.note_news(agency.relay.watcher.teller.as_mut().unwrap());
    }
}

fn play(dice: &mut Dice, clock: &mut Dice) -> Record {
    let mut record = Record { edits: vec![Edit::random(dice, 0)], ..Record::default() };
    let mut agency = Agency::with(&record.edits[0].config());
    let (datum_from, restlessness) = (dice.pick(&[20, 60, 100, 999]), dice.pick(&[10, 30]));
    let mut roster = charter();
    agency.relay.archive.publish_roster(roster.clone().into(), None);
    (roster.generation, roster.from_epoch) = (1, FIRST + datum_from);
    roster.annex.datum = Some("NAVD88".to_owned().try_into().unwrap());
    agency.relay.archive.publish_roster(roster.clone().into(), Some(Vec::new().into()));
    let (mut level_mm, mut is_down, mut copied) = (CALM_MM, false, 0);
    for minute in 0..MINUTES {
        if minute > 0 && dice.percent(restlessness) {
            level_mm = dice.pick(&RIVER_MM);
        }
        record.river_mm.push(level_mm);
        let was_down = is_down;
        is_down = (1..MINUTES - 5).contains(&minute) && is_down != dice.percent(6);
        if is_down {
            continue;
        }
        let copy = |agency: &Agency, minutes: Range<u64>| {
            for it in minutes {
                let zero_mm = if it < datum_from { 0 } else { ZERO_MM };
                agency.relay.learn(it..it + 1, zero_mm + record.river_mm[it as usize]);
            }
        };
        let is_edited = minute > 0 && dice.percent(if was_down { 60 } else { 4 });
        if is_edited {
            record.edits.push(Edit::random(dice, minute));
            agency.settings = record.edits.last().unwrap().config();
        }
        agency.datum = roster.annex.datum.clone().filter(|_| minute >= datum_from);
        if was_down && clock.percent(40) {
            start_with_a_slow_clock(&mut agency, clock, minute, copied);
        } else if is_edited || was_down || minute == datum_from {
            agency.restart(minute);
        }
        let start_ms = time_ms(minute) - agency.relay.uptime_ms;
        agency.relay.watcher.date_the_start(start_ms, true);
        // The epochs that it has missed may come after the newest.
        if was_down && dice.percent(50) {
            copy(&agency, minute..minute + 1);
            agency.run(minute);
        }
        copy(&agency, copied..minute + 1);
        copied = minute + 1;
        agency.run(minute);
        let feed = agency.relay.watcher.given.documents();
        record.published.extend(feed.map(|it| element(&it.xml, "identifier").to_owned()));
        let is_of_a_stage = |it: &Notice| matches!(it.kind, Kind::Alert | Kind::Stage);
        record.told.extend(agency.take().into_iter().filter(is_of_a_stage));
        record.posted.resize(record.told.len(), minute);
    }
    record
}

fn mark_mm(notice: &Notice) -> Option<i32> {
    notice.text.rsplit_once("Mark ")?.1.trim_end_matches('.').parse().ok()
}

impl Record {
    /// The real warning that this all clear ends, though it has not expired, no higher one has replaced it, and the
    /// river has stayed at its stage.
    fn ended_too_soon(&self, at: usize) -> Option<&Notice> {
        let all_clear = &self.told[at];
        let cap = all_clear.cap.as_deref().filter(|_| all_clear.stage.is_none())?;
        let is_real = |it: &&Notice| it.kind == Kind::Alert && it.status == AlertStatus::Actual;
        let real = || self.told.iter().filter(is_real);
        self.told[..at].iter().filter(is_real).find(|warning| {
            let (Some(xml), Some(mm)) = (&warning.cap, mark_mm(warning)) else { return false };
            let mut minutes = minute_of(warning)..=minute_of(all_clear);
            element(cap, "references").contains(&full_name(xml))
                && time_of(xml, "expires") > time_of(cap, "sent") + 60_000
                && !real().any(|it| mark_mm(it) > Some(mm) && minutes.contains(&minute_of(it)))
                && minutes.all(|it| self.river_mm[it as usize] >= mm - HYSTERESIS_MM)
        })
    }

    /// Whether the river has reached this stage of the feed since the settings of that minute were loaded, or an
    /// earlier warning was as grave.
    fn is_grounded(&self, at: usize) -> bool {
        let (notice, minute) = (&self.told[at], self.posted[at]);
        let Some(level_mm) = mark_mm(notice) else { return true };
        // An edit of only the duty officer's stages is none to the feed.
        let public = |edit: &Edit| {
            let marks = edit.marks.iter().filter(|it| it.kind == Kind::Alert);
            (edit.status, Vec::from_iter(marks.map(|it| (it.name, it.level_mm))))
        };
        let loaded = self.edits.iter().rev().filter(|it| it.minute <= minute);
        let alike = loaded.take_while(|it| public(it) == public(self.in_force(minute)));
        let since = alike.last().unwrap().minute.saturating_sub(1);
        let covers = |it: &Notice| {
            it.kind == Kind::Alert
                && it.severity >= notice.severity
                && (it.severity > notice.severity
                    || it.stage >= notice.stage
                    || mark_mm(it) >= Some(level_mm))
        };
        (since..=minute).any(|it| self.river_mm[it as usize] >= level_mm)
            || self.told[..at].iter().filter(|it| self.published.contains(&it.id)).any(covers)
    }

    fn in_force(&self, minute: u64) -> &Edit {
        self.edits.iter().rfind(|it| it.minute <= minute).unwrap()
    }

    /// A rise through a stage of its time is told before the river leaves that stage.
    fn untold(&self, minute: u64, kind: Kind) -> Option<Mark> {
        let (edit, river_mm) = (self.in_force(minute), &self.river_mm[minute as usize - 1..]);
        let mark = edit.reached(kind, river_mm[1])?;
        let is_at_it = |mm: &&i32| **mm >= mark.level_mm - HYSTERESIS_MM;
        let spell = minute..minute + river_mm[1..].iter().take_while(is_at_it).count() as u64;
        let tells = |it: &Notice| edit.has_said(it, mark) && spell.contains(&minute_of(it));
        Some(mark).filter(|_| !is_at_it(&&river_mm[0]) && !self.told.iter().any(tells))
    }

    /// The river was at the notice's stage, by the settings of that time or those that began with that level.
    fn is_true(&self, notice: &Notice) -> bool {
        let minute = minute_of(notice);
        let Some(name) = &notice.stage else {
            let reached =
                self.in_force(minute).reached(Kind::Alert, self.river_mm[minute as usize]);
            return notice.kind == Kind::Stage || reached.is_none();
        };
        let level_mm = self.river_mm[minute as usize] + HYSTERESIS_MM;
        [self.in_force(minute), self.in_force(minute + 1)].iter().any(|edit| {
            let mut marks = edit.marks.iter().filter(|it| it.level_mm <= level_mm);
            marks.any(|it| it.name == name && edit.has_said(notice, *it))
        })
    }
}

#[test]
fn each_epoch_is_told_by_the_settings_of_its_time_whatever_is_edited() {
    let mut faults = Vec::new();
    let rivers = std::env::var("BASIN_RIVERS").map_or(100, |it| it.parse().unwrap());
    for seed in (0..rivers).chain(FOUND_BUGS) {
        let (record, mut ids) =
            (play(&mut Dice::new(seed), &mut Dice::new(!seed)), BTreeSet::new());
        for (minute, kind) in (1..MINUTES).flat_map(|it| [(it, Kind::Alert), (it, Kind::Stage)]) {
            let untold = record.untold(minute, kind);
            faults.extend(untold.map(|it| format!("river {seed}: untold at {minute}: {it:?}")));
        }
        for (at, notice) in record.told.iter().enumerate() {
            let minute = record.posted[at];
            if let Some(warning) = record.ended_too_soon(at) {
                faults.push(format!("river {seed}: ended at {minute}: {}", warning.text));
            }
            if record.published.contains(&notice.id) && !record.is_grounded(at) {
                faults.push(format!("river {seed}: unreached at {minute}: {}", notice.text));
            }
            if !ids.insert(&notice.id) {
                faults.push(format!("river {seed}: twice: {}", notice.text));
            }
            // The feed may repeat a former stage, by rules that have tests of their own.
            if !record.published.contains(&notice.id) && !record.is_true(notice) {
                faults.push(format!(
                    "river {seed}: false at {}: {}",
                    minute_of(notice),
                    notice.text
                ));
            }
        }
    }
    assert!(faults.is_empty(), "{}", faults.join("\n"));
}
