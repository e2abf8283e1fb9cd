use std::sync::Arc;

use basin_reading::warning::Warning;
use basin_reading::{Epoch, NodeKey};

use super::teller::PACKETS_BYTES;
use super::*;
use crate::agreement::{Measured, Report};
use crate::fixture::{DELTA_MS, PERIOD_MS, Reach, rosters, station, witness};
use crate::log::{Confirmation, Post};
use crate::machine::Peer;
use crate::seats::Seats;
use crate::statement::{Statement, decode, encode};

/// A witness of a founded reach, which watches station 0.
struct Scene {
    reach: Reach,
    watch: Watch,
    epoch: Epoch,
}

/// What station 0 does in one epoch.
#[derive(Clone, Copy)]
enum Act {
    Nothing,
    Chatters,
    ReportsAfter(u64),
    Forges,
    Replays,
}
use Act::*;
const REPORTS: Act = ReportsAfter(10);

impl Scene {
    fn new() -> Self {
        let mut scene = Self::unconfirmed();
        let known = &scene.reach.known;
        let (sharing, scope) = (known.log.state().sharings[0], known.rosters.charter().scope);
        let signature = Confirmation(sharing.keep()).sign(scope, &station(0));
        scene.reach.post(Post::Confirmation { sharing: sharing.id.slot, holder: 0, signature });
        scene
    }

    fn unconfirmed() -> Self {
        let mut reach = Reach::founded(4);
        let member = Arc::clone(&reach.known.rosters.charter().stations[0]);
        reach.known.peers.insert(member.key, Peer { member, is_witness: false, is_expected: true });
        Self { epoch: reach.first_epoch(), reach, watch: Watch::default() }
    }

    fn says(&mut self, word: Word) {
        self.watch.on_heard(self.reach.view(), station(0).key());
        self.watch.on_word(station(0).key(), word);
    }

    fn report(&self, signer: u8, epoch: Epoch) -> (Epoch, Report) {
        let scope = self.reach.known.rosters.charter().scope;
        let scale = Default::default();
        let signature = Measured { epoch, level_mm: 7, scale }.sign(scope, &station(signer));
        (epoch, Report { level_mm: 7, scale, signature })
    }

    fn play(&mut self, act: Act) -> StationHealth {
        self.epoch += 1;
        let (epoch, from) = (self.epoch, station(0).key());
        self.reach.now_ms = epoch * PERIOD_MS + if let ReportsAfter(ms) = act { ms } else { 10 };
        let report = match act {
            ReportsAfter(_) => Some(self.report(0, epoch)),
            Forges => Some(self.report(1, epoch)),
            Replays => Some(self.report(0, epoch - 1)),
            Nothing | Chatters => None,
        };
        if !matches!(act, Nothing) {
            self.watch.on_heard(self.reach.view(), from);
        }
        if let Some((epoch, report)) = report {
            self.watch.on_report(self.reach.view(), from, epoch, report);
        }
        self.reach.now_ms = epoch * PERIOD_MS + PERIOD_MS / 2;
        self.watch.judge(self.reach.view(), &Default::default()).stations.remove(0)
    }

    fn after(&mut self, acts: &[Act]) -> Cause {
        Vec::from_iter(acts.iter().map(|act| self.play(*act))).pop().unwrap().cause
    }
}

fn broken(fault: &str) -> Vitals {
    Vitals { gauge_fault: Some(Text::new(fault)), ..sound() }
}

fn sound() -> Vitals {
    let version = Text::new("0.2.0+2a0b0f1");
    let (disk_free_mb, disk_mb, data_kb, up_s) = (20_000, 32_000, 6_300_000, 2_600_000);
    Vitals { version, disk_free_mb, disk_mb, data_kb, up_s, ..Vitals::default() }
}

#[test]
fn a_dead_box_is_told_from_a_dead_gauge_in_the_second_epoch_and_dated_from_the_first_sign() {
    let mut scene = Scene::new();
    scene.says(Word { vitals: broken("refused"), lacks_share: false });
    assert_eq!(scene.after(&[REPORTS, REPORTS, Chatters]), Cause::Reporting);
    let first_missing_ms = scene.epoch * PERIOD_MS;
    for _ in 0..20 {
        let health = scene.play(Chatters);
        assert_eq!((health.cause, health.since_ms), (Cause::GaugeFault, first_missing_ms));
    }
    assert_eq!(scene.after(&[REPORTS, REPORTS]), Cause::Reporting);
    let last_heard_ms = scene.epoch * PERIOD_MS + 10;
    scene.play(Nothing);
    let health = scene.play(Nothing);
    assert_eq!((health.cause, health.since_ms), (Cause::Unheard, last_heard_ms));
}

