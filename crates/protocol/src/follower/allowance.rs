//! A bound on the bytes that peers can make a node send by asking.

use std::collections::BTreeMap;

use basin_reading::NodeKey;

/// A leaky bucket, kept as the time at which it will be empty.
#[derive(Clone, Copy, Default)]
struct Bucket {
    empty_at_ms: u64,
}

impl Bucket {
    /// Room for the largest answer. One more is let in whenever the bucket is below this.
    const BURST_BYTES: u64 = 12_000;

    fn has_room(self, now_ms: u64, bytes_per_ms: u64) -> bool {
        self.empty_at_ms.saturating_sub(now_ms) * bytes_per_ms < Self::BURST_BYTES
    }

    fn fill(&mut self, now_ms: u64, bytes: usize, bytes_per_ms: u64) {
        self.empty_at_ms = self.empty_at_ms.max(now_ms) + (bytes as u64).div_ceil(bytes_per_ms);
    }
}

/// Fourteen liars that ask all they can get a quarter of a 5 Mbit/s uplink, in short bursts, and
/// leave some of the shared allowance to honest askers.
#[derive(Default)]
pub struct Allowance {
    peers: BTreeMap<NodeKey, Bucket>,
    shared: Bucket,
    /// When each peer will have its whole ration of short answers again. Signed readings have a
    /// ration of their own, because the agreement depends on them.
    rations_ms: BTreeMap<(NodeKey, bool), u64>,
}

impl Allowance {
    const PEER_BYTES_PER_MS: u64 = 12;
    const SHARED_BYTES_PER_MS: u64 = 256;

    const SHORT_ANSWER_GAP_MS: u64 = 100;
    const SHORT_ANSWERS_AT_ONCE: u64 = 8;

    /// Short answers are counted, not weighed, and nobody else's asking can use them up.
    pub fn spend_short(&mut self, now_ms: u64, peer: NodeKey, is_reading: bool) -> bool {
        self.rations_ms.retain(|_, whole_at_ms| *whole_at_ms > now_ms);
        let whole_at_ms = self.rations_ms.entry((peer, is_reading)).or_insert(now_ms);
        let allowed =
            *whole_at_ms < now_ms + Self::SHORT_ANSWERS_AT_ONCE * Self::SHORT_ANSWER_GAP_MS;
        if allowed {
            *whole_at_ms += Self::SHORT_ANSWER_GAP_MS;
        }
        allowed
    }

    /// Whether `peer` may be sent an answer of this size now. If so, it is charged.
    pub fn spend(&mut self, now_ms: u64, peer: NodeKey, bytes: usize) -> bool {
        self.peers.retain(|_, bucket| bucket.empty_at_ms > now_ms);
        let own = self.peers.entry(peer).or_default();
        let allowed = own.has_room(now_ms, Self::PEER_BYTES_PER_MS)
            && self.shared.has_room(now_ms, Self::SHARED_BYTES_PER_MS);
        if allowed {
            own.fill(now_ms, bytes, Self::PEER_BYTES_PER_MS);
            self.shared.fill(now_ms, bytes, Self::SHARED_BYTES_PER_MS);
        }
        allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_answers_are_rationed_for_each_peer_and_kind() {
        let (mut allowance, liar) = (Allowance::default(), NodeKey([1; 32]));
        let answers =
            (0..1000).filter(|now_ms| allowance.spend_short(*now_ms, liar, false)).count();
        assert_eq!(answers, 18);
        assert!(allowance.spend_short(999, liar, true));
        assert!(allowance.spend_short(999, NodeKey([2; 32]), false));
    }

    #[test]
    fn greedy_peers_are_bounded_and_leave_room_for_another() {
        let mut allowance = Allowance::default();
        let (mut greedy_bytes, mut honest_answers) = (0, 0);
        for now_ms in 0..10_000 {
            for liar in 0..14 {
                greedy_bytes +=
                    9000 * u64::from(allowance.spend(now_ms, NodeKey([liar; 32]), 9000));
            }
            honest_answers += u64::from(allowance.spend(now_ms, NodeKey([99; 32]), 9000));
        }
        assert!(greedy_bytes < 2_000_000, "{greedy_bytes}");
        assert!(honest_answers >= 10, "{honest_answers}");
    }
}
