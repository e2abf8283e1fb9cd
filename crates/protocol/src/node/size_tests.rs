//! Every message fits (B2): in the largest reach that a charter allows, with the longest names, and with
//! everybody's signature wherever a liar can add one. Nothing here is checked, so no signature is genuine.

use basin_reading::{Grade, Member, Page, Score, Scorecard, Signature, SignedPage};

use super::tests::{hear, start, start_on};
use super::*;
use crate::agreement::{Begun, Bid, ClosedView, Grounded, Proposal, Report, SignedBid, Step};
use crate::board::MAX_NAMES;
use crate::consensus::{self, Backed, MAX_MOTIONS, Motion, Span, Value};
use crate::fixture::{PERIOD_MS, Reach, station};
use crate::history::{Outcomes, WINDOW_EPOCHS};
use crate::log::{Deed, Erasure, Place, Post, Record, Scores};
use crate::machine::{Label, Saved};
use crate::orders::List;
use crate::roster::{Basis, Change, MAX_STATIONS, MAX_WITNESSES, Outline, Seal, Warrant};
use crate::seats::Seat;
use crate::signing::Topic;
use crate::signing::{Attempt, Call};
use crate::statement::{Digest, Signatures, Signed};
use crate::verdict::Verdict;
use crate::wire::{Conflict, Hello, ShownPermit, ToStation, Welcome};

const BIG: u64 = u64::MAX;
/// No sharing is dropped to save room (K6). Pleas make so many in years, if nobody retires any.
const SHARINGS: usize = 800;

fn signature() -> Signature {
    Signature::from_bytes(&[0; 64])
}

fn signed<T>(statement: T) -> Signed<T> {
    Signed { statement, signature: signature() }
}

fn by_all(members: usize) -> Signatures {
    Signatures((0..members as Seat).map(|seat| (seat, signature())).collect())
}

fn backed<V>(slot: u64, value: V) -> Backed<V> {
    Backed { span: Span::one(slot), round: BIG, generation: 0, value, votes: by_all(MAX_WITNESSES) }
}

fn reports() -> Vec<(Seat, Report)> {
    let report = |seat| Report {
        scale: basin_reading::Scale { from_epoch: u64::MAX },
        level_mm: [-1 << 30, 1 << 30][usize::from(seat) % 2],
        signature: signature(),
    };
    (0..MAX_STATIONS as Seat).map(|seat| (seat, report(seat))).collect()
}

/// Data format 7's form is the larger.
fn grounded() -> Grounded {
    let (level_mm, prevotes) = (i32::MIN, by_all(MAX_WITNESSES));
    let reports = crate::agreement::Grounds::unaggregated(&reports());
    Grounded { proposal: Proposal { epoch: BIG, generation: BIG, level_mm, prevotes }, reports }
}

fn level(epoch: Epoch) -> Backed<Verdict> {
    backed(epoch, Verdict::Level(Box::new(grounded())))
}

fn longest_word() -> String {
    let is_allowed = |length: &usize| {
        Member { name: "a".repeat(*length), ..crate::fixture::member(station(0).key()) }
            .is_well_formed()
    };
    "a".repeat((1..).take_while(is_allowed).count())
}

/// Tables that take so many bytes, or a little more.
fn tables(bytes: usize) -> Change {
    let points = (i32::MIN..).map(|mm| (mm, mm)).take(crate::roster::Table::MAX_POINTS);
    let table = crate::roster::Table::try_from(Vec::from_iter(points)).ok();
    let count = bytes.div_ceil(32 + encode(&table).len());
    let tables = (0..).map(|it| (basin_reading::NodeKey([it; 32]), table.clone()));
    crate::roster::Calibration { tables: tables.take(count).collect(), ..Default::default() }.into()
}

fn amendments() -> Vec<Amendment> {
    let hash = Digest::default();
    let list = signed(Outline { number: BIG, steps: vec![hash; List::MAX_STEPS], rest: hash });
    let warrant = Box::new(Warrant { list, step: 0, conditions: hash });
    let seal = Seal { slot: BIG, round: BIG, record: hash, votes: by_all(MAX_WITNESSES) };
    let basis = Basis::Enacted(warrant, seal);
    let of = |bytes| Amendment {
        generation: BIG,
        from_epoch: BIG,
        change: tables(bytes),
        basis: basis.clone(),
    };
    let most = crate::roster::Calibration::MAX_BYTES;
    let batch = |first| super::rosters::one_batch([first, most, most].into_iter().map(of));
    (0..most).step_by(512).map(batch).max_by_key(|it| encode(it).len()).unwrap()
}

