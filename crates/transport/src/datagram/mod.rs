//! Urgent messages, in datagrams beside a QUIC connection.
//!
//! QUIC acknowledges every packet, its own datagrams too, and an acknowledgement is as long as most
//! of an epoch's messages. Here the [`Lane`] decides what is acknowledged and what is repaired, and
//! one lost packet holds up no other message. QUIC still proves the keys, and carries whatever is
//! too much for a `burst`.

mod burst;
mod header;
mod resend;
mod seal;

use std::sync::Arc;
use std::time::{Duration, Instant};

use basin_protocol::Lane;
use quinn_proto::Connection;

use self::burst::Rows;
pub use self::burst::row_count;
use self::header::{Ack, Header, Place};
use self::resend::Unacknowledged;
pub use self::resend::{is_probe_doubled, probe_wait};
use self::seal::{Opened, Opener, Sealer, Window, number_near};
use crate::congestion::Restraint;
use crate::lane::{Message, Queue, Room};
use crate::{Counters, Loss};

/// A longer message goes by QUIC's stream, as do all while so much is unacknowledged (B2).
pub const MAX_BURST_BYTES: usize = burst::ROOM.bytes;
/// On a shorter path a retransmission is quick, and the link is no cellular modem.
pub const FAR_ROUND_TRIP: Duration = Duration::from_millis(15);
/// A radio's jitter adds less to its round trip.
const SHORTEST_QUEUE: Duration = Duration::from_millis(80);
/// An acknowledgement waits so long for a reply to ride on, and for the rest of its burst.
const ACK_DELAY: Duration = Duration::from_millis(32);
/// A peer that has been quiet for so long is asked to acknowledge the next burst, whatever its lane.
/// Otherwise its death might never be noticed.
const QUIET_LIMIT: Duration = Duration::from_secs(6);
/// Datagrams have no flow control. Beyond this, the oldest messages that wait for the inbox are dropped.
const UNREAD_ROOM: Room = Room { messages: 256, bytes: 64 * 1024 };

pub(crate) struct Datagrams {
    sealer: Sealer,
    opener: Opener,
    unacknowledged: Unacknowledged,
    rows: Rows,
    unread: Queue,
    heard_at: Instant,
    ack_owed_since: Option<Instant>,
    acked_at: Instant,
    /// To be shown in the next packet.
    token: Option<u64>,
    /// Whether QUIC has timed the path as near, and whether the peer says that it has.
    pub is_near_by_quic: bool,
    is_near_by_the_peer: bool,
    own_restraint: Restraint,
    peers_restraint: Restraint,
    pub loss: Loss,
    /// The newest of this node's numbers that the peer's windows have shown.
    newest_shown: u64,
    period: Duration,
}

/// The sealed packets of one burst.
pub(crate) struct Burst {
    pub packets: Vec<Vec<u8>>,
    pub is_repaired: bool,
}

impl Datagrams {
    /// For a connection whose handshake has just ended.
    pub fn new(quic: &Connection, period: Duration, now: Instant) -> Option<Self> {
        let (sealer, opener) = seal::keys(quic.crypto_session(), quic.side())?;
        Some(Self {
            sealer,
            opener,
            unacknowledged: Unacknowledged::new(quic.min_rtt(), period, now),
            rows: Rows::default(),
            unread: Queue::default(),
            heard_at: now,
            ack_owed_since: None,
            acked_at: now,
            token: None,
            is_near_by_quic: false,
            is_near_by_the_peer: false,
            own_restraint: Restraint::None,
            peers_restraint: Restraint::None,
            loss: Loss::default(),
            newest_shown: 0,
            period,
        })
    }

