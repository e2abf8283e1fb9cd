//! Answers that are the same for everybody. Each is built and compressed once, and kept until
//! something that it shows has changed.
//!
//! The handler names those things in a *version*, such as the revision of a reach's archive. No
//! answer expires by the clock, so a client never gets one that is older than its own request would build.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::Read;
use std::sync::Arc;
use std::time::Instant;

use axum::body::to_bytes;
use axum::extract::FromRequestParts;
use axum::http::header::{ACCEPT_ENCODING, CONTENT_ENCODING, VARY};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use flate2::Compression;
use flate2::bufread::GzEncoder;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};

use super::answer::Answer;
use super::memory::{AnswerMemory, Reserved};
use super::progress::Progress;
use super::{Limits, Refusal};

/// Room for every page and chart of 1,000 reaches.
const MAX_KEPT_BYTES: usize = 256 << 20;
const USUAL_ANSWER_BYTES: usize = 64 * 1024;

/// One server's answers, by name. Clones share them.
#[derive(Clone)]
pub struct SharedAnswers {
    kept: Arc<Cache<String, Arc<Built>, ByLength>>,
    memory: AnswerMemory,
}

struct Built {
    version: u64,
    begun: Instant,
    status: StatusCode,
    headers: HeaderMap,
    plain: Bytes,
    /// `None` if no client has asked for this version in that form.
    gzipped: Option<Bytes>,
}

#[derive(Clone)]
struct ByLength;

impl Weighter<String, Arc<Built>> for ByLength {
    fn weight(&self, _: &String, built: &Arc<Built>) -> u64 {
        (built.plain.len() + built.gzipped.as_ref().map_or(0, Bytes::len)) as u64
    }
}

/// A slow client may hold a body long after the cache has dropped it, so the body owns its memory.
struct Counted {
    bytes: Vec<u8>,
    _reserved: Reserved,
}

impl AsRef<[u8]> for Counted {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Marks a response whose memory is counted already.
#[derive(Clone)]
struct IsShared;

pub fn is_shared(response: &Response) -> bool {
    response.extensions().get::<IsShared>().is_some()
}

impl SharedAnswers {
    pub fn new(limits: Limits) -> Self {
        let bytes = MAX_KEPT_BYTES.min(limits.answers_bytes() / 2);
        // With several shards, the longest answer would have to fit one of them.
        let options = OptionsBuilder::new()
            .shards(1)
            .weight_capacity(bytes as u64)
            .estimated_items_capacity(1 + bytes / USUAL_ANSWER_BYTES)
            .build()
            .expect("both capacities are given");
        let kept =
            Cache::with_options(options, ByLength, Default::default(), DefaultLifecycle::default());
        Self { kept: kept.into(), memory: AnswerMemory::new(limits) }
    }

    async fn build(
        &self,
        version: u64,
        with_gzip: bool,
        build: impl Fn() -> Answer,
    ) -> Result<Arc<Built>, Refusal> {
        let failed = |error: String| Refusal::new(StatusCode::INTERNAL_SERVER_ERROR, error);
        let begun = Instant::now();
        let (mut head, body) = build()?.into_parts();
        head.headers.insert(VARY, HeaderValue::from_static("accept-encoding"));
        let plain = to_bytes(body, usize::MAX).await.map_err(|it| failed(it.to_string()))?;
        let compress = || {
            let (mut encoder, mut gzipped) =
                (GzEncoder::new(&plain[..], Compression::default()), vec![]);
            encoder.read_to_end(&mut gzipped).map_err(|it| failed(it.to_string()))?;
            self.count(&gzipped)
        };
        let (gzipped, plain) = (with_gzip.then(compress).transpose()?, self.count(&plain)?);
        Ok(Built { version, begun, status: head.status, headers: head.headers, plain, gzipped }
            .into())
    }

