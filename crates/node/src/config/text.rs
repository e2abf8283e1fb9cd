//! How keys, reaches and tolerances are spelled in configuration files, for `#[serde(with = "…")]`.

use basin_protocol::identity::{Identity, verify};
use basin_reading::{NodeKey, ReachId, Signature};
use hex::FromHex;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serializer};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadNodeKey {
    #[error("a node's key is 64 hexadecimal digits")]
    Spelling,
    #[error("nothing shows that anybody holds this key: give all that `basin keygen` printed")]
    Unproved,
}

/// What a key signs to show that somebody holds it. Nothing else that it signs begins so.
const HELD: &[u8] = b"basin key is held v1\n";

/// The inverse of a [`NodeKey`]'s `Display`, or of [`proved_key`].
pub fn parse_node_key(text: &str) -> Result<NodeKey, BadNodeKey> {
    if text.contains('.') {
        return parse_proved_key(text);
    }
    FromHex::from_hex(text).map(NodeKey).map_err(|_| BadNodeKey::Spelling)
}

/// The public key, a dot, and its signature. No slip in copying that gives another key.
pub fn proved_key(identity: &Identity) -> String {
    format!("{}.{}", identity.key(), hex::encode(identity.sign(HELD).to_bytes()))
}

pub fn parse_proved_key(text: &str) -> Result<NodeKey, BadNodeKey> {
    let proved = text.split_once('.').and_then(|(key, signature)| {
        let key = NodeKey(FromHex::from_hex(key).ok()?);
        let signature = Signature::from_bytes(&FromHex::from_hex(signature).ok()?);
        verify(&key, HELD, &signature).then_some(key)
    });
    proved.ok_or(BadNodeKey::Unproved)
}

pub mod node_key {
    use super::*;

    pub fn serialize<S: Serializer>(key: &NodeKey, out: S) -> Result<S::Ok, S::Error> {
        out.collect_str(key)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<NodeKey, D::Error> {
        parse_node_key(&String::deserialize(input)?).map_err(D::Error::custom)
    }
}

pub mod reaches {
    use super::*;

    pub fn serialize<S: Serializer>(reaches: &[ReachId], out: S) -> Result<S::Ok, S::Error> {
        out.collect_seq(reaches.iter().map(ToString::to_string))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<ReachId>, D::Error> {
        let names = Vec::<String>::deserialize(input)?;
        names.iter().map(|it| it.parse().map_err(D::Error::custom)).collect()
    }
}

pub mod reach {
    use super::*;

    pub fn serialize<S: Serializer>(reach: &ReachId, out: S) -> Result<S::Ok, S::Error> {
        out.collect_str(reach)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<ReachId, D::Error> {
        String::deserialize(input)?.parse().map_err(D::Error::custom)
    }
}

/// Millimetres, or `"off"`.
pub mod tolerance {
    use super::*;

    const OFF: &str = "off";

    pub fn serialize<S: Serializer>(tolerance_mm: &Option<u32>, out: S) -> Result<S::Ok, S::Error> {
        match tolerance_mm {
            Some(tolerance_mm) => out.serialize_u32(*tolerance_mm),
            None => out.serialize_str(OFF),
        }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Option<u32>, D::Error> {
        #[derive(Deserialize)]
        #[serde(untagged)]
        enum Spelled {
            Millimetres(u32),
            Word(String),
        }
        match Spelled::deserialize(input) {
            Ok(Spelled::Millimetres(tolerance_mm)) => Ok(Some(tolerance_mm)),
            Ok(Spelled::Word(word)) if word == OFF => Ok(None),
            _ => Err(D::Error::custom("`tolerance_mm` is a number of millimetres, or \"off\"")),
        }
    }
}
