//! Whole attempts on a network of fixed delay, with members that cheat.

mod floods;

use std::collections::BTreeMap;

use basin_reading::Quorum;
use basin_threshold::rehearsal::make_key;
use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use rand_core::SeedableRng;
use zeroize::Zeroizing;

use super::*;
use crate::broadcast::Chain;

const ROUND_MS: u64 = 300;
const HOP_MS: u64 = 100;

fn identity(member: usize) -> Identity {
    Identity::from_seed(&Zeroizing::new([member as u8; 32]))
}

fn agenda(stations: usize, pace: Pace) -> Agenda {
    Agenda {
        purpose: [0; 32],
        stations: (0..stations).map(|member| identity(member).key()).collect(),
        guests: Vec::new(),
        barred: Seats::default(),
        sources: Vec::new(),
        turn: 0,
        pace,
        start_ms: 1000,
        round_ms: ROUND_MS,
        roll_call_ms: 1000 + ROUND_MS,
    }
}

/// Runs an attempt. `tamper(from, to, message)` may change each message, and says how long it
/// takes, or `None` to lose it.
fn run(
    agenda: &Agenda,
    shares: &[(&Sharing, &[Share])],
    mut tamper: impl FnMut(usize, usize, &mut Message) -> Option<u64>,
) -> Vec<Option<Result<Harvest, Failure>>> {
    let mut ceremonies = conduct(agenda, shares, |_, from, to, message| tamper(from, to, message));
    ceremonies.iter_mut().map(Ceremony::take_result).collect()
}

/// The same, where `tamper` is told the time first, and the members are left as they ended.
fn conduct(
    agenda: &Agenda,
    shares: &[(&Sharing, &[Share])],
    mut tamper: impl FnMut(u64, usize, usize, &mut Message) -> Option<u64>,
) -> Vec<Ceremony> {
    let members = agenda.members();
    let identities: Vec<_> = (0..members.len()).map(identity).collect();
    let join = |key| Ceremony::new(agenda.clone(), key, Zeal::Eager, vec![]).unwrap();
    let mut ceremonies: Vec<_> = members.iter().map(join).collect();
    let mut rng = ChaCha20Rng::seed_from_u64(1);
    let mut in_flight: BTreeMap<u64, Vec<(usize, usize, Message)>> = BTreeMap::new();
    while let Some(now_ms) = {
        let wakes = ceremonies.iter().filter_map(Ceremony::wake_at_ms);
        wakes.chain(in_flight.keys().next().copied()).min()
    } {
        for (from, to, message) in in_flight.remove(&now_ms).unwrap_or_default() {
            ceremonies[to].receive(&identities[to], now_ms, &members[from], message);
        }
        for (from, ceremony) in ceremonies.iter_mut().enumerate() {
            let share_of = &|of: &Sharing| shares.iter().find(|it| it.0 == of)?.1.get(from);
            let tools = &mut Tools { identity: &identities[from], share_of, rng: &mut rng };
            let sent = ceremony.poll(now_ms, tools);
            for (key, message) in sent.iter().flat_map(|(to, it)| to.iter().map(move |k| (k, it))) {
                let (to, mut message) = (agenda.member(key).unwrap().into(), message.clone());
                if let Some(delay_ms) = tamper(now_ms, from, to, &mut message) {
                    in_flight.entry(now_ms + delay_ms).or_default().push((from, to, message));
                }
            }
        }
    }
    ceremonies
}

/// The harvests of members who must all have succeeded, with one sharing.
fn agreed(results: &[Option<Result<Harvest, Failure>>]) -> Vec<&Harvest> {
    let harvests: Vec<_> =
        results.iter().map(|it| it.as_ref().unwrap().as_ref().unwrap()).collect();
    assert!(harvests.iter().all(|it| it.sharing == harvests[0].sharing));
    assert!(harvests.iter().all(|it| it.convicted == harvests[0].convicted));
    harvests
}

fn chain(agenda: &Agenda, phase: Phase, value: Value, signers: &[usize]) -> Speech {
    let signed = agenda.session(phase).signed_bytes(signers[0] as Seat, &value_digest(&value));
    let sign = |&member: &usize| (member as Seat, identity(member).sign(&signed));
    let signatures = signers.iter().map(sign).collect();
    Speech::Chain(Chain { signatures, value: value_digest(&value) }, Some(value))
}

