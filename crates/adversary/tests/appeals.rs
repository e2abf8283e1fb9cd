//! Without witnesses, a bad network leaves some stations with a waiver and others with the permit.
#![cfg(test)]

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;

use basin_adversary::sim::{Fate, NodeId, Plan, Role, World};
use basin_protocol::motion::{Claim, Motion, PermitProof, Resolution};
use basin_protocol::statement::{Statement, digest};
use basin_protocol::tally::Endorsements;
use basin_protocol::wire::{
    Answer, Citation, Claims, Doubt, Message, Pledge, Precedent, Stance, Verdict, Window,
};
use basin_reading::{Epoch, Outcome, Quorum, Signature};

const SETTLED_BY_MS: u64 = 30_000;

/// The first stations are to hold the permit, the last lie, and those between have waived.
struct Split {
    world: World,
    epochs: Range<Epoch>,
    motions: BTreeMap<Epoch, Motion>,
    holders: Vec<NodeId>,
    waivers: Vec<NodeId>,
    liars: Vec<NodeId>,
}

impl Split {
    /// Every station decides so many epochs, but no decide arrives. All then say that they hold no
    /// permit, which only some of them hear. Those waive the epochs.
    fn new(holders: usize, waivers: usize, liars: usize, epochs: u64) -> Self {
        let mut world = World::new(Plan::of(holders + waivers + liars, 0));
        assert!(world.run_until_signing());
        let first = world.run_epochs(2).end;
        let (epochs, waivers) = (first..first + epochs, holders..holders + waivers);
        let motions = Rc::new(RefCell::new(BTreeMap::new()));
        let (overheard, lost, hearing) = (motions.clone(), epochs.clone(), waivers.clone());
        world.intercept(move |letter| match Message::decode(&letter.bytes) {
            Ok(Message::Decide { motion, .. }) if lost.contains(&motion.epoch) => {
                overheard.borrow_mut().insert(motion.epoch, motion);
                Fate::Drop
            }
            Ok(Message::Answer(_) | Message::Doubt(_)) if !hearing.contains(&letter.to) => {
                Fate::Drop
            }
            _ => Fate::Pass,
        });
        world.run_epochs(epochs.end - first);
        let trial_ms =
            2 * world.plan.delta_ms * Quorum::of(world.plan.stations).one_honest() as u64;
        world.run_for_ms(trial_ms + 1000);
        assert!(waivers.clone().all(|id| world.node(id).metric("basin_waivers_total") > 0));
        let liars: Vec<_> = (waivers.end..world.plan.stations).collect();
        liars.iter().for_each(|id| world.node_mut(*id).honest = false);
        let (holders, waivers) = ((0..holders).collect(), waivers.collect());
        Self { world, epochs, motions: motions.take(), holders, waivers, liars }
    }

    fn honest(&self) -> Vec<NodeId> {
        [self.holders.clone(), self.waivers.clone()].concat()
    }

    fn quorum(&self) -> usize {
        Quorum::of(self.world.plan.stations).honest_alone()
    }

    fn sign(&self, signer: NodeId, statement: Statement) -> Signature {
        self.world.node(signer).identity.sign(&statement.bytes(self.world.charter.reach))
    }

    /// Hands these stations a permit for each epoch, so far above the level that was decided.
    fn show_permits(&mut self, to: &[NodeId], above_mm: i32) {
        for mut motion in self.motions.clone().into_values() {
            let Claim::Level(level_mm) = &mut motion.claim else { panic!("not a reading") };
            *level_mm += above_mm;
            let decide = |id| (id as u8, self.sign(id, Statement::Decide(&motion)));
            let decides = Endorsements((0..self.quorum()).map(decide).collect());
            let resolution = Resolution { motion, decides };
            let permit = PermitProof { resolution, stamps: Endorsements::default() };
            let bytes = Message::Permit(permit).encode();
            to.iter()
                .for_each(|id| self.world.inject(self.world.plan.stations - 1, *id, bytes.clone()));
        }
    }

