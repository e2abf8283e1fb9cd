//! Stations and witnesses that lie together.
//!
//! A [`Liar`] keeps an honest machine inside it, and so always knows the protocol's state. Around
//! that machine stand the *tricks* of its [`Strategy`], one to a file, which hide what it hears,
//! rewrite or delay what it says, and speak in the name of any member of the [`Gang`].
//!
//! Liars share no memory, because they may be on different hosts. They hold each other's
//! identities, pass round their key shares, and draw common plans from one secret. Like the honest
//! machines they own no clock or randomness, so the simulator and `basin-liar` run the same code.
//!
//! Every attack that is carried out is counted, as `basin_liar_*_total`.

mod bad_coordinator;
mod bad_dealer;
mod bad_deputy;
mod bad_leader;
mod complaints;
mod dossier;
mod drag;
mod enlist;
mod equivocate;
mod false_history;
mod flood;
mod forgery;
mod gang;
mod hoard;
mod late_reveal;
mod linger;
mod lying_teller;
mod lying_witness;
mod mint;
mod plead;
mod plot;
mod pool;
mod rig_poll;
mod selective;
mod silent;
mod slander;
mod stall_signing;
mod strategy;
mod two_faces;

use std::collections::BTreeMap;

use basin_protocol::wire::Message;
use basin_protocol::{Action, Event, Ledger, Machine, Setup, Station, Status, Witness};
use basin_reading::{Epoch, NodeKey};

pub use self::gang::Gang;
use self::lying_teller::LyingTeller;
use self::lying_witness::LyingWitness;
use self::plot::{Letter, Plot};
pub use self::strategy::Strategy;

/// One way to lie. Whatever it leaves alone is done honestly.
trait Trick {
    /// A new epoch has begun.
    fn open(&mut self, _plot: &mut Plot) {}

    /// Whether the honest machine may hear this message.
    fn hear(&mut self, _plot: &mut Plot, _from: NodeKey, _message: &Message) -> bool {
        true
    }

    /// What is left of a letter that the honest machine wants to send now.
    fn say(&mut self, _plot: &mut Plot, letter: Letter) -> Option<Letter> {
        Some(letter)
    }

    /// Runs after every event, and at any time asked for with [`Plot::wake_at`].
    fn act(&mut self, _plot: &mut Plot) {}
}

type Tricks = Vec<Box<dyn Trick>>;

pub struct Liar {
    honest: Box<dyn Machine>,
    plot: Plot,
    strategy: Strategy,
    /// By the strategy that they belong to. Only `mixed` has more than one.
    repertoire: BTreeMap<Strategy, Tricks>,
    /// The open epoch, and what is played in it.
    playing: Option<(Epoch, Option<Strategy>)>,
    is_witness: bool,
}

impl Liar {
    pub fn station(setup: Setup, strategy: Strategy, gang: Gang) -> Self {
        Self {
            plot: Plot::new(&setup, gang),
            honest: Box::new(Station::new(setup)),
            strategy,
            repertoire: strategy.parts().into_iter().map(|part| (part, part.tricks())).collect(),
            playing: None,
            is_witness: false,
        }
    }

    /// A witness that seconds, stamps and closes anything.
    pub fn witness(setup: Setup, gang: Gang) -> Self {
        let tricks: Tricks = vec![Box::<LyingWitness>::default(), Box::<LyingTeller>::default()];
        Self {
            plot: Plot::new(&setup, gang),
            honest: Box::new(Witness::new(setup)),
            strategy: Strategy::Equivocate,
            repertoire: BTreeMap::from([(Strategy::Equivocate, tricks)]),
            playing: None,
            is_witness: true,
        }
    }

    fn tricks(&mut self) -> (&mut [Box<dyn Trick>], &mut Plot) {
        let played = self.playing.and_then(|(_, played)| played);
        let tricks = played.and_then(|played| self.repertoire.get_mut(&played));
        (tricks.map_or(&mut [], Vec::as_mut_slice), &mut self.plot)
    }

    /// Until the reach's first epoch, only those lie whose business is the making of the key.
    fn keep_time(&mut self) {
        let epoch = self.plot.epoch();
        let drawn = self.strategy.in_epoch(&self.plot.charter, epoch);
        let on_duty = self.plot.generation().is_some() || drawn.attacks_ceremonies();
        let playing = (epoch, (on_duty || self.is_witness).then_some(drawn));
        if self.playing.replace(playing) == Some(playing) {
            return;
        }
        if drawn != Strategy::Silent && !self.is_witness {
            self.plot.ask_for_shares();
        }
        let (tricks, plot) = self.tricks();
        tricks.iter_mut().for_each(|trick| trick.open(plot));
    }

    fn lets_through(&mut self, event: &Event) -> bool {
        let Event::Message { from, bytes } = event else { return true };
        let Ok(message) = Message::decode(bytes) else {
            self.plot.take_whisper(*from, bytes);
            return false;
        };
        self.plot.overhear(*from, &message);
        let (tricks, plot) = self.tricks();
        let objections = tricks.iter_mut().map(|trick| trick.hear(plot, *from, &message));
        objections.filter(|may_hear| !may_hear).count() == 0
    }

    fn consult_honest_self(&mut self, event: Event, ledger: &dyn Ledger) {
        for action in self.honest.handle(self.plot.now_ms, event, ledger) {
            let (tricks, plot) = self.tricks();
            let Action::Send { to, bytes, lane } = action else {
                plot.carry_out(action);
                continue;
            };
            let Ok(message) = Message::decode(&bytes) else { continue };
            plot.overhear(plot.identity.key(), &message);
            let letter = Letter { to, message, lane };
            if let Some(letter) = tricks.iter_mut().try_fold(letter, |it, t| t.say(plot, it)) {
                plot.post(letter);
            }
        }
    }
}

impl Machine for Liar {
    fn handle(&mut self, now_ms: u64, event: Event, ledger: &dyn Ledger) -> Vec<Action> {
        self.plot.set_time(now_ms);
        self.keep_time();
        // One event at a time, because the ledger must show what the last one recorded.
        let event = match event {
            Event::Wake => self.plot.take_confidence().unwrap_or(Event::Wake),
            event if self.lets_through(&event) => event,
            _ => Event::Wake,
        };
        self.consult_honest_self(event, ledger);
        let (tricks, plot) = self.tricks();
        tricks.iter_mut().for_each(|trick| trick.act(plot));
        plot.take_actions()
    }

    fn wake_at_ms(&self) -> u64 {
        self.honest.wake_at_ms().min(self.plot.wake_at_ms())
    }

    fn status(&self) -> Status {
        let mut status = self.honest.status();
        status.metrics.extend(self.plot.counters());
        if self.is_witness {
            status.closed = vec![0..=Epoch::MAX];
        }
        status
    }
}
