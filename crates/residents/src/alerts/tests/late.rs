//! Evidence that comes after later evidence has been judged.

use basin_reading::SignedReport;

use super::notices::{Agency, config};
use super::random::{Dice, LEVELS_MM};
use super::*;
use crate::notices::notice::{Kind, Notice};

#[derive(Clone, Copy)]
enum Piece {
    Outcome(Outcome),
    /// The reports of these seats.
    Reports(u8, u8, i32),
}

impl Agency {
    /// Its reports outlast their time in memory.
    fn with_reports(config: &str) -> Self {
        let agency = Self::with(config);
        let Relay { archive, dir, .. } = &agency.relay;
        let mut charter = charter();
        charter.settings.tolerance_mm = Some(500);
        archive.publish_roster(charter.into(), None);
        archive.keep_reports_in(&dir.path().join("reports"), 30).unwrap();
        agency
    }

    fn fetch(&self, minute: u64, piece: Piece) {
        let (archive, signature) = (&self.relay.archive, Signature::from_bytes(&[7; 64]));
        match piece {
            Piece::Outcome(it) => archive.record_unsynced(Vec::new(), &[(FIRST + minute, it)]),
            Piece::Reports(first, last, level_mm) => {
                let report = |it| SignedReport { station: NodeKey([it; 32]), level_mm, signature };
                archive.record_reports(FIRST + minute, &Vec::from_iter((first..=last).map(report)))
            }
        }
        .unwrap();
    }

    fn stage(&self) -> [Option<String>; 2] {
        let (given, place) = (&self.relay.watcher.given, settings(&self.settings).place);
        let of_feed = given.alerts.back().and_then(|it| it.stage.as_ref());
        [of_feed, given.course.stage(&place)].map(|it| it.map(|it| it.name.clone()))
    }
}

#[test]
fn a_crest_that_only_late_reports_prove_is_warned_of_and_told() {
    let (mut agency, mut consumer) = (Agency::with_reports(&config()), Consumer::default());
    agency.flow(0..10, CALM_MM);
    (10..50).for_each(|it| agency.fetch(it, Piece::Outcome(Outcome::Missed)));
    agency.fetch(49, Piece::Reports(1, 15, 2950));
    agency.run(50);
    assert_eq!(agency.told(), []);
    for (minute, level_mm) in [(12, MAJOR_MM), (13, 2950)] {
        agency.fetch(minute, Piece::Reports(1, 15, level_mm));
    }
    agency.run(51);
    consumer.read(&agency.relay, 51);
    assert_eq!(consumer.unended(51), ["Mill Bridge: Flood watch"]);
    let stages = agency.told().into_iter().filter(|it| it.0 == Kind::Stage).map(|it| it.1);
    assert_eq!(Vec::from_iter(stages), [Some("Major flood".into()), None]);
}

#[test]
fn reports_that_only_narrow_a_bracket_repeat_no_warning() {
    let mut agency = Agency::with_reports(&config());
    agency.flow(0..10, CALM_MM);
    agency.fetch(10, Piece::Reports(1, 14, 4500));
    agency.fetch(10, Piece::Reports(15, 15, 4600));
    for minute in 11..15 {
        agency.fetch(minute - 1, Piece::Outcome(Outcome::Missed));
        agency.fetch(minute, Piece::Reports(1, 15, 4500));
        agency.run(minute);
        agency.fetch(10, Piece::Reports(16, 30, 4550));
    }
    assert_eq!(agency.told(), [(Kind::Alert, Some("Flood".into()), false)]);
}

/// For each minute, what there is to fetch of it.
fn river(dice: &mut Dice, minutes: u64) -> Vec<Vec<Piece>> {
    let (mut level_mm, mut is_drowned, restlessness) = (CALM_MM, false, dice.pick(&[5, 15, 40]));
    let minute = |minute| {
        if minute > 0 && dice.percent(restlessness) {
            level_mm = dice.pick(&LEVELS_MM);
        }
        is_drowned = minute > 0 && is_drowned != dice.percent(10);
        let outcome = if is_drowned { Outcome::Missed } else { signed(level_mm) };
        let last = if is_drowned { dice.pick(&[10, 15, 15, 15]) } else { 30 };
        let reports =
            [(1, 8), (9, last)].map(|(first, last)| Piece::Reports(first, last, level_mm));
        [&reports[..], &[Piece::Outcome(outcome)]].concat()
    };
    (0..minutes).map(minute).collect()
}

