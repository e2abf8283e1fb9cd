//! One coordinator and 8 signers, of which 5 sign. Seats 0 to 2 answer first, and may lie.

use std::collections::BTreeSet;
use std::sync::Arc;

use basin_reading::{GroupKey, NodeKey, Signature};
use basin_threshold::rehearsal::make_key;
use basin_threshold::{Share, Sharing};
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;

use super::*;
use crate::fixture::{DELTA_MS, PERIOD_MS, attempt, rosters, station};
use crate::machine::Entropy;
use crate::machine::Now;
use crate::offence::Offence;

const COORDINATOR: NodeKey = NodeKey([9; 32]);
const TOPIC: Topic = Topic::Reading(7);
const STALL_MS: u64 = 1000;

fn subject(text: &str) -> Subject {
    Subject { topic: TOPIC, text: text.into() }
}

struct Reach {
    sharing: Sharing,
    shares: Vec<Share>,
    signers: Vec<Signer>,
    entropy: Entropy,
    memory: Memory,
    /// Its answers take a second.
    stalled: Option<u8>,
}

#[derive(Clone, Copy, PartialEq)]
enum Lie {
    None,
    Withhold,
    Corrupt,
    /// Hands its share in after 5Δ, when another attempt has won.
    Dawdle,
    /// Offers a commitment that is no pair of points.
    OffTheCurve,
}

#[derive(Default)]
struct Signing {
    took_ms: u64,
    attempts: usize,
    /// How many shares each seat was asked for.
    calls: [usize; 8],
    culprits: Vec<NodeKey>,
}

impl Reach {
    fn new() -> Self {
        Self::of(5, 8)
    }

    fn of(threshold: usize, stations: usize) -> Self {
        let mut rng = ChaCha20Rng::seed_from_u64(1);
        let (sharing, shares) = make_key(threshold, stations, &mut rng).unwrap();
        let signers = (0..stations).map(|_| Signer::default()).collect();
        let (memory, stalled) = Default::default();
        Self { sharing, shares, signers, entropy: Box::new(rng), memory, stalled }
    }

    fn answer(&mut self, seat: usize, text: &str, call: &Call) -> Result<Option<Reply>, Offence> {
        let (signer, share) = (&mut self.signers[seat], &self.shares[seat]);
        let Some(attempt) = &call.attempt else {
            return Ok(Some(signer.offer(
                COORDINATOR,
                (call.topic, call.sharing),
                share,
                &mut self.entropy,
            )));
        };
        signer.sign(
            COORDINATOR,
            &subject(text),
            (call.sharing, &self.sharing, share),
            attempt,
            &mut self.entropy,
        )
    }

