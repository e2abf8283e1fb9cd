//! Waits until rosters that are in force have had their effect, and tells what is left to do.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::Result;
use basin_api::wire::PageJson;
use basin_protocol::orders::Step;
use basin_protocol::report::RELEASE_MS;
use basin_protocol::roster::Change;
use basin_reading::{Member, SignedPage};
use futures_util::future::join_all;

use super::patience::{ERASURE_PATIENCE, STRAGGLER_PATIENCE};
use super::register::Register;
use super::witness_client::Courier;
use crate::shared::system::note;

/// A sharing that waits for stations that are away is made within so long.
const SHARING_PATIENCE: Duration = Duration::from_secs(10);

/// Returns once each newcomer holds a share, and it is known whether each removed witness is needed.
pub async fn see_through(courier: &mut Courier, generations: &[u64]) -> Result<()> {
    for &generation in generations {
        match courier.roster(generation)?.amendment.as_ref().map(|it| &it.change) {
            Some(Change::RemoveWitness(leaver)) => {
                let leaver = courier.register.name_of(leaver);
                await_release(courier, generation, &leaver).await?;
                tell_of_few_parts(courier, generation).await?;
            }
            Some(Change::Close) => await_the_last_page(courier, generation).await?,
            Some(change) => {
                for incoming in change.new_stations() {
                    await_share(courier, generation, incoming).await?;
                }
                // A list that only drops stations is not done while the leavers are needed to sign.
                while change.resize().is_some()
                    && courier.proofs.sharings().last().is_none_or(|it| it.generation < generation)
                {
                    let hearsay = courier.ask().await?;
                    courier.pause("a sharing of the present stations", &hearsay).await?;
                }
            }
            None => {}
        }
    }
    Ok(())
}

/// O16: the stations are needed until they have signed it.
async fn await_the_last_page(courier: &mut Courier, generation: u64) -> Result<()> {
    let roster = courier.roster(generation)?;
    let (reach, last) = (courier.reach, roster.from_epoch - 1);
    loop {
        let (hearsay, path) = (courier.ask().await?, format!("pages?from={last}&to={last}"));
        let asked = roster.witnesses.iter().map(|it| courier.get::<Vec<PageJson>>(it, &path));
        let key = courier.state().founding.and_then(|it| it.group_key());
        let pages = join_all(asked).await.into_iter().flatten().flatten();
        let mut signed = pages.map(SignedPage::from);
        if signed
            .any(|it| it.page.last_epoch == last && key.is_some_and(|key| it.verify(&key).is_ok()))
        {
            note(format_args!(
                "{reach}: closed. Its last page is signed, and ends with epoch {last}"
            ));
            return Ok(());
        }
        courier.pause("its last page to be signed", &hearsay).await?;
    }
}

async fn await_share(courier: &mut Courier, generation: u64, newcomer: &Member) -> Result<()> {
    while courier.register.newest().station_seat(&newcomer.key).is_some() {
        let hearsay = courier.ask().await?;
        for sharing in
            courier.state().sharings.iter().rev().filter(|it| it.generation >= generation)
        {
            if courier.unconfirmed(sharing).await.iter().all(|it| it.key != newcomer.key) {
                note(format_args!("{}: {} holds a share", courier.reach, newcomer.name));
                return Ok(());
            }
        }
        courier.pause(&format!("{} to confirm a share", newcomer.name), &hearsay).await?;
    }
    Ok(())
}

/// R4. Only an epoch's own witnesses can settle it, so a leaver is needed until those that stay
/// know every outcome, whatever it says itself and whether or not it answers. The swap is done
/// without that, or a dead witness could not be replaced (K8).
async fn await_release(courier: &mut Courier, generation: u64, leaver: &str) -> Result<()> {
    let (reach, began) = (courier.reach, Instant::now());
    let open = loop {
        let hearsay = courier.ask().await?;
        let is_known = hearsay.quorum_knows(generation);
        let has_waited = began.elapsed() > Duration::from_millis(RELEASE_MS);
        match hearsay.open_epochs(generation) {
            Some(open) if is_known && (open.is_empty() || has_waited) => break open,
            _ => courier.pause(&format!("the work of {leaver} to be settled"), &hearsay).await?,
        }
    };
    let run = |&(first, last): &(u64, u64)| match first == last {
        true => first.to_string(),
        false => format!("{first} to {last}"),
    };
    if open.is_empty() {
        note(format_args!("{reach}: {leaver} is no longer needed by this reach"));
    } else {
        note(format_args!(
            "warning: {reach}: {leaver} is still needed, for epochs {}. Keep it running, or \
             start it, until the same command releases it. If it is gone for good, a page will \
             list them as undecided.",
            Vec::from_iter(open.iter().map(run)).join(", ")
        ));
    }
    Ok(())
}

