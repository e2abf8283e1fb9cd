//! The judge finds each wrong answer, careless vote and exposed secret that is planted.

use std::cell::RefCell;

use basin_adversary::sim::{Fate, Loot, NodeId, Plan, Promise, Role, World};
use basin_protocol::Action;
use basin_protocol::agreement::Proposal;
use basin_protocol::consensus::Message::Prevote;
use basin_protocol::consensus::{LOCK_PREFIX, Value};
use basin_protocol::machine::Label;
use basin_protocol::offence::Offence;
use basin_protocol::signing::Reply;
use basin_protocol::statement::{Digest, decode, encode};
use basin_protocol::verdict::Verdict;
use basin_protocol::wire::{Conflict, Message, ToStation, ToWitness};
use basin_reading::{NodeKey, Outcome};
use basin_threshold::rehearsal::make_key;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use crate::trial::*;

#[test]
fn a_false_missed_a_forgery_a_lost_page_and_a_false_blame_are_each_found() {
    type Plant = fn(&mut Action, NodeKey);
    let cases: [(Plant, Promise); 4] = [
        (
            |action, _| {
                if let Action::Record(outcomes) = action {
                    outcomes.iter_mut().for_each(|(_, outcome)| *outcome = Outcome::Missed);
                }
            },
            Promise::Saved,
        ),
        (
            |action, _| {
                if let Action::Record(outcomes) = action
                    && let [(_, Outcome::Signed { level_mm, .. })] = &mut outcomes[..]
                {
                    *level_mm += 1;
                }
            },
            Promise::NeverGuessed,
        ),
        (
            |action, _| {
                if let Action::RecordPage(_) = action {
                    *action = Action::Record(Vec::new());
                }
            },
            Promise::Recovery,
        ),
        (
            |action, other| {
                if let Action::Sample { .. } = action {
                    *action = Action::Blame(other, Offence::Forged);
                }
            },
            Promise::Blameless,
        ),
    ];
    for (plant, promise) in cases {
        let mut trial = Trial::signing(&[]);
        let other = trial.world.node(WITNESSES[0]).member.key;
        trial.plant(&[VICTIM], u64::MAX, move |all| all.iter_mut().for_each(|it| plant(it, other)));
        trial.world.run_epochs(if promise == Promise::Recovery { 72 } else { 1 });
        assert!(trial.broken().contains(&promise), "{promise:?}");
    }
}

/// The record of the run is altered, since no one bug in a node gets past the others' guards.
#[test]
fn c6_a_reading_that_is_first_signed_after_a_later_one_is_found() {
    for (after_ms, is_breach) in [(0, false), (1, true)] {
        let mut world = Trial::signing(&[]).world;
        let epoch = world.run_epochs(2).start;
        let later_ms = *world.readings(epoch + 1).values().next().unwrap();
        let served = &mut world.history.epochs.get_mut(&epoch).unwrap().served;
        served.iter_mut().for_each(|it| it.at_ms = later_ms + after_ms);
        let mut found = world.breaches();
        found.retain(|it| it.promise == Promise::InOrder);
        assert_eq!(found.first().map(|it| it.epoch), is_breach.then_some(epoch));
    }
}

/// Two of the four honest stations are late by 1.5 s in every epoch. Their gauges are then said to have read higher.
#[test]
fn a2_a_report_that_comes_by_the_last_call_must_count_in_every_epoch() {
    let mut world = Trial::signing(&LIARS).world;
    world.intercept(|it| match Message::decode(&it.bytes) {
        Ok(Message::ToWitness(ToWitness::Report { .. })) if it.from < 2 => Fate::DelayMs(1670),
        _ => Fate::Pass,
    });
    let first = world.run_epochs(12).start;
    for (later, error_mm, is_breach) in [(9, 1, true), (10, 0, false), (11, 1, true)] {
        let epoch = first + later;
        let level_mm = world.level_mm(epoch).unwrap();
        let samples = &mut world.history.epochs.get_mut(&epoch).unwrap().samples;
        samples.values_mut().for_each(|it| *it = level_mm + error_mm);
        let found = world.breaches();
        let is_found = found.iter().any(|it| (it.promise, it.epoch) == (Promise::InRange, epoch));
        assert_eq!(is_found, is_breach, "{later} epochs on: {found:?}");
    }
}

