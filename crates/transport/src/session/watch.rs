//! Noticing a peer that has stopped acknowledging, or that acknowledges too little.

use std::time::{Duration, Instant};

use super::Session;
use crate::Shared;
use crate::lane::Abuse;
use crate::quic::NoWindow;

/// A peer that owes an acknowledgement is asked again this often, or every third round trip: QUIC's
/// own probes back off, and would be slow to notice that a partition has healed.
pub(super) const CHECK_INTERVAL: Duration = Duration::from_millis(400);
/// Twice as long as a radio stalls. After that, what the streams hold is stale anyway.
pub(super) const SILENT_CHECKS: u32 = 10;
/// QUIC remembers each packet until it is acknowledged. The streams' windows keep an honest peer far
/// below both of these.
const MOST_UNACKNOWLEDGED_PACKETS: u64 = 2048;
const MOST_IN_FLIGHT_BYTES: u64 = 256 * 1024;

/// Notices a peer that has stopped acknowledging.
#[derive(Default)]
pub(super) struct Watch {
    /// Set while the peer owes an answer.
    pub(super) check_at: Option<Instant>,
    pub(super) silent_checks: u32,
    /// Frames so far that wanted an answer, and answers.
    pub(super) asked: u64,
    pub(super) answered: u64,
}

impl Session {
    pub(super) fn check_backlog(&mut self) -> Result<(), Abuse> {
        let NoWindow { newest_acknowledged, in_flight_bytes, .. } = NoWindow::of(&self.quic);
        self.newest_acknowledged = self.newest_acknowledged.max(newest_acknowledged);
        let packets = self.quic.stats().path.sent_packets.saturating_sub(self.newest_acknowledged);
        if packets > MOST_UNACKNOWLEDGED_PACKETS || in_flight_bytes > MOST_IN_FLIGHT_BYTES {
            return Err(Abuse("it leaves too much unacknowledged"));
        }
        Ok(())
    }

    /// Counts checks and not seconds, so that a node that was itself stopped blames nobody.
    pub(super) fn check_silence(&mut self, shared: &Shared, now: Instant) {
        let answered = self.quic.stats().frame_rx.acks;
        if self.proved.is_some() && answered > self.watch.answered {
            self.watch = Watch { answered, asked: self.watch.asked, ..Watch::default() };
        }
        if self.watch.check_at.is_some_and(|at| at <= now) {
            self.retries.spend(now);
            self.watch.check_at = Some(self.next_check_at(shared, now));
            self.watch.silent_checks += 1;
            // Until the first check, QUIC's own probes are frequent enough.
            if self.watch.silent_checks > 1 {
                self.quic.ping();
            }
        }
    }

    pub(super) fn next_check_at(&self, shared: &Shared, now: Instant) -> Instant {
        let interval = (3 * self.round_trip()).clamp(CHECK_INTERVAL, 8 * CHECK_INTERVAL);
        let least = self.restraint().least_wait(shared.settings.period, 1);
        (now + interval.max(least)).max(self.retries.ready_at())
    }
}
