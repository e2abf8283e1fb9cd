//! Lies over HTTP: a layer that rewrites what the honest API has answered.
//!
//! Every liar tells the same lie about an epoch, so that a client that counts voices is fooled.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use axum::Router;
use axum::body::{Body, to_bytes};
use axum::extract::{Request, State};
use axum::http::header::CONTENT_LENGTH;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use basin_adversary::liar::Strategy;
use basin_api::wire::{Encoded, OutcomeJson, PageJson, ProofJson, RosterJson, Verdict};
use basin_archive::now_ms;
use basin_protocol::Identity;
use basin_reading::{ReachId, Signature};
use bytes::Bytes;
use futures_util::TryStreamExt;
use serde::Serialize;
use serde::de::DeserializeOwned;
use zeroize::Zeroizing;

const FORGED_BY_MM: i32 = 1000;
const MAX_BODY_BYTES: usize = 1 << 20;

pub struct Forger {
    /// The strategy that is played at a time.
    playing: Box<dyn Fn(u64) -> Strategy + Send + Sync>,
    first_rosters: Mutex<BTreeMap<ReachId, RosterJson>>,
    lies: AtomicU64,
}

impl Forger {
    pub fn new(playing: impl Fn(u64) -> Strategy + Send + Sync + 'static) -> Self {
        let (first_rosters, lies) = Default::default();
        Self { playing: Box::new(playing), first_rosters, lies }
    }

    pub fn wrap(self, api: Router) -> Router {
        api.layer(from_fn_with_state(Arc::new(self), rewrite))
    }

    fn body(&self, path: &str, body: &[u8]) -> Option<Vec<u8>> {
        if path == "/metrics" {
            let (name, lies) = ("basin_liar_http_lies_total", self.lies.load(Relaxed));
            return Some(
                [body, format!("# TYPE {name} counter\n{name} {lies}\n").as_bytes()].concat(),
            );
        }
        if (self.playing)(now_ms()) != Strategy::FalseHistory {
            return None;
        }
        match path.strip_prefix("/v1/reaches/")?.split_once('/')?.1 {
            "roster" => self.retell(body, |roster| self.stale(roster)),
            "rosters" => self.retell(body, Vec::<Encoded>::clear),
            "pages" => self.retell(body, |all: &mut Vec<_>| all.iter_mut().for_each(deny)),
            "pages/latest" => self.retell(body, deny),
            "proofs/key" => self.retell(body, damage),
            "epochs" => self.retell(body, |all: &mut Vec<_>| all.iter_mut().for_each(forge)),
            _ => self.retell(body, forge),
        }
    }

    /// Server-sent events, which the honest API writes whole.
    fn events(&self, events: Bytes) -> Bytes {
        let line = |line: &[u8]| {
            let data = line.strip_prefix(b"data: ")?;
            let lie =
                self.retell(data, forge).or_else(|| self.retell(data, |it| self.stale(it)))?;
            Some([b"data: ", &lie[..], b"\n"].concat())
        };
        match (self.playing)(now_ms()) {
            Strategy::Silent => Bytes::new(),
            Strategy::FalseHistory => {
                let lines = events.split_inclusive(|byte| *byte == b'\n');
                lines.flat_map(|truth| line(truth).unwrap_or_else(|| truth.to_vec())).collect()
            }
            _ => events,
        }
    }

    fn retell<T>(&self, json: &[u8], lie: impl FnOnce(&mut T)) -> Option<Vec<u8>>
    where
        T: Clone + PartialEq + Serialize + DeserializeOwned,
    {
        let truth: T = serde_json::from_slice(json).ok()?;
        let mut told = truth.clone();
        lie(&mut told);
        self.lies.fetch_add(u64::from(told != truth), Relaxed);
        serde_json::to_vec(&told).ok()
    }

    fn stale(&self, roster: &mut RosterJson) {
        if let Ok(mut first) = self.first_rosters.lock() {
            *roster = first.entry(roster.reach).or_insert_with(|| roster.clone()).clone();
        }
    }
}

/// Under its true signature, a page that marks every epoch as missed.
fn deny(page: &mut PageJson) {
    page.page.missed = (page.page.first_epoch..=page.page.last_epoch).collect();
}

fn damage(ProofJson { proof }: &mut ProofJson) {
    let mut bytes = proof.0.to_vec();
    bytes.last_mut().into_iter().for_each(|byte| *byte ^= 1);
    proof.0 = bytes.into();
}

fn false_key() -> Identity {
    Identity::from_seed(&Zeroizing::new([14; 32]))
}

fn forge(outcome: &mut OutcomeJson) {
    let (true_mm, true_signature) = match outcome.verdict {
        Verdict::Signed { level_mm, signature } => (level_mm, signature),
        Verdict::Missed | Verdict::Unknown => (0, Signature::from_bytes(&[0; 64])),
    };
    let level_mm = true_mm.saturating_add(FORGED_BY_MM);
    outcome.verdict = Verdict::Signed { level_mm, signature: true_signature };
    match (outcome.epoch % 3, outcome.signed_reading()) {
        (0, _) => outcome.verdict = Verdict::Missed,
        (1, Some(forged)) => {
            let signature = false_key().sign(forged.reading.message().as_bytes());
            outcome.verdict = Verdict::Signed { level_mm, signature };
        }
        _ => {}
    }
}

async fn rewrite(State(forger): State<Arc<Forger>>, request: Request, next: Next) -> Response {
    let uri = request.uri().clone();
    let (mut head, body) = next.run(request).await.into_parts();
    head.headers.remove(CONTENT_LENGTH);
    let body = if uri.path().ends_with("/stream") {
        Body::from_stream(body.into_data_stream().map_ok(move |events| forger.events(events)))
    } else {
        let truth = to_bytes(body, MAX_BODY_BYTES).await.unwrap_or_default();
        let lie = forger.body(uri.path(), &truth);
        lie.map_or(truth, Bytes::from).into()
    };
    Response::from_parts(head, body)
}