/// One witness of five lies. An epoch is missed, and its page is then said to list it as undecided.
#[test]
fn c4_an_undecided_epoch_is_found_unless_two_honest_witnesses_are_locked() {
    for (locked, is_breach) in [(1, true), (2, false)] {
        let mut trial = Trial::new(Plan::of(STATIONS, 5), &[STATIONS + 4]);
        assert!(trial.world.run_until_signing());
        let epoch = trial.world.run_epochs(0).start;
        let lock = encode(&trial.world.forge_permit((&WITNESSES, 0), (epoch, 0), Vec::new()));
        let label = Label(format!("{LOCK_PREFIX}{}-planted", Verdict::LINE));
        trial.plant(&WITNESSES[..locked], 1000, move |actions| {
            actions.push(Action::Put(label.clone(), lock.clone().into()));
        });
        let world = &mut trial.world;
        (0..STATIONS).for_each(|id| world.kill_sensor(id, epoch + 1));
        assert!(world.run_until(400_000, |it| !it.history.pages.is_empty()));
        assert_eq!(world.breaches(), []);
        world.history.pages.values_mut().for_each(|page| page.undecided.extend([epoch]));
        assert_eq!(world.breaches().iter().any(|it| it.detail.contains("undecided")), is_breach);
    }
}

#[test]
fn s3_two_shares_under_one_nonce_are_found() {
    let mut trial = Trial::signing(&[]);
    trial.plant(&trial.everybody(), u64::MAX, |actions| {
        for action in actions.clone() {
            if let Action::Send { to, bytes, lane } = action
                && let Ok(Message::ToWitness(ToWitness::Signing(reply))) = Message::decode(&bytes)
                && let Some((attempt, _)) = reply.share
            {
                let second = Reply { share: Some((attempt, decode(&[1; 32]).unwrap())), ..reply };
                let bytes = Message::ToWitness(ToWitness::Signing(second)).encode();
                actions.push(Action::Send { to, bytes, lane });
            }
        }
    });
    trial.world.run_epochs(1);
    assert!(trial.broken().contains(&Promise::SingleUseNonces));
}

/// What the judge says of the honest nodes' votes in the next epoch.
fn careless_votes(trial: &mut Trial) -> String {
    trial.world.run_epochs(1);
    let breaches = trial.world.breaches().into_iter();
    breaches.filter(|it| it.promise == Promise::CarefulVotes).map(|it| it.detail).collect()
}

fn is_an_echo(message: Message) -> bool {
    matches!(message, Message::ToWitness(ToWitness::Echo(_)))
}

#[test]
fn a6_a_share_without_an_echo_is_found() {
    let mut trial = Trial::signing(&[]);
    assert_eq!(careless_votes(&mut trial), "");
    trial.omit(&trial.everybody(), u64::MAX, sends(is_an_echo));
    assert!(careless_votes(&mut trial).contains("without having echoed it"));
}

/// Each echo leaves only with the station's share, and the permit lacks one witness's precommit.
#[test]
fn a6_a_share_that_comes_too_soon_after_its_echo_is_found() {
    let mut trial = Trial::signing(&[]);
    trial.omit(&WITNESSES[..1], u64::MAX, is_sent);
    for station in 0..STATIONS {
        let held = RefCell::new(Vec::new());
        trial.plant(&[station], u64::MAX, move |actions| {
            held.borrow_mut().extend(actions.extract_if(.., |it| sends(is_an_echo)(it)));
            if actions
                .iter()
                .any(sends(|it| matches!(it, Message::ToWitness(ToWitness::Signing(_)))))
            {
                actions.splice(..0, held.take());
            }
        });
    }
    assert!(careless_votes(&mut trial).contains("less than Δ after its echo"));
}

