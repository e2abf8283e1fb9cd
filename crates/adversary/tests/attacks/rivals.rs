//! Lying witnesses make two proposals for one epoch (A6, A7, C6).
//!
//! Three liars can propose and permit any level. One witness is honest and the network is timely, so
//! the honest stations must give their shares for one level at most.

use std::collections::BTreeSet;

use basin_adversary::sim::{Link, NodeId, Plan, Role, World};
use basin_protocol::consensus::{self, Phase, Settled, Span, Vote};
use basin_protocol::log::{self, Post};
use basin_protocol::machine::Ledger;
use basin_protocol::signing::Topic;
use basin_protocol::statement::Signatures;
use basin_protocol::wire::{Message, ToStation, ToWitness};
use basin_reading::Reported;

use crate::script::*;
use crate::stage::*;

const LIAR: NodeId = WITNESSES[0];
const HONEST_WITNESS: NodeId = WITNESSES[3];

impl Stage {
    /// Shows these a permit, and calls them to sign. The result says whether one has since given a share.
    fn call(&mut self, to: &[NodeId], grounds: Grounds) -> impl Fn() -> bool + use<> {
        let permit = self.permit(grounds);
        let asked = Vec::from_iter(to.iter().map(|&id| (id, &permit)));
        let signed = self.world.call_to_sign(LIAR, &asked);
        move || !signed().is_empty()
    }

    fn gets_a_share(&mut self, to: &[NodeId], grounds: Grounds) -> bool {
        let has_signed = self.call(to, grounds);
        self.world.run_for_ms(4 * DELTA_MS);
        has_signed()
    }

    /// A record that the liars have settled, so many after a page that ends with this epoch.
    fn page_over_the_epoch(&mut self, records_since: u64) -> Message {
        let world = &mut self.world;
        let mut value = world.history.records.values().next_back().expect("there is a key").clone();
        value.entry.slot += 1;
        value.state.page = Some((value.entry.id(), self.epoch));
        value.entry.slot += records_since;
        let (span, round) =
            (Span::one(value.entry.slot), consensus::round_at(world.roster(), world.now_ms()));
        let mut head = Settled { span, round, generation: 0, value, votes: Signatures::default() };
        let precommit = Vote(Phase::Precommit, head.ballot());
        head.votes =
            signatures(world, (world.roster(), Role::Witness), self.lying_witnesses, &precommit);
        Message::Log(log::Message::Post(Box::new(Post::Head(head.into()))))
    }

    /// Two levels that are both in range.
    fn rivals(&self) -> [Grounds; 2] {
        let rivals = [HIGH_MM, LOW_MM].map(|lie_mm| self.grounds(&HONEST[..4], lie_mm));
        assert!(rivals[0].0 != rivals[1].0 && rivals.iter().all(|it| is_in_range(&it.0)));
        rivals
    }
}

/// One side is called so long after the tick, and the other at each later moment, in an epoch of its own.
fn assert_one_side_signs_at_most(plan: Plan, first_ms: u64) {
    let mut stage = Stage::new(plan, 3);
    let outcomes = BTreeSet::from_iter(moments_ms(0, 4).map(|later_ms| {
        stage.next_epoch();
        let [high, low] = stage.rivals();
        stage.until(first_ms);
        let high = stage.call(SIDES[0], high);
        stage.until(first_ms + later_ms);
        let low = stage.call(SIDES[1], low);
        stage.world.run_for_ms(6 * DELTA_MS);
        assert!(!(high() && low()), "{later_ms} ms later, both sides sign");
        high() || low()
    }));
    assert_eq!(outcomes.len(), 2, "the rival is sometimes too late, and sometimes stops both");
}

#[test]
fn a6_a7_a_second_proposal_at_any_moment_gets_no_second_level_signed() {
    assert_one_side_signs_at_most(far_flung(), 0);
}

/// These echoes carry their prevotes, and nobody asks for them.
#[test]
fn a6_nor_does_it_after_the_last_call_or_after_the_deadline() {
    assert_one_side_signs_at_most(far_flung(), 2000);
    assert_one_side_signs_at_most(far_flung(), 6000);
}