/// The value that `from` is the origin of in this message, if it is of this phase.
fn own_value(message: &Message, from: usize, phase: Phase) -> Option<Value> {
    match &message.speech {
        _ if message.phase != phase => None,
        Speech::Direct(value) => Some(value.clone()),
        Speech::Chain(chain, value) if usize::from(chain.signatures[0].0) == from => value.clone(),
        _ => None,
    }
}

/// A dealing whose last ciphertext, that of the last seat, is rubbish.
fn spoiled(mut deal: Value) -> Value {
    *deal.last_mut().unwrap() ^= 1;
    deal
}

#[test]
fn thirty_stations_make_a_key_quickly_with_fourteen_absent() {
    let absent = Quorum::of(30).max_faulty();
    let lose = |from, _, _: &mut _| (from >= absent).then_some(HOP_MS);
    let results = run(&agenda(30, Pace::Quick), &[], lose);
    let harvests = agreed(&results[absent..]);
    assert!(harvests.iter().all(|it| it.share.is_some() && it.holders.len() == 16));
    assert_eq!((harvests[0].sharing.threshold(), harvests[0].sharing.holders()), (16, 30));
}

#[test]
fn no_key_is_made_by_less_than_a_quorum() {
    let three_of_seven =
        |pace| run(&agenda(7, pace), &[], |from, _, _| (from > 3).then_some(HOP_MS));
    assert!(three_of_seven(Pace::Quick)[4..].iter().all(Option::is_none), "they go on waiting");
    assert!(matches!(three_of_seven(Pace::Certain)[4], Some(Err(Failure::TooFewHolders))));
}

#[test]
fn a_bad_piece_spoils_a_quick_attempt_for_its_victim() {
    let results = run(&agenda(5, Pace::Quick), &[], |from, _, message| {
        if let Some(deal) = own_value(message, from, Phase::Dealings).filter(|_| from == 0) {
            message.speech = Speech::Direct(spoiled(deal));
        }
        Some(HOP_MS)
    });
    assert!(matches!(results[4], Some(Err(Failure::BadPiece))));
    assert!(agreed(&results[1..4])[0].holders.contains(4), "so the others must not go on");
}

#[test]
fn fourteen_bad_dealers_are_convicted_and_the_key_is_made() {
    let (agenda, liars) = (agenda(30, Pace::Certain), Quorum::of(30).max_faulty());
    let results = run(&agenda, &[], |from, _, message| {
        match own_value(message, from, Phase::Dealings).filter(|_| from < liars) {
            Some(deal) => message.speech = chain(&agenda, Phase::Dealings, spoiled(deal), &[from]),
            None if from < liars && message.phase == Phase::Dealings => return None,
            None => {}
        }
        Some(HOP_MS)
    });
    let harvests = agreed(&results[liars..]);
    assert_eq!(harvests[0].convicted, Seats::all(liars));
    assert!(harvests.iter().all(|it| it.share.is_some()));
}

/// Stations 0 to 2 lie, and vouch for station 0 whatever it has done. It sends its dealing to
/// some honest stations, and one with a bad piece for station 6 to others, each after its delay.
fn dealt_two_ways(pace: Pace, sound_ms: [Option<u64>; 4], spoiled_ms: [Option<u64>; 4]) -> Sharing {
    const LIARS: usize = 3;
    let agenda = agenda(7, pace);
    let vouching = encode(&Appraisal { sound: (0..7).collect(), convicted: (3..7).collect() });
    let results = run(&agenda, &[], |from, to, message| {
        let own = own_value(message, from, message.phase);
        match (message.phase, own, to.checked_sub(LIARS)) {
            (Phase::Dealings, Some(deal), Some(rank)) if from == 0 => {
                if spoiled_ms[rank].is_some() {
                    message.speech = chain(&agenda, Phase::Dealings, spoiled(deal), &[0, 1, 2]);
                }
                return spoiled_ms[rank].or(sound_ms[rank]);
            }
            (Phase::Dealings, None, _) if from < LIARS => return None,
            (Phase::Appraisals, Some(_), _) if from < LIARS => {
                message.speech = chain(&agenda, Phase::Appraisals, vouching.clone(), &[from]);
            }
            _ => {}
        }
        Some(HOP_MS)
    });
    let harvests = agreed(&results[LIARS..]);
    assert!(harvests[0].convicted.without(Seats::all(1)).is_empty());
    harvests[0].sharing.clone()
}

