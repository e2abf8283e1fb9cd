//! What a whole node passes on, and what it survives.

use basin_reading::Reading;

use basin_reading::Outcome;

use super::*;
use crate::consensus::Span;
use crate::durability::Needs;
use crate::fixture::{Reach, amend, entropy, witness};
use crate::history::Learned;
use crate::machine::{Damage, Label};
use crate::roster::Change;
use crate::wire::Hello;

/// Witness 0, with the reach's key and an empty disk. Its mark names a lock on the first epoch.
pub(super) fn start(reach: &Reach) -> Node {
    start_on(reach, Default::default())
}

pub(super) fn start_on(reach: &Reach, saved: crate::machine::Saved) -> Node {
    Node::new(Setup {
        role: Role::Witness,
        charter: (*reach.known.rosters.charter().shared()).clone(),
        amendments: Vec::new(),
        identity: witness(0),
        pinned_key: reach.known.log.key(),
        pinned_mark: Some(encode(&[1, reach.first_epoch() + 1, 0, 0, 0])),
        saved,
        entropy: entropy(7),
        backfill_bytes_per_s: 0,
        boot: 0,
        now: reach.view().now,
    })
}

pub(super) fn hear(node: &mut Node, reach: &Reach, message: Message) -> Vec<Action> {
    let event = Event::Message { from: witness(1).key(), bytes: message.encode() };
    node.handle(reach.view().now, event, &reach.archive)
}

#[test]
fn a_sharing_that_is_dated_at_the_end_of_time_stops_no_node() {
    let mut reach = Reach::founded(4);
    let made = reach.known.log.state().sharings[0].id;
    let (mut node, result) = (start(&reach), reach.known.log.entry(made).unwrap().deed.clone());
    let now_ms = std::mem::replace(&mut reach.now_ms, u64::MAX);
    let head = log::Post::Head(Box::new(reach.head(result)));
    reach.now_ms = now_ms;
    hear(&mut node, &reach, Message::Log(log::Message::Post(Box::new(head))));
    assert_eq!(node.status().metrics["basin_unerased_sharings"], 2);
}

#[test]
fn a6_a_reading_is_passed_on_once_and_a_second_for_its_epoch_only_recorded() {
    let mut reach = Reach::founded(4);
    let (charter, epoch) = (reach.known.rosters.charter().shared(), reach.first_epoch());
    let mut node = start(&reach);
    let done = [100, 100, 101].map(|level_mm| {
        let reading = Reading::new(charter.reach, charter.schedule, epoch, level_mm);
        let signature = reach.sign(reading.message().as_bytes());
        let news = history::Message::News(Learned::Signed { epoch, level_mm, signature }.into());
        let actions = hear(&mut node, &reach, Message::History(news));
        reach.archive.outcomes.entry(epoch).or_insert(Outcome::Signed { level_mm, signature });
        let is_sent = actions.iter().any(|it| matches!(it, Action::Send { .. }));
        (is_sent, actions.iter().any(|it| matches!(it, Action::Record(_))))
    });
    assert_eq!(done, [(true, true), (false, false), (false, true)]);
}

#[test]
fn a6_a_roster_is_passed_on_before_it_is_saved_but_after_a_lock_on_the_log() {
    let mut reach = Reach::founded(4);
    let (mut node, member, date) = (start(&reach), witness(1).key(), reach.view().epoch() + 100);
    let change = Change::Readdress { member, peer: "new:1".into(), http: "new:1".into() };
    let amendment = amend(&mut reach.known.rosters, date, change).amendment.clone();
    let news = Message::Rosters(Vec::from_iter(amendment));
    let actions = hear(&mut node, &reach, news.clone());
    let needs = actions.iter().find_map(|it| match it {
        Action::Send { bytes, lane, .. } if *bytes == news.encode() => {
            Some(Needs::of(bytes, *lane))
        }
        _ => None,
    });
    let waits_for = |label: &str| needs.unwrap().includes(&Label(label.into()));
    assert_eq!(["roster-1", "mark", "lock-log-1"].map(waits_for), [false, false, true]);
}

#[test]
fn b2_short_answers_keep_to_the_ration_with_their_headers() {
    let reach = Reach::founded(4);
    let (mut node, answer) = (start(&reach), Message::Only { yours_ms: 1, mine_ms: 1, settled: 0 });
    let turn = &mut Turn::new(reach.view().now, &reach.archive, &reach.known.rosters);
    (0..10_000).for_each(|_| node.serve(turn, witness(1).key(), &answer));
    let sent_bytes = turn.actions.len() * (answer.encode().len() + 66);
    assert!(sent_bytes.abs_diff(MAX_MESSAGE_BYTES) < MAX_MESSAGE_BYTES / 10, "{sent_bytes}");
}

#[test]
fn b1_a_witness_that_moves_is_dialled_where_the_roster_in_force_says() {
    let reach = Reach::founded(4);
    let (mut node, member) = (start(&reach), witness(1).key());
    let date = reach.view().epoch() + 100;
    let change = Change::Readdress { member, peer: "new:1".into(), http: "new:1".into() };
    let schedule = amend(&mut node.known.rosters, date, change).schedule;
    let addresses = [schedule.tick_ms(date) - 1, schedule.tick_ms(date)].map(|now_ms| {
        node.now_ms = now_ms;
        node.due_peers()[&member].member.peer.clone()
    });
    assert_eq!(addresses, ["host:1", "new:1"]);
}

#[test]
fn k4_a_node_with_a_pinned_key_and_no_word_of_its_founding_says_so() {
    let reach = Reach::founded(4);
    let mut node = start(&reach);
    let warns =
        |node: &Node| node.status().warnings.iter().any(|it| it.to_string().contains("is pinned"));
    assert!(!warns(&node));
    node.now_ms += 60_000;
    assert!(warns(&node));

    let head = log::Post::Head(Box::new(reach.known.log.head().unwrap().clone()));
    hear(&mut node, &reach, Message::Log(log::Message::Post(Box::new(head))));
    assert!(!warns(&node));
}

#[test]
fn c5_a_witness_does_not_vouch_for_an_epoch_that_it_fails_to_read_for_its_answer() {
    let mut reach = Reach::founded(4);
    let epoch = reach.first_epoch();
    let signed = Outcome::Signed { level_mm: 100, signature: reach.sign(b"") };
    reach.archive.outcomes.insert(epoch, signed);
    let found = Damage { outcomes: 1, before: epoch + 1 };
    let reads = [None, Some((epoch, Damage::default())), Some((epoch, found))];
    let vouches = reads.map(|unreadable| {
        let mut node = start(&reach);
        let head = log::Post::Head(Box::new(reach.known.log.head().unwrap().clone()));
        hear(&mut node, &reach, Message::Log(log::Message::Post(Box::new(head))));
        reach.archive.unreadable = unreadable;
        let hello = Hello { nonce: 1, recovery: 0, generation: 0, next_slot: 0, from_epoch: 0 };
        hear(&mut node, &reach, Message::Hello(hello)).iter().find_map(|it| match it {
            Action::Send { bytes, .. } => match Message::decode(bytes) {
                Ok(Message::Welcome(welcome)) => {
                    Some(!welcome.forgotten.has_any_of(Span::one(epoch)))
                }
                _ => None,
            },
            _ => None,
        })
    });
    assert_eq!(vouches, [Some(true), None, Some(false)]);
}
