//! Ceremonies among 5 stations, of which 3 are a quorum, with 4 witnesses.

mod causes;

use basin_threshold::{Dealing, DecryptionKey, Sharing, Terms};
use curve25519_dalek::Scalar;
use curve25519_dalek::edwards::CompressedEdwardsY;

use super::*;
use crate::fixture::{EPOCH, PERIOD_MS, Reach, amend, authority, entropy, member};
use crate::fixture::{signatures, station, witness};
use crate::log::{self, Confirmation, DAY_MS, Dealt, Deed, Erasure, Log, Plan, Post, State};
use crate::machine::{Action, Label, MAX_MESSAGE_BYTES, Saved};
use crate::orders::List;
use crate::roster::{Change, Keep, MAX_STATIONS, MAX_WITNESSES, Waiver};
use crate::seats::Seats;
use crate::statement::{Signed, Statement, encode};
use crate::wire::Message;

fn plan(reach: &Reach) -> Plan {
    let Some(Deed::Plan(plan)) = reach.proposed() else { panic!("no plan") };
    plan
}

/// A reach whose only sharing is a day old, and the plan that is due.
fn stale() -> (Reach, Plan) {
    let mut reach = Reach::founded(4);
    reach.now_ms += DAY_MS;
    let plan = plan(&reach);
    (reach, plan)
}

/// A reach with two sharings, and what names the second.
fn reshared() -> (Reach, Keep) {
    let (mut reach, plan) = stale();
    reach.share(Deed::Plan(plan));
    let sharing = reach.known.log.state().sharings[1].id;
    (reach, Keep { generation: 0, sharing })
}

fn waive(reach: &mut Reach, founders: Seats) {
    let scope = reach.known.rosters.charter().scope;
    reach.post(Post::Waiver(Signed::new(Waiver { founders }, scope, &authority())));
}

fn shares(reach: &Reach, seat: usize) -> usize {
    Vault::open(&reach.disks[seat]).shares().count()
}

/// Whether station 0 deals, once the witnesses have settled the due plan with this change.
fn deals(change: impl FnOnce(&mut Reach, &mut Plan), then: impl FnOnce(&mut Reach)) -> bool {
    let (mut reach, mut plan) = stale();
    change(&mut reach, &mut plan);
    reach.settle(Deed::Plan(plan));
    then(&mut reach);
    reach.run([0]).iter().any(|post| matches!(post, Post::Dealing(_)))
}

#[test]
fn k3_every_sharing_is_of_the_one_key_and_takes_a_quorum_to_sign() {
    let (reach, _) = reshared();
    let key = reach.known.log.key().unwrap().to_bytes();
    for (seat, disk) in reach.disks.iter().enumerate() {
        assert_eq!(shares(&reach, seat), 2);
        for held in Vault::open(disk).shares() {
            assert_eq!((held.sharing.group_key(), held.sharing.threshold()), (key, 3));
        }
    }
}

#[test]
fn k3_a_station_deals_only_under_keys_that_the_members_have_signed() {
    assert!(deals(|_, _| {}, |_| {}));
    let usurp = |reach: &mut Reach, plan: &mut Plan, author| {
        let scope = reach.known.rosters.charter().scope;
        let key = DecryptionKey::draw(&log::KeyPost::owner(scope, &author), &mut entropy(7)).1;
        let post = log::KeyPost { author, epoch: EPOCH, key };
        plan.keys.insert(1, Signed::new(post, scope, &witness(0)));
    };
    assert!(!deals(|reach, plan| usurp(reach, plan, witness(0).key()), |_| {}));
    assert!(!deals(|reach, plan| usurp(reach, plan, station(1).key()), |_| {}));
}

#[test]
fn k3_a_station_deals_only_to_the_newest_roster_and_in_no_old_plan() {
    let add_witness = |reach: &mut Reach| {
        amend(&mut reach.known.rosters, 1, Change::AddWitness(member(witness(4).key())));
    };
    assert!(!deals(|_, _| {}, add_witness));
    assert!(deals(|_, _| {}, |reach| reach.now_ms += State::MAX_LIMIT_MS));
    assert!(!deals(|_, _| {}, |reach| reach.now_ms += State::MAX_LIMIT_MS + 1));
}