/// The last moment of each round of the dealings and complaints, and the first of the next.
fn moments_ms(pace: Pace) -> impl Iterator<Item = Option<u64>> + Clone {
    let stoppage = agenda(7, pace).format().stoppage(Phase::Dealings);
    let stopped_ms = stoppage.opening_ms + 6 * stoppage.per_value_ms[0];
    let ends_ms = (1..=5).map(move |rounds| rounds * ROUND_MS + stopped_ms);
    ends_ms.flat_map(|end_ms| [end_ms - 2, end_ms + 2]).chain([HOP_MS]).map(Some).chain([None])
}

#[test]
fn two_dealings_shown_to_two_stations_at_any_two_moments_split_nobody() {
    for pace in [Pace::Certain, Pace::Steady] {
        for (sound_ms, spoiled_ms) in
            moments_ms(pace).flat_map(|first| moments_ms(pace).map(move |second| (first, second)))
        {
            dealt_two_ways(pace, [sound_ms, None, None, None], [None, None, None, spoiled_ms]);
            dealt_two_ways(pace, [sound_ms, None, None, None], [None, spoiled_ms, None, None]);
        }
    }
}

#[test]
fn a_dealing_counts_if_one_honest_station_had_it_promptly_and_nobody_has_a_rival() {
    let dealt = |sound_ms, spoiled_ms| {
        dealt_two_ways(Pace::Certain, [sound_ms, None, None, None], [None, spoiled_ms, None, None])
    };
    let (prompt_ms, left_out) = (Some(2 * ROUND_MS - 2), dealt(None, None));
    assert_ne!(dealt(prompt_ms, None), left_out);
    assert_eq!(dealt(Some(2 * ROUND_MS + 2), None), left_out, "too late to be vouched for");
    assert_eq!(dealt(prompt_ms, Some(3 * ROUND_MS - 2)), left_out, "the rival is passed back");
    assert_eq!(
        dealt(None, prompt_ms),
        left_out,
        "station 6 is passed its bad piece, and complains"
    );
}

/// Station 0's dealing has three vouchers, and the fourth shows itself to station 6 alone.
#[test]
fn a_deciding_appraisal_shown_to_one_station_in_the_liars_last_round_splits_nobody() {
    const LIARS: usize = 3;
    let agenda = agenda(7, Pace::Certain);
    let vouching = encode(&Appraisal { sound: (0..7).collect(), ..Appraisal::default() });
    let shown_after = |delay_ms: u64| {
        let results = run(&agenda, &[], |from, to, message| {
            match (message.phase, own_value(message, from, message.phase)) {
                (Phase::Dealings, Some(_)) if from == 0 => {
                    return (to == LIARS).then_some(2 * ROUND_MS - 2);
                }
                (Phase::Appraisals, Some(_)) if from == 0 => {
                    message.speech = chain(&agenda, message.phase, vouching.clone(), &[0, 1, 2]);
                    return (to == 6).then_some(delay_ms);
                }
                (Phase::Appraisals, Some(_)) if from < LIARS => {
                    message.speech = chain(&agenda, message.phase, vouching.clone(), &[from]);
                }
                _ => {}
            }
            Some(HOP_MS)
        });
        agreed(&results[LIARS..])[0].sharing.clone()
    };
    let last_ms = (1 + LIARS as u64) * ROUND_MS;
    assert_ne!(shown_after(last_ms - 2), shown_after(last_ms + 2), "it decides");
}

#[test]
fn a_lying_guest_is_not_the_voucher_that_the_liars_lack() {
    const LIARS: usize = 3;
    let (previous, shares) = make_key(4, 7, &mut ChaCha20Rng::seed_from_u64(2)).unwrap();
    let guests = vec![Guest { seat: 0, key: identity(7).key(), errand: Errand::Receive }];
    let agenda = Agenda { guests, sources: vec![previous.clone()], ..agenda(7, Pace::Certain) };
    let slander = encode(&Appraisal { convicted: (3..7).collect(), ..Appraisal::default() });
    let results = run(&agenda, &[(&previous, &shares)], |from, _, message| {
        if message.phase == Phase::Appraisals && (from < LIARS || from == 7) {
            message.speech = chain(&agenda, Phase::Appraisals, slander.clone(), &[from]);
        }
        Some(HOP_MS)
    });
    assert!(agreed(&results[LIARS..7])[0].convicted.is_empty());
}

