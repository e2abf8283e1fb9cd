//! Attacks on one epoch. Stations 0 and 1 lie, and the honest gauges say 1020, 1030 and 1040. The
//! witnesses are the nodes from 5 on.

use basin_protocol::consensus::Backed;
use basin_protocol::signing::{Call, Topic};
use basin_protocol::verdict::Precommits;
use basin_protocol::wire::{Message, ShownPermit, ToStation, ToWitness};

use crate::epoch_moves::{EPOCH, tick_ms};
use crate::world::{DELTA_MS, PERIOD_MS, World};

/// The liars have a permit first, and show it to one station alone. The witnesses must go on voting.
#[test]
fn s1_bare_precommits_stop_no_witness_from_voting() {
    for is_attacked in [false, true] {
        let mut world = World::new(5, 3, Some(500)).turn_before(EPOCH, Some(5));
        let Backed { round, generation, value, votes, .. } = world.snatch_permit(6, EPOCH);
        if is_attacked {
            let grounded = value.grounded().unwrap().clone();
            let precommits =
                Precommits { level_mm: grounded.proposal.level_mm, round, generation, votes };
            world.say(5, [3], &Message::ToStation(ToStation::Proposal(Box::new(grounded), None)));
            let sharing = world.log(3).state().sharings.last().unwrap().id.slot;
            let call = Call { topic: Topic::Reading(EPOCH), sharing, attempt: None };
            let permit = Some(ShownPermit::Precommits(precommits));
            world.say(5, [3], &Message::ToStation(ToStation::Signing { permit, call }));
            let mut replies = world.sent.iter().filter(|it| it.from == 3 && it.to == [5]);
            assert!(
                replies.any(|it| matches!(it.message, Message::ToWitness(ToWitness::Signing(_))))
            );
        }
        world.run_to(tick_ms(EPOCH) + 12 * PERIOD_MS);
        assert!(matches!(world.levels(EPOCH + 10)[0], Some(Some(_))), "later epochs are signed");
        assert!(!world.levels(EPOCH).contains(&None), "no outcome a minute later");
    }
}

/// Nobody attacks. Station 3's link is slow, first for two epochs and then for long.
#[test]
fn a_witness_warns_of_a_link_that_is_close_to_delta_for_long_and_only_while_it_is() {
    let mut world = World::unfounded(5, 4);
    world.found();
    let mut warnings_after = |epochs, link_ms| {
        world.network = Box::new(move |from, _, _| Some(if from == 3 { link_ms } else { 1 }));
        world.run_for(epochs * PERIOD_MS);
        basin_protocol::Machine::status(world.node(5)).warnings
    };
    assert!(warnings_after(2, DELTA_MS).is_empty());
    assert!(warnings_after(12, DELTA_MS / 3).is_empty());
    let warnings = warnings_after(7, DELTA_MS / 2 - 1);
    assert!(
        matches!(&warnings[..], [it] if it.to_string().ends_with("clock of n3")),
        "{warnings:?}"
    );
    assert!(warnings_after(8, 1).is_empty());
}
