//! What a whole node passes on.

use basin_reading::Reading;

use super::*;
use crate::fixture::{Reach, entropy, witness};

#[test]
fn a6_a_reading_is_passed_on_once_and_a_second_for_its_epoch_only_recorded() {
    let mut reach = Reach::founded(4);
    let (charter, epoch, now) =
        (reach.known.rosters.charter().shared(), reach.first_epoch(), reach.view().now);
    let mut node = Node::new(Setup {
        role: Role::Witness,
        charter: (*charter).clone(),
        amendments: Vec::new(),
        identity: witness(0),
        pinned_key: reach.known.log.key(),
        saved: Default::default(),
        entropy: entropy(7),
        backfill_bytes_per_s: 0,
        now,
    });
    let done = [100, 100, 101].map(|level_mm| {
        let reading = Reading::new(charter.reach, charter.schedule, epoch, level_mm);
        let signature = reach.sign(reading.message().as_bytes());
        let news = history::Message::News(Learned::Signed { epoch, level_mm, signature }.into());
        let event =
            Event::Message { from: witness(1).key(), bytes: Message::History(news).encode() };
        let actions = node.handle(now, event, &reach.archive);
        reach.archive.outcomes.entry(epoch).or_insert(Outcome::Signed { level_mm, signature });
        let is_sent = actions.iter().any(|it| matches!(it, Action::Send { .. }));
        (is_sent, actions.iter().any(|it| matches!(it, Action::Record(_))))
    });
    assert_eq!(done, [(true, true), (false, false), (false, true)]);
}
