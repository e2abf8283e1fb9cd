//! Tells before a list is signed whether a swap in it would wait: for old shares to be erased (O6), or
//! for enough shares to deal from (K9).
//!
//! The witnesses enforce those waits. Knowing of them beforehand saves a second visit to the key.

use anyhow::{Result, ensure};
use basin_protocol::orders::{List, bears_a_leavers_disk};
use basin_protocol::roster::{Bequest, Change};
use basin_reading::NodeKey;

use super::changes::leavers;
use super::draft::{Draft, draft};
use super::register::Register;
use super::request::Request;
use super::standing::Standing;
use super::words::names;
use crate::shared::system::note;

/// The steps that take out a station whose disk counts against the key, with that station.
fn exposed_leavers(register: &Register, standing: &Standing, list: &List) -> Vec<(usize, NodeKey)> {
    let (roster, mut leavers) = (register.newest(), Vec::new());
    for (index, step) in list.steps.iter().enumerate() {
        let counts = |key: &NodeKey| {
            let is_new = leavers.iter().all(|(_, it)| it != key);
            is_new
                && !step.conditions.guards(&step.change, key)
                && roster.station_seat(key).is_some()
                && !key.is_vacant()
                && !standing.barred.contains(key)
        };
        let exposed = Vec::from_iter(step.change.leaving_stations().copied().filter(counts));
        leavers.extend(exposed.into_iter().map(|key| (index, key)));
    }
    leavers
}

/// The swaps that are asked for and must follow an erasure, each with its leaver.
fn after_an_erasure(
    register: &Register,
    standing: &Standing,
    Draft { list, fresh, .. }: &Draft,
) -> Vec<(usize, NodeKey)> {
    let leavers = exposed_leavers(register, standing, list);
    let must_wait = |(index, key): &(usize, NodeKey)| {
        (leavers[0].0 < *index || standing.with_old_shares.contains(key))
            && fresh.contains(index)
            && list.steps[*index].change.bequest().is_none()
            && !matches!(list.steps[*index].change, Change::Vacate(_))
    };
    leavers.iter().copied().filter(must_wait).collect()
}

/// Whether one absent station could hold up a swap that is asked for.
pub fn needs_an_erasure(register: &Register, standing: &Standing, draft: &Draft) -> bool {
    !after_an_erasure(register, standing, draft).is_empty()
        || !must_be_running(register, standing, draft).is_empty()
}

/// The leavers of the steps that are asked for, where the reach does not bear their disks: in a reach of
/// odd size, and where several leave at once.
fn must_be_running(register: &Register, standing: &Standing, draft: &Draft) -> Vec<NodeKey> {
    let (leavers, borne) =
        (exposed_leavers(register, standing, &draft.list), borne_disks(register));
    let is_at_risk = |(index, _): &&(usize, NodeKey)| {
        let change = &draft.list.steps[*index].change;
        leavers.iter().filter(|it| it.0 == *index).count() > borne
            && draft.fresh.contains(index)
            && !matches!(change, Change::Vacate(_))
            && change.bequest().is_none()
    };
    leavers.iter().filter(is_at_risk).map(|(_, key)| *key).collect()
}

fn borne_disks(register: &Register) -> usize {
    bears_a_leavers_disk(&register.newest()).into()
}