#[test]
fn a_station_that_says_all_is_well_is_not_ok_without_signed_timely_reports() {
    for (act, cause) in
        [(Chatters, Cause::Unreported), (Forges, Cause::Unusable), (Replays, Cause::Unusable)]
    {
        let mut scene = Scene::new();
        scene.says(Word { vitals: sound(), lacks_share: false });
        assert_eq!(scene.after(&[REPORTS, act, act]), cause);
    }
}

#[test]
fn a_station_that_reports_just_often_enough_is_not_ok_until_it_is_steady() {
    let mut scene = Scene::new();
    assert_eq!(scene.after(&[REPORTS, Chatters].repeat(4)), Cause::Unsteady);
    assert_eq!(scene.after(&[REPORTS; 12]), Cause::Reporting);
}

#[test]
fn a_station_is_late_once_most_of_its_recent_reports_are() {
    let (mut scene, slow) = (Scene::new(), ReportsAfter(3 * DELTA_MS));
    assert_eq!(scene.after(&[slow; 6]), Cause::Reporting);
    assert_eq!(scene.after(&[slow]), Cause::Slow { delay_ms: 3 * DELTA_MS as u32 });
    assert_eq!(scene.after(&[REPORTS; 6]), Cause::Reporting);
}

#[test]
fn a_station_has_no_share_if_it_has_confirmed_none_or_says_so() {
    assert_eq!(Scene::unconfirmed().after(&[REPORTS]), Cause::Unconfirmed);
    let mut scene = Scene::new();
    scene.says(Word { vitals: sound(), lacks_share: true });
    assert_eq!(scene.after(&[REPORTS]), Cause::LostShare);
}

#[test]
fn a_witness_that_has_just_started_calls_nobody_offline() {
    let mut scene = Scene::new();
    scene.reach.known.started = scene.reach.view().now;
    assert_eq!(scene.watch.judge(scene.reach.view(), &Default::default()).stations, []);
}

#[test]
fn a_slope_blocks_signing_only_once_stations_are_out() {
    let rosters = rosters(30, 4);
    let spread = |count| {
        let levels = (0..count).map(|seat| (100 * i32::from(seat), seat)).collect();
        Spread::of(levels, Seats::default(), rosters.charter()).unwrap()
    };
    assert_eq!(spread(30), Spread { blocks_signing: false, mm: 2700, lowest: 1, highest: 28 });
    assert_eq!(spread(16), Spread { blocks_signing: true, mm: 1300, lowest: 1, highest: 14 });
    assert!(!spread(15).blocks_signing, "too few reports are another cause");
}

#[test]
fn a_text_is_short_and_plain_however_it_was_encoded() {
    let hostile = format!("\x1b[2J\n\"\u{202e}{}", "x".repeat(100_000));
    assert_eq!(decode::<Text<10>>(&encode(&hostile)).unwrap().to_string(), "?[2J?'?xxx");
}

fn witnesses(count: u8) -> Vec<NodeKey> {
    (0..count).map(|it| witness(it).key()).collect()
}

/// The average over a day, with each word's packets.
fn bytes_per_epoch(count: u8, mut vitals: impl FnMut(&mut Teller, Epoch) -> Vitals) -> u64 {
    const DAY: u64 = 17_280;
    let (mut teller, witnesses) = (Teller::default(), witnesses(count));
    let bytes = (1000..1000 + DAY).map(|epoch| {
        let vitals = vitals(&mut teller, epoch);
        let (word, to) = teller.tell(epoch, vitals, false, witnesses.clone());
        to.len() as u64 * (encode(&word).len() as u64 + PACKETS_BYTES)
    });
    bytes.sum::<u64>().div_ceil(DAY)
}

#[test]
fn health_costs_under_20_bytes_an_epoch_whatever_flaps() {
    assert_eq!(bytes_per_epoch(4, |_, _| sound()), 5);
    let first = witness(0).key();
    for count in [4, 7] {
        let worst = bytes_per_epoch(count, |teller, epoch| {
            teller.on_connected(&first);
            broken(&epoch.to_string().repeat(100))
        });
        assert_eq!(worst, 17);
    }
}

