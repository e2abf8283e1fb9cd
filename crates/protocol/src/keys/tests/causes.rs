//! What causes a new sharing, and how often a plea is heard (K2).

use super::*;

#[test]
fn k2_a_plan_needs_a_cause_its_source_and_every_posted_key() {
    let (mut reach, plan) = stale();
    let mut without_a_key = plan.clone();
    without_a_key.keys.pop_last();
    let without_a_source = Plan { source: None, ..plan.clone() };
    let plans = [plan, without_a_key, without_a_source].map(Deed::Plan);
    assert_eq!(plans.each_ref().map(|it| reach.approves(it)), [true, false, false]);
    reach.now_ms -= DAY_MS;
    assert!(!reach.approves(&plans[0]));
}

/// Whether these changes, one roster each, are a cause for a plan among so many witnesses.
fn reshares_after(witnesses: u8, changes: impl IntoIterator<Item = Change>) -> bool {
    let mut reach = Reach::founded(witnesses);
    for (change, from_epoch) in changes.into_iter().zip(1..) {
        amend(&mut reach.known.rosters, from_epoch, change);
    }
    reach.now_ms += PERIOD_MS;
    matches!(reach.proposed(), Some(Deed::Plan(_)))
}

#[test]
fn k2_a_roster_is_a_cause_only_if_it_changes_who_holds_shares_or_parts() {
    let (first, newcomer) = (station(0).key(), witness(4).key());
    let (add, address) = (Change::AddWitness(member(newcomer)), String::from("elsewhere:1"));
    let routine = [
        Change::DeltaMs(149),
        Change::ToleranceMm(Some(123)),
        Change::Readdress { member: first, peer: address.clone(), http: address },
        add.clone(),
    ];
    assert!(!reshares_after(4, routine));
    // Parts open to the authority (K9).
    assert!(reshares_after(4, [Change::Authority(station(20).key())]));
    let swap = Change::SwapStation { outgoing: first, incoming: member(station(9).key()) };
    assert!(reshares_after(4, [swap]) && reshares_after(4, [Change::Vacate(first)]));
    for leaver in [witness(0).key(), newcomer] {
        assert!(reshares_after(4, [add.clone(), Change::RemoveWitness(leaver)]));
    }
    assert_eq!([1, 2, 3].map(|count| reshares_after(count, [add.clone()])), [true, true, false]);
}

#[test]
fn k2_a_plea_is_heard_after_a_roster_that_has_caused_no_sharing() {
    let mut reach = Reach::founded(4);
    amend(&mut reach.known.rosters, 1, Change::DeltaMs(149));
    plead(&mut reach, 4);
    assert_eq!(plan(&reach).pleas.len(), 1);
}

#[test]
fn k2_sharings_of_one_age_are_renewed_at_different_times_and_all_within_a_day() {
    let made = Reach::founded(4).known.log.state().sharings[0];
    let stale_after = |hours: u64| {
        let sharings = (0..300_u32).map(|reach| {
            let digest = crate::statement::Digest::of("entry", &reach);
            log::SharingRef { id: crate::roster::EntryId { digest, ..made.id }, ..made }
        });
        sharings.filter(|it| renewal::is_stale(it, made.made_ms + hours * DAY_MS / 24)).count()
    };
    let stale = [21, 22, 23, 24].map(stale_after);
    assert!(matches!(stale, [0, 70..130, 170..230, 300]), "{stale:?}");
}

fn plead(reach: &mut Reach, seat: u8) {
    let (author, sharing) = (station(seat), reach.known.log.state().sharings.last().unwrap().id);
    let plea = log::Plea { author: author.key(), sharing: sharing.slot, key_epoch: 0 };
    reach.post(Post::Plea(Signed::new(plea, reach.known.rosters.charter().scope, &author)));
}

/// These stations plead in turn. The first is heard at once, and each other after just so long.
fn assert_pleas_wait(first: u8, later: &[(u8, u64)]) {
    let mut reach = Reach::founded(4);
    plead(&mut reach, first);
    for &(seat, wait_ms) in later {
        reach.share(Deed::Plan(plan(&reach)));
        plead(&mut reach, seat);
        reach.now_ms += wait_ms - 1;
        assert_eq!(reach.proposed(), None);
        reach.now_ms += 1;
        assert_eq!(plan(&reach).pleas.len(), 1);
    }
}

#[test]
fn k2_a_second_plea_waits() {
    assert_pleas_wait(4, &[(4, 10_000), (4, 20_000)]);
}

#[test]
fn k2_members_who_take_turns_to_plead_are_heard_ten_seconds_apart() {
    assert_pleas_wait(4, &[(3, 10_000), (2, 10_000)]);
}

#[test]
fn k2_once_three_members_have_pleaded_all_are_heard_twenty_seconds_apart() {
    assert_pleas_wait(4, &[(3, 10_000), (2, 10_000), (1, 20_000), (4, 20_000)]);
}

#[test]
fn k2_a_fifth_plea_waits_no_longer_because_many_plead_and_holds_up_nobody_elses() {
    let (own_s, others_s) = ([(4, 10), (4, 20), (4, 40)], [(3, 10), (2, 10), (1, 20)]);
    let turns_s = own_s.into_iter().chain(others_s).chain([(4, 80 - 40)]);
    assert_pleas_wait(4, &Vec::from_iter(turns_s.map(|(seat, wait_s)| (seat, wait_s * 1000))));
}

#[test]
fn k2_the_plea_of_a_barred_dealer_is_not_heard() {
    let mut reach = Reach::founded(4);
    // A barred dealer of the newest sharing would itself be a cause.
    let (_, result) = reach.known.log.results().next().unwrap();
    let barred = (0..5).find(|it| !result.dealings.contains_key(it)).unwrap();
    let mut head = reach.head(Deed::Resumption);
    head.value.state.barred.insert(station(barred).key());
    reach.post(Post::Head(Box::new(head)));
    plead(&mut reach, barred);
    assert_eq!(reach.proposed(), None);
    plead(&mut reach, (barred + 1) % 5);
    assert_eq!(plan(&reach).pleas.len(), 1);
}
