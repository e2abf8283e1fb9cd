//! Reads the alerts of data format 5 and before. Each keeps its identifier, its address and its words.
//!
//! They have no expiry and no digest of their settings. So a warning that still stands is at once
//! replaced by one that has both, as after any change of the settings.

use std::io;

use askama::Template;
use basin_api::wire::OutcomeJson;
use basin_reading::{Epoch, ReachId};
use serde::Deserialize;

use super::given::Given;
use super::message::{Alert, Document, Draft, Heading, Settings};
use crate::config::check_words;
use crate::{AlertStatus, ResponseType, Stage, words};

#[derive(Default, Deserialize)]
struct File {
    shown: Shown,
    cancels: Vec<Cancel>,
    author: Option<Author>,
    handover: Option<Handover>,
    /// `Cancel`s that were waiting for the next reading.
    #[serde(default)]
    owed: Vec<Cancel>,
}

/// Warnings that former senders have given in this flood, and have not cancelled.
#[derive(Deserialize)]
struct Handover {
    formers: Vec<Author>,
    warning: Replaced,
    #[serde(default)]
    earlier: Vec<(Epoch, u64)>,
}

impl Handover {
    fn into_cancels(mut self) -> impl Iterator<Item = Cancel> {
        let Replaced { epoch, time_ms, .. } = self.warning;
        self.earlier.push((epoch, time_ms));
        let cancel =
            move |it| Cancel { epoch, time_ms, warnings: self.earlier.clone(), former: Some(it) };
        self.formers.into_iter().map(cancel)
    }
}

#[derive(Default, Deserialize)]
struct Shown {
    log: Vec<Change>,
}

#[derive(Deserialize)]
struct Change {
    reading: OutcomeJson,
    stage: Option<Stage>,
    replaces: Option<Replaced>,
}

#[derive(Deserialize)]
struct Replaced {
    epoch: Epoch,
    time_ms: u64,
    stage: Stage,
}

#[derive(Deserialize)]
struct Cancel {
    epoch: Epoch,
    time_ms: u64,
    warnings: Vec<(Epoch, u64)>,
    former: Option<Author>,
}

#[derive(Deserialize)]
struct Author {
    sender: String,
    status: AlertStatus,
}

impl Author {
    fn heading(&self, name: impl ToString, sent_ms: u64) -> Heading {
        let (name, sender) = (name.to_string(), self.sender.clone());
        Heading { name, sender, status: self.status, sent_ms, expires_ms: None }
    }
}

impl Cancel {
    fn name(&self) -> String {
        let sum = self.warnings.iter().fold(0, |sum, (it, _)| it.wrapping_add(sum));
        let tag =
            |it: &Author| crc32fast::hash(format!("{},{:?}", it.sender, it.status).as_bytes());
        let former = self.former.as_ref().map(|it| format!("-{:08x}", tag(it)));
        format!("{}-cancel-{sum}{}", self.epoch, former.unwrap_or_default())
    }
}

#[derive(Template)]
#[template(path = "cancel.xml")]
struct Cancellation<'a> {
    reach: ReachId,
    heading: &'a Heading,
    warnings: &'a [(Epoch, u64)],
}

const NOTE: &str = "These earlier messages have been replaced. This is no all clear: \
    any warning that is not named here still stands.";

pub fn read(json: &str, settings: &Settings, site: &str, now_ms: u64) -> io::Result<Given> {
    let bare_log =
        serde_json::from_str(json).map(|log| File { shown: Shown { log }, ..File::default() });
    let file: File = bare_log.or_else(|_| serde_json::from_str(json))?;
    let (Settings { issuer, place, .. }, reach) = (settings, settings.place.reach);
    let author =
        file.author.unwrap_or(Author { sender: issuer.sender.clone(), status: issuer.status });
    let entry_id = |heading: &Heading| format!("{site}/alerts/{reach}/{}", heading.name);

    let mut given = Given::default();
    for Change { reading, stage, replaces } in file.shown.log {
        let stage = stage.map(|it| Stage { response: Some(ResponseType::Monitor), ..it });
        let draft = Draft {
            settings,
            heading: author.heading(reading.epoch, reading.time_ms),
            site: Some(site),
            reading: reading.into(),
            before: replaces.as_ref().map(|it| &it.stage),
            stage: stage.as_ref(),
            references: replaces.iter().map(|it| author.heading(it.epoch, it.time_ms)).collect(),
        };
        let entry_id = entry_id(&draft.heading);
        given.alerts.push_back(draft.finish(entry_id, String::new()));
        given.course = given.course.with(place, reading.signed_reading().map(|_| reading.into()));
    }
    let renewal = given.alerts.back().and_then(|it| renewal_by_its_author(it, settings, now_ms));
    given.alerts.extend(renewal);
    let owed =
        file.owed.into_iter().chain(file.handover.into_iter().flat_map(Handover::into_cancels));
    // A real warning is cancelled only if a real one can take its place.
    let is_real = |it: &Cancel| it.former.as_ref().unwrap_or(&author).status == AlertStatus::Actual;
    let owed = owed.filter(|it| issuer.status == AlertStatus::Actual || !is_real(it));
    for cancel in file
        .cancels
        .into_iter()
        .chain(owed.map(|it| Cancel { time_ms: now_ms.max(it.time_ms), ..it }))
    {
        let heading =
            cancel.former.as_ref().unwrap_or(&author).heading(cancel.name(), cancel.time_ms);
        given.cancels.push(Document {
            language: None,
            entry_id: entry_id(&heading),
            title: format!("{}: earlier messages are replaced", place.name),
            summary: NOTE.into(),
            xml: Cancellation { reach, heading: &heading, warnings: &cancel.warnings }.to_string(),
            heading,
        });
    }
    // One damaged letter would make readers refuse the whole feed.
    given.documents().try_for_each(|it| check_words(&it.xml)).map_err(io::Error::other)?;
    Ok(given)
}

/// A test ends no real warning, and a consumer may let no other sender end one. So if the sender or the
/// status has changed, the warning's own author first renews it as it stands, which gives it an expiry.
fn renewal_by_its_author(last: &Alert, settings: &Settings, now_ms: u64) -> Option<Alert> {
    let (heading, stage, mut former) = (last.heading(), last.stage.as_ref()?, settings.clone());
    (former.issuer.sender, former.issuer.status) = (heading.sender.clone(), heading.status);
    let sent_ms = now_ms.max(heading.sent_ms);
    (former.digest() != settings.digest()).then(|| {
        former.write(sent_ms.into(), last.reading, [Some(stage); 2], vec![heading.clone()])
    })
}
