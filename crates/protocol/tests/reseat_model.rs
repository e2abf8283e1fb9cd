//! A model of a reach that loses stations between a shrink and its new sharing (K9, O15). It shares no
//! code with the product.
//!
//! Any stations are destroyed, and heirs come one at a time. The reach may be dealt to at every size on the
//! way, and nothing is erased. The attacker may take over any station at any time, as far as the limits
//! on liars allow: the old size's, in which an heir counts for its seat, and that of each size since.
#![cfg(test)]

use std::collections::BTreeSet;

#[derive(Clone, Copy, PartialEq)]
enum Cure {
    None,
    /// A dropped seat's share goes to a station that has a seat already.
    LeaveToAStayer,
    /// A dropped seat comes back with its heir.
    Reseat,
    /// Likewise, but newcomers have left room for all but one of them.
    ReseatInAFullReach,
}

/// A seat of the old roster.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Seat {
    /// The first size of the new roster that has it.
    since_size: Option<usize>,
    is_lost: bool,
    is_lying: bool,
    /// How many shares of the old sharing its station can deal.
    shares: usize,
}

fn borne(stations: usize) -> usize {
    (stations - 1) / 2
}

fn threshold(stations: usize) -> usize {
    stations - borne(stations)
}

fn size(seats: &[Seat]) -> usize {
    seats.iter().filter(|it| it.since_size.is_some()).count()
}

fn liars_at(seats: &[Seat], size: usize) -> usize {
    seats.iter().filter(|it| it.is_lying && it.since_size.is_some_and(|it| it <= size)).count()
}

fn old_shares(seats: &[Seat], is_counted: fn(&Seat) -> bool) -> usize {
    seats.iter().filter(|it| is_counted(it)).map(|it| it.shares).sum()
}

fn successors(seats: &[Seat], cure: Cure) -> Vec<Vec<Seat>> {
    let with = |at: usize, seat| [&seats[..at], &[seat], &seats[at + 1..]].concat();
    let mut all = Vec::new();
    for (at, &seat) in seats.iter().enumerate().filter(|(_, it)| it.shares > 0) {
        if !seat.is_lost {
            all.push(with(at, Seat { is_lost: true, ..seat }));
            all.push(with(at, Seat { is_lying: true, ..seat }));
        } else if seat.since_size.is_some() {
            all.push(with(at, Seat { is_lost: false, ..seat }));
        } else if cure == Cure::Reseat
            || cure == Cure::ReseatInAFullReach && size(seats) + 1 < seats.len()
        {
            all.push(with(at, Seat { is_lost: false, since_size: Some(size(seats) + 1), ..seat }));
        } else if cure == Cure::LeaveToAStayer && !seat.is_lying {
            for stayer in (0..seats.len()).filter(|it| seats[*it].since_size.is_some()) {
                let mut next = with(at, Seat { shares: 0, ..seat });
                next[stayer].shares += 1;
                all.push(next);
            }
        }
    }
    all.iter_mut().for_each(|it| it.sort());
    all
}

/// Whether liars can gain the key, and whether the key can be lost for good.
fn outcomes(cure: Cure, limits_each_size: bool) -> (bool, bool) {
    let (mut is_stolen, mut is_lost) = (false, false);
    for (old, new) in (4..=7).flat_map(|old| (3..old).map(move |new| (old, new))) {
        let is_promised = |seats: &Vec<Seat>| {
            let first = if limits_each_size { new } else { size(seats) };
            seats.iter().filter(|it| it.is_lying).count() <= borne(old)
                && (first..=size(seats)).all(|it| liars_at(seats, it) <= borne(it))
        };
        let seat = |at| Seat {
            since_size: (at < new).then_some(new),
            is_lost: false,
            is_lying: false,
            shares: 1,
        };
        let first = Vec::from_iter((0..old).map(seat));
        let (mut seen, mut open) = (BTreeSet::from([first.clone()]), vec![first]);
        while let Some(seats) = open.pop() {
            let mut next = successors(&seats, cure);
            next.retain(is_promised);
            is_stolen |= old_shares(&seats, |it| it.is_lying) >= threshold(old)
                || (new..=size(&seats)).any(|it| liars_at(&seats, it) >= threshold(it));
            // Liars deal nothing, so the honest must suffice, or else one more heir must be possible.
            let at_hand = |seats: &[Seat]| old_shares(seats, |it| !it.is_lying && !it.is_lost);
            is_lost |= at_hand(&seats) < threshold(old)
                && next.iter().all(|it| at_hand(it) <= at_hand(&seats));
            open.extend(next.into_iter().filter(|it| seen.insert(it.clone())));
        }
    }
    (is_stolen, is_lost)
}

#[test]
fn dropped_seats_that_come_back_save_the_key_and_give_it_to_nobody() {
    assert_eq!(outcomes(Cure::Reseat, true), (false, false));
}

#[test]
fn without_them_the_key_can_be_lost() {
    assert_eq!(outcomes(Cure::None, true), (false, true));
}

#[test]
fn a_second_share_for_a_station_that_stays_would_give_liars_the_key() {
    assert!(outcomes(Cure::LeaveToAStayer, true).0);
}

#[test]
fn the_limit_on_liars_binds_at_each_size_on_the_way() {
    assert!(outcomes(Cure::Reseat, false).0);
}

#[test]
fn a_resize_must_leave_room_for_every_dropped_seat() {
    assert!(outcomes(Cure::ReseatInAFullReach, true).1);
}
