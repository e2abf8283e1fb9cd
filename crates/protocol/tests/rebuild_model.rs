//! A model of who can learn a share when a reach is rebuilt (K9). It shares no code with the product.
//!
//! Five stations hold one sharing, of which three shares are the key. The attacker has any mix of
//! stations, witnesses, witnesses' disks and the authority's key. The model plays every order that the
//! operator or the attacker could sign, and counts the shares that the attacker can then work out.
#![cfg(test)]

const SEATS: usize = 5;
const THRESHOLD: usize = 3;
const PARTS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Station {
    Honest,
    Lying,
    /// Nobody has its disk. The operator orders an honest heir.
    Destroyed,
    /// The same, but the heir lies.
    LeftToALiar,
    /// The attacker has found its disk. The operator orders an honest heir.
    Found,
}
use Station::*;

#[derive(Clone, Copy)]
struct Rules {
    /// The authority can work out identities, and not only sealing keys.
    escrows_identities: bool,
    /// Witnesses enact no order for a seat that they hear.
    needs_silence: bool,
}

const CHOSEN: Rules = Rules { escrows_identities: false, needs_silence: true };

#[derive(Clone, Copy, Debug)]
struct World {
    stations: [Station; SEATS],
    /// How many there are, and how many settle a record.
    witnesses: (usize, usize),
    lying_witnesses: usize,
    /// Of honest witnesses.
    stolen_disks: usize,
    has_the_authority: bool,
}

impl World {
    fn parts_held(&self) -> usize {
        self.lying_witnesses + self.stolen_disks
    }

    fn count(&self, kinds: &[Station]) -> usize {
        self.stations.iter().filter(|it| kinds.contains(it)).count()
    }

    /// Whether the attacker learns this station's share, and whether a roster then shows that.
    fn learns(&self, station: Station, rules: Rules) -> Option<bool> {
        let honest_parts = self.witnesses.0 - self.lying_witnesses;
        let can_fetch = self.lying_witnesses + honest_parts >= PARTS;
        let opens_parts = self.has_the_authority && self.parts_held() >= PARTS;
        let poses_as_it = self.has_the_authority && rules.escrows_identities && can_fetch;
        if matches!(station, Lying | Found) || opens_parts || poses_as_it {
            return Some(false);
        }
        let is_enacted =
            station != Honest || !rules.needs_silence || self.lying_witnesses >= self.witnesses.1;
        let has_a_lying_heir = station == LeftToALiar || self.has_the_authority;
        (is_enacted && has_a_lying_heir && can_fetch).then_some(true)
    }

    fn shares(&self, rules: Rules) -> usize {
        self.stations.iter().filter_map(|it| self.learns(*it, rules)).count()
    }

    /// Every liar withholds all that it has.
    fn can_be_rebuilt(&self) -> bool {
        let honest_witnesses = self.witnesses.0 - self.lying_witnesses;
        let heirs = if honest_witnesses >= PARTS { self.count(&[Destroyed, Found]) } else { 0 };
        honest_witnesses >= self.witnesses.1 && self.count(&[Honest]) + heirs >= THRESHOLD
    }
}

fn worlds() -> Vec<World> {
    let (kinds, mut all) = ([Honest, Lying, Destroyed, LeftToALiar, Found], Vec::new());
    for case in 0..kinds.len().pow(SEATS as u32) {
        let stations = std::array::from_fn(|at| kinds[case / kinds.len().pow(at as u32) % 5]);
        for witnesses @ (count, _) in [(4, 3), (5, 4), (6, 5)] {
            for lying_witnesses in 0..=count {
                for stolen_disks in 0..=count - lying_witnesses {
                    all.extend([false, true].map(|has_the_authority| World {
                        stations,
                        witnesses,
                        lying_witnesses,
                        stolen_disks,
                        has_the_authority,
                    }));
                }
            }
        }
    }
    all
}

#[test]
fn every_witness_together_learns_no_share_without_the_authoritys_key() {
    for world in worlds().iter().filter(|it| !it.has_the_authority) {
        assert_eq!(world.shares(CHOSEN), world.count(&[Lying, LeftToALiar, Found]), "{world:?}");
    }
}

#[test]
fn the_authoritys_key_with_two_witnesses_opens_only_silent_seats_and_a_roster_shows_each() {
    let is_so = |rules| {
        worlds().iter().filter(|it| it.parts_held() < PARTS).all(|it| {
            it.learns(Honest, rules).is_none() && it.learns(Destroyed, rules) != Some(false)
        })
    };
    assert!(is_so(CHOSEN));
    assert!(!is_so(Rules { escrows_identities: true, ..CHOSEN }));
    assert!(!is_so(Rules { needs_silence: false, ..CHOSEN }));
}

/// This is the price of the design.
#[test]
fn the_authoritys_key_and_three_witnesses_disks_are_the_group_key() {
    for world in worlds().iter().filter(|it| it.has_the_authority && it.parts_held() >= PARTS) {
        assert_eq!(world.shares(CHOSEN), SEATS, "{world:?}");
    }
}

#[test]
fn any_number_of_lost_stations_is_rebuilt_beside_the_allowed_liars_and_one_faulty_witness() {
    let is_allowed =
        |it: &&World| it.count(&[Lying, LeftToALiar]) < THRESHOLD && it.lying_witnesses <= 1;
    assert!(worlds().iter().filter(is_allowed).all(World::can_be_rebuilt));
}
