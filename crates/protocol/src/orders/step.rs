//! One step of a list, and the checks that the signer and the witnesses both make of it (O1).

use std::collections::BTreeSet;

use basin_reading::{Epoch, NodeKey, Roster};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Premise;
use crate::roster::{BadRecovery, BadRoster, Change, Timing};
use crate::statement::Digest;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    pub change: Change,
    pub conditions: Conditions,
}

/// What a step must wait for, and which of the usual waits the operator takes on itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Conditions {
    /// The indices of earlier steps, which must be enacted, skipped or lapsed first.
    pub after: BTreeSet<u8>,
    /// For a swap: the leaver's disk is locked away, intact until the erasure, and then destroyed (O6).
    pub is_guarded: bool,
    /// For a witness's removal: how many witnesses must be left.
    pub remain: u8,
    /// For a witness's removal: it need not wait until those that stay hold the history (R4).
    pub despite_lacking_history: bool,
    /// For a witness's removal: the stations whose parts it need not wait for (R4).
    /// For a wire version: the members that need not speak it (O11).
    /// For a resize: the leavers whose disks are guarded, if not all are (O15).
    pub excused: BTreeSet<NodeKey>,
    /// The Unix time from which it is not enacted, if that is not its list's. A list repeats the
    /// unfinished steps of the last, and each keeps the expiry that it was ordered with (O2).
    #[serde(default)]
    pub expires_ms: Option<u64>,
    /// For a calibration, or a swap whose table comes with a later datum: what it was planned for.
    /// A calibration that was signed up to data format 10 has none.
    #[serde(default)]
    pub premise: Option<Premise>,
}

/// The stored form of `despite_lacking_history` and the fields that came later. The first two variants
/// encode as the flag alone did up to data format 9, so the signatures on older lists still hold.
#[derive(Serialize, Deserialize)]
enum FlagAndExpiry {
    False,
    True,
    Both(bool, u64),
    WithPremise(bool, Option<u64>, Premise),
}

impl Serialize for Conditions {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        if out.is_human_readable() {
            return Self::serialize(self, out);
        }
        let both = match (self.despite_lacking_history, self.expires_ms, self.premise.clone()) {
            (false, None, None) => FlagAndExpiry::False,
            (true, None, None) => FlagAndExpiry::True,
            (flag, Some(expires_ms), None) => FlagAndExpiry::Both(flag, expires_ms),
            (flag, expires_ms, Some(it)) => FlagAndExpiry::WithPremise(flag, expires_ms, it),
        };
        (&self.after, self.is_guarded, self.remain, both, &self.excused).serialize(out)
    }
}

impl<'de> Deserialize<'de> for Conditions {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        if input.is_human_readable() {
            return Self::deserialize(input);
        }
        let (after, is_guarded, remain, both, excused) = Deserialize::deserialize(input)?;
        let (despite_lacking_history, expires_ms, premise) = match both {
            FlagAndExpiry::False => (false, None, None),
            FlagAndExpiry::True => (true, None, None),
            FlagAndExpiry::Both(flag, expires_ms) => (flag, Some(expires_ms), None),
            FlagAndExpiry::WithPremise(flag, expires_ms, it) => (flag, expires_ms, Some(it)),
        };
        Ok(Self {
            after,
            is_guarded,
            remain,
            despite_lacking_history,
            excused,
            expires_ms,
            premise,
        })
    }
}

impl Conditions {
    /// Whether the operator vouches for the disk of this leaver of the step.
    pub fn guards(&self, change: &Change, leaver: &NodeKey) -> bool {
        self.is_guarded || (change.resize().is_some() && self.excused.contains(leaver))
    }

    pub fn digest(&self) -> Digest {
        Digest::of("conditions", self)
    }
}

impl From<Change> for Step {
    fn from(change: Change) -> Self {
        Self { change, conditions: Conditions::default() }
    }
}

impl Step {
    /// Steps for these changes to `roster`, in which each follows those that it depends on.
    ///
    /// Changes of witnesses keep their order, and a removal states how many must remain. So do changes
    /// that concern one member or one setting. A new key or a closing ends the list, and so follows everything.
    /// A calibration states its [`Premise`], by the roster that the steps before it make.
    pub fn sequence(roster: &Roster, changes: impl IntoIterator<Item = Change>) -> Vec<Self> {
        let (mut steps, mut witnesses) = (Vec::<Self>::new(), roster.witnesses.len());
        let mut roster = roster.clone();
        let changes = Vec::from_iter(changes);
        for (at, change) in changes.iter().enumerate() {
            let mut step = Self::from(change.clone());
            // A list with a step that does not apply is refused before it is signed.
            if let Ok(next) = step.change.apply(&roster, roster.from_epoch.saturating_add(1)) {
                step.conditions.premise = Premise::of(change, &roster, &next)
                    .or_else(|| Premise::of_a_swap(change, &next, &changes[at + 1..]));
                roster = next;
            }
            let earlier = steps.iter().zip(0..=u8::MAX);
            let needed = earlier.filter(|(it, _)| depends_on(&step.change, &it.change));
            step.conditions.after = needed.map(|(_, index)| index).collect();
            match step.change {
                Change::AddWitness(_) => witnesses += 1,
                Change::RemoveWitness(_) => {
                    witnesses = witnesses.saturating_sub(1);
                    step.conditions.remain = u8::try_from(witnesses).unwrap_or(u8::MAX);
                }
                _ => {}
            }
            steps.push(step);
        }
        steps
    }

