//! Datagrams that await an acknowledgement, and when each is sent again.
//!
//! As in RFC 9002, a packet is lost once a later one has been acknowledged, and silence is met by a
//! probe with the newest packets alone, so that a narrow link is never sent a whole burst twice.
//! Unlike there, the probes hardly back off while their [`Retries`] last: an epoch cannot wait.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use super::FAR_ROUND_TRIP;
use super::seal::Window;
use crate::MAX_PACKET_BYTES;
use crate::congestion::{Restraint, Retries};
use crate::lane::Message;

/// The peer's delay in acknowledging, both ends' timers, and a busy processor.
const LEAST_WAIT: Duration = Duration::from_millis(80);
/// The wait stops growing after so many probes.
const QUICK_PROBES: u32 = 3;
/// A peer cannot make its link seem slower than this.
const LONGEST_ROUND_TRIP: Duration = Duration::from_secs(2);
/// These take over four seconds, which is twice as long as a radio stalls. Counting probes and not
/// seconds, a node that was itself stopped blames nobody.
const MOST_PROBES: u32 = 8;
/// A peer whose packets still come is probably behind a full link, which a new handshake would only fill
/// further. But a packet that has fallen out of its window will never be acknowledged.
const MOST_PROBES_WHILE_HEARD: u32 = 32;
const KEPT_ROUND_TRIPS: usize = 8;
/// With this, the first probe waits about as long as the later ones.
const LONGEST_LAG: Duration = Duration::from_millis(400);

/// How long a sender waits for an acknowledgement, after so many probes have had none.
pub fn probe_wait(round_trip: Duration, probes: u32) -> Duration {
    let back_off = LEAST_WAIT * (1 << probes.min(QUICK_PROBES));
    back_off.max(round_trip * 3 / 2 + LEAST_WAIT)
}

/// Whether a probe is sent twice over a radio, after so many before it. Losses come in bursts, so
/// the first few are, if they are short.
pub fn is_probe_doubled(probe_bytes: usize, probes: u32) -> bool {
    probes < QUICK_PROBES && probe_bytes <= MAX_PACKET_BYTES / 2
}

struct Packet {
    number: u64,
    sealed: Vec<u8>,
    /// The whole burst's.
    messages: Arc<[Message]>,
    first_sent_at: Instant,
    sent_at: Instant,
    /// Set once it counts as lost.
    resend_at: Option<Instant>,
}

pub struct Unacknowledged {
    /// Oldest first.
    packets: Vec<Packet>,
    /// The last few, newest first. Never empty.
    round_trips: VecDeque<Duration>,
    /// See [`Unacknowledged::round_trip`].
    round_trip: Duration,
    /// The least that the datagrams have certainly taken on this path.
    least_round_trip: Duration,
    /// The last few round trips, newest first, with zero for each that a loss would explain.
    lags: [Duration; 4],
    resent_at: Option<Instant>,
    probe_at: Option<Instant>,
    probes: u32,
    /// Those since the peer's last packet of any kind.
    silent_probes: u32,
    retries: Retries,
    period: Duration,
    /// The greater of what the two ends ask.
    restraint: Restraint,
    /// When the wait for `probe_at` began.
    waiting_since: Instant,
    /// False from the waking of a dormant connection until a packet is acknowledged.
    pub has_worked: bool,
}

impl Unacknowledged {
    pub fn new(round_trip: Duration, period: Duration, now: Instant) -> Self {
        let (packets, round_trips) = (Vec::new(), [round_trip].into());
        Self {
            packets,
            round_trips,
            round_trip: round_trip.min(LONGEST_ROUND_TRIP),
            least_round_trip: Duration::MAX,
            lags: Default::default(),
            resent_at: None,
            probe_at: None,
            probes: 0,
            silent_probes: 0,
            retries: Retries::new(period, now),
            period,
            restraint: Restraint::None,
            waiting_since: now,
            has_worked: true,
        }
    }