    fn count(&self, bytes: &[u8]) -> Result<Bytes, Refusal> {
        let _reserved = self.memory.reserve(bytes.len())?;
        Ok(Bytes::from_owner(Counted { bytes: bytes.into(), _reserved }))
    }
}

/// Lets a handler share its answer with all other clients.
#[derive(Clone)]
pub struct Sharing {
    answers: SharedAnswers,
    takes_gzip: bool,
    progress: Progress,
}

impl<S: Sync> FromRequestParts<S> for Sharing {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Refusal> {
        // Routes that are called without a server have nobody to share with.
        let own = || SharedAnswers::new(Limits::LOCAL);
        let accepted = parts.headers.get(ACCEPT_ENCODING).and_then(|it| it.to_str().ok());
        let takes_gzip = accepted.is_some_and(lists_gzip);
        let progress = parts.extensions.get().cloned().unwrap_or_default();
        Ok(Self { answers: parts.extensions.remove().unwrap_or_else(own), takes_gzip, progress })
    }
}

fn lists_gzip(accepted: &str) -> bool {
    accepted.split(',').any(|entry| {
        let (coding, weight) = entry.split_once(';').unwrap_or((entry, ""));
        let is_refused = weight.split_once('=').is_some_and(|(_, q)| q.trim().parse() == Ok(0f32));
        coding.trim().eq_ignore_ascii_case("gzip") && !is_refused
    })
}

impl Sharing {
    /// The answer of this name and version. One client builds it, while the others wait.
    /// The handler spells the name itself, so no client can get past the cache by spelling it otherwise.
    pub async fn answer(
        self,
        name: &str,
        version: impl Hash,
        build: impl Fn() -> Answer,
    ) -> Answer {
        let mut hasher = DefaultHasher::new();
        version.hash(&mut hasher);
        let (version, asked, kept) = (hasher.finish(), Instant::now(), &self.answers.kept);
        let is_fresh = |it: &Arc<Built>| {
            (it.version == version || it.begun > asked)
                && (it.gzipped.is_some() || !self.takes_gzip)
        };
        let built = loop {
            let build_aside = async {
                self.progress.move_aside().await;
                self.answers.build(version, self.takes_gzip, &build).await
            };
            let built = kept.get_or_insert_async(name, build_aside).await?;
            if is_fresh(&built) {
                break built;
            }
            kept.remove_if(name, |it| !is_fresh(it));
        };
        let coding = self.takes_gzip.then_some([(CONTENT_ENCODING, "gzip")]);
        let body =
            built.gzipped.as_ref().filter(|_| self.takes_gzip).unwrap_or(&built.plain).clone();
        let head = (built.headers.clone(), coding, axum::Extension(IsShared));
        Ok((built.status, head, body).into_response())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_answer_is_compressed_once_a_client_asks_for_that_and_then_serves_both_kinds() {
        let (answers, builds) = (SharedAnswers::new(Limits::LOCAL), std::cell::Cell::new(0));
        let build = || {
            builds.set(builds.get() + 1);
            Ok("level".into_response())
        };
        for (takes_gzip, built) in [(false, 1), (false, 1), (true, 2), (false, 2), (true, 2)] {
            let sharing =
                Sharing { answers: answers.clone(), takes_gzip, progress: Progress::default() };
            let answer = sharing.answer("a", 1, build).await.ok().expect("an answer");
            let body = to_bytes(answer.into_body(), usize::MAX).await.expect("a body");
            assert_eq!((body == "level", builds.get()), (!takes_gzip, built));
        }
    }

    #[test]
    fn gzip_is_taken_however_it_is_spelt_unless_its_weight_is_zero() {
        for taken in ["gzip", "br, GZIP", "deflate,gzip;q=0.5", "gzip ; q=1.0, identity;q=0"] {
            assert!(lists_gzip(taken), "{taken}");
        }
        for refused in ["", "identity", "gzip;q=0", "br, gzip; q=0.000", "x-gzipped"] {
            assert!(!lists_gzip(refused), "{refused}");
        }
    }
}