#[test]
fn k4_a_station_that_knows_a_key_joins_no_other_founding() {
    assert!(!deals(|_, plan| plan.source = None, |_| {}));
}

/// Station 4 deals first in the founding, and station 0 cannot open its piece. The authority has named
/// everybody, so time alone ripens a dealing.
fn cheated() -> Reach {
    let mut reach = Reach::new(4);
    let plan = plan(&reach);
    waive(&mut reach, Seats::all(5));
    reach.settle(Deed::Plan(plan.clone()));
    let (roster, terms) = (reach.known.rosters.charter(), plan.terms(&reach.known.rosters));
    let mut recipients = plan.recipients(roster).unwrap();
    recipients[0] = DecryptionKey::draw(b"", &mut entropy(7)).0.recipient(0);
    let dealing = Dealing::new(&terms, 4, None, &recipients, &mut entropy(8));
    let dealt = Dealt { plan: plan.slot, ceremony: terms.ceremony, dealer: 4, dealing };
    reach.post(Post::Dealing(Signed::new(dealt, roster.scope, &station(4))));
    reach.run([1, 2]);
    reach
}

#[test]
fn k3_k4_a_result_leaves_time_to_complain_and_names_no_convicted_dealer() {
    let mut reach = cheated();
    reach.now_ms += reach.known.log.state().complaint_wait_ms() - 1;
    assert_eq!(reach.proposed(), None);
    reach.now_ms += 1;
    let with_cheat = reach.proposed().unwrap();
    assert!(reach.approves(&with_cheat));
    reach.now_ms -= 1;
    assert!(!reach.approves(&with_cheat), "it is too early");

    reach.run([0]);
    reach.now_ms += 2 * PERIOD_MS;
    assert!(!reach.approves(&with_cheat));
    reach.now_ms += reach.known.log.state().complaint_wait_ms();
    assert!(
        matches!(reach.proposed(), Some(Deed::Result(it)) if it.dealings.keys().eq(&[0, 1, 2]))
    );
}

#[test]
fn k3_k4_a_barred_dealer_is_in_no_result_but_still_gets_its_share() {
    let (mut reach, first_plan) = stale();
    let mut head = reach.head(Deed::Plan(first_plan));
    head.value.state.barred.insert(station(0).key());
    reach.post(Post::Head(Box::new(head)));
    reach.now_ms += State::MAX_LIMIT_MS;
    reach.settle(Deed::Failure);

    reach.share(Deed::Plan(plan(&reach)));
    let (log, barred) = (&reach.known.log, station(0).key());
    let dealers = log.result(&log.state().sharings[1]).unwrap().dealers(&reach.known.rosters);
    assert!(log.state().barred.contains(&barred) && !dealers.contains(&barred));
    assert_eq!(shares(&reach, 0), 2);
}

#[test]
fn k3_k4_the_largest_reach_makes_a_key_and_reshares_it_in_messages_that_fit() {
    let stations = u8::try_from(MAX_STATIONS).unwrap();
    let mut reach = Reach::of(stations, MAX_WITNESSES.try_into().unwrap());
    waive(&mut reach, Seats::all(MAX_STATIONS));
    let mut posts = Vec::new();
    for sharings in 1..=2 {
        // A plan, its result, and after the first the start.
        for _ in 0..2 + usize::from(sharings == 1) {
            let deed = reach.proposed().unwrap();
            assert!(reach.approves(&deed));
            let head = Post::Head(Box::new(reach.head(deed)));
            reach.post(head.clone());
            posts.push(head);
            posts.extend(reach.run(0..stations));
            reach.now_ms += reach.known.log.state().complaint_wait_ms();
        }
        assert!((0..MAX_STATIONS).all(|seat| shares(&reach, seat) == sharings));
        reach.now_ms += DAY_MS;
    }
    let bytes = |post| Message::Log(log::Message::Post(Box::new(post))).encode().len();
    let largest_bytes = posts.into_iter().map(bytes).max().unwrap();
    // A welcome carries a head and a locked record together.
    assert!(2 * largest_bytes <= MAX_MESSAGE_BYTES, "{largest_bytes}");
}