    /// The sharings are in slots 0 and up, and the stations hold only the one in `held`. One liar
    /// spoils each attempt that has any.
    fn sign(&mut self, lie: Lie, sharings: u64, held: u64) -> Signing {
        let roster = Arc::clone(rosters(8, 4).newest());
        let holders =
            |slot| Holders { slot, roster: Arc::clone(&roster), sharing: self.sharing.clone() };
        let mut coordinator = Coordinator::new(
            subject("level"),
            (0..sharings).map(holders).collect(),
            0,
            &self.memory,
        );
        // Stations offer unasked on the newest sharing, before the coordinator begins.
        for seat in (0..8).filter(|_| held + 1 == sharings) {
            let invitation = Call { topic: TOPIC, sharing: held, attempt: None };
            let mut offer = self.answer(seat.into(), "", &invitation).unwrap().unwrap();
            if seat < 3 && lie == Lie::OffTheCurve {
                offer.commitment = crate::statement::decode(&[2; 64]).unwrap();
            }
            coordinator.receive(0, station(seat).key(), offer, &mut self.memory);
        }
        let (mut replies, mut signing) = (Vec::new(), Signing::default());
        let mut numbers = BTreeSet::new();
        for now_ms in 0..PERIOD_MS {
            let mut out = coordinator.wake(now_ms, &mut self.memory);
            for (_, seat, reply) in
                replies.extract_if(.., |it: &mut (u64, u8, Reply)| it.0 <= now_ms)
            {
                out.extend(coordinator.receive(
                    now_ms,
                    station(seat).key(),
                    reply,
                    &mut self.memory,
                ));
            }
            for coordinated in out {
                match coordinated {
                    Coordinated::Call(_, call) if call.sharing != held => {}
                    Coordinated::Call(to, call) => {
                        numbers.extend(call.attempt.as_ref().map(|it| it.number));
                        signing.attempts = numbers.len();
                        let first = call.attempt.as_ref().and_then(|it| it.signers().iter().next());
                        let seats: Vec<_> =
                            to.iter().filter_map(|key| roster.station_seat(key)).collect();
                        for &seat in &seats {
                            signing.calls[usize::from(seat)] += usize::from(first.is_some());
                            let spoils = seat < 3 && Some(seat) == first;
                            let text =
                                if spoils && lie == Lie::Corrupt { "another" } else { "level" };
                            let reply = self.answer(seat.into(), text, &call).unwrap().unwrap();
                            if !spoils || lie != Lie::Withhold {
                                let dawdles = spoils && lie == Lie::Dawdle;
                                let wait_ms = if dawdles { 5 * DELTA_MS } else { 50 };
                                let stalls = self.stalled == Some(seat);
                                let wait_ms = if stalls { STALL_MS } else { wait_ms };
                                replies.push((now_ms + wait_ms + u64::from(seat), seat, reply));
                            }
                        }
                    }
                    Coordinated::Signed(signature) => {
                        self.verify(&signature);
                        signing.took_ms = now_ms;
                    }
                    Coordinated::Culprits(culprits) => signing.culprits.extend(culprits),
                }
            }
        }
        assert!(coordinator.is_finished(), "nothing was signed");
        signing
    }

    fn verify(&self, signature: &Signature) {
        GroupKey::from_bytes(&self.sharing.group_key())
            .unwrap()
            .verify(b"level", signature)
            .unwrap();
    }
}

#[test]
fn s2_the_honest_sign_in_one_attempt() {
    assert_eq!(Reach::new().sign(Lie::None, 1, 0).attempts, 1);
}

#[test]
fn s2_each_liar_spoils_one_attempt_and_is_not_picked_the_next_time() {
    for lie in [Lie::Withhold, Lie::Corrupt, Lie::Dawdle] {
        let mut reach = Reach::new();
        let first = reach.sign(lie, 1, 0);
        assert!((4..=5).contains(&first.attempts), "{} attempts", first.attempts);
        assert!(first.culprits.iter().all(|key| (0..3).any(|seat| station(seat).key() == *key)));
        assert_eq!(first.culprits.is_empty(), lie != Lie::Corrupt);
        assert_eq!(reach.memory.strikes.len(), 3);
        assert_eq!(reach.sign(lie, 1, 0).attempts, 1);
    }
}

#[test]
fn s2_a_commitment_off_the_curve_bars_its_sender_and_spoils_no_attempt() {
    let signing = Reach::new().sign(Lie::OffTheCurve, 1, 0);
    assert_eq!(signing.attempts, 1);
    assert_eq!(signing.culprits, [0, 1, 2].map(|seat| station(seat).key()));
    assert_eq!(signing.took_ms / DELTA_MS, 0);
}

#[test]
fn s5_any_unerased_sharing_signs_and_the_one_that_did_is_tried_at_once_the_next_time() {
    let mut reach = Reach::new();
    reach.memory.last_signed_with = 3;
    // Slots 3, 0 and 2 come first.
    assert_eq!(reach.sign(Lie::None, 4, 1).took_ms / (3 * DELTA_MS), 3);
    assert_eq!(reach.sign(Lie::None, 4, 1).took_ms / (3 * DELTA_MS), 0);
}

