//! What a witness does, and leaves undone, in an epoch that it has postponed.

use super::*;
use crate::wire::Conflict;

fn postponing(reach: &Reach) -> Witness {
    let mut witness = Witness::new(witness(0), &Saved::new(), 0);
    witness.postpone(reach.first_epoch());
    witness.wake(reach.view());
    witness
}

#[test]
fn l1_a_postponed_epoch_leads_to_nothing_until_it_is_resumed() {
    let reach = Reach::founded(4);
    let mut witness = postponing(&reach);
    assert!(choose(&reach, &mut witness, &[0, 1, 2]).is_empty());
    let resumed = witness.resume().into_iter();
    let work = |(from, it)| witness.work_on_message(reach.view(), from, it).unwrap();
    assert!(prevotes(resumed.flat_map(work).collect(), &first_level(&reach)));
}

#[test]
fn l1_a_witness_that_sheds_an_epoch_still_warns_of_rivals_keeps_reports_and_prevotes_missed() {
    let mut reach = Reach::founded(4);
    let (mut witness, epoch) = (postponing(&reach), reach.first_epoch());
    choose(&reach, &mut witness, &[0, 1, 2]);
    assert_eq!(witness.last_report_of(&station(1).key()).map(|it| it.0), Some(epoch));

    let [first, second] = [100, 101].map(|mm| grounded(reach.known.rosters.charter(), epoch, mm));
    reach.known.history.proposals.add(first.proposal.clone());
    let echo = ToWitness::Echo(Echo::of(&second, false));
    let answers = witness.receive(reach.view(), station(0).key(), echo).unwrap();
    let warning = Message::ToStation(ToStation::Conflict(Conflict::Rival(first.proposal)));
    assert!(matches!(answers.first(), Some(Effect::Send(_, it)) if *it == warning));

    reach.now_ms += PERIOD_MS;
    assert!(prevotes(witness.wake(reach.view()), &Verdict::Missed));
}

#[test]
fn l1_a_flood_in_a_postponed_epoch_is_bounded_and_crowds_out_no_other_peer() {
    let reach = Reach::founded(4);
    let mut witness = postponing(&reach);
    for seat in std::iter::repeat_n(0, 10_000).chain([1]) {
        let message = ToWitness::Waited(reach.first_epoch());
        witness.receive(reach.view(), station(seat).key(), message).unwrap();
    }
    let kept = witness.resume();
    assert!(kept.len() < 100 && kept.last().is_some_and(|it| it.0 == station(1).key()));
}

#[test]
fn l1_a_leaders_proposal_waits_with_the_postponed_epoch() {
    let reach = Reach::founded(4);
    let (mut busy, roster) = (postponing(&reach), reach.known.rosters.charter());
    let round = consensus::round_at(roster, reach.now_ms);
    let leader =
        (0..4).map(witness).find(|it| it.key() == consensus::leader(roster, round)).unwrap();
    let proposal = consensus::Proposal { round, generation: 0, motions: Vec::new() };
    let signed = crate::statement::Signed::new(proposal, roster.scope, &leader);
    let message = ToWitness::Epochs(consensus::Message::Proposal(signed));
    assert!(busy.receive(reach.view(), leader.key(), message.clone()).unwrap().is_empty());
    assert_eq!(busy.resume(), [(leader.key(), message)]);
}
