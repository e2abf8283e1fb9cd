//! Tries to get a successor elected that only some honest stations know of.
//!
//! The gang confirms new shares to as few stations as can nominate them with its help, and
//! nominates to as few honest tellers as can second them with its own. So it alone holds the
//! seconded nomination. It buries that, or shows it to a few in the last moment of a relay round,
//! or just after. Whatever election or permit it can then put together, it keeps for a later epoch.

use std::collections::BTreeMap;

use basin_protocol::election::{self, Calendar, Relay};
use basin_protocol::keeper::{self, generation_digest, tenure};
use basin_protocol::motion::{Motion, PermitProof, Resolution};
use basin_protocol::seats::{Seat, Seats, seat_of};
use basin_protocol::statement::{Digest, Statement, digest};
use basin_protocol::tally::Endorsements;
use basin_protocol::wire::Message;
use basin_reading::{NodeKey, Signature};
use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};

use super::{Letter, Plot, Trick};

/// What becomes of a hidden nomination.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Finale {
    Buried,
    /// Shown in the last round for which the gang has signatures: the rest hear of it in the next.
    LastRound,
    AnyRound,
    /// Shown on both sides of the end of that last round.
    OnTheEdge,
}

/// A nominated successor, and the honest signatures that the gang has seen for it.
struct Candidate {
    nominated: Resolution,
    digest: Digest,
    seconds: BTreeMap<Seat, Signature>,
    decides: BTreeMap<Seat, Signature>,
    stamps: BTreeMap<Seat, Signature>,
}

#[derive(Default)]
pub struct RigPoll {
    /// Of the last few polls.
    candidates: Vec<Candidate>,
    /// In the open epoch.
    has_relayed: bool,
    has_reminded: bool,
}

impl RigPoll {
    const MAX_CANDIDATES: usize = 16;

    fn take_second(&mut self, teller: Seat, nominated: &Resolution, signature: Signature) {
        let digest = digest("nomination", &nominated.motion);
        if self.candidates.iter().all(|it| it.digest != digest) {
            self.candidates.truncate(Self::MAX_CANDIDATES);
            let (nominated, [seconds, decides, stamps]) = (nominated.clone(), Default::default());
            self.candidates.insert(0, Candidate { nominated, digest, seconds, decides, stamps });
        }
        for candidate in self.candidates.iter_mut().filter(|it| it.digest == digest) {
            candidate.seconds.insert(teller, signature);
        }
    }

    /// Shows the open poll's best nomination to a few honest stations.
    fn relay(&mut self, plot: &mut Plot) -> Option<()> {
        let open = self.candidates.iter().filter(|it| it.nominated.motion.epoch == plot.epoch());
        let best = open.min_by_key(|it| it.digest).filter(|_| !self.has_relayed)?;
        let (finale, liars) = (finale(plot), plot.liars().len());
        let round = match finale {
            Finale::AnyRound => plot.dice("relay round").gen_range(1..=liars),
            _ => liars,
        };
        let end_ms = Calendar::of(&plot.charter).round_end_ms(plot.epoch(), round);
        plot.has_come(end_ms - lead_ms(plot)).then_some(())?;
        self.has_relayed = true;
        let (seconds, nominated) = (best.seconds(plot)?, Some(best.nominated.clone()));
        let mut chain = plot.all_sign(Statement::Relayed(best.digest));
        chain.0.truncate(round);
        let (epoch, motion) = (plot.epoch(), best.digest);
        let relay = Relay { epoch, motion, seconds, chain, nominated };
        let relay = Message::from(election::Message::Relay(relay));
        let (few, attack) = match finale {
            Finale::Buried => (Seats::default(), "nominations_buried"),
            Finale::LastRound => (dupes(plot, "last"), "nominations_revealed_last"),
            Finale::AnyRound | Finale::OnTheEdge => {
                (some_honest(plot, "one", 1), "nominations_revealed")
            }
        };
        plot.post(Letter::urgent(plot.keys(few), relay.clone()));
        if finale == Finale::OnTheEdge {
            let late = plot.keys(plot.honest().without(few));
            plot.post_at(end_ms + 1, Letter::urgent(late, relay));
        }
        plot.count(attack);
        Some(())
    }

