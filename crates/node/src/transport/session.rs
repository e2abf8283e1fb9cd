//! One QUIC connection to a peer, from its handshake to its end.

use std::time::{Duration, Instant};

use basin_reading::NodeKey;
use bytes::Bytes;
use quinn_proto::{
    Connection, ConnectionError, ConnectionHandle, Dir, Endpoint, EndpointEvent, Event,
    StreamEvent, StreamId,
};

use super::credit::{Allowance, Downlink, Ration};
use super::frame::Inbox;
use super::outbox::Outbox;
use super::repair::{self, Parity, Repair};
use super::uplink::{Counters, Path};
use super::urgent::{Arrived, Progress};
use super::{PerLane, Settings, Shared, bulk, urgent};

/// How long a near path gets repairs after it has lost a packet.
const LOSS_MEMORY: Duration = Duration::from_secs(60);
/// A peer that answers nothing for so many checks is sent nothing more, and knocked at instead.
const SILENT_CHECKS_UNTIL_DORMANT: u32 = 8;
/// Its connection is kept for longer: it may only be busy, and a handshake would add to its work.
const SILENT_CHECKS: u32 = 50;
const SILENT_CHECKS_IN_HANDSHAKE: u32 = 16;
/// Unless its return would set off a burst of stale messages that costs more than a handshake.
const BACKLOG_BYTES: usize = 4 * 1024;
/// Two full packets: the most that an urgent message may find ahead of it on a far path.
const BULK_TURN_BYTES: usize = 2 * 1160;
/// QUIC's own limit on unacknowledged bytes, which applies only while bulk is being written.
const NO_WINDOW: u64 = u32::MAX as u64;

