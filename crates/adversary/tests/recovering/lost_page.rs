//! A page whose record and signature only the lost witnesses held (O12).

use basin_protocol::log::{self, Deed, Post};
use basin_protocol::wire::{Message, ToWitness};
use basin_protocol::{consensus, history};

use super::*;

/// No survivor gets the page's entry or its scores. At most the stations' answers to the survey have its record.
fn assert_one_page_is_signed(is_record_shown: bool) {
    let (mut world, [a, b, c, d]) = (signing(), WITNESSES);
    let (first, lost) = (world.first_epoch().unwrap(), [a, b]);
    let earlier = world.collect_evidence();
    world.lose(move |letter, message| match message {
        Message::History(history::Message::News(it) | history::Message::Answer(it)) => {
            !it.pages.is_empty()
        }
        Message::ToWitness(ToWitness::Records(it)) => {
            [c, d].contains(&letter.to) && matches!(*it, consensus::Message::Precommit(..))
        }
        Message::Surveyed(it) => !is_record_shown && it.head.is_some(),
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
    let mut evidence = world.collect_evidence();
    if !is_record_shown {
        evidence.holdings = earlier.holdings;
    }
    let mut recovery = world.sign_recovery(&evidence, &successors).unwrap();
    world.carry_out(&mut recovery).unwrap();
    world.heal_network();
    world.run_epochs(Page::EPOCHS);
    let served = world.node(c).disk.page(first).expect("pages have stopped").page;
    assert_eq!((served.readings, &served.missed), (hidden.readings, &hidden.missed));
    assert!(served == hidden, "two pages are signed");
}

#[test]
fn o12_a_recovery_keeps_a_lost_page_whose_record_a_station_shows() {
    assert_one_page_is_signed(true);
}

/// The stations say which shares they hold, and none shows the record.
#[test]
#[should_panic(expected = "two pages are signed")]
fn known_issue_a_recovery_signs_no_second_page_for_one_that_nobody_shows() {
    assert_one_page_is_signed(false);
}
