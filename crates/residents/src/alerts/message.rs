//! One CAP 1.2 message. It is written once and then kept as text, so no later setting can alter it.
//!
//! Its identifier ends in a hash of that text and of the relay's settings. So two different messages
//! never share an identifier, and a relay cannot end a warning by settings that it has never had.
//! The hash leaves out the reading's signature, since relays may hold different ones that are all valid.

use askama::Template;
use basin_api::wire::text::Text;
use basin_api::wire::{DatumName, Verdict};
use basin_reading::{Datum, Epoch, ReachId};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use uuid::Uuid;

use super::wording::{Wording, fill};
use crate::course::{height, is_still_at};
use crate::evidence::Evidence;
use crate::{AlertStatus, Issuer, Place, Severity, Stage, words};

pub const RENEW_MS: u64 = 30 * 60_000;
/// A consumer may miss two renewals before its warning runs out.
pub const EXPIRE_MS: u64 = 3 * RENEW_MS;

/// What a later message needs to know to end this one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heading {
    /// The end of its identifier and of its address.
    pub name: String,
    pub sender: String,
    pub status: AlertStatus,
    pub sent_ms: u64,
    /// Messages of data format 5 and before never expire.
    pub expires_ms: Option<u64>,
}

impl Heading {
    /// Of the reading behind it. `None` if no relay would give such a name.
    pub fn epoch(&self) -> Option<Epoch> {
        let (epoch, hash) = self.name.split_once('-')?;
        hex::decode_to_slice(hash, &mut [0; 8]).ok()?;
        epoch.parse().ok().filter(|it: &Epoch| it.to_string() == epoch)
    }
}

/// A message as it is served.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Document {
    pub heading: Heading,
    pub entry_id: String,
    pub title: String,
    pub summary: String,
    pub xml: String,
    /// Of the wording that it was written by, which the settings may since have changed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub language: Option<String>,
}

impl Document {
    /// All that a feed shows of it.
    pub fn listed(&self) -> Self {
        Self { xml: String::new(), ..self.clone() }
    }

    pub fn labelled_title(&self) -> String {
        self.heading.status.label(&self.title)
    }
}

/// A warning or an all clear.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alert {
    pub document: Document,
    pub reading: Evidence,
    /// `None` is the all clear.
    pub stage: Option<Stage>,
    /// The digest of the [`Settings`] that it was written by.
    pub settings: String,
    /// Of those settings. Earlier releases did not save it.
    #[serde(default)]
    pub hysteresis_mm: u32,
    pub references: Vec<Heading>,
    /// It is a warning that follows no other warning.
    #[serde(default)]
    pub begins_a_flood: bool,
}

impl Alert {
    pub fn heading(&self) -> &Heading {
        &self.document.heading
    }

    /// Two copies of one message may differ in the signature of its reading.
    pub fn is(&self, other: &Self) -> bool {
        self.heading() == other.heading()
    }

    pub fn is_warning(&self) -> bool {
        self.stage.is_some()
    }

    pub fn is_unexpired(&self, now_ms: u64) -> bool {
        self.heading().expires_ms.is_some_and(|it| now_ms < it)
    }

    /// Its stage on the place's datum, which begins with that epoch. `None` also if nothing says where that lies.
    pub fn stage_on(&self, place: &Place, datum_from: Epoch) -> Option<Stage> {
        let stage = self.stage.as_ref()?;
        if self.reading.epoch >= datum_from {
            return Some(stage.clone());
        }
        let datum = self.reading.datum.and_then(|it| Datum::try_from(it.to_string()).ok());
        place.carry(stage, datum.as_ref())
    }

    /// Whether this reading proves the river below the warning's stage, whatever has been edited since. Nothing else
    /// ends a warning by former settings before its time, in the feed or at the agency.
    pub fn is_over_at(&self, reading: Evidence, place: &Place, datum_from: Epoch) -> bool {
        let stage = if reading.epoch >= datum_from {
            self.stage_on(place, datum_from)
        } else {
            let is_comparable = DatumName::are_same(self.reading.datum, reading.datum);
            self.stage.clone().filter(|_| is_comparable)
        };
        let hysteresis_mm = self.hysteresis_mm.max(place.hysteresis_mm);
        stage.is_some_and(|it| !is_still_at(&it, hysteresis_mm, reading))
    }
}

/// When a message is written.
#[derive(Clone, Copy)]
pub struct Dates {
    pub sent_ms: u64,
    /// The relay's clock, if it says that it is later. It may be right, so the expiry goes by it.
    pub clock_ms: u64,
}

impl From<u64> for Dates {
    fn from(sent_ms: u64) -> Self {
        Self { sent_ms, clock_ms: sent_ms }
    }
}

/// All that decides a reach's messages, apart from its readings.
#[derive(Clone, Serialize)]
pub struct Settings {
    pub title: String,
    pub issuer: Issuer,
    pub place: Place,
}

impl Settings {
    /// A change to what only the page shows, or to another datum's stages, must not give a warning again.
    pub fn new(title: &str, issuer: Issuer, place: &Place) -> Self {
        let (other_datums, own) = (place.other_datums.clone(), place.with_only(place.own_stages()));
        let place = Place { river: None, usual_mm: None, other_datums, ..own };
        Self { title: title.into(), issuer, place }
    }

    pub fn digest(&self) -> String {
        hex::encode(hash(&serde_json::json!(self).to_string()))
    }

