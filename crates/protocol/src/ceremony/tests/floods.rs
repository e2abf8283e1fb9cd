//! Dealings that one honest station alone must pass on, over the slowest uplink and the longest hop.
//!
//! The liars have the first seats and vouch for everybody. So one honest voucher admits a dealing of
//! theirs, and it is then among those that are added up.

use super::*;

const STATIONS: usize = 30;
const LIARS: usize = Quorum::of(STATIONS).max_faulty();
/// The one station that is shown the liars' dealings in time to vouch for them.
const VOUCHER: usize = LIARS;
/// The station whose piece is [`spoiled`], and whose copy of everything leaves last.
const VICTIM: usize = STATIONS - 1;
const DELTA_MS: u64 = ROUND_MS / 2;

/// How an attempt went for the honest stations.
struct Outcome {
    results: Vec<Option<Result<Harvest, Failure>>>,
    is_any_astray: bool,
    /// The longest that any of the voucher's messages waited for its uplink.
    backlog_ms: u64,
    /// Whether one of them was left too little of its round, which calls for an objection.
    is_choked: bool,
}

#[derive(Default)]
struct Uplinks {
    /// For each station, since when its uplink has been busy, and with how many bytes.
    busy: BTreeMap<usize, (u64, usize)>,
    backlog_ms: u64,
    is_choked: bool,
}

impl Uplinks {
    fn carry_ms(&mut self, now_ms: u64, from: usize, message: &Message) -> u64 {
        let (since_ms, bytes) = self.busy.entry(from).or_default();
        if *since_ms + airtime_ms(*bytes) < now_ms {
            (*since_ms, *bytes) = (now_ms, 0);
        }
        *bytes += encode(message).len();
        let wait_ms = *since_ms + airtime_ms(*bytes) - now_ms;
        if from == VOUCHER {
            self.backlog_ms = self.backlog_ms.max(wait_ms);
            self.is_choked |= wait_ms + message.speech.hop_ms(DELTA_MS) > ROUND_MS;
        }
        wait_ms + DELTA_MS
    }

    fn outcome(self, mut ceremonies: Vec<Ceremony>) -> Outcome {
        let honest = &mut ceremonies[LIARS..];
        let is_any_astray = honest.iter().any(Ceremony::is_astray);
        let results = honest.iter_mut().map(Ceremony::take_result).collect();
        Outcome { results, is_any_astray, backlog_ms: self.backlog_ms, is_choked: self.is_choked }
    }
}

/// When a round of the dealings ends at a station that has only the honest ones.
fn round_end_ms(agenda: &Agenda, round: usize) -> u64 {
    let stoppage = agenda.format().stoppage(Phase::Dealings);
    let stopped_ms = stoppage.opening_ms + (STATIONS - LIARS) as u64 * stoppage.per_value_ms[0];
    agenda.session(Phase::Dealings).round_end_ms(round) + stopped_ms
}

/// The last moment at which a steady attempt's dealing is vouched for, and that at which its first round ends.
fn last_moments_ms() -> [u64; 2] {
    let agenda = agenda(STATIONS, Pace::Steady);
    let leeway_ms = agenda.format().stoppage(Phase::Dealings).leeway_ms();
    [agenda.session(Phase::Dealings).round_end_ms(1) + leeway_ms, round_end_ms(&agenda, 1)]
}

/// An attempt to deal an existing key anew, with that key's sharing and shares.
fn resharing(pace: Pace) -> (Agenda, Sharing, Vec<Share>) {
    let (threshold, rng) = (STATIONS - LIARS, &mut ChaCha20Rng::seed_from_u64(2));
    let (previous, shares) = make_key(threshold, STATIONS, rng).unwrap();
    (Agenda { sources: vec![previous.clone()], ..agenda(STATIONS, pace) }, previous, shares)
}

