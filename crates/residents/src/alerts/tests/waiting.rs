//! The all clear's wait.

use super::*;

fn config() -> String {
    EXAMPLE.replace("hysteresis_mm = 100", "all_clear_after_s = 1200")
}

fn relay() -> Relay {
    let mut relay = Relay::new();
    relay.restart(&config(), 0);
    relay
}

/// A flood with a dip at minute 20, a ripple at 30 and a silence from 40 to 45. It is calm from minute 31.
fn river(minute: u64) -> Outcome {
    match minute {
        10..20 | 23..25 | 200.. => signed(MAJOR_MM),
        25..28 | 30 => signed(2950),
        40..45 => Outcome::Missed,
        _ => signed(CALM_MM),
    }
}

#[test]
fn the_all_clear_waits_for_an_unbroken_calm_alike_at_every_relay() {
    let (mut steady, mut restarting, mut consumer) = (relay(), relay(), Consumer::default());
    for minute in 0..210 {
        let so_far = Vec::from_iter((0..=minute).map(|it| (FIRST + it, river(it))));
        let mut new = relay();
        restarting.restart(&config(), minute);
        let expected = match minute {
            10..25 | 200.. => &[MAJOR][..],
            25..51 => &["Mill Bridge: Flood watch"],
            _ => &NONE,
        };
        for relay in [&mut steady, &mut restarting, &mut new] {
            relay.archive.record(&so_far).unwrap();
            let standing = consumer.poll(relay, minute);
            assert_eq!(
                Vec::from_iter(standing.iter().map(|it| it.replace("down to ", ""))),
                expected,
                "{minute}"
            );
        }
    }
    assert_eq!(consumer.sent_minutes(), [10, 25, 51, 200]);
}

#[test]
fn a_relay_that_was_away_does_not_count_from_a_calm_that_has_been_broken_since() {
    let (mut relay, mut consumer) = (relay(), Consumer::default());
    relay.learn(0..10, MAJOR_MM);
    relay.learn(10..12, CALM_MM);
    assert_eq!(consumer.poll(&mut relay, 11), [MAJOR]);
    relay.learn(12..30, MAJOR_MM);
    relay.learn(30..35, CALM_MM);
    relay.restart(&config(), 34);
    assert_eq!(consumer.poll(&mut relay, 34), [MAJOR]);
    relay.learn(35..51, CALM_MM);
    assert_eq!(consumer.poll(&mut relay, 50), NONE);
}

#[test]
fn the_wait_does_not_begin_in_a_silence() {
    let (mut relay, mut consumer) = (relay(), Consumer::default());
    relay.learn(0..10, MAJOR_MM);
    assert_eq!(consumer.poll(&mut relay, 9), [MAJOR]);
    for (minute, standing) in [(60, 1), (79, 1), (80, 0)] {
        relay.learn(60..minute + 1, CALM_MM);
        assert_eq!(consumer.poll(&mut relay, minute).len(), standing, "{minute}");
    }
}

#[test]
fn a_wait_that_is_set_after_the_all_clear_brings_back_no_warning() {
    let (mut relay, mut consumer) = (Relay::steady(20), Consumer::default());
    relay.learn(20..22, CALM_MM);
    assert_eq!(consumer.poll(&mut relay, 21), NONE);
    relay.restart(&config(), 22);
    for minute in 22..50 {
        relay.learn(minute..minute + 1, CALM_MM);
        assert_eq!(consumer.poll(&mut relay, minute), NONE, "{minute}");
    }
}
