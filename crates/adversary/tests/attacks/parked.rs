//! Three of five witnesses lie, while the other two park the reach and wake it (L2, A6).

use std::collections::BTreeSet;

use basin_adversary::sim::{Link, NodeId, Plan};
use basin_protocol::consensus::{self, Settled};
use basin_protocol::history::{self, Learned};
use basin_protocol::verdict::Verdict;
use basin_protocol::wire::{Message, ToStation, ToWitness};
use basin_reading::{Reading, Signature};
use basin_threshold::rehearsal::sign_together;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::script::*;
use crate::stage::*;

const LIAR: NodeId = WITNESSES[0];
const PARKED: [NodeId; 2] = [11, 12];

fn plan() -> Plan {
    Plan::of(SMALL, 5).link(Link::between_ms(70, 70))
}

fn stage() -> Stage {
    Stage::new(plan(), 3)
}

impl Stage {
    /// Two levels, each with the votes of the liars and of one honest witness. The prevotes stand for what
    /// views that differ can get. A scene must get the honest precommits for itself.
    fn split_permits(&self) -> [Settled<Verdict>; 2] {
        [(HIGH_MM, PARKED[0]), (LOW_MM, PARKED[1])].map(|(lie_mm, honest)| {
            let (level_mm, reports) = self.grounds(&HONEST[..4], lie_mm);
            let voters = [self.lying_witnesses, &[honest]].concat();
            self.world.forge_permit((&voters, 0), (self.epoch, level_mm), reports)
        })
    }

    fn show_the_proposal(&mut self, side: usize, permit: &Settled<Verdict>) {
        let grounded = permit.value.grounded().cloned().expect("it is a level");
        let proposal = Message::ToStation(ToStation::Proposal(Box::new(grounded), None));
        show(&mut self.world, LIAR, SIDES[side], &proposal);
    }

    /// Shows the witness a permit's prevotes, and returns whether it precommits.
    fn gets_a_precommit(&mut self, witness: NodeId, permit: &Settled<Verdict>) -> bool {
        let prevotes = permit.value.grounded().expect("it is a level").proposal.prevotes.clone();
        let lock = Settled { votes: prevotes, ..permit.clone() };
        let ask = ToWitness::Epochs(consensus::Message::Precommit(lock, permit.votes.0[&0]));
        show(&mut self.world, LIAR, &[witness], &Message::ToWitness(ask));
        self.world.run_for_ms(10);
        let precommits = self.told(|it| match it {
            ToWitness::Epochs(consensus::Message::Precommit(lock, _)) => {
                (lock.ballot() == permit.ballot()).then_some(())
            }
            _ => None,
        });
        precommits.contains_key(&witness)
    }

    /// What the liars can make once the first side has given its shares.
    fn reading(&self, level_mm: i32) -> Message {
        let vaults = Vec::from_iter((0..5).map(|id| self.world.node(id).disk.vault()));
        let held = Vec::from_iter(vaults.iter().filter_map(|it| it.shares().next_back()));
        let (charter, epoch) = (&self.world.charter, self.epoch);
        let text = Reading::new(charter.reach, charter.schedule, epoch, level_mm).message();
        let (shares, dice) =
            (Vec::from_iter(held.iter().map(|it| &it.share)), &mut ChaCha8Rng::seed_from_u64(0));
        let signed = sign_together(&held[0].sharing, &shares, text.as_bytes(), dice);
        let signature = Signature::from_bytes(&signed.expect("they are a quorum"));
        let signed = Learned::Signed { epoch, level_mm, signature };
        Message::History(history::Message::News(signed.into()))
    }
}

