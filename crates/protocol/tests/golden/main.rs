//! Bytes that releases have written. Lines are added to these files, and never changed.
//! A message's line goes only when no build speaks its version any more.
#![cfg(test)]

use std::collections::{BTreeMap, BTreeSet};
use std::{env, fs};

use basin_protocol::log::Post;
use basin_protocol::machine::{Label, Saved};
use basin_protocol::roster::Amendment;
use basin_protocol::saved::{KINDS, check, kind_of};
use basin_protocol::statement::{decode, encode};
use basin_protocol::wire::{Message, VERSIONS};
use rand_chacha::ChaCha20Rng;
use rand_core::{RngCore, SeedableRng};

/// Each line has a version, a name and the bytes in hexadecimal.
fn samples(text: &str) -> impl Iterator<Item = (&str, &str, Vec<u8>)> {
    text.lines().map(|line| match Vec::from_iter(line.split(' '))[..] {
        [version, name, bytes] => (version, name, hex::decode(bytes).unwrap()),
        _ => panic!("{line}"),
    })
}

fn saved_values() -> impl Iterator<Item = (&'static str, Label, Vec<u8>)> {
    samples(include_str!("saved.txt")).map(|(format, name, it)| (format, Label(name.into()), it))
}

fn disk(label: &Label, bytes: &[u8]) -> Saved {
    [(label.clone(), bytes.to_vec().into())].into()
}

#[test]
fn what_any_format_has_saved_is_read() {
    for (format, label, bytes) in saved_values() {
        assert!(check(&disk(&label, &bytes)).is_ok(), "{label:?} of {format}");
    }
}

#[test]
fn every_kind_of_saved_value_has_a_sample() {
    let sampled = saved_values().filter_map(|(_, label, _)| Some(kind_of(&label)?.0));
    assert_eq!(BTreeSet::from_iter(sampled), KINDS.iter().map(|(name, _)| *name).collect());
}

#[test]
fn a_saved_value_that_does_not_decode_is_refused_by_name() {
    for (_, label, bytes) in saved_values().filter(|(_, label, _)| kind_of(label).is_some()) {
        let longer = [&bytes[..], &[0xff; 40]].concat();
        let refusal = check(&disk(&label, &longer)).expect_err(&label.0);
        assert!(refusal.to_string().contains(&label.0));
    }
}

/// Digests and signatures are over the encoding, so a value must also be written as it was read.
#[test]
fn saved_records_and_rosters_keep_their_digests() {
    for (format, label, bytes) in saved_values() {
        let written = match label.0.as_str() {
            "post-0" => encode(&decode::<Post>(&bytes).unwrap()),
            "roster-0" => encode(&decode::<Amendment>(&bytes).unwrap()),
            _ => continue,
        };
        assert_eq!(written, bytes, "{label:?} of {format}");
    }
}

/// A message's outline: the names of its first types and fields, in order.
fn outline(message: &Message) -> String {
    let text = format!("{message:?}");
    let words = text.split(|it: char| !it.is_alphanumeric() && it != '_');
    let names = words.filter(|it| !it.chars().all(|it| it.is_ascii_hexdigit()));
    Vec::from_iter(names.take(12)).join(".")
}

#[test]
fn the_messages_of_each_spoken_version_are_read_and_written_as_they_were() {
    let mut versions = BTreeSet::new();
    for (version, name, bytes) in samples(include_str!("messages.txt")) {
        let message = Message::decode(&bytes).expect(name);
        assert_eq!((outline(&message).as_str(), &message.encode()[..]), (name, &bytes[..]));
        versions.insert(version.to_owned());
    }
    assert_eq!(versions, (VERSIONS.0..=VERSIONS.1).map(|it| format!("wire-{it}")).collect());
}

/// The names of a message's variant, and of the variant or type inside it.
fn kind(outline: &str) -> String {
    Vec::from_iter(outline.split('.').take(2)).join(".")
}

/// A message of each kind, as random small bytes decode. The recorded reaches do not send them all.
fn invented() -> BTreeMap<String, Message> {
    let mut rng = ChaCha20Rng::seed_from_u64(0);
    let mut found = BTreeMap::new();
    for tags in (0..32 * 32 * 16).map(|it: u32| [(it % 32) as u8, (it / 32 % 32) as u8]) {
        let rest = (0..1500).map(|_| [0, 0, 1, 2][rng.next_u32() as usize % 4]);
        let bytes = Vec::from_iter(tags.into_iter().chain(rest));
        if let Ok((message, _)) = postcard::take_from_bytes::<Message>(&bytes) {
            found.entry(kind(&outline(&message))).or_insert(message);
        }
    }
    found
}

#[test]
fn every_kind_of_message_has_a_sample() {
    let sampled = BTreeSet::from_iter(samples(include_str!("messages.txt")).map(|it| kind(it.1)));
    let lacking = invented().into_iter().filter(|(kind, _)| !sampled.contains(kind));
    let lines = String::from_iter(lacking.map(|(_, message)| line(&message)));
    assert!(lines.is_empty(), "add to messages.txt:\n{lines}");
}

fn line(message: &Message) -> String {
    format!("wire-{} {} {}\n", VERSIONS.1, outline(message), hex::encode(message.encode()))
}

#[test]
#[ignore = "rewrites messages.txt, for scripts/golden-messages"]
fn renew_the_messages() {
    let seeds = fs::read_dir(env::var("WIRE_SEEDS").unwrap()).unwrap();
    let mut seeds = Vec::from_iter(seeds.map(|it| fs::read(it.unwrap().path()).unwrap()));
    seeds.sort_by_key(|bytes| (bytes.len(), bytes.clone()));
    let recorded = seeds.iter().rev().filter_map(|it| Message::decode(it).ok());
    let all = invented().into_values().chain(recorded);
    let shortest = BTreeMap::from_iter(all.map(|it| (outline(&it), it)));
    assert!(!seeds.is_empty());
    fs::write("tests/golden/messages.txt", String::from_iter(shortest.values().map(line))).unwrap();
}