/// Why a swap that is asked for cannot go ahead as things stand, if one cannot.
pub fn obstacle(register: &Register, standing: &Standing, draft: &Draft) -> Option<String> {
    let (reach, list) = (register.reach(), &draft.list);
    let at_risk = must_be_running(register, standing, draft);
    let dead = Vec::from_iter(at_risk.iter().filter(|it| standing.absent.contains(it)));
    if dead.len() > 1 {
        return Some(format!(
            "{} are not running, or hold no current share, so they may never erase their disks. Those would \
             give the key to {} liars, even after a `retire`. Bring them back. If their disks are guarded, \
             say so with --despite-old-shares or in the list's column `guarded`",
            names(register, list, dead),
            register.newest().quorum().max_faulty()
        ));
    }
    if let Some(dead) = dead.get(borne_disks(register)) {
        return Some(format!(
            "{} is not running, or holds no current share, so it may never erase its disk. {reach} has \
             an odd number of stations, so that disk alone would give the key to {} liars, even after a \
             `retire`. Bring it back. If its disk is guarded, say so with --despite-old-shares or in the \
             list's column `guarded`. If the disk is lost, `vacate` its seat first, and count it as a liar",
            register.name_of(dead),
            register.newest().quorum().max_faulty()
        ));
    }
    after_an_erasure(register, standing, draft).iter().find_map(|(index, key)| {
        let gone = Vec::from_iter(list.steps[..*index].iter().flat_map(|it| leavers(&it.change)));
        let is_awaited = |it: &&NodeKey| !gone.contains(it) && !list.without.contains(it);
        let awaited = Vec::from_iter(standing.absent.difference(&standing.barred).filter(is_awaited));
        let will_be_erased = awaited.is_empty() && !standing.absent.contains(key) && !(gone.is_empty() && list.without.is_empty());
        if will_be_erased {
            return None;
        }
        let name = register.name_of(key);
        let why = match awaited[..] {
            [] => format!("{name} has not signed that its old shares are erased"),
            _ => format!("their erasure waits for {}", names(register, list, awaited)),
        };
        Some(format!(
            "{name} and an earlier leaver of {reach} might hold shares of one sharing, and {why}. \
             Their disks would give the key to {} liars. Bring those back, or `retire` the old shares \
             without them. If the leavers' disks are guarded, say so with --despite-old-shares or in \
             the list's column `guarded`",
            register.newest().quorum().max_faulty()
        ))
    })
}

const RUNBOOK: &str = "docs/runbooks/rebuild-a-reach.md";

/// Refuses ordinary swaps while too few shares are left to deal their newcomers one. Each would use a
/// newcomer up, and hold up the swaps after it.
pub async fn check_shares(
    register: &Register,
    standing: &Standing,
    requests: &[Request],
) -> Result<()> {
    let (draft, mut standing) = (draft(register, standing, requests, 0)?, standing.clone());
    let (reach, rosters, steps) = (register.reach(), register.rosters(), &draft.list.steps);
    let swaps = draft
        .fresh
        .iter()
        .map(|it| &steps[*it].change)
        .filter(|it| it.swap().is_some() || it.resize().is_some());
    let swaps = Vec::from_iter(swaps);
    if swaps.is_empty() {
        return Ok(());
    }
    // A station that has not confirmed the newest sharing may still deal from an older one.
    standing.absent.clear();
    standing.name_the_unheard(register).await;
    let (at_hand, needed) = standing.state.shares_at_hand(rosters, |sharing, seat, dealer| {
        let is_left = |it: &Bequest| it.sharings().any(|it| it == sharing.keep());
        let mut of_the_seat = steps.iter().filter(|it| {
            let lost = it.change.lost_station(rosters);
            lost.and_then(|it| rosters.holder_of(sharing.keep(), it)).is_some_and(|it| it.0 == seat)
        });
        of_the_seat.any(|it| it.change.bequest().is_some_and(is_left))
            || (standing.linked.contains(dealer) && !standing.absent.contains(dealer))
    });

    if at_hand < needed {
        let lack =
            format!("only {at_hand} shares of {reach} are within reach, and it takes {needed}");
        ensure!(
            swaps.iter().all(|it| it.bequest().is_some()),
            "{lack}, so no swap can finish. Bring stations back. If they are lost for good, order \
             `rebuild` in place of `swap`: see {RUNBOOK}"
        );
        note(format_args!(
            "warning: even with these heirs {lack}. Rebuild more seats when you can"
        ));
    }
    Ok(())
}
