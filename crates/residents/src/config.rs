//! What the flood authority tells residents: the reaches' names and their flood stages.

use std::collections::BTreeSet;

use basin_archive::wire::text;
use basin_reading::ReachId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub title: String,
    // Gains the CAP feed. Off, since an alert needs a sender who answers for it. Set it once the
    // authority has named one. No gain was measured (journal/bug-19-lost-alerts.md).
    /// Without this there is a page, but no feed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub alerts: Option<Issuer>,
    /// A reach that is not listed is shown under its own name, without stages.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub reaches: Vec<Place>,
}

/// Who sends the alerts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Issuer {
    /// CAP's globally unique sender, such as a mail address.
    pub sender: String,
    pub status: AlertStatus,
    /// Where the public reaches this relay, if not at its own address.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub public_url: Option<String>,
}

/// A consumer may let only a message of the same sender and status end a warning.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Author {
    pub sender: String,
    pub status: AlertStatus,
}

/// CAP's `status`. The variants here and in [`Severity`] are spelled as CAP spells them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AlertStatus {
    Actual,
    Exercise,
    Test,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Severity {
    Minor,
    Moderate,
    Severe,
    Extreme,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Place {
    #[serde(with = "text")]
    pub reach: ReachId,
    pub name: String,
    /// How far the river must fall below a stage before its alert ends.
    #[serde(default = "Place::usual_hysteresis_mm")]
    pub hysteresis_mm: u32,
    /// Lowest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stages: Vec<Stage>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Stage {
    pub name: String,
    pub level_mm: i32,
    pub severity: Severity,
    /// What people should do.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub instruction: Option<String>,
}

impl Config {
    pub fn parse(text: &str) -> Result<Self, String> {
        let config: Self = toml::from_str(text).map_err(|error| error.to_string())?;
        check_words(&config.title)?;
        config.alerts.as_ref().map_or(Ok(()), Issuer::check)?;
        let mut seen = BTreeSet::new();
        for place in &config.reaches {
            if !seen.insert(place.reach) {
                return Err(format!("reach {} is listed twice", place.reach));
            }
            place.check().map_err(|problem| format!("reach {}: {problem}", place.reach))?;
        }
        Ok(config)
    }

    pub(crate) fn place(&self, reach: ReachId) -> Place {
        let listed = self.reaches.iter().find(|place| place.reach == reach);
        listed.cloned().unwrap_or_else(|| Place::unnamed(reach))
    }
}

impl Issuer {
    pub(crate) fn author(&self) -> Author {
        Author { sender: self.sender.clone(), status: self.status }
    }

    fn check(&self) -> Result<(), String> {
        let is_word = |text: &str| {
            !text.is_empty() && text.bytes().all(|b| b.is_ascii_graphic() && !b",<&".contains(&b))
        };
        let is_url = |url: &str| is_word(url) && url.starts_with("http") && url.contains("://");
        if !is_word(&self.sender) {
            Err("sender must be like \"floods@example.org\", without spaces, commas, < or &".into())
        } else if !self.public_url.as_deref().is_none_or(is_url) {
            Err("public_url must be like \"https://river.example.org\"".into())
        } else {
            Ok(())
        }
    }
}

impl Place {
    pub fn unnamed(reach: ReachId) -> Self {
        let (name, hysteresis_mm) = (format!("Reach {reach}"), Self::usual_hysteresis_mm());
        Self { reach, name, hysteresis_mm, stages: Vec::new() }
    }

    fn usual_hysteresis_mm() -> u32 {
        100
    }

    /// The highest stage that this level has reached.
    pub(crate) fn stage_at(&self, level_mm: i32) -> Option<&Stage> {
        self.stages.iter().rfind(|stage| level_mm >= stage.level_mm)
    }

    fn check(&self) -> Result<(), String> {
        self.stages.iter().try_for_each(Stage::check)?;
        check_words(&self.name)?;
        if !self.stages.is_sorted_by(|a, b| a.level_mm < b.level_mm && a.severity <= b.severity) {
            return Err("each stage must be higher than the last, and no less severe".into());
        }
        Ok(())
    }
}

impl Stage {
    pub(crate) fn check(&self) -> Result<(), String> {
        [&self.name].into_iter().chain(&self.instruction).try_for_each(|text| check_words(text))
    }
}

/// XML cannot carry control characters, even escaped, nor the two last of the basic plane.
fn check_words(text: &str) -> Result<(), String> {
    let is_forbidden =
        |c: char| (c.is_control() && c != '\n') || matches!(c, '\u{fffe}' | '\u{ffff}');
    if text.trim().is_empty() || text.contains(is_forbidden) {
        return Err(format!("{text:?} is empty or holds a control character"));
    }
    Ok(())
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    const EXAMPLE: &str = include_str!("../../../examples/residents.toml");

    /// Has stages at 3, 4 and 6 m, and 100 mm of hysteresis.
    pub fn example_place() -> Place {
        Config::parse(EXAMPLE).unwrap().place(ReachId(7))
    }

    #[test]
    fn each_bad_edit_of_the_shipped_example_is_named() {
        for (good, wrong, clue) in [
            ("hysteresis_mm", "hysteresis", "unknown field `hysteresis`"),
            ("level_mm = 4000", "level_mm = 3000", "reach r07: each stage must be higher"),
            ("\"Extreme\"", "\"Minor\"", "no less severe"),
            ("floods@", "flood office@", "sender must be"),
            ("https://", "", "public_url must be"),
            ("Mill Bridge", "Mill\\u0000", "control character"),
        ] {
            let error = Config::parse(&EXAMPLE.replace(good, wrong)).unwrap_err();
            assert!(error.contains(clue), "{error}");
        }
    }
}
