//! Where a witness may vote (C5).
//!
//! It abstains on what it has forgotten. And since a whole machine that is put back looks like one that
//! has restarted, it votes on any slot from before its start only once it has heard those who would
//! know the outcome. No wait stands in for their answers. On later epochs it needs only the rosters.

use std::sync::Arc;

use basin_reading::{Epoch, Member, Present};

use super::{Memory, Recovery, Situation, Standing, Told};
use crate::consensus::Span;
use crate::roster::KnownRoster;

#[derive(Clone, Copy)]
pub enum Slots {
    /// They have one roster.
    Epochs(Span),
    NextRecord,
}

impl Recovery {
    pub fn may_vote(&self, at: Situation, slots: Slots) -> bool {
        match slots {
            Slots::Epochs(span) => {
                self.has_caught_up(at, at.rosters.at(span.last)) && self.knows_enough_of(at, span)
            }
            Slots::NextRecord => (at.rosters.get(at.log.generation())).is_some_and(|it| {
                self.has_caught_up(at, it) && self.knows_enough_of_the_log(at, it)
            }),
        }
    }

    /// Whether it has lost a lock on any of these open epochs. If the mark says that the lock was on
    /// `missed`, it may still vote for that, as it could with the lock.
    pub fn lacks_a_lock_on(&self, epochs: Span) -> bool {
        self.lacking.runs().iter().any(|run| run.span.overlaps(epochs))
    }

    /// The first epoch, `from` or later, from which on the witness remembers every vote that it has cast.
    /// `None` while it may not vote, unless it is one of the last few witnesses, whose clocks dams need (P1).
    pub fn remembers_from(&self, at: Situation, from: Epoch) -> Option<Epoch> {
        let first = from.max(self.first_own_epoch(at));
        let roster = at.rosters.last_listing(&at.me)?.0;
        if !self.has_caught_up(at, roster) {
            return self.has_heard_the_last_few(at, roster).then_some(Present::NOT_CAUGHT_UP);
        }
        self.knows_enough_of(at, Span { first, last: Epoch::MAX }).then_some(first)
    }

    /// Whether it has waited two periods for a quorum, and has heard as many witnesses and stations as a bracket
    /// takes. One of each is honest, so even a witness that was put back has been shown the rosters.
    fn has_heard_the_last_few(&self, at: Situation, roster: &KnownRoster) -> bool {
        let heard = |members| self.greeting.count(members, Told::ThePresent);
        // One that has lost its mark has its rosters from those few, and would only repeat their word.
        !self.has_just_lost_its_mark
            && self.memory(at) != Memory::Lost
            && at.is_seated(roster)
            && at.up_ms() >= at.two_periods_ms()
            && heard(&roster.witnesses) >= roster.witness_quorum().one_honest()
            && heard(&roster.stations) >= roster.quorum().one_honest()
    }

    pub(super) fn has_caught_up(&self, at: Situation, roster: &KnownRoster) -> bool {
        self.mark.standing == Standing::Marked
            && at.is_seated(roster)
            && self.has_heard_a_quorum(roster, Told::ThePresent)
    }

    /// The epochs at which [`Self::may_vote`] can change. A proposal is cut there, so that an epoch on
    /// which the witness abstains holds up no other.
    pub fn edges(&self, at: Situation) -> impl Iterator<Item = Epoch> {
        let spans = self.lacking.runs().iter().map(|run| run.span);
        let edges = spans.flat_map(|span| [span.first, span.last.saturating_add(1)]);
        edges.chain([self.first_own_epoch(at)])
    }

    /// The first epoch that the node cannot have voted on before it started, if its clock was then
    /// less than a period ahead, and from which on it has lost no outcome since.
    pub fn first_own_epoch(&self, at: Situation) -> Epoch {
        let schedule = at.rosters.schedule();
        let first = schedule.epoch_at((at.started_ms() + schedule.period_ms).saturating_sub(1)) + 1;
        first.max(self.damage.before)
    }

