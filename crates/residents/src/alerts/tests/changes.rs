//! A relay that has had a change ends names that it has not seen. That must leave nobody unwarned.

use super::*;
use crate::alerts::{Book, save};

const FLOOD: &str = "Mill Bridge: Flood";

/// It was changed from the `old` settings to the example's, and was back by this epoch.
fn changed_relay(old: &str, back: Epoch) -> Relay {
    let (mut relay, mut book) = (Relay::new(), Book::default());
    for text in [old, EXAMPLE] {
        let config = crate::Config::parse(text).unwrap();
        let place = config.place(ReachId(7));
        book.configure(&place, config.alerts.unwrap().author(), first_epoch() + back);
    }
    save(&relay.dir.path().join("alerts-r07.json"), &book);
    relay.restart(EXAMPLE);
    relay
}

fn long_since_changed() -> Relay {
    changed_relay(&config(("floods@a.org", "Test")), 0)
}

#[tokio::test(start_paused = true)]
async fn an_update_on_a_relay_with_gaps_does_not_end_the_true_warning() {
    let (relay, mut consumer) = (long_since_changed(), Consumer::default());
    relay.learn(0..20, CALM_MM);
    relay.learn(20..21, MAJOR_MM);
    relay.learn(22..23, 5950);
    relay.learn(23..24, 4500);
    assert_eq!(consumer.poll(&relay).await, ["Mill Bridge: down to Flood"]);
    relay.learn(21..22, CALM_MM);
    assert_eq!(consumer.poll(&relay).await, [FLOOD]);
}

#[tokio::test(start_paused = true)]
async fn a_name_that_was_ended_unseen_is_not_used_when_the_stages_are_changed() {
    let higher = EXAMPLE.replace("= 4000", "= 4200").replace("= 6000", "= 7000");
    let (mut relay, mut consumer) = (long_since_changed(), Consumer::default());
    relay.learn(0..20, CALM_MM);
    relay.learn(20..21, 4100);
    relay.learn(21..25, 4500);
    relay.learn(25..30, MAJOR_MM);
    assert_eq!(consumer.poll(&relay).await, [MAJOR]);
    relay.restart(&higher);
    assert_eq!(consumer.poll(&relay).await, [FLOOD]);
    relay.learn(30..31, CALM_MM);
    assert_eq!(consumer.poll(&relay).await, [""; 0]);
}

/// The reading after the warning's is within the hysteresis, so only the true log tells its stage.
#[tokio::test(start_paused = true)]
async fn an_update_replaces_a_warning_that_only_the_other_relay_gave_in_new_words() {
    let old = EXAMPLE.replace("Major flood", "Great flood");
    let mut consumer = Consumer::default();
    let relays = [changed_relay(&old, 0), changed_relay(&old, 20)];
    for relay in &relays {
        relay.learn(0..20, CALM_MM);
        relay.learn(20..21, MAJOR_MM);
        relay.learn(21..25, 5950);
        assert_eq!(consumer.poll(relay).await, [MAJOR]);
    }
    assert_eq!(consumer.0.len(), 2);
    relays[0].learn(25..26, 4500);
    assert_eq!(consumer.poll(&relays[0]).await, ["Mill Bridge: down to Flood"]);
}

