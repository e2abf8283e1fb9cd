//! An order gives the reach a datum at minute 20, which raises its levels by 412 m.

use basin_reading::Roster;

use super::*;

pub const ZERO_MM: i32 = 412_000;

pub fn calibrate(relay: &Relay) -> Roster {
    let mut roster = charter();
    relay.archive.publish_roster(roster.clone().into(), None);
    (roster.generation, roster.from_epoch) = (1, FIRST + 20);
    roster.annex.datum = Some("NAVD88".to_owned().try_into().unwrap());
    relay.archive.publish_roster(roster.clone().into(), Some(Vec::new().into()));
    roster
}

fn converted() -> String {
    EXAMPLE
        .replace("level_mm = ", "level_mm = 41")
        .replace("hysteresis_mm", "datum = 'navd 88'\nhysteresis_mm")
        .replace("416000", "418000")
        .replace("414000", "416000")
        .replace("413000", "415000")
}

#[test]
fn stages_of_the_old_scale_raise_no_alert_and_converted_ones_do() {
    let (mut relay, mut consumer) = (Relay::new(), Consumer::default());
    let roster = calibrate(&relay);
    relay.learn(0..20, CALM_MM);
    relay.learn(20..22, ZERO_MM + CALM_MM);
    assert_eq!(consumer.poll(&mut relay, 21), NONE);
    assert!(settings(EXAMPLE).place.datum_fault(&roster).unwrap().to_string().contains("NAVD88"));
    assert_eq!(settings(&converted()).place.datum_fault(&roster), None);
    relay.restart(&converted(), 22);
    relay.learn(22..23, ZERO_MM + MAJOR_MM);
    assert_eq!(consumer.poll(&mut relay, 22), [MAJOR]);
    assert!(consumer.standing[0].contains("basin:datum</valueName><value>NAVD88<"));
}

#[test]
fn a_warning_stands_until_converted_stages_end_it() {
    let (mut relay, mut consumer) = (Relay::steady(20), Consumer::default());
    let mut roster = calibrate(&relay);
    assert_eq!(consumer.poll(&mut relay, 19), [MAJOR]);
    for minute in 20..130 {
        relay.learn(minute..minute + 1, CALM_MM);
        assert_eq!(consumer.poll(&mut relay, minute), [MAJOR]);
    }
    // The tables that raise the levels come only now.
    (roster.generation, roster.from_epoch) = (2, FIRST + 130);
    roster.annex.scale.from_epoch = roster.from_epoch;
    relay.archive.publish_roster(roster.into(), Some(Vec::new().into()));
    relay.restart(&converted(), 130);
    relay.learn(130..131, ZERO_MM + CALM_MM);
    assert_eq!(consumer.poll(&mut relay, 130), NONE);
}

#[test]
fn a_warning_is_renewed_though_no_reading_is_on_the_stages_datum() {
    let (mut relay, mut consumer) = (Relay::steady(20), Consumer::default());
    calibrate(&relay);
    assert_eq!(consumer.poll(&mut relay, 19), [MAJOR]);
    relay.restart(&converted(), 20);
    (20..200).for_each(|minute| assert_eq!(consumer.poll(&mut relay, minute).last(), Some(&MAJOR)));
}

#[test]
fn a_stage_keeps_its_hysteresis_across_a_calibration() {
    let (mut relay, mut consumer) = (Relay::steady(20), Consumer::default());
    calibrate(&relay);
    assert_eq!(consumer.poll(&mut relay, 19), [MAJOR]);
    relay.restart(&converted(), 20);
    for minute in 20..25 {
        relay.learn(minute..minute + 1, ZERO_MM + 5950);
        assert_eq!(consumer.poll(&mut relay, minute), [MAJOR]);
    }
    relay.learn(25..26, ZERO_MM + 5850);
    assert_ne!(consumer.poll(&mut relay, 25), [MAJOR]);
}

