//! Decoders that need no state. What one accepts must survive being written and read again.

use std::fmt::Debug;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arbitrary::Unstructured;
use basin_archive::wire::{
    ErrorJson, OutcomeJson, ReachJson, RosterJson, ScorecardJson, StatusJson,
};
use basin_archive::wire::{key_from_pem, key_to_pem};
use basin_archive::{Attestation, SignedAttestation};
use basin_node::Trace;
use basin_node::transport::{Parity, Settings, Transport, rebuild};
use basin_protocol::ceremony::{Appraisal, Complaints, Deal, Hello};
use basin_protocol::generation::SignedGeneration;
use basin_protocol::keeper::{SignedOrder, Vault};
use basin_protocol::motion::{PermitProof, Resolution};
use basin_protocol::statement::{decode, encode};
use basin_protocol::wire::{Mask, Message, Window};
use basin_protocol::{Lane, keeper};
use basin_reading::{GroupKey, Outcome, ReachId, Score, SignedRoster, SignedScorecard};
use basin_relay::client::EventParser;
use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::tape::{self, STAGES};

/// No tape has a trial at which a permit is shown.
pub fn wire_seeds() -> Vec<Vec<u8>> {
    let mut seeds = tape::messages();
    let exhibit = seeds.iter().find_map(|bytes| match Message::decode(bytes) {
        Ok(Message::Permit(permit)) => {
            Some(Message::Exhibit { chain: permit.resolution.decides.clone(), permit })
        }
        _ => None,
    });
    seeds.extend(exhibit.map(|exhibit| exhibit.encode().to_vec()));
    seeds
}

pub fn wire(input: &[u8]) {
    if let Ok(message) = Message::decode(input) {
        let bytes = message.encode();
        assert_eq!(Message::decode(&bytes).map(|again| again.encode()), Ok(bytes));
    }
}

const DECODERS: [fn(&[u8]); 15] = [
    postcard::<SignedGeneration>,
    postcard::<PermitProof>,
    postcard::<Resolution>,
    postcard::<Hello>,
    postcard::<Deal>,
    postcard::<Complaints>,
    postcard::<Appraisal>,
    postcard::<keeper::Note>,
    postcard::<(Window, Mask)>,
    postcard::<SignedScorecard>,
    |bytes| drop(Vault::decode(bytes)),
    |bytes| drop(SignedOrder::from_bytes(bytes).map(|it| it.order.change.to_string())),
    |bytes| GroupKey::from_spki(bytes).iter().for_each(|key| assert_eq!(key.to_spki(), bytes)),
    |bytes| drop(key_from_pem(&String::from_utf8_lossy(bytes)).as_ref().map(key_to_pem)),
    |bytes| {
        if let Ok(Ok(reach)) = str::from_utf8(bytes).map(str::parse::<ReachId>) {
            assert_eq!(reach.to_string().as_bytes(), bytes);
        }
    },
];

/// What is saved, what ceremonies say, orders, and keys. The first byte picks the decoder.
pub fn values(input: &[u8]) {
    if let Some((pick, bytes)) = input.split_first() {
        DECODERS[usize::from(*pick) % DECODERS.len()](bytes);
    }
}

fn postcard<T: Serialize + DeserializeOwned>(bytes: &[u8]) {
    if let Some(bytes) = decode::<T>(bytes).map(|value| encode(&value)) {
        assert_eq!(decode::<T>(&bytes).map(|again| encode(&again)), Some(bytes));
    }
}