#[tokio::test(start_paused = true)]
async fn new_words_for_one_stage_repeat_no_warning_of_another() {
    let relay = changed_relay(&EXAMPLE.replace("Major flood", "Great flood"), 0);
    let mut consumer = Consumer::default();
    relay.learn(0..10, 4500);
    assert_eq!(consumer.poll(&relay).await, [FLOOD]);
    assert_eq!(consumer.0.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_change_of_status_gives_no_past_flood_again() {
    let (mut relay, mut consumer) = (Relay::new(), Consumer::default());
    relay.restart(&config(("floods@example.org", "Test")));
    relay.learn(0..20, MAJOR_MM);
    relay.learn(20..30, CALM_MM);
    assert_eq!(consumer.poll(&relay).await, [""; 0]);
    relay.restart(EXAMPLE);
    consumer.poll(&relay).await;
    assert_eq!(consumer.0.values().filter(|it| it.contains("<status>Actual")).count(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_new_relay_ends_the_warning_of_one_that_was_changed_long_ago() {
    let (relays, mut consumer) = ([long_since_changed(), Relay::new()], Consumer::default());
    for relay in &relays {
        relay.learn(0..20, CALM_MM);
        relay.learn(20..25, MAJOR_MM);
        assert_eq!(consumer.poll(relay).await, [MAJOR]);
    }
    relays[1].learn(25..26, CALM_MM);
    assert_eq!(consumer.poll(&relays[1]).await, [""; 0]);
}

// Known issue 126: a relay that has had no change does not know that the other has.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a warning outlasts its flood")]
async fn an_unchanged_relay_ends_the_warning_that_the_changed_one_gave() {
    let old = EXAMPLE.replace("Major flood", "Great flood");
    let (mut relays, mut consumer) = ([Relay::new(), changed_relay(&old, 20)], Consumer::default());
    relays[0].restart(&old);
    for relay in &relays {
        relay.learn(0..20, CALM_MM);
        relay.learn(20..25, MAJOR_MM);
        consumer.poll(relay).await;
    }
    relays[0].learn(25..26, CALM_MM);
    assert!(consumer.poll(&relays[0]).await.is_empty(), "a warning outlasts its flood");
}

// Known issue 126: a relay does not know the other's levels.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a warning outlasts its flood")]
async fn a_warning_by_the_old_levels_ends_though_only_the_unchanged_relay_gave_it() {
    let (mut relays, mut consumer) = ([Relay::new(), Relay::new()], Consumer::default());
    relays[0].restart(&EXAMPLE.replace("= 3000", "= 3600"));
    for relay in &relays {
        relay.learn(0..20, CALM_MM);
        relay.learn(20..25, 3500);
        consumer.poll(relay).await;
    }
    relays[0].learn(25..26, CALM_MM);
    assert!(consumer.poll(&relays[0]).await.is_empty(), "a warning outlasts its flood");
}

#[tokio::test(start_paused = true)]
async fn stages_that_are_changed_and_changed_back_in_a_flood_give_a_warning_each_time() {
    let (mut relay, mut consumer) = (steady_relay(20), Consumer::default());
    assert_eq!(consumer.poll(&relay).await, [MAJOR]);
    for _ in 0..6 {
        relay.restart(&EXAMPLE.replace("r07", "r08"));
        assert_eq!(consumer.poll(&relay).await, [""; 0]);
        relay.restart(EXAMPLE);
        assert_eq!(consumer.poll(&relay).await, [MAJOR]);
    }
    relay.learn(20..21, CALM_MM);
    assert_eq!(consumer.poll(&relay).await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn more_hysteresis_keeps_the_warning_however_many_alerts_went_before() {
    let (mut relay, mut consumer) = (Relay::new(), Consumer::default());
    for (level_mm, epoch) in [4050, 3850].into_iter().cycle().zip(0..21) {
        relay.learn(epoch..epoch + 1, level_mm);
        consumer.poll(&relay).await;
    }
    relay.restart(&EXAMPLE.replace("hysteresis_mm = 100", "hysteresis_mm = 300"));
    assert_eq!(consumer.poll(&relay).await, [FLOOD]);
    relay.learn(21..22, CALM_MM);
    assert_eq!(consumer.poll(&relay).await, [""; 0]);
}

/// A consumer may let an all clear end every earlier warning.
#[tokio::test(start_paused = true)]
async fn lower_stages_give_no_warning_from_before_an_all_clear() {
    let (mut relay, mut consumer) = (Relay::new(), Consumer::default());
    relay.learn(0..10, 2500);
    relay.learn(10..20, 3500);
    relay.learn(20..30, 2500);
    assert_eq!(consumer.poll(&relay).await, [""; 0]);
    relay.restart(&EXAMPLE.replace("= 3000", "= 2000"));
    assert_eq!(consumer.poll(&relay).await, ["Mill Bridge: Flood watch"]);
    relay.learn(30..31, CALM_MM);
    assert_eq!(consumer.poll(&relay).await, [""; 0]);
    assert!(!consumer.0.contains_key(&format!("basin-r07-{}", first_epoch())));
}

#[tokio::test(start_paused = true)]
async fn stages_that_are_changed_back_wait_for_a_reading_whose_name_is_free() {
    let (mut relay, mut consumer) = (steady_relay(11), Consumer::default());
    for config in [&EXAMPLE.replace("r07", "r08"), EXAMPLE] {
        consumer.poll(&relay).await;
        relay.restart(config);
    }
    consumer.poll(&relay).await;
    relay.learn(11..12, MAJOR_MM);
    assert_eq!(consumer.poll(&relay).await, [MAJOR]);
}

#[tokio::test(start_paused = true)]
async fn a_reach_that_is_commissioned_anew_with_another_period_still_gets_its_alerts() {
    for period_ms in [10_000, 2500] {
        let (mut relay, mut consumer) = (steady_relay(20), Consumer::default());
        assert_eq!(consumer.poll(&relay).await, [MAJOR]);
        let schedule = Schedule { period_ms, ..SCHEDULE };
        let first = schedule.epoch_at(now_ms()) - 100;
        relay.archive = Archive::open(&relay.dir.path().join("new"), ReachId(7), schedule).unwrap();
        relay.archive.expect_key(first);
        for _ in 0..2 {
            relay.restart(EXAMPLE);
            assert_eq!(consumer.poll(&relay).await, [MAJOR], "silence is no all clear");
        }
        let learn = |relay: &Relay, epoch, level_mm| {
            let signature = Signature::from_bytes(&[7; 64]);
            let signed = Outcome::Signed { level_mm, signature };
            relay.archive.record(&[(first + epoch, signed)]).unwrap();
        };
        learn(&relay, 0, 4500);
        assert!(matches!(consumer.poll(&relay).await[..], [it] if it.ends_with(" Flood")));
        relay.restart(&EXAMPLE.replace("= 4000", "= 5000"));
        learn(&relay, 1, 5100);
        learn(&relay, 2, MAJOR_MM);
        assert_eq!(consumer.poll(&relay).await, [MAJOR], "{period_ms}");
        learn(&relay, 3, CALM_MM);
        assert_eq!(consumer.poll(&relay).await, [""; 0], "{period_ms}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_stage_that_is_lowered_does_not_say_that_the_river_has_fallen() {
    let (mut relay, mut consumer) = (Relay::new(), Consumer::default());
    relay.learn(0..10, 3600);
    relay.learn(10..20, 4300);
    for level_mm in ["= 4000", "= 3500"] {
        relay.restart(&EXAMPLE.replace("= 4000", level_mm));
        assert_eq!(consumer.poll(&relay).await, [FLOOD]);
    }
    assert!(consumer.0.values().all(|it| !it.contains("fallen")));
}

/// The lowest stage goes to 2500 at the first relay, and the river passes these levels before it does
/// at the second. The consumer reads the second once, and the first again when the flood is over.
async fn left_after_a_stage_is_lowered_in_turn(
    mut relays: [Relay; 2],
    levels_mm: &[i32],
) -> Vec<String> {
    let (lower, mut consumer) = (EXAMPLE.replace("= 3000", "= 2500"), Consumer::default());
    for relay in &mut relays {
        // An earlier change, with a flood before it.
        relay.learn(0..5, MAJOR_MM);
        relay.learn(5..20, CALM_MM);
        consumer.poll(relay).await;
        relay.restart(&EXAMPLE.replace("= 6000", "= 7000"));
        consumer.poll(relay).await;
    }
    relays[0].restart(&lower);
    for (&level_mm, epoch) in levels_mm.iter().zip((20..).step_by(5)) {
        relays.iter().for_each(|relay| relay.learn(epoch..epoch + 5, level_mm));
        consumer.poll(&relays[0]).await;
    }
    relays[1].restart(&lower);
    consumer.poll(&relays[1]).await;
    let end = 20 + 5 * levels_mm.len() as Epoch;
    relays[0].learn(end..end + 1, CALM_MM);
    consumer.poll(&relays[0]).await.into_iter().map(String::from).collect()
}

#[tokio::test(start_paused = true)]
async fn relays_name_a_warning_alike_though_the_old_stage_is_reached_between_their_turns() {
    for new in [Relay::new, long_since_changed] {
        let left = left_after_a_stage_is_lowered_in_turn([new(), new()], &[2700, 3200]).await;
        assert_eq!(left, [""; 0]);
    }
}

// Known issue 155: the second relay may date no warning before its all clear, which the first never gave.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a warning outlasts its flood")]
async fn relays_name_a_warning_alike_though_one_gives_an_all_clear_between_their_turns() {
    let relays = [Relay::new(), Relay::new()];
    let left = left_after_a_stage_is_lowered_in_turn(relays, &[2700, 3200, 2700]).await;
    assert!(left.is_empty(), "a warning outlasts its flood");
}

#[tokio::test(start_paused = true)]
async fn a_change_of_sender_and_stages_at_once_ends_the_former_senders_warning() {
    let (old, new) = (("floods@a.org", "Actual"), ("alerts@b.org", "Actual"));
    let (mut relay, mut consumer) = (Relay::new(), Consumer::default());
    relay.restart(&config(old));
    relay.learn(0..10, 5500);
    consumer.poll(&relay).await;
    relay.learn(10..20, 4500);
    assert_eq!(consumer.poll(&relay).await, [FLOOD]);
    relay.restart(&config(new).replace("= 4000", "= 5000"));
    consumer.poll(&relay).await;
    assert_eq!(standing_for(&consumer, old.0, old.1), [""; 0]);
    assert_eq!(standing_for(&consumer, new.0, new.1), ["Mill Bridge: Flood watch"]);
}

#[tokio::test(start_paused = true)]
async fn relays_name_a_warning_alike_though_the_stage_is_lowered_a_week_after_the_all_clear() {
    let week = crate::alerts::LOOK_BACK_EPOCHS;
    // The two turns are on one side of a week's end.
    let turn = (week + 100..).find(|it| (first_epoch() + it) % week < week - 10).unwrap();
    let mut consumer = Consumer::default();
    for turn in [turn, turn + 6] {
        let mut relay = Relay::new();
        relay.learn(0..10, 3500);
        relay.learn(10..turn, 2500);
        assert_eq!(Consumer::default().poll(&relay).await, [""; 0]);
        relay.restart(&EXAMPLE.replace("= 3000", "= 2000"));
        assert_eq!(consumer.poll(&relay).await, ["Mill Bridge: Flood watch"]);
    }
}

/// It learns of the all clear at epoch 20 only with the readings before `saved`, and saves its place there.
/// Then the lowest stage goes to 2000. If it `is_slow`, a gap holds up the true log, as a slow disk does.
async fn relay_with_a_lowered_stage(saved: Epoch, is_slow: bool, levels_mm: &[i32]) -> Relay {
    let mut relay = Relay::new();
    relay.learn(Epoch::from(is_slow)..10, 2500);
    relay.learn(10..20, 3500);
    Consumer::default().poll(&relay).await;
    for (&level_mm, epoch) in levels_mm.iter().zip(20..) {
        relay.learn(epoch..epoch + 1, level_mm);
        if epoch + 1 == saved {
            Consumer::default().poll(&relay).await;
        }
    }
    relay.restart(&EXAMPLE.replace("= 3000", "= 2000"));
    relay
}

#[tokio::test(start_paused = true)]
async fn relays_name_a_warning_alike_though_one_is_slow_to_go_through_its_history_again() {
    let ripples_mm = [2500, 2500, 1950, 2500, 1950, 2500, 2500];
    let lull_mm = [2500, 2500, CALM_MM, 2500, 1950, 2500, 2500];
    for levels_mm in [ripples_mm, lull_mm] {
        for saved in 21..=27 {
            let quick = relay_with_a_lowered_stage(21, false, &levels_mm).await;
            let slow = relay_with_a_lowered_stage(saved, true, &levels_mm).await;
            let mut consumer = Consumer::default();
            for relay in [&quick, &slow] {
                assert_eq!(consumer.poll(relay).await, ["Mill Bridge: Flood watch"], "{saved}");
            }
            slow.learn(0..1, 2500);
            assert_eq!(consumer.poll(&slow).await, ["Mill Bridge: Flood watch"], "{saved}");
            quick.learn(27..28, CALM_MM);
            assert_eq!(consumer.poll(&quick).await, [""; 0], "{saved}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_is_slow_to_go_through_its_history_again_gives_no_past_flood() {
    let relay = relay_with_a_lowered_stage(24, true, &[2500, 2500, CALM_MM, CALM_MM]).await;
    let mut consumer = Consumer::default();
    assert_eq!(consumer.poll(&relay).await, [""; 0]);
    assert_eq!(consumer.0.len(), 2);
}

/// A watch stands from epoch 1, and the river goes through these levels. The relay saves its place after them,
/// and a gap holds up the true log once it is restarted with `config`.
async fn slow_restaged_relay(levels_mm: &[i32], config: &str, consumer: &mut Consumer) -> Relay {
    let mut relay = Relay::new();
    relay.learn(1..2, 3100);
    assert_eq!(consumer.poll(&relay).await, ["Mill Bridge: Flood watch"]);
    for (&level_mm, epoch) in levels_mm.iter().zip(2..) {
        relay.learn(epoch..epoch + 1, level_mm);
    }
    consumer.poll(&relay).await;
    // The true log moves on so far that the place is saved.
    let end = levels_mm.len() as Epoch + 2;
    relay.learn(end..11_000, levels_mm[levels_mm.len() - 1]);
    relay.learn(0..1, CALM_MM);
    consumer.poll(&relay).await;
    tokio::task::spawn_blocking(|| std::thread::sleep(Duration::from_millis(200))).await.unwrap();
    let archive = empty_archive(&relay.dir.path().join("again"));
    let outcomes = (1..11_000).map(|it| first_epoch() + it);
    let outcomes: Vec<_> = outcomes.map(|it| (it, relay.archive.outcome(it).unwrap())).collect();
    archive.record(&outcomes).unwrap();
    relay.archive = archive;
    relay.restart(config);
    relay
}

#[tokio::test(start_paused = true)]
async fn a_slow_relay_ends_its_warning_however_often_the_river_has_crossed_a_new_stage() {
    let (mut consumer, config) = (Consumer::default(), EXAMPLE.replace("= 4000", "= 3600"));
    let relay = slow_restaged_relay(&[3300, 3700].repeat(10), &config, &mut consumer).await;
    assert_eq!(consumer.poll(&relay).await, ["Mill Bridge: Flood"]);
    relay.learn(0..1, CALM_MM);
    assert_eq!(consumer.poll(&relay).await, ["Mill Bridge: Flood"]);
    relay.learn(11_000..11_001, CALM_MM);
    assert_eq!(consumer.poll(&relay).await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_slow_relay_gives_no_all_clear_in_a_flood_though_the_stage_is_raised() {
    let (mut consumer, config) = (Consumer::default(), EXAMPLE.replace("= 3000", "= 3400"));
    let relay = slow_restaged_relay(&[3100, 3700], &config, &mut consumer).await;
    assert_eq!(consumer.poll(&relay).await, ["Mill Bridge: Flood watch"]);
    assert!(consumer.0.values().all(|it| !it.contains("AllClear")));
}
