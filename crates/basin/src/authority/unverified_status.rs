//! What to believe of the witnesses' reports, where nothing can be [proved](super::proofs).
//!
//! Some of them lie and some are dead. Whatever so many say that one must be honest is true. That a
//! witness has *not* heard something may only mean that it was cut off, so that takes a quorum.
//! Each report is signed, so whoever is on the path can only withhold it or show an old one.

use basin_api::wire::StatusJson;
use basin_protocol::health::HealthReport;
use basin_protocol::orders::{List, StepState};
use basin_protocol::report::{Attested, KeyReport};
use basin_protocol::roster::KnownRoster;
use basin_protocol::statement::{Digest, Signed, Statement};
use basin_reading::{NodeKey, WitnessQuorum};
use serde::de::DeserializeOwned;

/// One witness's answer.
#[derive(Default)]
pub struct Answer {
    pub keys: KeyReport,
    /// When it signed `keys`.
    pub time_ms: u64,
    pub stations_heard: usize,
    peers: Vec<String>,
    list: Option<Signed<List>>,
    /// A higher list, which the log has yet to adopt.
    held: Option<Signed<List>>,
}

impl Answer {
    /// `None` unless this witness has signed the report in it, under this roster's charter.
    pub fn check(status: &StatusJson, roster: &KnownRoster, witness: &NodeKey) -> Option<Self> {
        let (keys, (time_ms, signature)) =
            (document(status, "keys")?, document(status, "keys_signature")?);
        Attested(time_ms, &keys).check(roster.charter_scope, witness, &signature).ok()?;
        let (peers, list) =
            (document(status, "peers").unwrap_or_default(), document(status, "list"));
        let held = document(status, "held_list");
        Some(Self { keys, time_ms, stations_heard: status.stations_heard, peers, list, held })
    }

    pub fn of(report: &HealthReport) -> Self {
        Self { keys: report.keys.clone(), list: report.list.clone(), ..Self::default() }
    }

    pub fn is_linked_to(&self, member: &NodeKey) -> bool {
        self.peers.contains(&member.to_string())
    }
}

fn document<T: DeserializeOwned>(status: &StatusJson, name: &str) -> Option<T> {
    T::deserialize(status.documents.get(name)?).ok()
}

/// What the witnesses of one roster said in one round of questions.
pub struct Hearsay {
    answers: Vec<Answer>,
    quorum: WitnessQuorum,
}

impl Hearsay {
    /// There is at most one answer for each witness.
    pub fn new(quorum: WitnessQuorum, answers: Vec<Answer>) -> Self {
        Self { answers, quorum }
    }

    pub fn answered(&self) -> usize {
        self.answers.len()
    }

    /// Whether an honest witness says so.
    pub fn says(&self, claim: impl Fn(&KeyReport) -> bool) -> bool {
        self.count(claim) >= self.quorum.one_honest()
    }

    /// The highest value that an honest witness's answer reaches. `None` if too few have answered.
    pub fn at_least<T: Ord>(&self, value: impl Fn(&Answer) -> T) -> Option<T> {
        let mut values = Vec::from_iter(self.answers.iter().map(value));
        values.sort_unstable();
        values.into_iter().nth_back(self.quorum.one_honest() - 1)
    }

    /// R2: whether a quorum knows this roster now. A proof shows only that one did.
    pub fn quorum_knows(&self, generation: u64) -> bool {
        self.count(|keys| keys.generation >= generation) >= self.quorum.settling()
    }

    /// The list that has this digest, from whoever shows it.
    pub fn list(&self, digest: Digest) -> Option<&List> {
        self.answers
            .iter()
            .filter_map(|it| Some(&it.list.as_ref()?.statement))
            .find(|it| it.digest() == digest)
    }

    /// The lists that wait to be adopted, from whoever shows one. Their signatures are not checked.
    pub fn held_lists(&self) -> impl Iterator<Item = &Signed<List>> {
        self.answers.iter().filter_map(|it| it.held.as_ref())
    }

    /// The list that an honest witness says is live.
    pub fn live_list(&self) -> Option<&List> {
        let mut digests = self.answers.iter().filter_map(|it| it.keys.orders.digest);
        self.list(
            digests.find(|it| {
                self.says(|keys| keys.orders.is_live && keys.orders.digest == Some(*it))
            })?,
        )
    }

    /// What most witnesses say of a step of this list, if an honest one is among them.
    pub fn step_state(&self, list: Digest, index: usize) -> Option<StepState> {
        let reports =
            self.answers.iter().map(|it| &it.keys.orders).filter(|it| it.digest == Some(list));
        let states = Vec::from_iter(reports.filter_map(|it| it.steps.get(index)));
        let voices = |state: &StepState| states.iter().filter(|it| **it == state).count();
        let commonest = states.iter().copied().max_by_key(|it| voices(it));
        commonest.filter(|it| voices(it) >= self.quorum.one_honest()).cloned()
    }

    pub fn is_skipped(&self, list: Digest, index: u8) -> bool {
        matches!(self.step_state(list, index.into()), Some(StepState::Skipped(_)))
    }

    /// R4: the runs of epochs before this roster that are open, as an honest witness sees them.
    /// `None` until so many say the same.
    pub fn open_epochs(&self, generation: u64) -> Option<Vec<(u64, u64)>> {
        let claims = self.answers.iter().map(|answer| &answer.keys.open_epochs);
        let is_said = |open: &&Vec<_>| {
            self.says(|keys| keys.settled_generation >= generation && keys.open_epochs == **open)
        };
        claims.filter(is_said).min_by_key(|open| open.len()).cloned()
    }

    fn count(&self, claim: impl Fn(&KeyReport) -> bool) -> usize {
        self.answers.iter().filter(|answer| claim(&answer.keys)).count()
    }
}

#[cfg(test)]
mod tests {
    use basin_protocol::roster::{Change, Rosters};

    use super::*;
    use crate::authority::fixture::{AUTHORITY, charter, identity, member};
    use crate::authority::register::Register;
    use crate::authority::witness_client::Courier;

    #[test]
    fn r4_one_witness_can_neither_release_a_leaver_nor_invent_an_epoch_for_it() {
        let open_epochs = |claims: &[&[(u64, u64)]]| {
            let answer = |open: &&[_]| Answer {
                keys: KeyReport { open_epochs: open.to_vec(), ..KeyReport::default() },
                ..Answer::default()
            };
            Hearsay::new(WitnessQuorum::of(4), claims.iter().map(answer).collect()).open_epochs(0)
        };
        assert_eq!(open_epochs(&[&[], &[(7, 9)], &[(7, 9)]]), Some(vec![(7, 9)]));
        assert_eq!(open_epochs(&[&[(7, 9)], &[], &[]]), Some(vec![]));
        assert_eq!(open_epochs(&[&[], &[(7, 9)]]), None);
    }

    #[tokio::test]
    async fn a_list_that_one_witness_holds_is_unfinished_if_the_authority_has_signed_it() {
        let register = Register::from(Rosters::new(charter(), 0));
        let steps = vec![Change::Vacate(member(2).key).into()];
        let list = List { number: 1, expires_ms: 9000, steps, without: Default::default() };
        let unfinished = |signer| {
            let held = Some(Signed::new(list.clone(), register.newest().scope, &identity(signer)));
            let hearsay =
                Hearsay::new(WitnessQuorum::of(4), vec![Answer { held, ..Answer::default() }]);
            Courier::unasked(register.clone(), Default::default()).unfinished(&hearsay, 0).unwrap()
        };
        assert_eq!([AUTHORITY, 1].map(unfinished), [Some(list.clone()), None]);
    }
}