#[test]
fn k3_a_station_that_was_away_complains_however_late_and_then_pleads() {
    let mut reach = cheated();
    reach.now_ms += DAY_MS;
    reach.settle_result();
    let posts = reach.run([0, 3]);
    assert_eq!([shares(&reach, 0), shares(&reach, 3)], [0, 1]);
    let convicted = reach.known.log.convicted(&reach.known.rosters);
    assert!(convicted.keys().eq([&station(4).key()]));
    assert!(posts.iter().chain(&reach.run([0])).any(|post| matches!(post, Post::Plea(_))));
}

#[test]
fn k4_a_result_is_the_sum_of_its_dealings_and_no_plan_fails_that_has_enough() {
    let mut reach = Reach::new(4);
    reach.settle(reach.proposed().unwrap());
    assert!(!reach.approves(&Deed::Failure), "it has not run out");
    reach.now_ms += reach.known.log.state().limit_ms();
    assert!(reach.approves(&Deed::Failure));
    reach.run((0..5).chain(0..5));
    reach.now_ms += PERIOD_MS;
    assert!(!reach.approves(&Deed::Failure));
    let Some(Deed::Result(mut result)) = reach.proposed() else { panic!("no result") };
    assert!(reach.approves(&Deed::Result(result.clone())));
    result.sharing = basin_threshold::rehearsal::make_key(3, 5, &mut entropy(7)).unwrap().0;
    assert!(!reach.approves(&Deed::Result(result)));
}

/// A sharing of this key, in which all the first seats short of the threshold keep their shares.
fn with_key(sharing: &Sharing, key: [u8; 32]) -> Sharing {
    let point = |bytes: [u8; 32]| CompressedEdwardsY(bytes).decompress().unwrap();
    let (holders, old): (usize, Vec<[u8; 32]>) = postcard::from_bytes(&encode(sharing)).unwrap();
    // The polynomial that is 1 at 0, and 0 at each of those seats.
    let mut basis = vec![Scalar::ONE];
    for seat in 1..old.len() {
        basis.push(Scalar::ZERO);
        for at in (1..=seat).rev() {
            basis[at] = basis[at] - basis[at - 1] * Scalar::from(seat as u64).invert();
        }
    }
    let shift = point(key) - point(old[0]);
    let new = old.iter().zip(basis).map(|(it, factor)| (point(*it) + shift * factor).compress().0);
    postcard::from_bytes(&encode(&(holders, Vec::from_iter(new)))).unwrap()
}

/// How many stations take a share that the witnesses have made up, knowing only the public key.
/// All four show the commitments that they have made.
fn takers_of_made_up_shares(threshold: usize, holders: usize) -> usize {
    let ((mut reach, plan), rng) = (stale(), &mut entropy(7));
    reach.settle(Deed::Plan(plan.clone()));
    reach.run((0..5).chain(0..5));
    let Some(Deed::Result(mut result)) = reach.proposed() else { panic!("no result") };
    let (source, known) = basin_threshold::rehearsal::make_key(3, 5, rng).unwrap();
    let recipients = plan.recipients(reach.known.rosters.charter()).unwrap();
    let terms =
        Terms { threshold, holders, previous: Some(source), ..plan.terms(&reach.known.rosters) };
    let (mut dealings, mut word) =
        (Vec::new(), Excerpts { plan: plan.slot, ..Excerpts::default() });
    for &dealer in result.dealings.keys() {
        let share = known.get(usize::from(dealer));
        let dealing = Dealing::new(&terms, dealer, share, &recipients, rng);
        for (seat, excerpt) in dealing.excerpts(&terms.ceremony, dealer) {
            let given =
                Excerpts { plan: plan.slot, excerpts: vec![excerpt], ..Excerpts::default() };
            reach.holders[usize::from(seat)].on_excerpts(witness(0).key(), given).unwrap();
        }
        word.commitments.insert(dealer, dealing.commitments().clone());
        dealings.push(dealing.check(&terms, dealer).unwrap());
    }
    let made_up = terms.combine(&Vec::from_iter(&dealings)).unwrap();
    result.sharing = with_key(&made_up, result.sharing.group_key());
    reach.settle(Deed::Result(result));
    for holder in &mut reach.holders {
        (0..4).for_each(|it| holder.on_excerpts(witness(it).key(), word.clone()).unwrap());
    }
    for _ in 0..2 {
        reach.run(0..5);
        reach.now_ms += PERIOD_MS;
    }
    (0..5).filter(|seat| shares(&reach, *seat) == 2).count()
}

