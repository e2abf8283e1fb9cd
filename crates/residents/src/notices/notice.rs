//! One post to the agency's system.

use serde::{Deserialize, Serialize};

use crate::alerts::Alert;
use crate::{AlertStatus, Place, Severity, Stage, words};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// A message of the public feed.
    Alert,
    /// The river has reached or left a stage of the duty officer.
    Stage,
    Silent,
    Resumed,
}

impl Kind {
    pub fn supersedes(self, earlier: Self) -> bool {
        self == earlier
            || [self, earlier].iter().all(|it| matches!(it, Self::Silent | Self::Resumed))
    }
}

/// The body of a post. `docs/runbooks/notify-the-agency.md` describes it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notice {
    pub id: String,
    pub kind: Kind,
    pub status: AlertStatus,
    pub reach: String,
    pub place: String,
    pub time: String,
    pub text: String,
    /// The stage that stands after an alert or a change of stage.
    pub stage: Option<String>,
    pub severity: Option<Severity>,
    pub cap: Option<String>,
    /// There is a later notice on the same matter.
    pub superseded: bool,
}

/// What a reach's notices are about.
#[derive(Clone)]
pub struct Subject {
    /// With only the duty officer's stages.
    pub place: Place,
    pub status: AlertStatus,
}

impl Subject {
    pub fn id(&self, name: &str) -> String {
        format!("basin-{}-{name}", self.place.reach)
    }

    pub fn notice(
        &self,
        kind: Kind,
        name: &str,
        time_ms: u64,
        stage: Option<&Stage>,
        news: &str,
    ) -> Notice {
        let (Self { place, status }, reach) = (self, self.place.reach);
        Notice {
            id: self.id(name),
            kind,
            status: *status,
            reach: reach.to_string(),
            place: place.name.clone(),
            time: words::rfc3339(&time_ms),
            text: status.label(&format!("{}: {news}", place.name)),
            stage: stage.map(|it| it.name.clone()),
            severity: stage.map(|it| it.severity),
            cap: None,
            superseded: false,
        }
    }

    pub fn notice_of(&self, alert: &Alert) -> Notice {
        let (heading, document) = (alert.heading(), &alert.document);
        Notice {
            status: heading.status,
            text: format!("{}. {}", document.labelled_title(), document.summary),
            cap: Some(document.xml.clone()),
            ..self.notice(Kind::Alert, &heading.name, heading.sent_ms, alert.stage.as_ref(), "")
        }
    }
}