/// The honest witness is asked for its precommit on one level, and one side gets that level's unanimous
/// permit as soon as there is one. The other side is called for a rival so much later, or so much sooner.
#[test]
fn a6_c2_a_unanimous_permit_at_any_moment_gets_no_second_level_signed() {
    let mut stage = Stage::new(far_flung(), 3);
    let moments = moments_ms(0, 3).flat_map(|ms| [(1, ms), (ms, 1)]);
    let outcomes = BTreeSet::from_iter(moments.map(|(asked_ms, rival_ms)| {
        stage.next_epoch();
        let [high, low] = stage.rivals();
        let (mut permit, mut has_signed) = (stage.permit(high), (None, None));
        let prevotes = permit.value.grounded().expect("it is a level").proposal.prevotes.clone();
        let lock = Settled { votes: prevotes, ..permit.clone() };
        let ask = ToWitness::Epochs(consensus::Message::Precommit(lock, permit.votes.0[&0]));
        for now_ms in (1..12 * DELTA_MS).step_by(25) {
            stage.until(now_ms);
            if now_ms == asked_ms {
                show(&mut stage.world, LIAR, &[HONEST_WITNESS], &Message::ToWitness(ask.clone()));
            }
            if now_ms == rival_ms {
                has_signed.1 = Some(stage.call(SIDES[1], low.clone()));
            }
            let precommits = stage.told(|it| match it {
                ToWitness::Epochs(consensus::Message::Precommit(lock, signature)) => {
                    (lock.ballot() == permit.ballot()).then_some(*signature)
                }
                _ => None,
            });
            if let (Some(&signature), None) = (precommits.get(&HONEST_WITNESS), &has_signed.0) {
                permit.votes.0.insert(3, signature);
                let asked = Vec::from_iter(SIDES[0].iter().map(|&id| (id, &permit)));
                has_signed.0 = Some(stage.world.call_to_sign(LIAR, &asked));
            }
        }
        let high = has_signed.0.is_some_and(|signers| !signers().is_empty());
        let low = has_signed.1.is_some_and(|it| it());
        assert!(
            !(high && low),
            "asked at {asked_ms} ms, a rival at {rival_ms} ms: both sides sign"
        );
        (high, low)
    }));
    assert!(outcomes.contains(&(true, false)) && outcomes.contains(&(false, true)), "{outcomes:?}");
}

#[test]
fn a7_nor_does_it_on_disks_that_take_50_ms() {
    let link = Link::between_ms(20, 20);
    for first_ms in [0, 2000] {
        assert_one_side_signs_at_most(Plan { sync_us: 50_000, ..far_flung().link(link) }, first_ms);
    }
}

/// The stations have promised to speak up, so the honest witness sends them nothing unasked. It precommits
/// at any moment around the promised time, and dies 3Δ after the first side has signed.
#[test]
fn a8_a_promise_gets_no_second_level_signed_once_the_honest_witness_is_dead() {
    for asked_ms in (1..6 * DELTA_MS).step_by(70) {
        let mut stage = Stage::after_healthy_epochs(far_flung(), 3);
        stage.next_epoch();
        assert!(stage.promised_ms(SIDES[1][0]) < 5 * DELTA_MS);
        let [high, low] = stage.rivals();
        let liars = stage.permit(high.clone());
        let prevotes = liars.value.grounded().expect("it is a level").proposal.prevotes.clone();
        let lock = Settled { votes: prevotes, ..liars.clone() };
        let ask = ToWitness::Epochs(consensus::Message::Precommit(lock, liars.votes.0[&0]));
        stage.until(asked_ms);
        stage.send_views(&[HONEST_WITNESS], HIGH_MM);
        show(&mut stage.world, LIAR, &[HONEST_WITNESS], &Message::ToWitness(ask));
        stage.world.run_for_ms(DELTA_MS / 2);
        let unanimous = stage.world.forge_permit((&WITNESSES, 0), (stage.epoch, high.0), high.1);
        let asked = Vec::from_iter(SIDES[0].iter().map(|&id| (id, &unanimous)));
        let first = stage.world.call_to_sign(LIAR, &asked);
        stage.world.run_for_ms(3 * DELTA_MS);
        assert_eq!(first().len(), 1, "asked at {asked_ms} ms");
        stage.world.crash(HONEST_WITNESS);
        assert!(!stage.gets_a_share(SIDES[1], low), "asked at {asked_ms} ms, both sides sign");
    }
}

/// Stations sign on silence, since the honest witness may as well be dead.
#[test]
#[should_panic(expected = "both sides sign")]
fn known_issue_a_stall_of_the_only_honest_witness_gets_no_second_level_signed() {
    let mut stage = Stage::new(far_flung(), 3);
    stage.next_epoch();
    let ([high, low], now_ms) = (stage.rivals(), stage.world.now_ms());
    stage.world.stall(&[HONEST_WITNESS], now_ms..now_ms + 600);
    let (high, low) = (stage.call(SIDES[0], high), stage.call(SIDES[1], low));
    stage.world.run_for_ms(8 * DELTA_MS);
    assert!(!(high() && low()), "both sides sign");
}

