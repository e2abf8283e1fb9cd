//! The sentences of a message, in English or in the authority's own language.
//!
//! A language comes with every sentence, so that no message is half English or is labelled as what it is not.

use serde::{Deserialize, Serialize};

use crate::config::check_text;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Wording {
    /// A tag such as `de` or `pt-BR`.
    pub language: String,
    pub decimal_mark: char,
    pub event: String,
    pub headline: String,
    pub headline_lower: String,
    pub headline_clear: String,
    pub level: String,
    pub bracket: String,
    pub reached: String,
    pub fallen: String,
    pub stands: String,
    pub below: String,
}

impl Wording {
    pub(crate) fn english() -> Self {
        Self {
            language: "en".into(),
            decimal_mark: '.',
            event: "Flood".into(),
            headline: "{place}: {stage}".into(),
            headline_lower: "{place}: down to {stage}".into(),
            headline_clear: "{place}: all clear".into(),
            level: "The river stood at {level} m at {time}.".into(),
            bracket: "The gauges' reports put the river between {low} and {high} m at {time}."
                .into(),
            reached: "It has reached the {stage} stage of {level} m.".into(),
            fallen: "It has fallen below the {stage} stage of {level} m.".into(),
            stands: "The {stage} warning still stands.".into(),
            below: "It is below every flood stage.".into(),
        }
    }

    pub(crate) fn metres(&self, level_mm: i32) -> String {
        crate::words::metres(&level_mm).replace('.', &self.decimal_mark.to_string())
    }

    pub(crate) fn check(&self) -> Result<(), String> {
        // CAP's schema takes any tag of this form.
        let is_subtag = |it: &str| {
            (1..=8).contains(&it.len()) && it.bytes().all(|it| it.is_ascii_alphanumeric())
        };
        let first = self.language.split('-').next().unwrap_or_default();
        if !(2..=3).contains(&first.len())
            || !first.bytes().all(|it| it.is_ascii_alphabetic())
            || !self.language.split('-').all(is_subtag)
        {
            return Err("`language` must be a tag such as \"de\" or \"pt-BR\"".into());
        }
        if !['.', ','].contains(&self.decimal_mark) {
            return Err("`decimal_mark` must be \".\" or \",\"".into());
        }
        let sentences: [(_, _, &[&str]); _] = [
            ("event", &self.event, &[]),
            ("headline", &self.headline, &["place", "stage"]),
            ("headline_lower", &self.headline_lower, &["place", "stage"]),
            ("headline_clear", &self.headline_clear, &["place"]),
            ("level", &self.level, &["level", "time"]),
            ("bracket", &self.bracket, &["low", "high", "time"]),
            ("reached", &self.reached, &["stage", "level"]),
            ("fallen", &self.fallen, &["stage", "level"]),
            ("stands", &self.stands, &["stage"]),
            ("below", &self.below, &[]),
        ];
        for (key, sentence, names) in sentences {
            check_text(key, sentence)?;
            let blanks = Vec::from_iter(names.iter().map(|it| (*it, "")));
            if fill(sentence, &blanks).contains(['{', '}']) {
                let known = Vec::from_iter(names.iter().map(|it| format!("{{{it}}}"))).join(", ");
                let known = if known.is_empty() { "no placeholder" } else { &known };
                return Err(format!(
                    "`{key}` has an unknown placeholder or a stray brace. It takes {known}"
                ));
            }
            if let Some(name) = names.iter().find(|it| !sentence.contains(&format!("{{{it}}}"))) {
                return Err(format!("`{key}` lacks its placeholder {{{name}}}"));
            }
        }
        Ok(())
    }
}

/// Puts each value where its `{name}` stands. Braces in a value stay as they are.
pub fn fill(sentence: &str, values: &[(&str, &str)]) -> String {
    let fill_part = |part: &str| {
        let (name, rest) = part.split_once('}')?;
        values.iter().find(|it| it.0 == name).map(|(_, value)| [value, rest].concat())
    };
    let mut parts = sentence.split('{');
    let start = parts.next().unwrap_or_default().to_owned();
    parts.fold(start, |text, it| text + &fill_part(it).unwrap_or_else(|| format!("{{{it}")))
}
