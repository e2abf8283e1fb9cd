//! Turns what the operator asks of one reach into the list that the authority signs (O1).
//!
//! A request is judged by the roster that the unfinished steps and the earlier rows will make. One that
//! this fulfils already makes no step, so the same list can be planned again.

use std::collections::BTreeSet;

use anyhow::{Context, Result, anyhow, ensure};
use basin_protocol::orders::{BadList, Conditions, List, Step};
use basin_protocol::roster::{BadRoster, Calibration, Change};
use basin_protocol::statement::Digest;
use basin_reading::{Member, NodeKey, Roster};

use super::changes::{displaces, leavers};
use super::register::Register;
use super::request::{Action, Newcomer, Request, at_line};
use super::standing::Standing;
use super::succession::Succession;
use super::{calibrations, rebuilding, resizing, words};

/// A cancellation skips so many numbers. It then kills unsent orders even if the signer has forgotten
/// them, as after a restore.
pub const NUMBERS_SKIPPED: u64 = 32;

const NEEDLESS_WITHOUT: &str = "`without` means nothing here: give it a `retire` row";

pub struct Draft {
    pub list: List,
    /// The indices of the steps that were asked for now. The others are unfinished ones of the last list.
    pub fresh: Vec<usize>,
    /// Whether an erasure was asked for now.
    pub retires: bool,
    /// When all that was asked for now has expired. Each repeated step keeps its own expiry.
    pub expires_ms: u64,
    pub succession: Succession,
    /// Whether a row cancels all earlier orders, even those that were never sent.
    cancels: bool,
}

impl Draft {
    /// Whether the list has to be signed and sent for the requests to be met.
    pub fn asks_for_something(&self) -> bool {
        let takes_back = self.cancels || !self.succession.taken_back.is_empty();
        takes_back || self.retires || !self.fresh.is_empty()
    }

    /// The list that is live `now`, without what this draft asked for. That may be a later list, which
    /// repeats it. A calibration that was unfinished `before`, and was joined to a new one, stays.
    pub fn withdrawn_from(&self, before: &Standing, now: &Standing) -> Option<List> {
        let mut rest = now.unfinished.clone()?;
        let is_asked = |step: &mut Step| {
            self.fresh
                .iter()
                .any(|it| calibrations::is_part_of(&self.list.steps[*it].change, &step.change))
        };
        let asked = Vec::from_iter(rest.steps.extract_if(.., is_asked).map(|it| it.change));
        let was_joined = |old: &&Step| {
            asked.iter().any(|it| old.change != *it && calibrations::is_part_of(&old.change, it))
        };
        rest.steps.extend(before.unfinished_steps().iter().filter(was_joined).cloned());
        let earlier = before.unfinished_erasure().filter(|_| !self.cancels);
        rest.without.retain(|key| {
            !self.list.without.contains(key) || earlier.is_some_and(|it| it.contains(key))
        });
        Some(rest)
    }
}

/// `requests` may be for other reaches too. They are good for `valid_ms` from the standing's time.
pub fn draft(
    register: &Register,
    standing: &Standing,
    requests: &[Request],
    valid_ms: u64,
) -> Result<Draft> {
    let requests = Vec::from_iter(requests.iter().filter(|it| it.reach == Some(register.reach())));
    let cancels = requests.iter().any(|it| matches!(it.action, Action::Cancel));
    let last = standing.unfinished.as_ref().filter(|_| !cancels);
    let unfinished = last.map_or(&[][..], |it| &it.steps);
    let (wishes, without) = (Vec::new(), BTreeSet::new());
    let seats = resizing::Rows::default();
    let mut drafter =
        Drafter { register, standing, requests: &requests, unfinished, wishes, without, seats };
    for request in &requests {
        drafter.take(request).map_err(|error| at_line(request.line, error))?;
    }
    drafter.wishes.extend(std::mem::take(&mut drafter.seats).step(&register.newest())?);
    let asked = Vec::from_iter(drafter.wishes.iter().map(|(_, it)| it.change.clone()));
    let (retires, expires_ms) =
        (!drafter.without.is_empty(), standing.time_ms.saturating_add(valid_ms));
    drafter.wishes.iter_mut().for_each(|(_, it)| it.conditions.expires_ms = Some(expires_ms));
    let mut list_expires_ms = expires_ms;

    // O2: a list cancels the one before, so it repeats what is still wanted of that.
    let kept = Vec::from_iter((0..unfinished.len()).filter(|it| !drafter.overrides(*it)));
    if let Some(last) = last {
        let mut kept = Vec::from_iter(kept.iter().map(|it| unfinished[*it].clone()));
        kept.iter_mut().for_each(|it| it.conditions.expires_ms = Some(last.expiry_ms(it)));
        let kept = calibrations::carried_over(kept, &asked, &register.newest())?;
        drafter.wishes.splice(..0, kept.into_iter().map(|step| (None, step)));
        if let Some(without) = standing.unfinished_erasure() {
            drafter.without.extend(without);
            // The list's own expiry is that of its `retire`. A new one replaces the last.
            list_expires_ms = if retires { expires_ms } else { last.expires_ms };
        }
    }
    let number = standing.last_number.saturating_add(1 + u64::from(cancels) * NUMBERS_SKIPPED);
    let list = drafter.finish(number, list_expires_ms)?;
    let is_asked = |change| asked.iter().any(|it| calibrations::is_part_of(it, change));
    let fresh = (0..list.steps.len()).filter(|it| is_asked(&list.steps[*it].change)).collect();
    Ok(Draft {
        succession: Succession::of(standing, &list, cancels),
        list,
        fresh,
        retires,
        expires_ms,
        cancels,
    })
}