    /// The holders get the permit, and give the shares that coordinators had asked them for.
    fn part(mut self) -> Self {
        self.world.isolate(&self.holders);
        self.show_permits(&self.holders.clone(), 0);
        self.world.run_for_ms(self.world.plan.delta_ms);
        self
    }

    fn stance(&self, round: Epoch, verdict: Verdict, locks: bool) -> Stance {
        Stance { generation: 1, window: Window::of(self.epochs.start), round, verdict, locks }
    }

    fn pledge(&self, signer: NodeId, stance: Stance) -> Pledge {
        let epochs = Window::bit(self.epochs.start);
        Pledge { stance, epochs, signature: self.sign(signer, Statement::Pledge(stance, epochs)) }
    }

    fn liars_pledge(&mut self, to: &[NodeId], stance: Stance) {
        for liar in self.liars.clone() {
            let pledge = Message::Pledge(self.pledge(liar, stance)).encode();
            to.iter().for_each(|id| self.world.inject(liar, *id, pledge.clone()));
        }
        self.world.run_for_ms(20);
    }

    /// The liars complete the waivers of some stations, and the locks of the first of them.
    fn liars_back_the_waivers(&mut self, at: &[NodeId]) {
        self.liars_pledge(at, self.stance(Stance::FIRST_ROUND, Verdict::Miss, false));
        self.liars_pledge(&at[..1], self.stance(Stance::FIRST_ROUND, Verdict::Miss, true));
    }

    /// From now on the liars' machines hear of no appeal, and so sign whatever has a permit.
    fn heal_with_signing_liars(&mut self) {
        self.world.heal_network();
        let liars = self.liars.clone();
        self.world.intercept(move |letter| match Message::decode(&letter.bytes) {
            Ok(Message::Pledge(_) | Message::Citation(_)) if liars.contains(&letter.to) => {
                Fate::Drop
            }
            _ => Fate::Pass,
        });
    }

    /// Everybody is shown the permit, and the liars vote and lock for it in a few rounds.
    fn liars_back_the_permit(&mut self, at: &[NodeId]) {
        self.show_permits(&[at, &self.liars].concat(), 0);
        for _ in 0..4 {
            self.world.run_epochs(0);
            self.world.run_for_ms(1);
            self.show_permits(&[at, &self.liars].concat(), 0);
            for locks in [false, true] {
                self.liars_pledge(at, self.stance(self.world.epoch(), Verdict::Sign, locks));
            }
        }
    }

    fn heal_with_silent_liars(&mut self) {
        self.liars.iter().for_each(|id| self.world.crash(*id));
        self.world.heal_network();
    }

    fn outcomes(&self) -> Vec<Option<Outcome>> {
        let of = |id| self.epochs.clone().map(move |epoch| self.world.node(id).outcome(epoch));
        self.honest().into_iter().flat_map(of).collect()
    }

    #[track_caller]
    fn assert_settles(&mut self) -> Vec<Outcome> {
        self.world.run_for_ms(SETTLED_BY_MS);
        self.assert_settled()
    }

    #[track_caller]
    fn assert_settled(&self) -> Vec<Outcome> {
        let (breaches, outcomes) = (self.world.breaches(), self.outcomes());
        assert!(breaches.is_empty(), "{}", breaches[0]);
        let settled: Option<_> = outcomes.iter().copied().collect();
        settled.unwrap_or_else(|| panic!("Recovery broken after healing: {outcomes:?}"))
    }
}

fn assert_is_signed_after_healing(mut split: Split) {
    split.heal_with_silent_liars();
    assert!(!split.assert_settles().contains(&Outcome::Missed));
}

#[test]
fn an_even_split_without_liars_is_signed() {
    assert_is_signed_after_healing(Split::new(3, 3, 0, 1).part());
}

