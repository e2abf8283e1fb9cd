//! A station's sensor, and whether it answers.

use crate::mail::Post;
use crate::sensor::{Sample, Sensor};

pub struct Gauge {
    pub sensor: Box<dyn Sensor>,
    pub samples: Post<Sample>,
}

impl Gauge {
    /// Why the last `unanswered` samples have given no level. The newest may only be slow, but a
    /// sensor that hangs names no cause.
    pub(super) fn fault(&self, unanswered: u64) -> Option<String> {
        let named = self.sensor.fault().filter(|_| unanswered > 0);
        named.or_else(|| (unanswered > 1).then(|| "the gauge does not answer".into()))
    }
}
