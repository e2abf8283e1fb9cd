//! One attempt, from its ceremony to the successor that it offers.

use basin_reading::{Epoch, Roster};

use super::causes::{Cause, Plea};
use super::charge::Ancestor;
use super::timetable::Timetable;
use super::{Charge, Reign};
use crate::ceremony::{Agenda, Ceremony, Errand, Guest, Harvest, Pace};
use crate::generation::Generation;
use crate::seats::{Seats, keys_of, seat_of};
use crate::statement::{Digest, digest};

pub struct Attempt {
    pub agenda: Agenda,
    pub slot: Epoch,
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

impl Attempt {
    /// A `rescue` deals an ancestor's shares in place of the present ones.
    pub fn plan(
        reign: &Reign,
        timetable: &Timetable,
        cause: &Cause,
        (pace, start_ms): (Pace, u64),
        rescue: Option<&Ancestor>,
    ) -> Option<Self> {
        let (mut roster, mut charge) = (reign.roster.clone(), reign.charge.clone());
        roster.generation += 1;
        let mut seat = None;
        if let Some(signed) = cause.order {
            seat = signed.order.change.apply(&mut roster).ok()?;
            charge.seated_since = roster.generation;
        }
        let departed = seat.map(|seat| (seat, reign.roster.stations[usize::from(seat)].clone()));
        let present = reign.sharing.clone().map(|sharing| Ancestor { sharing, departed });
        present.into_iter().chain(rescue.cloned()).for_each(|it| charge.remember(it));
        let guest = match (seat, rescue.and_then(|ancestor| ancestor.departed.as_ref())) {
            (Some(seat), _) => {
                let key = roster.stations[usize::from(seat)].key;
                Some(Guest { seat, key, errand: Errand::Receive })
            }
            (None, Some((seat, it))) if seat_of(&roster.stations, &it.key).is_none() => {
                Some(Guest { seat: *seat, key: it.key, errand: Errand::Deal })
            }
            (None, _) => None,
        };
        let previous = rescue.map(|it| &it.sharing).or(reign.sharing.as_ref()).cloned();
        let agenda = Agenda {
            purpose: digest("purpose", &(reign.digest, &roster)),
            stations: keys_of(&reign.roster.stations),
            guest,
            barred: reign.charge.barred,
            previous,
            pace,
            start_ms,
            round_ms: timetable.round_ms,
        };
        let slot = timetable.slot(&agenda);
        roster.from_epoch = slot + 1;
        if reign.sharing.is_none() {
            roster.first_epoch = roster.from_epoch;
        }
        let (draft, awaited) = ((roster, charge), Seats::default());
        Some(Self { agenda, slot, draft, vouched: false, awaited, progress: Progress::Over })
    }

    pub fn successor(&self, reign: &Reign, harvest: &Harvest) -> Generation {
        let (mut roster, mut charge) = self.draft.clone();
        let guests = harvest.convicted.without(Seats::all(roster.stations.len()));
        charge.barred = charge.barred.with(harvest.convicted.without(guests));
        let mut billed = Seats::default();
        for plea in harvest.notes.iter().filter_map(|note| postcard::from_bytes::<Plea>(note).ok())
        {
            if !billed.contains(plea.seat) && plea.is_genuine(reign) {
                billed.insert(plea.seat);
                charge.bill_repair(plea.seat, self.agenda.start_ms);
            }
        }
        if let Some(Guest { seat, errand: Errand::Receive, .. }) = self.agenda.guest {
            charge.clear_seat(seat);
        }
        let sharing = harvest.sharing.clone();
        roster.sharing_digest = Generation::sharing_digest(&sharing, &charge);
        Generation { roster, sharing, charge }
    }

    /// Whether these confirmations show that every honest holder has saved its share.
    pub fn is_confirmed_by(&self, confirmed: Seats) -> bool {
        confirmed.len() >= self.agenda.quorum().honest_alone()
            && self.awaited.without(confirmed).is_empty()
    }
}
