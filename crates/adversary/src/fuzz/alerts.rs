//! The alerts that a relay has saved, as a damaged disk may give them back.

use std::fs;
use std::sync::LazyLock;
use std::time::Duration;

use axum::Router;
use axum::body::{Body, to_bytes};
use axum::http::Request;
use basin_archive::{Archive, now_ms};
use basin_reading::{Outcome, ReachId, Schedule, Signature};
use basin_residents::Residents;
use serde_json::json;
use tokio::runtime::{Builder, Runtime};
use tower::ServiceExt;

use super::scratch;

const CONFIG: &str = include_str!("../../../../examples/residents.toml");
const PUBLIC_URL: &str = "https://river.example.org";

static RELAY: LazyLock<(Runtime, Archive)> = LazyLock::new(|| relay().expect("an archive"));

/// The river is in flood, and the epoch is so long that its reading never goes stale.
fn relay() -> anyhow::Result<(Runtime, Archive)> {
    let schedule = Schedule { period_ms: 30 * 24 * 60 * 60 * 1000, phase_ms: 0 };
    let dir = scratch();
    let archive = Archive::open(dir.path(), ReachId(7), schedule)?;
    archive.record(&[(schedule.epoch_at(now_ms()), flood(6500))])?;
    Ok((Builder::new_current_thread().enable_all().build()?, archive))
}

fn flood(level_mm: i32) -> Outcome {
    Outcome::Signed { level_mm, signature: Signature::from_bytes(&[7; 64]) }
}

/// Whatever was saved, the relay starts, and serves a feed that has the flood and no dead link.
pub fn saved(input: &[u8]) {
    let ((runtime, archive), dir) = (&*RELAY, scratch());
    let config = dir.path().join("residents.toml");
    fs::write(&config, CONFIG).expect("a scratch file");
    fs::write(dir.path().join("alerts-r07.json"), input).expect("a scratch file");
    let residents = Residents::open(&config, "relay:1", dir.path(), [archive.clone()]);
    let residents = residents.expect("a damaged log stops no relay");
    // A new alert is saved by another thread, which must leave nothing behind.
    drop(dir);
    let routes = residents.routes();
    runtime.block_on(async {
        let watch = tokio::spawn(residents.watch());
        // Only a message of this release has such an id.
        let is_new = |line: &str| {
            let hash = line.strip_suffix("</id>").and_then(|it| it.rsplit('-').next());
            hash.is_some_and(|it| it.len() == 16 && it.bytes().all(|it| it.is_ascii_hexdigit()))
        };
        let warned = async {
            while !document(&routes, "/alerts.atom").await.lines().any(is_new) {
                tokio::task::yield_now().await;
            }
        };
        tokio::time::timeout(Duration::from_secs(30), warned).await.expect("a new message");
        watch.abort();
        let feed = document(&routes, "/alerts.atom").await;
        let links = feed.split('"').filter_map(|quoted| quoted.strip_prefix(PUBLIC_URL));
        let messages: Vec<_> = links.filter(|path| path.starts_with("/alerts/")).collect();
        assert!(!messages.is_empty(), "nobody is warned: {feed}");
        for path in messages {
            document(&routes, path).await;
        }
    });
}

/// One character that XML forbids makes a reader refuse the whole.
async fn document(routes: &Router, path: &str) -> String {
    let request = Request::get(path).body(Body::empty()).expect("a link");
    let Ok(response) = routes.clone().oneshot(request).await;
    assert_eq!(response.status(), 200, "{path}");
    let body = to_bytes(response.into_body(), usize::MAX).await.expect("a whole body");
    let text = String::from_utf8(body.into()).expect("UTF-8");
    let is_xml = |it| matches!(it, '\t' | '\n' | '\r' | ' '..='\u{fffd}' | '\u{10000}'..);
    assert!(text.chars().all(is_xml), "{text:?}");
    text
}

pub fn seeds() -> Vec<Vec<u8>> {
    let stage = json!({"name": "Flood", "level_mm": 4000, "severity": "Severe",
        "instruction": "Keep off \"low\" crossings.\u{a0}"});
    let reading = |epoch, level_mm| RELAY.1.json(epoch, Some(flood(level_mm)));
    let raised =
        json!({"reading": reading(1, 4100), "level_mm": 4100, "stage": stage, "replaces": null});
    let ended = json!({"reading": reading(2, 900), "level_mm": 900, "stage": null,
        "replaces": {"epoch": 1, "time_ms": 5000, "stage": stage}});
    let account = json!({"log": [raised, ended], "next": 3});
    let book = json!({"whole": account, "shown": account, "bands": [[3000, 4000, 6000], 100],
        "is_restaged": false, "cancels": [{"epoch": 2, "time_ms": 10_000, "warnings": [[0, 0]]}]});
    [json!([]), json!([raised]), json!([raised, ended]), book]
        .map(|it| it.to_string().into())
        .into()
}
