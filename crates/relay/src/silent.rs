//! Waiting for a source that has failed, with one question at a time for all reaches.
//!
//! Every reach has several loops for each source. If each tried again by itself, a dead witness would cost a
//! relay thousands of connections a second.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use basin_api::client::{Client, ClientError};
use tokio::time::{Instant, sleep_until, timeout};

use crate::reach::lock;

const ASK_EVERY: Duration = Duration::from_millis(200);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(4);

/// By the sources' addresses. Whoever holds a source's lock asks it, and the rest wait for that lock.
#[derive(Default)]
pub struct Silences(Mutex<BTreeMap<String, Arc<tokio::sync::Mutex<Attempts>>>>);

#[derive(Default)]
struct Attempts {
    next_at: Option<Instant>,
    answered_at: Option<Instant>,
}

impl Silences {
    /// Returns once the source has answered anybody, with any status. It is asked for this path.
    pub async fn until_it_answers(&self, client: &Client, source: &str, path: &str) {
        let since = Some(Instant::now());
        let attempts = lock(&self.0).entry(source.into()).or_default().clone();
        let mut attempts = attempts.lock().await;
        while attempts.answered_at < since {
            if let Some(at) = attempts.next_at {
                sleep_until(at).await;
            }
            attempts.next_at = Some(Instant::now() + ASK_EVERY);
            let answer = timeout(ANSWER_TIMEOUT, client.get(source, path)).await;
            if answer.is_ok_and(|it| !it.is_err_and(|error| is_silence(&error))) {
                attempts.answered_at = Some(Instant::now());
            }
        }
    }
}

pub fn is_silence(error: &ClientError) -> bool {
    matches!(error, ClientError::Transport(_) | ClientError::TimedOut)
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn a_thousand_reaches_share_each_attempt() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let source = listener.local_addr().unwrap().to_string();
        let answers_only_the_third = async {
            for _ in 0..2 {
                drop(listener.accept().await);
            }
            let (mut socket, _) = listener.accept().await.unwrap();
            assert!(socket.read(&mut [0; 1024]).await.unwrap() > 0);
            socket.write_all(b"HTTP/1.1 404 \r\ncontent-length: 0\r\n\r\n").await.unwrap();
        };
        let (silences, client) = (Silences::default(), Client::new(ANSWER_TIMEOUT));
        let waits = join_all((0..1000).map(|_| silences.until_it_answers(&client, &source, "/")));
        let both = async { tokio::join!(answers_only_the_third, waits) };
        timeout(Duration::from_secs(60), both).await.unwrap();
    }
}
