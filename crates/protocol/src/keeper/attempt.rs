//! One attempt, from its ceremony to the successor that it offers.

use std::ops::RangeInclusive;

use basin_reading::{Epoch, Roster};
use serde::{Deserialize, Serialize};

use super::causes::{Cause, Plea};
use super::charge::Ancestor;
use super::planning::Start;
use super::timetable::Timetable;
use super::{Charge, Reign};
use crate::Charter;
use crate::ceremony::{Agenda, Ceremony, Errand, Guest, Harvest, Pace, Phase};
use crate::generation::Generation;
use crate::seats::{Seats, keys_of, seat_of};
use crate::statement::{Digest, decode, digest};

pub struct Attempt {
    pub agenda: Agenda,
    /// Those that are left. It is proposed in each of them.
    pub slots: RangeInclusive<Epoch>,
    /// The successor's roster and charge, as far as they are known beforehand.
    pub draft: (Roster, Charge),
    /// Whether this station knows that every honest one has joined. See [`super::causes`].
    pub vouched: bool,
    /// Seats of the new roster that must all confirm the result, besides a quorum.
    pub awaited: Seats,
    pub progress: Progress,
}

pub enum Progress {
    Running(Box<Ceremony>),
    Confirming(Box<Generation>, Digest),
    Over,
}

/// What each member says in an attempt for the successor's [`Charge`] to take account of.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Note {
    /// A plea that the attempt answers.
    pub plea: Option<Plea>,
    /// The member has had cause to erase every generation before this one.
    pub ended_before: u64,
}

/// Sets the epochs of a successor that is decided in `slot`.
pub fn date(roster: &mut Roster, slot: Epoch) {
    roster.from_epoch = slot + 1;
    if roster.generation == 1 {
        roster.first_epoch = roster.from_epoch;
    }
}

impl Attempt {
    pub fn plan(
        reign: &Reign,
        timetable: &Timetable,
        cause: &Cause,
        (pace, start_ms): Start,
    ) -> Option<Self> {
        let (mut roster, mut charge) = (reign.roster.clone(), reign.charge.clone());
        roster.generation += 1;
        let mut seat = None;
        if let Some(signed) = cause.order {
            seat = signed.order.change.apply(&mut roster).ok()?;
            charge.seated_since = roster.generation;
        }
        let departed = seat.map(|seat| (seat, reign.roster.stations[usize::from(seat)].clone()));
        let present = reign.sharing.clone().map(|sharing| Ancestor {
            generation: reign.roster.generation,
            sharing,
            departed,
        });
        charge.ancestors.splice(..0, present);
        let incoming = seat.map(|seat| {
            let key = roster.stations[usize::from(seat)].key;
            Guest { seat, key, errand: Errand::Receive }
        });
        // A quick attempt would wait for them, and they are seldom there.
        let recalls = pace != Pace::Quick;
        let recalled = reign
            .charge
            .departed()
            .filter(|(.., it)| recalls && seat_of(&roster.stations, &it.key).is_none());
        let recalled = recalled
            .filter(|(.., it)| seat_of(&reign.roster.stations, &it.key).is_none())
            .map(|(_, seat, it)| Guest { seat, key: it.key, errand: Errand::Deal });
        let most_guests = if pace == Pace::Steady { Timetable::GUESTS } else { usize::MAX };
        let agenda = Agenda {
            purpose: digest("purpose", &(reign.digest, &roster)),
            stations: keys_of(&reign.roster.stations),
            guests: incoming.into_iter().chain(recalled).take(most_guests).collect(),
            barred: reign.charge.barred,
            sources: charge.ancestors.iter().map(|ancestor| ancestor.sharing.clone()).collect(),
            turn: timetable.source_turn(pace, start_ms),
            pace,
            start_ms,
            round_ms: timetable.round_ms_at(pace),
            roll_call_ms: start_ms,
        };
        let slots = timetable.slots(&agenda);
        date(&mut roster, *slots.start());
        let (draft, awaited) = ((roster, charge), Seats::default());
        Some(Self { agenda, slots, draft, vouched: false, awaited, progress: Progress::Over })
    }

