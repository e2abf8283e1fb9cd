//! Publishes each reach's status whenever its reading or its quality changes.
//!
//! Nothing is retained or queued for later, so a subscriber is never told that an old level is
//! good. The broker sets `TOPIC/online` to `false` if the dam vanishes, and that alone is retained.
//! `true` is repeated instead: a broker that dies with the dam forgets the will, and would keep it for ever.
//!
//! What is written to a broker that has stalled waits for it all the same. So the dam first has the
//! broker answer, and only then looks at what it has to say.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use basin_archive::now_ms;
use basin_archive::wire::OutcomeJson;
use rumqttc::{AsyncClient, Event, EventLoop, LastWill, MqttOptions, Packet, QoS};
use serde::Serialize;
use tokio::sync::{Notify, watch};

use crate::config::Broker;
use crate::guard::{Quality, Status};
use crate::registers::Panel;

const KEEP_ALIVE: Duration = Duration::from_secs(5);
const RECONNECT_AFTER: Duration = Duration::from_secs(1);
const ONLINE_EVERY: Duration = Duration::from_secs(1);
const QUEUED_MESSAGES: usize = 16;

#[derive(Clone, PartialEq, Serialize)]
struct Message {
    quality: Quality,
    good_until_ms: Option<u64>,
    reading: Option<OutcomeJson>,
}

impl Message {
    fn new(status: &Status, now_ms: u64) -> Self {
        let quality = status.quality(now_ms);
        let good_until_ms = status.good_until_ms().filter(|_| quality == Quality::Good);
        Self { quality, good_until_ms, reading: status.held.map(OutcomeJson::from) }
    }
}

pub async fn publish(broker: Broker, password: Option<String>, mut panel: watch::Receiver<Panel>) {
    let mut options = MqttOptions::new(&broker.client_id, &broker.host, broker.port);
    options.set_keep_alive(KEEP_ALIVE);
    options.set_last_will(LastWill::new(online_topic(&broker), "false", QoS::AtLeastOnce, true));
    if let Some(username) = &broker.username {
        options.set_credentials(username, password.unwrap_or_default());
    }
    loop {
        let Err(error) = session(&broker, options.clone(), &mut panel).await;
        tracing::warn!(broker = broker.host, %error, "no connection to the MQTT broker");
        tokio::time::sleep(RECONNECT_AFTER).await;
    }
}

fn online_topic(broker: &Broker) -> String {
    format!("{}/online", broker.topic)
}

/// One connection, with a queue of its own that ends with it.
async fn session(
    broker: &Broker,
    options: MqttOptions,
    panel: &mut watch::Receiver<Panel>,
) -> Result<Infallible> {
    let (client, mut events) = AsyncClient::new(options, QUEUED_MESSAGES);
    events.poll().await?; // The first event is the broker's welcome.
    // An empty message takes the retained one away.
    client.publish(online_topic(broker), QoS::AtLeastOnce, true, "").await?;
    let answered = Notify::new();
    tokio::select! {
        ended = drive(&mut events, &answered) => ended,
        ended = repeat_online(&client, broker) => ended,
        ended = publish_changes(&client, &answered, &broker.topic, panel) => ended,
    }
}

async fn repeat_online(client: &AsyncClient, broker: &Broker) -> Result<Infallible> {
    loop {
        client.publish(online_topic(broker), QoS::AtMostOnce, false, "true").await?;
        tokio::time::sleep(ONLINE_EVERY).await;
    }
}

async fn drive(events: &mut EventLoop, answered: &Notify) -> Result<Infallible> {
    loop {
        if let Event::Incoming(Packet::UnsubAck(_)) = events.poll().await? {
            answered.notify_one();
        }
    }
}

async fn publish_changes(
    client: &AsyncClient,
    answered: &Notify,
    topic: &str,
    panel: &mut watch::Receiver<Panel>,
) -> Result<Infallible> {
    let mut published = vec![None; panel.borrow().reaches.len()];
    loop {
        let is_news = |(status, last): (&Status, &Option<Message>)| {
            last.as_ref() != Some(&Message::new(status, now_ms()))
        };
        let mut reaches = panel.borrow_and_update().at(crate::up_ms()).reaches;
        if reaches.iter().zip(&published).any(is_news) {
            // Every broker must answer this, and it changes nothing: the dam has no subscription.
            client.unsubscribe(topic).await?;
            answered.notified().await;
            reaches = panel.borrow_and_update().at(crate::up_ms()).reaches;
            for (status, last) in reaches.iter().zip(&mut published) {
                let message = Message::new(status, now_ms());
                if last.as_ref() != Some(&message) {
                    let (topic, json) =
                        (format!("{topic}/{}", status.reach), serde_json::to_vec(&message)?);
                    client.publish(topic, QoS::AtMostOnce, false, json).await?;
                    *last = Some(message);
                }
            }
        }
        let expiry_ms =
            published.iter().flatten().filter_map(|message| message.good_until_ms).min();
        let wait =
            expiry_ms.map_or(KEEP_ALIVE, |ms| Duration::from_millis(ms.saturating_sub(now_ms())));
        tokio::select! {
            changed = panel.changed() => changed?,
            () = tokio::time::sleep(wait) => {}
        }
    }
}
