//! What the flood authority tells residents: the reaches' names and their flood stages.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use basin_api::wire::text;
use basin_reading::{Datum, ReachId};
use serde::{Deserialize, Serialize};

use crate::{Levels, Notify, ResidentsError, Wording};

/// A longer wait for the all clear is probably in another unit.
const LONGEST_WAIT_S: u32 = 86_400;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub title: String,
    // Gains the CAP feed. Off, since an alert needs a sender who answers for it. Set it once the
    // authority has named one. No gain was measured (journal/bugs/alerts/bug-19-lost-alerts.md).
    /// Without this there is a page, but no feed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub alerts: Option<Issuer>,
    /// The agency's own system, which is told of each alert.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub notify: Option<Notify>,
    /// From source to mouth. One that is not listed is shown last, under its own name, without stages.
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
    /// Without this the messages are in English.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub wording: Option<Wording>,
}

/// CAP's `status`. The variants here and in [`Severity`] are spelled as CAP spells them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AlertStatus {
    Actual,
    Exercise,
    Test,
}

impl AlertStatus {
    /// Marks a text that is not real.
    pub(crate) fn label(self, text: &str) -> String {
        if self == Self::Actual { text.into() } else { format!("[{self:?}] {text}") }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Severity {
    Minor,
    Moderate,
    Severe,
    Extreme,
}

/// CAP's `responseType`: the kind of action that a warning asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ResponseType {
    Monitor,
    Prepare,
    Avoid,
    Execute,
    Shelter,
    Evacuate,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Place {
    #[serde(with = "text")]
    pub reach: ReachId,
    pub name: String,
    /// The page draws the reaches of each river apart.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub river: Option<String>,
    /// What the levels here are measured from. Without it, from the gauges' own zero.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub datum: Option<Datum>,
    /// The lowest and the highest level of ordinary days.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub usual_mm: Option<[i32; 2]>,
    /// The area to warn, as CAP writes it: `latitude,longitude` points with spaces between them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub polygon: Option<String>,
    /// Official codes of the area to warn, by their scheme, such as `SAME`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub geocodes: BTreeMap<String, Vec<String>>,
    /// How far the river must fall below a stage before its alert ends.
    #[serde(default = "Place::usual_hysteresis_mm")]
    pub hysteresis_mm: u32,
    /// How long the river must stay below every stage before the all clear.
    #[serde(default, skip_serializing_if = "is_default")]
    pub all_clear_after_s: u32,
    /// Lowest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stages: Vec<Stage>,
    /// The levels of the same stages on each further datum, by its name.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub datums: BTreeMap<String, Levels>,
    /// Once a relay has chosen the datum of its readings: all the stages on the others, for earlier readings.
    #[serde(skip)]
    pub other_datums: Vec<crate::DatumStages>,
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
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub response: Option<ResponseType>,
    /// The duty officer is told, and the public is not.
    #[serde(default, skip_serializing_if = "is_default")]
    pub notify_only: bool,
}

/// A setting that is not used must leave the settings' digest as it was, or standing warnings would be given again.
fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

impl Config {
    /// Reads the file of a relay that serves these reaches.
    #[expect(clippy::disallowed_methods, reason = "every error is passed on")]
    pub fn load(path: &Path, served: &[ReachId]) -> Result<Self, ResidentsError> {
        let bytes =
            fs::read(path).map_err(|error| ResidentsError::File { path: path.into(), error })?;
        let config = as_text(&bytes).and_then(Self::parse);
        let config = config.and_then(|mut config| {
            config.check_served(served)?;
            let dir = path.parent().unwrap_or(Path::new(""));
            config.notify.iter_mut().try_for_each(|it| it.read_token(dir))?;
            Ok(config)
        });
        config.map_err(|problem| ResidentsError::Invalid { path: path.into(), problem })
    }

    pub fn parse(text: &str) -> Result<Self, String> {
        let mut config: Self = toml::from_str(text).map_err(|error| error.to_string())?;
        check_text("title", &config.title)?;
        config.alerts.as_ref().map_or(Ok(()), Issuer::check)?;
        config.notify.as_ref().map_or(Ok(()), Notify::check)?;
        if config.notify.is_some() && config.alerts.is_none() {
            return Err("[notify] needs [alerts], whose messages it posts".into());
        }
        let mut seen = BTreeSet::new();
        for place in &mut config.reaches {
            if !seen.insert(place.reach) {
                return Err(format!("reach {} is listed twice", place.reach));
            }
            place.check().map_err(|problem| format!("reach {}: {problem}", place.reach))?;
            if config.notify.is_none() && place.stages.iter().any(|it| it.notify_only) {
                return Err(format!(
                    "reach {}: without [notify], a `notify_only` stage would tell nobody",
                    place.reach
                ));
            }
        }
        Ok(config)
    }

    /// A mistyped reach would leave the true one without stages, and so without warnings.
    pub fn check_served(&self, served: &[ReachId]) -> Result<(), String> {
        let Some(place) = self.reaches.iter().find(|it| !served.contains(&it.reach)) else {
            return Ok(());
        };
        let served = Vec::from_iter(served.iter().map(ReachId::to_string)).join(", ");
        Err(format!(
            "reach {} ({:?}) is not among this relay's reaches ({served}), so its stages would warn nobody",
            place.reach, place.name
        ))
    }

    pub(crate) fn place(&self, reach: ReachId) -> Place {
        let listed = self.reaches.iter().find(|place| place.reach == reach);
        listed.cloned().unwrap_or_else(|| Place::unnamed(reach))
    }
}

impl Issuer {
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
            let checked = self.wording.as_ref().map_or(Ok(()), Wording::check);
            checked.map_err(|problem| format!("alerts.wording: {problem}"))
        }
    }
}

