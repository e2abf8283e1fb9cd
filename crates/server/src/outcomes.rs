//! Keys and outcomes.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;
use std::{io, iter};

use axum::Json;
use axum::body::Body;
use axum::extract::{Path, State};
use axum::http::header::{CONTENT_TYPE, RETRY_AFTER, VIA};
use axum::http::{HeaderMap, StatusCode};
use axum::response::IntoResponse;
use basin_api::wire::{MAX_EPOCHS_PER_ANSWER, ReachJson, key_to_pem};
use basin_archive::{Archive, now_ms};
use basin_reading::warning::Code;
use basin_reading::{Epoch, Page, ReachId, Schedule, SignedPage};
use serde::Serialize;
use serde_json::json;

use super::answer::{Answer, Cache, Params, Reach, Refusal, Span, keyed, parse_number};
use super::deferring::{ONLY_IF_CURRENT, may_trail, with_gaps_if};
use super::turns::in_fallible_parts;
use super::{Api, Request, Sharing};

/// How long a client waits for the owner to fetch what the archive lacks.
const FETCH_WAIT: Duration = Duration::from_millis(400);
/// The same where that is the only way to old epochs, or where copying them may have used up a
/// witness's ration. It leaves time to ask other witnesses.
const METERED_FETCH_WAIT: Duration = Duration::from_millis(1500);
/// In that time the witnesses give a metered station the rest of a long range (B2).
const RETRY_LATER: [(axum::http::HeaderName, &str); 1] = [(RETRY_AFTER, "5")];
const PART_EPOCHS: u64 = 125;

/// A reach that the server cannot open has all its fields too, so that no client takes it for closed.
#[derive(Serialize)]
struct Listed {
    #[serde(flatten)]
    reach: ReachJson,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    unavailable: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    closed_from: Option<Epoch>,
}

pub async fn reaches(State(api): State<Arc<Api>>, sharing: Sharing) -> Answer {
    let entry = |archive: &Archive| {
        let (keyed, Schedule { period_ms, phase_ms }) = (archive.keyed()?, archive.schedule());
        let (reach, first_epoch) = (archive.reach(), keyed.first_epoch);
        let reach = ReachJson { reach, public_key: keyed.key, period_ms, phase_ms, first_epoch };
        Some(Listed { reach, unavailable: false, closed_from: archive.closed_from() })
    };
    let mut lacking =
        api.archives.values().next().map(Archive::unavailable_reaches).unwrap_or_default();
    lacking.retain(|it| !api.archives.contains_key(&it.reach));
    let opening = |archive: &Archive| {
        let public_key = archive.awaits_the_journal().filter(|_| archive.keyed().is_none())?;
        let (reach, Schedule { period_ms, phase_ms }) = (archive.reach(), archive.schedule());
        Some(ReachJson {
            reach,
            public_key,
            period_ms,
            phase_ms,
            first_epoch: archive.earliest_epoch()?,
        })
    };
    lacking.extend(api.archives.values().filter_map(opening));
    let list = || {
        let open = api.archives.values().filter_map(entry);
        let mut all = Vec::from_iter(open.chain(lacking.iter().map(|&reach| Listed {
            reach,
            unavailable: true,
            closed_from: None,
        })));
        all.sort_by_key(|it| it.reach.reach);
        Json(all)
    };
    let keys: u64 = api.archives.values().map(Archive::key_revision).sum();
    let closed = api.archives.values().filter_map(Archive::closed_from).count();
    let version = (keys, closed, Vec::from_iter(lacking.iter().map(|it| it.reach.0)));
    sharing.answer("reaches", version, || Ok(Cache::Polled.on(list()))).await
}

pub async fn key(Reach(archive): Reach) -> Answer {
    let pem = key_to_pem(&keyed(&archive)?.key);
    Ok(Cache::Seconds(60).on(([(CONTENT_TYPE, "application/x-pem-file")], pem)))
}