#[test]
fn s3_a_nonce_signs_once_and_only_for_the_coordinator_and_sharing_that_it_was_offered_to() {
    let (mut reach, invitation) = (Reach::new(), Call { topic: TOPIC, sharing: 0, attempt: None });
    let mut offer = || reach.answer(0, "", &invitation).unwrap().unwrap().commitment;
    let attempt = attempt(0..5, offer());
    assert_eq!(offer().name(), attempt.nonce, "an offer stands until it is used");

    let share = (0, &reach.sharing, &reach.shares[0]);
    let stolen = reach.signers[0].sign(
        NodeKey([8; 32]),
        &subject("level"),
        share,
        &attempt,
        &mut reach.entropy,
    );
    assert_eq!(stolen, Ok(None));
    let request = Call { attempt: Some(attempt), ..invitation };
    assert_eq!(reach.answer(0, "level", &Call { sharing: 1, ..request.clone() }), Ok(None));
    assert!(reach.answer(0, "level", &request).unwrap().is_some());
    assert_eq!(reach.answer(0, "another", &request), Ok(None));
}

/// Seat 29 is honest, and is picked for every attempt. Each of 14 liars spoils one, and the last
/// has the 16 honest. So it goes for two readings, each on two sharings, within one epoch.
#[test]
fn s3_a_signers_allowance_outlasts_all_that_fourteen_liars_can_spoil_and_then_ends() {
    let mut reach = Reach::of(16, 30);
    let gives_a_share = |reach: &mut Reach, (epoch, sharing): (u64, u64), first_seat: u8| {
        let invitation = Call { topic: Topic::Reading(epoch), sharing, attempt: None };
        let offer = reach.answer(29, "", &invitation).unwrap().unwrap().commitment;
        let attempt = attempt([first_seat].into_iter().chain(15..30), offer);
        let subject = Subject { topic: invitation.topic, text: "level".into() };
        let share = (sharing, &reach.sharing, &reach.shares[29]);
        let signer = &mut reach.signers[29];
        signer.sign(COORDINATOR, &subject, share, &attempt, &mut reach.entropy).unwrap().is_some()
    };
    for signing in [(6, 0), (6, 1), (7, 0), (7, 1)] {
        for first_seat in 0..=14 {
            assert!(gives_a_share(&mut reach, signing, first_seat), "{signing:?}, {first_seat}");
        }
    }
    let further = (0..5).map(|_| gives_a_share(&mut reach, (7, 1), 14));
    assert_eq!(Vec::from_iter(further), [true, true, true, true, false]);
    reach.signers[29].renew(|_, _| true);
    assert!(gives_a_share(&mut reach, (7, 1), 14));
}

#[test]
fn s2_liars_with_better_records_than_the_honest_cannot_make_each_attempt_wait_long() {
    let mut reach = Reach::new();
    reach.memory.strikes = (3..8).map(|seat| (station(seat).key(), 200)).collect();
    // An invitation, and then four attempts, each a round trip and a short wait.
    assert!(reach.sign(Lie::Withhold, 1, 0).took_ms < 5 * (60 + DELTA_MS / 3));
}

/// Seats 0 to 2 have heavy strikes, and seat 7 stalls for a second in the first attempt.
fn sign_beside_suspects(lie: Lie) -> Signing {
    let mut reach = Reach { stalled: Some(7), ..Reach::new() };
    reach.memory.strikes = (0..3).map(|seat| (station(seat).key(), 16)).collect();
    reach.sign(lie, 1, 0)
}

#[test]
fn s2_suspects_who_spoil_cost_the_other_signers_no_call() {
    for lie in [Lie::Withhold, Lie::Corrupt] {
        let signing = sign_beside_suspects(lie);
        assert_eq!(signing.calls[3..], [1; 5]);
        assert_eq!(signing.took_ms, STALL_MS + 7);
        assert_eq!(signing.culprits.len(), if lie == Lie::Corrupt { 3 } else { 0 });
    }
}

#[test]
fn s2_a_suspect_that_answers_well_stands_in_for_a_stalled_radio_at_once() {
    let signing = sign_beside_suspects(Lie::None);
    assert_eq!(signing.calls, [1, 1, 1, 2, 2, 2, 2, 1]);
    assert!(signing.took_ms < 3 * 60 + DELTA_MS / 3, "{}", signing.took_ms);
}