#[test]
fn a_silent_liar_that_could_complete_either_side_holds_up_neither() {
    assert_is_signed_after_healing(Split::new(3, 2, 1, 1).part());
    assert_is_signed_after_healing(Split::new(2, 3, 1, 1).part());
}

/// As the fuzzer found it.
#[test]
fn three_silent_liars_of_seven_leave_nothing_unknown() {
    assert_is_signed_after_healing(Split::new(2, 2, 3, 1).part());
}

#[test]
fn fourteen_silent_liars_of_thirty_leave_nothing_unknown() {
    assert_is_signed_after_healing(Split::new(8, 8, 14, 1).part());
}

#[test]
fn a_split_outlasts_a_blackout_and_still_ends() {
    let mut split = Split::new(2, 2, 2, 1).part();
    split.world.run_epochs(2);
    split.honest().into_iter().for_each(|id| split.world.restart(id));
    assert_is_signed_after_healing(split);
}

#[test]
fn a_backlog_of_split_epochs_ends_in_time() {
    assert_is_signed_after_healing(Split::new(2, 2, 2, 30).part());
}

/// Nobody signs against its own permit, and the liars may have either signature.
#[test]
fn permits_for_two_levels_end_as_missed() {
    let mut split = Split::new(4, 0, 2, 1);
    split.world.partition(&[0, 1], &[2, 3]);
    split.liars.iter().for_each(|id| split.world.crash(*id));
    split.show_permits(&[0, 1], 0);
    split.show_permits(&[2, 3], 1);
    split.world.run_epochs(1);
    split.world.heal_network();
    assert_eq!(split.assert_settles(), [Outcome::Missed; 4]);
}

#[test]
fn one_liar_cannot_make_a_quorum_of_waivers_final() {
    let mut split = Split::new(2, 3, 1, 1);
    split.liars_back_the_waivers(&[2]);
    split.heal_with_signing_liars();
    split.world.isolate(&[2]);
    split.liars_back_the_permit(&[0, 1, 3, 4]);
    assert_is_signed_after_healing(split);
}

#[test]
fn one_liar_gets_no_signature_from_stations_that_have_locked_and_restarted() {
    let mut split = Split::new(2, 3, 1, 1);
    split.liars_back_the_waivers(&[2, 3, 4]);
    assert_eq!(split.world.node(2).outcome(split.epochs.start), Some(Outcome::Missed));
    split.heal_with_signing_liars();
    split.world.isolate(&[2]);
    [3, 4].into_iter().for_each(|id| split.world.restart(id));
    split.liars_back_the_permit(&[0, 1, 3, 4]);
    split.heal_with_silent_liars();
    assert_eq!(split.assert_settles(), [Outcome::Missed; 5]);
}

#[test]
fn one_liar_gets_no_lock_on_old_waivers_from_stations_that_have_voted_since() {
    let mut split = Split::new(2, 3, 1, 1);
    split.heal_with_signing_liars();
    split.world.intercept(|letter| match Message::decode(&letter.bytes) {
        Ok(Message::Pledge(it)) if it.stance.round == Stance::FIRST_ROUND => Fate::Pass,
        Ok(Message::Signing(..)) => Fate::Drop,
        _ if letter.to == 2 => Fate::Drop,
        _ => Fate::Pass,
    });
    split.liars_back_the_permit(&[0, 1, 3, 4]);
    split.liars_back_the_waivers(&[2, 3, 4]);
    split.world.heal_network();
    split.world.isolate(&[2]);
    split.world.run_epochs(2);
    assert_is_signed_after_healing(split);
}

/// Two liars have made one station say `missed`, and the rest cannot sign without it.
fn with_one_station_convinced() -> Split {
    let mut split = Split::new(2, 2, 2, 1).part();
    split.liars_back_the_waivers(&[2, 3]);
    assert_eq!(split.outcomes(), [None, None, Some(Outcome::Missed), None]);
    split
}