/// A page with every station's scores. The keys' tests show that no record of theirs is as long.
fn longest_record() -> (SignedPage, Backed<Record>) {
    let mut reach = Reach::founded(4);
    let (key, score) = (station(0).key(), Score { off_mm: u16::MAX, ..Score::default() });
    let stations = vec![Grade { name: longest_word(), key, score }; MAX_STATIONS];
    let page = reach.fill_page();
    let page = Page {
        missed: page.epochs().collect(),
        scorecard: Scorecard { opinions: 0, stations },
        ..page
    };
    let scores =
        Scores { author: key, last_epoch: BIG, generation: BIG, scores: vec![score; MAX_STATIONS] };
    let mut record =
        reach.head(Deed::Page(Box::new(page.clone()), vec![signed(scores); MAX_STATIONS])).value;
    let mut sharing = record.state.sharings[0];
    (sharing.id.slot, sharing.generation, sharing.made_ms) = (1 << 27, 1 << 13, 1 << 41);
    record.state.sharings = vec![sharing; SHARINGS];
    record.state.barred = (0..2 * MAX_STATIONS as u8).map(|seat| station(seat).key()).collect();
    (SignedPage { page, signature: signature() }, backed(BIG, record))
}

fn of_agreement() -> Vec<Message> {
    let (epoch, generation, authors) = (BIG, BIG, by_all(MAX_STATIONS).seats());
    let reports = vec![reports(); 2].concat();
    let bid = SignedBid {
        bid: Bid { epoch, turn: u8::MAX, author: 0, level_mm: i32::MIN },
        signatures: by_all(MAX_WITNESSES),
        views: vec![ClosedView { witness: 0, authors, signature: signature() }; MAX_WITNESSES],
        reports: reports.clone().into(),
    };
    let begun = Begun { reports: reports.clone(), words: by_all(MAX_STATIONS) };
    vec![
        Message::ToStation(ToStation::Proposal(Box::new(grounded()), None)),
        Message::ToStation(ToStation::Begun { epoch, generation, begun }),
        Message::ToStation(ToStation::Leftovers { epoch, generation, reports }),
        Message::ToWitness(ToWitness::Choosing { epoch, generation, step: Step::Bid(bid.into()) }),
    ]
}

/// With locks on so many slots, which for the log is one.
fn of_consensus<V: Value>(lock: &Backed<V>, slots: usize) -> [consensus::Message<V>; 3] {
    let motions = vec![Motion::Cited(lock.span, lock.clone()); slots];
    [
        consensus::Message::Locks(vec![lock.clone(); slots]),
        consensus::Message::Proposal(signed(consensus::Proposal {
            round: BIG,
            generation: BIG,
            motions,
        })),
        consensus::Message::Precommit(lock.clone(), signature()),
    ]
}

fn call() -> Message {
    let reach = Reach::founded(4);
    let share = &reach.holders[0].vault().shares().next().unwrap().share;
    let commitment =
        basin_threshold::Nonce::draw(share, &mut crate::fixture::entropy(0)).commitment();
    let attempt = crate::fixture::attempt(0..MAX_STATIONS as Seat, commitment);
    let call = Call {
        topic: Topic::Reading(BIG),
        sharing: BIG,
        attempt: Some(Attempt { number: u32::MAX, ..attempt }),
    };
    Message::ToStation(ToStation::Signing {
        permit: Some(ShownPermit::Whole(Box::new(level(BIG)))),
        call,
    })
}

