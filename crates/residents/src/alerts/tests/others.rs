//! What a consumer is left with beside other signatures, fast clocks and lying peers.

use super::*;

#[test]
#[should_panic(expected = "two messages share an identifier")]
fn known_issue_two_signatures_of_a_reading_give_no_identifier_two_texts() {
    let (mut one, mut consumer) = (Relay::steady(10), Consumer::default());
    let signature = Signature::from_bytes(&[8; 64]);
    one.archive.record(&[(FIRST + 10, Outcome::Signed { level_mm: MAJOR_MM, signature })]).unwrap();
    consumer.poll(&mut one, 10);
    consumer.poll(&mut Relay::steady(11), 10);
}

/// The relay's clock is a day ahead, and nobody tells it so.
fn renew_by_a_fast_clock() -> (Relay, Consumer) {
    let (mut relay, mut consumer) = (Relay::steady(20), Consumer::default());
    consumer.poll(&mut relay, 19);
    for minute in 20..30 {
        relay.watcher.counted_ms = Some(time_ms(minute));
        relay.run(minute + 1440);
        consumer.read(&relay, minute);
    }
    (relay, consumer)
}

#[test]
#[should_panic(expected = "it still stands")]
fn known_issue_a_fast_clock_makes_no_message_last_over_90_minutes() {
    let (relay, mut consumer) = renew_by_a_fast_clock();
    consumer.read(&relay, 121);
    assert_eq!(consumer.standing, NONE, "it still stands");
}

#[test]
fn a_message_by_a_fast_clock_is_ended_once_the_relay_knows_the_time() {
    let (mut relay, mut consumer) = renew_by_a_fast_clock();
    relay.watcher.counted_ms = None;
    relay.learn(20..31, MAJOR_MM);
    assert_eq!(consumer.poll(&mut relay, 30), [MAJOR]);
    consumer.read(&relay, 121);
    assert_eq!(consumer.standing, NONE);
}

#[test]
fn a_peers_word_alone_makes_a_relay_publish_nothing() {
    let (mut liar, mut relay) = (Relay::steady(20), Relay::new());
    liar.run(19);
    relay.learn(0..21, CALM_MM);
    relay.watcher.peers = vec![Default::default()];
    relay.watcher.peers[0].note(liar.watcher.given.told());
    relay.run(20);
    assert_eq!(relay.watcher.given.documents().count(), 0);
}
