//! Keeps a station's HTTP answers within a share of its uplink, which the epochs need more.
//!
//! Origins take turns, a few kilobytes at a time, and each origin's connections share its turns. So
//! a small answer waits neither for a whole large one, nor for all the connections of another host.
//! Live events do not wait at all: there is only one for each stream and epoch.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::response::Response;
use bytes::Bytes;
use futures_util::TryStreamExt;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

use super::origin::Origin;

/// Every request pays for this much: its headers, and a small answer or a few live events.
const PREPAID_BYTES: usize = 600;
/// The most that one turn pays for. A larger answer takes several.
const TURN_BYTES: usize = 6000;
/// So much unused time is saved up.
const BURST: Duration = Duration::from_millis(250);
/// A client on the same machine takes no uplink, so its pace need only spare the processor.
const LOCAL_SPEEDUP: u32 = 16;

/// Hands out the pacers of one server.
pub struct Uplink {
    remote: Arc<Budget>,
    local: Arc<Budget>,
    pacers: BTreeMap<Origin, Pacer>,
}

impl Uplink {
    pub fn new(bytes_per_second: u32) -> Self {
        Self {
            remote: Budget::new(bytes_per_second),
            local: Budget::new(bytes_per_second.saturating_mul(LOCAL_SPEEDUP)),
            pacers: BTreeMap::new(),
        }
    }

    pub fn pacer_for(&mut self, origin: Origin) -> Pacer {
        // An origin is forgotten when none of its connections is left.
        self.pacers.retain(|_, pacer| Arc::strong_count(&pacer.turn) > 1);
        let budget = if origin.is_local() { &self.local } else { &self.remote };
        let first = || Pacer { budget: budget.clone(), turn: Arc::default() };
        self.pacers.entry(origin).or_insert_with(first).clone()
    }
}

struct Budget {
    bytes_per_second: u32,
    /// When all that was sent is paid for. The lock is fair, and so makes the queue.
    paid_at: Mutex<Instant>,
}

impl Budget {
    fn new(bytes_per_second: u32) -> Arc<Self> {
        Arc::new(Self { bytes_per_second, paid_at: Mutex::new(Instant::now()) })
    }

    async fn spend(&self, bytes: usize) {
        let mut paid_at = self.paid_at.lock().await;
        if *paid_at > Instant::now() + BURST {
            sleep_until(*paid_at - BURST).await;
        }
        let price = Duration::from_secs(bytes as u64) / self.bytes_per_second.max(1);
        *paid_at = Instant::now().max(*paid_at) + price;
    }
}

/// Paces the connections of one origin.
#[derive(Clone)]
pub struct Pacer {
    budget: Arc<Budget>,
    /// Held by the one connection that stands in the budget's queue for them all.
    turn: Arc<Mutex<()>>,
}

impl Pacer {
    /// Waits for a turn before working the answer out, and again before each large part of it.
    pub async fn pace(self, answer: impl Future<Output = Response>) -> Response {
        self.spend(PREPAID_BYTES).await;
        let response = answer.await;
        if let Some(bytes) = response.body().size_hint().exact() {
            self.spend_if_large(bytes as usize).await;
            return response;
        }
        let pay = move |part: Bytes| {
            let pacer = self.clone();
            async move {
                pacer.spend_if_large(part.len()).await;
                Ok(part)
            }
        };
        response.map(|body| Body::from_stream(body.into_data_stream().and_then(pay)))
    }

    async fn spend_if_large(&self, bytes: usize) {
        if bytes > PREPAID_BYTES {
            for paid in (0..bytes).step_by(TURN_BYTES) {
                self.spend(TURN_BYTES.min(bytes - paid)).await;
            }
        }
    }

    async fn spend(&self, bytes: usize) {
        let _turn = self.turn.lock().await;
        self.budget.spend(bytes).await;
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use axum::body::to_bytes;
    use futures_util::future::try_join_all;
    use futures_util::stream::{self, StreamExt};

    use super::super::origin::tests::origin;
    use super::*;

    const RATE: u32 = 100_000;

    fn in_parts(part_bytes: usize, parts: usize) -> Response {
        let part = Ok::<_, Infallible>(Bytes::from(vec![0; part_bytes]));
        Response::new(Body::from_stream(stream::repeat(part).take(parts)))
    }

    async fn time_to_read(response: impl Future<Output = Response>) -> Duration {
        let started = Instant::now();
        to_bytes(response.await.into_body(), usize::MAX).await.unwrap();
        started.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_is_held_to_the_rate_and_delays_small_answers_by_one_turn() {
        let pacer = Uplink::new(RATE).pacer_for(origin("192.0.2.1"));
        let live = pacer.clone().pace(async { in_parts(250, 3) }).await;
        let flood =
            |_| tokio::spawn(time_to_read(pacer.clone().pace(async { in_parts(5000, 40) })));
        let flood: Vec<_> = (0..10).map(flood).collect();
        tokio::time::sleep(Duration::from_secs(2)).await;

        assert_eq!(time_to_read(async { live }).await, Duration::ZERO);
        let small = pacer.clone().pace(async { Response::new("small".into()) });
        assert!(time_to_read(small).await < Duration::from_millis(600));
        let last = try_join_all(flood).await.unwrap().into_iter().max().unwrap();
        assert!((19..=20).contains(&last.as_secs()), "2 MB at 100 KB/s took {last:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn an_origin_gets_one_turn_however_many_connections_it_has() {
        let mut uplink = Uplink::new(RATE);
        for host in 1..=115 {
            let pacer = uplink.pacer_for(origin(&format!("2001:db8::{host}")));
            tokio::spawn(time_to_read(pacer.pace(async { in_parts(5000, 40) })));
        }
        tokio::time::sleep(Duration::from_secs(2)).await;

        let operator = uplink.pacer_for(origin("192.0.2.1"));
        let small = time_to_read(operator.clone().pace(async { Response::new("small".into()) }));
        assert!(small.await <= Duration::from_millis(110), "two parts take 100 ms");
        let large = time_to_read(operator.pace(async { in_parts(5000, 40) })).await;
        assert_eq!(large.as_secs_f32().round(), 4.0, "200 KB at half of 100 KB/s");
    }

    #[tokio::test(start_paused = true)]
    async fn an_answer_that_comes_in_one_piece_takes_turns_too() {
        let mut uplink = Uplink::new(RATE);
        for _ in 0..10 {
            let stranger = uplink.pacer_for(origin("192.0.2.66"));
            tokio::spawn(stranger.pace(async { Response::new(vec![0; 420_000].into()) }));
        }
        tokio::time::sleep(Duration::from_secs(2)).await;

        let operator = uplink.pacer_for(origin("192.0.2.1"));
        let took = time_to_read(operator.pace(async { Response::new("small".into()) })).await;
        assert!(took <= Duration::from_millis(130), "two turns take 120 ms, and not {took:?}");
    }

    #[test]
    fn origins_that_have_left_are_forgotten() {
        let mut uplink = Uplink::new(RATE);
        let _stays = uplink.pacer_for(origin("192.0.2.1"));
        for host in 2..100 {
            uplink.pacer_for(origin(&format!("192.0.2.{host}")));
        }
        let known: Vec<_> = uplink.pacers.into_keys().collect();
        assert_eq!(known, [origin("192.0.2.1"), origin("192.0.2.99")]);
    }
}