pub async fn latest(
    State(api): State<Arc<Api>>,
    Reach(archive): Reach,
    headers: HeaderMap,
) -> Answer {
    require_current(&archive)?;
    // An overdue epoch may have just been signed, and the client may hold that reading. A cache
    // gets no wait: its copy may trail anyway, and it lets its crowd through until it has the next.
    let is_a_caches = headers.contains_key(VIA) || headers.contains_key(ONLY_IF_CURRENT);
    let mut changes = archive.changes();
    let settled = async {
        while !is_a_caches && api.on_request.is_some() && !archive.holds_all_since_latest() {
            changes.changed().await.ok();
        }
    };
    tokio::time::timeout(FETCH_WAIT, settled).await.ok();
    // The cache drops its copy of a reading at the last whole second before that epoch's deadline.
    let present_ms = archive.present_ms();
    let mut end =
        archive.epoch_at(present_ms / 1000 * 1000 + 999).min(archive.epoch_at(present_ms) + 1);
    // During a pause, the cache may have had the epoch that was then running from the other relay. This answer would replace it.
    if let Some(ago) = api.pauses.just_woken() {
        end = end.max(archive.epoch_at(present_ms.saturating_sub(ago.as_millis() as u64)) + 1);
    }
    let may_trail = may_trail(&headers, &archive, end);
    let latest = archive
        .latest()
        .ok_or_else(|| Refusal::unavailable("no reading is known yet").coded(Code::NoReading))?;
    let due_ms = archive.schedule().deadline_ms(latest.epoch);
    // A page that is open must not hold a level on a new datum against its old flood stages.
    let scale = match archive.latest_of_known_scale() {
        Some(known) if latest.epoch <= known.epoch => {
            archive.scale_at(latest.epoch).from_epoch.to_string()
        }
        _ => "unknown".into(),
    };
    let answer = ([("basin-scale", scale)], Json(latest));
    Ok(with_gaps_if(may_trail, Cache::Until { due_ms, present_ms }.on(answer)))
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NoParameters {}

/// Every reach's newest reading. It is built once a second at most, however many ask.
pub async fn all_latest(
    State(api): State<Arc<Api>>,
    _: Params<NoParameters>,
    sharing: Sharing,
) -> Answer {
    let list = || {
        let lacking = api.archives.values().next().map(Archive::unavailable_reaches);
        let mut all = BTreeMap::from_iter(lacking.into_iter().flatten().map(|it| (it.reach, None)));
        all.extend(
            api.archives.values().map(|it| (it.reach(), it.latest().filter(|_| it.is_current()))),
        );
        let entry =
            |(reach, latest): (ReachId, _)| json!({ "reach": reach.to_string(), "latest": latest });
        Ok(Cache::Polled.on(Json(Vec::from_iter(all.into_iter().map(entry)))))
    };
    sharing.answer("latest", now_ms() / 1000, list).await
}

/// The gate of every route that names a reach. While a server cannot tell the datums of its history, it
/// answers only on the routes that are known to give no level, and on those of the saved alerts, which name
/// their own datums. The outcomes' routes meet the gate in [`place`], so that a malformed request is told so.
pub fn require_datums_on(route: &str, archive: &Archive) -> Result<(), Refusal> {
    const WITHOUT_LEVELS: [&str; 13] = [
        "key.pem",
        "roster",
        "rosters",
        "present",
        "challenge",
        "voucher",
        "proofs",
        "pages",
        "holds",
        "status",
        "orders",
        "charter",
        "stages",
    ];
    let leaf = route.strip_prefix("/v1/reaches/{reach}/").and_then(|it| it.split('/').next());
    let is_of_alerts = route.starts_with("/alerts/") || route.ends_with("/alerts.atom");
    let is_placed = route.ends_with("/epochs") || route.ends_with("/epochs/{epoch}");
    if is_of_alerts || is_placed || leaf.is_some_and(|it| WITHOUT_LEVELS.contains(&it)) {
        return Ok(());
    }
    require_datums(archive)
}

/// For a route that finds its reach by other means than a name.
pub fn require_datums(archive: &Archive) -> Result<(), Refusal> {
    if archive.lacks_rosters() {
        return Err(Refusal::unavailable(
            "this server may lack the rosters that give its levels their datum: ask another",
        ));
    }
    Ok(())
}

pub fn require_current(archive: &Archive) -> Result<(), Refusal> {
    let refusal = || Refusal::unavailable("this server has not caught up: ask another");
    archive.is_current().then_some(()).ok_or_else(refusal)
}

pub async fn one(
    State(api): State<Arc<Api>>,
    Reach(archive): Reach,
    Path((_, epoch)): Path<(String, String)>,
) -> Answer {
    let epoch = parse_number("the epoch", &epoch)?;
    if place(&archive, epoch..=epoch).await?.epochs.is_empty() {
        return Err(Refusal::not_found(
            "the epoch is before first_epoch, or still open, or after the reach has closed",
        ));
    }
    let mut outcome = archive.outcome(epoch);
    if outcome.is_none() {
        fetch(&api, &archive, epoch..=epoch).await;
        outcome = archive.outcome(epoch);
    }
    let json = Json(archive.json(epoch, outcome));
    Ok(match outcome {
        Some(_) if has_a_sure_datum(&archive, epoch) => Cache::ForEver.on(json),
        Some(_) => Cache::Seconds(1).on(json),
        None if awaits_its_ration(&archive, epoch..=epoch) => {
            Cache::Never.on((StatusCode::SERVICE_UNAVAILABLE, RETRY_LATER, json))
        }
        None => with_gaps_if(
            archive.is_copying(),
            Cache::Never.on((StatusCode::SERVICE_UNAVAILABLE, json)),
        ),
    })
}

pub async fn range(
    State(api): State<Arc<Api>>,
    Reach(archive): Reach,
    Params(span): Params<Span>,
) -> Answer {
    let asked = asked_epochs(&archive, &span)?;
    let Placed { epochs, is_confirmed } = place(&archive, asked.clone()).await?;
    if !is_confirmed && !archive.has_caught_up() {
        require_current(&archive)?;
    }
    let mut is_whole = holds_all(&archive, epochs.clone());
    if !is_whole {
        fetch(&api, &archive, epochs.clone()).await;
        is_whole = holds_all(&archive, epochs.clone());
    }
    if !is_whole && awaits_its_ration(&archive, epochs.clone()) {
        let why = "this station fetches old epochs slowly, to spare its data plan: ask again, or ask a relay";
        return Ok((RETRY_LATER, Refusal::unavailable(why)).into_response());
    }
    let is_full = epochs.end().saturating_sub(*epochs.start()) == MAX_EPOCHS_PER_ANSWER - 1;
    let can_grow = epochs.end() < asked.end() && !is_full;
    let cache = match (is_whole, can_grow || !has_a_sure_datum(&archive, *epochs.end())) {
        (false, _) => Cache::Never,
        (true, true) => Cache::Seconds(1),
        (true, false) => Cache::ForEver,
    };
    let has_gaps = !is_whole && (archive.is_copying() || !archive.holds_all_since_latest());
    let array = array_in_parts(archive, epochs, is_whole);
    Ok(with_gaps_if(has_gaps, cache.on(([(CONTENT_TYPE, "application/json")], array))))
}

/// Whether a metered station that is in touch lacks an outcome of these epochs which the pages have closed.
/// The witnesses hold those, so `unknown` would only say that the station has had its ration (B2).
fn awaits_its_ration(archive: &Archive, epochs: RangeInclusive<Epoch>) -> bool {
    let paged = |page: Arc<SignedPage>| *epochs.start()..=page.page.last_epoch.min(*epochs.end());
    archive.fetches_on_request()
        && archive.holds_all_since_latest()
        && archive
            .newest_page()
            .map(paged)
            .is_some_and(|it| !it.is_empty() && archive.newest_owed(it).is_some())
}

/// A reading can come before the roster that changes its datum, and no cache may keep the old one for good.
fn has_a_sure_datum(archive: &Archive, epoch: Epoch) -> bool {
    let (latest, known) = (archive.latest(), archive.latest_of_known_scale());
    let [latest, known] = [latest, known].map(|it| it.map(|it| it.epoch));
    known >= latest.min(Some(epoch))
}

/// Takes times in RFC 3339 too. Unix times would pass for epochs far away, and get an empty answer.
fn asked_epochs(archive: &Archive, span: &Span) -> Result<RangeInclusive<Epoch>, Refusal> {
    const YEAR_MS: u64 = 365 * 86_400_000;
    let schedule = archive.schedule();
    if span.begins_with_a_time() {
        let epochs = span.times()?.epochs(schedule);
        return Ok(epochs.start..=epochs.end.saturating_sub(1));
    }
    let (asked, now_ms) = (span.epochs()?, archive.present_ms());
    let first_ms = archive.earliest_epoch().map_or(now_ms, |it| schedule.tick_ms(it));
    let is_near_the_history = |unit_ms: u64| {
        asked.start().saturating_mul(unit_ms) <= now_ms.saturating_add(YEAR_MS)
            && asked.end().saturating_mul(unit_ms) >= first_ms.saturating_sub(YEAR_MS)
    };
    if !is_near_the_history(schedule.period_ms) && [1000, 1].into_iter().any(is_near_the_history) {
        return Err(Refusal::bad_request(format!(
            "from and to look like Unix times, but they count epochs, and this is epoch {}. Give \
             epochs, or times like 2027-01-08T06:00:00Z. A relay's history.csv takes any span",
            archive.open_epoch()
        )));
    }
    Ok(asked)
}

/// Reads the outcomes rather than the index, so that damage is found before an answer is begun.
fn holds_all(archive: &Archive, epochs: RangeInclusive<Epoch>) -> bool {
    archive.outcomes(epochs).iter().all(Option::is_some)
}

/// Written only as fast as the client takes it, so that slow clients hold little memory. One that
/// caches may keep breaks off rather than say `unknown`.
fn array_in_parts(archive: Archive, epochs: RangeInclusive<Epoch>, is_whole: bool) -> Body {
    if epochs.is_empty() {
        return "[]".into();
    }
    let (first, last) = epochs.clone().into_inner();
    let part = move |start: Epoch| {
        let (mut text, part) =
            (Vec::new(), start..=last.min(start.saturating_add(PART_EPOCHS - 1)));
        for (epoch, outcome) in part.clone().zip(archive.outcomes(part)) {
            if is_whole && outcome.is_none() {
                return Err(io::Error::other("an outcome cannot be read"));
            }
            text.push(if epoch == first { b'[' } else { b',' });
            serde_json::to_writer(&mut text, &archive.json(epoch, outcome))?;
            text.extend((epoch == last).then_some(b']'));
        }
        Ok(text)
    };
    in_fallible_parts(epochs.step_by(PART_EPOCHS as usize).map(part))
}

struct Placed {
    epochs: RangeInclusive<Epoch>,
    /// If not, the last of them seem still to come, but the witnesses have not said so.
    is_confirmed: bool,
}

/// The first of the asked epochs, as many as fit one answer, that are neither before the reach's
/// first nor confirmed to be open. It refuses rather than let `unknown` promise an outcome for one
/// that may be before the first.
async fn place(archive: &Archive, asked: RangeInclusive<Epoch>) -> Result<Placed, Refusal> {
    require_datums(archive)?;
    let earliest = archive.earliest_epoch();
    let first = earliest.unwrap_or(0).max(*asked.start());
    let mut last = first.saturating_add(MAX_EPOCHS_PER_ANSWER - 1).min(*asked.end());
    last = last.min(archive.closed_from().map_or(Epoch::MAX, |it| it - 1));
    let last_begun = || archive.schedule().epoch_at(archive.present_ms());
    // An epoch that begins while the witnesses fail to answer is not waited for as well.
    let mut running = last_begun();
    let mut is_confirmed = first > last || last <= running;
    if !is_confirmed && let Some(confirmed) = archive.confirm_open(first.max(running + 1)).await {
        running = last_begun();
        last = last.min(confirmed.first_open.saturating_sub(1).max(running));
        is_confirmed = true;
    }
    let epochs = first..=last;
    let cannot_tell = earliest.is_none() || archive.awaits_the_journal().is_some();
    if cannot_tell && !epochs.is_empty() && archive.newest_gap(epochs.clone()).is_some() {
        return Err(Refusal::unavailable("this server has not caught up, and cannot tell"));
    }
    await_outcome(archive, running, epochs.clone()).await;
    Ok(Placed { epochs, is_confirmed })
}

/// A client may hold the running epoch's reading while it is on its way here, or while liars keep it
/// back. So the answer waits for that epoch's outcome or its deadline, however long the period is.
/// That keeps no other client out: a full server gives its place to a newcomer.
async fn await_outcome(archive: &Archive, running: Epoch, epochs: RangeInclusive<Epoch>) {
    let (mut changes, schedule) = (archive.changes(), archive.schedule());
    while epochs.contains(&running) && archive.open_epoch() == running {
        let left_ms = schedule.deadline_ms(running).saturating_sub(archive.present_ms());
        tokio::time::timeout(Duration::from_millis(left_ms), changes.changed()).await.ok();
    }
}

/// Tells the owner of the gaps among these epochs, and gives it a moment to fill them.
pub async fn fetch(api: &Api, archive: &Archive, epochs: RangeInclusive<Epoch>) {
    if api.on_request.is_none() {
        return;
    }
    let epochs = *epochs.start()..=archive.open_epoch().saturating_sub(1).min(*epochs.end());
    let (mut changes, mut told) = (archive.changes(), Vec::new());
    let filled = async {
        loop {
            let gaps = newest_gap_of_each_page(archive, epochs.clone());
            if gaps.is_empty() {
                return;
            }
            for &epoch in gaps.iter().filter(|it| !told.contains(*it)) {
                api.ask_owner(archive.reach(), Request::Wanted(epoch));
            }
            told = gaps;
            changes.changed().await.ok();
        }
    };
    let is_metered = archive.fetches_on_request() || (!api.is_relay() && archive.is_copying());
    let wait = if is_metered { METERED_FETCH_WAIT } else { FETCH_WAIT };
    tokio::time::timeout(wait, filled).await.ok();
}

/// Newest first. A node fetches with an epoch those before it in its page.
fn newest_gap_of_each_page(archive: &Archive, epochs: RangeInclusive<Epoch>) -> Vec<Epoch> {
    let (first, earliest) = (*epochs.start(), archive.earliest_epoch().unwrap_or(0));
    let in_an_earlier_page = |&gap: &Epoch| {
        let first_of_page = gap - gap.saturating_sub(earliest) % Page::EPOCHS;
        (first < first_of_page).then(|| archive.newest_gap(first..=first_of_page - 1))?
    };
    iter::successors(archive.newest_gap(epochs), in_an_earlier_page).collect()
}