/// With a higher threshold all could be given a share. They would confirm it, and erase the real ones.
#[test]
fn k5_witnesses_that_all_lie_cannot_make_up_a_share_for_anybody() {
    for (threshold, holders) in [(3, 5), (5, 5), (6, 6)] {
        assert_eq!(takers_of_made_up_shares(threshold, holders), 0, "made-up shares are taken");
    }
}

#[test]
fn k4_only_the_start_of_its_key_follows_the_first_result_and_only_once() {
    let mut reach = Reach::new(4);
    reach.settle(reach.proposed().unwrap());
    reach.run((0..5).chain(0..5));
    reach.settle(reach.proposed().unwrap());
    for _ in 0..2 {
        assert!(!reach.run(0..5).iter().any(|post| matches!(post, Post::Plea(_))));
        reach.now_ms += DAY_MS;
    }
    let start = reach.proposed().unwrap();
    assert!(reach.approves(&start) && !reach.approves(&Deed::Start(station(0).key().0)));
    reach.settle(start.clone());
    assert!(reach.known.rosters.schedule().tick_ms(reach.first_epoch()) > reach.now_ms);
    assert!(!reach.approves(&start));
}

#[test]
fn k4_a_founder_cannot_take_its_word_back() {
    let mut reach = Reach::new(4);
    reach.settle(reach.proposed().unwrap());
    reach.run((0..5).chain(0..5));
    let result = reach.proposed().unwrap();
    let (known, word) = (&reach.known, Acknowledgement { plan: 99, dealings: Vec::new() });
    reach.planner.on_acknowledgement(&known.rosters, &known.log, station(0).key(), word).unwrap();
    assert!(reach.approves(&result));
}

#[test]
fn k4_a_slow_founding_puts_its_first_epoch_off_by_ten_seconds_at_most() {
    let ticks_ahead = [0, 1, 2, 3, 4].map(|periods| {
        let mut reach = Reach::new(4);
        reach.settle(reach.proposed().unwrap());
        reach.run((0..5).chain(0..5));
        reach.now_ms += periods * PERIOD_MS;
        reach.settle_result();
        reach.first_epoch() - reach.known.rosters.schedule().epoch_at(reach.now_ms)
    });
    assert_eq!(ticks_ahead, [2, 3, 4, 4, 4]);
}

#[test]
fn k5_a_station_confirms_once_every_witness_has_its_parts_or_a_quorum_has_for_a_period() {
    assert_eq!(confirms_after_each_witness(0, true), [false, false, false, true]);
    assert_eq!(confirms_after_each_witness(PERIOD_MS - 1, true), [false, false, false, true]);
    assert_eq!(confirms_after_each_witness(PERIOD_MS, true), [false, false, true, true]);
}

#[test]
fn k5_a_quorum_must_also_hold_the_wrapped_part_of_a_witness_that_does_not_answer() {
    assert_eq!(confirms_after_each_witness(PERIOD_MS, false), [false, false, false, true]);
}