    /// Takes a packet. Returns the token that it shows, if it is genuine and new.
    pub fn receive(&mut self, packet: &[u8], counters: &mut Counters, now: Instant) -> Option<u64> {
        // Nearly every repair is the copy of a packet that has just come, and says nothing new.
        if now < self.heard_at + ACK_DELAY && self.opener.claims_the_newest(packet) {
            return None;
        }
        let newest_before = self.opener.window().newest;
        let Some(Opened { number, is_new, plain }) = self.opener.open(packet) else {
            counters.refused_packets += 1;
            return None;
        };
        let mut row = &plain[..];
        let header = Header::decode(&mut row)?;
        // A copy follows its original closely. One that comes later shows that the answer was lost.
        if header.wants_ack && (is_new || self.acked_at + ACK_DELAY <= now) {
            self.ack_owed_since.get_or_insert(now);
        }
        if !is_new {
            return None;
        }
        // What a cut has swallowed says nothing of the link that is back.
        let was_cut = self.heard_at + self.period * 3 / 2 < now;
        let mut loss = self.opener.window().loss_after(newest_before);
        (self.heard_at, self.is_near_by_the_peer) = (now, header.is_near);
        self.unacknowledged.note_peer_is_alive();
        if let Some(Ack { newest_low_bits, missing, delay_ms }) = header.ack {
            let newest = number_near(self.sealer.newest(), newest_low_bits)?;
            let delay = Duration::from_millis(delay_ms.into());
            let window = Window { newest, missing };
            loss += window.loss_after(self.newest_shown);
            self.newest_shown = self.newest_shown.max(newest);
            self.unacknowledged.acknowledge(window, delay, now);
        }
        if !was_cut {
            self.loss += loss;
        }
        // A copy says what held when it was sealed.
        if number > newest_before {
            self.peers_restraint = header.restraint;
            self.restrain(self.own_restraint, now);
        }
        let joined =
            header.place.map(|place| self.rows.add(number, place, row).unwrap_or_default());
        for bytes in burst::decode(joined.as_deref().unwrap_or(row)) {
            self.unread.push(Message { bytes, lane: Lane::Urgent, since: now });
        }
        counters.refused_messages += self.unread.drop_excess(UNREAD_ROOM);
        header.token
    }

    pub fn restrain(&mut self, own: Restraint, now: Instant) {
        self.own_restraint = own;
        self.unacknowledged.restrain(own.max(self.peers_restraint), now);
    }

    pub fn restraint(&self) -> Restraint {
        self.own_restraint.max(self.peers_restraint)
    }

    /// A crowd's handshakes stand in a queue, and so do most of a witness's packets, which leave in bursts.
    /// So one quick round trip at either end will do. Otherwise needless repairs would keep that queue full.
    pub fn is_near(&self) -> bool {
        self.is_timed_as_near()
            || self.is_near_by_the_peer
            || self.unacknowledged.round_trip() < FAR_ROUND_TRIP
    }

    /// Whether most packets stand in a queue, which a repair would only lengthen (L5).
    pub fn is_queued(&self, least_by_quic: Duration) -> bool {
        let least = least_by_quic.min(self.unacknowledged.least_round_trip());
        self.unacknowledged.round_trip() > least + least.max(SHORTEST_QUEUE)
    }

    fn is_timed_as_near(&self) -> bool {
        self.is_near_by_quic || self.unacknowledged.least_round_trip() < FAR_ROUND_TRIP
    }

    /// The dialler is on another network.
    pub fn time_anew(&mut self, now: Instant) {
        (self.is_near_by_quic, self.is_near_by_the_peer) = (false, false);
        self.unacknowledged.time_anew(now);
    }

    /// The messages that are being sent until they are acknowledged.
    pub fn resending(&self) -> impl Iterator<Item = &Message> {
        self.unacknowledged.messages().filter(|it| it.lane.is_resent())
    }

    pub fn read(&mut self) -> Option<Message> {
        self.unread.pop()
    }

