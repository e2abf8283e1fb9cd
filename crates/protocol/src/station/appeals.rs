//! Without witnesses: agreeing whether a past epoch is to be signed or missed.
//!
//! A bad network can leave half the stations with a waiver and half with shares given. Neither half
//! may simply yield, since a silent station may have completed the other's quorum. So this is
//! Tendermint without a leader, on a window of epochs at a time. Round 0 takes the waivers, as soon
//! as they are given. Then every epoch is a round, for whatever is still unsettled.
//!
//! 1. *Vote*, once a round: as the strongest precedent held says; without any, to sign if the
//!    station holds the permit, and to miss if it has waived. A quorum of votes is a *precedent*.
//! 2. Save a quorum of votes, and *lock* on it unless the station has voted in a later round.
//!    A quorum of locks is a *final* precedent. Only that makes the epoch missed.
//! 3. A vote to miss is a waiver: the station gives no more shares, until a final one says to sign.
//!
//! **With one liar, on any network,** two quorums share an honest station. So a round has at most
//! one verdict. After a quorum has locked, the first later precedent to differ would need the vote
//! of one that had locked, and so an earlier one that differs. There is none, and all final ones
//! agree. A signature needs a final precedent to sign, or else a quorum that gave shares before any
//! waiver. Each of those has saved the permit, so the first precedent to miss cannot form.
//!
//! **With all the liars, on a timely network,** the first precedent to miss needs a waiver from a
//! station that is not out. That takes a [trial](super::trials), after which all of them waive, and
//! hold the precedent of round 0 before any takes a permit. So none of them votes to sign.
//!
//! **After healing,** liars could keep the votes apart by showing a few stations a hidden precedent
//! at the last moment. So a round starts with Dolev-Strong on the strongest, and then all vote
//! alike. A station that says `missed` keeps its final precedent to show, and seconds votes to miss.

use std::collections::BTreeMap;

use basin_reading::{Epoch, NodeKey, Roster, Signature};
use serde::{Deserialize, Serialize};

use super::trials::{countersign, covered, signed_by_enough};
use crate::context::Cx;
use crate::follower::{Follower, load};
use crate::machine::Label;
use crate::offence::Offence;
use crate::seats::{Seat, Seats, keys_of, seat_of};
use crate::statement::{Statement, digest};
use crate::tally::Endorsements;
use crate::wire::{Citation, Mask, Message, Pledge, Precedent, Stance, Verdict, Window};
use crate::{Action, Lane, Setup};

/// What is saved about one window.
#[derive(Default, Serialize, Deserialize)]
struct File {
    /// The last round in which this station voted, and the epochs that it has voted on after round 0.
    voted: Epoch,
    appealed: Mask,
    /// Each with the epochs for which it is the strongest.
    precedents: Vec<(Mask, Precedent)>,
}

/// Of two verdicts in one round, which take two liars, any order will do. But a final precedent to
/// miss may have been acted on, so it beats all.
fn strength(stance: &Stance) -> (Epoch, bool) {
    match stance.locks {
        false => (stance.round, stance.verdict == Verdict::Sign),
        true => (Epoch::MAX, stance.verdict == Verdict::Miss),
    }
}

fn is_dismissal(stance: &Stance) -> bool {
    stance.locks && stance.verdict == Verdict::Miss
}

/// Those of the epochs that have ended without an outcome here.
fn unsettled(cx: &Cx, roster: &Roster, window: Window, epochs: Mask) -> Mask {
    let past = roster.first_epoch..cx.epoch();
    window.sift(epochs, |epoch| past.contains(&epoch) && cx.outcome(epoch).is_none())
}

/// A round goes in steps. The first is left to the open epoch's reports, then there is one for each
/// signature of Dolev-Strong, and three are for the votes and locks.
fn step_ms(cx: &Cx, roster: &Roster) -> u64 {
    let steps = roster.quorum().one_honest() as u64 + 4;
    (cx.charter.schedule.period_ms / steps).min(cx.deltas_ms(2)).max(1)
}

#[derive(Default)]
pub struct Appeals {
    files: BTreeMap<Window, File>,
    /// Each station's last pledge on each stance.
    heard: BTreeMap<Seat, BTreeMap<Stance, (Mask, Signature)>>,
    /// The stations whose clocks show the same round.
    present: Seats,
    cite_at_ms: Option<u64>,
    vote_at_ms: Option<u64>,
}

impl Appeals {
    const LABEL: &str = "appeal-";
    /// Final precedents are kept for so many windows.
    const MAX_CLOSED_FILES: usize = 64;
    const MAX_PLEDGES_PER_STATION: usize = 256;