/// The third witness may refuse to take wrapped parts.
fn confirms_after_each_witness(wait_ms: u64, all_pass_on: bool) -> [bool; 4] {
    let mut reach = Reach::founded(4);
    let (rosters, log) = (reach.known.rosters.clone(), &mut reach.known.log);
    log.set_peers(&rosters, (0..4).map(|index| (witness(index).key(), true)).collect());
    let names: Vec<_> = log.parts(1, 0).map(|(at, part)| Post::Part(at, part).name()).collect();
    [0, 1, 2, 3].map(|index| {
        let have = log::Message::Have(names.clone());
        reach.known.log.receive(0, &rosters, witness(index).key(), have).unwrap();
        reach.run([0]);
        reach.now_ms += wait_ms;
        let wrapped = reach.run([0]).into_iter().filter(|it| matches!(it, Post::Wrapped(_)));
        let have = log::Message::Have(wrapped.map(|it| it.name()).collect());
        for index in 0..if all_pass_on { 3 } else { 2 } {
            reach.known.log.receive(0, &rosters, witness(index).key(), have.clone()).unwrap();
        }
        reach.run([0]);
        reach.known.log.confirmations(1).seats().contains(0)
    })
}

#[test]
fn k5_a_quorum_of_parts_refills_an_emptied_disk_and_fewer_do_not() {
    let mut reach = Reach::founded(4);
    let (head, empty) = (reach.known.log.head().unwrap().clone(), Saved::new());
    let parts: Vec<_> =
        reach.known.log.parts(1, 0).map(|(at, part)| Post::Part(at, part)).collect();
    let result = reach.known.log.entry(head.value.state.sharings[0].id).unwrap().clone();
    (reach.holders[0], reach.disks[0]) = (Holder::new(station(0), &empty), empty.clone());
    reach.known.log = Log::new(station(0).key(), false, reach.known.log.key(), &empty, 0);
    reach.post(Post::Head(Box::new(head)));
    reach.post(Post::Entry(result));
    let held = [0, 1, 2].map(|keeper| {
        reach.post(parts[keeper].clone());
        reach.run([0]);
        shares(&reach, 0)
    });
    assert_eq!(held, [0, 0, 1]);
}

#[test]
fn k6_it_takes_every_confirmation_to_erase_whatever_the_witnesses_settle() {
    let (mut reach, keep) = reshared();
    let scope = reach.known.rosters.charter().scope;
    for holder in 0..5 {
        assert_eq!(reach.proposed(), None);
        let signature = Confirmation(keep).sign(scope, &station(holder));
        reach.post(Post::Confirmation { sharing: keep.sharing.slot, holder, signature });
    }
    let by_all = reach.proposed().unwrap();
    let four = signatures(&Confirmation(keep), scope, station, 0..4);
    let by_four = Deed::Erasure(Erasure::Confirmed(keep, four));
    assert_eq!([reach.approves(&by_four), reach.approves(&by_all)], [false, true]);
    let held = [by_four, by_all].map(|deed| {
        reach.settle(deed);
        reach.run([0]);
        shares(&reach, 0)
    });
    assert_eq!(held, [2, 1]);
}

#[test]
fn k1_k6_a_retirement_erases_the_old_share_and_the_key_that_opened_it() {
    let (mut reach, keep) = reshared();
    let scope = reach.known.rosters.charter().scope;
    let [first, second] = [1, 4].map(|slot| {
        let sharing = reach.known.log.state().sharing(slot).unwrap();
        *reach.known.log.result(sharing).unwrap().plan.key_of(&station(0).key()).unwrap().1
    });
    let three = signatures(&Confirmation(keep), scope, station, 0..3);
    reach.settle(Deed::Erasure(Erasure::Retired(keep, three)));
    reach.run([0]);
    let vault = Vault::open(&reach.disks[0]);
    assert!(vault.shares().map(|held| held.name.id).eq([keep.sharing]));
    assert_eq!([vault.key(&first).is_some(), vault.key(&second).is_some()], [false, true]);
    assert!(reach.holders[0].vault().key(&first).is_none(), "it is still in memory");
}