    pub fn successor(&self, reign: &Reign, harvest: &Harvest) -> Generation {
        let (mut roster, mut charge) = self.draft.clone();
        let guests = harvest.convicted.without(Seats::all(roster.stations.len()));
        charge.barred = charge.barred.with(harvest.convicted.without(guests));
        let notes: Vec<Note> = harvest.notes.iter().filter_map(|note| decode(note)).collect();
        let mut billed = Seats::default();
        for plea in notes.iter().filter_map(|note| note.plea) {
            if !billed.contains(plea.seat) && plea.is_genuine(reign) {
                billed.insert(plea.seat);
                charge.bill_repair(plea.seat, self.agenda.start_ms);
            }
        }
        let mut ends: Vec<_> = notes.iter().map(|note| note.ended_before).collect();
        ends.sort_unstable();
        let liars = self.agenda.quorum().max_faulty();
        charge.prune_ancestors(ends.into_iter().nth_back(liars).unwrap_or(0));
        if let Some(incoming) = self.agenda.incoming() {
            charge.clear_seat(incoming.seat);
        }
        let sharing = harvest.sharing.clone();
        roster.sharing_digest = Generation::sharing_digest(&sharing, &charge);
        Generation { roster, sharing, charge }
    }

    pub fn is_swap(&self) -> bool {
        let (roster, charge) = &self.draft;
        charge.seated_since == roster.generation
    }

    /// Whether a successor with this charge has too many ancestors that are not known to be ended.
    pub fn overfills(&self, charge: &Charge, ended_before: u64) -> bool {
        let unended = charge.ancestors.iter().filter(|it| it.generation >= ended_before);
        unended.count() > Charge::most_ancestors(self.is_swap())
    }

    /// A swap that every station has joined needs no other proof that the honest ones have, and
    /// none of them then stands behind an attempt for a lesser cause.
    pub fn is_swap_by_all(&self, harvest: &Harvest) -> bool {
        self.is_swap() && harvest.notes.len() == self.agenda.stations.len()
    }

    /// From when the result may be proposed. An attempt that ends by the clock must first have
    /// ended at a station whose clock is behind, or liars could confirm in its place while it has no
    /// share to sign with. A quick one waits for every holder anyway.
    pub fn ended_everywhere_ms(&self, charter: &Charter) -> u64 {
        if self.agenda.pace == Pace::Quick { 0 } else { self.agenda.end_ms() + charter.delta_ms }
    }

    /// On a timely network, every honest confirmation has arrived by then.
    pub fn confirmed_everywhere_ms(&self, charter: &Charter) -> u64 {
        self.ended_everywhere_ms(charter) + Timetable::of(charter).round_ms
    }

    /// Until then only its own messages and timers can move it on.
    pub fn has_result(&self) -> bool {
        matches!(self.progress, Progress::Confirming(..))
    }

    /// Whether this attempt may be the one that made `roster`, and is in its last phase.
    pub fn is_about_to_yield(&self, roster: &Roster) -> bool {
        let Progress::Running(ceremony) = &self.progress else { return false };
        ceremony.phase() == Some(Phase::Appraisals)
            && self.draft.0.generation == roster.generation
            && self.slots.contains(&roster.from_epoch.saturating_sub(1))
    }

    /// Whether its successor is known already, so that only its share is still of use.
    pub fn is_overtaken(&self, reign: &Reign) -> bool {
        self.draft.0.generation <= reign.roster.generation
    }

    /// Whether these confirmations show that every honest holder has saved its share.
    pub fn is_confirmed_by(&self, confirmed: Seats) -> bool {
        confirmed.len() >= self.agenda.quorum().honest_alone()
            && self.awaited.without(confirmed).is_empty()
    }
}