/// The slowest timely epoch has an attempt for each liar, and no round trip to spare.
#[test]
fn s2_no_probe_takes_time_that_the_liars_attempts_may_need() {
    let probes = |began_ms, is_on_duty, now_ms| {
        let mut picker = Picker::new(16, DELTA_MS).with_deadline((began_ms, 5000), 14, is_on_duty);
        let (seats, record_of) = (((1..17).collect(), Seats::all(30)), |it| 16 * (it / 16));
        assert!(picker.suspects(now_ms, seats, record_of).is_empty(), "in the first attempt");
        picker.on_attempt(began_ms);
        picker.suspects(now_ms, seats, record_of) == Seats::from_iter([16])
    };
    let last_ms = 5000 - 16 * DELTA_MS;
    assert!(probes(2000, true, last_ms - 1) && !probes(2000, true, last_ms));
    assert!(!probes(last_ms + 2 * DELTA_MS, true, 4000));
    assert!(probes(2000, false, 4000) && probes(3950, true, 4200));
}

/// Each spoiler has a better record than the next, and so is always worth waiting for.
#[test]
fn s2_the_wait_for_a_better_record_makes_no_attempt_last_longer_than_delta() {
    let mut picker = Picker::new(5, DELTA_MS);
    let seats = ((2..8).collect(), (0..2).collect());
    picker.on_attempt(0);
    picker.on_attempt(1000);
    assert_eq!(picker.pick(1000 + DELTA_MS - 1, seats, |seat| seat), None);
    assert_eq!(picker.pick(1000 + DELTA_MS, seats, |seat| seat), Some((2..7).collect()));
}

#[test]
fn s7_the_first_attempt_takes_the_best_records_and_waits_only_a_moment_for_a_better_one() {
    let (seats, mut picker) = (((0..7).collect(), (7..8).collect()), Picker::new(5, DELTA_MS));
    assert_eq!(picker.pick(0, seats, |_| 0), Some((0..5).collect()));
    assert_eq!(picker.pick(0, seats, |seat| 7 - seat), None);
    assert_eq!(picker.pick(DELTA_MS / 3, seats, |seat| 7 - seat), Some((2..7).collect()));
}

/// Three stations are called. The first answers with a share, the second with the signature if there
/// is one, and the third not at all. A fourth offers no nonce.
fn records_if_signed_at(signed_ms: u64) -> [u8; 4] {
    let (mut debts, mut memory) = (Debts::default(), Memory::default());
    let stations = [0, 1, 2, 3].map(|seat| station(seat).key());
    debts.on_begin(0, DELTA_MS, stations.into());
    stations[..3].iter().for_each(|it| debts.on_offer(*it));
    for sharing in [0, 1] {
        debts.on_call(0, DELTA_MS, &stations[..3], sharing);
        debts.on_share(stations[0], sharing);
    }
    for now_ms in 0..PERIOD_MS {
        if now_ms == signed_ms {
            debts.on_signed(now_ms, &mut memory);
        }
        debts.on_signature_from(stations[1]);
        debts.wake(now_ms, &mut memory);
    }
    stations.map(|it| memory.record_of(&it))
}

#[test]
fn s7_a_late_share_is_one_strike_though_another_attempt_won_and_the_signature_is_an_answer() {
    assert_eq!(records_if_signed_at(2 * DELTA_MS - 1), [0, 0, 4, 0]);
}

#[test]
fn s7_a_share_that_has_been_owed_for_two_deltas_at_the_signature_is_a_strike() {
    assert_eq!(records_if_signed_at(2 * DELTA_MS), [0, 4, 4, 0]);
}

#[test]
fn s7_in_a_slow_signing_a_strike_weighs_more_and_staying_away_is_one() {
    assert_eq!(records_if_signed_at(4 * DELTA_MS + 1), [0, 16, 16, 16]);
}

#[test]
fn s7_only_winning_shares_erase_a_strike() {
    let [winner, other] = [0, 1].map(|seat| station(seat).key());
    let mut memory = Memory { strikes: [(winner, 4), (other, 4)].into(), ..Memory::default() };
    (0..4).for_each(|_| memory.reward(&[winner]));
    assert_eq!(memory.strikes, [(other, 4)].into());
}