/// The kinds that are left out hold no list, or less than one that is here. Dealings and plans are in
/// the keys' tests. A welcome or an answer is cut down to one epoch if it must be.
#[test]
fn b2_every_kind_of_message_fits_in_the_largest_reach_however_it_is_padded() {
    let (page, record) = longest_record();
    let outcomes = Outcomes {
        datum_from: Some((u64::MAX, u64::MAX)),
        signed: vec![(BIG, i32::MIN, signature())],
        settled: vec![level(BIG)],
        pages: vec![page],
    };
    let welcome = Welcome {
        amendments: amendments(),
        head: Some(record.clone()),
        outcomes: outcomes.clone(),
        epoch_locks: vec![level(BIG)],
        record_locks: vec![record.clone()],
        ..Welcome::default()
    };
    let name = (Place::Scores { last_epoch: BIG, author: station(0).key() }, Digest::default());
    let mut messages = vec![
        Message::Welcome(Box::new(welcome)),
        Message::History(history::Message::Answer(outcomes)),
        Message::Log(log::Message::Offer(vec![name; MAX_NAMES])),
        Message::Log(log::Message::Post(Box::new(Post::Head(Box::new(record.clone()))))),
        Message::Rosters(amendments()),
        Message::ToStation(ToStation::Conflict(Conflict::Paged(Box::new(record.clone())))),
        Message::Erasure(Erasure::Confirmed(
            record.value.state.sharings[0].keep(),
            by_all(MAX_STATIONS),
        )),
        call(),
    ];
    messages.extend(of_agreement());
    let on_epochs = of_consensus(&level(BIG), MAX_MOTIONS).map(ToWitness::Epochs);
    let on_records = of_consensus(&record, 1).map(|it| ToWitness::Records(Box::new(it)));
    messages.extend(on_epochs.into_iter().chain(on_records).map(Message::ToWitness));
    let sizes = Vec::from_iter(messages.iter().map(|it| it.encode().len()));
    assert!(sizes.iter().all(|bytes| *bytes <= MAX_MESSAGE_BYTES), "{sizes:?}");
}

/// Witness 0, with a padded lock on each epoch of one window, and a padded permit for each of the next.
fn after_an_outage() -> (Node, Reach, Epoch) {
    let mut reach = Reach::founded(4);
    let first = reach.first_epoch();
    let value = |(kind, epoch)| (Label(format!("{kind}-{epoch}")), encode(&level(epoch)).into());
    let kinds = ["lock-epochs", "permit"].into_iter().flat_map(|it| [it; WINDOW_EPOCHS as usize]);
    reach.now_ms += 2 * WINDOW_EPOCHS * PERIOD_MS;
    let mut node = start_on(&reach, Saved::from_iter(kinds.zip(first..).map(value)));
    std::mem::swap(&mut node.known.log, &mut reach.known.log);
    (node, reach, first)
}

/// Its answer to witness 1, whose ration is full again.
fn answer(node: &mut Node, reach: &mut Reach, question: Message) -> Message {
    reach.now_ms += PERIOD_MS;
    let sent = hear(node, reach, question).into_iter().find_map(|action| match action {
        Action::Send { bytes, .. } => Some(Message::decode(&bytes).unwrap()),
        _ => None,
    });
    let answer = sent.expect("there is no answer");
    assert!(answer.encode().len() <= MAX_MESSAGE_BYTES);
    answer
}

#[test]
fn b2_c5_a_witness_is_told_every_padded_lock_and_permit_in_messages_that_fit() {
    let (mut node, mut reach, first) = after_an_outage();
    let (mut told, mut next) = (Vec::new(), Some(0));
    while let Some(from_epoch) = next {
        let hello = Message::Hello(Hello {
            nonce: 1,
            recovery: 0,
            generation: 0,
            next_slot: 0,
            from_epoch,
        });
        let Message::Welcome(welcome) = answer(&mut node, &mut reach, hello) else { panic!() };
        told.extend(
            welcome.epoch_locks.iter().chain(&welcome.outcomes.settled).map(|it| it.span.first),
        );
        next = welcome.more_from;
    }
    assert_eq!(told, Vec::from_iter(first..first + 2 * WINDOW_EPOCHS));
}

#[test]
fn b2_h1_an_answer_has_the_newest_padded_permits_that_fit() {
    let (mut node, mut reach, first) = after_an_outage();
    let span = Span { first: first + WINDOW_EPOCHS, last: first + 2 * WINDOW_EPOCHS - 1 };
    let answer = answer(&mut node, &mut reach, Message::History(history::Message::Fetch(span)));
    let Message::History(history::Message::Answer(outcomes)) = answer else { panic!() };
    assert_eq!(outcomes.settled.last(), Some(&level(span.last)));
}

#[test]
fn b2_a_message_that_is_too_long_raises_the_alarm() {
    let reach = Reach::founded(4);
    let turn = &mut Turn::new(reach.view().now, &reach.archive, &reach.known.rosters);
    let message = Message::Rosters(vec![amendments(); 10].concat());
    turn.send(vec![station(0).key()], &message);
    start(&reach).serve(turn, station(0).key(), &message);
    assert!(matches!(
        turn.actions[..],
        [Action::Notice(Severity::Alarm, _), Action::Notice(Severity::Alarm, _)]
    ));
}
