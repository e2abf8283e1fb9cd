//! What a consumer of the feed is left with, when a relay's readings come late or out of order.

mod changes;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use axum::Router;
use axum::body::{Body, to_bytes};
use axum::http::Request;
use axum::response::Response;
use basin_archive::wire::ErrorJson;
use basin_archive::{Archive, now_ms};
use basin_reading::{Epoch, Outcome, ReachId, Schedule, Signature};
use tempfile::TempDir;
use tokio::task::JoinHandle;
use tower::ServiceExt;

use crate::Residents;

const EXAMPLE: &str = include_str!("../../../../examples/residents.toml");
const SCHEDULE: Schedule = Schedule { period_ms: 5000, phase_ms: 0 };
const CALM_MM: i32 = 1000;
const MAJOR_MM: i32 = 6500;
const MAJOR: &str = "Mill Bridge: Major flood";

struct Relay {
    dir: TempDir,
    archive: Archive,
    routes: Router,
    watch: Option<JoinHandle<()>>,
}

fn first_epoch() -> Epoch {
    static FIRST: std::sync::OnceLock<Epoch> = std::sync::OnceLock::new();
    *FIRST.get_or_init(|| SCHEDULE.epoch_at(now_ms()) - 200_000)
}

fn empty_archive(dir: &Path) -> Archive {
    let archive = Archive::open(dir, ReachId(7), SCHEDULE).unwrap();
    archive.expect_key(first_epoch());
    archive
}

impl Relay {
    fn new() -> Self {
        let dir = TempDir::new().unwrap();
        let archive = empty_archive(&dir.path().join("r07"));
        let mut relay = Self { dir, archive, routes: Router::new(), watch: None };
        relay.restart(EXAMPLE);
        relay
    }

    fn restart(&mut self, config: &str) {
        self.watch.iter().for_each(JoinHandle::abort);
        let path = self.dir.path().join("residents.toml");
        fs::write(&path, config).unwrap();
        let residents = Residents::open(&path, "relay:1", self.dir.path(), [self.archive.clone()]);
        let residents = residents.unwrap();
        (self.routes, self.watch) = (residents.routes(), Some(tokio::spawn(residents.watch())));
    }

    /// These epochs count from the first.
    fn learn(&self, epochs: Range<Epoch>, level_mm: i32) {
        let signed = Outcome::Signed { level_mm, signature: Signature::from_bytes(&[7; 64]) };
        let outcomes: Vec<_> = epochs.map(|epoch| (first_epoch() + epoch, signed)).collect();
        self.archive.record(&outcomes).unwrap();
    }

    async fn get(&self, path: &str) -> Response {
        let request = Request::get(path).body(Body::empty()).unwrap();
        self.routes.clone().oneshot(request).await.unwrap()
    }

    async fn text(&self, path: &str) -> String {
        let response = self.get(path).await;
        assert_eq!(response.status(), 200, "{path}");
        String::from_utf8(to_bytes(response.into_body(), usize::MAX).await.unwrap().into()).unwrap()
    }
}

fn elements<'a>(xml: &'a str, name: &str) -> Vec<&'a str> {
    let open = format!("<{name}>");
    xml.split(&open).skip(1).map(|rest| rest.split_once('<').unwrap().0).collect()
}

/// Takes each identifier once. A warning stands until another message references it.
#[derive(Default)]
struct Consumer(BTreeMap<String, String>);

impl Consumer {
    async fn poll(&mut self, relay: &Relay) -> Vec<&str> {
        tokio::time::sleep(Duration::from_secs(10)).await;
        for url in &elements(&relay.text("/alerts.atom").await, "id")[1..] {
            let message = relay.text(url.trim_start_matches("https://river.example.org")).await;
            self.0.entry(elements(&message, "identifier")[0].into()).or_insert(message);
        }
        let references = self.0.values().flat_map(|it| elements(it, "references"));
        let references = references.flat_map(|it| it.split(' '));
        let ended: BTreeSet<_> = references.map(|it| it.split(',').nth(1).unwrap()).collect();
        let standing = self.0.iter().filter(|(identifier, message)| {
            !ended.contains(identifier.as_str()) && message.contains("Monitor")
        });
        standing.map(|(_, message)| elements(message, "headline")[0]).collect()
    }
}

