//! There are 5 stations, of which 3 are a quorum, and 4 witnesses.

use super::*;
use crate::fixture::{EPOCH, amend, decided, member, rosters, settled, witness};
use crate::roster::Change;

const SLOT: Span = Span { first: EPOCH, last: EPOCH };

fn is_proved(settled: Settled<Verdict>, rosters: &Rosters) -> Result<bool, Offence> {
    Proof::check(settled, rosters).map(|proof| proof.is_some())
}

#[test]
fn c2_a_permit_has_passed_both_guards() {
    let rosters = rosters(5, 4);
    let roster = rosters.charter();
    let permit = |stations| settled(roster, SLOT, decided(roster, EPOCH, 100, stations));
    assert_eq!(is_proved(permit(3), &rosters), Ok(true));
    assert_eq!(is_proved(permit(2), &rosters), Err(Offence::Signers));
    let mut short = permit(3);
    short.votes.0.pop_last();
    assert_eq!(is_proved(short, &rosters), Err(Offence::Signers));
    let bare = Verdict::Level { level_mm: 100, decides: None };
    assert_eq!(is_proved(settled(roster, SLOT, bare), &rosters), Ok(false));
}

#[test]
fn c3_a_run_of_epochs_can_be_missed_but_share_no_level() {
    let rosters = rosters(5, 4);
    let (roster, run) = (rosters.charter(), Span { first: EPOCH, last: EPOCH + 1 });
    assert_eq!(is_proved(settled(roster, run, Verdict::Missed), &rosters), Ok(true));
    let level = decided(roster, EPOCH, 100, 3);
    assert_eq!(is_proved(settled(roster, run, level), &rosters), Err(Offence::Malformed));
}

#[test]
fn r3_a_proof_counts_under_its_own_roster_and_only_until_the_next_but_one() {
    let mut rosters = rosters(5, 4);
    let missed = settled(rosters.charter(), SLOT, Verdict::Missed);
    amend(&mut rosters, EPOCH - 1, Change::AddWitness(member(witness(4).key())));
    assert_eq!(is_proved(missed.clone(), &rosters), Ok(true));
    amend(&mut rosters, EPOCH, Change::RemoveWitness(witness(4).key()));
    assert_eq!(is_proved(missed.clone(), &rosters), Ok(false));
    assert_eq!(is_proved(Settled { generation: 2, ..missed }, &rosters), Err(Offence::Forged));
}

#[test]
fn s1_precommits_alone_serve_only_for_the_stations_own_decide() {
    let rosters = rosters(5, 4);
    let bare = settled(rosters.charter(), SLOT, Verdict::Level { level_mm: 100, decides: None });
    let permits = |epoch, level_mm, bare: &Settled<Verdict>| {
        Permit::of_own(Decide { epoch, level_mm }, bare.clone(), &rosters).map(|it| it.is_some())
    };
    assert_eq!(permits(EPOCH, 100, &bare), Ok(true));
    assert_eq!([permits(EPOCH, 101, &bare), permits(EPOCH + 1, 100, &bare)], [Ok(false); 2]);
    assert_eq!(permits(EPOCH, 100, &Settled { round: 8, ..bare }), Err(Offence::Forged));
}
