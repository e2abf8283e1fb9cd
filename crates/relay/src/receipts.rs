//! A relay's signed word that it has copied a witness's reports, without which the witness deletes none.
//!
//! The witness asks, with a fresh nonce, so an old receipt cannot be shown again after the relay has lost
//! its disk. The relay's key signs nothing else, and dams and residents need not know it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use axum::extract::{self, Query};
use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use basin_api::wire::text::{self, Text};
use basin_api::wire::{Copied, ReceiptJson};
use basin_archive::saved;
use basin_node::files::{self, PUBLIC_MODE};
use basin_protocol::Identity;
use basin_protocol::statement::{Digest, Statement};
use basin_reading::{NodeKey, Nonce, ReachId, Signature};
use basin_server::{Cache, Refusal};
use serde::{Deserialize, Serialize};

use crate::RelayError;
use crate::reach::Reach;

/// What a witness asks. It names itself as the roster does.
#[derive(Clone, Serialize, Deserialize)]
pub struct Question {
    pub witness: String,
    #[serde(with = "text")]
    pub nonce: Nonce,
    /// That of its reports. A witness of an earlier release names none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub edition: Option<u64>,
}

#[derive(Serialize)]
struct Receipt<'a>(&'a Question, Copied);

impl Statement for Receipt<'_> {
    const KIND: &'static str = "copied reports";
}

/// A relay's word that its keeper has left the reach out. It has no charter of that reach to sign for.
#[derive(Serialize)]
struct Disclaimer<'a>(&'a Question);

impl Statement for Disclaimer<'_> {
    const KIND: &'static str = "serves no such reach";
}

impl Disclaimer<'_> {
    fn scope(reach: ReachId) -> Digest {
        Digest::of("reach", &reach)
    }
}

/// It comes with a 404. A 404 alone is anybody's word, and a relay may only lack a charter so far.
#[derive(Serialize, Deserialize)]
pub struct DisclaimerJson {
    error: String,
    #[serde(with = "text")]
    pub relay: NodeKey,
    #[serde(with = "text")]
    signature: Signature,
}

impl Question {
    /// Whether the key that the disclaimer names has signed it, in answer to this and for this reach.
    pub fn is_disclaimed_by(&self, reach: ReachId, it: &DisclaimerJson) -> bool {
        Disclaimer(self).check(Disclaimer::scope(reach), &it.relay, &it.signature).is_ok()
    }

    pub fn path(&self, reach: ReachId) -> String {
        let witness = String::from_iter(self.witness.bytes().map(|it| format!("%{it:02x}")));
        let edition = self.edition.map(|it| format!("&edition={it}")).unwrap_or_default();
        format!(
            "/v1/reaches/{reach}/reports/receipt?witness={witness}&nonce={}{edition}",
            self.nonce.to_text()
        )
    }

    /// Whether the key that the receipt names has signed it, in answer to this and for this charter.
    pub fn is_answered_by(&self, charter: Digest, receipt: &ReceiptJson) -> bool {
        Receipt(self, receipt.copied).check(charter, &receipt.relay, &receipt.signature).is_ok()
    }
}

pub fn key_path(pin_dir: &Path) -> PathBuf {
    pin_dir.join("receipts.key")
}

const LEFT_OUT: &str = "left-out";

/// Notes whether the relay's keeper has chosen not to serve this reach.
pub fn set_left_out(pin_dir: &Path, reach: ReachId, is_left_out: bool) -> anyhow::Result<()> {
    let mark = pin_dir.join(format!("{reach}.{LEFT_OUT}"));
    std::fs::create_dir_all(pin_dir)?;
    match (is_left_out, saved::exists(&mark)?) {
        (true, false) => files::replace(&mark, b"", PUBLIC_MODE)?,
        (false, true) => std::fs::remove_file(&mark).and_then(|()| files::sync_parent(&mark))?,
        _ => {}
    }
    Ok(())
}