fn retirement(reach: &Reach, keep: Keep, confirmers: u8) -> Deed {
    let scope = reach.known.rosters.charter().scope;
    Deed::Erasure(Erasure::Retired(
        keep,
        signatures(&Confirmation(keep), scope, station, 0..confirmers),
    ))
}

#[test]
fn o7_each_holder_confirms_or_is_named_by_the_live_list_and_a_quorum_confirms() {
    let (mut reach, keep) = reshared();
    let approved = |reach: &Reach| [2, 3, 4].map(|it| reach.approves(&retirement(reach, keep, it)));
    assert_eq!(approved(&reach), [false; 3]);
    for (first_named, expected) in [(4, [false, false, true]), (2, [false, true, true])] {
        let without = (first_named..5).map(|seat| station(seat).key()).collect();
        let number = reach.known.log.next_slot();
        let list = List { number, expires_ms: reach.now_ms + 1, steps: Vec::new(), without };
        reach.settle(Deed::Adoption(list.signed(&reach.known.rosters, &authority()).unwrap()));
        assert_eq!(approved(&reach), expected);
    }
    reach.now_ms += 1;
    assert_eq!(approved(&reach), [false; 3], "the list has expired");
}

#[test]
fn o7_a_station_erases_nothing_on_fewer_confirmations_than_can_sign_whatever_is_settled() {
    let (mut reach, keep) = reshared();
    reach.settle(retirement(&reach, keep, 2));
    reach.run([0]);
    assert_eq!(shares(&reach, 0), 2);
}

/// It may be named by a plan that the station has not heard of yet.
#[test]
fn k1_a_key_of_the_last_release_outlasts_the_erasure_that_it_was_saved_after() {
    let (mut reach, keep) = reshared();
    let scope = reach.known.rosters.charter().scope;
    reach.settle(Deed::Erasure(Erasure::Ordered(Signed::new(keep, scope, &authority()))));
    reach.run([0]);
    let post = reach.known.log.key_of(station(0).key()).unwrap().0.statement;
    let secret = Vault::open(&reach.disks[0]).key(&post).unwrap().to_bytes();
    let undated = [&encode(&post), secret.as_slice()].concat();
    reach.disks[0].insert(Label(format!("secret-key-{}", post.epoch)), undated.into());

    let mut upgraded = Holder::new(station(0), &reach.disks[0]);
    let actions = upgraded.erase(&reach.known.log);
    assert!(upgraded.vault().key(&post).is_some());
    assert!(matches!(actions[..], [Action::Put(..)]), "it is saved with a slot");
    assert_eq!(upgraded.vault().drawn_slot(&post), Some(keep.sharing.slot));
}

/// Station 0 sleeps through two plans that name one key of its own. It still needs that key for the second.
#[test]
fn k1_a_key_that_a_failed_plan_named_leaves_the_disk_before_the_share_is_opened() {
    let (mut reach, failed) = stale();
    let post = *failed.key_of(&station(0).key()).unwrap().1;
    reach.settle(Deed::Plan(failed));
    reach.settle(Deed::Failure);
    let mut sleeper = Holder::new(station(0), &reach.disks[0]);
    reach.share(Deed::Plan(plan(&reach)));
    let (keep, scope) =
        (reach.known.log.state().sharings[1].keep(), reach.known.rosters.charter().scope);
    reach.settle(Deed::Erasure(Erasure::Ordered(Signed::new(keep, scope, &authority()))));
    let label = Label(format!("secret-key-{}", post.epoch));
    let actions = sleeper.erase(&reach.known.log);
    assert!(actions.iter().any(|it| matches!(it, Action::Erase(it) if *it == label)));
    assert!(sleeper.vault().key(&post).is_some());
}

