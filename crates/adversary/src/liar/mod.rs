//! Stations and witnesses that lie together.
//!
//! A [`Liar`] keeps an honest node inside it, and so always knows the protocol's state. Around that
//! node stand the *tricks* of its [`Strategy`], one to a file, which hide what it hears, rewrite or
//! delay what it says, and sign in the name of any member of the [`Gang`]. A strategy is the same
//! for both roles: a trick acts only where the liar does the work that it abuses.
//!
//! Liars share no memory, because they may be on different hosts. They hold each other's
//! identities, draw common plans from one secret, and [`whisper`] key shares. Like the
//! honest nodes they own no clock or randomness, so the simulator and `basin-liar` run the same code.
//!
//! Every attack that is carried out is counted, as `basin_liar_*_total`, and so is every event at
//! which a liar does anything else than its honest node would, as [`DEVIATIONS`].

mod bad_coordinator;
mod bad_dealer;
mod bad_keeper;
mod bad_leader;
mod bad_records;
mod confirmations;
mod dossier;
mod double_bids;
mod double_votes;
mod drag;
mod enlist;
mod false_echoes;
mod false_history;
mod false_missed;
mod flood;
mod forged_proposals;
mod forgery;
mod gang;
mod habits;
mod hoard;
mod hush;
mod late_asks;
mod late_bids;
mod late_precommit;
mod late_proposal;
mod late_reports;
mod mint;
mod no_oath;
mod patient;
mod plead;
mod plot;
mod pool;
mod second_reading;
mod selective;
mod silent;
mod skip_reports;
mod slander;
mod stall_signing;
mod strategy;
mod two_faces;
mod two_views;
mod whisper;

use std::collections::{BTreeMap, BTreeSet};

use basin_protocol::machine::Now;
use basin_protocol::wire::Message;
use basin_protocol::{Action, Event, Ledger, Machine, Setup, Status};
use basin_reading::{Epoch, NodeKey};
use bytes::Bytes;

pub use self::bad_coordinator::made_up_attempt;
pub use self::gang::Gang;
pub use self::habits::{Habits, Hold};
use self::plot::{Letter, Plot};
pub use self::strategy::Strategy;

pub const DEVIATIONS: &str = "basin_deviations_total";

/// One way to lie. Whatever it leaves alone is done honestly.
trait Trick: Send {
    /// A new epoch has begun.
    fn open(&mut self, _plot: &mut Plot) {}

    /// Whether the honest node may hear this message.
    fn hear(&mut self, _plot: &mut Plot, _from: NodeKey, _message: &Message) -> bool {
        true
    }

    /// What is left of a letter that the honest node wants to send to others now.
    fn say(&mut self, _plot: &mut Plot, letter: Letter) -> Option<Letter> {
        Some(letter)
    }

    /// Runs after every event, and at any time asked for with [`Plot::wake_at`].
    fn act(&mut self, _plot: &mut Plot) {}
}

type Tricks = Vec<Box<dyn Trick>>;

pub struct Liar {
    plot: Plot,
    strategy: Strategy,
    /// By the strategy that they belong to. Only `mixed` has more than one.
    repertoire: BTreeMap<Strategy, Tricks>,
    /// The open epoch, and what is played in it.
    playing: Option<(Epoch, Option<Strategy>)>,
    deviations: u64,
}

impl Liar {
    pub fn new(setup: Setup, strategy: Strategy, gang: Gang) -> Self {
        let habits = gang.habits;
        let repertoire = strategy.parts().into_iter().map(|part| (part, part.tricks(&habits)));
        Self {
            plot: Plot::new(setup, gang),
            strategy,
            repertoire: repertoire.collect(),
            playing: None,
            deviations: 0,
        }
    }

    fn played(&self) -> Option<Strategy> {
        self.playing.and_then(|(_, played)| played)
    }

    fn tricks(&mut self) -> (&mut [Box<dyn Trick>], &mut Plot) {
        let tricks = self.played().and_then(|played| self.repertoire.get_mut(&played));
        (tricks.map_or(&mut [], Vec::as_mut_slice), &mut self.plot)
    }

    /// Until the reach's first epoch, only those lie whose business is the making of the key.
    fn keep_time(&mut self) {
        let epoch = self.plot.epoch();
        let drawn = self.strategy.in_epoch(self.plot.known().rosters.charter(), epoch);
        let on_duty = self.plot.has_begun() || drawn.attacks_the_founding();
        let playing = (epoch, on_duty.then_some(drawn));
        if self.playing.replace(playing) != Some(playing) {
            let (tricks, plot) = self.tricks();
            tricks.iter_mut().for_each(|trick| trick.open(plot));
        }
    }

    fn lets_through(&mut self, event: &Event) -> bool {
        let Event::Message { from, bytes } = event else { return true };
        let Ok(message) = Message::decode(bytes) else {
            if self.played() != Some(Strategy::Silent) {
                whisper::take(&mut self.plot, *from, bytes);
            }
            return false;
        };
        self.plot.overhear(*from, &message);
        let (tricks, plot) = self.tricks();
        let objections = tricks.iter_mut().map(|trick| trick.hear(plot, *from, &message));
        objections.filter(|may_hear| !may_hear).count() == 0
    }

    /// What the honest node tells itself is never tampered with.
    fn pass_on(&mut self, action: Action) {
        let (tricks, plot) = self.tricks();
        let Action::Send { to, bytes, lane } = action else { return plot.carry_out(action) };
        let (own, to): (Vec<_>, Vec<_>) = to.into_iter().partition(|key| *key == plot.me());
        plot.post_bytes(own, bytes.clone(), lane);
        let Some(message) = Message::decode(&bytes).ok().filter(|_| !to.is_empty()) else { return };
        let letter = Letter { to, message };
        if let Some(letter) = tricks.iter_mut().try_fold(letter, |it, trick| trick.say(plot, it)) {
            plot.post(letter);
        }
    }
}

impl Machine for Liar {
    fn handle(&mut self, now: Now, event: Event, ledger: &dyn Ledger) -> Vec<Action> {
        self.plot.set_time(now.unix_ms);
        self.keep_time();
        let is_heard = self.lets_through(&event);
        let honest = is_heard.then(|| self.plot.honest_self.handle(now, event, ledger));
        let honest_mail = honest.as_deref().map(mail);
        honest.into_iter().flatten().for_each(|action| self.pass_on(action));
        let (tricks, plot) = self.tricks();
        tricks.iter_mut().for_each(|trick| trick.act(plot));
        let actions = plot.take_actions();
        self.deviations += u64::from(honest_mail != Some(mail(&actions)));
        actions
    }

    fn backlog_at_ms(&self) -> Option<u64> {
        self.plot.honest_self.backlog_at_ms()
    }

    fn wake_at_ms(&self) -> u64 {
        self.plot.honest_self.wake_at_ms().min(self.plot.wake_at_ms())
    }

    fn outlook(&self) -> basin_protocol::machine::Outlook {
        self.plot.honest_self.outlook()
    }

    fn status(&self) -> Status {
        let mut status = self.plot.honest_self.status();
        status.metrics.extend(self.plot.counters());
        status.metrics.insert(DEVIATIONS.into(), self.deviations);
        status
    }
}

/// Who is sent what.
fn mail(actions: &[Action]) -> BTreeSet<(NodeKey, Bytes)> {
    let letters = actions.iter().filter_map(|action| match action {
        Action::Send { to, bytes, .. } => Some(to.iter().map(|key| (*key, bytes.clone()))),
        _ => None,
    });
    letters.flatten().collect()
}