/// Station 0 deals station 6 a bad piece, whose complaint takes so long.
fn complained_of(delay_ms: u64) -> Vec<Option<Result<Harvest, Failure>>> {
    let agenda = agenda(7, Pace::Certain);
    run(&agenda, &[], |from, _, message| {
        if let Some(deal) = own_value(message, from, Phase::Dealings).filter(|_| from == 0) {
            message.speech = chain(&agenda, Phase::Dealings, spoiled(deal), &[from]);
        }
        Some(if message.phase == Phase::Complaints { delay_ms } else { HOP_MS })
    })
}

#[test]
fn a_complaint_has_two_rounds_and_a_later_one_still_disputes_the_result() {
    let in_time = complained_of(2 * ROUND_MS - 2);
    assert!(agreed(&in_time[1..]).iter().all(|it| it.convicted == Seats::all(1) && !it.disputed));
    let late = complained_of(3 * ROUND_MS);
    assert!(matches!(late[6], Some(Err(Failure::BadPiece))));
    assert!(agreed(&late[1..6]).iter().all(|it| it.disputed));
}

#[test]
fn a_member_that_is_passed_a_dealing_during_the_appraisals_still_gets_its_share() {
    let results = run(&agenda(7, Pace::Steady), &[], |_, to, message| {
        let is_slow = matches!((message.phase, &message.speech), (Phase::Dealings, Speech::Chain(chain, _))
            if to == 6 && chain.signatures[0].0 == 0);
        Some(if is_slow { 9 * ROUND_MS } else { HOP_MS })
    });
    assert!(agreed(&results)[6].share.is_some());
}

/// A point of order 2 in two commitments cancels out in every piece, so that nobody can complain.
#[test]
fn a_dealing_with_a_part_of_small_order_is_left_out() {
    const COMMITMENTS_AT: usize = size_of::<Digest>() + 1;
    let agenda = agenda(7, Pace::Certain);
    let twisted = |mut deal: Value| {
        for bytes in deal[COMMITMENTS_AT..].chunks_exact_mut(32).skip(1).take(2) {
            let point = CompressedEdwardsY::from_slice(bytes).unwrap().decompress().unwrap();
            bytes.copy_from_slice((point + EIGHT_TORSION[4]).compress().as_bytes());
        }
        chain(&agenda, Phase::Dealings, deal, &[0])
    };
    let [withheld, with_torsion] = [false, true].map(|is_sent| {
        run(&agenda, &[], |from, _, message| {
            if from == 0 && message.phase == Phase::Dealings {
                let deal = own_value(message, from, Phase::Dealings).filter(|_| is_sent)?;
                message.speech = twisted(deal);
            }
            Some(HOP_MS)
        })
    });
    let harvest = agreed(&with_torsion[1..])[0];
    assert!(harvest.convicted.is_empty() && harvest.sharing == agreed(&withheld[1..])[0].sharing);
}

#[test]
fn an_honest_run_passes_nothing_on() {
    let mut chains = 0;
    run(&agenda(7, Pace::Certain), &[], |_, _, message| {
        chains += usize::from(matches!(message.speech, Speech::Chain(..)));
        Some(HOP_MS)
    });
    assert_eq!(
        chains,
        3 * 7 * 6,
        "a key, a dealing and an appraisal from each member to each other"
    );
}

#[test]
fn a_member_is_passed_what_liars_kept_from_it_but_not_what_it_is_behind_with() {
    let (previous, shares) = make_key(4, 7, &mut ChaCha20Rng::seed_from_u64(2)).unwrap();
    let agenda = Agenda { sources: vec![previous.clone()], ..agenda(7, Pace::Certain) };
    let relays_if_late = |origins: usize| {
        let mut relays = 0;
        let results = run(&agenda, &[(&previous, &shares)], |from, to, message| {
            let is_own = own_value(message, from, message.phase).is_some();
            relays += usize::from(!is_own && matches!(message.speech, Speech::Chain(..)));
            Some(if is_own && from < origins && to == 6 { ROUND_MS + HOP_MS } else { HOP_MS })
        });
        agreed(&results);
        relays
    };
    let liars = Quorum::of(7).max_faulty();
    assert_eq!([relays_if_late(liars), relays_if_late(liars + 1)], [3 * liars * 5, 0]);
}