#[test]
fn a_station_that_says_missed_can_still_show_why_after_a_restart() {
    let mut split = with_one_station_convinced();
    split.world.restart(2);
    split.heal_with_silent_liars();
    assert_eq!(split.assert_settles(), [Outcome::Missed; 4]);
}

#[test]
fn a_station_that_says_missed_can_show_a_newcomer_why() {
    let mut split = with_one_station_convinced();
    split.world.heal_network();
    let epoch = split.epochs.start;
    split.world.intercept(move |letter| match Message::decode(&letter.bytes) {
        Ok(Message::Signing(hearing, _)) if hearing.slot.epoch == epoch => Fate::Drop,
        Ok(
            Message::Pledge(_)
            | Message::Citation(_)
            | Message::Permit(_)
            | Message::Exhibit { .. },
        ) => Fate::Drop,
        _ => Fate::Pass,
    });
    let newcomer = split.world.add_node(Role::Station);
    assert!(split.world.swap(3, newcomer, 60_000).is_some());
    split.world.crash(3);
    split.waivers = vec![2, newcomer];
    assert_eq!(split.outcomes(), [None, None, Some(Outcome::Missed), None]);
    split.heal_with_silent_liars();
    assert_eq!(split.assert_settles(), [Outcome::Missed; 4]);
}

/// Proofs are kept for some hours, and can be checked for some generations.
#[test]
fn a_station_that_says_missed_without_a_proof_helps_those_that_have_no_permit() {
    let mut split = Split::new(2, 2, 2, 1);
    split.liars_back_the_waivers(&[2, 3]);
    assert_eq!(split.outcomes(), [None, None, Some(Outcome::Missed), None]);
    split.heal_with_silent_liars();
    split.world.intercept(|letter| match Message::decode(&letter.bytes) {
        Ok(Message::Citation(it)) if it.precedent.stance.locks => Fate::Drop,
        _ => Fate::Pass,
    });
    assert_eq!(split.assert_settles(), [Outcome::Missed; 4]);
}

#[test]
fn a_clock_that_was_an_hour_ahead_does_not_hold_up_an_appeal_for_an_hour() {
    let mut split = Split::new(2, 2, 2, 1).part();
    split.world.set_clock(2, 3_600_000);
    split.world.run_epochs(2);
    split.world.set_clock(2, 0);
    assert_is_signed_after_healing(split);
}

/// No message of the appeal is lost or late. Of twelve stations, two are prompted to waive just
/// before a round's vote, and the other honest ones waive after the next round's citations.
#[test]
fn liars_gain_nothing_from_waivers_that_straddle_a_vote() {
    let mut world = World::new(Plan::of(12, 0));
    assert!(world.run_until_signing());
    let epoch = world.run_epochs(2).end;
    let (early, late, liars) = (vec![0, 1], Vec::from_iter(2..7), Vec::from_iter(7..12));
    liars.iter().for_each(|id| world.node_mut(*id).honest = false);
    let motions = Rc::new(RefCell::new(BTreeMap::new()));
    let (overheard, lying) = (motions.clone(), liars.clone());
    world.intercept(move |letter| match Message::decode(&letter.bytes) {
        Ok(Message::Decide { motion, .. }) if motion.epoch == epoch => {
            overheard.borrow_mut().insert(epoch, motion);
            Fate::Drop
        }
        Ok(Message::Permit(_) | Message::Exhibit { .. }) if lying.contains(&letter.from) => {
            Fate::Drop
        }
        Ok(Message::Answer(_) | Message::Doubt(_) | Message::Pledge(_) | Message::Citation(_))
            if lying.contains(&letter.to) =>
        {
            Fate::Drop
        }
        _ => Fate::Pass,
    });
    world.run_epochs(1);
    let (epochs, motions) = (epoch..epoch + 1, motions.take());
    let mut split = Split { world, epochs, motions, holders: early, waivers: late, liars };
    let (tick_ms, window) = (split.world.now_ms(), Window::of(epoch));
    let (early, late) = (split.holders.clone(), split.waivers.clone());

    let doubt = Message::Doubt(Doubt { window, epochs: Window::bit(epoch), closings: Vec::new() });
    split.honest().into_iter().for_each(|id| split.world.inject(11, id, doubt.encode()));
    split.world.run_to_ms(tick_ms + 1900);
    let prompt = Answer { window, claims: Claims::default(), readings: Vec::new() };
    early
        .iter()
        .for_each(|id| split.world.inject(11, *id, Message::Answer(prompt.clone()).encode()));
    split.world.run_to_ms(tick_ms + split.world.plan.period_ms + 1900);
    split.show_permits(&[early.clone(), split.liars.clone()].concat(), 0);
    split.world.run_for_ms(250);
    split.liars_pledge(&late, split.stance(Stance::FIRST_ROUND, Verdict::Miss, true));
    assert_eq!(split.world.node(late[0]).outcome(epoch), Some(Outcome::Missed));
    for locks in [false, true] {
        split.liars_pledge(&early, split.stance(epoch + 2, Verdict::Sign, locks));
    }
    assert_eq!(split.assert_settles(), [Outcome::Missed; 7]);
    assert_eq!(split.world.level_mm(epoch), None);
}

