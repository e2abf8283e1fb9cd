//! A page whose record and signature only the lost witnesses held (O12).

use basin_protocol::log::{self, Deed, Post};
use basin_protocol::wire::{Message, ToWitness};
use basin_protocol::{consensus, history};

use super::*;

/// The stations hold the page's record, but no survivor gets its entry or its scores from them.
#[test]
#[should_panic(expected = "two pages are signed")]
fn known_issue_a_recovery_signs_no_second_page_for_one_that_is_lost() {
    let (mut world, [a, b, c, d]) = (signing(), WITNESSES);
    let (first, lost) = (world.first_epoch().unwrap(), [a, b]);
    world.lose(move |letter, message| match message {
        Message::History(history::Message::News(it) | history::Message::Answer(it)) => {
            !it.pages.is_empty()
        }
        Message::ToWitness(ToWitness::Records(it)) => {
            [c, d].contains(&letter.to) && matches!(*it, consensus::Message::Precommit(..))
        }
        Message::Log(log::Message::Post(post)) if [c, d].contains(&letter.to) => match *post {
            Post::Head(it) => matches!(it.value.entry.deed, Deed::Page(..)),
            Post::Entry(it) => matches!(it.deed, Deed::Page(..)),
            Post::Scores(_) => true,
            _ => false,
        },
        _ => false,
    });
    let hidden = |world: &World| lost.iter().find_map(|id| world.node(*id).disk.page(first));
    assert!(world.run_until(10 * MINUTE_MS, |it| hidden(it).is_some()));
    let hidden = hidden(&world).unwrap().page;
    lost.into_iter().for_each(|id| world.switch_off(id));
    let successors = lost.map(|id| (id, Some(world.add_node(Role::Witness))));
    let evidence = world.collect_evidence();
    let mut recovery = world.sign_recovery(&evidence, &successors).unwrap();
    world.carry_out(&mut recovery).unwrap();
    world.heal_network();
    world.run_epochs(Page::EPOCHS);
    let served = world.node(c).disk.page(first).expect("pages have stopped").page;
    assert_eq!((served.readings, &served.missed), (hidden.readings, &hidden.missed));
    assert!(served == hidden, "two pages are signed");
}