    /// The roster that this step makes of `previous`, or why it is not applicable to that.
    /// `was_listed` says whether a key is in `previous` or in any roster before it.
    pub fn apply(
        &self,
        previous: &Roster,
        from_epoch: Epoch,
        was_listed: impl Fn(&NodeKey) -> bool,
    ) -> Result<Roster, BadRoster> {
        if matches!(self.change, Change::Settings(_)) {
            return Err(BadRoster::SeveralSettings);
        }
        if matches!(self.change, Change::Recover(_)) {
            return Err(BadRecovery::Form.into());
        }
        if matches!(self.change, Change::Calibrate { .. } | Change::OldRecalibrate(_)) {
            return Err(BadRoster::OldCalibration);
        }
        let next = self.change.apply(previous, from_epoch)?;
        if let (Some(premise), Some(it)) = (&self.conditions.premise, self.change.calibration()) {
            premise.check(&it, previous, &next)?;
        }
        for (newcomer, _) in self.change.newcomers() {
            if was_listed(&newcomer.key) {
                return Err(BadRoster::FormerMember(newcomer.name.clone()));
            }
            if newcomer.is_vacant() {
                return Err(BadRoster::VacantKey(newcomer.name.clone()));
            }
        }
        let may_wait = |key: &NodeKey| {
            self.conditions.premise.as_ref().is_some_and(|it| it.lets_wait(key, previous))
        };
        let mut silent = self.change.new_stations().filter(|it| next.annex.awaits_table(&it.key));
        if let Some(it) = silent.find(|it| !may_wait(&it.key)) {
            return Err(BadRoster::NoTable(it.name.clone()));
        }
        let (left, remain) = (next.witnesses.len(), usize::from(self.conditions.remain));
        if left < remain {
            return Err(BadRoster::TooFewRemain { left, remain });
        }
        let most_vacant = next.quorum().max_faulty();
        if next.stations.iter().filter(|it| it.is_vacant()).count() > most_vacant {
            return Err(BadRoster::Vacancies(most_vacant));
        }
        check_workable(previous, &next)?;
        let is_the_same = next.members().eq(previous.members())
            && (next.settings, &next.annex) == (previous.settings, &previous.annex);
        if is_the_same { Err(BadRoster::NoChange) } else { Ok(next) }
    }
}

/// Whether the liars and the disk of one leaver hold too few shares to sign. That is so only with an even
/// number of stations (O6).
pub fn bears_a_leavers_disk(roster: &Roster) -> bool {
    roster.quorum().one_honest() < roster.quorum().honest_alone()
}

/// Refuses a witness that nobody could dial, and a Δ with which no epoch could end in time.
pub fn check_workable(previous: &Roster, next: &Roster) -> Result<(), BadRoster> {
    let mut changed = next.witnesses.iter().filter(|it| !previous.witnesses.contains(it));
    if let Some(it) = changed.find(|it| !it.peer.contains(':') || !it.http.contains(':')) {
        return Err(BadRoster::NoAddress(it.name.clone()));
    }
    let (delta_ms, period_ms) = (next.settings.delta_ms, next.schedule.period_ms);
    let agreement_ms = Timing { witnesses: next.witness_quorum(), delta_ms }.agreement_ms();
    // A charter that is too tight may be mended step by step.
    if delta_ms > previous.settings.delta_ms && agreement_ms > period_ms {
        return Err(BadRoster::SlowAgreement { delta_ms, agreement_ms, period_ms });
    }
    Ok(())
}

fn depends_on(later: &Change, earlier: &Change) -> bool {
    let changes_the_set = |it: &_| matches!(it, Change::AddWitness(_) | Change::RemoveWitness(_));
    let (ours, theirs) = (concerned(later), concerned(earlier));
    let is_the_same_setting =
        ours.is_empty() && std::mem::discriminant(later) == std::mem::discriminant(earlier);
    // A table is for one datum, so it must come on the side of a change of datum on which it is listed.
    let calibrations = later.calibration().zip(earlier.calibration());
    let sets_a_datum = later.calibration().is_some_and(|it| it.datum.is_some());
    let seats_some = |it: &Change| it.swap().is_some() || it.resize().is_some();
    let resizes = later.resize().or(earlier.resize()).is_some();
    matches!(later, Change::Authority(_) | Change::Close)
        || (resizes && seats_some(later) && seats_some(earlier))
        // A newcomer's table is on the scale that the steps before its swap have made.
        || (seats_some(later) && earlier.calibration().is_some())
        || (sets_a_datum && earlier.changes_a_station())
        || calibrations.is_some_and(|(one, other)| one.datum.is_some() || other.datum.is_some())
        || (changes_the_set(later) && changes_the_set(earlier))
        || ours.iter().any(|member| theirs.contains(member))
        || is_the_same_setting
}

fn concerned(change: &Change) -> Vec<NodeKey> {
    match change {
        Change::AddWitness(witness) => vec![witness.key],
        Change::RemoveWitness(member)
        | Change::Vacate(member)
        | Change::Readdress { member, .. }
        | Change::Calibrate { station: member, .. } => vec![*member],
        Change::Recalibrate(calibration) => calibration.stations().copied().collect(),
        _ => change
            .leaving_stations()
            .copied()
            .chain(change.new_stations().map(|it| it.key))
            .collect(),
    }
}