    pub fn load(setup: &Setup) -> Self {
        let files = load(setup, Self::LABEL).into_iter().collect();
        Self { files, ..Self::default() }
    }

    /// With witnesses, a permit simply takes a waiver back.
    pub fn are_held(cx: &Cx) -> bool {
        cx.charter.founding_witnesses.is_empty()
    }

    pub fn wake_at_ms(&self) -> u64 {
        self.cite_at_ms.or(self.vote_at_ms).unwrap_or(u64::MAX)
    }

    /// The strongest precedents for these epochs.
    pub fn precedents(&self, window: Window, epochs: Mask) -> impl Iterator<Item = &Precedent> {
        let held = self.files.get(&window).into_iter().flat_map(|file| &file.precedents);
        held.filter(move |(held, _)| held & epochs != 0).map(|(_, precedent)| precedent)
    }

    /// The epochs whose strongest precedent is of this kind.
    fn ruled(&self, window: Window, kind: impl Fn(&Stance) -> bool) -> Mask {
        let held = self.files.get(&window).into_iter().flat_map(|file| &file.precedents);
        held.filter(|(_, it)| kind(&it.stance)).fold(0, |all, (epochs, _)| all | epochs)
    }

    /// Whether it is final that the epoch is to be signed.
    pub fn upholds(&self, epoch: Epoch) -> bool {
        let upheld = self.ruled(Window::of(epoch), |it| it.locks && it.verdict == Verdict::Sign);
        upheld & Window::bit(epoch) != 0
    }

    /// The windows with an appeal under way.
    pub fn windows(&self) -> impl Iterator<Item = Window> {
        let is_open = |window: &Window| self.ruled(*window, |it| !is_dismissal(it)) != 0;
        self.files.keys().copied().filter(move |it| is_open(it) || self.files[it].appealed != 0)
    }

    /// Starts the next round, and forgets what is settled.
    pub fn tick(&mut self, cx: &mut Cx, roster: &Roster) {
        if !Self::are_held(cx) {
            return;
        }
        let start_ms = cx.charter.schedule.tick_ms(cx.epoch()) + step_ms(cx, roster);
        (self.cite_at_ms, self.present) = (Some(start_ms), Seats::default());
        self.vote_at_ms =
            Some(start_ms + step_ms(cx, roster) * roster.quorum().one_honest() as u64);
        for pledges in self.heard.values_mut() {
            pledges.retain(|it, (epochs, _)| {
                it.round == Stance::FIRST_ROUND && unsettled(cx, roster, it.window, *epochs) != 0
            });
        }
        for (window, file) in &mut self.files {
            let keep_unsettled = |epochs: &mut Mask| {
                *epochs = window.sift(*epochs, |epoch| cx.outcome(epoch).is_none());
                *epochs != 0
            };
            file.precedents
                .retain_mut(|(held, it)| is_dismissal(&it.stance) || keep_unsettled(held));
            if file.appealed != 0 {
                keep_unsettled(&mut file.appealed);
            }
        }
        let (open, mut kept): (Vec<_>, _) = (self.windows().collect(), 0);
        for window in self.files.keys().rev().copied().collect::<Vec<_>>() {
            let is_empty = self.files[&window].precedents.is_empty();
            kept += usize::from(!is_empty);
            if !open.contains(&window) && (is_empty || kept > Self::MAX_CLOSED_FILES) {
                self.files.remove(&window);
                cx.act(Action::Erase(Self::label(window)));
            }
        }
    }

    /// A peer has taken a step in the agreement on this epoch's level.
    pub fn note_presence(&mut self, cx: &Cx, follower: &Follower, peer: NodeKey, epoch: Epoch) {
        if Self::are_held(cx)
            && epoch == cx.epoch()
            && let Some(seat) = seat_of(&follower.lineage.roster_at(epoch).stations, &peer)
        {
            self.present.insert(seat);
        }
    }

    /// Starts Dolev-Strong when that is due. Returns whether it has just ended, and votes are due.
    /// They wait for a quorum to show that the round has come: a vote by a clock that is an hour
    /// ahead would keep this station from locking for an hour.
    pub fn advance(&mut self, cx: &mut Cx, roster: &Roster) -> bool {
        if self.cite_at_ms.take_if(|at_ms| cx.now_ms >= *at_ms).is_some() {
            let held = self.files.values().flat_map(|file| &file.precedents);
            for (_, precedent) in held.filter(|(_, it)| !it.stance.locks) {
                cite(cx, roster, precedent.clone(), Endorsements::default());
            }
        }
        self.vote_at_ms.take_if(|at_ms| cx.now_ms >= *at_ms).is_some()
            && (self.present.len() >= roster.quorum().honest_alone()
                || cx.outcome(cx.epoch()).is_some())
    }

