//! The JSON of the HTTP API, for its servers and its clients. Parsing verifies nothing.

use std::collections::BTreeMap;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use basin_reading::{
    Epoch, Grade, GroupKey, Member, NodeKey, Outcome, ReachId, Reading, Roster, Schedule, Score,
    Scorecard, Signature, SignedReading, SignedRoster, SignedScorecard,
};
use serde::{Deserialize, Serialize};

/// The most outcomes in one answer.
pub const MAX_EPOCHS_PER_ANSWER: u64 = 1000;

/// `#[serde(with = "text")]` writes reaches by name, group keys and signatures in base64, and
/// identity keys and digests in hex.
pub mod text {
    use serde::de::Error;
    use serde::{Deserializer, Serializer};

    use super::*;

    pub trait Text: Sized {
        const EXPECTED: &str;
        fn to_text(&self) -> String;
        fn from_text(text: &str) -> Option<Self>;
    }

    pub fn serialize<T: Text, S: Serializer>(value: &T, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_str(&value.to_text())
    }

    pub fn deserialize<'de, T: Text, D: Deserializer<'de>>(from: D) -> Result<T, D::Error> {
        T::from_text(&String::deserialize(from)?)
            .ok_or_else(|| D::Error::custom(format!("expected {}", T::EXPECTED)))
    }

    impl Text for ReachId {
        const EXPECTED: &str = "a reach named like r07";
        fn to_text(&self) -> String {
            self.to_string()
        }
        fn from_text(text: &str) -> Option<Self> {
            text.parse().ok()
        }
    }

    impl Text for GroupKey {
        const EXPECTED: &str = "an Ed25519 public key: 32 bytes in base64";
        fn to_text(&self) -> String {
            BASE64.encode(self.to_bytes())
        }
        fn from_text(text: &str) -> Option<Self> {
            Self::from_bytes(&BASE64.decode(text).ok()?.try_into().ok()?).ok()
        }
    }

    impl Text for Signature {
        const EXPECTED: &str = "a signature: 64 bytes in base64";
        fn to_text(&self) -> String {
            BASE64.encode(self.to_bytes())
        }
        fn from_text(text: &str) -> Option<Self> {
            Some(Self::from_bytes(&BASE64.decode(text).ok()?.try_into().ok()?))
        }
    }

    impl Text for [u8; 32] {
        const EXPECTED: &str = "32 bytes in hex";
        fn to_text(&self) -> String {
            hex::encode(self)
        }
        fn from_text(text: &str) -> Option<Self> {
            hex::decode(text).ok()?.try_into().ok()
        }
    }

    impl Text for NodeKey {
        const EXPECTED: &str = "an identity key: 32 bytes in hex";
        fn to_text(&self) -> String {
            self.0.to_text()
        }
        fn from_text(text: &str) -> Option<Self> {
            Text::from_text(text).map(Self)
        }
    }
}

/// The key as SubjectPublicKeyInfo in PEM, which `openssl` reads.
pub fn key_to_pem(key: &GroupKey) -> String {
    format!("{PEM_BEGIN}\n{}\n{PEM_END}\n", BASE64.encode(key.to_spki()))
}

pub fn key_from_pem(pem: &str) -> Option<GroupKey> {
    let body = pem.trim().strip_prefix(PEM_BEGIN)?.strip_suffix(PEM_END)?;
    GroupKey::from_spki(&BASE64.decode(body.trim()).ok()?).ok()
}

const PEM_BEGIN: &str = "-----BEGIN PUBLIC KEY-----";
const PEM_END: &str = "-----END PUBLIC KEY-----";

/// An entry of `/v1/reaches`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReachJson {
    #[serde(with = "text")]
    pub reach: ReachId,
    #[serde(with = "text")]
    pub public_key: GroupKey,
    pub period_ms: u64,
    pub phase_ms: u64,
    pub first_epoch: Epoch,
}

impl ReachJson {
    pub fn schedule(&self) -> Schedule {
        Schedule { period_ms: self.period_ms, phase_ms: self.phase_ms }
    }
}

/// What a server says of one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutcomeJson {
    #[serde(with = "text")]
    pub reach: ReachId,
    pub epoch: Epoch,
    pub time_ms: u64,
    #[serde(flatten)]
    pub verdict: Verdict,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "status", rename_all = "lowercase")]
pub enum Verdict {
    Signed {
        level_mm: i32,
        #[serde(with = "text")]
        signature: Signature,
    },
    Missed,
    Unknown,
}

impl OutcomeJson {
    pub fn new(reach: ReachId, schedule: Schedule, epoch: Epoch, outcome: Option<Outcome>) -> Self {
        let verdict = match outcome {
            Some(Outcome::Signed { level_mm, signature }) => {
                Verdict::Signed { level_mm, signature }
            }
            Some(Outcome::Missed) => Verdict::Missed,
            None => Verdict::Unknown,
        };
        Self { reach, epoch, time_ms: schedule.tick_ms(epoch), verdict }
    }