    /// Seals the outbox's first messages, as many as there is room for.
    pub fn burst(&mut self, outbox: &mut Queue, is_far: bool, now: Instant) -> Option<Burst> {
        if outbox.is_empty() {
            return None;
        }
        // A packet that falls out of the peer's window can never be acknowledged.
        let lag = self.unacknowledged.oldest().map_or(0, |oldest| self.sealer.newest() - oldest);
        let bytes = MAX_BURST_BYTES.checked_sub(self.unacknowledged.bytes());
        let room = Room { bytes: bytes.filter(|_| lag < Window::NUMBERS / 2)?, ..burst::ROOM };
        let messages = outbox.pop_within(room);
        if messages.is_empty() {
            return None;
        }
        // On a near path it is soon enough to resend, but not every lane is resent.
        let is_repaired = !self.restraint().applies()
            && messages.iter().any(|it| it.lane.is_repaired() && (is_far || !it.lane.is_resent()));
        // A parked witness repeats its notice to whoever goes on speaking, which costs less than to have all answer.
        let wants_ack = self.own_restraint != Restraint::FullAndParked
            && (messages.iter().any(|it| it.lane.is_resent())
                || self.heard_at + QUIET_LIMIT <= now);
        let (bytes, messages) = (burst::encode(&messages), Arc::from(messages));
        let rows = bytes.chunks(bytes.len().div_ceil(row_count(bytes.len(), is_repaired)));
        let (count, mut packets) = (rows.len() as u8, Vec::new());
        for (row, index) in rows.zip(0..) {
            let place = (count > 1).then_some(Place { index, count });
            let packet = self.seal(Header { wants_ack, place, ..Header::default() }, row, now);
            if wants_ack {
                let number = self.sealer.newest();
                self.unacknowledged.push(number, packet.clone(), Arc::clone(&messages), now);
            }
            packets.push(packet);
        }
        Some(Burst { packets, is_repaired })
    }

    /// Whatever is owed to the peer rides along.
    fn seal(&mut self, header: Header, row: &[u8], now: Instant) -> Vec<u8> {
        let Window { newest, missing } = self.opener.window();
        let ack = self.ack_owed_since.take().map(|since| {
            self.acked_at = now;
            let delay_ms = (now - since).as_millis().try_into().unwrap_or(u8::MAX);
            Ack { newest_low_bits: newest as u16, missing, delay_ms }
        });
        let (is_near, restraint) = (self.is_timed_as_near(), self.own_restraint);
        self.sealer.seal(
            &Header { ack, is_near, restraint, token: self.token.take(), ..header }.encode(row),
        )
    }

    /// Packets that are due again, and one for what has found no burst to ride on.
    pub fn due(&mut self, is_far: bool, now: Instant) -> Vec<Vec<u8>> {
        let mut packets = self.unacknowledged.due(is_far, now);
        if self.token.is_some() || self.ack_at().is_some_and(|at| at <= now) {
            packets.push(self.seal(Header::default(), &[], now));
        }
        packets
    }

    fn ack_at(&self) -> Option<Instant> {
        self.ack_owed_since.map(|since| since + ACK_DELAY)
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.unacknowledged.deadline().into_iter().chain(self.ack_at()).min()
    }

    /// Answers a challenge.
    pub fn show(&mut self, token: u64) {
        self.token = Some(token);
    }

    /// Repeats what went to the peer's former address, the last acknowledgement included.
    pub fn repeat(&mut self, now: Instant) {
        self.unacknowledged.resend_all(now);
        self.ack_owed_since.get_or_insert(now);
    }

    /// Repeats what left by this node's former network, with all its tries anew.
    pub fn change_path(&mut self, now: Instant) {
        self.unacknowledged.change_path(now);
        self.repeat(now);
    }

    /// An empty packet that asks for an acknowledgement, and is not sent again.
    pub fn hail(&mut self, now: Instant) -> Vec<u8> {
        self.seal(Header { wants_ack: true, ..Header::default() }, &[], now)
    }

    pub fn wake(&mut self, now: Instant) {
        self.unacknowledged.wake(now);
    }

    pub fn has_worked(&self) -> bool {
        self.unacknowledged.has_worked
    }

    pub fn round_trip(&self) -> Duration {
        self.unacknowledged.round_trip()
    }

    pub fn is_overdue(&self) -> bool {
        self.unacknowledged.is_overdue()
    }

    /// Whether the peer has stopped acknowledging.
    pub fn is_silent(&self) -> bool {
        self.unacknowledged.is_given_up()
    }

    /// What is owed another try on the next connection, oldest first.
    pub fn take_undelivered(&mut self) -> Vec<Message> {
        let mut messages = self.unacknowledged.take_messages();
        messages.retain(|message| message.lane.is_resent());
        messages
    }
}