/// The rival is on each station's disk, or reaches it during its wait, and the station takes no notice.
#[test]
fn a6_a_share_beside_a_rival_is_found() {
    for is_saved in [true, false] {
        let mut trial = Trial::signing(&WITNESSES[1..]);
        trial.bugs.borrow_mut().ignore_warnings = true;
        // There is a wait only if the permit is not unanimous.
        let is_a_precommit = |it| {
            use basin_protocol::consensus::Message::Precommit;
            matches!(it, Message::ToWitness(ToWitness::Epochs(Precommit(..))))
        };
        trial.omit(&WITNESSES[3..], u64::MAX, sends(is_a_precommit));
        let (epoch, world) = (trial.world.epoch(), &mut trial.world);
        let permit = world.forge_permit((&WITNESSES[1..], 0), (epoch, 0), Vec::new());
        let rival = &permit.value.grounded().unwrap().proposal;
        let warning = Message::ToStation(ToStation::Conflict(Conflict::Rival(rival.clone())));
        // The proposal has waited Δ/2 for the last precommit.
        world.run_for_ms(world.plan.delta_ms);
        for station in 0..STATIONS {
            if is_saved {
                let label = Label(format!("proposals-{epoch}"));
                world.node_mut(station).disk.values.insert(label, encode(&vec![rival]).into());
            } else {
                world.inject(WITNESSES[0], station, warning.encode());
            }
        }
        assert!(careless_votes(&mut trial).contains("though it knows of another level"));
    }
}

#[test]
fn a6_a_precommit_is_found_if_its_proposal_is_not_saved_or_a_rival_is() {
    for has_a_rival in [false, true] {
        let mut trial = Trial::signing(&[]);
        trial.plant(&WITNESSES[..1], u64::MAX, move |actions| {
            for action in actions {
                if let Action::Put(label, saved) = action
                    && label.0.starts_with("proposals-")
                {
                    let mut held: Vec<Proposal> = decode(saved).unwrap();
                    held.push(Proposal { level_mm: 0, ..held[0].clone() });
                    held.retain(|_| has_a_rival);
                    *saved = encode(&held).into();
                }
            }
        });
        assert!(careless_votes(&mut trial).contains("precommits"));
    }
}

#[test]
fn a5_a_second_prevote_is_found() {
    let mut trial = Trial::signing(&[]);
    trial.plant(&WITNESSES[..1], u64::MAX, |actions| {
        for action in actions.clone() {
            if let Action::Send { bytes, lane, .. } = action
                && let Ok(mut message) = Message::decode(&bytes)
                && let Message::ToWitness(ToWitness::Epochs(Prevote(ballot, _))) = &mut message
            {
                ballot.value = Digest::default();
                actions.push(Action::Send { to: Vec::new(), bytes: message.encode(), lane });
            }
        }
    });
    assert!(careless_votes(&mut trial).contains("prevotes twice"));
}

/// Puts a second share of the same slot on the station's disk, as a fork of the log does. It sorts first.
fn add_a_rival_share(world: &mut World, id: NodeId) {
    let mut name = world.node(id).disk.vault().shares().next_back().unwrap().name;
    name.id.digest = Digest::default();
    let (sharing, shares) = make_key(4, 6, &mut ChaCha20Rng::seed_from_u64(0)).unwrap();
    let label = Label(format!("secret-share-{}-rival", name.id.slot));
    let value = [&encode(&(name, &sharing))[..], &shares[id].to_bytes()[..]].concat();
    world.node_mut(id).disk.values.insert(label, value.into());
    assert_eq!(world.node(id).disk.vault().share(name.id.slot).unwrap().name, name);
}

/// Two levels are echoed, and lying witnesses ask for the shares. The planted shares fit neither level.
#[test]
fn k5_a_signature_share_is_checked_against_both_sharings_of_a_forked_slot() {
    for is_planted in [false, true] {
        let mut trial = Trial::signing(&WITNESSES);
        (0..STATIONS).for_each(|id| add_a_rival_share(&mut trial.world, id));
        trial.plant(&trial.everybody(), u64::MAX, move |actions| {
            for action in std::mem::take(actions) {
                let Action::Send { to, bytes, lane } = action else {
                    actions.push(action);
                    continue;
                };
                let mut message = Message::decode(&bytes).unwrap();
                if let Message::ToWitness(ToWitness::Signing(reply)) = &mut message
                    && let (Some((_, share)), true) = (&mut reply.share, is_planted)
                {
                    *share = decode(&[1; 32]).unwrap();
                }
                actions.push(Action::Send { to, bytes: message.encode(), lane });
                if let Message::ToWitness(ToWitness::Echo(echo)) = &mut message {
                    echo.proposal.level_mm -= 1;
                    actions.push(Action::Send { to: Vec::new(), bytes: message.encode(), lane });
                }
            }
        });
        let (epoch, world) = (trial.world.run_epochs(1).start, &trial.world);
        let is_found = world.breaches().iter().any(|it| it.promise == Promise::NeverGuessed);
        assert_eq!(is_found, is_planted);
        let leaked = Vec::from_iter(world.history.epochs[&epoch].assemblable.keys().copied());
        assert_eq!(leaked, Vec::from_iter(world.level_mm(epoch)), "what the liars could sign");
    }
}