pub fn value_seeds() -> Vec<Vec<u8>> {
    let (key, _) = tape::key_and_roster();
    let mut values = vec![key.to_spki().to_vec(), key_to_pem(&key).into(), b"r07".into()];
    for tape in STAGES.iter().flat_map(|stage| stage.stations.iter().chain(&stage.witnesses)) {
        values.extend(tape.disk.values.values().map(|value| value.to_vec()));
    }
    for message in tape::messages().iter().filter_map(|bytes| Message::decode(bytes).ok()) {
        match message {
            Message::Permit(proof) => values.extend([encode(&proof), encode(&proof.resolution)]),
            Message::Keeper(keeper::Message::Order(order)) => values.push(order.to_bytes()),
            Message::Keeper(keeper::Message::Ceremony(message)) => {
                if let basin_protocol::ceremony::Speech::Direct(value) = message.speech {
                    values.push(value);
                }
            }
            _ => {}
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
    if let Some(roster) = read_json::<RosterJson>(input) {
        SignedRoster::from(roster).roster.message();
    }
    if let Some(signed) = read_json::<SignedAttestation>(input) {
        signed.attestation.to_string();
    }
    for entry in read_json::<Vec<ReachJson>>(input).unwrap_or_default() {
        let schedule = entry.schedule();
        assert!(schedule.tick_ms(entry.first_epoch) <= schedule.deadline_ms(entry.first_epoch));
        schedule.epoch_at(entry.phase_ms ^ entry.first_epoch);
    }
    read_json::<Vec<OutcomeJson>>(input);
    read_json::<ErrorJson>(input);
    read_json::<ScorecardJson>(input).map(SignedScorecard::from).map(ScorecardJson::from);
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
    let ((public_key, signed), schedule) = (tape::key_and_roster(), STAGES[0].charter.schedule);
    let (reach, first_epoch, signature) =
        (signed.roster.reach, signed.roster.first_epoch, signed.signature);
    let outcomes =
        [Some(Outcome::Signed { level_mm: 3412, signature }), Some(Outcome::Missed), None]
            .map(|outcome| OutcomeJson::new(reach, schedule, first_epoch, outcome));
    let (period_ms, phase_ms) = (schedule.period_ms, schedule.phase_ms);
    let (missed, closed) = (vec![1..=2], vec![3..=9]);
    let attestation = Attestation { reach, public_key, generation: 1, missed, closed };
    let status = r#"{"reach":"r01","caught_up":true,"stations_heard":4,"stations":4,
        "recent_epochs":9,"recent_missed":0,"recent_unknown":0,"latest":null,
        "warnings":["w"],"documents":{"d":[1]}}"#;
    let (key, nothing) = ("00".repeat(32), "A".repeat(86));
    let score = serde_json::to_string(&Score::default()).unwrap_or_default();
    let scorecard = format!(
        r#"{{"reach":"r01","epoch":1,"signature":"{nothing}==",
        "stations":[{{"name":"a","key":"{key}","verdict":"",{}]}}"#,
        score.trim_start_matches('{')
    );
    let mut seeds = vec![
        to_json(&outcomes),
        to_json(&RosterJson::from(signed)),
        to_json(&SignedAttestation { attestation, signature }),
        to_json(&[ReachJson { reach, public_key, period_ms, phase_ms, first_epoch }]),
        to_json(&ErrorJson { error: "no".into() }),
        status.into(),
        scorecard.into(),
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
    if let Ok(trace) = Trace::parse(&String::from_utf8_lossy(input)) {
        for offset_ms in [i64::MIN, -1, 0, 5000, i64::MAX] {
            trace.level_mm(offset_ms);
        }
    }
}

pub fn trace_seeds() -> Vec<Vec<u8>> {
    vec![b"seconds,level_mm\n0,3410\n5,-3412\r\n10,\n".into()]
}

/// UDP from a peer's address by one who lacks its key, or (if the first byte is odd) the repair
/// packets of a peer who has it. The former must never deliver a message.
pub fn packets(input: &[u8]) {
    match input.split_first() {
        Some((pick, rest)) if pick % 2 == 1 => drop(repairs(Unstructured::new(rest))),
        Some((_, packet)) => {
            let (mut transport, now) = transport(0, 1);
            transport.receive(([127, 0, 0, 1], 1).into(), packet, now);
            transport.flush(now);
            assert!(
                transport.take(Lane::Urgent, now).or(transport.take(Lane::Bulk, now)).is_none()
            );
        }
        None => {}
    }
}

fn repairs(mut input: Unstructured) -> arbitrary::Result<()> {
    let (partial, datagrams): (&[u8], [&[u8]; 2]) = input.arbitrary()?;
    let parities = datagrams.map(Bytes::copy_from_slice).into_iter().filter_map(Parity::decode);
    let lost = input.choose_index(partial.len() + 1)?;
    let known = [0..lost / 2, lost..partial.len()];
    rebuild(partial, &known, &parities.collect::<Vec<_>>());
    Ok(())
}

pub fn transport(me: usize, peer: usize) -> (Transport, Instant) {
    let (stage, now) = (&STAGES[0], Instant::now());
    let (period, delta) = (Duration::from_secs(5), Duration::from_millis(150));
    let settings = Settings { period, delta, uplink_kbit_s: 5000, repairs: 2 };
    let mut transport = Transport::new(Arc::clone(&stage.identities[me]), settings, now);
    let peer = &stage.charter.founders[peer..=peer];
    transport.set_peers(stage.charter.reach, peer, now);
    transport.locate(&[(peer[0].peer.clone(), ([127, 0, 0, 1], 1).into())].into());
    transport.flush(now);
    (transport, now)
}

/// The packets of a real handshake, in both directions.
pub fn packet_seeds() -> Vec<Vec<u8>> {
    let mut ends = [transport(0, 1), transport(1, 0)];
    let mut seeds = vec![b"\x01abcdefgh\x00\x08wxyz\x00\x08vwxyz\x07\x06\x04".to_vec()];
    for turn in 0..8 {
        let mut packets = Vec::new();
        let (sender, now) = &mut ends[turn % 2];
        sender.flush(*now);
        sender.emit(|_, packet| packets.push([&[0], packet].concat()));
        let (receiver, now) = &mut ends[1 - turn % 2];
        for packet in &packets {
            receiver.receive(([127, 0, 0, 1], 1).into(), &packet[1..], *now);
        }
        seeds.extend(packets);
    }
    seeds
}