    /// The reading that this claims to be, for the caller to verify.
    pub fn signed_reading(&self) -> Option<SignedReading> {
        let Self { reach, epoch, time_ms, verdict } = *self;
        let Verdict::Signed { level_mm, signature } = verdict else { return None };
        Some(SignedReading { reading: Reading { reach, epoch, time_ms, level_mm }, signature })
    }
}

impl From<SignedReading> for OutcomeJson {
    fn from(SignedReading { reading, signature }: SignedReading) -> Self {
        let Reading { reach, epoch, time_ms, level_mm } = reading;
        Self { reach, epoch, time_ms, verdict: Verdict::Signed { level_mm, signature } }
    }
}

/// A station or witness as it is written in JSON and in configuration files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberText {
    pub name: String,
    #[serde(with = "text")]
    pub key: NodeKey,
    pub peer: String,
    pub http: String,
}

impl From<Member> for MemberText {
    fn from(Member { name, key, peer, http }: Member) -> Self {
        Self { name, key, peer, http }
    }
}

impl From<MemberText> for Member {
    fn from(MemberText { name, key, peer, http }: MemberText) -> Self {
        Self { name, key, peer, http }
    }
}

/// A roster: its stations' names, and all that is needed to check its signature.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RosterJson {
    pub generation: u64,
    pub from_epoch: Epoch,
    pub stations: Vec<String>,
    #[serde(with = "text")]
    pub reach: ReachId,
    pub first_epoch: Epoch,
    pub station_members: Vec<MemberText>,
    pub witness_members: Vec<MemberText>,
    #[serde(with = "text")]
    pub sharing_digest: [u8; 32],
    #[serde(with = "text")]
    pub signature: Signature,
}

impl From<SignedRoster> for RosterJson {
    fn from(SignedRoster { roster, signature }: SignedRoster) -> Self {
        Self {
            generation: roster.generation,
            from_epoch: roster.from_epoch,
            stations: roster.stations.iter().map(|station| station.name.clone()).collect(),
            reach: roster.reach,
            first_epoch: roster.first_epoch,
            station_members: roster.stations.into_iter().map(Into::into).collect(),
            witness_members: roster.witnesses.into_iter().map(Into::into).collect(),
            sharing_digest: roster.sharing_digest,
            signature,
        }
    }
}

impl From<RosterJson> for SignedRoster {
    fn from(json: RosterJson) -> Self {
        let roster = Roster {
            reach: json.reach,
            generation: json.generation,
            first_epoch: json.first_epoch,
            from_epoch: json.from_epoch,
            stations: json.station_members.into_iter().map(Into::into).collect(),
            witnesses: json.witness_members.into_iter().map(Into::into).collect(),
            sharing_digest: json.sharing_digest,
        };
        Self { roster, signature: json.signature }
    }
}

/// `/v1/reaches/{reach}/scorecard`, with all that is needed to check its signature.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScorecardJson {
    #[serde(with = "text")]
    pub reach: ReachId,
    pub epoch: Epoch,
    pub stations: Vec<GradeJson>,
    #[serde(with = "text")]
    pub signature: Signature,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GradeJson {
    pub name: String,
    #[serde(with = "text")]
    pub key: NodeKey,
    /// Follows from the score, and is worked out again by whoever parses this.
    pub verdict: String,
    #[serde(flatten)]
    pub score: Score,
}

impl From<SignedScorecard> for ScorecardJson {
    fn from(SignedScorecard { scorecard, signature }: SignedScorecard) -> Self {
        let Scorecard { reach, epoch, stations } = scorecard;
        let grade = |Grade { name, key, score }| GradeJson {
            name,
            key,
            verdict: score.verdict().into(),
            score,
        };
        Self { reach, epoch, stations: stations.into_iter().map(grade).collect(), signature }
    }
}

impl From<ScorecardJson> for SignedScorecard {
    fn from(ScorecardJson { reach, epoch, stations, signature }: ScorecardJson) -> Self {
        let grade = |GradeJson { name, key, score, .. }| Grade { name, key, score };
        let stations = stations.into_iter().map(grade).collect();
        Self { scorecard: Scorecard { reach, epoch, stations }, signature }
    }
}

/// `/v1/reaches/{reach}/status`: one server's own, unsigned, view of a reach.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatusJson {
    #[serde(with = "text")]
    pub reach: ReachId,
    pub caught_up: bool,
    /// A station counts the reports of the last epoch; a relay, the stations that it can hear.
    pub stations_heard: usize,
    /// The size of the roster in force, or 0 without one.
    pub stations: usize,
    /// How many of the newest epochs were counted for the next two fields: an hour's at most.
    pub recent_epochs: usize,
    pub recent_missed: usize,
    pub recent_unknown: usize,
    pub latest: Option<OutcomeJson>,
    pub warnings: Vec<String>,
    pub documents: BTreeMap<String, serde_json::Value>,
}

/// The body of every refusal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErrorJson {
    pub error: String,
}
