//! Publishes each level and bracket, with the time until which it is good.
//!
//! Any hop may hold a message back after the dam has sent it. So no message says that a level *is*
//! good, or that the dam *is* running: each names a time, which the subscriber compares with its clock.
//!
//! Only the broker's word that it has lost the dam is retained, and only by a broker that retains anything.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use basin_api::names::RESOLVER;
use basin_api::wire::OutcomeJson;
use basin_reading::Epoch;
use futures_util::future::select_ok;
use rumqttc::{AsyncClient, ConnectionError, Event, EventLoop, LastWill, MqttOptions, Packet, QoS};
use serde::Serialize;
use serde_json::json;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::clock::Clocks;
use crate::config::Broker;
use crate::registers::Panel;
use crate::status::{Dated, DatedBracket, Level, Status};

const KEEP_ALIVE: Duration = Duration::from_secs(5);
const RECONNECT_AFTER: Duration = Duration::from_secs(1);
const ONLINE_EVERY: Duration = Duration::from_secs(1);
const QUEUED_MESSAGES: usize = 16;
/// The QoS of the last will, and whether it is retained, the best first. MQTT 3.1.1 has no way to say that
/// a broker lacks either. Such a broker just drops whoever asks for it.
const WILLS: [(QoS, bool); 4] = [
    (QoS::AtLeastOnce, true),
    (QoS::AtLeastOnce, false),
    (QoS::AtMostOnce, true),
    (QoS::AtMostOnce, false),
];

#[derive(Clone, PartialEq, Serialize)]
struct Message {
    /// Of `reading`. `None` without one, once a later reading has ended it, and while the alarm stands.
    good_until_ms: Option<u64>,
    alarm: bool,
    /// Of `reading`, by the dam's own check.
    #[serde(skip_serializing_if = "Option::is_none")]
    bound_mm: Option<u32>,
    /// The last that has had quality 1.
    reading: Option<OutcomeJson>,
    /// The level of quality 6, if the last level was one. It is apart from `reading`, so that a subscriber
    /// which knows only signed levels cannot take it for one.
    bracketed: Option<Expiring<Bracketed>>,
    bracket: Option<Expiring<Ends>>,
    rise_mm_per_hour: Option<i32>,
}

#[derive(Clone, PartialEq, Serialize)]
struct Expiring<T> {
    epoch: Epoch,
    time_ms: u64,
    good_until_ms: u64,
    #[serde(flatten)]
    value: T,
}

#[derive(Clone, PartialEq, Serialize)]
struct Bracketed {
    level_mm: i32,
    bound_mm: u32,
}

#[derive(Clone, PartialEq, Serialize)]
struct Ends {
    low_mm: i32,
    high_mm: i32,
    reports: usize,
}

impl<T> Expiring<T> {
    fn new(status: &Status, Dated { epoch, time_ms, .. }: Dated, value: T) -> Option<Self> {
        Some(Self { epoch, time_ms, good_until_ms: status.expiry_ms(time_ms)?, value })
    }
}

impl Message {
    fn new(status: &Status, clocks: Clocks) -> Self {
        let standing = status.good.filter(|it| !it.is_ended && !status.alarm);
        let is_unsigned =
            |it: &Level| status.good.is_none_or(|good| good.level().at.epoch < it.at.epoch);
        let bracketed = status.last.filter(|it| is_unsigned(it) && !status.alarm);
        Self {
            good_until_ms: standing.and_then(|it| status.expiry_ms(it.level().at.time_ms)),
            alarm: status.alarm,
            bound_mm: status.good.map(|it| it.bound.mm),
            reading: status.good.map(|it| it.arrival.signed.into()),
            bracketed: bracketed.and_then(|Level { at, mm, bound }| {
                Expiring::new(status, at, Bracketed { level_mm: mm, bound_mm: bound.mm })
            }),
            bracket: status.last_bracket(clocks).and_then(|DatedBracket { at, bracket }| {
                let (low_mm, high_mm) = (bracket.low_mm(), bracket.high_mm());
                Expiring::new(status, at, Ends { low_mm, high_mm, reports: bracket.reports() })
            }),
            rise_mm_per_hour: status.fresh_rise_mm_per_h(clocks),
        }
    }
}

/// `is_up` says whether the broker has welcomed the dam, and answered it since.
pub async fn publish(
    broker: Broker,
    password: Option<String>,
    panel: watch::Receiver<Panel>,
    is_up: Arc<AtomicBool>,
) {
    let connect = async || -> Result<Infallible> {
        let host = answering_host(&broker).await?;
        let options = |(qos, retains)| {
            let mut options = MqttOptions::new(&broker.client_id, &host, broker.port);
            options.set_keep_alive(KEEP_ALIVE);
            let will = LastWill::new(topic(&broker, "online"), online(None), qos, retains);
            options.set_last_will(will);
            if let Some(username) = &broker.username {
                options.set_credentials(username, password.clone().unwrap_or_default());
            }
            options
        };
        let [better @ .., least] = WILLS;
        for will in better {
            let Err(error) = session(&broker, options(will), &panel, &is_up).await;
            let is_silent = matches!(error.downcast_ref(), Some(ConnectionError::NetworkTimeout));
            if is_silent || is_up.load(Relaxed) {
                return Err(error);
            }
        }
        session(&broker, options(least), &panel, &is_up).await
    };
    loop {
        let Err(error) = connect().await;
        is_up.store(false, Relaxed);
        let error = format!("{error:#}");
        tracing::warn!(broker = broker.host, error, "no connection to the MQTT broker");
        tokio::time::sleep(RECONNECT_AFTER).await;
    }
}