#[test]
fn a_swap_keeps_the_key_and_gives_the_seat_to_the_incoming_station() {
    let (previous, shares) = make_key(4, 7, &mut ChaCha20Rng::seed_from_u64(2)).unwrap();
    for pace in [Pace::Quick, Pace::Certain] {
        let guests = vec![Guest { seat: 2, key: identity(7).key(), errand: Errand::Receive }];
        let agenda = Agenda { guests, sources: vec![previous.clone()], ..agenda(7, pace) };
        // Three stations have lost their shares, so the outgoing one's dealing is needed.
        let results = run(&agenda, &[(&previous, &shares[..4])], |_, _, _| Some(HOP_MS));
        let harvests = agreed(&results);
        let seats: Vec<_> =
            harvests.iter().map(|it| it.share.as_ref().map(Share::holder)).collect();
        assert_eq!(seats, [Some(0), Some(1), None, Some(3), Some(4), Some(5), Some(6), Some(2)]);
        assert_eq!(harvests[0].sharing.group_key(), previous.group_key());
        assert_ne!(harvests[0].sharing, previous);
    }
}

#[test]
fn an_older_source_has_its_turn_only_if_somebody_holds_it_and_lacks_the_newer() {
    // Under keys of their own, so that a result shows which was dealt.
    let [new, old] = [4, 5].map(|seed| make_key(4, 7, &mut ChaCha20Rng::seed_from_u64(seed)));
    let ((new, new_shares), (old, old_shares)) = (new.unwrap(), old.unwrap());
    let deals_old = |new_holders: usize, old_holders: usize| {
        [0, 1].map(|turn| {
            let sources = vec![new.clone(), old.clone()];
            let shares = [(&new, &new_shares[..new_holders]), (&old, &old_shares[..old_holders])];
            let agenda = Agenda { sources, turn, ..agenda(7, Pace::Quick) };
            agreed(&run(&agenda, &shares, |_, _, _| Some(HOP_MS)))[0].sharing.group_key()
                == old.group_key()
        })
    };
    assert_eq!(deals_old(6, 6), [false, false], "a lost disk");
    assert_eq!(deals_old(6, 7), [false, true], "some of the six may be lying");
    assert_eq!(deals_old(3, 7), [true, true]);
    assert_eq!(deals_old(7, 3), [false, false]);
}

#[test]
fn a_barred_station_gets_a_share_but_does_not_deal() {
    let agenda = Agenda { barred: Seats::all(1), ..agenda(5, Pace::Quick) };
    let results = run(&agenda, &[], |from, _, message| {
        assert!(from != 0 || message.phase != Phase::Dealings);
        Some(HOP_MS)
    });
    assert!(agreed(&results)[0].share.is_some());
}

#[test]
fn the_largest_reach_fits_the_bounds_on_values() {
    let stations = crate::Charter::MAX_STATIONS;
    let (agenda, rng) = (agenda(stations, Pace::Certain), &mut ChaCha20Rng::seed_from_u64(3));
    let terms = agenda.terms();
    let keys: Vec<_> =
        (0..).take(stations).map(|it| DecryptionKey::draw(&terms, it, rng).0).collect();
    let recipients: Vec<_> = keys.iter().map(DecryptionKey::recipient).collect();
    let dealing = Dealing::new(&terms, 0, None, &recipients, rng);
    let complaint = dealing.check(&terms, 0).unwrap().complain(&keys[0], rng);
    let complaints: Complaints = (0..).take(stations).map(|it| (it, complaint)).collect();
    let deal = Deal { roll: [0; 32], dealing };
    assert!(encode(&deal).len() <= Phase::Dealings.max_value_bytes(stations));
    let members = (0..).take(stations + 5).collect();
    let appraisal = Appraisal { sound: members, ..Appraisal::default() };
    assert!(encode(&appraisal).len() <= Phase::Appraisals.max_value_bytes(stations));
    assert!(encode(&complaints).len() <= Phase::Complaints.max_value_bytes(stations));
}
