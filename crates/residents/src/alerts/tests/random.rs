//! Random rivers, played to three relays with gaps, cuts, lost disks and different settings.

use rand_chacha::ChaCha8Rng;
use rand_core::{RngCore, SeedableRng};

use super::*;

const FAULTS_END: u64 = 200;
pub const LEVELS_MM: [i32; 8] = [1000, 1000, 2950, 3200, 3950, 4500, 5950, 6500];

pub struct Dice(ChaCha8Rng);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(ChaCha8Rng::seed_from_u64(seed))
    }

    pub fn percent(&mut self, chance: u32) -> bool {
        self.0.next_u32() % 100 < chance
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.0.next_u32() as usize % choices.len()]
    }

    fn config(&mut self) -> String {
        EXAMPLE
            .replace("3000", self.pick(&["2500", "3000", "3600"]))
            .replace("6000", self.pick(&["6000", "7000"]))
            .replace(
                "hysteresis_mm = 100",
                self.pick(&["hysteresis_mm = 100", "hysteresis_mm = 0"]),
            )
            .replace("floods@", self.pick(&["floods@", "alerts@"]))
            .replacen("Actual", self.pick(&["Actual", "Actual", "Test"]), 1)
    }
}

struct Troubled {
    relay: Relay,
    config: String,
    backup: Given,
    is_cut_off: bool,
}

impl Troubled {
    fn suffer(&mut self, dice: &mut Dice, minute: u64, may_be_changed: bool) {
        self.is_cut_off ^= dice.percent(5);
        let mut given = self.relay.watcher.given.clone();
        if dice.percent(3) {
            self.backup = given.clone();
        }
        if !dice.percent(4) {
            return;
        }
        if dice.percent(40) {
            self.relay = Relay::new();
        }
        if dice.percent(40) {
            given = if dice.percent(50) { self.backup.clone() } else { Given::default() };
        }
        if may_be_changed && dice.percent(50) {
            self.config = if dice.percent(50) { dice.config() } else { EXAMPLE.into() };
        }
        self.relay.start_with(given, &self.config, minute);
    }
}

fn rank(xml: &str) -> Option<usize> {
    ["Minor", "Moderate", "Severe", "Extreme"].iter().position(|it| *it == element(xml, "severity"))
}

pub fn reading_ms(xml: &str) -> u64 {
    element(xml.split_once("basin:time_ms").unwrap().1, "value").parse().unwrap()
}

/// The relay has the river's newest reading, so its consumer must be warned of that level at least.
fn check_warned(
    consumer: &Consumer,
    asked: &Troubled,
    level_mm: i32,
    writers: &BTreeMap<String, String>,
) {
    let settings = settings(&asked.config);
    let Some(owed) = settings.place.stages.iter().rfind(|it| it.level_mm <= level_mm) else {
        return;
    };
    let last = &asked.relay.watcher.given.alerts.back().unwrap().document.xml;
    // The one limit: a relay with a fresh reading has replaced that warning by other settings.
    let mut successors =
        std::iter::successors(Some(last), |it| consumer.ended_by.get(&full_name(it)));
    if let Some(other) = successors.find(|it| writers[&full_name(it)] != settings.digest()) {
        let age_ms = time_of(other, "sent") - reading_ms(other);
        return assert!(age_ms <= crate::stale_after_ms(&asked.relay.archive), "{other}");
    }
    let is_real = settings.issuer.status == crate::AlertStatus::Actual;
    let heeded =
        consumer.standing.iter().filter(|it| !is_real || element(it, "status") == "Actual");
    let highest = heeded.filter_map(|it| rank(it)).max();
    assert!(highest >= Some(owed.severity as usize), "a warning is hidden: {last}");
}

fn play(seed: u64, wait_minutes: u64) {
    let example = EXAMPLE
        .replace("hysteresis_mm = 100", &format!("all_clear_after_s = {}", 60 * wait_minutes));
    let mut dice = Dice::new(seed);
    let mut relays = [(); 3].map(|()| Troubled {
        relay: Relay::new(),
        config: EXAMPLE.into(),
        backup: Given::default(),
        is_cut_off: false,
    });
    for it in relays.iter_mut().filter(|_| wait_minutes > 0) {
        it.config.clone_from(&example);
        it.relay.start_with(Given::default(), &example, 0);
    }
    let (mut consumer, mut writers) = (Consumer::default(), BTreeMap::new());
    let (mut river, mut level_mm, mut is_silent) = (Vec::new(), CALM_MM, false);
    let restlessness = dice.pick(&[2, 10, 40]);
    for minute in 0..FAULTS_END + 92 + wait_minutes {
        let has_faults = minute < FAULTS_END;
        if dice.percent(restlessness) || !has_faults {
            level_mm = if has_faults { dice.pick(&LEVELS_MM) } else { CALM_MM };
        }
        is_silent = has_faults && is_silent != dice.percent(3);
        river.push((FIRST + minute, if is_silent { Outcome::Missed } else { signed(level_mm) }));
        for it in &mut relays {
            if has_faults {
                it.suffer(&mut dice, minute, seed % 2 == 1);
            }
            let back = dice.pick(&[1, 1, 1, 1, 1, 1, 3, 20, river.len()]).min(river.len());
            if !has_faults || !(it.is_cut_off || dice.percent(3)) {
                it.relay.archive.record(&river[river.len() - back..]).unwrap();
            }
            it.relay.run(minute);
        }

        let (asked, before) = (&relays[dice.pick(&[0, 0, 1, 2])], consumer.standing.clone());
        for alert in &asked.relay.watcher.given.alerts {
            assert!(
                (alert.reading.time_ms..time_ms(minute + 1)).contains(&alert.heading().sent_ms)
            );
            writers.insert(full_name(&alert.document.xml), alert.settings.clone());
        }
        consumer.read(&asked.relay, minute);
        for warning in &before {
            let Some(end) = consumer.ended_by.get(&full_name(warning)) else { continue };
            assert!(reading_ms(end) >= reading_ms(warning), "a staler relay ended {warning}");
            assert!(element(warning, "status") != "Actual" || element(end, "status") == "Actual");
        }
        let newest = river.iter().rev().find_map(|(epoch, it)| Some((*epoch, it.level_mm()?)));
        if let Some((epoch, level_mm)) = newest
            && asked.relay.archive.outcome(epoch).is_some()
        {
            check_warned(&consumer, asked, level_mm, &writers);
        }
    }
    assert_eq!(consumer.standing, NONE, "a warning outlasts its flood");
}

#[test]
fn no_warning_is_hidden_lowered_or_left_standing_whatever_befalls_the_relays() {
    let rivers = std::env::var("BASIN_RIVERS").map_or(60, |it| it.parse().unwrap());
    for seed in 0..rivers {
        println!("river {seed}");
        play(seed, 0);
        if seed % 5 == 0 {
            play(seed, [3, 20, 45][seed as usize % 3]);
        }
    }
}