struct Drafter<'a> {
    register: &'a Register,
    standing: &'a Standing,
    requests: &'a [&'a Request],
    /// The steps of earlier orders that are still to be enacted, unless a row cancels them.
    unfinished: &'a [Step],
    /// Steps that are not in order yet, each with the line that asked for it.
    wishes: Vec<(Option<usize>, Step)>,
    without: BTreeSet<NodeKey>,
    seats: resizing::Rows,
}

impl Drafter<'_> {
    fn take(&mut self, request: &Request) -> Result<()> {
        let reach = self.register.reach();
        // Some of the names may be of a witness's other reaches.
        let named = request.without.iter().filter_map(|name| {
            self.key_to_come(name).ok().or(self.register.last_named(name).map(|it| it.key))
        });
        let named = BTreeSet::from_iter(named);
        if matches!(request.action, Action::Retire) {
            ensure!(
                !named.iter().any(|it| self.register.is_witness(it)),
                "a witness holds no share"
            );
            self.without.extend(&named);
        }
        let resizes = self.resize(request)?;
        ensure!(!resizes || named.is_empty(), "{NEEDLESS_WITHOUT}");
        let changes = self.changes(request)?;
        ensure!(
            self.standing.has_key || (changes.is_empty() && !resizes),
            "{reach} has not made its key yet. Finish the founding, with `basin found` if need \
             be, or write a new charter"
        );
        for mut change in changes {
            if request.is_a_rebuild {
                let (lost, heir) = change.swap().context("only a station's seat is rebuilt")?;
                change = rebuilding::change(self.register, self.standing, *lost, heir.clone())?;
            }
            let step = Step { conditions: conditions(&change, request, &named)?, change };
            // Of two rows that give one value, the later holds.
            if let Change::DeltaMs(_) | Change::ToleranceMm(_) | Change::Readdress { .. } =
                step.change
            {
                self.wishes.retain(|(_, earlier)| !displaces(&step.change, &earlier.change));
            }
            self.wishes.push((request.line, step));
        }
        Ok(())
    }

    /// Returns whether it is a row that adds or drops a station. One that is fulfilled already adds nothing.
    fn resize(&mut self, request: &Request) -> Result<bool> {
        match &request.action {
            Action::AddStation(station) if self.has_joined(station)? => {
                _ = self.seated(station.name(), false)?
            }
            Action::AddStation(station) => self.seats.add(request, entry(station))?,
            Action::DropStation(name) => {
                let (register, roster) = (self.register, self.register.newest());
                let station = register
                    .last_named(name)
                    .with_context(|| format!("{name} has no seat in {} yet", roster.reach))?;
                ensure!(
                    !register.is_witness(&station.key),
                    "`in` is missing. To take a witness out, give the `action` remove-witness"
                );
                if [station.key, station.key.vacated()]
                    .iter()
                    .any(|it| roster.station_seat(it).is_some())
                {
                    self.seats.drop(request, station)?;
                }
            }
            _ => return Ok(false),
        }
        Ok(true)
    }

    fn changes(&self, request: &Request) -> Result<Vec<Change>> {
        let register = self.register;
        Ok(match &request.action {
            Action::Swap { outgoing, incoming } => {
                self.swap(outgoing, incoming, request.is_a_rebuild)?
            }
            Action::Vacate(name) => Vec::from_iter(self.leaving(name, false)?.map(Change::Vacate)),
            Action::RemoveWitness(name) => {
                Vec::from_iter(self.leaving(name, true)?.map(Change::RemoveWitness))
            }
            Action::AddWitness(newcomer) if self.has_joined(newcomer)? => {
                let (name, key) = (newcomer.name(), self.seated(newcomer.name(), true)?);
                ensure!(
                    self.steps_before()
                        .flat_map(|it| leavers(&it.change))
                        .all(|it| Some(it) != key),
                    "an earlier row or an unfinished order removes {name}. To keep it, leave that row \
                     out, or `cancel` that order"
                );
                Vec::new()
            }
            Action::AddWitness(newcomer) => vec![Change::AddWitness(entry(newcomer))],
            Action::Move { name, peer, http } => {
                let (peer, http) = (peer.clone(), http.clone());
                vec![Change::Readdress { member: register.key_of(name)?, peer, http }]
            }
            Action::Set(Change::Close) if register.newest().annex.closed_from.is_some() => {
                Vec::new()
            }
            Action::Set(change) => vec![change.clone()],
            Action::Calibrate { station, .. } | Action::Locate { station, .. }
                if self.is_swapped_out(station) =>
            {
                Vec::new()
            }
            Action::Calibrate { station, table } => {
                self.seated(station, false)?;
                let tables = [(self.key_to_come(station)?, table.clone())].into();
                vec![Calibration { tables, ..Calibration::default() }.into()]
            }
            Action::Locate { station, position } => {
                self.seated(station, false)?;
                let positions = [(self.key_to_come(station)?, *position)].into();
                vec![Calibration { positions, ..Calibration::default() }.into()]
            }
            Action::AddStation(_) | Action::DropStation(_) | Action::Retire | Action::Cancel => {
                Vec::new()
            }
        })
    }

    fn swap(&self, outgoing: &str, newcomer: &Newcomer, is_a_rebuild: bool) -> Result<Vec<Change>> {
        let (register, incoming) = (self.register, newcomer.name());
        ensure!(outgoing != incoming, "{incoming} cannot take its own place");
        let unknown = || format!("{outgoing} is not in the roster of {}", register.reach());
        let leaver = register.last_named(outgoing).with_context(unknown)?.key;
        let (has_joined, is_seated) =
            (self.has_joined(newcomer)?, register.member(outgoing).is_some());
        if !register.is_witness(&leaver) {
            let is_this_swap = |change: &Change| {
                change
                    .swap()
                    .is_some_and(|(outgoing, it)| *outgoing == leaver && it.name == incoming)
            };
            if has_joined && register.changes().any(|(_, it)| is_this_swap(it)) {
                return Ok(Vec::new());
            }
            ensure!(
                is_seated
                    || register.newest().station_seat(&leaver.vacated()).is_some()
                    || (is_a_rebuild && register.rosters().is_dropped(&leaver)),
                unknown()
            );
            ensure!(!has_joined, "{incoming} is already in the roster");
            return Ok(vec![Change::SwapStation { outgoing: leaver, incoming: entry(newcomer) }]);
        }
        let removal = Change::RemoveWitness(leaver);
        if !has_joined {
            ensure!(is_seated, unknown());
            return Ok(vec![Change::AddWitness(entry(newcomer)), removal]);
        }
        ensure!(
            is_seated
                || register
                    .member(incoming)
                    .is_some_and(|it| successors(register, leaver).contains(&it.key)),
            "{outgoing} has left {}, and {incoming} did not take its place",
            register.reach()
        );
        ensure!(
            !is_seated || self.standing.unfinished_steps().iter().any(|it| it.change == removal),
            "{incoming} is already in the roster. If a swap has left a witness too many, \
             `order remove-witness` takes it out"
        );
        Ok(Vec::from_iter(is_seated.then_some(removal)))
    }

    /// Whether an earlier run of these rows has replaced this station.
    fn is_swapped_out(&self, name: &str) -> bool {
        let swaps_it = |it: &&Request| matches!(&it.action, Action::Swap { outgoing, .. } | Action::DropStation(outgoing) if outgoing.eq_ignore_ascii_case(name));
        self.register.member(name).is_none() && self.requests.iter().any(swaps_it)
    }

    /// Whether the roster lists this very newcomer.
    fn has_joined(&self, newcomer: &Newcomer) -> Result<bool> {
        let (name, seated) = (newcomer.name(), self.register.member(newcomer.name()));
        match newcomer {
            Newcomer::Entry(entry) => {
                ensure!(
                    seated.is_none_or(|it| it.key == entry.key),
                    "another member is named {name}"
                );
            }
            Newcomer::Named(_) => ensure!(
                seated.is_some() || self.register.last_named(name).is_none(),
                "{name} has been a member before: give a new name"
            ),
        }
        Ok(seated.is_some())
    }

    /// The key of the member of this name and kind, or `None` if the roster has no such name.
    fn seated(&self, name: &str, is_witness: bool) -> Result<Option<NodeKey>> {
        let key = self.register.member(name).map(|it| it.key);
        let kind = if is_witness { "witness" } else { "station" };
        ensure!(
            key.is_none_or(|it| self.register.is_witness(&it) == is_witness),
            "{name} is no {kind}"
        );
        Ok(key)
    }

    /// Likewise for a member that is to leave. One that has yet to join has not left.
    fn leaving(&self, name: &str, is_witness: bool) -> Result<Option<NodeKey>> {
        let key = self.seated(name, is_witness)?;
        let mut newcomers = self.newcomers();
        ensure!(
            key.is_some() || !newcomers.any(|it| it.name.eq_ignore_ascii_case(name)),
            "an earlier row or an unfinished order brings {name} in. To keep it out, leave that row \
             out, or `cancel` that order"
        );
        Ok(key)
    }

    /// The unfinished steps, and those of the earlier rows.
    fn steps_before(&self) -> impl Iterator<Item = &Step> {
        self.unfinished.iter().chain(self.wishes.iter().map(|(_, it)| it))
    }

    /// Those that they bring in.
    fn newcomers(&self) -> impl Iterator<Item = &Member> {
        let listed = self.steps_before().flat_map(|it| it.change.newcomers());
        listed.map(|(it, _)| it).chain(self.seats.joining())
    }

    /// Of a member, or of a newcomer of an earlier row or an unfinished order.
    fn key_to_come(&self, name: &str) -> Result<NodeKey> {
        let newcomer = self.newcomers().filter(|it| it.name == name).last();
        newcomer.map_or_else(|| self.register.key_of(name), |it| Ok(it.key))
    }

    /// Whether a new step takes the place of this unfinished one. The addition of a witness and the
    /// removal that follows it are one swap, and stand or fall together.
    fn overrides(&self, index: usize) -> bool {
        let unfinished = self.unfinished;
        let is_a_swap = |pair: &&[Step]| {
            matches!(
                (&pair[0].change, &pair[1].change),
                (Change::AddWitness(_), Change::RemoveWitness(_))
            )
        };
        let mut pairs =
            unfinished[index.saturating_sub(1)..unfinished.len().min(index + 2)].windows(2);
        let whole = pairs.find(is_a_swap).unwrap_or(&unfinished[index..=index]);
        whole
            .iter()
            .any(|old| self.wishes.iter().any(|(_, new)| displaces(&new.change, &old.change)))
    }

    /// Leaves out each step that would change nothing in the roster that those before it make.
    fn drop_what_is_done(&mut self) {
        let mut roster = Roster::clone(&self.register.newest());
        self.wishes.retain(|(_, step)| {
            let step = Step::from(step.change.clone());
            let next = step.apply(&roster, roster.from_epoch.saturating_add(1), |_| false);
            next.map(|next| roster = next) != Err(BadRoster::NoChange)
        });
    }

    fn finish(mut self, number: u64, expires_ms: u64) -> Result<List> {
        let is_late;
        (self.wishes, is_late) =
            calibrations::joined(self.wishes, &self.register.newest(), &self.standing.absent)?;
        let calibrations = self.wishes.iter().filter_map(|(_, it)| it.change.calibration());
        let named =
            BTreeSet::from_iter(calibrations.flat_map(|it| Vec::from_iter(it.stations().copied())));
        // O6: a dead leaver holds up the erasure for which a living one must wait, so it goes first.
        self.wishes.sort_by_key(|(_, step)| match (&step.change, step.change.swap()) {
            (Change::Vacate(_), _) => 0,
            (_, Some((_, incoming))) if !is_late && named.contains(&incoming.key) => 1,
            (Change::Recalibrate(_), _) if !is_late => 2,
            (Change::Recalibrate(_), _) => 6,
            (_, Some((outgoing, _))) if self.standing.absent.contains(outgoing) => 3,
            (_, Some(_)) if step.conditions.is_guarded => 3,
            (_, Some(_)) => 4,
            (Change::Authority(_), _) => 7,
            (Change::Close, _) => 8,
            _ => 5,
        });
        self.drop_what_is_done();
        let changes = self.wishes.iter().map(|(_, it)| it.change.clone());
        let mut steps = Step::sequence(&self.register.newest(), changes);
        for (step, (_, wish)) in steps.iter_mut().zip(&self.wishes) {
            let Conditions { after, remain, premise, .. } = step.conditions.clone();
            let expires_ms = wish.conditions.expires_ms.filter(|it| *it != expires_ms);
            step.conditions =
                Conditions { after, remain, premise, expires_ms, ..wish.conditions.clone() };
        }
        // Were a living leaver ready sooner, a dead one could never sign for the erasure after it.
        let mut dead = BTreeSet::new();
        for (step, index) in
            steps.iter_mut().zip(0..=u8::MAX).filter(|(it, _)| !it.conditions.is_guarded)
        {
            if let Some((outgoing, _)) = step.change.swap() {
                // K9: a rebuild waits for no erasure, so each heir is seated as soon as it is there.
                step.conditions
                    .after
                    .extend(dead.iter().filter(|_| step.change.bequest().is_none()));
                dead.extend(self.standing.absent.contains(outgoing).then_some(index));
            }
        }
        let (list, reach) =
            (List { number, expires_ms, steps, without: self.without }, self.register.reach());
        match list.preview(self.register.rosters()) {
            Ok(_) => Ok(list),
            Err(BadList::Step { index, why }) => {
                let what = words::change(self.register, &list, &list.steps[index].change);
                Err(at_line(self.wishes[index].0, anyhow!("{reach} cannot {what}: {why}")))
            }
            Err(why) => Err(anyhow!("the list for {reach} is refused: {why}")),
        }
    }
}

