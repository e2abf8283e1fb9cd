//! Who has been blamed, for the log and the metrics. No offender can make either grow at will.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use basin_api::Sample;
use basin_protocol::machine::Peer;
use basin_protocol::offence::Offence;
use basin_reading::{NodeKey, ReachId};
use tracing::warn;

const LOG_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Offences {
    peers: BTreeMap<NodeKey, (String, Tally)>,
    /// For all who are no peer.
    callers: Tally,
}

#[derive(Clone, Copy, Default)]
struct Tally {
    count: u64,
    logged_at: Option<Instant>,
}

impl Offences {
    pub fn set_peers(&mut self, peers: &[Peer]) {
        let entry = |Peer { member, .. }: &Peer| {
            let tally = self.peers.get(&member.key).map(|(_, tally)| *tally);
            (member.key, (member.name.clone(), tally.unwrap_or_default()))
        };
        self.peers = peers.iter().map(entry).collect();
    }

    pub fn note(&mut self, reach: ReachId, key: NodeKey, offence: Offence, now: Instant) {
        let (name, tally) = match self.peers.get_mut(&key) {
            Some((name, tally)) => (Some(&*name), tally),
            None => (None, &mut self.callers),
        };
        tally.count += 1;
        if tally.logged_at.is_none_or(|at| at + LOG_INTERVAL <= now) {
            tally.logged_at = Some(now);
            let name = name.cloned().unwrap_or_else(|| format!("the caller {key}"));
            warn!(%reach, offences = tally.count, "{name} {offence}");
        }
    }

    pub fn metrics(&self) -> impl Iterator<Item = Sample> {
        let peers = self.peers.values().map(|(name, tally)| (name.as_str(), tally.count));
        let blamed = peers.chain([("", self.callers.count)]).filter(|(_, count)| *count > 0);
        blamed.map(|(name, count)| Sample::new("basin_blames_total", count as f64).of("peer", name))
    }
}
