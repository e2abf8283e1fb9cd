//! Lying stations must not stop the pages (K7).

use basin_adversary::sim::{Lie, NodeId, Plan, Role, World};
use basin_protocol::log::{self, Post, Scores};
use basin_protocol::machine::Ledger;
use basin_protocol::statement::Signed;
use basin_protocol::wire::Message;
use basin_reading::{Page, Score};

use crate::ceremony::{recruit, take_over};

/// Each of two liars posts its scores to two witnesses, and scores that name another roster to the other
/// two. They say nothing else that is false, and no witness lies.
#[test]
fn k7_scores_that_name_another_roster_hold_up_no_page() {
    let mut world = World::signing(Plan::of(5, 4));
    let (liars, witnesses) = ([0, 1], world.ids(Role::Witness));
    world.enlist(&liars, Lie::Twins);
    let last_epoch = world.log().unwrap().next_page_end().unwrap();
    for liar in liars {
        for (place, &witness) in witnesses.iter().enumerate() {
            let (identity, generation) = (&world.node(liar).identity, u64::from(place / 2 == liar));
            let scores = vec![Score::default(); world.plan.stations];
            let scores = Scores { author: identity.key(), last_epoch, generation, scores };
            let post = Post::Scores(Signed::new(scores, world.roster().charter_scope, identity));
            world.inject(liar, witness, Message::Log(log::Message::Post(Box::new(post))).encode());
        }
    }
    world.run_epochs(2 * Page::EPOCHS);
    witnesses.iter().for_each(|&id| world.restart(id));
    world.run_epochs(2 * Page::EPOCHS);
    assert!(world.node(2).disk.page(last_epoch).is_some(), "three pages are overdue");
    world.assert_promises_kept();
}

/// As many stations lie as may, and score nothing. An honest one's swap is enacted before it scores the page,
/// and takes effect afterwards.
#[test]
fn k7_a_station_whose_swap_is_still_to_come_scores_the_page() {
    let mut world = World::signing(Plan::of(5, 4));
    take_over(&mut world, 0..2);
    let (last_epoch, incoming) =
        (world.log().unwrap().next_page_end().unwrap(), recruit(&mut world));
    let scored = last_epoch - Scores::BEFORE_END;
    world.run_to_ms(world.charter.schedule.tick_ms(scored - 1));
    world.order_swap(4, incoming);
    let from_epoch = world.await_enactment();
    assert!(world.epoch() < scored && scored < from_epoch, "the swap misses its moment");
    world.run_epochs(12);
    assert_eq!(world.node(2).disk.page(last_epoch).unwrap().page.scorecard.opinions, 3);
}

/// Two of five stations are silent liars, and the scores of a third do not arrive.
#[test]
#[should_panic(expected = "the page repeats the last scores")]
fn known_issue_a_page_has_new_scores_though_one_honest_station_gives_none() {
    let is_flagged = |unheard: Option<NodeId>| {
        let mut world = World::signing(Plan::of(5, 5));
        take_over(&mut world, 0..2);
        world.lose(move |letter, message| {
            let Message::Log(log::Message::Post(post)) = message else { return false };
            Some(letter.from) == unheard && matches!(*post, Post::Scores(_))
        });
        world.run_epochs(3 * Page::EPOCHS);
        let page = world.history.pages.values().next_back().expect("the pages have stopped");
        page.scorecard.flagged().count() == 2
    };
    assert!(is_flagged(None));
    assert!(is_flagged(Some(2)), "the page repeats the last scores");
}
