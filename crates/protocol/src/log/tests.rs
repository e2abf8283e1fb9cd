//! What a node takes into its log from a peer, and what it gives out.

use basin_threshold::DecryptionKey;

use super::*;
use crate::board::Interest;
use crate::fixture::{EPOCH, Reach, amend, authority, entropy, member, settled, station, witness};
use crate::roster::{Change, Keep};

/// Whether the post is held, once a witness has sent it.
fn takes(reach: &mut Reach, post: Post) -> Result<bool, Offence> {
    let (name, known) = (post.name(), &mut reach.known);
    known.log.on_post(reach.now_ms, &known.rosters, witness(1).key(), post)?;
    Ok(known.log.get(&name).is_some())
}

/// A record that the charter's witnesses have settled, so many slots ahead and with this change.
fn head(reach: &Reach, ahead: u64, change: impl FnOnce(&mut State)) -> Post {
    let mut record = reach.head(Deed::Failure).value;
    record.entry.slot += ahead;
    change(&mut record.state);
    let span = Span::one(record.entry.slot);
    Post::Head(Box::new(settled(reach.known.rosters.charter(), span, record)))
}

#[test]
fn a_record_takes_a_quorum_of_precommits_and_never_moves_the_reader_back() {
    let mut reach = Reach::founded(4);
    let (mut short, next, later) =
        (reach.head(Deed::Failure), head(&reach, 0, |_| {}), head(&reach, 5, |_| {}));
    short.votes.0.pop_last();
    assert_eq!(takes(&mut reach, Post::Head(Box::new(short))), Err(Offence::Signers));
    assert_eq!([takes(&mut reach, later), takes(&mut reach, next)], [Ok(true), Ok(false)]);
    assert_eq!(reach.known.log.next_slot(), 9);
}

#[test]
fn k4_no_record_changes_or_forgets_the_key() {
    let mut reach = Reach::founded(4);
    let other = Founding { key: station(0).key().0, first_epoch: reach.first_epoch() };
    for founding in [Some(other), None] {
        let head = head(&reach, 0, |state| state.founding = founding);
        assert_eq!(takes(&mut reach, head), Ok(false));
    }
}

/// Whether an emptied founder takes a key without the founders' proof, after this order.
fn takes_an_unproved_key_after(change: Change) -> bool {
    let mut reach = Reach::founded(4);
    let head = head(&reach, 0, |_| {});
    amend(&mut reach.known.rosters, 1, change);
    reach.known.log = Log::new(station(0).key(), false, None, &Saved::new(), reach.now_ms);
    takes(&mut reach, head).unwrap() || reach.known.log.key().is_some()
}

#[test]
fn k4_no_order_of_a_wire_version_makes_an_emptied_founder_take_a_key_without_a_proof() {
    for version in 11..=13 {
        assert!(!takes_an_unproved_key_after(Change::WireVersion(version)), "{version}");
    }
}

#[test]
#[should_panic(expected = "it gets no key")]
fn known_issue_an_emptied_founder_of_a_reach_that_is_older_than_proofs_gets_its_key() {
    assert!(takes_an_unproved_key_after(Change::WireVersion(12)), "it gets no key");
}

#[test]
fn r4_witnesses_of_long_ago_settle_only_the_slot_that_the_log_left_them() {
    let mut reach = Reach::founded(4);
    amend(&mut reach.known.rosters, 1, Change::AddWitness(member(witness(4).key())));
    amend(&mut reach.known.rosters, 2, Change::RemoveWitness(witness(0).key()));
    let [later, next] = [1, 0].map(|ahead| head(&reach, ahead, |_| {}));
    assert_eq!([takes(&mut reach, later), takes(&mut reach, next)], [Ok(false), Ok(true)]);
}

#[test]
fn k1_a_key_needs_its_authors_signature_and_proof_and_is_not_from_the_future() {
    let mut reach = Reach::new(4);
    let (author, scope) = (station(0).key(), reach.known.rosters.charter().scope);
    let mut takes = |epoch, owner, signer| {
        let owner = KeyPost::owner(scope, &station(owner).key());
        let post = KeyPost { author, epoch, key: DecryptionKey::draw(&owner, &mut entropy(7)).1 };
        takes(&mut reach, Post::Key(Signed::new(post, scope, &station(signer))))
    };
    assert_eq!(takes(EPOCH + 1, 0, 1), Err(Offence::Forged));
    assert_eq!(takes(EPOCH + 1, 1, 0), Err(Offence::BadProof));
    assert_eq!([takes(EPOCH + 2, 0, 0), takes(EPOCH + 1, 0, 0)], [Ok(false), Ok(true)]);
}

