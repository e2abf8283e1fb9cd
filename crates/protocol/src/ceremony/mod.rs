//! One attempt at the one ceremony that makes the key, swaps a station, refreshes the shares and
//! repairs a lost one. It runs among the old roster and the new together, in four phases.
//!
//! 1. **Keys.** Each holder-to-be announces an encryption key, made for this attempt and dropped
//!    with it. Each station says which shares it could deal, and that decides which are dealt.
//! 2. **Dealings.** Each dealer shares its secret among those who announced a key. A silent member
//!    gets nothing, and nothing is revealed on its behalf.
//! 3. **Complaints.** A holder proves to all any piece bad that is.
//! 4. **Appraisals.** Each station names the dealings that it can vouch for. Those that more stations
//!    name than can lie add up to the new sharing, if there is a quorum of them.
//!
//! **Why the key stays secret,** on any network: the pieces of an honest dealer are encrypted to
//! keys that their holders sent themselves, a complaint opens only what a cheat dealt, and a quorum
//! of dealers includes an honest one.
//!
//! **Why every honest holder gets its share,** on a timely network. At the slower paces the hellos
//! and the appraisals are agreed, so all admit the same dealers. An honest station has vouched for each.
//! It did so only after it had passed that dealing on, and had waited long enough for any honest
//! holder to answer with a rival or a complaint. And every honest station vouches for every honest
//! dealer, since neither of those can be forged.
//!
//! At the quick pace nothing is agreed, and there are no complaints or appraisals; instead the caller
//! must wait until *every* holder that announced a key has confirmed the same result.

mod agenda;
mod exchange;
mod stoppage;
#[cfg(test)]
mod tests;
mod transcript;

use basin_reading::NodeKey;
use basin_threshold::{Dealing, DecryptionKey, Share, Sharing, Terms};
use rand_chacha::ChaCha20Rng;
use serde::{Deserialize, Serialize};

pub use self::agenda::{Agenda, Errand, Format, Guest, Pace, Phase};
use self::exchange::Exchange;
pub use self::exchange::{Lag, Speech, Value, value_digest};
pub use self::stoppage::{Stoppage, airtime_ms};
pub use self::transcript::{Appraisal, Complaints, Deal, Hello, Zeal};
use self::transcript::{Roll, Table};
use crate::Identity;
use crate::seats::{Seat, Seats};
use crate::statement::{Digest, encode};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message {
    /// The [`Agenda::tag`] of the attempt.
    pub tag: Digest,
    pub phase: Phase,
    pub speech: Speech,
}

/// What an attempt ends with.
pub struct Harvest {
    pub sharing: Sharing,
    /// A member that only deals has none.
    pub share: Option<Share>,
    /// The seats of the new roster that were dealt to.
    pub holders: Seats,
    /// The members proved to have dealt a bad piece.
    pub convicted: Seats,
    /// The note of every station of the present roster that took part.
    pub notes: Vec<Vec<u8>>,
    /// Whether any member has [objected](Speech::Objection), was heard after a quick roll call, or
    /// has complained too late of a dealing that counts.
    pub disputed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    #[error("too few stations of the new roster took part")]
    TooFewHolders,
    #[error("too few stations had a share to deal, and dealt it soundly")]
    TooFewDealers,
    #[error("a dealer sent this station a bad piece")]
    BadPiece,
    #[error("too few stations are there, or they wait for a newcomer, or rest after failures")]
    Postponed,
}

/// What a ceremony borrows from its station for one step.
pub struct Tools<'a> {
    pub identity: &'a Identity,
    /// Finds this station's share of a sharing.
    pub share_of: &'a dyn Fn(&Sharing) -> Option<&'a Share>,
    pub rng: &'a mut ChaCha20Rng,
}

pub struct Ceremony {
    agenda: Agenda,
    terms: Terms,
    me: Seat,
    /// These two are for this member's [`Hello`].
    zeal: Zeal,
    note: Vec<u8>,
    /// By [`Phase`]. All listen from the first, because a peer may be a little ahead.
    exchanges: [Exchange; Phase::ALL.len()],
    /// When each phase ends, unless the pace is quick.
    phase_ends_ms: [u64; Phase::ALL.len()],
    key: Option<DecryptionKey>,
    stage: Stage,
    polled_ms: u64,
    disputed: bool,
    has_objected: bool,
    /// It says nothing, and from this time on is astray.
    abstains_until_ms: Option<u64>,
    /// Members for whom a quick roll call is put off, and until when at most.
    awaited: (Seats, u64),
}

enum Stage {
    Waiting,
    Keys,
    Dealings(Roll),
    Complaints(Roll, Table),
    Appraisals(Roll, Table),
    Over(Option<Result<Harvest, Failure>>),
}

