//! Publishes each reading, with the time until which it is good.
//!
//! Any hop may hold a message back after the dam has sent it. So no message says that a level *is*
//! good, or that the dam *is* running: each names a time, which the subscriber compares with its clock.
//!
//! Only the broker's word that it has lost the dam is retained.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result};
use basin_archive::wire::OutcomeJson;
use rumqttc::{AsyncClient, EventLoop, LastWill, MqttOptions, QoS};
use serde::Serialize;
use serde_json::json;
use tokio::sync::watch;

use crate::clock::Clocks;
use crate::config::Broker;
use crate::registers::Panel;
use crate::status::Status;

const KEEP_ALIVE: Duration = Duration::from_secs(5);
const RECONNECT_AFTER: Duration = Duration::from_secs(1);
const ONLINE_EVERY: Duration = Duration::from_secs(1);
const QUEUED_MESSAGES: usize = 16;

#[derive(Clone, PartialEq, Serialize)]
struct Message {
    /// `None` without a reading, and while the alarm stands.
    good_until_ms: Option<u64>,
    alarm: bool,
    /// By the dam's own check. `None` with too few reports.
    #[serde(skip_serializing_if = "Option::is_none")]
    bound_mm: Option<u32>,
    reading: Option<OutcomeJson>,
}

impl Message {
    fn new(status: &Status) -> Self {
        let held = status.held.map(|held| held.signed);
        let expiry_ms = held.and_then(|held| status.expiry_ms(&held.reading));
        let good_until_ms = expiry_ms.filter(|_| !status.alarm);
        Self {
            good_until_ms,
            alarm: status.alarm,
            bound_mm: status.bound.mm,
            reading: held.map(OutcomeJson::from),
        }
    }
}

pub async fn publish(broker: Broker, password: Option<String>, panel: watch::Receiver<Panel>) {
    let mut options = MqttOptions::new(&broker.client_id, &broker.host, broker.port);
    options.set_keep_alive(KEEP_ALIVE);
    let will = LastWill::new(topic(&broker, "online"), online(None), QoS::AtLeastOnce, true);
    options.set_last_will(will);
    if let Some(username) = &broker.username {
        options.set_credentials(username, password.unwrap_or_default());
    }
    loop {
        let Err(error) = session(&broker, options.clone(), &panel).await;
        let error = format!("{error:#}");
        tracing::warn!(broker = broker.host, error, "no connection to the MQTT broker");
        tokio::time::sleep(RECONNECT_AFTER).await;
    }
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
) -> Result<Infallible> {
    let (client, mut events) = AsyncClient::new(options, QUEUED_MESSAGES);
    events.poll().await?; // The first event is the broker's welcome.
    // An empty message takes the retained one away.
    client.publish(topic(broker, "online"), QoS::AtLeastOnce, true, "").await?;
    let ended = tokio::select! {
        ended = drive(&mut events) => ended,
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

async fn drive(events: &mut EventLoop) -> Result<Infallible> {
    loop {
        events.poll().await?;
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
            let message = Message::new(status);
            if last.as_ref() != Some(&message) {
                let json = serde_json::to_vec(&message)?;
                client.publish(topic(broker, status.reach), QoS::AtMostOnce, false, json).await?;
                *last = Some(message);
            }
        }
        panel.changed().await?;
    }
}