/// The first of a name's addresses to take a connection. Given the name, the client would look it up
/// within its own short patience, and wait at the first address until it gave up.
async fn answering_host(broker: &Broker) -> Result<String> {
    let addresses = RESOLVER.addresses(&format!("{}:{}", broker.host, broker.port)).await?;
    let address = match addresses[..] {
        [only] => only,
        _ => first_to_answer(addresses).await?,
    };
    // Unlike its `ip()`, this keeps the interface of a link-local address.
    Ok(address.to_string().rsplit_once(':').context("it has no port")?.0.into())
}

async fn first_to_answer(addresses: Vec<SocketAddr>) -> Result<SocketAddr> {
    ensure!(!addresses.is_empty(), "its name has no address");
    let first = select_ok(addresses.into_iter().map(|it| Box::pin(TcpStream::connect(it))));
    let (stream, _) =
        timeout(KEEP_ALIVE, first).await.context("none of its addresses answers")??;
    Ok(stream.peer_addr()?)
}

fn topic(broker: &Broker, leaf: impl std::fmt::Display) -> String {
    format!("{}/v2/{leaf}", broker.topic)
}

fn online(time_ms: Option<u64>) -> String {
    json!({ "online_at_ms": time_ms }).to_string()
}

/// One connection, with a queue of its own that ends with it.
async fn session(
    broker: &Broker,
    options: MqttOptions,
    panel: &watch::Receiver<Panel>,
    is_up: &AtomicBool,
) -> Result<Infallible> {
    let (qos, retains) = options.last_will().map_or(WILLS[0], |it| (it.qos, it.retain));
    let (client, mut events) = AsyncClient::new(options, QUEUED_MESSAGES);
    events.poll().await?; // The first event is the broker's welcome.
    // An empty message takes the retained one away.
    client.publish(topic(broker, "online"), qos, retains, "").await?;
    let ended = tokio::select! {
        ended = drive(&mut events, (qos, retains), is_up) => ended,
        ended = repeat_online(&client, broker, panel) => ended,
        ended = publish_changes(&client, broker, panel.clone()) => ended,
    };
    // MQTT 3.1.1 gives no reason when a broker evicts a client for another of the same name.
    ended.with_context(|| {
        format!(
            "the connection ended. If that keeps happening, see whether another client, such as a \
             standby dam, also has the client_id '{}'",
            broker.client_id
        )
    })
}

/// A dam that knows the time of no reach has no time to name, and stays silent.
async fn repeat_online(
    client: &AsyncClient,
    broker: &Broker,
    panel: &watch::Receiver<Panel>,
) -> Result<Infallible> {
    loop {
        let clocks = Clocks::read();
        let now_ms = panel.borrow().reaches.iter().filter_map(|it| it.time.now_ms(clocks)).min();
        if now_ms.is_some() {
            client.publish(topic(broker, "online"), QoS::AtMostOnce, false, online(now_ms)).await?;
        }
        tokio::time::sleep(ONLINE_EVERY).await;
    }
}

/// A broker may welcome a client and then drop it for what it publishes, so only an acknowledgement counts.
/// With QoS 0 that is the answer to a ping.
async fn drive(
    events: &mut EventLoop,
    (qos, retains): (QoS, bool),
    is_up: &AtomicBool,
) -> Result<Infallible> {
    loop {
        let event = events.poll().await?;
        if matches!(event, Event::Incoming(Packet::PubAck(_) | Packet::PingResp))
            && !is_up.swap(true, Relaxed)
        {
            if !retains {
                tracing::info!(
                    "the MQTT broker refuses a retained last will, so the dam's is not retained"
                );
            }
            if qos == QoS::AtMostOnce {
                tracing::info!("the MQTT broker refuses QoS 1, so the dam's last will has QoS 0");
            }
        }
    }
}

async fn publish_changes(
    client: &AsyncClient,
    broker: &Broker,
    mut panel: watch::Receiver<Panel>,
) -> Result<Infallible> {
    let mut published = vec![None; panel.borrow().reaches.len()];
    loop {
        let reaches = panel.borrow_and_update().reaches.clone();
        for (status, last) in reaches.iter().zip(&mut published) {
            let message = Message::new(status, Clocks::read());
            if last.as_ref() != Some(&message) {
                let json = serde_json::to_vec(&message)?;
                client.publish(topic(broker, status.reach), QoS::AtMostOnce, false, json).await?;
                *last = Some(message);
            }
        }
        panel.changed().await?;
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpSocket;

    use super::*;
    use crate::guard::tests::{SCHEDULE, at, new_guard};

    #[test]
    fn a_message_has_a_rate_of_rise_only_beside_a_level_that_a_gate_may_act_on() {
        let now_ms = SCHEDULE.tick_ms(10) + 500;
        let mut guard = new_guard(None, now_ms);
        guard.when(now_ms).give(10, 3000);
        guard.when(now_ms + 1);
        let status = Status { rise_mm_per_h: Some(-1650), ..guard.status() };
        let rise = |status, ms| Message::new(&status, at(ms)).rise_mm_per_hour;
        assert_eq!(rise(status, now_ms + 1), Some(-1650));
        assert_eq!(rise(status, SCHEDULE.tick_ms(12)), None);
        assert_eq!(rise(Status { alarm: true, ..status }, now_ms + 1), None);
    }

    #[tokio::test]
    async fn an_address_that_loses_every_packet_does_not_hide_the_next() {
        let listeners = [(); 2].map(|()| {
            let socket = TcpSocket::new_v4().unwrap();
            socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
            socket.listen(0).unwrap()
        });
        let [dead, live] = listeners.each_ref().map(|it| it.local_addr().unwrap());
        // A listener whose queue is full answers nobody.
        let _waiting = TcpStream::connect(dead).await.unwrap();
        assert_eq!(first_to_answer(vec![dead, live]).await.unwrap(), live);
    }
}