impl Ceremony {
    /// `None` for a node that is in neither roster.
    pub fn new(agenda: Agenda, me: &NodeKey, zeal: Zeal, note: Vec<u8>) -> Option<Self> {
        let me = agenda.member(me)?;
        Some(Self {
            terms: agenda.terms(),
            exchanges: Phase::ALL.map(|phase| Exchange::new(&agenda, phase, me)),
            phase_ends_ms: Phase::ALL.map(|phase| agenda.phase_end_ms(phase)),
            agenda,
            me,
            zeal,
            note,
            key: None,
            stage: Stage::Waiting,
            polled_ms: 0,
            disputed: false,
            has_objected: false,
            abstains_until_ms: None,
            awaited: Default::default(),
        })
    }

    pub fn agenda(&self) -> &Agenda {
        &self.agenda
    }

    pub fn tag(&self) -> Digest {
        self.terms.ceremony
    }

    /// The phase under way, if any.
    pub fn phase(&self) -> Option<Phase> {
        match self.stage {
            Stage::Keys => Some(Phase::Keys),
            Stage::Dealings(_) => Some(Phase::Dealings),
            Stage::Complaints(..) => Some(Phase::Complaints),
            Stage::Appraisals(..) => Some(Phase::Appraisals),
            Stage::Waiting | Stage::Over(_) => None,
        }
    }

    /// Call [`poll`](Self::poll) afterwards.
    pub fn receive(&mut self, identity: &Identity, now_ms: u64, from: &NodeKey, message: Message) {
        let Some(from) = self.agenda.member(from).filter(|_| message.tag == self.tag()) else {
            return;
        };
        match message.speech {
            Speech::Objection => self.disputed = true,
            speech => self.exchanges[message.phase as usize].hear(identity, now_ms, from, speech),
        }
    }

    pub fn lag(&self) -> Lag {
        self.exchanges.iter().map(Exchange::lag).fold(Lag::None, Lag::max)
    }

    /// Whether this member may end with another transcript than the rest, and has not said so.
    pub fn is_astray(&self) -> bool {
        let is_due = |at_ms| self.polled_ms >= at_ms;
        !self.has_objected && self.abstains_until_ms.map_or(self.lag() > Lag::None, is_due)
    }