/// `shown(agenda, liar, station)` says when that liar's dealing comes, and whether it is spoiled.
fn flood(pace: Pace, shown: impl Fn(&Agenda, usize, usize) -> Option<(u64, bool)>) -> Outcome {
    let (agenda, previous, shares) = resharing(pace);
    let vouching = Appraisal { sound: (0..).take(STATIONS).collect(), ..Appraisal::default() };
    let mut uplinks = Uplinks::default();
    let ceremonies = conduct(&agenda, &[(&previous, &shares)], |now_ms, from, to, message| {
        if from >= LIARS {
            return Some(uplinks.carry_ms(now_ms, from, message));
        }
        match (message.phase, own_value(message, from, message.phase)) {
            (Phase::Dealings, Some(deal)) => {
                let (at_ms, is_spoiled) = shown(&agenda, from, to)?;
                let deal = if is_spoiled { spoiled(deal) } else { deal };
                message.speech = chain(&agenda, Phase::Dealings, deal, &[from]);
                return Some(at_ms - now_ms);
            }
            (Phase::Dealings, None) if matches!(message.speech, Speech::Chain(..)) => return None,
            (Phase::Appraisals, Some(_)) => {
                message.speech = chain(&agenda, Phase::Appraisals, encode(&vouching), &[from]);
            }
            _ => {}
        }
        Some(1)
    });
    uplinks.outcome(ceremonies)
}

#[test]
fn a_steady_attempt_has_time_to_pass_on_every_liars_dealing_and_to_hear_the_complaints() {
    let is_spoiled = |liar: usize| liar % 2 == 1;
    for at_ms in last_moments_ms() {
        let outcome =
            flood(Pace::Steady, |_, liar, to| (to == VOUCHER).then(|| (at_ms, is_spoiled(liar))));
        assert!(outcome.backlog_ms > 4 * ROUND_MS, "the voucher was not flooded");
        let cheats: Seats =
            (0..).take(LIARS).filter(|liar| is_spoiled(usize::from(*liar))).collect();
        let harvests = agreed(&outcome.results);
        assert!(harvests.iter().all(|it| it.share.is_some()));
        assert!(harvests[0].convicted.without(cheats).is_empty());
        assert!(!outcome.is_any_astray);
    }
}

#[test]
fn a_steady_attempt_has_time_to_pass_back_every_liars_rival_dealing() {
    for at_ms in last_moments_ms() {
        let outcome = flood(Pace::Steady, |_, _, to| match to {
            VOUCHER => Some((at_ms, false)),
            VICTIM => Some((at_ms + DELTA_MS, true)),
            _ => None,
        });
        assert!(agreed(&outcome.results).iter().all(|it| it.share.is_some()));
    }
}

/// Every honest station passes it the same dealings in the same order, and the bad one is the last.
#[test]
fn a_station_whose_downlink_is_shared_with_the_liars_still_complains_in_time() {
    /// What a dealing takes on cellular links, if all 29 peers want bulk credit.
    const COPY_MS: u64 = 220;
    let (agenda, previous, shares) = resharing(Pace::Steady);
    for at_ms in last_moments_ms() {
        let mut idle_ms = [0; STATIONS];
        let mut all = conduct(&agenda, &[(&previous, &shares)], |now_ms, from, to, message| {
            let is_dealing =
                message.phase == Phase::Dealings && matches!(message.speech, Speech::Chain(..));
            match own_value(message, from, Phase::Dealings) {
                Some(deal) if from < LIARS => {
                    let deal = if from == LIARS - 1 { spoiled(deal) } else { deal };
                    message.speech = chain(&agenda, Phase::Dealings, deal, &[from]);
                    (to != VICTIM).then_some(at_ms - now_ms)
                }
                _ if is_dealing && from < LIARS => None,
                _ if is_dealing && to == VICTIM => {
                    idle_ms[from] = idle_ms[from].max(now_ms) + COPY_MS;
                    Some(idle_ms[from] - now_ms)
                }
                _ => Some(HOP_MS),
            }
        });
        let results: Vec<_> = all[LIARS..].iter_mut().map(Ceremony::take_result).collect();
        assert!(agreed(&results).iter().all(|it| it.share.is_some()));
    }
}