    /// Shows one honest station an earlier poll's permit or election, too late for it to tell the
    /// others before the tick.
    fn remind(&mut self, plot: &mut Plot) -> Option<()> {
        let now = plot.epoch();
        let is_old = |it: &&Candidate| it.nominated.motion.epoch < now;
        self.candidates.iter().find(is_old).filter(|_| !self.has_reminded)?;
        let deadline_ms = plot.charter.schedule.deadline_ms(plot.epoch());
        plot.has_come(deadline_ms - lead_ms(plot)).then_some(())?;
        self.has_reminded = true;
        plot.dice("old election").gen_ratio(1, 3).then_some(())?;
        let mut oldest_first = self.candidates.iter().rev().filter(is_old);
        let (candidate, election) = oldest_first.find_map(|it| Some((it, it.election(plot)?)))?;
        let (message, attack) = match candidate.stamps(plot) {
            Some(stamps) => (
                Message::Permit(PermitProof { resolution: election, stamps }),
                "old_permits_revealed",
            ),
            None => (election::Message::Elected(election).into(), "old_elections_revealed"),
        };
        plot.post(Letter::urgent(plot.keys(some_honest(plot, "old", 1)), message));
        plot.count(attack);
        Some(())
    }
}

impl Candidate {
    fn election(&self, plot: &Plot) -> Option<Resolution> {
        let (motion, roster) = (self.nominated.motion.clone(), plot.roster());
        let voters = (&roster.stations[..], roster.quorum().honest_alone());
        let decides = plot.complete(&self.decides, voters, Statement::Decide(&motion))?;
        Some(Resolution { motion, decides })
    }

    fn seconds(&self, plot: &Plot) -> Option<Endorsements> {
        let motion = &self.nominated.motion;
        plot.complete(&self.seconds, motion.stampers(&plot.roster()), Statement::Second(motion))
    }

    fn stamps(&self, plot: &Plot) -> Option<Endorsements> {
        let motion = &self.nominated.motion;
        plot.complete(&self.stamps, motion.stampers(&plot.roster()), Statement::Stamp(motion))
    }
}

impl Trick for RigPoll {
    fn open(&mut self, plot: &mut Plot) {
        (self.has_relayed, self.has_reminded) = (false, false);
        self.candidates.retain(|it| it.nominated.motion.generation == plot.roster().generation);
    }

    fn hear(&mut self, plot: &mut Plot, from: NodeKey, message: &Message) -> bool {
        let roster = plot.roster();
        let teller = |motion: &Motion| seat_of(motion.stampers(&roster).0, &from);
        match message {
            Message::Election(step) => match &**step {
                election::Message::Second { nominated, signature } => {
                    let teller = teller(&nominated.motion);
                    teller.into_iter().for_each(|it| self.take_second(it, nominated, *signature));
                }
                election::Message::Decide { epoch, signature } => {
                    for it in &mut self.candidates {
                        let decide = Statement::Decide(&it.nominated.motion);
                        let fits = it.nominated.motion.epoch == *epoch
                            && decide.is_signed_by(roster.reach, &from, signature);
                        it.decides.extend(plot.seat_of(&from).zip(fits.then_some(*signature)));
                    }
                }
                _ => {}
            },
            Message::Stamp { motion, signature, .. } => {
                for it in self.candidates.iter_mut().filter(|it| it.nominated.motion == *motion) {
                    it.stamps.extend(teller(motion).zip(Some(*signature)));
                }
            }
            _ => {}
        }
        true
    }