    /// Stalls and losses only ever lengthen a sample, and would spoil a mean for many epochs. So
    /// this is the one that a third of them lie below.
    pub fn round_trip(&self) -> Duration {
        self.round_trip
    }

    /// How long to wait after so many probes. A copy only adds to the work of a peer that is slow to read.
    /// A radio's stall looks the same, so there it takes two slow answers.
    fn wait(&self, probes: u32) -> Duration {
        let mut lags = self.lags;
        lags.sort_unstable_by(|a, b| b.cmp(a));
        let lag = lags[usize::from(self.least_round_trip >= FAR_ROUND_TRIP)];
        probe_wait(self.round_trip.max(lag.min(LONGEST_LAG)), probes)
    }

    fn note_round_trip(&mut self, sample: Duration) {
        self.round_trips.truncate(KEPT_ROUND_TRIPS - 1);
        self.round_trips.push_front(sample);
        let mut sorted = [Duration::MAX; KEPT_ROUND_TRIPS];
        sorted.iter_mut().zip(&self.round_trips).for_each(|(place, it)| *place = *it);
        sorted.sort_unstable();
        self.round_trip = sorted[self.round_trips.len() / 3].min(LONGEST_ROUND_TRIP);
    }

    pub fn least_round_trip(&self) -> Duration {
        self.least_round_trip
    }

    pub fn time_anew(&mut self, now: Instant) {
        (self.least_round_trip, self.resent_at) = (Duration::MAX, Some(now));
    }

    pub fn messages(&self) -> impl Iterator<Item = &Message> {
        self.packets.iter().flat_map(|it| &*it.messages)
    }

    pub fn bytes(&self) -> usize {
        self.packets.iter().map(|packet| packet.sealed.len()).sum()
    }

    pub fn oldest(&self) -> Option<u64> {
        self.packets.first().map(|packet| packet.number)
    }

    /// A packet and its first probe have both gone unanswered.
    pub fn is_overdue(&self) -> bool {
        self.probes > 1
    }

    pub fn is_given_up(&self) -> bool {
        self.silent_probes > MOST_PROBES || self.probes > MOST_PROBES_WHILE_HEARD
    }

    pub fn note_peer_is_alive(&mut self) {
        self.silent_probes = 0;
    }

    fn probe_at(&self) -> Option<Instant> {
        let restrained = self.waiting_since + self.restraint.least_wait(self.period, self.probes);
        self.probe_at.map(|at| at.max(self.retries.ready_at()).max(restrained))
    }

    fn wait_anew(&mut self, now: Instant) {
        self.waiting_since = now;
        self.probe_at = self.oldest().map(|_| now + self.wait(self.probes));
    }

    /// A full link has no room for what is stale. The newest packet stays, or a dead peer would not be noticed.
    pub fn restrain(&mut self, restraint: Restraint, now: Instant) {
        let before = std::mem::replace(&mut self.restraint, restraint);
        if restraint == Restraint::FullAndParked && before != restraint {
            self.packets.clear();
            self.forget_probes(now);
        } else if restraint.applies() {
            let stale = self.packets.partition_point(|it| it.first_sent_at + self.period < now);
            self.packets.drain(..stale.min(self.packets.len().saturating_sub(1)));
        }
    }

    pub fn push(&mut self, number: u64, sealed: Vec<u8>, messages: Arc<[Message]>, now: Instant) {
        let (first_sent_at, sent_at) = (now, now);
        self.packets.push(Packet {
            number,
            sealed,
            messages,
            first_sent_at,
            sent_at,
            resend_at: None,
        });
        if self.probe_at.is_none() {
            self.wait_anew(now);
        }
    }