    /// Rule 1. Returns the votes to miss and to sign, for [`Appeals::pledge`] once the former are
    /// saved as waivers. `torn` epochs have permits for two levels, so that none may be signed.
    pub fn vote(
        &mut self,
        cx: &mut Cx,
        roster: &Roster,
        window: Window,
        [waived, permitted, torn]: [Mask; 3],
    ) -> [Mask; 2] {
        let [to_miss, to_sign] = [Verdict::Miss, Verdict::Sign]
            .map(|verdict| self.ruled(window, |it| it.verdict == verdict));
        let miss = unsettled(cx, roster, window, to_miss | torn | (waived & !permitted & !to_sign));
        let sign = unsettled(cx, roster, window, permitted & !miss);
        let file = self.files.entry(window).or_default();
        if miss | sign == 0 || file.voted >= cx.epoch() {
            return [0, 0];
        }
        (file.voted, file.appealed) = (cx.epoch(), file.appealed | miss | sign);
        cx.put(Self::label(window), &(window, &*file));
        cx.count("basin_appeals_total");
        [miss, sign]
    }

    /// Tells all stations, unless they have been told. The pledge repeats earlier ones, and what is
    /// missed already, so that one precedent can stand for a whole window.
    pub fn pledge(&self, cx: &mut Cx, follower: &Follower, stance: Stance, epochs: Mask) {
        let stations = &follower.lineage.roster_at(cx.epoch()).stations;
        let Some(me) = seat_of(stations, &cx.me()).filter(|_| epochs != 0) else { return };
        let told = self.pledged(me, &stance);
        let claims = follower.claims(cx, stance.window, |_| (true, true));
        let missed = if stance.verdict == Verdict::Miss { claims.missed } else { 0 };
        // A station that cannot remember an epoch lets those who can speak first.
        let news = epochs & claims.refused & !told;
        if news != 0 {
            cx.send(
                Lane::Urgent,
                keys_of(stations),
                signed_pledge(cx, stance, news | told | missed),
            );
        }
    }

    fn pledged(&self, seat: Seat, stance: &Stance) -> Mask {
        self.heard.get(&seat).and_then(|it| it.get(stance)).map_or(0, |(epochs, _)| *epochs)
    }

    /// Answers a vote to miss what is missed here, in case the proof is gone. That adds no verdict,
    /// since one is final already. In round 0 such a vote is merely late.
    fn second(
        &self,
        cx: &mut Cx,
        follower: &mut Follower,
        to: NodeKey,
        vote: Stance,
        epochs: Mask,
    ) {
        let is_wanted = vote.verdict == Verdict::Miss && !vote.locks && vote.round == cx.epoch();
        let me = seat_of(&follower.lineage.roster_at(cx.epoch()).stations, &cx.me());
        let is_unsaid = |me: &Seat| to != cx.me() && self.pledged(*me, &vote) == 0;
        let Some(me) = me.filter(|me| is_wanted && is_unsaid(me)) else { return };
        let missed = follower.claims(cx, vote.window, |_| (false, false)).missed;
        if missed & epochs != 0 {
            for stance in [vote, Stance { locks: true, ..vote }] {
                let pledge = signed_pledge(cx, stance, missed | self.pledged(me, &stance));
                follower.serve(cx, Lane::Urgent, to, pledge);
            }
        }
    }

    /// Counts a vote or a lock, and on a quorum of votes follows rule 2.
    pub fn take_pledge(
        &mut self,
        cx: &mut Cx,
        follower: &mut Follower,
        from: NodeKey,
        Pledge { stance, epochs, signature }: Pledge,
    ) -> Result<(), Offence> {
        let roster = follower.lineage.roster_at(cx.epoch());
        let counts = Self::are_held(cx)
            && stance.generation == roster.generation
            && [Stance::FIRST_ROUND, cx.epoch()].contains(&stance.round);
        let Some(seat) = seat_of(&roster.stations, &from).filter(|_| counts) else { return Ok(()) };
        self.second(cx, follower, from, stance, epochs);
        let (roster, window) = (follower.lineage.roster_at(cx.epoch()), stance.window);
        if unsettled(cx, roster, window, epochs) == 0 {
            return Ok(());
        }
        if !Statement::Pledge(stance, epochs).is_signed_by(roster.reach, &from, &signature) {
            return Err(Offence::Forged);
        }
        let its_own = self.heard.entry(seat).or_default();
        its_own.insert(stance, (epochs, signature));
        if its_own.len() > Self::MAX_PLEDGES_PER_STATION {
            its_own.pop_first();
        }
        let pledges: Vec<_> = (self.heard.iter())
            .filter_map(|(seat, its)| its.get(&stance).map(|(epochs, by)| (*seat, *epochs, *by)))
            .collect();
        let proved = covered(&pledges, roster.quorum().honest_alone());
        let overtaken = self.files.get(&window).filter(|it| it.voted > stance.round);
        let lockable = proved & !overtaken.map_or(0, |file| file.appealed);
        let to_lock = if stance.locks { 0 } else { unsettled(cx, roster, window, lockable) };
        if self.is_news(cx, roster, &stance, proved) {
            self.adopt(cx, follower, proved, Precedent { stance, pledges });
        }
        self.pledge(cx, follower, Stance { locks: true, ..stance }, to_lock);
        Ok(())
    }

