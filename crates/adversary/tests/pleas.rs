//! Liars who ask for new shares that they do not need, to lose the key or to keep old shares alive.
#![cfg(test)]

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{Fate, Lie, Link, NodeId, Plan, Role, World};
use basin_protocol::generation::SignedGeneration;
use basin_protocol::keeper::{self, Change, Charge, Plea, generation_digest, tenure};
use basin_protocol::wire::Message;
use basin_reading::{Quorum, Roster};

const REPAIR_MS: u64 = 60_000;

/// The liars run the honest code. Only what they send is withheld, and only in their names is
/// anything made up.
struct Reach {
    world: World,
    liars: Vec<NodeId>,
    honest: Vec<NodeId>,
    plot: Rc<RefCell<Plot>>,
}

#[derive(Default)]
struct Plot {
    /// The liars keep a successor's signature to themselves.
    hoards: bool,
    hoard: Option<SignedGeneration>,
    /// The one station that is told when a liar holds its share of a signed generation.
    confidant: Option<NodeId>,
}

impl Reach {
    /// As many lie as may, and they are the first in line.
    fn new(plan: Plan) -> Self {
        let mut world = World::new(plan);
        assert!(world.run_until_signing());
        world.run_epochs(2);
        let mut liars = world.leaders(world.node(0).metric("basin_term"));
        let honest = liars.split_off(Quorum::of(world.plan.stations).max_faulty());
        world.enlist(&liars, Lie::Twins);
        let plot = Rc::new(RefCell::new(Plot::default()));
        let (shared, gang, mut tenures) = (plot.clone(), liars.clone(), BTreeSet::new());
        world.intercept(move |letter| {
            let (mut plot, message) = (shared.borrow_mut(), Message::decode(&letter.bytes));
            if let Ok(Message::Generation(signed)) = &message {
                tenures.insert(tenure(&generation_digest(&signed.generation.roster)));
            }
            let is_withheld = match message {
                _ if !gang.contains(&letter.from) => false,
                Ok(Message::Keeper(keeper::Message::Confirm(it))) => {
                    tenures.contains(&it) && plot.confidant != Some(letter.to)
                }
                _ if gang.contains(&letter.to) => false,
                Ok(Message::Generation(signed)) if plot.hoards => {
                    plot.hoard = Some(*signed);
                    true
                }
                Ok(Message::Welcome(_)) => plot.hoards,
                Ok(Message::Keeper(keeper::Message::Plea(_))) => true,
                _ => false,
            };
            if is_withheld { Fate::Drop } else { Fate::Pass }
        });
        Self { world, liars, honest, plot }
    }

    fn tell(&mut self, to: &[NodeId], message: &Message) {
        for &id in to {
            let from = self.liars[usize::from(id == self.liars[0])];
            self.world.inject(from, id, message.encode());
        }
    }

    fn plead(&mut self, roster: &Roster, to: &[NodeId]) {
        let liar = self.liars[0];
        let identity = &self.world.node(liar).identity;
        let plea = Plea::new(identity, liar as u8, &generation_digest(roster));
        self.tell(to, &Message::Keeper(keeper::Message::Plea(plea)));
    }

    fn plead_to_all(&mut self) {
        self.plead(&self.world.roster().unwrap().clone(), &self.world.seated());
    }

    /// Returns whether a plea brought in another generation.
    fn renew(&mut self) -> bool {
        let known = self.world.generation();
        self.plead_to_all();
        let is_renewed = self.world.run_until(REPAIR_MS, |world| world.generation() > known);
        self.world.run_epochs(1);
        is_renewed
    }

    /// Runs to the first tick of a successor whose signature only the liars have.
    fn hoard_a_successor(&mut self) -> SignedGeneration {
        self.plot.borrow_mut().hoards = true;
        self.plead_to_all();
        let plot = self.plot.clone();
        assert!(self.world.run_until(REPAIR_MS, |_| plot.borrow().hoard.is_some()));
        self.world.run_epochs(0);
        let mut plot = plot.borrow_mut();
        plot.hoards = false;
        plot.hoard.take().unwrap()
    }