impl Place {
    pub fn unnamed(reach: ReachId) -> Self {
        let (name, hysteresis_mm) = (format!("Reach {reach}"), Self::usual_hysteresis_mm());
        let (river, datum, usual_mm, polygon, geocodes, stages, datums) = Default::default();
        Self {
            reach,
            name,
            river,
            datum,
            usual_mm,
            polygon,
            geocodes,
            hysteresis_mm,
            all_clear_after_s: 0,
            stages,
            datums,
            other_datums: Vec::new(),
        }
    }

    pub(crate) fn all_clear_after_ms(&self) -> u64 {
        u64::from(self.all_clear_after_s) * 1000
    }

    /// The place with only the public's stages, and with only the duty officer's.
    pub(crate) fn public_and_duty(&self) -> [Self; 2] {
        [false, true].map(|notify_only| {
            let mut own = self.own_stages();
            own.stages.retain(|it| it.notify_only == notify_only);
            Self { other_datums: self.other_datums.clone(), ..self.with_only(own) }
        })
    }

    fn usual_hysteresis_mm() -> u32 {
        100
    }

    fn check(&mut self) -> Result<(), String> {
        self.polygon = self.polygon.as_deref().map(polygon).transpose()?;
        self.stages.iter().try_for_each(Stage::check)?;
        check_text("name", &self.name)?;
        self.river.iter().try_for_each(|text| check_text("river", text))?;
        let mut codes = self.geocodes.keys().chain(self.geocodes.values().flatten());
        codes.try_for_each(|text| check_text("geocodes", text))?;
        if self.usual_mm.is_some_and(|[low, high]| low >= high) {
            return Err("usual_mm must be [lowest, highest]".into());
        }
        if !self.stages.is_sorted_by(|a, b| a.level_mm < b.level_mm && a.severity <= b.severity) {
            return Err("each stage must be higher than the last (`level_mm`), and no less severe (`severity`)".into());
        }
        if self.all_clear_after_s > LONGEST_WAIT_S {
            return Err(format!("all_clear_after_s is in seconds, and at most {LONGEST_WAIT_S}"));
        }
        let mut of_duty = BTreeSet::new();
        if !self.stages.iter().filter(|it| it.notify_only).all(|it| of_duty.insert(&it.name)) {
            return Err("each `notify_only` stage needs a name of its own".into());
        }
        self.check_datums()
    }
}

impl Stage {
    /// Only the authority knows whether people should leave or shelter. So the gravest default is
    /// `Execute`, which tells them to do as the instruction says.
    pub(crate) fn response_type(&self) -> ResponseType {
        self.response.unwrap_or(match self.severity {
            Severity::Minor => ResponseType::Monitor,
            Severity::Moderate => ResponseType::Prepare,
            Severity::Extreme if self.instruction.is_some() => ResponseType::Execute,
            Severity::Severe | Severity::Extreme => ResponseType::Avoid,
        })
    }

    fn check(&self) -> Result<(), String> {
        check_text("stages.name", &self.name)?;
        self.instruction.iter().try_for_each(|text| check_text("stages.instruction", text))
    }
}

/// TOML is UTF-8, but Windows editors also save UTF-16 and Windows-1252.
fn as_text(bytes: &[u8]) -> Result<&str, String> {
    const ADVICE: &str = "Save the file with the encoding UTF-8";
    if bytes.iter().take(4).any(|it| *it == 0) {
        return Err(format!("the file is in UTF-16. {ADVICE}"));
    }
    str::from_utf8(bytes).map_err(|error| {
        let line = bytes[..error.valid_up_to()].split(|it| *it == b'\n').count();
        format!("line {line} has a character in another encoding, such as Windows-1252. {ADVICE}")
    })
}

/// Checks an outline, and spaces it as CAP demands.
fn polygon(text: &str) -> Result<String, String> {
    let text = Vec::from_iter(text.split(',').map(str::trim)).join(",");
    let degrees = |text: &str, most: f64| text.parse().ok().filter(|it: &f64| it.abs() <= most);
    let point = |text: &str| {
        let (latitude, longitude) = text.split_once(',')?;
        Some([degrees(latitude, 90.0)?, degrees(longitude, 180.0)?])
    };
    let wrong = |it| format!("the polygon's point {it:?} is not latitude,longitude in degrees");
    let written = Vec::from_iter(text.split_whitespace());
    let points = written.iter().map(|it| point(it).ok_or_else(|| wrong(it)));
    let points = points.collect::<Result<Vec<_>, _>>()?;
    let corners = BTreeSet::from_iter(points.iter().map(|it| it.map(f64::to_bits)));
    if corners.len() < 3 || points.first() != points.last() {
        return Err("a polygon needs three points or more, and then its first point again".into());
    }
    if crosses_itself(&points) {
        return Err("the polygon crosses itself: list its points in order around the area".into());
    }
    if !has_an_area(&points) {
        return Err("the polygon is only a line, and holds nobody: draw it around the area".into());
    }
    Ok(written.join(" "))
}