#[test]
fn a6_a_station_that_has_signed_one_level_signs_no_other_after_a_restart() {
    let mut stage = Stage::new(far_flung(), 3);
    stage.next_epoch();
    let [high, low] = stage.rivals();
    assert!(stage.gets_a_share(SIDES[0], high.clone()));
    stage.world.crash(HONEST_WITNESS);
    SIDES[0].iter().for_each(|&id| stage.world.restart(id));
    stage.world.run_epochs(2);
    assert!(stage.gets_a_share(&SIDES[0][..1], high), "it signs nothing at all");
    assert!(!stage.gets_a_share(SIDES[0], low));
}

/// Each side is down while the other is called, so only the honest witness's disk can warn it.
#[test]
fn a7_a_witness_that_has_restarted_still_warns_a_late_signer() {
    for has_its_disk in [true, false] {
        let mut stage = Stage::new(far_flung(), 3);
        stage.next_epoch();
        let ([high, low], earlier) =
            (stage.rivals(), stage.world.node(HONEST_WITNESS).disk.clone());
        SIDES[1].iter().for_each(|&id| stage.world.crash(id));
        assert!(stage.gets_a_share(SIDES[0], high));
        SIDES[0].iter().for_each(|&id| stage.world.crash(id));
        let later = stage.world.node(HONEST_WITNESS).disk.clone();
        stage.world.restart_on(HONEST_WITNESS, if has_its_disk { later } else { earlier });
        SIDES[1].iter().for_each(|&id| stage.world.start(id));
        stage.world.run_epochs(3);
        assert_eq!(stage.gets_a_share(SIDES[1], low), !has_its_disk);
    }
}

/// A station is down and has not confirmed the new sharing, so the leaver keeps its share (S5).
#[test]
fn a6_a_leaver_echoes_and_waits_like_any_station() {
    const LEAVER: NodeId = 7;
    let mut world = signing(far_flung());
    world.crash(0);
    let newcomer = swap(&mut world, LEAVER, MINUTE_MS);
    (0..SMALL).for_each(|id| world.set_gauge(id, move |_| Some(3000 + 10 * id as i32)));
    world.set_gauge(newcomer, |_| Some(3070));
    let mut stage = Stage::of(world, 3);
    for is_second in [false, true] {
        stage.next_epoch();
        let [high, low] = stage.rivals();
        let first = is_second.then(|| stage.call(SIDES[0], high));
        stage.world.run_for_ms(DELTA_MS / 2);
        assert_eq!(stage.gets_a_share(&[LEAVER], low), first.is_none());
    }
}

/// The liars settle a page over the epoch, and show it to the honest witness alone. That witness keeps
/// no proposals under a page, so it must show the page instead.
#[test]
fn a7_a_page_that_only_the_honest_witness_is_shown_gets_no_second_level_signed() {
    let mut stage = Stage::new(far_flung(), 3);
    stage.next_epoch();
    let [high, low] = stage.rivals();
    stage.world.run_epochs(1);
    let (post, world) = (stage.page_over_the_epoch(0), &mut stage.world);
    drop_where(world, |_, _, message| matches!(message, Message::Log(_)));
    show(world, LIAR, &[HONEST_WITNESS], &post);
    let high = stage.call(SIDES[0], high);
    assert_eq!([stage.gets_a_share(SIDES[1], low), high()], [false; 2]);
}

/// The liars withhold the page's entry, so the recovery drops the page, and the epoch is open again.
#[test]
fn a7_a_page_that_a_recovery_takes_back_gets_no_second_level_signed() {
    let mut stage = Stage::new(far_flung(), 3);
    stage.next_epoch();
    let [high, low] = stage.rivals();
    drop_where(&mut stage.world, |_, _, it| {
        matches!(it, Message::History(_) | Message::Welcome(_))
    });
    assert!(stage.gets_a_share(SIDES[0], high));
    let (low, post, world) = (stage.permit(low), stage.page_over_the_epoch(1), &mut stage.world);
    show(world, LIAR, &[&HONEST[..], &[HONEST_WITNESS]].concat(), &post);
    world.run_epochs(3);
    let evidence = world.collect_evidence();
    let mut recovery = world.sign_recovery(&evidence, &[]).unwrap();
    assert_eq!(
        world.carry_out(&mut recovery),
        Err("nothing is signed".into()),
        "the liars are silent"
    );
    let signed = world.call_to_sign(LIAR, &Vec::from_iter(SIDES[1].iter().map(|&id| (id, &low))));
    world.run_epochs(2);
    assert!(signed().is_empty(), "a second level has a share");
}