/// Plays the river, and then six minutes in which it stays as it is. Returns the notices.
fn play(agency: &mut Agency, river: &[Vec<Piece>], mut dice: Option<&mut Dice>) -> Vec<Notice> {
    let (end, mut consumer) = (river.len() as u64, Consumer::default());
    let (mut due, mut told) = (BTreeMap::<u64, Vec<_>>::new(), Vec::new());
    let Piece::Reports(.., level_mm) = river[river.len() - 1][0] else { unreachable!() };
    let lateness = dice.as_mut().map_or(0, |it| it.pick(&[10, 40, 90]));
    let tail = vec![vec![Piece::Reports(1, 30, level_mm), Piece::Outcome(signed(level_mm))]; 6];
    for (minute, pieces) in (0..).zip(river.iter().chain(&tail)) {
        for &piece in pieces {
            let late = dice.as_mut().filter(|_| minute > 0);
            let late =
                late.and_then(|it| it.percent(lateness).then(|| it.pick(&[1, 2, 5, 30, 70])));
            let arrival = (minute + late.unwrap_or(0)).min(end.max(minute));
            due.entry(arrival).or_default().push((minute, piece));
        }
        due.remove(&minute).into_iter().flatten().for_each(|(of, piece)| agency.fetch(of, piece));
        match dice.as_mut().map(|it| (it.percent(4), it.percent(50))) {
            Some((true, true)) => agency.restart(minute),
            Some((true, false)) => agency.reload(minute),
            _ => {}
        }
        agency.run(minute);
        consumer.read(&agency.relay, minute);
        told.extend(agency.take());
    }
    let held = Vec::from_iter(consumer.standing.iter().map(|it| element(it, "headline")));
    let [standing, _] = agency.stage();
    assert_eq!(held.len(), standing.iter().len(), "the consumer holds {held:?}");
    assert!(held.iter().zip(&standing).all(|(held, it)| held.ends_with(it)), "{held:?}");
    told
}

fn list(notices: &[&Notice]) -> String {
    notices
        .iter()
        .map(|it| format!("{} {} {:?} {}\n", it.id, it.time, it.stage, it.superseded))
        .collect()
}

#[test]
fn whatever_the_order_of_its_evidence_a_flood_ends_in_the_same_warning_and_the_same_notices() {
    for seed in 0..std::env::var("BASIN_RIVERS").map_or(60, |it| it.parse().unwrap()) {
        println!("river {seed}");
        let mut dice = Dice::new(seed);
        let config = config()
            .replace("hysteresis_mm = 100", dice.pick(&["", "", "all_clear_after_s = 300"]))
            .replace("\"Severe\"", dice.pick(&["\"Severe\"", "\"Severe\", notify_only = true"]));
        let minutes = dice.pick(&[30, 60, 200]);
        let river = river(&mut dice, minutes);
        let [mut steady, mut troubled] = [(); 2].map(|()| Agency::with_reports(&config));
        let owed = play(&mut steady, &river, None);
        let told = play(&mut troubled, &river, Some(&mut dice));
        assert_eq!(troubled.stage(), steady.stage());

        let mut ids = std::collections::BTreeSet::new();
        assert!(told.iter().all(|it| ids.insert(&it.id)), "a notice is posted twice");
        for kind in [Kind::Alert, Kind::Stage] {
            let [mut owed, told] =
                [&owed, &told].map(|all| Vec::from_iter(all.iter().filter(|it| it.kind == kind)));
            let standing = |all: &[&Notice]| all.iter().rfind(|it| !it.superseded)?.stage.clone();
            assert_eq!(standing(&told), standing(&owed), "{kind:?}");
            // A relay that lacked an alert's reading has told of that stage by a later one, under a name of its own.
            let epoch = |it: &Notice| it.id.split('-').nth(2).unwrap().to_owned();
            owed.dedup_by_key(|it| it.stage.clone());
            for (at, notice) in owed.iter().enumerate() {
                let spell = epoch(notice)..owed.get(at + 1).map_or("~".into(), |it| epoch(it));
                let stands_in =
                    |it: &&Notice| it.stage == notice.stage && spell.contains(&epoch(it));
                let is_told = ids.contains(&notice.id) || told.iter().any(stands_in);
                assert!(
                    is_told,
                    "{} is among\n{}\nbut not\n{}",
                    notice.id,
                    list(&owed),
                    list(&told)
                );
            }
        }
    }
}

