//! How QUIC is tuned for short bursts five seconds apart.

use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use basin_protocol::Identity;
use basin_reading::NodeKey;
use quinn_proto::congestion::{Controller, ControllerFactory, ControllerMetrics};
use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn_proto::{
    AckFrequencyConfig, ClientConfig, Endpoint, EndpointConfig, NoneTokenStore,
    RandomConnectionIdGenerator, RttEstimator, ServerConfig, TransportConfig,
};

use super::credit::Allowance;
use super::tls;

/// QUIC's least packet size, which every path carries. Nothing probes for more.
pub const MAX_PACKET_BYTES: usize = 1200;
/// Unacknowledged urgent messages to one peer: ten times the most that liars get an honest station
/// to send in two round trips. quinn comes to keep about 200 bytes for each, used or not.
pub const MAX_URGENT_STREAMS: u32 = 100;
/// What a peer may send on a stream before any of it is read.
pub const STREAM_WINDOW_BYTES: u32 = 64 * 1024;
/// An endpoint here has one peer and at most two connections.
const CONNECTION_ID_BYTES: usize = 3;
/// A burst shorter than this is acknowledged once, by a timer or by the reply.
const PACKETS_PER_ACK: u32 = 10;

pub struct Parameters {
    endpoint: Arc<EndpointConfig>,
    transport: Arc<TransportConfig>,
}

impl Default for Parameters {
    fn default() -> Self {
        let mut endpoint = EndpointConfig::default();
        endpoint
            .cid_generator(|| Box::new(RandomConnectionIdGenerator::new(CONNECTION_ID_BYTES)))
            // Keeps QUIC's packets distinct from knocks.
            .grease_quic_bit(false);

        let mut acks = AckFrequencyConfig::default();
        acks.ack_eliciting_threshold(PACKETS_PER_ACK.into())
            .reordering_threshold(0u32.into())
            // quinn lowers this to the round trip, but not below 25 ms.
            .max_ack_delay(Some(Duration::from_millis(50)));

        let mut transport = TransportConfig::default();
        transport
            .max_concurrent_uni_streams(MAX_URGENT_STREAMS.into())
            .max_concurrent_bidi_streams(1u32.into())
            .stream_receive_window(STREAM_WINDOW_BYTES.into())
            .receive_window(Allowance::FAR.window_bytes.into())
            .datagram_receive_buffer_size(Some(64 * 1024))
            .datagram_send_buffer_size(64 * 1024)
            .crypto_buffer_size(4 * 1024)
            .send_fairness(false)
            // Jitter reorders a burst, so loss is judged by time and not by count.
            .packet_threshold(u32::MAX)
            .time_threshold(1.5)
            // A session notices for itself when what it sends goes unanswered.
            .max_idle_timeout(None)
            .initial_rtt(Duration::from_millis(100))
            .mtu_discovery_config(None)
            .allow_spin(false)
            .ack_frequency_config(Some(acks))
            .congestion_controller_factory(Arc::new(BulkWindow::default()));
        Self { endpoint: Arc::new(endpoint), transport: Arc::new(transport) }
    }
}

impl Parameters {
    pub fn endpoint(&self) -> Endpoint {
        Endpoint::new(Arc::clone(&self.endpoint), None, false, None)
    }

    pub fn client(&self, own: &Arc<Identity>, peer: NodeKey) -> Result<ClientConfig> {
        let crypto = QuicClientConfig::try_from(tls::client(own, peer)?)?;
        let mut config = ClientConfig::new(Arc::new(crypto));
        config.transport_config(Arc::clone(&self.transport)).token_store(Arc::new(NoneTokenStore));
        Ok(config)
    }

    pub fn server(&self, own: &Arc<Identity>, peer: NodeKey) -> Result<ServerConfig> {
        let crypto = QuicServerConfig::try_from(tls::server(own, peer)?)?;
        let mut config = ServerConfig::with_crypto(Arc::new(crypto));
        config.transport_config(Arc::clone(&self.transport)).migration(false);
        config.validation_token.sent(0);
        Ok(config)
    }
}

/// Congestion control that holds back bulk messages alone.
///
/// A window that random loss has shrunk would cost an urgent burst a round trip, which is a
/// fault. So QUIC itself is given no limit, and the session applies this window, which grows and
/// halves as Reno's does (and halves on delay too), to what it writes on the bulk stream. Urgent messages are bounded by
/// their own small limit on unacknowledged bytes.
#[derive(Clone)]
struct BulkWindow {
    window_bytes: u64,
    /// Losses of packets sent before this belong to the same congestion.
    halved_at: Option<Instant>,
}

impl BulkWindow {
    const LEAST_BYTES: u64 = 8 * MAX_PACKET_BYTES as u64;
    const MOST_BYTES: u64 = STREAM_WINDOW_BYTES as u64 / 2;
    /// A round trip this far above the least means a queue that urgent messages wait in too.
    const LONGEST_QUEUE: Duration = Duration::from_millis(45);

    fn halve(&mut self, now: Instant, sent: Instant) {
        if self.halved_at.is_none_or(|halved_at| sent > halved_at) {
            self.halved_at = Some(now);
            self.window_bytes = (self.window_bytes / 2).max(Self::LEAST_BYTES);
        }
    }
}

impl Default for BulkWindow {
    fn default() -> Self {
        Self { window_bytes: Self::MOST_BYTES, halved_at: None }
    }
}

impl Controller for BulkWindow {
    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, _: bool, rtt: &RttEstimator) {
        if rtt.get() > rtt.min() + Self::LONGEST_QUEUE {
            return self.halve(now, sent);
        }
        let growth_bytes = bytes * MAX_PACKET_BYTES as u64 / self.window_bytes;
        self.window_bytes = (self.window_bytes + growth_bytes).min(Self::MOST_BYTES);
    }

    fn on_congestion_event(&mut self, now: Instant, sent: Instant, _: bool, _: u64) {
        self.halve(now, sent);
    }

    fn on_mtu_update(&mut self, _: u16) {}

    /// Above 32 bits, quinn stops pacing too.
    fn window(&self) -> u64 {
        2 * u64::from(u32::MAX)
    }

    fn initial_window(&self) -> u64 {
        self.window()
    }

    fn metrics(&self) -> ControllerMetrics {
        let mut metrics = ControllerMetrics::default();
        metrics.congestion_window = self.window_bytes;
        metrics
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

impl ControllerFactory for BulkWindow {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        self.clone_box()
    }
}
