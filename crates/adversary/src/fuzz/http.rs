//! Requests to the API of a node that has a key, some outcomes and a page.

use std::sync::{LazyLock, mpsc};

use axum::Router;
use axum::body::{Body, to_bytes};
use axum::http::Request;
use basin_api::wire::ErrorJson;
use basin_archive::{Archive, Keyed};
use basin_reading::Outcome;
use basin_server::{Limits, Server};
use tokio::runtime::{Builder, Runtime};
use tower::ServiceExt;

use super::scratch;
use super::tape::STAGE;

static API: LazyLock<(Runtime, Router)> = LazyLock::new(|| api().expect("a server"));

/// The server's own router, taken from it as it starts. Its few outcomes stay in memory.
fn api() -> anyhow::Result<(Runtime, Router)> {
    let (stage, dir) = (&*STAGE, scratch());
    let archive = Archive::open(dir.path(), stage.charter.reach, stage.charter.schedule)?;
    let reading = Outcome::Signed { level_mm: 3412, signature: stage.page.signature };
    archive.record(&[(10, reading), (11, Outcome::Missed), (13, reading)])?;
    archive.record_page(&stage.page)?;
    archive.publish_roster(stage.charter.clone().into(), None);
    archive.publish_key(Keyed { key: stage.key, first_epoch: 10, proof: "key".into() });
    archive.record_missed(vec![(11..=11, "missed".into())])?;
    let (give, take) = mpsc::channel();
    let server =
        Server::new([archive], Limits::node(1)).on_request(|_, _| {}).wrap(move |router| {
            give.send(router).ok();
            Router::new()
        });
    let _running = server.spawn(basin_server::listen("127.0.0.1:0")?)?;
    Ok((Builder::new_current_thread().enable_all().build()?, take.recv()?))
}

/// Lines: the method, the URI, `Last-Event-ID`, and the body. A refusal must say what is wrong.
pub fn requests(input: &[u8]) {
    let mut lines = input.splitn(4, |byte| *byte == b'\n');
    let [method, uri, last_event_id, body] = [(); 4].map(|()| lines.next().unwrap_or_default());
    let request = Request::builder().method(method).uri(uri).header("last-event-id", last_event_id);
    let Ok(request) = request.body(Body::from(body.to_vec())) else { return };
    let (runtime, router) = &*API;
    runtime.block_on(async {
        let Ok(response) = router.clone().oneshot(request).await;
        let (status, body) = (response.status(), response.into_body());
        assert_ne!(status, 500);
        if status.is_client_error() && method != b"HEAD" {
            let body = to_bytes(body, usize::MAX).await.expect("a whole body");
            assert!(serde_json::from_slice::<ErrorJson>(&body).is_ok(), "{status}: {body:?}");
        }
    });
}

pub fn seeds() -> Vec<Vec<u8>> {
    let of_reach = "key.pem roster latest epochs/10 epochs/12 epochs?from=9&to=14 status \
        pages?from=9&to=14 pages/latest rosters?after=0 proofs/key proofs/missed?from=9&to=14 stream \
        present?nonce=000102030405060708090a0b0c0d0e0f101112131415161718191a1b1c1d1e1f";
    let paths = of_reach.split(' ').map(|path| format!("/v1/reaches/r01/{path}"));
    let paths =
        paths.chain(["/v1/reaches", "/v1/stream", "/healthz", "/metrics"].map(String::from));
    let order = b"POST\n/v1/reaches/r01/orders\n\nan order".to_vec();
    paths.map(|path| format!("GET\n{path}\n10\n").into_bytes()).chain([order]).collect()
}