    /// `before` is the stage of the warning that the new message follows.
    pub fn write(
        &self,
        Dates { sent_ms, clock_ms }: Dates,
        reading: Evidence,
        [before, stage]: [Option<&Stage>; 2],
        references: Vec<Heading>,
    ) -> Alert {
        let Issuer { sender, status, public_url, .. } = self.issuer.clone();
        let expires_ms = Some(sent_ms.max(clock_ms).saturating_add(EXPIRE_MS));
        let heading = Heading { name: self.digest(), sender, status, sent_ms, expires_ms };
        let site = public_url.as_deref().map(|it| it.trim_end_matches('/'));
        let mut draft = Draft { settings: self, heading, site, reading, before, stage, references };
        let name =
            format!("{}-{}", reading.epoch, hex::encode(&hash(&draft.without_signature())[..8]));
        let entry_id = entry_id(&self.issuer, self.place.reach, &name);
        draft.heading.name = name;
        draft.finish(entry_id, self.digest())
    }
}

fn hash(text: &str) -> [u8; 16] {
    let digest = Sha256::digest(text);
    std::array::from_fn(|at| digest[at])
}

/// A message's Atom id. Some aggregators fetch the message from it, so it is the public address if there is one.
pub fn entry_id(issuer: &Issuer, reach: ReachId, name: &str) -> String {
    let address = |site: &String| format!("{}/alerts/{reach}/{name}", site.trim_end_matches('/'));
    issuer.public_url.as_ref().map_or_else(|| urn(name), address)
}

/// An Atom id that does not depend on the relay that serves it.
pub fn urn(name: &str) -> String {
    Uuid::new_v8(hash(name)).urn().to_string()
}

#[derive(Template)]
#[template(path = "cap.xml")]
pub struct Draft<'a> {
    pub settings: &'a Settings,
    pub heading: Heading,
    /// What the link to the page begins with.
    pub site: Option<&'a str>,
    pub reading: Evidence,
    pub before: Option<&'a Stage>,
    pub stage: Option<&'a Stage>,
    pub references: Vec<Heading>,
}

impl Draft<'_> {
    pub fn finish(self, entry_id: String, settings: String) -> Alert {
        let (title, xml) = (self.headline(), self.to_string());
        let advice = self.instruction().map(|it| format!(" {it}")).unwrap_or_default();
        let summary = self.description() + &advice;
        let hysteresis_mm = self.settings.place.hysteresis_mm;
        let language = self.settings.issuer.wording.as_ref().map(|it| it.language.clone());
        let Self { heading, reading, before, stage, references, .. } = self;
        let (begins_a_flood, stage) = (before.is_none() && stage.is_some(), stage.cloned());
        let document = Document { heading, entry_id, title, summary, xml, language };
        Alert { document, reading, stage, settings, hysteresis_mm, references, begins_a_flood }
    }

    fn without_signature(&self) -> String {
        let text = self.to_string();
        let Verdict::Signed { signature, .. } = self.reading.verdict else { return text };
        text.replace(&signature.to_text(), "")
    }

    fn severity(&self) -> Severity {
        self.stage.map_or(Severity::Minor, |stage| stage.severity)
    }

    fn instruction(&self) -> Option<&str> {
        self.stage?.instruction.as_deref()
    }

    /// After a change of the stages, a warning may be lowered though the river has not fallen.
    fn fallen_below(&self) -> Option<&Stage> {
        self.before.filter(|it| height(self.stage).max(self.reading.high_mm()) < Some(it.level_mm))
    }

    fn wording(&self) -> Wording {
        self.settings.issuer.wording.clone().unwrap_or_else(Wording::english)
    }

    fn headline(&self) -> String {
        let wording = self.wording();
        let sentence = match (self.stage, self.fallen_below()) {
            (Some(_), None) => wording.headline,
            (Some(_), Some(_)) => wording.headline_lower,
            (None, _) => wording.headline_clear,
        };
        let stage = self.stage.map_or("", |it| &it.name);
        fill(&sentence, &[("place", &self.settings.place.name), ("stage", stage)])
    }

    fn description(&self) -> String {
        let wording = self.wording();
        let of_stage = |sentence, Stage { name, level_mm, .. }: &Stage| {
            fill(sentence, &[("stage", name), ("level", &wording.metres(*level_mm))])
        };
        let news = match (self.fallen_below(), self.stage) {
            (Some(before), _) => of_stage(&wording.fallen, before),
            (None, Some(stage)) if height(self.stage) == height(self.before) => {
                of_stage(&wording.stands, stage)
            }
            (None, Some(stage)) => of_stage(&wording.reached, stage),
            (None, None) => wording.below.clone(),
        };
        let time = words::date_and_clock(&self.reading.time_ms);
        let range_mm = self.reading.if_borne_out().range_mm().unwrap_or_default();
        let [low, high] = range_mm.map(|it| wording.metres(it));
        let sentence = if low == high { &wording.level } else { &wording.bracket };
        let values = [("level", &*low), ("low", &low), ("high", &high), ("time", &time)];
        format!("{} {news}", fill(sentence, &values))
    }

    /// What anybody needs to check the alert: the signed text's fields and the signature, or the epoch whose
    /// reports give the bracket.
    fn parameters(&self) -> Vec<(&'static str, String)> {
        let reading = self.reading.if_borne_out();
        let proof = match (reading.bracket_mm, reading.verdict) {
            (Some([low_mm, high_mm]), _) => {
                [("low_mm", low_mm.to_string()), ("high_mm", high_mm.to_string())]
            }
            (None, Verdict::Signed { level_mm, signature }) => {
                [("level_mm", level_mm.to_string()), ("signature", signature.to_text())]
            }
            (None, _) => return Vec::new(),
        };
        let epoch = [
            ("reach", reading.reach.to_string()),
            ("epoch", reading.epoch.to_string()),
            ("time_ms", reading.time_ms.to_string()),
        ];
        let datum = reading.datum.map(|it| ("datum", it.to_string()));
        epoch.into_iter().chain(proof).chain(datum).collect()
    }
}