#[test]
fn a_level_that_no_honest_gauge_read_is_found() {
    let mut trial = Trial::signing(&[]);
    let epoch = trial.world.run_epochs(1).start;
    let samples = &mut trial.world.history.epochs.get_mut(&epoch).unwrap().samples;
    samples.values_mut().for_each(|level_mm| *level_mm += 41);
    assert_eq!(trial.broken(), [Promise::InRange]);
}

#[test]
fn a_level_must_be_exact_with_two_honest_witnesses_and_within_the_tolerance_with_one() {
    for (lying, off_mm, is_found) in [(2, 41, true), (3, 41, false), (3, 541, true)] {
        let Trial { mut world, .. } = Trial::signing(&[&LIARS, &WITNESSES[..lying]].concat());
        let epoch = world.run_epochs(1).start;
        let samples = &mut world.history.epochs.get_mut(&epoch).unwrap().samples;
        samples.values_mut().for_each(|level_mm| *level_mm += off_mm);
        assert_eq!(world.breaches().iter().any(|it| it.promise == Promise::InRange), is_found);
    }
}

#[test]
fn a_second_reading_is_found_unless_two_witnesses_lie_and_too_many_stations_are_out() {
    for (lying, cut_off, is_found) in [(1, 3, true), (3, 0, true), (2, 3, false)] {
        let Trial { mut world, .. } = Trial::signing(&WITNESSES[4 - lying..]);
        // Both ways, since no honest witness need send a station anything in a liar's turn (A8).
        world.intercept(
            move |it| if it.to.min(it.from) < cut_off { Fate::DelayMs(100) } else { Fate::Pass },
        );
        let epoch = world.run_epochs(1).start;
        let (rival_mm, now_ms) = (world.level_mm(epoch).unwrap() + 1, world.now_ms());
        world.history.epochs.get_mut(&epoch).unwrap().assemblable.insert(rival_mm, now_ms);
        assert_eq!(world.breaches().iter().any(|it| it.promise == Promise::Unique), is_found);
    }
}

/// Thieves get the disk of each station that leaves.
#[test]
fn k1_k6_the_loot_shows_a_share_or_a_key_that_is_not_erased() {
    for kept in ["nothing", "secret-share", "secret-key"] {
        let mut trial = Trial::new(Plan::of(5, 1), &[]);
        let is_kept = move |label: &Label| label.0.starts_with(kept);
        trial.omit(
            &trial.everybody(),
            u64::MAX,
            move |it| matches!(it, Action::Erase(it) if is_kept(it)),
        );
        let world = &mut trial.world;
        assert!(world.run_until_signing());
        for outgoing in 0..5 {
            let incoming = world.add_node(Role::Station);
            assert!(world.swap(outgoing, incoming, SWAP_MS).is_some());
            assert!(world.run_until(SWAP_MS, |world| world.node(outgoing).has_left));
        }
        let expected = (kept != "nothing").then_some("5 shares of one sharing give the key");
        assert_eq!(world.history.loot.breach().as_deref(), expected, "{kept}");
    }
}

#[test]
fn the_loot_shows_a_ceremony_that_lowers_the_threshold() {
    let pooled = |threshold| {
        let (sharing, shares) =
            make_key(threshold, 30, &mut ChaCha20Rng::seed_from_u64(0)).unwrap();
        let mut loot = Loot::default();
        shares[..14].iter().for_each(|share| loot.take(&sharing, share));
        loot.breach()
    };
    assert_eq!(pooled(16), None);
    assert_eq!(pooled(15).unwrap(), "a sharing has threshold 15, not 16");
    assert_eq!(pooled(14).unwrap(), "14 shares of one sharing give the key");
}
