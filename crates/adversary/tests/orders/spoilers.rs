//! What the witnesses tell the desk of a station that reports, and spoils signatures.

use basin_adversary::liar::Strategy;
use basin_adversary::sim::Plan;
use basin_protocol::health::{Cause, HealthReport};
use basin_protocol::signing::Reply;
use basin_protocol::statement::decode;

use super::*;

/// For each of the five stations, how many of the four witnesses find fault with it.
fn findings(mut world: World) -> Vec<usize> {
    let witnesses = 5..9;
    for _ in 0..24 {
        world.run_epochs(1);
        witnesses.clone().for_each(|id| world.give_vitals(id));
    }
    let signed = witnesses.map(|id| world.node(id).status().unwrap().health.unwrap());
    let reports =
        Vec::from_iter(signed.map(|it| decode::<Signed<HealthReport>>(&it).unwrap().statement));
    let count = |seat: usize| {
        reports.iter().filter(|it| it.stations[seat].cause != Cause::Reporting).count()
    };
    (0..5).map(count).collect()
}

#[test]
fn a_station_that_gives_false_shares_is_flagged() {
    let mut world = World::new(Plan::of(5, 4));
    world.form_gang(&[0], Strategy::StallSigning);
    assert!(world.run_until(90_000, |it| it.first_epoch().is_some_and(|e| e <= it.epoch())));
    assert!(matches!(findings(world)[..], [2..=4, 0, 0, 0, 0]));
}

#[test]
#[should_panic(expected = "it counts in the margin")]
fn known_issue_a_station_that_withholds_its_shares_is_not_ok() {
    let mut world = World::signing(Plan::of(5, 4));
    world.lose(|envelope, message| {
        envelope.from == 0
            && matches!(
                message,
                Message::ToWitness(ToWitness::Signing(Reply { share: Some(_), .. }))
            )
    });
    assert!(findings(world)[0] >= 2, "it counts in the margin");
}
