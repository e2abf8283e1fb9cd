//! The status that an archive's owner publishes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use basin_api::Sample;
use basin_reading::Epoch;
use basin_reading::warning::Warning;
use bytes::Bytes;

/// What the owner of an archive tells its operator.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Status {
    /// The owner has heard from the others since it started.
    pub caught_up: bool,
    /// It is a relay, and a quorum of witnesses could be signing without its hearing any of them.
    pub is_cut_off: bool,
    /// It is a witness of a parked reach (L2), and knows of no vote for a level from this epoch on.
    pub parked_from: Option<Epoch>,
    /// A station or witness that has not told its status again by then is stuck, as on a stalled disk.
    pub good_until: Option<Instant>,
    /// It is a station or witness that the roster in force does not list.
    pub is_outside: bool,
    /// It is a witness that no known roster lists.
    pub was_never_seated: bool,
    /// So it has no work at all, as a station that has left.
    pub is_off_duty: bool,
    /// It is a removed witness, whose identity the reach will never need again.
    pub is_spent: bool,
    /// It fetches an old epoch only when a client asks for it, so it will never hold them all.
    pub copies_no_history: bool,
    pub stations_heard: usize,
    /// When a station or witness made the metrics, documents and proofs below. It does so on request.
    pub detailed_at: Option<Instant>,
    /// Metrics by name. The `reach` label is added.
    pub metrics: BTreeMap<String, u64>,
    /// Those with further labels, in groups that are shared from one status to the next.
    pub samples: Vec<Arc<[Sample]>>,
    pub warnings: Vec<Warning>,
    /// Further facts by name, each a JSON value.
    pub documents: BTreeMap<&'static str, String>,
    /// The stations' signed confirmations of each sharing, by its slot in the log.
    pub confirmations: BTreeMap<u64, Bytes>,
    /// For a witness, after a survey: what `basin recover` collects (O12).
    pub evidence: Option<Bytes>,
    /// For a witness: its signed report for `basin fleet`.
    pub health: Option<Bytes>,
}