/// A key that an older plan may have named goes with the erasure, so no share may still depend on it.
#[test]
fn k1_k5_a_station_confirms_nothing_while_a_plan_names_a_key_that_the_erasure_would_take() {
    let (mut reach, failed) = stale();
    reach.settle(Deed::Plan(failed));
    reach.settle(Deed::Failure);
    let (rosters, kept) = (reach.known.rosters.clone(), plan(&reach));
    reach.share(Deed::Plan(kept.clone()));
    reach.settle(Deed::Plan(Plan { slot: reach.known.log.next_slot(), ..kept }));

    let log = &mut reach.known.log;
    log.set_peers(&rosters, (0..4).map(|index| (witness(index).key(), true)).collect());
    let slot = log.state().sharings[1].id.slot;
    let names: Vec<_> = log.parts(slot, 0).map(|(at, part)| Post::Part(at, part).name()).collect();
    for index in 0..4 {
        log.receive(0, &rosters, witness(index).key(), log::Message::Have(names.clone())).unwrap();
    }
    let confirms = |reach: &mut Reach| {
        reach.run([0]).iter().any(|post| matches!(post, Post::Confirmation { .. }))
    };
    assert!(!confirms(&mut reach));
    reach.settle(Deed::Failure);
    assert!(confirms(&mut reach));
}

#[test]
fn k6_a_station_that_has_left_is_released_only_when_its_last_share_is_erased() {
    let (mut reach, Keep { sharing, .. }) = reshared();
    let swap =
        Change::SwapStation { outgoing: station(0).key(), incoming: member(station(9).key()) };
    let scope = amend(&mut reach.known.rosters, 1, swap).scope;
    let released = [sharing.slot, sharing.slot + 2].map(|slot| {
        let keep = Keep { generation: 1, sharing: crate::roster::EntryId { slot, ..sharing } };
        reach.settle(Deed::Erasure(Erasure::Ordered(Signed::new(keep, scope, &authority()))));
        reach.run([0]);
        reach.holders[0].is_released(reach.now_ms, &reach.known.rosters, &reach.known.log)
    });
    assert_eq!(released, [false, true]);
}

/// The share of station 0 that these parts give under this key.
fn opens(reach: &Reach, sealing_key: &[u8; 32], parts: usize) -> bool {
    let (log, charter) = (&reach.known.log, reach.known.rosters.charter());
    let (name, result) = log.results().next().unwrap();
    let parts = log.parts(name.id.slot, 0).map(|(at, part)| (at.keeper, part)).take(parts);
    let name = crate::statement::Digest::of("parts", &(name.id, charter.scope)).0;
    let splitting = basin_threshold::Splitting { name, needed: 3, old_needed: 3, sealing_key };
    splitting.join(parts, &result.sharing, 0).is_ok()
}

#[test]
fn k9_a_share_opens_to_the_authority_with_three_parts_and_to_no_witness() {
    let reach = Reach::founded(4);
    let (sharing, holder) = (reach.known.log.state().sharings[0].keep(), station(0).key());
    let key = |own: &crate::Identity| crate::roster::sealing_key(own, &holder, sharing);
    assert!(opens(&reach, &key(&authority()), 3));
    assert!(!opens(&reach, &key(&authority()), 2) && !opens(&reach, &key(&witness(0)), 4));
}

/// Up to data format 9 no record said from which sharing on the parts open to the authority.
#[test]
fn k9_an_older_sharing_keeps_its_seal_and_is_replaced_at_once() {
    let mut reach = Reach::new(4);
    reach.settle(reach.proposed().unwrap());
    reach.run((0..5).chain(0..5));
    let mut head = reach.head(reach.proposed().unwrap());
    head.value.state.rebuildable_from = None;
    reach.post(Post::Head(Box::new(head)));
    reach.run(0..5);
    reach.settle(reach.proposed().unwrap());
    reach.now_ms += PERIOD_MS;
    reach.run(0..5);
    assert!(opens(&reach, &station(0).sealing_key(), 3));
    assert!(reach.known.log.state().blank_bequest().is_empty());
    assert!(!reach.known.log.can_be_rebuilt(&reach.known.rosters));

    reach.share(Deed::Plan(plan(&reach)));
    let state = reach.known.log.state();
    assert!(state.blank_bequest().sharings().eq([state.sharings[1].keep()]));
}