    fn all_but(&self, victim: NodeId) -> Vec<NodeId> {
        (0..self.world.nodes().len()).filter(|id| *id != victim).collect()
    }

    #[track_caller]
    fn assert_next_generation_leaves_nobody_out(&mut self, after: &Roster) {
        assert!(self.world.run_until(REPAIR_MS, |world| world.generation() > after.generation));
        self.world.run_epochs(0);
        self.world.run_for_ms(2 * self.world.plan.delta_ms);
        for &id in &self.honest {
            let report = self.world.key_report(id).unwrap();
            assert_eq!((report.generation, report.holds_share), (after.generation + 1, true));
        }
    }

    #[track_caller]
    fn assert_the_honest_sign_alone(&mut self) {
        self.world.form_gang(&self.liars, Strategy::Silent);
        self.world.heal_network();
        let holds = |world: &World, id| world.key_report(id).is_some_and(|it| it.holds_share);
        let newest = self.world.generation();
        let is_mended = |world: &World| {
            world.generation() > newest && self.honest.iter().all(|id| holds(world, *id))
        };
        assert!(self.world.run_until(4 * REPAIR_MS, is_mended), "the key is lost");
        self.world.run_epochs(2);
        assert!(self.world.run_epochs(3).all(|epoch| self.world.level_mm(epoch).is_some()));
    }

    fn old_shares(&self) -> Vec<usize> {
        self.honest.iter().map(|id| self.world.key_report(*id).unwrap().old_shares).collect()
    }
}

fn plans() -> [Plan; 2] {
    [Link::LOCAL, Link::CELLULAR].map(|link| Plan::of(10, 4).link(link))
}

/// Its peers' reminders of the last plea reach it when it has moved on.
#[test]
fn a_station_that_is_first_to_learn_of_a_generation_gets_its_share_of_the_next() {
    for plan in plans() {
        let mut reach = Reach::new(plan);
        let signed = reach.hoard_a_successor();
        let (victim, roster) = (reach.honest[0], signed.generation.roster.clone());
        let (others, news) = (reach.all_but(victim), Message::Generation(Box::new(signed)));
        reach.tell(&[victim], &news);
        reach.world.run_for_ms(30);
        reach.tell(&others, &news);
        reach.world.run_for_ms(300);
        reach.plead(&roster, &others);
        reach.assert_next_generation_leaves_nobody_out(&roster);
    }
}

/// Its peers pass the next plea on before it can check it. No hop takes more than Δ/2.
#[test]
fn a_station_that_is_last_to_learn_of_a_generation_gets_its_share_of_the_next() {
    let mut reach = Reach::new(Plan::of(10, 4));
    let signed = reach.hoard_a_successor();
    let (victim, roster) = (reach.honest[0], signed.generation.roster.clone());
    reach.world.intercept(move |letter| match Message::decode(&letter.bytes) {
        Ok(Message::Generation(_) | Message::Signing(..)) if letter.to == victim => {
            Fate::DelayMs(60)
        }
        _ => Fate::Pass,
    });
    let others = reach.all_but(victim);
    reach.world.run_for_ms(1);
    reach.tell(&others, &Message::Generation(Box::new(signed)));
    reach.plead(&roster, &others);
    reach.assert_next_generation_leaves_nobody_out(&roster);
}

#[test]
fn a_peer_that_passes_on_a_spent_order_is_still_heard_but_a_forger_is_not() {
    for is_forged in [false, true] {
        let mut reach = Reach::new(Plan::of(10, 4));
        let mut spent = reach.world.draft_order(Change::Retire);
        spent.expires_ms = reach.world.now_ms() - 1;
        let mut spent = spent.sign(&reach.world.authority);
        spent.order.issued_ms += u64::from(is_forged);
        reach.world.run_for_ms(100);
        let hearer = [reach.honest[0]];
        reach.tell(&hearer, &Message::Keeper(keeper::Message::Order(Box::new(spent))));
        reach.plead(&reach.world.roster().unwrap().clone(), &hearer);
        reach.world.run_epochs(3);
        assert_eq!(reach.world.generation(), if is_forged { 1 } else { 2 });
    }
}