/// The next commitment of a signer whose random source always gives the same, as a snapshot's does.
fn next_commitment(
    coordinator: NodeKey,
    subject: (Topic, u64),
    clocks_ms: (u64, u64),
) -> Commitment {
    let (mut reach, (unix_ms, monotonic_ms)) = (Reach::new(), clocks_ms);
    reach.signers[0].note_awake(Now { unix_ms, monotonic_ms }, 5000);
    reach.signers[0].offer(coordinator, subject, &reach.shares[0], &mut reach.entropy).commitment
}

#[test]
fn s3_a_copy_with_the_same_random_source_draws_other_nonces_for_other_purposes() {
    let (other, first) = (NodeKey([0xee; 32]), (Topic::Reading(1), 0));
    let commitments = [
        next_commitment(COORDINATOR, first, (1, 1)),
        next_commitment(other, first, (1, 1)),
        next_commitment(COORDINATOR, (Topic::Reading(2), 0), (1, 1)),
        next_commitment(COORDINATOR, (Topic::Reading(1), 1), (1, 1)),
        next_commitment(COORDINATOR, first, (2, 1)),
        next_commitment(COORDINATOR, first, (1, 2)),
    ];
    assert_eq!(commitments[0], next_commitment(COORDINATOR, first, (1, 1)));
    assert_eq!(std::collections::BTreeSet::from(commitments).len(), commitments.len());
}

/// Seats 0 to 2 withhold every share, and seats 6 and 7 are down. In period 6 all stations start anew.
/// Returns how many shares were called for in each period, up to the signature.
fn calls_in_an_outage(has_the_turn: impl Fn(u64) -> bool) -> Vec<usize> {
    let (mut reach, roster) = (Reach::new(), Arc::clone(rosters(8, 4).newest()));
    let holders = Holders { slot: 0, roster: Arc::clone(&roster), sharing: reach.sharing.clone() };
    let mut coordinator = Coordinator::new(subject("level"), vec![holders], 0, &reach.memory);
    let (mut calls, mut replies) = (vec![0; 9], Vec::new());
    for now_ms in (0..9 * PERIOD_MS).step_by(10) {
        let period = now_ms / PERIOD_MS;
        if now_ms == 6 * PERIOD_MS {
            reach.signers.fill_with(Signer::default);
        }
        coordinator.has_the_turn = has_the_turn(period);
        let mut out = coordinator.wake(now_ms, &mut reach.memory);
        for (from, reply) in std::mem::take(&mut replies) {
            out.extend(coordinator.receive(now_ms, from, reply, &mut reach.memory));
        }
        for coordinated in out {
            let Coordinated::Call(to, call) = coordinated else {
                return calls[..=period as usize].to_vec();
            };
            calls[period as usize] += usize::from(call.attempt.is_some());
            let spoiler = call.attempt.as_ref().and_then(|it| it.signers().iter().next());
            for key in to {
                let seat = roster.station_seat(&key).unwrap();
                if (seat < 6 || period >= 6) && (seat >= 3 || Some(seat) != spoiler) {
                    let reply = reach.answer(seat.into(), "level", &call).unwrap();
                    replies.extend(reply.map(|it| (key, it)));
                }
            }
        }
    }
    panic!("nothing was signed");
}

#[test]
fn s4_liars_spoil_a_long_signing_again_only_in_the_coordinators_turns() {
    let calls = calls_in_an_outage(|period| period % 3 == 0);
    assert_eq!([calls[1], calls[2], calls[4], calls[5]], [0; 4]);
    // Two attempts of five signers each, in which the three honest ones are not called.
    assert!((1..=4).contains(&calls[3]), "{calls:?}");
}

#[test]
fn s4_one_turn_ends_a_long_signing_though_every_offered_nonce_is_lost() {
    assert_eq!(calls_in_an_outage(|period| period % 3 == 0).len(), 7);
}