/// With two honest votes the liars have a precedent of their own. In every round they show half the
/// honest stations the newest one that goes against the last.
fn scheme_at(offset_ms: u64) -> Vec<Outcome> {
    let mut split = Split::new(2, 2, 2, 1).part();
    split.heal_with_silent_liars();
    let first = split.stance(Stance::FIRST_ROUND, Verdict::Miss, false);
    let votes = Rc::new(RefCell::new(BTreeMap::from([(first, BTreeSet::from([2, 3]))])));
    let overheard = votes.clone();
    split.world.intercept(move |letter| {
        if let Ok(Message::Pledge(Pledge { stance, .. })) = Message::decode(&letter.bytes) {
            overheard.borrow_mut().entry(stance).or_default().insert(letter.from);
        }
        Fate::Pass
    });
    let (healed_ms, period_ms) = (split.world.now_ms(), split.world.plan.period_ms);
    // In the first round the stations part by themselves: two still refuse the permit.
    split.world.run_epochs(1);
    for verdict in [Verdict::Miss, Verdict::Sign].into_iter().cycle() {
        split.world.run_epochs(0);
        if split.world.now_ms() + period_ms > healed_ms + SETTLED_BY_MS {
            break;
        }
        split.world.run_for_ms(offset_ms);
        let (round, votes) = (split.world.epoch(), votes.borrow().clone());
        let usable = |it: &Stance| it.verdict == verdict && !it.locks && it.round < round;
        if let Some((stance, voters)) = votes.iter().rfind(|(stance, _)| usable(stance)) {
            let signers =
                voters.iter().chain(&split.liars).map(|id| (*id, split.pledge(*id, *stance)));
            let pledges = signers.map(|(id, it)| (id as u8, it.epochs, it.signature)).collect();
            let precedent = Precedent { stance: *stance, pledges };
            let cited = Statement::Cite(round, digest("precedent", &precedent));
            let chain = split.liars.iter().map(|id| (*id as u8, split.sign(*id, cited))).collect();
            let citation = Citation { precedent, round, chain: Endorsements(chain) };
            let bytes = Message::Citation(citation).encode();
            [0, 1].into_iter().for_each(|to| split.world.inject(split.liars[0], to, bytes.clone()));
        }
        split.world.run_for_ms(1);
    }
    split.assert_settled()
}

#[test]
fn liars_that_show_hidden_precedents_at_any_moment_cannot_keep_the_votes_apart() {
    let outcomes: Vec<_> = (0..=1500).step_by(150).flat_map(scheme_at).collect();
    let missed = outcomes.iter().filter(|it| **it == Outcome::Missed).count();
    assert!((1..outcomes.len()).contains(&missed), "the sweep must cross the last moment");
}
