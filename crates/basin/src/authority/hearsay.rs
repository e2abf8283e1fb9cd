//! What to believe of the witnesses' reports, when some of them lie and some are dead.
//!
//! Whatever so many say that one must be honest is true. That suffices for everything that a
//! witness has seen proved. That it has seen *no* complaint may only mean that it was cut off, so
//! that takes a quorum.

use basin_protocol::report::{KeyReport, SharingReport};
use basin_protocol::roster::EntryId;
use basin_reading::{Roster, WitnessQuorum};

/// One witness's answer.
pub struct Answer {
    pub keys: KeyReport,
    /// Whether it holds an outcome for every recent epoch.
    pub knows_recent_epochs: bool,
}

/// What the witnesses of one roster said in one round of questions.
pub struct Hearsay {
    answers: Vec<Answer>,
    quorum: WitnessQuorum,
    /// Whether a witness that this roster removed says that it is still needed.
    pub leaver_serves: bool,
}

impl Hearsay {
    /// There is at most one answer for each witness.
    pub fn new(quorum: WitnessQuorum, answers: Vec<Answer>, leaver_serves: bool) -> Self {
        Self { answers, quorum, leaver_serves }
    }

    pub fn answered(&self) -> usize {
        self.answers.len()
    }

    /// Whether an honest witness says so.
    pub fn says(&self, claim: impl Fn(&KeyReport) -> bool) -> bool {
        self.count(|answer| claim(&answer.keys)) >= self.quorum.one_honest()
    }

    /// R2: whether a quorum knows this roster, so that no quorum is left to vote under the one before.
    pub fn quorum_knows(&self, generation: u64) -> bool {
        self.count(|answer| answer.keys.generation >= generation) >= self.quorum.settling()
    }

    pub fn knows_recent_epochs(&self) -> bool {
        self.count(|answer| answer.knows_recent_epochs) >= self.quorum.one_honest()
    }

    /// The unerased sharings, oldest first. Only a sharing's name, roster and age are vouched for.
    pub fn sharings(&self) -> Vec<&SharingReport> {
        let facts = |it: &SharingReport| (it.id, it.generation, it.made_ms);
        let mut sharings: Vec<_> = (self.answers.iter())
            .flat_map(|answer| &answer.keys.sharings)
            .filter(|sharing| self.says_of(sharing.id, |it| facts(it) == facts(sharing)))
            .collect();
        sharings.sort_by_key(|sharing| sharing.id);
        sharings.dedup_by_key(|sharing| sharing.id);
        sharings
    }

    /// Whether every sharing before this one is erased.
    pub fn has_erased_before(&self, sharing: EntryId) -> bool {
        self.says(|keys| keys.sharings.first().is_some_and(|first| first.id.slot >= sharing.slot))
    }

    pub fn has_confirmed(&self, sharing: EntryId, station: &String) -> bool {
        self.says_of(sharing, |it| !it.unconfirmed.contains(station))
    }

    /// Those of `holders`, the sharing's roster, that have not confirmed it.
    pub fn unconfirmed(&self, sharing: EntryId, holders: &Roster) -> Vec<String> {
        let names = holders.stations.iter().map(|station| station.name.clone());
        names.filter(|name| !self.has_confirmed(sharing, name)).collect()
    }

    /// Those of the unconfirmed that no honest witness is known to have heard from throughout.
    pub fn out_of_touch(&self, sharing: EntryId, holders: &Roster) -> Vec<String> {
        let mut names = self.unconfirmed(sharing, holders);
        names.retain(|name| !self.says_of(sharing, |it| !it.out_of_touch.contains(name)));
        names
    }

    pub fn is_uncontested(&self, sharing: EntryId) -> bool {
        self.count(|it| holds_of(&it.keys, sharing, |it| !it.has_complaint))
            >= self.quorum.settling()
    }

    fn says_of(&self, sharing: EntryId, claim: impl Fn(&SharingReport) -> bool) -> bool {
        self.says(|keys| holds_of(keys, sharing, &claim))
    }

    fn count(&self, claim: impl Fn(&Answer) -> bool) -> usize {
        self.answers.iter().filter(|answer| claim(answer)).count()
    }
}

fn holds_of(keys: &KeyReport, sharing: EntryId, claim: impl Fn(&SharingReport) -> bool) -> bool {
    keys.sharings.iter().find(|it| it.id == sharing).is_some_and(claim)
}

#[cfg(test)]
pub mod tests {
    use basin_protocol::statement::Digest;

    use super::*;

    pub fn sharing(slot: u64, generation: u64, made_ms: u64) -> SharingReport {
        SharingReport {
            id: EntryId { slot, digest: Digest::default() },
            generation,
            made_ms,
            unconfirmed: Vec::new(),
            out_of_touch: Vec::new(),
            silent: Vec::new(),
            has_complaint: false,
        }
    }

    /// Each of four witnesses that answers lists these sharings.
    pub fn of_four(answers: &[&[SharingReport]]) -> Hearsay {
        let answer = |sharings: &&[SharingReport]| Answer {
            keys: KeyReport { sharings: sharings.to_vec(), ..KeyReport::default() },
            knows_recent_epochs: true,
        };
        Hearsay::new(WitnessQuorum::of(4), answers.iter().map(answer).collect(), false)
    }

    #[test]
    fn one_witness_can_neither_invent_a_sharing_nor_age_one_nor_erase_one() {
        let honest = [sharing(1, 0, 10), sharing(3, 1, 90)];
        let lie = [sharing(3, 1, 0), sharing(9, 1, 0), sharing(9, 1, 0)];
        let hearsay = of_four(&[&lie, &honest, &honest]);
        assert_eq!(hearsay.sharings(), [&honest[0], &honest[1]]);
        assert!(!hearsay.has_erased_before(honest[1].id));
    }

    #[test]
    fn one_witness_can_neither_forge_a_confirmation_nor_deny_one() {
        let name = "r01-s04".to_owned();
        let with = [sharing(3, 1, 0)];
        let without = [SharingReport { unconfirmed: vec![name.clone()], ..sharing(3, 1, 0) }];
        assert!(!of_four(&[&with, &without, &without]).has_confirmed(with[0].id, &name));
        assert!(of_four(&[&without, &with, &with]).has_confirmed(with[0].id, &name));
    }

    #[test]
    fn a_liar_and_a_witness_that_was_away_cannot_hide_a_complaint() {
        let clean = [sharing(3, 1, 0)];
        let contested = [SharingReport { has_complaint: true, ..sharing(3, 1, 0) }];
        assert!(!of_four(&[&clean, &clean, &contested]).is_uncontested(clean[0].id));
        assert!(of_four(&[&clean, &clean, &clean, &contested]).is_uncontested(clean[0].id));
    }
}