    /// Whether it remembers its votes on these epochs, or has been told enough of them.
    pub fn knows_enough_of(&self, at: Situation, span: Span) -> bool {
        // A client's read can make a gap in the middle of an event.
        let damage = at.ledger.damage();
        let has_new_damage = span.first < damage.before && damage != self.damage;
        let has_forgotten = self.lacking.runs().iter().filter(|run| !run.is_missed).any(|run| {
            let (first, last) = (run.span.first.max(span.first), run.span.last.min(span.last));
            at.newest_open(Span { first, last }).is_some()
        });
        if has_new_damage || has_forgotten {
            return false;
        }
        // Whoever can speak for the first epoch can speak for the later ones.
        let roster = at.rosters.at(span.first);
        span.first >= self.first_own_epoch(at)
            || (self.has_heard_the_signers(at, span.first)
                && self.has_asked_around(at, roster, Told::ThePast))
    }

    fn knows_enough_of_the_log(&self, at: Situation, roster: &KnownRoster) -> bool {
        // A newcomer can have voted only in this run, and need not wait for stations that are out (R4).
        // Nor need a rebuild, which may have no station left (K9).
        self.is_sure(at)
            && (self.sureness.is_a_newcomer
                || self.has_asked_around(at, roster, Told::ThePresent)
                || at.log.is_rebuilding(at.rosters, at.now.unix_ms))
    }

    /// For each set of holders that could have signed the epoch, so many have answered and kept their
    /// disks that the rest could not have signed it, or so many have answered that an honest signer did.
    ///
    /// A station that the authority has removed may never answer. It is not waited for where
    /// witnesses that have not restarted can speak for the epoch.
    pub(super) fn has_heard_the_signers(&self, at: Situation, epoch: Epoch) -> bool {
        let roster: &KnownRoster = at.rosters.at(epoch);
        let mut sets = at.holders().filter(|it| it.generation < roster.generation).chain([roster]);
        let in_force = at.rosters.in_force(at.now.unix_ms);
        let is_witnessed = at.up_ms() >= at.two_periods_ms() && self.is_witnessed(roster, epoch);
        let count = |set: &KnownRoster, answers_of: &dyn Fn(&[Arc<Member>]) -> usize| {
            let mut awaited = set.stations.clone();
            awaited.retain(|it| !is_witnessed || in_force.station_seat(&it.key).is_some());
            answers_of(&awaited) + set.stations.len() - awaited.len()
        };
        let heard = |it: &KnownRoster| count(it, &|it| self.greeting.count(it, Told::ThePast));
        sets.clone().any(|it| heard(it) >= it.quorum().honest_alone())
            && sets.all(|it| {
                count(it, &|it| self.greeting.count_remembering(it, epoch))
                    >= it.quorum().one_honest()
                    || heard(it) >= it.quorum().honest_majority()
            })
    }

    /// Whether so many witnesses have run since before the epoch, and told all that they hold, that one is
    /// honest. Every quorum includes one of them, so only a liar can have hidden a permit's lock.
    fn is_witnessed(&self, roster: &KnownRoster, epoch: Epoch) -> bool {
        let mut running = roster.witnesses.clone();
        running.retain(|it| self.greeting.has_run_through(&it.key, epoch));
        self.greeting.count_remembering(&running, epoch) >= roster.witness_quorum().one_honest()
    }

    fn has_heard_a_quorum(&self, roster: &KnownRoster, told: Told) -> bool {
        self.greeting.count(&roster.witnesses, told) >= roster.witness_quorum().settling()
    }

    /// If several witnesses have old disks, only the stations may know the past. So it takes a quorum of
    /// those too, however long that takes. Liars may answer first, so everybody else has two periods to.
    pub(super) fn has_asked_around(&self, at: Situation, roster: &KnownRoster, told: Told) -> bool {
        let in_force: &KnownRoster = at.rosters.in_force(at.now.unix_ms);
        let heard = |members: &[_]| self.greeting.count(members, told);
        if at.up_ms() < at.two_periods_ms() {
            // The record that replaces a dead witness does not wait for that one (R4).
            let is_of_the_log = matches!(told, Told::ThePresent);
            return heard(&in_force.stations) == in_force.stations.len()
                && (is_of_the_log || heard(&roster.witnesses) == roster.witnesses.len());
        }
        // Holders that have left count too, or a roster with dead seats could never be mended (R4).
        let mut sets = at.holders().chain([in_force]);
        sets.any(|it| heard(&it.stations) >= it.quorum().honest_alone())
            && self.has_heard_a_quorum(roster, told)
    }
}
