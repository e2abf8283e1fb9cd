//! A warning that stands in the feed, though the readings and the present stages do not give it.
//!
//! The feed keeps a warning through a mistyped stage and a change of datum. The pages show it too.

use serde::Serialize;

use crate::{AlertStatus, Reach, Stage};

#[derive(Serialize)]
pub(super) struct Held {
    pub stage: Stage,
    pub expires_ms: Option<u64>,
    /// Of the reading that it carries.
    #[serde(skip)]
    pub time_ms: u64,
}

impl Reach {
    /// The gravest such warning. The feed's own readings judge that, since the page's may be a step ahead.
    pub(super) fn held(&self) -> Option<Held> {
        let now_ms = self.archive.present_ms();
        let (status, given) = (self.status?, self.given.borrow());
        let warnings = given.in_force(now_ms);
        // The pages label every warning by the present status, so an exercise's would pass for real.
        let warnings =
            warnings.filter(|it| [AlertStatus::Actual, status].contains(&it.heading().status));
        let (stage, warning) = warnings
            .filter_map(|it| Some((it.stage.as_ref()?, it)))
            .max_by_key(|(stage, _)| rank(stage))?;
        let course = given.course.within(&self.place.stage_epochs(&self.archive));
        let explained = course.stage(&self.place);
        (Some(rank(stage)) > explained.map(rank)).then(|| Held {
            stage: stage.clone(),
            expires_ms: warning.heading().expires_ms,
            time_ms: warning.reading.time_ms,
        })
    }
}

pub(super) fn rank(stage: &Stage) -> impl Ord + use<> {
    (stage.severity, stage.level_mm)
}