    /// Members that call a quick roll without each other's hellos deal in vain. So those who are
    /// known to be there are worth a longer wait.
    pub fn wait_for<'a>(&mut self, members: impl Iterator<Item = &'a NodeKey>, until_ms: u64) {
        self.awaited = (members.filter_map(|key| self.agenda.member(key)).collect(), until_ms);
    }

    fn roll_call_ms(&self) -> u64 {
        let (awaited, until_ms) = self.awaited;
        let heard = self.exchanges[Phase::Keys as usize].values();
        let is_complete = awaited.iter().all(|member| heard.contains_key(&member));
        self.agenda.roll_call_ms.max(if is_complete { 0 } else { until_ms })
    }

    /// Takes no part. The objection that this calls for can wait for the lull of the first phase.
    pub fn abstain(&mut self) {
        self.abstains_until_ms = Some(self.agenda.start_ms.midpoint(self.phase_ends_ms[0]));
    }

    /// The last message that this member sends. It goes on listening, in case the result is elected.
    pub fn object(&mut self) -> (Vec<NodeKey>, Message) {
        (self.disputed, self.has_objected) = (true, true);
        let message = Message { tag: self.tag(), phase: Phase::Keys, speech: Speech::Objection };
        (self.exchanges[0].others(), message)
    }

    /// Goes as far as it can, and returns what is to be sent.
    pub fn poll(&mut self, now_ms: u64, tools: &mut Tools) -> Vec<(Vec<NodeKey>, Message)> {
        self.polled_ms = now_ms;
        while self.stage_is_over(now_ms) {
            let stage = std::mem::replace(&mut self.stage, Stage::Over(None));
            self.stage = self.after(stage, tools).unwrap_or_else(|why| Stage::Over(Some(Err(why))));
        }
        let tag = self.tag();
        let speeches =
            Phase::ALL.into_iter().zip(&mut self.exchanges).flat_map(|(phase, exchange)| {
                let due = exchange.poll(now_ms).into_iter();
                due.map(move |(to, speech)| (to, Message { tag, phase, speech }))
            });
        speeches.filter(|_| !self.has_objected && self.abstains_until_ms.is_none()).collect()
    }

    /// The result, once. The ceremony should then be dropped, which erases its key and pieces.
    pub fn take_result(&mut self) -> Option<Result<Harvest, Failure>> {
        if let Stage::Over(result) = &mut self.stage { result.take() } else { None }
    }

    /// A quick attempt may wait for ever: the caller decides when to give it up.
    pub fn wake_at_ms(&self) -> Option<u64> {
        let stage_ms = match (self.phase(), self.agenda.pace) {
            (None, _) => Some(self.agenda.start_ms),
            (Some(_), Pace::Quick) => Some(self.roll_call_ms()),
            (Some(phase), _) => Some(self.phase_ends_ms[phase as usize] + 1),
        };
        let ahead = stage_ms
            .into_iter()
            .chain(self.abstains_until_ms)
            .filter(|&at_ms| at_ms > self.polled_ms);
        self.exchanges.iter().filter_map(Exchange::wake_at_ms).chain(ahead).min()
    }

    fn stage_is_over(&self, now_ms: u64) -> bool {
        let Some(phase) = self.phase() else {
            return matches!(self.stage, Stage::Waiting) && now_ms >= self.agenda.start_ms;
        };
        if self.agenda.pace != Pace::Quick {
            return now_ms > self.phase_ends_ms[phase as usize];
        }
        let heard = self.exchanges[phase as usize].values();
        match &self.stage {
            Stage::Keys if heard.len() == self.agenda.members().len() => true,
            Stage::Keys => {
                now_ms >= self.roll_call_ms() && !Roll::is_postponed(&self.agenda, &heard)
            }
            Stage::Dealings(roll) => roll.dealers.keys().all(|dealer| heard.contains_key(dealer)),
            _ => true,
        }
    }

    fn after(&mut self, stage: Stage, tools: &mut Tools) -> Result<Stage, Failure> {
        let [keys, dealings, complaints, _] = &self.exchanges;
        match stage {
            Stage::Waiting => {
                self.announce_key(tools);
                self.expect(Phase::Keys, self.agenda.members().len());
                Ok(Stage::Keys)
            }
            Stage::Keys => {
                let roll = Roll::call(&self.agenda, &self.terms, &keys.values())?;
                self.deal(&roll, tools);
                self.expect(Phase::Dealings, roll.dealers.len());
                Ok(Stage::Dealings(roll))
            }
            Stage::Dealings(roll) => {
                let mut table = Table::default();
                table.lay(&roll, self.key.as_ref(), dealings.firsts());
                self.complain(&table, tools);
                Ok(Stage::Complaints(roll, table))
            }
            Stage::Complaints(roll, table) => {
                if self.agenda.pace != Pace::Quick && self.agenda.is_station(self.me) {
                    let appraisal = table.judge(&roll, dealings.prompt(), &complaints.values());
                    self.say(Phase::Appraisals, tools, &appraisal);
                }
                self.expect(Phase::Appraisals, roll.notes.len());
                Ok(Stage::Appraisals(roll, table))
            }
            Stage::Appraisals(roll, table) => Ok(Stage::Over(Some(self.harvest(roll, table)))),
            over @ Stage::Over(_) => Ok(over),
        }
    }

    fn harvest(&self, roll: Roll, mut table: Table) -> Result<Harvest, Failure> {
        let [keys, dealings, complaints, appraisals] = &self.exchanges;
        let (mut convicted, mut disputed) = (Seats::default(), self.disputed);
        if self.agenda.pace == Pace::Quick {
            disputed |= keys.values().len() > roll.heard;
        } else {
            let joint = Appraisal::joint(&self.agenda, &appraisals.values());
            // A member that was behind with its mail may have caught up since.
            table.lay(&roll, self.key.as_ref(), dealings.firsts());
            table.keep_only(&joint.sound);
            convicted = joint.convicted.into_iter().collect();
            disputed |= !table.judge(&roll, joint.sound, &complaints.values()).convicted.is_empty();
        }
        let (sharing, share) = table.combine(&roll.terms, self.agenda.new_seat(self.me))?;
        let holders = roll.holders();
        Ok(Harvest { sharing, share, holders, convicted, notes: roll.notes, disputed })
    }

    /// No founder is given up, for a first key that too few hold cannot be rescued.
    fn expect(&mut self, phase: Phase, origins: usize) {
        if !self.agenda.is_founding() {
            self.exchanges[phase as usize].expect(origins);
        }
    }

    fn announce_key(&mut self, tools: &mut Tools) {
        let holder = self.agenda.new_seat(self.me);
        let (secret, key) =
            holder.map(|holder| DecryptionKey::draw(&self.terms, holder, tools.rng)).unzip();
        self.key = secret;
        let held = self.agenda.sources.iter().map(|source| (tools.share_of)(source).is_some());
        let offers = if self.agenda.is_founding() { vec![true] } else { held.collect() };
        let hello = Hello { key, offers, zeal: self.zeal, note: self.note.clone() };
        self.say(Phase::Keys, tools, &hello);
    }

    fn deal(&mut self, roll: &Roll, tools: &mut Tools) {
        let share = roll.terms.previous.as_ref().and_then(tools.share_of);
        let can_deal = share.is_some() || self.agenda.is_founding();
        if let Some(&seat) = roll.dealers.get(&self.me).filter(|_| can_deal) {
            let recipients: Vec<_> = roll.recipients.values().copied().collect();
            let dealing = Dealing::new(&roll.terms, seat, share, &recipients, tools.rng);
            self.say(Phase::Dealings, tools, &Deal { roll: roll.digest, dealing });
        }
    }

    fn complain(&mut self, table: &Table, tools: &mut Tools) {
        let Some(key) = self.key.as_ref().filter(|_| self.agenda.pace != Pace::Quick) else {
            return;
        };
        let complaints = table.complaints(key, tools.rng);
        if !complaints.is_empty() {
            self.say(Phase::Complaints, tools, &complaints);
        }
    }

    fn say(&mut self, phase: Phase, tools: &Tools, value: &impl Serialize) {
        self.exchanges[phase as usize].say(tools.identity, encode(value));
    }
}