#[test]
fn a8_a_permit_for_the_last_epoch_of_all_does_not_crash_the_honest_witness() {
    let mut stage = Stage::new(far_flung(), 3);
    let world = &mut stage.world;
    let reports = (0..5).map(|id| world.forge_report(id, u64::MAX, 3000)).collect();
    let permit = world.forge_permit((stage.lying_witnesses, 0), (u64::MAX, 3000), reports);
    show(world, LIAR, &[HONEST_WITNESS], &news_of(permit));
    let calls = world.tap(|letter, message| match message {
        Message::ToStation(ToStation::Signing { call, .. }) => Some((letter.from, call.topic)),
        _ => None,
    });
    world.run_epochs(2);
    assert!(calls.take().contains(&(HONEST_WITNESS, Topic::Reading(u64::MAX))));
}

#[test]
fn a6_a_level_that_is_not_sound_for_its_reports_gets_no_echo() {
    let mut stage = Stage::new(far_flung(), 3);
    for honest in [&HONEST[..], SIDES[0]] {
        stage.next_epoch();
        let (level_mm, reports) = stage.grounds(honest, HIGH_MM);
        let unsound = (level_mm + 1, reports);
        let grounded = stage.permit(unsound.clone()).value.grounded().cloned().expect("a level");
        let proposal = Message::ToStation(ToStation::Proposal(Box::new(grounded), None));
        show(&mut stage.world, LIAR, &HONEST, &proposal);
        assert!(!stage.gets_a_share(&HONEST, unsound));
    }
    assert!(stage.told(|it| matches!(it, ToWitness::Echo(_)).then_some(())).is_empty());
}

/// A station cannot tell that reports were left out. It still bounds the level by the tolerance, and the
/// reports that the liars can show a dam prove nothing better.
#[test]
fn three_lying_witnesses_that_leave_reports_out_move_no_gate() {
    let mut stage = Stage::new(far_flung(), 3);
    for (lie_mm, is_signed) in [(3040 + 501, false), (3040 + 500, true)] {
        stage.next_epoch();
        let (_, mut reports) = stage.grounds(SIDES[0], HIGH_MM);
        (0..3).for_each(|liar| reports[liar] = stage.world.forge_report(liar, stage.epoch, lie_mm));
        let levels = reports.iter().map(|(seat, it)| (*seat, it.level_mm));
        let bracket = Reported::of(levels, stage.world.roster().quorum(), 0).unwrap().bracket();
        let (bracket, last_mm) = (bracket.unwrap(), 3040);
        assert!(bracket.bound_mm(lie_mm) >= 500 && bracket.nearest_mm(last_mm) == last_mm);
        assert_eq!(stage.gets_a_share(&HONEST, (lie_mm, reports)), is_signed);
    }
}

/// The two honest witnesses hear nothing of each other for an epoch, and the liars lead each to a level
/// of its own. Each then holds a permit that the stations refuse.
#[test]
fn c6_readings_resume_after_two_liars_have_made_two_proposals() {
    let mut stage = Stage::new(Plan::of(SMALL, 4), 2);
    let sides = [(WITNESSES[2], HIGH_MM), (WITNESSES[3], LOW_MM)];
    stage.next_epoch();
    drop_where(&mut stage.world, |from, to, _| from >= WITNESSES[2] && to >= WITNESSES[2]);
    sides.iter().for_each(|&(to, lie_mm)| stage.send_views(&[to], lie_mm));
    stage.until(DELTA_MS);
    let bids = stage.first_bids();
    for (to, lie_mm) in sides {
        let grounds = (bids[&to], stage.grounds(&HONEST, lie_mm).1);
        for &liar in stage.lying_witnesses {
            stage.send_bid(&[to], stage.bid(liar, 1, grounds.clone()));
        }
        stage.send_prevotes(&[to], grounds.0);
        // That witness has now prevoted and precommitted, so these are signatures that the liars hold.
        let voters = [WITNESSES[0], WITNESSES[1], to];
        let permit = stage.world.forge_permit((&voters, 0), (stage.epoch, grounds.0), grounds.1);
        show(&mut stage.world, LIAR, &[to], &news_of(permit));
    }
    stage.until(4900);
    assert_eq!(stage.prevoted().len(), 2);
    let Stage { mut world, epoch, .. } = stage;
    world.heal_network();
    assert_on_time(&mut world, epoch + 1..epoch + 5);
    assert!(world.readings(epoch).is_empty(), "the stations have refused both");
    assert_eq!(world.breaches(), []);

    let page = |world: &World| world.node(HONEST[0]).disk.page(epoch);
    assert!(world.run_until(8 * MINUTE_MS, |it| page(it).is_some()), "the pages have stopped");
    assert_eq!(page(&world).expect("it is signed").page.undecided, [epoch]);
    assert_eq!(world.breaches(), []);

    let page = world.history.pages.values_mut().next().expect("it is signed");
    page.undecided.push(epoch + 1);
    assert_eq!(world.breaches().len(), 1, "the judge excuses an epoch with one proposal");
}