/// The last step of a witness's removal destroys its identity, which its other reaches may still need.
pub async fn warn_of_other_reaches(steps: impl Iterator<Item = &Step>, registers: &[Register]) {
    let removed = BTreeSet::from_iter(steps.filter_map(|it| match it.change {
        Change::RemoveWitness(key) => Some(key),
        _ => None,
    }));
    let lists = |register: &Register, key| {
        let roster = register.newest();
        roster.witness_seat(key).is_some() && roster.annex.closed_from.is_none()
    };
    let concerned = registers.iter().filter(|it| removed.iter().any(|key| lists(it, key)));
    let catch_up = async |known: &Register| {
        let courier = Courier::new(known.clone(), &[], Duration::ZERO).await;
        courier.map_or_else(|_| known.clone(), |it| it.register)
    };
    let registers = join_all(concerned.map(catch_up)).await;
    for key in &removed {
        let served = Vec::from_iter(registers.iter().filter(|it| lists(it, key)));
        if let Some(first) = served.first() {
            note(format_args!(
                "warning: {} is still a witness of {}. Keep it running, and keep its identity",
                first.name_of(key),
                Vec::from_iter(served.iter().map(|it| it.reach().to_string())).join(", ")
            ));
        }
    }
}

/// The stations that have not confirmed the newest sharing. `None` if that is older than this roster.
async fn unconfirmed_since(courier: &mut Courier, generation: u64) -> Option<String> {
    let newest = *courier.proofs.sharings().last().filter(|it| it.generation >= generation)?;
    let stations = courier.unconfirmed(&newest).await;
    Some(Vec::from_iter(stations.iter().map(|it| it.name.as_str())).join(", "))
}

/// K5: a station that is up soon confirms a sharing of the witnesses that stay.
async fn tell_of_few_parts(courier: &mut Courier, generation: u64) -> Result<()> {
    let period = Duration::from_millis(courier.register.rosters().schedule().period_ms);
    let (reach, began) = (courier.reach, Instant::now());
    // Parts that were split among the leaver and those that stay outlast its removal.
    let since = courier.roster(generation - 1)?.witnesses_since;
    let mut made = began;
    loop {
        let short = unconfirmed_since(courier, since).await;
        if short.as_deref() == Some("") {
            return Ok(());
        }
        let patience = if short.is_some() { STRAGGLER_PATIENCE + period } else { SHARING_PATIENCE };
        if began.elapsed() > patience && (short.is_none() || made.elapsed() > STRAGGLER_PATIENCE) {
            let short = short.as_deref().unwrap_or("the stations");
            note(format_args!(
                "warning: {reach}: {short} did not confirm a share with the new witnesses yet. \
                 Until then, one that has lost its disk may have no part to spare. Empty no witness."
            ));
            return Ok(());
        }
        if short.is_none() {
            made = Instant::now();
        }
        courier.rest().await;
        courier.ask().await?;
    }
}

/// If a station has left with one of these rosters, says whether its share is erased.
pub async fn tell_of_old_shares(courier: &mut Courier, generations: &[u64]) -> Result<()> {
    let of_stations = |(generation, change): &(u64, &Change)| {
        generations.contains(generation) && change.changes_a_station()
    };
    let Some((generation, _)) = courier.register.changes().find(of_stations) else { return Ok(()) };
    let (reach, began) = (courier.reach, Instant::now());
    let (mut newest, mut made) = (None, began);
    while courier.proofs.sharings().first().is_none_or(|it| it.generation < generation) {
        // Nobody has confirmed a sharing that has only just been made.
        let last = courier.proofs.sharings().last().map(|it| it.id);
        if last != newest {
            (newest, made) = (last, Instant::now());
        }
        let mut names = None;
        if made.elapsed() > STRAGGLER_PATIENCE {
            names = unconfirmed_since(courier, generation).await.filter(|it| !it.is_empty());
        }
        if names.is_some() || began.elapsed() > ERASURE_PATIENCE {
            let why = names
                .map(|it| format!(", because {it} did not confirm a new one"))
                .unwrap_or_default();
            // K9: an erasure takes the parts from which the other lost seats would be rebuilt.
            let is_a_rebuild = courier
                .register
                .changes()
                .filter(of_stations)
                .any(|(_, it)| it.bequest().is_some());
            let advice = match is_a_rebuild {
                true => {
                    "That follows once every lost seat is rebuilt. Before you order `retire`, read \
                     docs/runbooks/rebuild-a-reach.md."
                }
                false => {
                    "A plan's row `retire` orders it, as `basin retire` does in a basin that \
                     `basin init` made. Until then, keep each leaver running or its disk locked away."
                }
            };
            note(format_args!("warning: {reach}'s old shares are not erased yet{why}. {advice}"));
            return Ok(());
        }
        courier.rest().await;
        courier.ask().await?;
    }
    note(format_args!("{reach}: the old shares are erased"));
    Ok(())
}
