//! A relay's signed word that it has copied a witness's reports, without which the witness deletes none.
//!
//! The witness asks, with a fresh nonce, so an old receipt cannot be shown again after the relay has lost
//! its disk. The relay's key signs nothing else, and dams and residents need not know it.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use axum::extract::{self, Query};
use axum::routing::get;
use axum::{Json, Router};
use basin_api::wire::text::{self, Text};
use basin_api::wire::{Copied, ReceiptJson};
use basin_archive::saved;
use basin_protocol::Identity;
use basin_protocol::statement::{Digest, Statement};
use basin_reading::{Nonce, ReachId};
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

impl Question {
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

pub(crate) fn routes(reaches: &[Arc<Reach>], key: Option<Arc<Identity>>) -> Router {
    let named = reaches.iter().map(|it| (it.archive.reach().to_string(), it.clone()));
    let reaches = Arc::new(BTreeMap::from_iter(named));
    let answer = async move |extract::Path(reach): extract::Path<String>, uri: axum::http::Uri| {
        let reach = reaches.get(&reach).ok_or_else(|| Refusal::not_found("no such reach"))?;
        let Query(question) = Query::<Question>::try_from_uri(&uri)
            .map_err(|error| Refusal::bad_request(error.body_text()))?;
        let key =
            key.as_ref().ok_or_else(|| Refusal::unavailable("this relay cannot use its key"))?;
        let roster = reach.newest_roster();
        let witness = roster.witnesses.iter().find(|it| it.name == question.witness);
        let copied = witness.map(|it| reach.copies.for_a_receipt(&it.http, question.edition));
        let copied = copied.unwrap_or_default();
        let signature = Receipt(&question, copied).sign(roster.charter_scope, key);
        Ok::<_, Refusal>(Cache::Never.on(Json(ReceiptJson { relay: key.key(), copied, signature })))
    };
    Router::new().route("/v1/reaches/{reach}/reports/receipt", get(answer))
}