    /// Takes a final precedent at any time, and any other by Dolev-Strong.
    pub fn take_citation(
        &mut self,
        cx: &mut Cx,
        follower: &mut Follower,
        Citation { precedent, round, chain }: Citation,
    ) -> Result<(), Offence> {
        let (lineage, Precedent { stance, pledges }) = (&follower.lineage, &precedent);
        let roster = lineage.roster_at(cx.epoch());
        let step = (cx.now_ms - cx.charter.schedule.tick_ms(cx.epoch())) / step_ms(cx, roster);
        let in_time = stance.locks || (round == cx.epoch() && chain.0.len() as u64 >= step);
        let signers = lineage.get(stance.generation).filter(|_| in_time && Self::are_held(cx));
        let Some(signers) = signers.map(|it| &it.generation.roster) else { return Ok(()) };
        // Stations that have left have no say in later epochs, but may hear of their successors late.
        let theirs =
            stance.window.mask(|it| lineage.roster_at(it).generation <= stance.generation + 1);
        let quorum = signers.quorum().honest_alone();
        if !self.is_news(cx, roster, stance, theirs & covered(pledges, quorum)) {
            return Ok(());
        }
        let pledged = |epochs| Statement::Pledge(*stance, epochs);
        let proved =
            theirs & signed_by_enough(roster.reach, &signers.stations, quorum, pledges, pledged)?;
        if !self.is_news(cx, roster, stance, proved) {
            return Err(Offence::Forged);
        }
        if !stance.locks {
            let cited = Statement::Cite(round, digest("precedent", &precedent));
            chain.check(&roster.stations, chain.0.len(), &cited.bytes(roster.reach))?;
            cite(cx, roster, precedent.clone(), chain);
        }
        self.adopt(cx, follower, proved, precedent);
        Ok(())
    }

    /// A crash may have come between saving a dismissal and acting on it, so one is always news.
    fn is_news(&self, cx: &Cx, roster: &Roster, stance: &Stance, epochs: Mask) -> bool {
        let known = |it: &Stance| strength(it) >= strength(stance) && !is_dismissal(stance);
        unsettled(cx, roster, stance.window, epochs & !self.ruled(stance.window, known)) != 0
    }

    fn adopt(&mut self, cx: &mut Cx, follower: &mut Follower, epochs: Mask, precedent: Precedent) {
        let stance @ Stance { window, .. } = precedent.stance;
        let epochs = epochs & !self.ruled(window, |it| strength(it) > strength(&stance));
        let file = self.files.entry(window).or_default();
        file.precedents.iter_mut().for_each(|(held, _)| *held &= !epochs);
        file.precedents.retain(|(held, _)| *held != 0);
        file.precedents.push((epochs, precedent));
        cx.put(Self::label(window), &(window, &*file));
        if is_dismissal(&stance) {
            window.epochs(epochs).for_each(|epoch| follower.mark_missed(cx, epoch));
        }
    }

    fn label(window: Window) -> Label {
        Label(format!("{}{}", Self::LABEL, window.first_epoch()))
    }
}

fn signed_pledge(cx: &Cx, stance: Stance, epochs: Mask) -> Message {
    let signature = cx.sign(Statement::Pledge(stance, epochs));
    Message::Pledge(Pledge { stance, epochs, signature })
}

/// Adds this station's signature, and passes the precedent to those who have not signed.
fn cite(cx: &mut Cx, roster: &Roster, precedent: Precedent, mut chain: Endorsements) {
    let round = cx.epoch();
    let others = countersign(
        cx,
        roster,
        &mut chain,
        Statement::Cite(round, digest("precedent", &precedent)),
    );
    cx.send(Lane::Bulk, others, Message::Citation(Citation { precedent, round, chain }));
}
