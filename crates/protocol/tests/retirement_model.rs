//! A model of a retirement in two stages, which the product does not have: stations wipe their old shares,
//! and the witnesses keep the old parts for a while. It shares no code with the product.
//!
//! Five stations hold two sharings, and three shares of one are the key. Two stations may lie before the
//! retirement, and any two after it. `journal/keys/retiring-in-two-stages.md` has the verdict.
#![cfg(test)]

/// A set of stations, with a bit for each.
type Stations = u8;
const ALL: Stations = 0b1_1111;
const THRESHOLD: u32 = 3;

/// When the witnesses erase the old parts.
#[derive(Clone, Copy)]
enum Trigger {
    /// This is the product's rule (O7).
    AtOnce,
    OnceTheNewSharingHasSigned,
    OnceAllHaveConfirmed,
}

#[derive(Clone, Copy)]
struct World {
    liars: Stations,
    /// The honest stations that were dealt a good share. The operator names all others that do not confirm.
    holders: Stations,
    confirming_liars: Stations,
    /// The attacker has these stations after the retirement, identities and all.
    later_liars: Stations,
}

impl World {
    fn confirmed(self) -> Stations {
        self.holders | self.confirming_liars
    }

    /// Liars sign for as long as it suits them, and nothing tells their signatures from the others.
    fn can_be_erased(self, trigger: Trigger) -> bool {
        match trigger {
            Trigger::AtOnce => true,
            Trigger::OnceTheNewSharingHasSigned => {
                (self.holders | self.liars).count_ones() >= THRESHOLD
            }
            Trigger::OnceAllHaveConfirmed => self.confirmed() == ALL,
        }
    }

    /// The liars fall silent, and a rebuild can use whatever parts are left.
    fn can_lose_the_key(self, trigger: Trigger) -> bool {
        self.holders.count_ones() < THRESHOLD && self.can_be_erased(trigger)
    }

    /// For an attacker who also reads three witnesses' disks, and whose liars put the erasure off. A station's
    /// identity opens its own parts.
    fn gives_the_key(self, trigger: Trigger) -> bool {
        let opened = if matches!(trigger, Trigger::AtOnce) { 0 } else { self.later_liars };
        (self.liars | opened).count_ones() >= THRESHOLD
    }
}

/// Those in which enough have confirmed for a retirement, but not all.
fn worlds() -> Vec<World> {
    let within = |set: Stations| (0..=ALL).filter(move |it| it & !set == 0);
    let gangs = || within(ALL).filter(|it| it.count_ones() < THRESHOLD);
    let mut worlds = Vec::new();
    for (liars, later_liars) in gangs().flat_map(|it| gangs().map(move |later| (it, later))) {
        for holders in within(ALL & !liars) {
            let world = |confirming_liars| World { liars, holders, confirming_liars, later_liars };
            worlds.extend(within(liars).map(world));
        }
    }
    worlds.retain(|it| it.confirmed().count_ones() >= THRESHOLD && it.confirmed() != ALL);
    worlds
}

/// Whether the key can be lost, and whether it can be stolen.
fn outcomes(trigger: Trigger) -> (bool, bool) {
    let worlds = worlds();
    (
        worlds.iter().any(|it| it.can_lose_the_key(trigger)),
        worlds.iter().any(|it| it.gives_the_key(trigger)),
    )
}

#[test]
fn a_retirement_that_names_an_honest_station_can_lose_the_key_and_gives_it_to_nobody() {
    assert_eq!(outcomes(Trigger::AtOnce), (true, false));
}

#[test]
fn to_wait_for_a_signature_saves_no_key() {
    assert_eq!(outcomes(Trigger::OnceTheNewSharingHasSigned), (true, true));
}

#[test]
fn to_wait_for_every_confirmation_saves_the_key_but_lets_the_liars_of_two_sharings_add_up() {
    assert_eq!(outcomes(Trigger::OnceAllHaveConfirmed), (false, true));
}

/// So no rule that goes by the confirmations both retires and saves the key.
#[test]
fn whoever_has_confirmed_a_safe_retirement_looks_like_one_that_loses_the_key() {
    let confirmed = |is_lost: bool| {
        let worlds =
            worlds().into_iter().filter(|it| it.can_lose_the_key(Trigger::AtOnce) == is_lost);
        std::collections::BTreeSet::from_iter(worlds.map(World::confirmed))
    };
    assert!(!confirmed(false).is_empty() && confirmed(false).is_subset(&confirmed(true)));
}