/// Each side is shown a proposal that no honest witness hears of, and has its wait behind it when they wake.
#[test]
fn l2_a6_a_wait_that_only_parked_witnesses_could_have_ended_gets_no_second_level_signed() {
    for shown_ms in [4200, 4340, 4400, 4600, 4990] {
        let mut stage = stage();
        stage.next_epoch();
        let permits = stage.split_permits();
        let mut steps = [(4375, Some(true)), (5000, Some(false)), (shown_ms, None)];
        steps.sort();
        for (at_ms, parks) in steps {
            stage.until(at_ms);
            match parks {
                Some(is_parked) => stage.world.set_parked(&PARKED, is_parked),
                None => (0..2).for_each(|at| stage.show_the_proposal(at, &permits[at])),
            }
        }
        stage.until(5080);
        let is_permitted = [0, 1].map(|at| stage.gets_a_precommit(PARKED[at], &permits[at]));
        let sides = SIDES.iter().zip(&permits).zip(is_permitted).filter(|it| it.1);
        let asked = sides.flat_map(|((side, permit), _)| side.iter().map(move |&id| (id, permit)));
        let signed = stage.world.call_to_sign(LIAR, &Vec::from_iter(asked));
        stage.world.run_for_ms(8 * DELTA_MS);
        assert_eq!(is_permitted, [shown_ms > 4200; 2], "only the first echoes are in time");
        assert!(signed().len() < 2, "shown at {shown_ms} ms, both sides sign");
    }
}

/// Returns a way to ask which levels that side has signed since.
fn call_side(
    stage: &mut Stage,
    at: usize,
    permit: &Settled<Verdict>,
) -> impl Fn() -> BTreeSet<i32> + use<> {
    stage.world.call_to_sign(LIAR, &Vec::from_iter(SIDES[at].iter().map(|&id| (id, permit))))
}

/// The first honest witness parks, and the other wakes and precommits the second level.
fn second_side_signs(stage: &mut Stage, permit: &Settled<Verdict>) -> bool {
    stage.world.set_parked(&PARKED[..1], true);
    stage.world.set_parked(&PARKED[1..], false);
    stage.world.run_for_ms(DELTA_MS / 2);
    assert!(stage.gets_a_precommit(PARKED[1], permit));
    let signed = call_side(stage, 1, permit);
    stage.world.run_for_ms(8 * DELTA_MS);
    !signed().is_empty()
}

/// One honest witness serves the first side, and parks before it has joined in the signing (A8). The other
/// wakes, and serves the second side.
#[test]
fn l2_a8_witnesses_that_serve_one_after_the_other_get_no_second_level_signed() {
    // In one of two epochs at least, a liar is the first coordinator.
    for skipped in 0..2 {
        let mut stage = stage();
        stage.world.set_parked(&PARKED[1..], true);
        (0..=skipped).for_each(|_| stage.next_epoch());
        stage.send_views(&PARKED[..1], HIGH_MM);
        let permits = stage.split_permits();
        stage.until(1000);
        stage.show_the_proposal(0, &permits[0]);
        assert!(stage.gets_a_precommit(PARKED[0], &permits[0]));
        let first = call_side(&mut stage, 0, &permits[0]);
        stage.until(1000 + DELTA_MS + 20);
        assert_eq!(first().len(), 1);
        assert!(!second_side_signs(&mut stage, &permits[1]), "both sides sign");
    }
}

/// The same, but the liars give the first witness the signature before it parks. It has not passed that on,
/// because the stations have promised to ask (A8).
#[test]
fn l2_a8_nor_do_they_if_the_first_holds_the_signature_and_the_stations_have_promised_to_ask() {
    let mut stage = Stage::after_healthy_epochs(plan(), 3);
    stage.world.set_parked(&PARKED[1..], true);
    stage.next_epoch();
    let permits = stage.split_permits();
    stage.until(stage.promised_ms(SIDES[1][0]) - 2 * DELTA_MS);
    stage.send_views(&PARKED[..1], HIGH_MM);
    stage.show_the_proposal(0, &permits[0]);
    assert!(stage.gets_a_precommit(PARKED[0], &permits[0]));
    let first = call_side(&mut stage, 0, &permits[0]);
    stage.world.run_for_ms(DELTA_MS + 10);
    let reading = stage.reading(first().pop_first().expect("the first side signs"));
    show(&mut stage.world, LIAR, &PARKED[..1], &reading);
    assert!(!second_side_signs(&mut stage, &permits[1]), "both sides sign");
}
