//! Settings that are changed in a flood, or that differ between relays.

use super::*;

#[test]
fn lower_stages_raise_no_alert_for_the_past() {
    let (mut relay, mut consumer) = (Relay::new(), Consumer::default());
    for (at, level_mm) in (0..).zip([2500, CALM_MM, 3500, CALM_MM, 2500, CALM_MM]) {
        relay.learn(10 * at..10 * at + 10, level_mm);
    }
    consumer.poll(&mut relay, 59);
    for minute in [60, 61] {
        relay.restart(&EXAMPLE.replace("level_mm = 3000", "level_mm = 2000"), minute);
        consumer.poll(&mut relay, minute);
    }
    assert_eq!(consumer.sent_minutes(), [20, 30]);
}

#[test]
fn each_change_in_a_flood_and_its_undoing_leave_one_warning_by_the_new_settings() {
    for (old, new, clue) in [
        ("level_mm = 6000", "level_mm = 6400", "stage of 6.40 m"),
        ("Major flood", "Great flood", "Great flood"),
        ("Go to high ground", "Leave", "Leave now."),
        ("floods@", "alerts@", "<sender>alerts@"),
    ] {
        let (mut relay, mut consumer) = (Relay::steady(20), Consumer::default());
        assert_eq!(consumer.poll(&mut relay, 19), [MAJOR]);
        relay.restart(&EXAMPLE.replace(old, new), 20);
        assert_eq!(consumer.poll(&mut relay, 20).len(), 1);
        assert!(consumer.standing[0].contains(clue), "{clue}");
        relay.restart(EXAMPLE, 21);
        assert_eq!(consumer.poll(&mut relay, 21), [MAJOR]);
        assert!(!consumer.standing[0].contains(clue), "{clue}");
        relay.learn(20..23, CALM_MM);
        assert_eq!(consumer.poll(&mut relay, 22), NONE);
        assert_eq!(consumer.sent_minutes(), [10, 20, 21, 22]);
    }
}

#[test]
fn a_change_for_another_reach_repeats_no_warning() {
    let (mut relay, mut consumer) = (Relay::steady(20), Consumer::default());
    consumer.poll(&mut relay, 19);
    relay.restart(&format!("{EXAMPLE}[[reaches]]\nreach = \"r08\"\nname = \"Gorge\""), 20);
    consumer.poll(&mut relay, 20);
    assert_eq!(consumer.sent_minutes(), [10]);
}

fn statuses(consumer: &Consumer) -> Vec<&str> {
    consumer.standing.iter().map(|it| element(it, "status")).collect()
}

#[test]
fn a_real_warning_is_given_though_the_other_relay_is_left_unchanged_for_long() {
    let (mut unchanged, mut consumer) = (Relay::steady(20), Consumer::default());
    unchanged.start_with(Given::default(), &EXAMPLE.replacen("Actual", "Test", 1), 0);
    consumer.poll(&mut unchanged, 19);
    consumer.poll(&mut Relay::steady(20), 19);
    assert_eq!(statuses(&consumer), ["Test", "Actual"]);
}

#[test]
fn an_exercise_neither_relabels_nor_ends_a_real_warning_but_a_real_one_ends_an_exercise() {
    let (mut relay, mut consumer) = (Relay::steady(20), Consumer::default());
    consumer.poll(&mut relay, 19);
    relay.restart(&EXAMPLE.replacen("Actual", "Exercise", 1), 20);
    consumer.poll(&mut relay, 20);
    assert_eq!(statuses(&consumer), ["Actual", "Exercise"]);
    let has_a_note = Vec::from_iter(consumer.standing.iter().map(|it| it.contains("<note>")));
    assert_eq!(has_a_note, [false, true], "CAP asks an exercise to name itself");
    relay.restart(EXAMPLE, 21);
    consumer.poll(&mut relay, 21);
    assert_eq!(statuses(&consumer), ["Actual"]);
}

