//! Stoppage time: how a broadcast at the steady pace stays sound on a link that liars can fill.
//!
//! Liars can make one member owe every other a copy of all their values at once, which takes the
//! slowest uplink five rounds. Rounds that long would make an attempt last minutes. But a member
//! passes each value on only once, so it is enough to allow for those bytes once, *when they fall
//! due*: whoever accepts a value stops its broadcast's clock for as long as a copy to everybody takes.
//!
//! **Why a relay is still in time.** By its sender's clock it leaves at the moment at which it was
//! accepted, however many are queued before it. Each of those the receiver has accepted too, from
//! this sender or sooner, and has stopped its own clock just as long. So by the receiver's clock it
//! has taken one hop and the airtime of one value, which a round covers.
//!
//! A flood in one broadcast stops no other's clock. So steady attempts never overlap, and the
//! certain attempts beside them [give way](crate::keeper).

use super::Format;

/// The uplink that ceremonies are planned for.
const SLOWEST_UPLINK_KBIT_S: u64 = 5000;
/// A signature and its signer's seat.
const LINK_BYTES: usize = 65;
/// Besides value and chain: the attempt's tag, the value's digest, and a packet's headers.
const ENVELOPE_BYTES: usize = 135;
/// A longer value needs further packets, whose headers add about one byte in so many.
const BYTES_PER_HEADER_BYTE: usize = 20;

/// How long the slowest uplink takes over so many bytes.
pub fn airtime_ms(bytes: usize) -> u64 {
    (bytes as u64 * u64::from(u8::BITS)).div_ceil(SLOWEST_UPLINK_KBIT_S)
}

/// For how long a broadcast's clock stops. At most paces it never does.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stoppage {
    /// At the start, while the members tell each other what they hold.
    pub opening_ms: u64,
    /// For an origin's first value, and for its second, which travels as a digest.
    pub per_value_ms: [u64; 2],
    /// In all, if every member has a value and every liar a second.
    pub most_ms: u64,
}

impl Stoppage {
    /// For a phase whose chains have so many signatures at most.
    pub fn new(format: &Format, value_bytes: usize, most_links: usize) -> Self {
        let (members, round_ms) = (format.stations + format.guests, format.round_ms);
        // A longer chain goes to fewer members.
        let to_all_ms = |bytes: usize| {
            let copy = |links| ENVELOPE_BYTES + bytes + links * LINK_BYTES;
            let burst = |links| copy(links) * members.saturating_sub(links);
            airtime_ms((2..=most_links).map(burst).max().unwrap_or(0))
        };
        let per_value_ms = [value_bytes + value_bytes / BYTES_PER_HEADER_BYTE, 0].map(to_all_ms);
        let values_ms =
            members as u64 * per_value_ms[0] + format.most_liars() as u64 * per_value_ms[1];
        Self { opening_ms: round_ms, per_value_ms, most_ms: round_ms + values_ms }
    }

    /// The most by which a dealing may follow its first round and still be vouched for. The rest is
    /// left to its copies, for liars can take half of a receiver's downlink, which no clock allows for.
    pub fn leeway_ms(&self) -> u64 {
        self.opening_ms + (self.most_ms - self.opening_ms) / 4
    }
}

/// One member's clock in one broadcast.
pub struct Clock {
    stoppage: Stoppage,
    /// All stoppages so far, and when the last of them ends.
    stopped_ms: u64,
    resumes_ms: u64,
}

impl Clock {
    pub fn new(stoppage: Stoppage, start_ms: u64) -> Self {
        let stopped_ms = stoppage.opening_ms;
        Self { stoppage, stopped_ms, resumes_ms: start_ms + stopped_ms }
    }

    pub fn read_ms(&self, now_ms: u64) -> u64 {
        let to_come_ms = self.resumes_ms.saturating_sub(now_ms);
        now_ms.saturating_sub(self.stopped_ms.saturating_sub(to_come_ms))
    }

    /// A value has been accepted, of an origin that had so many `earlier` ones.
    pub fn stop(&mut self, now_ms: u64, earlier: usize) {
        let due_ms = self.stoppage.per_value_ms.get(earlier).copied().unwrap_or(0);
        let stop_ms = due_ms.min(self.stoppage.most_ms - self.stopped_ms);
        self.stopped_ms += stop_ms;
        self.resumes_ms = self.resumes_ms.max(now_ms) + stop_ms;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stoppages_queue_up_and_have_an_end() {
        let stoppage = Stoppage { opening_ms: 300, per_value_ms: [100, 30], most_ms: 550 };
        let mut clock = Clock::new(stoppage, 1000);
        assert_eq!(
            [900, 1000, 1300, 1400].map(|now_ms| clock.read_ms(now_ms)),
            [900, 1000, 1000, 1100]
        );
        [0, 0, 1].into_iter().for_each(|earlier| clock.stop(1400, earlier));
        assert_eq!([1400, 1630, 1700].map(|now_ms| clock.read_ms(now_ms)), [1100, 1100, 1170]);
        clock.stop(1700, 0);
        assert_eq!(clock.read_ms(2000), 2000 - stoppage.most_ms);
    }
}