/// It has had every reading in time, and the river has been in flood from epoch 10 to `now`.
fn steady_relay(now: Epoch) -> Relay {
    let relay = Relay::new();
    relay.learn(0..10, CALM_MM);
    relay.learn(10..now, MAJOR_MM);
    relay
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_fetches_a_long_flood_slowly_warns_at_once_and_later_names_it_as_all_do() {
    let now = 130_000;
    let (steady, new, mut consumer) = (steady_relay(now), Relay::new(), Consumer::default());
    new.learn(now - 5..now, MAJOR_MM);
    assert_eq!(consumer.poll(&new).await, [MAJOR]);
    new.learn(10..now - 5, MAJOR_MM);
    new.learn(0..10, CALM_MM);
    assert_eq!(consumer.poll(&new).await, [MAJOR]);
    steady.learn(now..now + 1, CALM_MM);
    assert_eq!(consumer.poll(&steady).await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_flood_that_ends_while_its_start_is_being_fetched_leaves_no_warning() {
    let (steady, new, mut consumer) = (steady_relay(100), Relay::new(), Consumer::default());
    assert_eq!(consumer.poll(&steady).await, [MAJOR]);
    new.learn(90..100, MAJOR_MM);
    consumer.poll(&new).await;
    new.learn(100..101, CALM_MM);
    consumer.poll(&new).await;
    new.learn(10..90, MAJOR_MM);
    new.learn(0..10, CALM_MM);
    assert_eq!(consumer.poll(&new).await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_lull_that_a_relay_learns_of_late_loses_no_second_warning() {
    let (steady, late, mut consumer) = (steady_relay(20), steady_relay(20), Consumer::default());
    assert_eq!(consumer.poll(&late).await, [MAJOR]);
    steady.learn(20..30, CALM_MM);
    assert_eq!(consumer.poll(&steady).await, [""; 0]);
    late.learn(40..45, MAJOR_MM);
    consumer.poll(&late).await;
    late.learn(20..30, CALM_MM);
    late.learn(30..40, MAJOR_MM);
    assert_eq!(consumer.poll(&late).await, [MAJOR]);
}

#[tokio::test(start_paused = true)]
async fn a_gap_that_changes_nothing_cancels_nothing() {
    let (relay, mut consumer) = (Relay::new(), Consumer::default());
    relay.learn(1..10, CALM_MM);
    relay.learn(10..20, MAJOR_MM);
    assert_eq!(consumer.poll(&relay).await, [MAJOR]);
    relay.learn(0..1, CALM_MM);
    assert_eq!(consumer.poll(&relay).await, [MAJOR]);
    assert_eq!(consumer.0.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn lower_stages_raise_no_alert_for_the_past() {
    let (mut relay, mut consumer) = (Relay::new(), Consumer::default());
    relay.learn(0..10, 2500);
    relay.learn(10..20, CALM_MM);
    relay.learn(20..30, 3500);
    relay.learn(30..40, CALM_MM);
    relay.learn(40..50, 2500);
    relay.learn(50..60, CALM_MM);
    consumer.poll(&relay).await;
    relay.restart(&EXAMPLE.replace("level_mm = 3000", "level_mm = 2000"));
    consumer.poll(&relay).await;
    assert_eq!(consumer.0.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn stages_that_change_in_a_flood_leave_one_true_warning() {
    let higher = EXAMPLE.replace("level_mm = 6000", "level_mm = 7000");
    let (mut relay, mut consumer) = (steady_relay(20), Consumer::default());
    assert_eq!(consumer.poll(&relay).await, [MAJOR]);
    relay.restart(&higher);
    assert_eq!(consumer.poll(&relay).await, ["Mill Bridge: Flood"]);
    relay.learn(20..21, MAJOR_MM);
    relay.restart(EXAMPLE);
    assert_eq!(consumer.poll(&relay).await, [MAJOR]);
    relay.learn(21..22, CALM_MM);
    assert_eq!(consumer.poll(&relay).await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn relays_whose_stages_are_changed_one_after_the_other_leave_no_warning_after_the_flood() {
    let lower = EXAMPLE.replace("level_mm = 4000", "level_mm = 3500");
    let (mut relays, mut consumer) = ([Relay::new(), Relay::new()], Consumer::default());
    for (relay, now) in relays.iter_mut().zip([10, 20]) {
        relay.learn(0..now, 3700);
        consumer.poll(relay).await;
        relay.restart(&lower);
        consumer.poll(relay).await;
    }
    relays[0].learn(10..20, 3700);
    for relay in relays.iter().rev() {
        relay.learn(20..21, CALM_MM);
        consumer.poll(relay).await;
    }
    assert_eq!(consumer.poll(&relays[1]).await, [""; 0]);
}

/// As behind the shipped cache, which asks the second only while the first is away.
#[tokio::test(start_paused = true)]
async fn one_relay_ends_the_warning_that_the_other_gave_when_its_stages_were_changed() {
    let lower = EXAMPLE.replace("level_mm = 4000", "level_mm = 3500");
    let (mut first, mut second, mut consumer) = (Relay::new(), Relay::new(), Consumer::default());
    for (relay, now) in [(&mut second, 10), (&mut first, 20)] {
        relay.learn(0..now, 3700);
        consumer.poll(relay).await;
        relay.restart(&lower);
        assert_eq!(consumer.poll(relay).await, ["Mill Bridge: Flood"]);
    }
    first.learn(20..21, CALM_MM);
    assert_eq!(consumer.poll(&first).await, [""; 0]);
}

/// The headlines that stand for a consumer which believes only messages of this sender and status.
fn standing_for(consumer: &Consumer, sender: &str, status: &str) -> Vec<String> {
    let is_believed =
        |it: &&String| elements(it, "sender") == [sender] && elements(it, "status") == [status];
    let believed = || consumer.0.values().filter(is_believed);
    let ended = believed().flat_map(|it| elements(it, "references")).flat_map(|it| it.split(' '));
    let ended: BTreeSet<_> = ended.collect();
    let name = |it| ["sender", "identifier", "sent"].map(|name| elements(it, name)[0]).join(",");
    let standing = believed().filter(|it| it.contains("Monitor") && !ended.contains(&*name(it)));
    standing.map(|it| elements(it, "headline")[0].to_owned()).collect()
}

fn config((sender, status): (&str, &str)) -> String {
    let mut config = crate::Config::parse(EXAMPLE).unwrap();
    let issuer = config.alerts.as_mut().unwrap();
    (issuer.sender, issuer.status) = (sender.into(), toml::Value::from(status).try_into().unwrap());
    toml::to_string(&config).unwrap()
}

/// Both relays are given the change, and the consumer reads each just afterwards.
#[tokio::test(start_paused = true)]
async fn a_change_of_sender_or_status_in_a_flood_moves_the_warning_and_leaves_none_after_it() {
    let (actual, test, other) =
        (("floods@a.org", "Actual"), ("floods@a.org", "Test"), ("alerts@b.org", "Actual"));
    for issuers in
        [&[actual, other][..], &[test, actual], &[actual, test], &[actual, other, actual]]
    {
        let (mut relays, mut consumer) = ([Relay::new(), Relay::new()], Consumer::default());
        relays.iter_mut().for_each(|relay| relay.restart(&config(issuers[0])));
        relays.iter().for_each(|relay| relay.learn(0..10, CALM_MM));
        let mut now = 10;
        for &issuer in issuers {
            for relay in relays.iter_mut().rev() {
                relay.restart(&config(issuer));
                relay.learn(10..now + 5, MAJOR_MM);
                consumer.poll(relay).await;
                now += 5;
                for it in [actual, test, other] {
                    let owed = Vec::from_iter((it == issuer).then_some(MAJOR));
                    assert_eq!(standing_for(&consumer, it.0, it.1), owed, "{it:?} of {issuers:?}");
                }
            }
        }
        relays[0].learn(now..now + 1, CALM_MM);
        consumer.poll(&relays[0]).await;
        for it in issuers {
            assert_eq!(standing_for(&consumer, it.0, it.1), [""; 0], "{it:?} of {issuers:?}");
        }
    }
}

/// The first relay is restarted with a change, and is away when the river rises at this epoch. The
/// consumer has that from the second relay, and then reads the first again.
async fn changed_while_away(configs: [&str; 2], rise: Epoch) -> (Relay, Consumer) {
    let (mut relays, mut consumer) = ([Relay::new(), Relay::new()], Consumer::default());
    relays.iter_mut().for_each(|relay| relay.restart(configs[0]));
    for relay in &relays {
        relay.learn(0..10, CALM_MM);
        consumer.poll(relay).await;
    }
    let [mut first, second] = relays;
    second.learn(rise..rise + 5, MAJOR_MM);
    assert_eq!(consumer.poll(&second).await, [MAJOR]);
    first.restart(configs[1]);
    first.learn(rise..rise + 5, MAJOR_MM);
    consumer.poll(&first).await;
    (first, consumer)
}

#[tokio::test(start_paused = true)]
async fn a_warning_from_while_a_relay_was_away_for_a_change_is_moved_too_and_ends_with_its_flood() {
    let new = ("floods@a.org", "Actual");
    for old in [("floods@a.org", "Test"), ("alerts@b.org", "Actual")] {
        let (first, mut consumer) = changed_while_away([&config(old), &config(new)], 10).await;
        assert_eq!(standing_for(&consumer, new.0, new.1), [MAJOR], "{old:?}");
        assert_eq!(standing_for(&consumer, old.0, old.1), [""; 0], "{old:?}");
        first.learn(15..16, CALM_MM);
        assert_eq!(consumer.poll(&first).await, [""; 0], "{old:?}");
    }
}

/// The first relay was changed long before the river rises, and the second is away for its turn.
/// The consumer reads the second once, and then the first again, as the river goes to these levels.
async fn after_the_second_relay_alone_renewed(old: (&str, &str), levels_mm: &[i32]) -> Vec<String> {
    const RISE: Epoch = 201_000;
    let new = ("floods@a.org", "Actual");
    let (mut relays, mut consumer) = ([Relay::new(), Relay::new()], Consumer::default());
    for relay in &mut relays {
        relay.restart(&config(old));
        consumer.poll(relay).await;
    }
    let [first, second] = &mut relays;
    first.restart(&config(new));
    second.watch.iter().for_each(JoinHandle::abort);
    // The second is changed as of `RISE`, since a test cannot move the wall clock.
    let (path, mut book) = (second.dir.path().join("alerts-r07.json"), super::Book::default());
    for it in [old, new] {
        let issuer = crate::Config::parse(&config(it)).unwrap().alerts.unwrap();
        book.configure(
            &crate::config::tests::example_place(),
            issuer.author(),
            first_epoch() + RISE,
        );
    }
    super::save(&path, &book);
    second.restart(&config(new));
    for relay in &relays {
        relay.learn(RISE..RISE + 1, MAJOR_MM);
        // The epoch between has no reading.
        relay.learn(RISE + 2..RISE + 5, MAJOR_MM);
        assert_eq!(consumer.poll(relay).await, [MAJOR]);
    }
    for (&level_mm, epoch) in levels_mm.iter().zip(RISE + 5..) {
        relays[0].learn(epoch..epoch + 1, level_mm);
        consumer.poll(&relays[0]).await;
    }
    standing_for(&consumer, new.0, new.1)
}

#[tokio::test(start_paused = true)]
async fn an_all_clear_ends_a_warning_that_only_the_other_relay_gave_again() {
    for old in [("floods@a.org", "Test"), ("alerts@b.org", "Actual")] {
        for levels_mm in [&[CALM_MM][..], &[4500, CALM_MM]] {
            let standing = after_the_second_relay_alone_renewed(old, levels_mm).await;
            assert_eq!(standing, [""; 0], "{old:?}, {levels_mm:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_all_clear_ends_that_warning_however_long_the_flood() {
    let levels_mm = [[4500, MAJOR_MM].repeat(8), vec![CALM_MM]].concat();
    let standing = after_the_second_relay_alone_renewed(("floods@a.org", "Test"), &levels_mm).await;
    assert_eq!(standing, [""; 0], "a warning stands");
}

#[tokio::test(start_paused = true)]
async fn an_update_replaces_a_warning_that_only_the_other_relay_gave_again() {
    let standing = after_the_second_relay_alone_renewed(("floods@a.org", "Test"), &[4500]).await;
    assert_eq!(standing, ["Mill Bridge: down to Flood"], "two warnings stand");
}

// Known issue 126: a relay does not know how its fellows are set, or when a cache asks them.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "no real warning is given")]
async fn a_real_warning_is_given_though_the_other_relay_is_left_unchanged_for_long() {
    let [old, new] = ["Test", "Actual"].map(|status| config(("floods@a.org", status)));
    let (_, consumer) = changed_while_away([&old, &new], 201_000).await;
    let standing = standing_for(&consumer, "floods@a.org", "Actual");
    assert_eq!(standing, [MAJOR], "no real warning is given");
}

#[tokio::test(start_paused = true)]
async fn a_warning_from_while_a_relay_was_away_for_new_words_is_given_in_those() {
    let new = EXAMPLE.replace("Major flood", "Great flood");
    let (first, mut consumer) = changed_while_away([EXAMPLE, &new], 10).await;
    assert_eq!(consumer.poll(&first).await, ["Mill Bridge: Great flood"], "the old words stand");
}

#[tokio::test(start_paused = true)]
async fn a_flood_that_ends_while_the_sender_is_changed_leaves_no_warning() {
    let (mut relay, mut consumer) = (steady_relay(20), Consumer::default());
    assert_eq!(consumer.poll(&relay).await, [MAJOR]);
    let first = consumer.0.values().next().unwrap().clone();
    let (sender, status) = (elements(&first, "sender")[0], elements(&first, "status")[0]);
    relay.restart(&EXAMPLE.replace(sender, "alerts@b.org"));
    relay.learn(20..21, CALM_MM);
    consumer.poll(&relay).await;
    assert_eq!(standing_for(&consumer, sender, status), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_warning_that_stands_is_given_again_when_its_stage_is_described_otherwise() {
    let flood = |consumer: &Consumer| {
        let newest = consumer.0.values().rfind(|it| it.contains("Monitor")).unwrap();
        ["severity", "instruction"].map(|name| elements(newest, name).concat())
    };
    let graver = EXAMPLE.replace("\"Severe\"", "\"Extreme\"");
    let old_words = crate::config::tests::example_place().stages[1].instruction.clone().unwrap();
    let (mut relays, mut consumer) = ([Relay::new(), Relay::new()], Consumer::default());
    for (relay, now) in relays.iter_mut().rev().zip([10, 20]) {
        relay.learn(0..now, 4500);
        consumer.poll(relay).await;
        relay.restart(&graver);
        assert_eq!(consumer.poll(relay).await, ["Mill Bridge: Flood"]);
        assert_eq!(flood(&consumer), ["Extreme", &old_words]);
    }
    relays[0].restart(&graver.replace(&old_words, "Leave now."));
    assert_eq!(consumer.poll(&relays[0]).await, ["Mill Bridge: Flood"]);
    assert_eq!(flood(&consumer), ["Extreme", "Leave now."]);
    assert_eq!(consumer.0.len(), 3);
    relays[0].learn(20..21, CALM_MM);
    assert_eq!(consumer.poll(&relays[0]).await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_damaged_digit_on_the_disk_forges_no_alert() {
    let mut relay = steady_relay(20);
    Consumer::default().poll(&relay).await;
    let path = relay.dir.path().join("alerts-r07.json");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("6500", "2500")).unwrap();
    relay.restart(EXAMPLE);
    let mut consumer = Consumer::default();
    assert_eq!(consumer.poll(&relay).await, [MAJOR]);
    assert!(consumer.0.values().all(|it| elements(it, "value").contains(&"6500")));
}

#[tokio::test(start_paused = true)]
async fn a_relay_whose_clock_is_behind_its_last_alert_still_knows_that() {
    let (relay, ahead) = (Relay::new(), 200_100);
    relay.learn(ahead..ahead + 1, MAJOR_MM);
    assert_eq!(Consumer::default().poll(&relay).await, [MAJOR]);
    let mut emptied = Relay::new();
    let book = |relay: &Relay| relay.dir.path().join("alerts-r07.json");
    fs::copy(book(&relay), book(&emptied)).unwrap();
    emptied.restart(EXAMPLE);
    assert_eq!(Consumer::default().poll(&emptied).await, [MAJOR]);
}

#[tokio::test]
async fn a_path_that_is_no_text_is_refused_in_json() {
    let relay = Relay::new();
    for path in [
        "/reaches/%ff",
        "/reaches/%ff/csv/x",
        "/reaches/r07/history/%ff",
        "/alerts/%ff/1",
        "/assets/%ff/x",
    ] {
        let response = relay.get(path).await;
        assert_eq!(response.status(), 400, "{path}");
        assert_eq!(response.headers()["cache-control"], "no-store");
        let body = to_bytes(response.into_body(), usize::MAX).await.unwrap();
        assert!(serde_json::from_slice::<ErrorJson>(&body).is_ok(), "{path}");
    }
}

/// It warns by a later reading than the flood's first, as no other relay does.
#[tokio::test(start_paused = true)]
async fn a_warning_lasts_as_long_as_its_flood_though_the_relay_loses_its_readings() {
    let (mut relay, mut consumer) = (Relay::new(), Consumer::default());
    relay.learn(15..20, MAJOR_MM);
    assert_eq!(consumer.poll(&relay).await, [MAJOR]);
    relay.archive = empty_archive(&relay.dir.path().join("emptied"));
    relay.restart(EXAMPLE);
    relay.learn(0..10, CALM_MM);
    assert_eq!(consumer.poll(&relay).await, [MAJOR], "old readings end no warning");
    relay.learn(10..20, MAJOR_MM);
    assert_eq!(consumer.poll(&relay).await, [MAJOR]);
    relay.learn(20..21, CALM_MM);
    assert_eq!(consumer.poll(&relay).await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_has_missed_a_lull_still_warns_when_the_other_is_lost() {
    let (steady, hurried, mut consumer) = (steady_relay(20), Relay::new(), Consumer::default());
    hurried.learn(15..20, MAJOR_MM);
    steady.learn(20..30, CALM_MM);
    assert_eq!(consumer.poll(&steady).await, [""; 0]);
    hurried.learn(40..45, MAJOR_MM);
    assert_eq!(consumer.poll(&hurried).await, [MAJOR]);
}

// Known issue 19: only the relay that was lost, pins and all, knew the name that it gave the warning.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a warning outlasts its flood")]
async fn a_warning_that_was_misnamed_ends_though_its_relay_is_lost_for_good() {
    let (hurried, mut consumer) = (Relay::new(), Consumer::default());
    hurried.learn(15..20, MAJOR_MM);
    assert_eq!(consumer.poll(&hurried).await, [MAJOR]);
    let emptied = steady_relay(20);
    emptied.learn(20..21, CALM_MM);
    assert!(consumer.poll(&emptied).await.is_empty(), "a warning outlasts its flood");
}

/// Every river of four epochs at these stages, its first three learned in every order.
#[tokio::test(start_paused = true)]
async fn in_whatever_order_the_readings_come_the_warning_that_stands_is_the_true_one() {
    const STAGES: [(i32, Option<&str>); 3] =
        [(CALM_MM, None), (4500, Some("Flood")), (MAJOR_MM, Some("Major flood"))];
    let digits = |number: usize, base: usize| [0, 1, 2].map(|at| number / base.pow(at) % base);
    let orders = (0..27).map(|it| digits(it, 3)).filter(|it| BTreeSet::from(*it).len() == 3);
    for (order, river) in orders.flat_map(|order| (0..81).map(move |river| (order, river))) {
        let (relay, mut consumer) = (Relay::new(), Consumer::default());
        let (past, present) = (digits(river, 3), river / 27);
        for (epoch, stage) in order.map(|it| (it, past[it])).into_iter().chain([(3, present)]) {
            relay.learn(epoch as Epoch..epoch as Epoch + 1, STAGES[stage].0);
            consumer.poll(&relay).await;
        }
        let standing = consumer.poll(&relay).await;
        let stage_of = |it: &&str| it.replace("Mill Bridge: ", "").replace("down to ", "");
        let stages: BTreeSet<_> = standing.iter().map(stage_of).collect();
        let truth = BTreeSet::from_iter(STAGES[present].1.map(String::from));
        assert_eq!(stages, truth, "{past:?} in the order {order:?}, then {present}");
        relay.watch.iter().for_each(JoinHandle::abort);
    }
}
