//! The JSON of the HTTP API, for its servers and its clients. Parsing verifies nothing.

mod challenge;
mod datum;
mod handover;
mod reports;
mod voucher;

use std::collections::BTreeMap;
use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use basin_reading::warning::Code;
use basin_reading::{
    Datum, Degrees, Epoch, Grade, GroupKey, Member, NodeKey, Nonce, Outcome, Page, Present,
    ReachId, Reading, Roster, Scale, Schedule, Score, Scorecard, Signature, SignedPage,
    SignedPresent, SignedReading,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::challenge::ChallengeJson;
pub use self::datum::DatumName;
pub use self::handover::{
    Copied, EDITION_HEADER, LateCursor, LateReportsJson, NoticeJson, NoticesJson, RELAYS_HEADER,
    ReceiptJson,
};
pub use self::reports::{
    BadReport, MAX_REPORT_EPOCHS_PER_ANSWER, ReportEventJson, ReportJson, ReportedJson,
    ReportsJson, WITH_REPORTS,
};
pub use self::voucher::{RosterTextJson, VoucherJson, VoucherWithRosterJson};

/// The most outcomes in one answer.
pub const MAX_EPOCHS_PER_ANSWER: u64 = 1000;
/// The most pages in one answer. They cover any [`MAX_EPOCHS_PER_ANSWER`] consecutive epochs.
pub const MAX_PAGES_PER_ANSWER: u64 = 15;
/// The most amendments, or proofs of missed runs, in one answer.
pub const MAX_PROOFS_PER_ANSWER: usize = 64;

/// `#[serde(with = "text")]` writes reaches by name, group keys, signatures and proofs in base64,
/// and identity keys and digests in hex.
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

    impl Text for Bytes {
        const EXPECTED: &str = "base64";
        fn to_text(&self) -> String {
            BASE64.encode(self)
        }
        fn from_text(text: &str) -> Option<Self> {
            BASE64.decode(text).ok().map(Self::from)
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

    impl Text for Nonce {
        const EXPECTED: &str = "a nonce: 32 random bytes in hex";
        fn to_text(&self) -> String {
            self.0.to_text()
        }
        fn from_text(text: &str) -> Option<Self> {
            Text::from_text(text).map(Self)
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
    /// The epoch is `unknown`, but closed, so a client need not wait for it. An outcome may still replace it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub undecided: bool,
    /// A relay's word for how far the level can be from the honest range. The epoch's reports prove it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bound_mm: Option<u32>,
    /// What a signed level is measured from, by the server's rosters. The signature does not cover it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub datum: Option<DatumName>,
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

impl Verdict {
    /// As JSON and CSV spell it.
    pub fn status(self) -> &'static str {
        match self {
            Self::Signed { .. } => "signed",
            Self::Missed => "missed",
            Self::Unknown => "unknown",
        }
    }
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
        Self {
            reach,
            epoch,
            time_ms: schedule.tick_ms(epoch),
            verdict,
            undecided: false,
            bound_mm: None,
            datum: None,
        }
    }

    /// The reading that this claims to be, for the caller to verify.
    pub fn signed_reading(&self) -> Option<SignedReading> {
        let Self { reach, epoch, time_ms, verdict, .. } = *self;
        let Verdict::Signed { level_mm, signature } = verdict else { return None };
        Some(SignedReading { reading: Reading { reach, epoch, time_ms, level_mm }, signature })
    }
}

impl From<SignedReading> for OutcomeJson {
    fn from(SignedReading { reading, signature }: SignedReading) -> Self {
        let Reading { reach, epoch, time_ms, level_mm } = reading;
        Self {
            reach,
            epoch,
            time_ms,
            verdict: Verdict::Signed { level_mm, signature },
            undecided: false,
            bound_mm: None,
            datum: None,
        }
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

/// `/v1/reaches/{reach}/roster`: one server's word. What proves it is the chain of amendments.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RosterJson {
    pub generation: u64,
    /// Never before `first_epoch`, though the charter is dated 0.
    pub from_epoch: Epoch,
    pub stations: Vec<String>,
    #[serde(with = "text")]
    pub reach: ReachId,
    pub first_epoch: Epoch,
    pub station_members: Vec<MemberText>,
    /// Seats that no station fills. They count towards every threshold.
    #[serde(default)]
    pub vacant_seats: usize,
    pub witness_members: Vec<MemberText>,
    pub delta_ms: u64,
    pub tolerance_mm: Option<u32>,
    #[serde(with = "text")]
    pub authority: NodeKey,
    pub datum: Option<Datum>,
    /// Of the reference section.
    pub position: Option<Degrees>,
    #[serde(default)]
    pub gauges: Vec<GaugeJson>,
}

/// What the authority has signed about one station's gauge.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GaugeJson {
    pub station: String,
    pub calibrated: bool,
    pub position: Option<Degrees>,
}

impl RosterJson {
    pub fn new(roster: &Roster, first_epoch: Epoch) -> Self {
        let texts =
            |members: &[Arc<Member>]| members.iter().map(|it| Member::clone(it).into()).collect();
        let seated = Vec::from_iter(roster.stations.iter().filter(|it| !it.is_vacant()).cloned());
        Self {
            generation: roster.generation,
            from_epoch: roster.from_epoch.max(first_epoch),
            stations: seated.iter().map(|station| station.name.clone()).collect(),
            reach: roster.reach,
            first_epoch,
            station_members: texts(&seated),
            vacant_seats: roster.stations.len() - seated.len(),
            witness_members: texts(&roster.witnesses),
            delta_ms: roster.settings.delta_ms,
            tolerance_mm: roster.settings.tolerance_mm,
            authority: roster.settings.authority,
            datum: roster.annex.datum.clone(),
            position: roster.annex.reference.map(Degrees::from),
            gauges: Vec::from_iter(seated.iter().map(|it| GaugeJson {
                station: it.name.clone(),
                calibrated: roster.annex.tables.contains_key(&it.key),
                position: roster.annex.positions.get(&it.key).copied().map(Degrees::from),
            })),
        }
    }
}

/// An entry of `/v1/reaches/{reach}/present`: one witness's answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PresentJson {
    #[serde(with = "text")]
    witness: NodeKey,
    #[serde(flatten)]
    present: Present,
    path: Vec<NonceText>,
    #[serde(with = "text")]
    signature: Signature,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct NonceText(#[serde(with = "text")] Nonce);

impl From<SignedPresent> for PresentJson {
    fn from(SignedPresent { witness, present, path, signature }: SignedPresent) -> Self {
        Self { witness, present, path: path.into_iter().map(NonceText).collect(), signature }
    }
}

impl From<PresentJson> for SignedPresent {
    fn from(PresentJson { witness, present, path, signature }: PresentJson) -> Self {
        Self { witness, present, path: path.into_iter().map(|it| it.0).collect(), signature }
    }
}

/// An amendment or a proof as the protocol encodes it, written as one string of base64.
/// `/rosters`, `/proofs/missed` and `/proofs/undecided` answer with arrays of these.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Encoded(#[serde(with = "text")] pub Bytes);

/// `/v1/reaches/{reach}/proofs/key`, and a stream's `key` event.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProofJson {
    pub proof: Encoded,
}

/// An outcome on a stream. A follower gets the proof of a missed one, if the server holds it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventJson {
    #[serde(flatten)]
    pub outcome: OutcomeJson,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proof: Option<Encoded>,
    /// For a follower: what the server's clock showed when it sent this, which shows a backed-up stream.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub clock_ms: Option<u64>,
    /// For a follower: the server is a witness that has parked the reach, and so has no news to ask for.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub parked: bool,
}

/// An event as a stream carries it, with its epoch's scale by the server's rosters. That is not signed, and
/// only tells a dam to ask for a newer voucher.
#[derive(Serialize, Deserialize)]
pub struct ScaledEventJson {
    #[serde(flatten)]
    pub event: EventJson,
    #[serde(default, skip_serializing_if = "Scale::is_original")]
    pub scale: Scale,
}

/// A signed page, over HTTP and as a line of an export.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageJson {
    pub page: PageFields,
    #[serde(with = "text")]
    pub signature: Signature,
}

/// All that a page's signed text says.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageFields {
    #[serde(with = "text")]
    pub reach: ReachId,
    pub first_epoch: Epoch,
    pub last_epoch: Epoch,
    #[serde(with = "text")]
    pub previous: [u8; 32],
    pub missed: Vec<Epoch>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub undecided: Vec<Epoch>,
    #[serde(with = "text")]
    pub readings: [u8; 32],
    pub opinions: u8,
    pub stations: Vec<GradeJson>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GradeJson {
    pub name: String,
    #[serde(with = "text")]
    pub key: NodeKey,
    /// A fault follows from the numbers, and is worked out again by whoever parses this.
    pub verdict: String,
    pub off_mm: u16,
    pub unheard_percent: u8,
    pub flat: bool,
    pub equivocated: bool,
}

impl From<Grade> for GradeJson {
    fn from(Grade { name, key, score }: Grade) -> Self {
        let Score { off_mm, unheard_percent, flat, equivocated, .. } = score;
        let verdict = score.verdict().into();
        Self { name, key, verdict, off_mm, unheard_percent, flat, equivocated }
    }
}

impl From<GradeJson> for Grade {
    fn from(json: GradeJson) -> Self {
        let GradeJson { name, key, verdict, off_mm, unheard_percent, flat, equivocated } = json;
        let unjudged = verdict == Score::UNJUDGED.verdict();
        Self { name, key, score: Score { off_mm, unheard_percent, flat, equivocated, unjudged } }
    }
}

impl From<SignedPage> for PageJson {
    fn from(SignedPage { page, signature }: SignedPage) -> Self {
        let Page {
            reach,
            first_epoch,
            last_epoch,
            previous,
            missed,
            undecided,
            readings,
            scorecard,
        } = page;
        let (opinions, stations) =
            (scorecard.opinions, scorecard.stations.into_iter().map(Into::into).collect());
        let page = PageFields {
            reach,
            first_epoch,
            last_epoch,
            previous,
            missed,
            undecided,
            readings,
            opinions,
            stations,
        };
        Self { page, signature }
    }
}

impl From<PageJson> for SignedPage {
    fn from(PageJson { page, signature }: PageJson) -> Self {
        let PageFields {
            reach,
            first_epoch,
            last_epoch,
            previous,
            missed,
            undecided,
            readings,
            ..
        } = page;
        let stations = page.stations.into_iter().map(Into::into).collect();
        let scorecard = Scorecard { opinions: page.opinions, stations };
        let page = Page {
            reach,
            first_epoch,
            last_epoch,
            previous,
            missed,
            undecided,
            readings,
            scorecard,
        };
        Self { page, signature }
    }
}

/// `/v1/reaches/{reach}/status`: one server's own, unsigned, view of a reach.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatusJson {
    #[serde(with = "text")]
    pub reach: ReachId,
    pub caught_up: bool,
    /// The stations whose report of the last epoch it held. A relay says 0.
    pub stations_heard: usize,
    /// The size of the roster in force, or 0 without one.
    pub stations: usize,
    /// How many of the newest epochs were counted for the next two fields: an hour's at most.
    pub recent_epochs: usize,
    pub recent_missed: usize,
    pub recent_unknown: usize,
    pub latest: Option<OutcomeJson>,
    #[serde(flatten)]
    pub reported: ReportedJson,
    pub warnings: Vec<String>,
    /// One for each warning, in the same order.
    #[serde(default)]
    pub warning_codes: Vec<Code>,
    pub documents: BTreeMap<String, serde_json::Value>,
}

/// `/v1/health` answers with an array of these: one for each reach that was named and is served.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HealthJson {
    #[serde(with = "text")]
    pub reach: ReachId,
    /// With `generation`, the newest roster that the server can show.
    pub recovery: u64,
    pub generation: u64,
    /// A witness's signed report. Other servers have none, nor has a witness that has just started.
    pub report: Option<Encoded>,
}

/// So many reports fit one answer, though each holds the longest list of orders.
pub const MAX_HEALTH_PER_ANSWER: usize = 4;

/// The body of every refusal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErrorJson {
    pub error: String,
    #[serde(default)]
    pub code: Code,
}
