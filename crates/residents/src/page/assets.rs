//! The page's scripts and styles, built into the binary.
//!
//! Their addresses hold a checksum of them all, so caches may keep them for ever and a browser
//! never mixes the scripts of two versions.

use std::sync::LazyLock;

use axum::http::HeaderName;
use axum::http::header::CONTENT_TYPE;
use axum::response::Response;
use basin_server::{Cache, Refusal, Segments, Sharing};

macro_rules! files {
    ($($dir:literal $name:literal),* $(,)?) => {
        &[$(($name, include_bytes!(concat!("../../../../web/", $dir, $name)))),*]
    };
}

const FILES: &[(&str, &[u8])] = files![
    "static/" "alerts.js",
    "static/" "areas.js",
    "static/" "basin.css",
    "static/" "course.js",
    "static/" "gauge.js",
    "static/" "hydrograph.js",
    "static/" "icon.svg",
    "static/" "memory.js",
    "static/" "offline.js",
    "static/" "overview.js",
    "static/" "page.js",
    "static/" "polling.js",
    "static/" "reach.js",
    "static/" "river.js",
    "static/" "verify.js",
    "static/" "words.js",
    "vendor/tweetnacl/" "nacl-fast.min.js",
    "vendor/uplot/" "uPlot.iife.min.js",
    "vendor/uplot/" "uPlot.min.css",
];

static VERSION: LazyLock<String> = LazyLock::new(|| {
    let mut checksum = crc32fast::Hasher::new();
    FILES.iter().for_each(|(_, bytes)| checksum.update(bytes));
    format!("{:08x}", checksum.finalize())
});

pub fn url(name: &str) -> String {
    format!("/assets/{}/{name}", *VERSION)
}

pub async fn serve(
    Segments((version, name)): Segments<(String, String)>,
    sharing: Sharing,
) -> Result<Response, Refusal> {
    let at = FILES.iter().position(|(known, _)| *known == name).filter(|_| version == *VERSION);
    let at = at.ok_or_else(|| Refusal::not_found("no such file"))?;
    let content_type = match name.rsplit('.').next() {
        Some("css") => "text/css; charset=utf-8",
        Some("svg") => "image/svg+xml",
        _ => "text/javascript; charset=utf-8",
    };
    // Without this `offline.js` could answer only for its own directory, and not for the pages.
    let scope = (HeaderName::from_static("service-worker-allowed"), "/");
    let headers = [(CONTENT_TYPE, content_type), scope];
    sharing.answer(&name, (), || Ok(Cache::ForEver.on((headers.clone(), FILES[at].1)))).await
}