/// If the marks cannot be read, the witnesses keep their reports.
pub(crate) fn left_out(pin_dir: &Path) -> BTreeSet<ReachId> {
    let warn = |why: &_| tracing::warn!("cannot tell which reaches are left out: {why}");
    let files = saved::list_own(pin_dir).inspect_err(warn).unwrap_or_default();
    let marks = files.iter().filter(|it| it.extension().is_some_and(|it| it == LEFT_OUT));
    marks.filter_map(|it| it.file_stem()?.to_str()?.parse().ok()).collect()
}

/// Where a witness keeps its relays' keys, by their addresses.
pub fn pins_path(identity: &Path) -> PathBuf {
    identity.with_extension("relay-keys")
}

/// The relays' keys that a witness has been told, by their addresses.
pub fn listed_keys(identity: &Path) -> anyhow::Result<BTreeMap<String, String>> {
    let path = pins_path(identity);
    if saved::exists(&path)? { basin_node::config::read_toml(&path) } else { Ok(BTreeMap::new()) }
}

/// How to tell a witness a relay's key.
pub fn advice(identity: &Path, relay: &str) -> String {
    format!(
        "put the line {relay:?} = \"KEY\" into {}, with the key that `basin check` prints at that relay",
        pins_path(identity).display()
    )
}

/// Makes the key at the first start. A relay that cannot use it still serves, and signs no receipts.
pub(crate) fn own_key(pin_dir: &Path) -> Option<Arc<Identity>> {
    let path = key_path(pin_dir);
    let open = || {
        std::fs::create_dir_all(pin_dir).map_err(|it| RelayError::at(pin_dir)(it).to_string())?;
        let identity = match saved::exists(&path).map_err(|it| it.to_string())? {
            true => basin_node::keys::load_identity(&path),
            false => basin_node::keys::create_signer(&path, None),
        };
        identity.map_err(|error| format!("{error:#}"))
    };
    let warn = |why: String| tracing::warn!("witnesses get no receipts for their reports: {why}");
    let identity = open().map_err(warn).ok()?;
    tracing::info!(key = %identity.key(), "witnesses know this relay's receipts by this key");
    Some(identity.into())
}

pub(crate) fn routes(
    reaches: &[Arc<Reach>],
    left_out: BTreeSet<ReachId>,
    key: Option<Arc<Identity>>,
) -> Router {
    let left_out = Arc::new(left_out);
    let named = reaches.iter().map(|it| (it.archive.reach().to_string(), it.clone()));
    let reaches = Arc::new(BTreeMap::from_iter(named));
    let answer = async move |extract::Path(reach): extract::Path<String>, uri: axum::http::Uri| {
        let served = reaches.get(&reach);
        let id = reach.parse().ok().filter(|it| served.is_some() || left_out.contains(it));
        let id = id.ok_or_else(|| Refusal::not_found("no such reach"))?;
        let Query(question) = Query::<Question>::try_from_uri(&uri)
            .map_err(|error| Refusal::bad_request(error.body_text()))?;
        let key =
            key.as_ref().ok_or_else(|| Refusal::unavailable("this relay cannot use its key"))?;
        let Some(reach) = served else {
            let signature = Disclaimer(&question).sign(Disclaimer::scope(id), key);
            let body =
                DisclaimerJson { error: "no such reach".into(), relay: key.key(), signature };
            return Ok(Cache::Never.on((StatusCode::NOT_FOUND, Json(body))));
        };
        let own = reach.clone();
        let checked = reach.disk.aside(move || own.copies.check_the_disk()).await;
        let unsure = || Refusal::unavailable("this relay cannot find its reports");
        checked.ok().and_then(Result::ok).ok_or_else(unsure)?;
        let roster = reach.newest_roster();
        let witness = roster.witnesses.iter().find(|it| it.name == question.witness);
        let copied = witness.map(|it| reach.copies.for_a_receipt(&it.http, question.edition));
        let copied = copied.unwrap_or_default();
        let signature = Receipt(&question, copied).sign(roster.charter_scope, key);
        Ok::<_, Refusal>(Cache::Never.on(Json(ReceiptJson { relay: key.key(), copied, signature })))
    };
    Router::new().route("/v1/reaches/{reach}/reports/receipt", get(answer))
}