#[test]
fn k3_a_dealing_is_its_dealers_own_and_no_complaint_convicts_a_good_one() {
    let mut reach = Reach::new(4);
    reach.settle(reach.proposed().unwrap());
    let Post::Dealing(dealt) = reach.run([0]).remove(0) else { panic!("no dealing") };
    let (plan, rosters) = (reach.known.log.plan().unwrap().0, &reach.known.rosters);
    let secret = reach.holders[1].vault().key(&plan.keys[&1].statement).unwrap();
    let complaint = dealt.check_in(plan, rosters).unwrap().complain(secret, 1, &mut entropy(7));
    let copy = Dealt { dealer: 1, ..dealt.statement.clone() };
    let copy = Signed::new(copy, rosters.charter().scope, &station(1));
    assert_eq!(takes(&mut reach, Post::Dealing(copy)), Err(Offence::BadProof));
    let slander = Post::Complaint { dealt, member: 1, complaint };
    assert_eq!(takes(&mut reach, slander), Err(Offence::BadProof));
}

#[test]
fn k5_a_part_goes_only_to_its_holder_and_its_keeper() {
    let mut reach = Reach::founded(4);
    let known = &mut reach.known;
    let part = known.log.parts(1, 0).map(|(at, part)| Post::Part(at, part).name()).next().unwrap();
    let given = [station(0), witness(0), station(1), witness(1)].map(|asker| {
        known.log.receive(0, &known.rosters, asker.key(), Message::Want(vec![part])).unwrap().len()
    });
    assert_eq!(given, [1, 1, 0, 0]);
}

#[test]
fn k6_an_erasure_reaches_no_sharing_of_a_later_roster() {
    let mut reach = Reach::founded(4);
    let known = &mut reach.known;
    let keep = Keep { generation: 0, sharing: EntryId { slot: 9, digest: Default::default() } };
    let order = Signed::new(keep, known.rosters.charter().scope, &authority());
    known.log.on_erasure(&known.rosters, Erasure::Ordered(order)).unwrap();
    let erased = [(8, 0), (9, 0), (8, 1)].map(|(slot, generation)| {
        let id = EntryId { slot, digest: Default::default() };
        known.log.is_erased(&SharingRef { id, generation, made_ms: 0 })
    });
    assert_eq!(erased, [true, false, false]);
}

#[test]
fn a7_no_record_takes_a_page_back() {
    let mut reach = Reach::founded(4);
    let page = Some((EntryId { slot: 3, digest: Default::default() }, reach.first_epoch()));
    let [paged, unpaged, still_paged] = [(1, page), (2, None), (3, page)]
        .map(|(ahead, page)| head(&reach, ahead, |state| state.page = page));
    let taken = [paged, unpaged, still_paged].map(|it| takes(&mut reach, it));
    assert_eq!(taken, [Ok(true), Ok(false), Ok(true)]);
}

fn wants(reach: &Reach, place: Place) -> bool {
    let (known, name) = (&reach.known, (place, Default::default()));
    let interest = known.log.interest(reach.now_ms, &known.rosters, &witness(2).key(), &name);
    matches!(interest, Interest::Want | Interest::WantInBulk)
}

#[test]
fn k7_scores_are_wanted_of_the_pages_stations_and_not_of_a_later_rosters() {
    let mut reach = Reach::founded(4);
    let last_epoch = reach.known.log.state().next_page_end().unwrap();
    reach.now_ms = reach.known.rosters.schedule().tick_ms(last_epoch);
    let (outgoing, incoming) = (station(4).key(), station(5).key());
    let swap = Change::SwapStation { outgoing, incoming: member(incoming) };
    amend(&mut reach.known.rosters, last_epoch + 1, swap);
    let wanted =
        [outgoing, incoming].map(|author| wants(&reach, Place::Scores { last_epoch, author }));
    assert_eq!(wanted, [true, false]);
}

#[test]
fn k3_two_dealings_from_others_leave_a_station_room_for_a_third() {
    let mut reach = Reach::new(4);
    reach.settle(reach.proposed().unwrap());
    let Post::Dealing(dealt) = reach.run([0]).remove(0) else { panic!("no dealing") };
    let scope = reach.known.rosters.charter().scope;
    let second = Post::Dealing(Signed::new(dealt.statement, scope, &station(1)));
    let (place, _) = second.name();
    reach.post(second);
    assert!(!wants(&reach, place), "a witness keeps two");
    reach.known.log.is_witness = false;
    assert!(wants(&reach, place));
}