#[test]
fn a_warning_by_the_old_levels_ends_though_only_the_unchanged_relay_gave_it() {
    let (mut changed, mut consumer) = (Relay::steady(20), Consumer::default());
    changed.restart(&EXAMPLE.replace("level_mm = 6000", "level_mm = 7000"), 0);
    assert_eq!(consumer.poll(&mut Relay::steady(20), 19), [MAJOR]);
    changed.learn(20..101, CALM_MM);
    assert_eq!(consumer.poll(&mut changed, 100), NONE);
}

#[test]
fn a_relay_that_is_cut_off_lowers_no_warning_by_new_levels() {
    let (mut cut_off, mut consumer) = (Relay::steady(12), Consumer::default());
    consumer.poll(&mut cut_off, 11);
    cut_off.restart(&EXAMPLE.replace("level_mm = 6000", "level_mm = 7000"), 30);
    consumer.poll(&mut cut_off, 30);
    assert!(consumer.poll(&mut Relay::steady(31), 30).contains(&MAJOR));
}

#[test]
fn a_relay_that_is_cut_off_does_not_even_replace_a_warning_by_new_words() {
    let (mut cut_off, mut consumer) = (Relay::steady(12), Consumer::default());
    consumer.poll(&mut cut_off, 11);
    cut_off.restart(&EXAMPLE.replace("Major flood", "Great flood"), 30);
    assert!(consumer.poll(&mut cut_off, 30).contains(&MAJOR));
}

/// No stage is left below the level of a major flood.
fn mistyped() -> String {
    EXAMPLE.replace("level_mm = ", "level_mm = 1")
}

#[test]
fn higher_stages_end_no_warning_until_the_river_falls_or_they_are_undone() {
    let one_higher = EXAMPLE.replace("level_mm = 6000", "level_mm = 7000");
    for (config, left) in [(one_higher, &[MAJOR, "Mill Bridge: Flood"][..]), (mistyped(), &[MAJOR])]
    {
        for (flood_end, is_undone) in [(11, false), (20, false), (20, true)] {
            let (mut relay, mut consumer) = (Relay::steady(flood_end), Consumer::default());
            consumer.poll(&mut relay, flood_end - 1);
            relay.restart(&config, flood_end);
            consumer.poll(&mut relay, flood_end);
            relay.learn(flood_end..22, MAJOR_MM);
            assert_eq!(consumer.poll(&mut relay, 21), left);
            assert!(consumer.messages.values().all(|it| !it.contains("AllClear")));
            if is_undone {
                relay.restart(EXAMPLE, 22);
                assert_eq!(consumer.poll(&mut relay, 22), [MAJOR]);
            }
            relay.learn(22..24, 4500);
            assert!(!consumer.poll(&mut relay, 23).contains(&MAJOR));
            relay.learn(24..25, CALM_MM);
            assert_eq!(consumer.poll(&mut relay, 24), NONE);
        }
    }
}

#[test]
fn a_false_alarm_whose_stages_are_corrected_expires_and_then_gets_its_all_clear() {
    let (mut relay, mut consumer) = (Relay::steady(20), Consumer::default());
    consumer.poll(&mut relay, 19);
    relay.restart(&mistyped(), 20);
    for minute in 20..130 {
        relay.learn(minute..minute + 1, MAJOR_MM);
        assert_eq!(consumer.poll(&mut relay, minute).len(), usize::from(minute < 100));
    }
    assert_eq!(consumer.sent_minutes(), [10, 100]);
}

#[test]
fn an_exercise_in_a_silent_reach_does_not_become_a_real_warning() {
    let (mut relay, mut consumer) = (Relay::steady(11), Consumer::default());
    relay.restart(&EXAMPLE.replacen("Actual", "Exercise", 1), 11);
    assert_eq!(consumer.poll(&mut relay, 11), [MAJOR]);
    relay.restart(&mistyped(), 30);
    consumer.poll(&mut relay, 30);
    assert!(!statuses(&consumer).contains(&"Actual"));
}