#[test]
fn a_closed_reach_gets_no_message_that_is_dated_after_its_closing() {
    for (first, edit_at) in [(0, 15), (0, 25), (12, 999), (0, 150)] {
        let (mut relay, mut consumer) = (Relay::new(), Consumer::default());
        let mut roster = charter();
        relay.archive.publish_roster(roster.clone().into(), None);
        (roster.generation, roster.from_epoch) = (1, FIRST + 20);
        roster.annex.closed_from = Some(FIRST + 20);
        relay.archive.publish_roster(roster.into(), Some(Vec::new().into()));
        for minute in first..200 {
            if minute < 20 {
                relay.learn(minute..minute + 1, if minute < 10 { CALM_MM } else { 4500 });
            }
            if minute == edit_at {
                relay.restart(
                    &EXAMPLE.replace("= 6000", "= 4400").replace("Go to", "Run to"),
                    minute,
                );
            }
            assert!(consumer.poll(&mut relay, minute).is_empty() || minute < 110, "{minute}");
        }
        assert!(consumer.sent_minutes().last().is_some_and(|it| *it < 20), "{edit_at}");
    }
}

#[test]
fn the_all_clear_ends_what_a_peer_gave_by_earlier_settings_and_has_itself_replaced() {
    let (mut relays, mut consumer) = ([(); 2].map(|()| Relay::steady(20)), Consumer::default());
    relays.iter_mut().for_each(|it| it.run(19));
    for (minute, advice) in [(20, "Run to"), (22, "Climb to")] {
        for (relay, minute) in relays.iter_mut().zip(minute..) {
            relay.restart(&EXAMPLE.replace("Go to", advice), minute);
            relay.learn(20..minute + 1, MAJOR_MM);
            relay.run(minute);
        }
        if minute == 20 {
            consumer.read(&relays[1], 21);
        }
    }
    let [relay, peer] = &mut relays;
    relay.watcher.peers = vec![Default::default()];
    relay.watcher.peers[0].note(peer.watcher.given.told());
    relay.learn(23..25, CALM_MM);
    assert_eq!(consumer.poll(relay, 24), NONE);
}

#[test]
fn an_emptied_relay_tells_of_no_further_flood_while_it_lacks_the_reports() {
    let river = || (0..).zip([CALM_MM, MAJOR_MM, 5700, 5700, 5700, CALM_MM]);
    let mut agency = Agency::with_reports(&config());
    for (minute, level_mm) in river() {
        agency.fetch(minute, Piece::Reports(1, 30, level_mm));
        agency.flow(minute..minute + 1, level_mm);
    }
    assert_eq!(agency.stages_told(), [Some("Major flood".into()), None]);
    let mut emptied = Agency::with_reports(&config());
    (emptied.outbox, emptied.relay.watcher.given) = (agency.outbox, agency.relay.watcher.given);
    emptied.restart(6);
    river().for_each(|(minute, level_mm)| emptied.relay.learn(minute..minute + 1, level_mm));
    emptied.flow(6..7, CALM_MM);
    assert_eq!(emptied.stages_told(), []);
}

#[test]
fn a_relay_that_has_lost_its_alerts_ends_its_own_warning_by_its_peers_all_clear() {
    let hear = |relay: &mut Relay, peer: &Relay| {
        relay.watcher.peers.resize_with(1, Default::default);
        relay.watcher.peers[0].note(peer.watcher.given.told());
    };
    let (mut hurried, mut peer, mut consumer) =
        (Relay::new(), Relay::steady(20), Consumer::default());
    hurried.learn(19..20, MAJOR_MM);
    assert_eq!(consumer.poll(&mut hurried, 19), [MAJOR]);
    hear(&mut peer, &hurried);
    let mut emptied = Relay::steady(20);
    for minute in 20..24 {
        hear(&mut peer, &emptied);
        hear(&mut emptied, &peer);
        [&peer, &emptied].iter().for_each(|it| it.learn(minute..minute + 1, CALM_MM));
        peer.run(minute);
        consumer.poll(&mut emptied, minute);
    }
    assert_eq!(consumer.standing, NONE);
    assert_eq!([peer, emptied].map(|it| it.watcher.given.alerts.len()), [3, 3]);
}
