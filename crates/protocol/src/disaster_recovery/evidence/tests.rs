//! What the keys of former witnesses, and the words of a dropped branch, can do to a recovery.

use super::*;
use crate::consensus::Span;
use crate::disaster_recovery::{BadDraft, Draft, Wishes};
use crate::fixture::{
    DELTA_MS, EPOCH, Reach, amend, authority, member, settled, signatures, station, witness,
};
use crate::log::{Confirmation, Deed, Post};
use crate::orders::Wiped;
use crate::roster::{Approvals, Basis, Change};

fn chain_of(rosters: &Rosters) -> Vec<Amendment> {
    rosters.since(1).iter().filter_map(|it| it.amendment.clone()).collect()
}

/// All stations have confirmed their sharing under the roster of this generation. The branches part at 1.
/// Returns whether the signer must be told the true branch, which it then picks in any case.
fn must_be_told_the_true_branch(confirmed_under: u64) -> bool {
    let reach = Reach::founded(4);
    let [(true_chain, true_head), (forged_chain, forged_head)] = [1, 1000].map(|later| {
        let (mut rosters, mut record) =
            (reach.known.rosters.clone(), reach.head(Deed::Failure).value);
        let roster = amend(&mut rosters, later, Change::ToleranceMm(None));
        (record.entry.slot, record.entry.generation) = (record.entry.slot + later, 1);
        record.state.sharings[0].generation = confirmed_under;
        (rosters, settled(&roster, Span::one(record.entry.slot), record))
    });
    let (keep, scope) =
        (true_head.value.state.sharings[0].keep(), true_chain.get(confirmed_under).unwrap().scope);
    let holding = |seat| {
        let holding =
            Holding { station: station(seat).key(), epoch: EPOCH, sharings: vec![keep.sharing] };
        Signed::new(holding, true_chain.charter().scope, &station(seat))
    };
    let evidence = Evidence {
        chains: vec![chain_of(&true_chain), chain_of(&forged_chain)],
        heads: vec![true_head.clone(), forged_head],
        erasures: vec![Erasure::Confirmed(
            keep,
            signatures(&Confirmation(keep), scope, station, 0..5),
        )],
        holdings: (0..5).map(holding).collect(),
        ..Evidence::default()
    };
    let draft = |named: &[Digest]| {
        let finding = evidence.weigh_named(&reach.known.rosters, named).unwrap();
        Draft::new(&evidence, finding, Wishes::default()).map(|it| it.finding.record)
    };
    assert_eq!(draft(&[true_chain.newest().scope]), Ok(true_head.value.clone()));
    let unnamed = draft(&[]);
    assert!(
        [Ok(true_head.value), Err(BadDraft::Rivals)].contains(&unnamed),
        "the forged branch is picked"
    );
    unnamed.is_err()
}

#[test]
fn o12_a_forged_branch_is_not_picked_though_its_record_is_newer() {
    assert!(!must_be_told_the_true_branch(1));
}

#[test]
fn o12_a_forged_branch_that_parts_after_the_last_erasure_is_not_picked() {
    assert!(must_be_told_the_true_branch(0));
}

#[test]
#[should_panic(expected = "the operator must name the branch")]
fn known_issue_a_signer_tells_a_forged_branch_by_itself() {
    assert!(!must_be_told_the_true_branch(0), "the operator must name the branch");
}

/// It follows the charter, and the charter's authority and these witnesses have signed it.
fn recovery_of_the_charter(rosters: &Rosters, listed: [u8; 4]) -> Amendment {
    let recovery = Recovery {
        number: 100,
        witnesses: listed.map(|it| member(witness(it).key())).into(),
        absent: [].into(),
        delta_ms: DELTA_MS,
        state: Vec::new(),
        seen: Vec::new(),
        branch: Vec::new(),
    };
    let (charter, change) = (rosters.charter(), Change::Recover(recovery.clone().into()));
    let approval = recovery.approval(&change.apply(charter, EPOCH).unwrap());
    let signers = listed.into_iter().map(witness).chain([authority()]);
    let approvals = signers.map(|it| (it.key(), approval.sign(charter.scope, &it))).collect();
    Amendment {
        generation: 1,
        from_epoch: EPOCH,
        change,
        basis: Basis::Recovered(Approvals(approvals)),
    }
}

#[test]
fn o6_a_word_of_wiped_shares_from_before_a_recovery_does_not_count_after_it() {
    let known = &mut Reach::founded(4).known;
    let before = Wiped::scope(&known.rosters);
    known.rosters.add(&recovery_of_the_charter(&known.rosters, [0, 1, 2, 3]), 0).unwrap();
    let counted = [before, Wiped::scope(&known.rosters)].map(|scope| {
        let word =
            Signed::new(Wiped { author: station(0).key(), generation: 1 }, scope, &station(0));
        known.log.on_post(0, &known.rosters, witness(1).key(), Post::Wiped(word)).unwrap();
        known.log.wiped_before(station(0).key())
    });
    assert_eq!(counted, [0, 1]);
}

/// Whether a node takes it that has seen the first so many witnesses replaced, and no change of key.
fn takes_a_recovery_of_the_charter(replaced: u8, listed: [u8; 4]) -> bool {
    let rosters = &mut Reach::founded(4).known.rosters;
    for (seat, date) in (0..replaced).zip((1..).step_by(2)) {
        amend(rosters, date, Change::AddWitness(member(witness(4 + seat).key())));
        amend(rosters, date + 1, Change::RemoveWitness(witness(seat).key()));
    }
    rosters.add(&recovery_of_the_charter(rosters, listed), 0).is_ok()
}

#[test]
fn o14_a_stolen_key_and_former_witnesses_make_no_recovery_for_a_sleeper() {
    assert!(!takes_a_recovery_of_the_charter(4, [0, 1, 2, 3]));
    assert!(!takes_a_recovery_of_the_charter(2, [0, 1, 20, 21]));
}

#[test]
fn o14_a_recovery_undoes_one_removal_or_any_number_that_present_witnesses_agree_to() {
    assert!(takes_a_recovery_of_the_charter(1, [0, 1, 20, 21]));
    assert!(takes_a_recovery_of_the_charter(2, [2, 3, 20, 21]));
    assert!(takes_a_recovery_of_the_charter(4, [0, 1, 4, 5]));
}

/// It has missed the change of key, and the removal of these two. A true recovery looks the same.
#[test]
#[should_panic(expected = "it is misled")]
fn known_issue_a_stolen_key_makes_no_recovery_for_a_sleeper_that_has_missed_the_removals() {
    assert!(!takes_a_recovery_of_the_charter(0, [0, 1, 20, 21]), "it is misled");
}