#[test]
fn a_fault_is_told_at_once_and_a_flapping_one_only_once() {
    let mut teller = Teller::default();
    let vitals = [sound(), sound(), broken("refused"), sound(), broken("refused")];
    let mut tell = |(epoch, vitals)| teller.tell(epoch, vitals, false, witnesses(4)).1.len();
    assert_eq!(Vec::from_iter((1000..).zip(vitals).map(&mut tell)), [4, 0, 4, 0, 0]);
    teller.on_connected(&witness(2).key());
    assert_eq!(teller.tell(1005, sound(), false, witnesses(4)).1, [witness(2).key()]);
}

#[test]
fn a_warning_that_was_told_is_withdrawn_as_soon_as_it_ends() {
    let warning = Warning::Unreachable {
        name: "w1".into(),
        trouble: "dam1.example.org:7000: it does not answer".into(),
    };
    let vitals = |epoch: Epoch| Vitals {
        warnings: [epoch.is_multiple_of(2).then(|| warning.clone()), None, None],
        ..sound()
    };
    for count in [4, 7] {
        assert_eq!(bytes_per_epoch(count, |_, epoch| vitals(epoch)), 17);
        let mut teller = Teller::default();
        for epoch in 1000..2000 {
            let (word, _) = teller.tell(epoch, vitals(epoch), false, witnesses(count));
            assert!(word.vitals.warnings <= vitals(epoch).warnings, "{epoch}");
        }
    }
}

#[test]
fn a_missing_share_is_told_at_once_after_a_start_and_otherwise_in_its_second_epoch() {
    let mut teller = Teller::default();
    let tell = |(epoch, lacks)| teller.tell(epoch, sound(), lacks, witnesses(4)).0.lacks_share;
    let told = Vec::from_iter((1000..).zip([true, false, true, true]).map(tell));
    assert_eq!(told, [true, false, false, true]);
}

#[test]
fn a_share_that_has_come_is_told_at_once_though_the_allowance_is_spent() {
    let (mut teller, mut known, mut bytes) = (Teller::default(), Word::default(), 0);
    for epoch in 1000..1000 + 17_280 {
        let lacks_share = epoch % 10 < 3;
        let (word, to) = teller.tell(epoch, sound(), lacks_share, witnesses(5));
        bytes += to.len() as u64 * (encode(&word).len() as u64 + PACKETS_BYTES);
        known = if to.len() == 5 { word } else { known };
        assert!(lacks_share || !known.lacks_share, "{epoch}");
    }
    assert_eq!(bytes.div_ceil(17_280), 17);
    let mut tell = |epoch| teller.tell(epoch, sound(), true, witnesses(5)).0.lacks_share;
    assert!((18_280..18_280 + 130).any(&mut tell), "a lasting lack is never told");
}

#[test]
fn the_witnesses_know_of_each_fault_at_once_though_the_allowance_is_spent() {
    let vitals = |epoch: Epoch| if epoch.is_multiple_of(15) { broken("refused") } else { sound() };
    assert_eq!(bytes_per_epoch(7, |_, epoch| vitals(epoch)), 17);
    let (mut teller, mut known) = (Teller::default(), Word::default());
    for epoch in 1000..2000 {
        let (word, to) = teller.tell(epoch, vitals(epoch), false, witnesses(7));
        known = if to.len() == 7 { word } else { known };
        assert!(known.vitals.gauge_fault >= vitals(epoch).gauge_fault, "{epoch}");
    }
}

#[test]
fn a_station_that_has_restarted_is_not_ok_until_it_has_told_of_its_share() {
    let (mut scene, word) = (Scene::new(), Word { vitals: sound(), lacks_share: false });
    scene.says(word.clone());
    assert_eq!(scene.after(&[REPORTS, REPORTS]), Cause::Reporting);
    scene.watch.on_restart(scene.reach.view(), station(0).key());
    assert_eq!(scene.after(&[REPORTS]).state(), State::Late);
    scene.says(word);
    assert_eq!(scene.after(&[REPORTS]), Cause::Reporting);
}

#[test]
fn a_warning_is_whole_where_it_is_made_and_short_and_harmless_wherever_it_arrives() {
    let hostile = format!("\x1b\"{}", "x".repeat(5000));
    let warning = Warning::NoLevel(hostile.as_str().into());
    assert!(warning.to_string().ends_with(&hostile) && encode(&warning).len() < 125);
    let arrived: Warning = decode(&encode(&(0_u8, &hostile))).unwrap();
    assert_eq!(arrived.to_string(), format!("the gauge gives no level: ?'{}", "x".repeat(118)));
}