    fn say(&mut self, plot: &mut Plot, mut letter: Letter) -> Option<Letter> {
        let attack = match &mut letter.message {
            Message::Keeper(keeper::Message::Confirm(confirmed))
                if *confirmed != tenure(&generation_digest(&plot.newest_roster())) =>
            {
                let dupes = plot.keys(dupes(plot, "confirmed to"));
                return Some(narrow(plot, "confirmations_narrowed", letter, &dupes));
            }
            Message::Election(step) => match &mut **step {
                election::Message::Nominate { motion, .. } => {
                    let tellers = favoured_tellers(plot, motion);
                    return Some(narrow(plot, "nominations_narrowed", letter, &tellers));
                }
                // Each honest station then spends its uplink on sending the whole gang a copy.
                election::Message::Holds { motion, .. } => {
                    motion[0] ^= 1;
                    plot.count("false_holds");
                    return Some(letter);
                }
                election::Message::Second { .. } => "seconds_hidden",
                election::Message::Relay(_) => "relays_withheld",
                election::Message::Decide { .. } => "poll_decides_hidden",
                election::Message::Elected(_) => "elections_hidden",
                election::Message::Cleared(_) => "clearances_withheld",
            },
            Message::Decide { motion, .. }
            | Message::Stamp { motion, .. }
            | Message::Permit(PermitProof { resolution: Resolution { motion, .. }, .. })
                if motion.successor().is_some() =>
            {
                "successors_hidden"
            }
            Message::Welcome(welcome) => {
                welcome.pending = None;
                return Some(letter);
            }
            _ => return Some(letter),
        };
        // With no teller it can only hold a successor up, so it as often hurries one past stragglers.
        let roster = plot.roster();
        let has_teller =
            roster.witnesses.is_empty() || !plot.gang.seats(&roster.witnesses).is_empty();
        let hides = has_teller || plot.dice("hides").gen_bool(0.5);
        Some(if hides { plot.keep_in_gang(attack, letter) } else { letter })
    }

    fn act(&mut self, plot: &mut Plot) {
        if plot.rank() == Some(0) {
            self.relay(plot);
            self.remind(plot);
        }
    }
}

fn finale(plot: &Plot) -> Finale {
    let all = [Finale::Buried, Finale::LastRound, Finale::AnyRound, Finale::OnTheEdge];
    all[plot.dice("poll finale").gen_range(0..all.len())]
}

/// How long a nomination takes to arrive. Before the key there are no reports to go by.
fn lead_ms(plot: &Plot) -> u64 {
    if plot.dossier().reports.is_empty() { plot.charter.delta_ms * 3 / 4 } else { plot.hop_ms() }
}

fn some_honest(plot: &Plot, purpose: &str, count: usize) -> Seats {
    plot.honest().iter().choose_multiple(&mut plot.dice(purpose), count).into_iter().collect()
}

/// As few honest stations as make a quorum with the gang.
fn dupes(plot: &Plot, purpose: &str) -> Seats {
    let needed = plot.roster().quorum().honest_alone();
    some_honest(plot, purpose, needed.saturating_sub(plot.liars().len()))
}

/// As few honest tellers as make a quorum with the gang's.
fn favoured_tellers(plot: &Plot, motion: &Motion) -> Vec<NodeKey> {
    let roster = plot.roster();
    let (tellers, needed) = motion.stampers(&roster);
    let lying = plot.gang.seats(tellers);
    let mut honest = Seats::all(tellers.len()).without(lying).keys(tellers);
    honest.shuffle(&mut plot.dice("tellers"));
    honest.truncate(needed.saturating_sub(lying.len()));
    honest
}

/// What is left of a letter when only the gang and the `favoured` may have it.
fn narrow(plot: &mut Plot, attack: &'static str, letter: Letter, favoured: &[NodeKey]) -> Letter {
    let (chosen, rest) = letter.to.iter().partition(|key| favoured.contains(key));
    plot.post(Letter { to: chosen, ..letter.clone() });
    plot.keep_in_gang(attack, Letter { to: rest, ..letter })
}