    /// Takes the peer's window, which it had held back for `delay`.
    pub fn acknowledge(&mut self, window: Window, delay: Duration, now: Instant) {
        let arrived = self.packets.extract_if(.., |it| window.has(it.number) == Some(true));
        let times = arrived.map(|packet| (packet.first_sent_at, packet.sent_at));
        let Some((sent_at, copied_at)) = times.min() else { return };
        self.has_worked = true;
        let sample = now.saturating_duration_since(sent_at + delay);
        self.note_round_trip(sample);
        // The peer may count its delay from the copy of an earlier packet, which shortens the sample.
        let is_exact = self.resent_at.is_none_or(|at| at + LONGEST_ROUND_TRIP / 2 < sent_at);
        let at_most = if is_exact { sample } else { now.saturating_duration_since(sent_at) };
        self.least_round_trip = self.least_round_trip.min(at_most);
        // After a loss, the answer follows the latest copy by one round trip. One that is sooner is for an earlier copy.
        let (least, lag) =
            (self.least_round_trip, now.saturating_duration_since(copied_at + delay));
        let is_slow =
            lag > least * 3 / 2 + LEAST_WAIT / 2 || (copied_at > sent_at && lag < least * 3 / 4);
        self.lags.rotate_right(1);
        self.lags[0] = if is_slow { sample } else { Duration::ZERO };
        let round_trip = self.round_trip();
        for packet in self.packets.iter_mut().filter(|it| it.number < window.newest) {
            // It may only have been overtaken.
            let copies = u32::from(packet.sent_at > packet.first_sent_at);
            let wait = self.restraint.least_wait(self.period, copies).max(round_trip * 3 / 2);
            packet.resend_at = Some(packet.sent_at + wait);
        }
        self.forget_probes(now);
    }

    pub fn change_path(&mut self, now: Instant) {
        self.retries.renew(now);
        self.forget_probes(now);
    }

    pub fn wake(&mut self, now: Instant) {
        self.has_worked = false;
        self.change_path(now);
    }

    fn forget_probes(&mut self, now: Instant) {
        (self.probes, self.silent_probes) = (0, 0);
        self.wait_anew(now);
    }

    /// They all went to an address that the peer no longer has.
    pub fn resend_all(&mut self, now: Instant) {
        self.packets.iter_mut().for_each(|packet| packet.resend_at = Some(now));
    }

    /// The packets to send again now.
    pub fn due(&mut self, is_far: bool, now: Instant) -> Vec<Vec<u8>> {
        let earlier_probes = self.probes;
        if self.probe_at().is_some_and(|at| at <= now) {
            self.probe(now);
        }
        let mut due = Vec::new();
        for packet in &mut self.packets {
            if packet.resend_at.take_if(|at| *at <= now).is_some() {
                (packet.sent_at, self.resent_at) = (now, Some(now));
                due.push(packet.sealed.clone());
            }
        }
        let may_double = is_far && self.retries.ready_at() <= now;
        if may_double && is_probe_doubled(due.iter().map(Vec::len).sum(), earlier_probes) {
            due.extend_from_within(..);
        }
        due
    }

    fn probe(&mut self, now: Instant) {
        self.probes += 1;
        self.silent_probes += 1;
        self.retries.spend(now);
        self.wait_anew(now);
        let (mut probe_bytes, is_given_up) = (0, self.is_given_up());
        let most = if self.restraint.applies() { 1 } else { usize::MAX };
        for packet in self.packets.iter_mut().rev().take(most) {
            probe_bytes += packet.sealed.len();
            if probe_bytes <= MAX_PACKET_BYTES && !is_given_up {
                packet.resend_at = Some(now);
            }
        }
        if is_given_up {
            self.probe_at = Some(now);
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.packets.iter().filter_map(|packet| packet.resend_at).chain(self.probe_at()).min()
    }

    /// The messages that may not have arrived, oldest first.
    pub fn take_messages(&mut self) -> Vec<Message> {
        self.packets.dedup_by(|one, other| Arc::ptr_eq(&one.messages, &other.messages));
        self.packets.drain(..).flat_map(|packet| packet.messages.to_vec()).collect()
    }
}
