//! What a connection sends, and at what pace: datagrams, QUIC's streams, and knocks.

use std::time::{Duration, Instant};

use basin_protocol::Lane;

use super::{Session, stream_of};
use crate::Shared;
use crate::budget::Budget;
use crate::congestion::Restraint;
use crate::datagram::FAR_ROUND_TRIP;
use crate::envelope::Content;
use crate::lane::{Message, PerLane, Queue};
use crate::path::PARKED_KNOCK_INTERVAL;
use crate::quic::NoWindow;

/// L2: every knock is overdue when a reach wakes. By this time the acknowledgement of a notice has done for one.
const WAKING_PAUSE: Duration = Duration::from_millis(200);

/// Spreads bulk bytes over time, so that an urgent message finds few of them ahead of it.
pub(super) struct Pace {
    pub(super) budget: Budget,
    /// There is more to write when the budget allows.
    pub(super) is_waiting: bool,
}

impl Pace {
    pub(super) const HORIZON: Duration = Duration::from_millis(16);
    const TURN_BYTES: usize = 1140;
    const LEAST_KBIT_S: u32 = 8;
    /// Well within a peer's budget of packets.
    const MOST_KBIT_S: u32 = 8000;
    const NEAR_FACTOR: u32 = 32;
    /// A round trip this far above the least means that the link is slower than it was said to be.
    const LONGEST_QUEUE: Duration = Duration::from_millis(60);
    const QUEUED_DIVISOR: u32 = 4;

    /// On a narrow link, one packet from each witness already takes longer, and is no such sign.
    fn longest_queue(share_kbit_s: u32) -> Duration {
        let turn = Duration::from_millis(8 * Self::TURN_BYTES as u64) / share_kbit_s.max(1);
        Self::LONGEST_QUEUE.max(turn)
    }
}

impl Session {
    /// Sends all that may leave now, taking messages from the outboxes as there is room.
    pub fn send(&mut self, outboxes: &mut PerLane<Queue>, shared: &mut Shared, now: Instant) {
        self.path.send_repairs(&mut shared.out, now);
        self.send_datagrams(&mut outboxes.urgent, shared, now);
        // Reading a stream frees credit, of which the peer must hear.
        let has_read = self.readers.urgent.take_has_read() | self.readers.bulk.take_has_read();
        let has_more = !outboxes.urgent.is_empty()
            || !outboxes.bulk.is_empty()
            || self.writers.bulk.unwritten_bytes > 0;
        if has_read || has_more || self.is_quic_due(now) {
            self.send_by_quic(outboxes, shared, now);
        }
        if self.knock_at(shared).is_some_and(|at| at <= now) {
            self.path.send(Content::Knock(shared.settings.versions), &mut shared.out, now);
        }
    }

    fn send_datagrams(&mut self, outbox: &mut Queue, shared: &mut Shared, now: Instant) {
        let is_queued = self.datagrams.as_ref().is_some_and(|it| it.is_queued(self.round_trip()));
        let is_far = self.is_far() && !is_queued && !self.restraint().applies();
        let Some(datagrams) = &mut self.datagrams else { return };
        datagrams.is_near_by_quic = self.round_trip < FAR_ROUND_TRIP;
        // While the stream is blocked the peer is not reading, and would only drop them.
        while self.writers.urgent.unwritten_bytes == 0
            && let Some(burst) = datagrams.burst(outbox, is_far, now)
        {
            self.path.send_burst(burst, &mut shared.out, now);
        }
        for packet in datagrams.due(is_far, now) {
            self.path.send(Content::Sealed(&packet), &mut shared.out, now);
        }
    }

    /// Urgent messages that may not have arrived, for the next connection to send.
    pub fn take_undelivered(&mut self) -> Vec<Message> {
        self.datagrams.as_mut().map_or_else(Vec::new, |datagrams| datagrams.take_undelivered())
    }

    fn send_by_quic(&mut self, outboxes: &mut PerLane<Queue>, shared: &mut Shared, now: Instant) {
        if self.proved.is_some() {
            self.write_urgent(&mut outboxes.urgent);
            self.pace.is_waiting = false;
            if !self.restraint().applies() {
                self.write_bulk(&mut outboxes.bulk, shared, now);
            }
        }
        self.transmit(shared, now);
        let sent = self.quic.stats().frame_tx;
        let asked = sent.stream + sent.ping + sent.crypto;
        if std::mem::replace(&mut self.watch.asked, asked) < asked && self.watch.check_at.is_none()
        {
            self.watch.check_at = Some(self.next_check_at(shared, now));
        }
        self.quic_due_at = self.quic_deadline();
    }

    fn write_urgent(&mut self, outbox: &mut Queue) {
        let (stream, writer) = (stream_of(Lane::Urgent, self.side), &mut self.writers.urgent);
        writer.load(outbox);
        while writer.write(&mut self.quic, stream, usize::MAX) > 0 {
            writer.load(outbox);
        }
    }

    fn write_bulk(&mut self, outbox: &mut Queue, shared: &Shared, now: Instant) {
        let (stream, kbit_s) = (stream_of(Lane::Bulk, self.side), self.bulk_kbit_s(shared));
        let (writer, gap) = (&mut self.writers.bulk, NoWindow::of(&self.quic).bulk_gap.time());
        self.pace.is_waiting = loop {
            writer.load(outbox);
            if self.pace.budget.ready_at() > now {
                break writer.unwritten_bytes > 0;
            }
            let written_bytes = writer.write(&mut self.quic, stream, Pace::TURN_BYTES) as u64;
            if written_bytes == 0 {
                break false;
            }
            let time = Duration::from_millis(8 * written_bytes) / kbit_s;
            self.pace.budget.spend(time.max(gap), now);
        };
    }

    fn bulk_kbit_s(&self, shared: &Shared) -> u32 {
        let share_kbit_s = self.ticket.bulk_kbit_s.min(shared.share_kbit_s());
        let kbit_s = if !self.is_far() {
            share_kbit_s.saturating_mul(Pace::NEAR_FACTOR)
        } else if self.quic.rtt() > self.round_trip() + Pace::longest_queue(share_kbit_s) {
            share_kbit_s / Pace::QUEUED_DIVISOR
        } else {
            share_kbit_s
        };
        kbit_s.clamp(Pace::LEAST_KBIT_S, Pace::MOST_KBIT_S)
    }

    pub(super) fn knock_at(&self, shared: &Shared) -> Option<Instant> {
        let witness = self.proved.filter(|_| self.is_dialled())?;
        let in_reach_since = shared.in_reach_since.filter(|_| !self.restraint().applies());
        Some(match self.restraint() {
            Restraint::FullAndParked => self.path.sent_at() + PARKED_KNOCK_INTERVAL,
            _ if shared.is_parked => shared.parked_knock_at(witness, self.path.sent_at()),
            _ => (self.path.knock_at(shared.settings.period, in_reach_since))
                .max(shared.parked_or_woke + WAKING_PAUSE),
        })
    }

    pub(super) fn transmit(&mut self, shared: &mut Shared, now: Instant) {
        let (is_dialling, mut packet) = (self.is_dialled() && self.proved.is_none(), Vec::new());
        while let Some(transmit) = self.quic.poll_transmit(now, 1, &mut packet) {
            let bytes = &packet[..transmit.size];
            let content =
                if is_dialling { Content::Dial(self.ticket, bytes) } else { Content::Quic(bytes) };
            self.path.send(content, &mut shared.out, now);
            self.may_owe_acknowledgement = false;
            packet.clear();
        }
    }
}