/// Of two dealings, the voucher's last copies are late. Each dealer
/// then gets there first, just after the last round, with the same dealing or with a rival.
#[test]
fn a_dealer_cannot_hide_from_its_victim_that_a_certain_attempt_was_choked() {
    for is_rival in [false, true] {
        let outcome = flood(Pace::Certain, |agenda, liar, to| match to {
            VOUCHER if liar < 2 => Some((round_end_ms(agenda, 1), !is_rival && liar == 1)),
            _ if liar == 1 && to > VOUCHER => Some((round_end_ms(agenda, 2) + 2, true)),
            _ => None,
        });
        assert!(outcome.backlog_ms + DELTA_MS / 2 <= ROUND_MS, "the voucher would have objected");
        let has_share = matches!(outcome.results[VICTIM - LIARS], Some(Ok(_)));
        assert!(has_share || outcome.is_any_astray, "nobody objects; rival: {is_rival}");
        if !outcome.is_any_astray {
            agreed(&outcome.results);
        }
    }
}

/// With no guest there are as many rounds as the liars can sign for, and one. In the last of theirs,
/// they show two stations the appraisals that decide whether a dealing counts.
fn last_round_flood(held_back: usize) -> Outcome {
    let (agenda, previous, shares) = resharing(Pace::Certain);
    let vouching = Appraisal { sound: (0..).take(STATIONS).collect(), ..Appraisal::default() };
    let mut uplinks = Uplinks::default();
    let ceremonies = conduct(&agenda, &[(&previous, &shares)], |now_ms, from, to, message| {
        if from >= LIARS {
            return Some(uplinks.carry_ms(now_ms, from, message));
        }
        match (message.phase, own_value(message, from, message.phase)) {
            (Phase::Dealings, Some(_)) if from == 0 => {
                return (to == VOUCHER).then(|| round_end_ms(&agenda, 1) - now_ms);
            }
            (Phase::Appraisals, Some(_)) if from < held_back => {
                let signers: Vec<_> = (from..LIARS).chain(0..from).collect();
                message.speech = chain(&agenda, message.phase, encode(&vouching), &signers);
                let at_ms = agenda.session(Phase::Appraisals).round_end_ms(LIARS);
                return [VOUCHER, VOUCHER + 1].contains(&to).then(|| at_ms - now_ms);
            }
            (Phase::Appraisals, Some(_)) => {
                message.speech = chain(&agenda, message.phase, encode(&vouching), &[from]);
            }
            (_, None) if matches!(message.speech, Speech::Chain(..)) => return None,
            _ => {}
        }
        Some(1)
    });
    uplinks.outcome(ceremonies)
}

/// Copies that come when the attempt is over make nobody astray. So their sender must object.
#[test]
fn appraisals_revealed_in_the_last_round_of_a_certain_attempt_split_nobody_unnoticed() {
    let (fitting, too_many) = (last_round_flood(5), last_round_flood(8));
    assert!(!fitting.is_choked);
    agreed(&fitting.results);
    assert!(too_many.is_choked, "{} ms", too_many.backlog_ms);
}

#[test]
fn one_slow_dealing_does_not_cost_a_station_the_copies_of_those_that_liars_kept_from_it() {
    let (agenda, previous, shares) = resharing(Pace::Steady);
    let results = run(&agenda, &[(&previous, &shares)], |from, to, message| {
        let is_own = own_value(message, from, Phase::Dealings).is_some();
        match from {
            0..LIARS if to == VICTIM && message.phase == Phase::Dealings => None,
            VOUCHER if to == VICTIM && is_own => Some(2 * ROUND_MS),
            _ => Some(HOP_MS),
        }
    });
    assert!(agreed(&results[LIARS..]).iter().all(|it| it.share.is_some()));
}