fn has_an_area(points: &[[f64; 2]]) -> bool {
    // About a square metre at the equator, and far more than rounding leaves of a line.
    const LEAST_SQUARE_DEGREES: f64 = 1e-10;
    let from_first = |at: [f64; 2]| [at[0] - points[0][0], at[1] - points[0][1]];
    let edges = points.windows(2).map(|it| [it[0], it[1]].map(from_first));
    let twice: f64 = edges.map(|[a, b]| a[0] * b[1] - a[1] * b[0]).sum();
    twice.abs() / 2.0 >= LEAST_SQUARE_DEGREES
}

/// Consumers disagree on what lies inside such an outline, and some drop the whole alert.
fn crosses_itself(points: &[[f64; 2]]) -> bool {
    let side = |[a, b]: [[f64; 2]; 2], point: [f64; 2]| {
        (b[0] - a[0]) * (point[1] - a[1]) - (b[1] - a[1]) * (point[0] - a[0])
    };
    let parts = |edge, [one, other]: [[f64; 2]; 2]| side(edge, one) * side(edge, other) < 0.0;
    let edges = Vec::from_iter(points.windows(2).map(|it| [it[0], it[1]]));
    let mut numbered = edges.iter().enumerate();
    numbered.any(|(at, &one)| edges[..at].iter().any(|&it| parts(one, it) && parts(it, one)))
}

pub(crate) fn check_text(key: &str, text: &str) -> Result<(), String> {
    check_words(text).map_err(|problem| format!("`{key}`: {problem}"))
}

/// XML cannot carry control characters, even escaped, nor the two last of the basic plane.
pub(crate) fn check_words(text: &str) -> Result<(), String> {
    let is_forbidden =
        |c: char| (c.is_control() && c != '\n') || matches!(c, '\u{fffe}' | '\u{ffff}');
    if text.trim().is_empty() || text.contains(is_forbidden) {
        return Err(format!("{text:?} is empty or holds a control character"));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const EXAMPLE: &str = include_str!("../../../examples/residents.toml");

    #[test]
    fn each_bad_edit_of_the_shipped_example_is_named() {
        for (good, wrong, clue) in [
            ("hysteresis_mm", "hysteresis", "unknown field `hysteresis`"),
            ("level_mm = 4000", "level_mm = 3000", "reach r07: each stage must be higher"),
            ("\"Extreme\"", "\"Minor\"", "no less severe"),
            ("floods@", "flood office@", "sender must be"),
            ("51.52,-1.30 51.52", "151.52,-1.30 51.52", "\"151.52,-1.30\" is not latitude"),
            (" 51.52,-1.30\"", "\"", "its first point again"),
            ("\"Evacuate\"", "\"Run\"", "unknown variant `Run`"),
            ("[600, 1800]", "[1800, 600]", "usual_mm must be"),
            ("https://", "", "public_url must be"),
            ("Mill Bridge", "Mill\\u0000", "control character"),
            ("51.52,-1.26 51.50,-1.26", "51.50,-1.26 51.52,-1.26", "crosses itself"),
            ("[53200, ", "[", "one level for each of the 3 `stages`"),
            ("[53200, ", "[55000, ", "must be higher than the last"),
            ("[50800, 52000]", "[52000, 50800]", "usual_mm must be"),
            ("hysteresis_mm", "datum = 'o d n'\nhysteresis_mm", "has stages already"),
        ] {
            let error = Config::parse(&EXAMPLE.replace(good, wrong)).unwrap_err();
            assert!(error.contains(clue), "{error}");
        }
    }

    #[test]
    fn a_polygon_without_an_area_is_refused() {
        for line in [
            "30.05,-99.20 30.05,-99.15 30.05,-99.10 30.05,-99.20",
            "51.1,-1.1 51.2,-1.2 51.4,-1.4 51.1,-1.1",
            "51,1 51,2 52,2 51,2 51,1",
        ] {
            assert!(polygon(line).unwrap_err().contains("only a line"), "{line}");
        }
        assert!(polygon("70,20 70,20.0005 70.0002,20 70,20").is_ok());
    }

    #[test]
    fn a_file_in_another_encoding_is_refused_with_advice() {
        let latin = as_text(b"title = 'Pegel'\nname = 'M\xfchle'").unwrap_err();
        assert!(latin.contains("line 2") && latin.contains("UTF-8"), "{latin}");
        for mark in ["", "\u{feff}"] {
            let wide =
                Vec::from_iter([mark, EXAMPLE].concat().encode_utf16().flat_map(u16::to_le_bytes));
            assert!(as_text(&wide).unwrap_err().contains("UTF-16"));
        }
    }
}
