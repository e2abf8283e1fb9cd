//! What lets a client believe no server: pages, amendments, and the proofs of the key, of
//! missed and undecided epochs, and of who holds a share.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use basin_api::wire::{
    Encoded, MAX_EPOCHS_PER_ANSWER, MAX_PAGES_PER_ANSWER, MAX_PROOFS_PER_ANSWER, PageJson,
    ProofJson, RosterTextJson, VoucherJson, VoucherWithRosterJson,
};
use basin_reading::warning::Code;
use basin_reading::{Epoch, Page};
use serde::Deserialize;

use super::Api;
use super::answer::{Answer, Cache, Params, Reach, Refusal, Span, keyed, parse_number};

#[derive(Deserialize)]
pub struct After {
    after: Option<String>,
    recovery: Option<u64>,
}

pub async fn rosters(
    Reach(archive): Reach,
    Params(After { after, recovery }): Params<After>,
) -> Answer {
    let generation = after.map_or(Ok(0), |text| parse_number("after", &text))?;
    let lacking = archive.amendments_after(archive.chain_position(generation, recovery));
    let amendments = Vec::from_iter(lacking.into_iter().map(|(_, it)| Encoded(it)));
    Ok(Cache::Never.on(Json(amendments)))
}

pub async fn voucher(Reach(archive): Reach) -> Answer {
    let newest =
        archive.voucher().ok_or_else(|| Refusal::unavailable("no voucher is known yet"))?;
    let roster_text = archive.roster_at(newest.voucher.from_epoch).map(|it| it.message());
    let roster_text = roster_text.filter(|it| newest.voucher.annex_in(it).is_some());
    let voucher = VoucherJson::from(&*newest);
    let endorsement = archive.endorsement().filter(|it| it.claim(&newest.voucher).is_some());
    let endorsement = endorsement.as_deref().map(Into::into);
    // A dam asks as a roster comes into force. A cache must not then hold back that roster's voucher.
    let last_roster = archive.roster_at(Epoch::MAX);
    let is_outgoing = last_roster.is_some_and(|it| it.from_epoch > newest.voucher.from_epoch);
    let cache = if is_outgoing { Cache::Never } else { Cache::Seconds(1) };
    Ok(cache.on(Json(VoucherWithRosterJson { voucher, roster_text, endorsement })))
}

#[derive(Deserialize)]
pub struct At {
    epoch: String,
}

/// For a client that holds the voucher of that epoch's roster, which signs the hash of this text.
pub async fn roster(Reach(archive): Reach, Params(At { epoch }): Params<At>) -> Answer {
    let roster = archive.roster_at(parse_number("the epoch", &epoch)?);
    let roster = roster.ok_or_else(|| Refusal::unavailable("no roster is known yet"))?;
    Ok(Cache::Never.on(Json(RosterTextJson { roster_text: roster.message() })))
}

pub async fn key(Reach(archive): Reach) -> Answer {
    Ok(Cache::Seconds(1).on(Json(ProofJson { proof: Encoded(keyed(&archive)?.proof) })))
}

pub async fn missed(Reach(archive): Reach, Params(span): Params<Span>) -> Answer {
    let (first, last) = span.epochs()?.into_inner();
    let last = last.min(archive.open_epoch());
    let proofs =
        archive.missed_proofs(first.max(last.saturating_sub(MAX_EPOCHS_PER_ANSWER - 1))..=last);
    let proofs: Vec<_> = proofs.into_iter().take(MAX_PROOFS_PER_ANSWER).map(Encoded).collect();
    Ok(Cache::Never.on(Json(proofs)))
}

pub async fn undecided(Reach(archive): Reach, Params(span): Params<Span>) -> Answer {
    let proofs = archive.undecided_proofs(span.epochs()?).into_iter().take(MAX_PROOFS_PER_ANSWER);
    Ok(Cache::Never.on(Json(Vec::from_iter(proofs.map(Encoded)))))
}

pub async fn confirmations(
    State(api): State<Arc<Api>>,
    Reach(archive): Reach,
    Path((_, slot)): Path<(String, String)>,
) -> Answer {
    api.refresh([&archive]).await;
    let proof = archive.status().confirmations.get(&parse_number("the slot", &slot)?).cloned();
    let proof = proof.ok_or_else(|| Refusal::not_found("this is no witness of such a sharing"))?;
    Ok(Cache::Never.on(Json(ProofJson { proof: Encoded(proof) })))
}

pub async fn evidence(State(api): State<Arc<Api>>, Reach(archive): Reach) -> Answer {
    api.refresh([&archive]).await;
    let proof = archive.status().evidence.clone();
    let proof =
        proof.ok_or_else(|| Refusal::not_found("no recovery has asked for evidence here"))?;
    Ok(Cache::Never.on(Json(ProofJson { proof: Encoded(proof) })))
}

pub async fn pages(Reach(archive): Reach, Params(span): Params<Span>) -> Answer {
    let asked = span.epochs()?;
    let first = archive.earliest_epoch().unwrap_or(0).max(*asked.start());
    let last = first.saturating_add((MAX_PAGES_PER_ANSWER - 1) * Page::EPOCHS).min(*asked.end());
    let is_covered = || archive.newest_unpaged(first..=last).is_none();
    // Asked before and after the read, during which a page may arrive or be found damaged.
    let was_covered = is_covered();
    let pages: Vec<_> = archive.pages(first..=last).into_iter().map(PageJson::from).collect();
    if pages.is_empty() {
        keyed(&archive)?;
    }
    let is_final = was_covered && is_covered() && !pages.is_empty();
    let cache = if is_final { Cache::ForEver } else { Cache::Never };
    Ok(cache.on(Json(pages)))
}

pub async fn latest_page(Reach(archive): Reach) -> Answer {
    let newest = archive
        .newest_page()
        .ok_or_else(|| Refusal::unavailable("no page is known yet").coded(Code::NoPage))?;
    Ok(Cache::Seconds(1).on(Json(PageJson::from((*newest).clone()))))
}