/// One station erases generation 1, which the rest take for the last that all had a share of.
#[test]
fn the_last_sharing_that_the_honest_hold_outlasts_any_number_that_they_do_not() {
    let mut reach = Reach::new(Plan::of(8, 4));
    reach.plot.borrow_mut().confidant = Some(reach.honest[0]);
    assert!(reach.renew());
    assert_eq!(reach.old_shares(), [0, 1, 1, 1, 1]);
    reach.world.isolate(&reach.honest[1..2]);
    (0..6).for_each(|_| assert!(reach.renew()));
    reach.assert_the_honest_sign_alone();
}

#[test]
fn pleas_stop_bringing_generations_when_too_many_are_unerased_but_a_swap_or_a_retirement_works() {
    let mut reach = Reach::new(Plan::of(6, 4));
    let most = Charge::most_ancestors(false);
    (0..most).for_each(|_| assert!(reach.renew()));
    let first = reach.world.epoch();
    assert!(!reach.renew());
    assert_eq!(reach.old_shares(), [most; 4]);
    let warnings = reach.world.node(reach.honest[0]).status().unwrap().warnings;
    assert!(warnings.iter().any(|it| it.contains("no share is repaired")), "{warnings:?}");

    let incoming = reach.world.add_node(Role::Station);
    assert!(reach.world.swap(reach.liars[1], incoming, REPAIR_MS).is_some());
    reach.world.retire();
    assert!(reach.renew());
    assert_eq!(reach.old_shares(), [1; 4]);
    assert_eq!(reach.world.latencies(first..reach.world.epoch()).missed, 0);
}

#[test]
fn liars_who_take_turns_to_plead_get_a_generation_only_now_and_then_once_many_are_unerased() {
    let mut reach = Reach::new(Plan::of(8, 4));
    for made in 0..Charge::CROWD_OF_ANCESTORS + 2 {
        let last = reach.world.roster().unwrap().from_epoch;
        reach.liars.rotate_left(1);
        assert!(reach.renew());
        let gap_ms = (reach.world.roster().unwrap().from_epoch - last) * reach.world.plan.period_ms;
        let has_waited = gap_ms >= Charge::REPAIR_PAUSE_MS;
        assert_eq!(has_waited, made >= Charge::CROWD_OF_ANCESTORS, "{gap_ms} ms after {made}");
    }
}

#[test]
fn an_order_to_retire_outlives_the_generations_that_come_while_it_travels() {
    let mut reach = Reach::new(Plan::of(8, 4));
    (0..3).for_each(|_| assert!(reach.renew()));
    let order = reach.world.draft_order(Change::Retire).sign(&reach.world.authority);
    (0..2).for_each(|_| assert!(reach.renew()));
    assert_eq!(reach.old_shares(), [5; 5]);
    assert_eq!(reach.world.order(reach.honest[0], order.to_bytes()), Some(Ok(())));
    reach.world.run_epochs(1);
    assert_eq!(reach.old_shares(), [2; 5], "the generation that it names stays, and the later");
}

/// Two liars keep pleading. Each station that is robbed is swapped out before the next is.
#[test]
fn a_thief_who_takes_one_station_at_a_time_gets_no_key_if_each_swap_is_followed_by_a_retirement() {
    let mut reach = Reach::new(Plan::of(8, 4));
    let first = reach.liars.pop().unwrap();
    reach.liars.iter().for_each(|id| reach.world.seize_disk(*id));
    for robbed in [first].into_iter().chain(reach.honest.clone()) {
        reach.world.seize_disk(robbed);
        let incoming = reach.world.add_node(Role::Station);
        assert!(reach.world.swap(robbed, incoming, REPAIR_MS).is_some());
        let order = reach.world.draft_order(Change::Retire).sign(&reach.world.authority);
        assert!(reach.renew());
        reach.world.hand_in(&order);
        reach.world.run_epochs(1);
    }
    assert_eq!(reach.world.history.loot.breach(), None);
    assert_eq!(reach.world.history.loot.most_of_one_sharing(), 3);
}
