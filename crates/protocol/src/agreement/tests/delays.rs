//! A station whose signature comes late.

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