/// The waits that the operator takes on itself. `named` are the keys of the request's `without`.
fn conditions(change: &Change, request: &Request, named: &BTreeSet<NodeKey>) -> Result<Conditions> {
    let (excused, usual) = (named.clone(), Conditions::default());
    Ok(match change {
        Change::RemoveWitness(_) => Conditions {
            excused,
            despite_lacking_history: request.despite_lacking_history,
            ..usual
        },
        Change::WireVersion(_) => Conditions { excused, ..usual },
        Change::AddWitness(_) => usual,
        _ => {
            ensure!(named.is_empty(), "{NEEDLESS_WITHOUT}");
            Conditions { is_guarded: change.swap().is_some() && request.is_guarded, ..usual }
        }
    })
}

/// One that has no identity yet gets a stand-in, so that a list can be checked before any is made.
fn entry(newcomer: &Newcomer) -> Member {
    match newcomer {
        Newcomer::Entry(member) => member.clone(),
        Newcomer::Named(name) => {
            let key = NodeKey(Digest::of("stand-in", name).0);
            let nowhere = format!("h{}.invalid:1", hex::encode(&key.0[..8]));
            Member { name: name.clone(), key, peer: nowhere.clone(), http: nowhere }
        }
    }
}

/// This witness, those that have replaced it, and those that have replaced them.
fn successors(register: &Register, first: NodeKey) -> BTreeSet<NodeKey> {
    let all = register.rosters().since(0).iter().flat_map(|it| &it.witnesses).map(|it| it.key);
    let (all, mut found, mut open) = (BTreeSet::from_iter(all), BTreeSet::new(), vec![first]);
    while let Some(leaver) = open.pop() {
        if found.insert(leaver) {
            open.extend(all.iter().filter(|it| has_replaced(register, it, &leaver)));
        }
    }
    found
}

/// Whether this witness joined, and the reach then had a witness too many until that one left.
fn has_replaced(register: &Register, newcomer: &NodeKey, leaver: &NodeKey) -> bool {
    let rosters = register.rosters().since(0);
    let joined = rosters.iter().position(|it| it.witness_seat(newcomer).is_some());
    let last_seated = rosters.iter().rposition(|it| it.witness_seat(leaver).is_some());
    let span = joined.filter(|it| *it > 0).zip(last_seated);
    let span = span.and_then(|(joined, last)| rosters.get(joined..=last + 1)?.split_last());
    span.is_some_and(|(after, both)| {
        both.iter().all(|it| it.witnesses.len() > after.witnesses.len())
    })
}

#[cfg(test)]
mod tests;
