//! A station whose signature, or whose key, comes late.

use super::*;

#[test]
fn a11_a_station_that_has_decided_complains_once_if_the_signature_is_overdue() {
    let complaints = |signed_at: Option<u64>| {
        let mut voter = voter();
        voter.receive(at(49), 0, ToStation::Certificate(certificate(102))).unwrap();
        let is_complaint = |it: &Voted| matches!(it, Voted::Post(ToWitness::Complaint(_)));
        Vec::from_iter((49..400).filter(|tenths| {
            if signed_at == Some(*tenths) {
                voter.on_signature(102, Some(0));
            }
            voter.wake(at(*tenths)).iter().any(is_complaint)
        }))
    };
    assert_eq!(complaints(Some(90)), NEVER);
    assert_eq!([complaints(Some(91)), complaints(None)], [[90], [90]]);
}

#[test]
fn k4_a_station_that_learned_the_key_late_takes_only_a_conclusive_result_once_all_listen() {
    let done = |result| {
        let mut voter = voter();
        voter.begin_late(at(120));
        play(voter, vec![(2, ToStation::Proposal(proposal(0..7, 103))), (90, result)])
    };
    assert!(matches!(
        done(result(0..7, 103))[..],
        [(120, Voted::Post(ToWitness::Accepted(_))), (130, Voted::Decide(103))]
    ));
    assert_eq!(done(result(0..5, 102)), []);
}