#[test]
fn lower_stages_raise_the_warning_of_a_silent_reach() {
    let (mut relay, mut consumer) = (Relay::steady(10), Consumer::default());
    relay.learn(10..11, 4500);
    assert_eq!(consumer.poll(&mut relay, 10), ["Mill Bridge: Flood"]);
    relay.restart(&EXAMPLE.replace("= 4000", "= 3500").replace("= 6000", "= 3900"), 20);
    assert!(consumer.poll(&mut relay, 20).contains(&MAJOR));
}

#[test]
fn a_change_of_status_gives_no_past_flood_again() {
    let (mut relay, mut consumer) = (Relay::steady(20), Consumer::default());
    relay.start_with(Given::default(), &EXAMPLE.replacen("Actual", "Exercise", 1), 0);
    relay.learn(20..30, CALM_MM);
    consumer.poll(&mut relay, 29);
    relay.restart(EXAMPLE, 30);
    relay.learn(30..31, CALM_MM);
    assert_eq!(consumer.poll(&mut relay, 30), NONE);
    assert_eq!(consumer.sent_minutes(), [10, 20]);
}

#[test]
fn a_stage_that_is_lowered_does_not_say_that_the_river_has_fallen() {
    let (mut relay, mut consumer) = (Relay::steady(20), Consumer::default());
    consumer.poll(&mut relay, 19);
    relay.restart(&EXAMPLE.replace("level_mm = 6000", "level_mm = 5500"), 20);
    relay.learn(20..21, MAJOR_MM);
    assert_eq!(consumer.poll(&mut relay, 20), [MAJOR]);
    assert!(consumer.messages.values().all(|it| !it.contains("fallen")));
}

#[test]
fn a_reach_that_has_lost_its_stages_keeps_its_warning_and_gets_no_all_clear() {
    let (mut relay, mut consumer) = (Relay::steady(20), Consumer::default());
    consumer.poll(&mut relay, 19);
    relay.restart(&EXAMPLE.replace("r07", "r08"), 20);
    for minute in 20..250 {
        relay.learn(minute..minute + 1, if minute < 150 { MAJOR_MM } else { 4500 });
        assert_eq!(consumer.poll(&mut relay, minute).len(), usize::from(minute <= 230), "{minute}");
    }
    assert!(consumer.messages.values().all(|it| !it.contains("AllClear")));
}

#[test]
fn a_stage_that_is_lowered_to_just_above_the_river_raises_no_alert_by_an_earlier_crest() {
    let (mut relay, mut consumer) = (Relay::steady(10), Consumer::default());
    relay.learn(10..11, 2950);
    relay.learn(11..13, 2800);
    consumer.poll(&mut relay, 12);
    relay.restart(&EXAMPLE.replace("= 3000", "= 2850"), 13);
    assert_eq!(consumer.poll(&mut relay, 13), NONE);
    relay.learn(13..15, 2850);
    assert_eq!(consumer.poll(&mut relay, 14), ["Mill Bridge: Flood watch"]);
}

#[test]
fn a_relay_that_leaves_a_stage_a_little_sooner_lowers_no_warning_of_the_others() {
    for (old, new, crest_mm, level_mm, headline) in [
        ("= 6000", "= 6400", MAJOR_MM, 6200, MAJOR),
        ("hysteresis_mm = 100", "hysteresis_mm = 0", MAJOR_MM, 5950, MAJOR),
        ("= 3000", "= 3400", 3500, 3200, "Mill Bridge: Flood watch"),
    ] {
        let (mut relays, mut consumer) = ([(); 2].map(|()| Relay::steady(10)), Consumer::default());
        for minute in 10..200 {
            if minute == 20 {
                relays[0].restart(&EXAMPLE.replace(old, new), minute);
            }
            for relay in &mut relays {
                relay.learn(minute..minute + 1, if minute < 22 { crest_mm } else { level_mm });
                assert!(consumer.poll(relay, minute).contains(&headline), "{new}, at {minute}");
            }
        }
        for relay in &mut relays {
            relay.learn(200..201, CALM_MM);
            consumer.poll(relay, 200);
        }
        assert_eq!(consumer.standing, NONE);
        assert!(consumer.messages.len() < 20);
    }
}