#[test]
fn a_calibration_does_not_cut_the_wait_for_the_all_clear_short() {
    let waiting = |config: &str| config.replace("hysteresis_mm = 100", "all_clear_after_s = 2400");
    let (mut relay, mut consumer) = (Relay::steady(18), Consumer::default());
    calibrate(&relay);
    relay.learn(18..20, CALM_MM);
    relay.restart(&waiting(EXAMPLE), 0);
    assert_eq!(consumer.poll(&mut relay, 19), [MAJOR]);
    relay.restart(&waiting(&converted()), 20);
    for minute in 20..65 {
        relay.learn(minute..minute + 1, ZERO_MM + CALM_MM);
        let standing = if minute < 60 { &[MAJOR][..] } else { &NONE };
        assert_eq!(consumer.poll(&mut relay, minute), standing, "{minute}");
    }
}

#[test]
fn the_warning_of_a_calibrated_reach_that_has_lost_its_stages_is_renewed_only_while_it_is_true() {
    let (mut relay, mut consumer) = (Relay::new(), Consumer::default());
    calibrate(&relay);
    relay.restart(&converted(), 20);
    relay.learn(20..21, ZERO_MM + MAJOR_MM);
    assert_eq!(consumer.poll(&mut relay, 20), [MAJOR]);
    relay.restart(&EXAMPLE.replace("r07", "r08"), 21);
    for minute in 21..250 {
        relay.learn(minute..minute + 1, ZERO_MM + if minute < 120 { MAJOR_MM } else { CALM_MM });
        let is_warned = !consumer.poll(&mut relay, minute).is_empty();
        assert!(if minute < 120 { is_warned } else { !is_warned || minute < 210 }, "{minute}");
    }
}

#[test]
fn a_peers_warning_does_not_make_a_lower_datum_pass_for_a_fall() {
    let lower = EXAMPLE.replace("level_mm = 6000", "level_mm = 5900");
    let lower = lower.replace("hysteresis_mm", "datum = 'NAVD88'\nhysteresis_mm");
    let (mut relay, mut peer) = (Relay::steady(20), Relay::new());
    relay.run(19);
    for (it, minute) in [(&mut peer, 20), (&mut relay, 21)] {
        calibrate(it);
        it.restart(&lower, minute);
        it.learn(minute..minute + 1, 5950);
    }
    peer.run(20);
    relay.watcher.peers = vec![Default::default()];
    relay.watcher.peers[0].note(peer.watcher.given.told());
    assert_eq!(Consumer::default().poll(&mut relay, 21), [MAJOR]);
}

/// States the stages on the new datum too.
fn on_both(config: &str) -> String {
    let stages = settings(config).place.stages;
    let converted = Vec::from_iter(stages.iter().map(|it| it.level_mm + ZERO_MM));
    config.replace(
        "hysteresis_mm",
        &format!("datums.NAVD88.stages_mm = {converted:?}\nhysteresis_mm"),
    )
}

#[test]
fn a_warning_of_an_edited_stage_stands_on_a_new_datum_until_the_river_falls() {
    let public = notices::config().replace("notify_only = true", "notify_only = false");
    let raised = public.replace("level_mm = 6000", "level_mm = 6600");
    for edited in [raised.clone(), raised.replace("Major flood", "Great flood")] {
        let mut agency = notices::Agency::with(&on_both(&public));
        let (roster, mut consumer) = (calibrate(&agency.relay), Consumer::default());
        agency.flow(0..15, MAJOR_MM);
        agency.settings = on_both(&edited);
        agency.restart(15);
        agency.flow(15..20, MAJOR_MM);
        agency.datum = roster.annex.datum;
        agency.restart(20);
        for (minute, level_mm) in (20..).zip([6550, 5950, 5850]) {
            agency.relay.learn(minute..minute + 1, ZERO_MM + level_mm);
            let standing = consumer.poll(&mut agency.relay, minute);
            assert_eq!(standing.contains(&MAJOR), level_mm > 5900, "{level_mm}");
        }
        assert!(consumer.messages.values().all(|it| !it.contains("stage of 418.60")));
    }
}