/// Something that no honest peer does.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("{0}")]
pub struct Abuse(pub &'static str);

#[derive(Debug, thiserror::Error)]
pub enum Ending {
    #[error(transparent)]
    Abuse(#[from] Abuse),
    #[error(transparent)]
    Quic(#[from] ConnectionError),
    #[error("it stopped answering")]
    Silence,
}

pub struct Session {
    pub handle: ConnectionHandle,
    pub quic: Connection,
    /// Whether the peer has proved its key. Until then nothing is read or written.
    pub is_established: bool,
    /// The peer has long been silent, so nothing is sent until it is heard again.
    pub is_dormant: bool,
    /// Tells this session from every other of the node.
    serial: u64,
    urgent_out: urgent::Sender,
    urgent_in: urgent::Receiver,
    bulk_out: bulk::Sender,
    bulk_in: bulk::Receiver,
    /// What the peer is allowed now, and when a spent ration will change that.
    allowance: Allowance,
    renewed_at: Option<Instant>,
    pub ration: Option<Ration>,
    watch: Option<Watch>,
    lost_packets: u64,
    lossy_until: Option<Instant>,
    scratch: Vec<u8>,
}

/// Runs while the peer owes an answer.
#[derive(Clone, Copy)]
struct Watch {
    check_at: Instant,
    acks_seen: u64,
    silent_checks: u32,
}

impl Watch {
    fn interval(settings: &Settings) -> Duration {
        (settings.delta * 4).max(Duration::from_millis(500))
    }
}

impl Session {
    pub fn new((handle, quic): (ConnectionHandle, Connection)) -> Self {
        Self {
            handle,
            quic,
            is_established: false,
            is_dormant: false,
            serial: 0,
            urgent_out: urgent::Sender::default(),
            urgent_in: urgent::Receiver::default(),
            bulk_out: bulk::Sender::default(),
            bulk_in: bulk::Receiver::default(),
            allowance: Allowance::FAR,
            renewed_at: None,
            ration: None,
            watch: None,
            lost_packets: 0,
            lossy_until: None,
            scratch: Vec::new(),
        }
    }

    /// Acts on whatever the last packet or timer has changed.
    pub fn absorb(
        &mut self,
        endpoint: &mut Endpoint,
        inboxes: &mut PerLane<Inbox>,
        counters: &mut Counters,
    ) -> Result<(), Ending> {
        // The endpoint hears that a connection is over from `discard`, and only once.
        while let Some(event) = self.quic.poll_endpoint_events().filter(|event| !event.is_drained())
        {
            if let Some(reply) = endpoint.handle_event(self.handle, event) {
                self.quic.handle_event(reply);
            }
        }
        let mut readable = Vec::new();
        while let Some(event) = self.quic.poll() {
            self.note(event, &mut readable, counters)?;
        }
        if self.is_established {
            self.read_urgent(readable, &mut inboxes.urgent, counters)?;
            self.read_bulk(&mut inboxes.bulk)?;
        }
        Ok(())
    }

    fn note(
        &mut self,
        event: Event,
        readable: &mut Vec<StreamId>,
        counters: &mut Counters,
    ) -> Result<(), Ending> {
        match event {
            Event::Connected => {
                counters.connections += 1;
                self.serial = counters.connections;
                self.is_established = true;
            }
            Event::ConnectionLost { reason } => return Err(reason.into()),
            Event::Stream(StreamEvent::Readable { id }) if id.dir() == Dir::Uni => {
                readable.push(id)
            }
            Event::Stream(StreamEvent::Readable { id }) if id.initiator() == self.quic.side() => {
                self.bulk_out.read_replies(&mut self.quic)?;
            }
            Event::Stream(StreamEvent::Finished { id }) => self.urgent_out.acknowledge(id),
            Event::Stream(StreamEvent::Stopped { .. }) => Err(Abuse("it stopped a stream"))?,
            _ => {}
        }
        Ok(())
    }

    fn read_urgent(
        &mut self,
        mut readable: Vec<StreamId>,
        inbox: &mut Inbox,
        counters: &mut Counters,
    ) -> Result<(), Abuse> {
        let mut deliver = |arrived: Option<Arrived>| {
            if let Some(Arrived { frame, repaired }) = arrived {
                counters.repaired_messages += u64::from(repaired);
                counters.refused_messages += u64::from(!inbox.push(frame));
            }
        };
        readable.extend(std::iter::from_fn(|| self.quic.streams().accept(Dir::Uni)));
        for id in readable {
            deliver(self.urgent_in.read(&mut self.quic, id)?);
        }
        while let Some(datagram) = self.quic.datagrams().recv() {
            let parity = Parity::decode(datagram).ok_or(Abuse("it sent a malformed repair"))?;
            deliver(self.urgent_in.add_parity(parity)?);
        }
        Ok(())
    }

    fn read_bulk(&mut self, inbox: &mut Inbox) -> Result<(), Abuse> {
        if self.bulk_in.stream.is_none() {
            self.bulk_in.stream = self.quic.streams().accept(Dir::Bi);
        }
        if inbox.is_empty()
            && let Some(frame) = self.bulk_in.read_frame(&mut self.quic)?
        {
            inbox.push(frame);
        }
        Ok(())
    }

    /// Runs QUIC's timers, and gives up on a peer that has been silent for too long.
    pub fn run_timers(&mut self, settings: &Settings, now: Instant) -> Result<(), Ending> {
        self.quic.handle_timeout(now);
        let Some(watch) = self.watch.as_mut().filter(|watch| watch.check_at <= now) else {
            return Ok(());
        };
        let acks_seen = self.quic.stats().frame_rx.acks;
        let has_answered = self.is_established && acks_seen > watch.acks_seen;
        let silent_checks = if has_answered { 0 } else { watch.silent_checks + 1 };
        *watch = Watch { check_at: now + Watch::interval(settings), acks_seen, silent_checks };
        if silent_checks >= self.patience() {
            return Err(Ending::Silence);
        }
        self.is_dormant = self.is_established && silent_checks >= SILENT_CHECKS_UNTIL_DORMANT;
        // QUIC's own probes back off, and would be slow to notice that a partition has healed.
        if !has_answered {
            self.quic.ping();
        }
        Ok(())
    }

    /// Shows a peer that has knocked that the connection still works.
    pub fn rouse(&mut self) {
        self.is_dormant = false;
        self.quic.ping();
    }

    fn patience(&self) -> u32 {
        if !self.is_established {
            SILENT_CHECKS_IN_HANDSHAKE
        } else if self.urgent_out.unacked_bytes() > BACKLOG_BYTES {
            SILENT_CHECKS_UNTIL_DORMANT
        } else {
            SILENT_CHECKS
        }
    }

    pub fn send_urgent(
        &mut self,
        to: NodeKey,
        outbox: &mut Outbox,
        shared: &mut Shared,
        now: Instant,
    ) {
        while let Some((stream_index, parcel)) = self.urgent_out.current(&mut self.quic, outbox) {
            let frame = parcel.frame;
            let rounds = self.repair_rounds(shared, now);
            let row_bytes = repair::row_bytes(frame.len()).filter(|_| rounds > 0);
            if self.write_rows(row_bytes.filter(|row| *row < frame.len()), shared, now)
                == Progress::Blocked
            {
                break;
            }
            if row_bytes.is_some() {
                let expires_at = now + 2 * shared.settings.delta;
                let session = self.serial;
                let repair = Repair { session, stream_index, frame, round: 0, rounds, expires_at };
                shared.repairs.push(to, repair, now);
            }
        }
    }

    /// Gives each row a packet of its own, so that one loss takes one row.
    fn write_rows(
        &mut self,
        row_bytes: Option<usize>,
        shared: &mut Shared,
        now: Instant,
    ) -> Progress {
        loop {
            if row_bytes.is_some() {
                self.transmit(shared, now);
            }
            match self.urgent_out.write(&mut self.quic, row_bytes.unwrap_or(usize::MAX)) {
                Progress::More => {}
                done_or_blocked => return done_or_blocked,
            }
        }
    }

    fn repair_rounds(&mut self, shared: &Shared, now: Instant) -> usize {
        if self.path(shared) == Path::Far {
            return shared.settings.repairs;
        }
        let lost_packets = self.quic.stats().path.lost_packets;
        if std::mem::replace(&mut self.lost_packets, lost_packets) < lost_packets {
            self.lossy_until = Some(now + LOSS_MEMORY);
        }
        usize::from(self.lossy_until.is_some_and(|until| now < until)).min(shared.settings.repairs)
    }

    /// Queues a repair packet. Returns whether the message still needed one.
    pub fn queue_repair(&mut self, repair: &Repair, now: Instant) -> bool {
        let is_needed = repair.session == self.serial
            && now < repair.expires_at
            && self.urgent_out.awaits(repair.stream_index);
        is_needed
            && Parity::new(repair.stream_index, repair.frame.bytes(), repair.round)
                .and_then(|parity| parity.encode())
                .is_some_and(|datagram| self.quic.datagrams().send(datagram, true).is_ok())
    }

    pub fn is_writing_bulk(&self) -> bool {
        self.bulk_out.is_writing()
    }

    /// Takes one turn. Returns whether there may be more to write.
    pub fn send_bulk(&mut self, outbox: &mut Outbox, shared: &Shared) -> bool {
        let turn_bytes = if self.path(shared) == Path::Far { BULK_TURN_BYTES } else { usize::MAX };
        self.quic.set_send_window(self.quic.congestion_state().metrics().congestion_window);
        let written_bytes = self.bulk_out.write(&mut self.quic, outbox, turn_bytes);
        self.quic.set_send_window(NO_WINDOW);
        written_bytes == turn_bytes
    }

    /// Sets the peer's allowance, and grants what need not wait for room on the downlink.
    pub fn renew_credit(&mut self, shared: &Shared, now: Instant) {
        let ration = self.ration.as_ref().filter(|_| self.path(shared) == Path::Far);
        self.renewed_at = ration.and_then(|ration| ration.renewed_at(now));
        let allowance = match self.path(shared) {
            Path::Near => Allowance::NEAR,
            Path::Far => ration.map_or(Allowance::FAR, |ration| ration.allowance(now)),
        };
        if std::mem::replace(&mut self.allowance, allowance) != allowance {
            self.quic.set_receive_window(allowance.window_bytes.into());
            self.quic.set_max_concurrent_streams(Dir::Uni, allowance.urgent_streams.into());
        }
        if allowance == Allowance::NEAR {
            self.bulk_in.grant(self.bulk_in.shortfall_bytes(allowance));
        }
    }

    pub fn awaits_grant(&self) -> bool {
        self.bulk_in.shortfall_bytes(self.allowance) > 0
    }

    /// Takes one turn.
    pub fn grant(&mut self, downlink: &mut Downlink, now: Instant) {
        let turn_bytes = self.bulk_in.shortfall_bytes(self.allowance).min(Downlink::TURN_BYTES);
        downlink.book_grant(self.bulk_in.grant(turn_bytes), now);
    }

    pub fn transmit(&mut self, shared: &mut Shared, now: Instant) {
        if self.is_dormant {
            return;
        }
        self.bulk_in.write_replies(&mut self.quic);
        let path = self.path(shared);
        while let Some(transmit) = self.quic.poll_transmit(now, 1, &mut self.scratch) {
            shared.uplink.push(transmit.destination, &self.scratch[..transmit.size], path, now);
            self.scratch.clear();
        }
        if self.is_established && self.urgent_out.is_idle() && self.bulk_out.is_idle() {
            self.watch = None;
        } else if self.watch.is_none() {
            self.watch = Some(Watch {
                check_at: now + Watch::interval(&shared.settings),
                acks_seen: self.quic.stats().frame_rx.acks,
                silent_checks: 0,
            });
        }
    }

    pub fn deadline(&mut self) -> Option<Instant> {
        let check_at = self.watch.map(|watch| watch.check_at);
        [self.quic.poll_timeout(), check_at, self.renewed_at].into_iter().flatten().min()
    }

    fn path(&self, shared: &Shared) -> Path {
        if self.is_established { shared.uplink.path(self.quic.min_rtt()) } else { Path::Near }
    }

    /// Tells the peer, once, that the connection is over.
    pub fn say_goodbye(&mut self, shared: &mut Shared, now: Instant) {
        self.is_dormant = false;
        self.quic.close(now, 0u32.into(), Bytes::new());
        self.transmit(shared, now);
    }

    /// Forgets the connection, and keeps what it may not have delivered for the next one.
    pub fn discard(self, endpoint: &mut Endpoint, outboxes: &mut PerLane<Outbox>) {
        endpoint.handle_event(self.handle, EndpointEvent::drained());
        outboxes.urgent.restore(self.urgent_out.into_unacked());
        outboxes.bulk.restore(self.bulk_out.into_unreceipted());
    }
}
