//! Decoders that need no state. What one accepts must survive being written and read again.

use std::fmt::Debug;

use basin_api::client::EventParser;
use basin_api::wire::{
    ErrorJson, EventJson, OutcomeJson, PageJson, ProofJson, ReachJson, RosterJson, StatusJson,
    key_from_pem, key_to_pem,
};
use basin_node::Trace;
use basin_protocol::log::Post;
use basin_protocol::observer;
use basin_protocol::report::KeyReport;
use basin_protocol::roster::{Amendment, Rosters};
use basin_protocol::statement::{decode, encode};
use basin_protocol::wire::Message;
use basin_reading::{GroupKey, Outcome, ReachId, SignedPage};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::tape::STAGE;

pub fn wire(input: &[u8]) {
    if let Ok(message) = Message::decode(input) {
        assert_eq!(Message::decode(&message.encode()), Ok(message));
    }
}

fn rosters() -> Rosters {
    Rosters::new(STAGE.charter.clone(), 0)
}

const DECODERS: [fn(&[u8]); 6] = [
    |bytes| observer::key(&rosters(), bytes).iter().for_each(|it| assert_eq!(it.0, STAGE.key)),
    |bytes| _ = observer::missed(&rosters(), bytes),
    |bytes| drop(decode(bytes).map(|it: Amendment| rosters().add(&it, 0))),
    |bytes| GroupKey::from_spki(bytes).iter().for_each(|key| assert_eq!(key.to_spki(), bytes)),
    |bytes| drop(key_from_pem(&String::from_utf8_lossy(bytes)).as_ref().map(key_to_pem)),
    |bytes| {
        if let Ok(Ok(reach)) = str::from_utf8(bytes).map(str::parse::<ReachId>) {
            assert_eq!(reach.to_string().as_bytes(), bytes);
        }
    },
];

/// The proofs and rosters that a relay is given, and keys. The first byte picks the decoder.
pub fn values(input: &[u8]) {
    if let Some((pick, bytes)) = input.split_first() {
        DECODERS[usize::from(*pick) % DECODERS.len()](bytes);
    }
}

pub fn value_seeds() -> Vec<Vec<u8>> {
    let key = STAGE.key;
    let mut values = vec![key.to_spki().to_vec(), key_to_pem(&key).into(), b"r07".into()];
    for (label, value) in STAGE.tapes.iter().flat_map(|tape| &tape.disk.values) {
        match decode(value) {
            Ok(Post::Head(head)) => values.push(encode(&head)),
            _ if label.0.starts_with("post-") || label.is_secret() => {}
            _ => values.push(value.to_vec()),
        }
    }
    values.sort_by_key(Vec::len);
    values.dedup_by_key(|value| value.len());
    (0..DECODERS.len() as u8)
        .flat_map(|pick| values.iter().map(move |it| [&[pick], &it[..]].concat()))
        .collect()
}

/// What a relay, a dam or the command line is told over HTTP.
pub fn json(input: &[u8]) {
    if let Some(outcome) = read_json::<OutcomeJson>(input) {
        outcome.signed_reading().map(|signed| signed.reading.message());
    }
    if let Some(signed) = read_json::<PageJson>(input).map(SignedPage::from) {
        assert!(signed.verify(&STAGE.key).is_err() || signed == STAGE.page);
    }
    for entry in read_json::<Vec<ReachJson>>(input).unwrap_or_default() {
        let schedule = entry.schedule();
        assert!(schedule.tick_ms(entry.first_epoch) <= schedule.deadline_ms(entry.first_epoch));
        schedule.epoch_at(entry.phase_ms ^ entry.first_epoch);
    }
    read_json::<Vec<OutcomeJson>>(input);
    read_json::<ErrorJson>(input);
    read_json::<RosterJson>(input);
    read_json::<KeyReport>(input);
    serde_json::from_slice::<EventJson>(input).ok();
    serde_json::from_slice::<ProofJson>(input).ok();
    serde_json::from_slice::<StatusJson>(input).ok();
}

fn read_json<T: Debug + PartialEq + Serialize + DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let value = serde_json::from_slice(bytes).ok()?;
    assert_eq!(serde_json::from_slice::<T>(&to_json(&value)).ok().as_ref(), Some(&value));
    Some(value)
}

fn to_json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("the API's own types always make JSON")
}

pub fn json_seeds() -> Vec<Vec<u8>> {
    let (charter, public_key, page) = (&STAGE.charter, STAGE.key, &STAGE.page);
    let (reach, schedule) = (charter.reach, charter.schedule);
    let (first_epoch, signature) = (page.page.first_epoch, page.signature);
    let outcomes =
        [Some(Outcome::Signed { level_mm: 3412, signature }), Some(Outcome::Missed), None]
            .map(|outcome| OutcomeJson::new(reach, schedule, first_epoch, outcome));
    let (period_ms, phase_ms) = (schedule.period_ms, schedule.phase_ms);
    let status = r#"{"reach":"r01","caught_up":true,"stations_heard":4,"stations":4,
        "recent_epochs":9,"recent_missed":0,"recent_unknown":0,"latest":null,
        "warnings":["w"],"documents":{"d":[1]}}"#;
    let mut seeds = vec![
        to_json(&outcomes),
        to_json(&RosterJson::new(charter, first_epoch)),
        to_json(&PageJson::from(page.clone())),
        to_json(&KeyReport::default()),
        br#"{"proof":"AAAA"}"#.into(),
        to_json(&[ReachJson { reach, public_key, period_ms, phase_ms, first_epoch }]),
        to_json(&ErrorJson { error: "no".into(), code: Default::default() }),
        status.into(),
    ];
    seeds.extend(outcomes.iter().map(to_json));
    seeds
}

/// Server-sent events must be the same however the network splits them.
pub fn events(input: &[u8]) {
    let Some((chunk_bytes, text)) = input.split_first() else { return };
    let parse = |chunk_bytes: usize| {
        let (mut parser, mut events) = (EventParser::default(), Vec::new());
        for chunk in text.chunks(chunk_bytes.max(1)) {
            parser.feed(chunk);
            while let Some(event) = parser.take_event().ok()? {
                events.push(event);
            }
        }
        Some(events)
    };
    if let (Some(whole), Some(split)) = (parse(text.len()), parse((*chunk_bytes).into())) {
        assert_eq!(whole, split);
    }
}

pub fn event_seeds() -> Vec<Vec<u8>> {
    vec![b"\x03: hello\n\nid: 7\r\ndata: {}\ndata:b\r\n\r\nevent: roster\ndata: c\n\n".into()]
}

pub fn trace(input: &[u8]) {
    if let Ok(trace) = Trace::parse(input) {
        for offset_ms in [i64::MIN, -1, 0, 5000, i64::MAX] {
            trace.level_mm(offset_ms);
        }
    }
}

pub fn trace_seeds() -> Vec<Vec<u8>> {
    vec![b"seconds,level_mm\n0,3410\n5,-3412\r\n10,\n".into()]
}
