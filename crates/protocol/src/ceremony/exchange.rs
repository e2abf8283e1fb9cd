//! One phase of a ceremony, in which every member says one thing to all.
//!
//! At the quick pace, and for complaints, a member takes the first value that each other sends it.
//! Otherwise the values go through [`Broadcast`]. Dealings are large, and passing each on to everybody would
//! cost 30 times what sending it did. So origins speak one round early, members then tell each
//! other what they have accepted, and a chain goes only to those who have said that they lack it.
//! A member that is silent, or claims a value falsely, deprives nobody but itself. Where there
//! is [stoppage time](super::stoppage), whoever has not spoken when that opens counts as lacking
//! everything, so that no liar can call for its copies after the time for them has been used.
//!
//! A member that is behind with its mail lacks nearly everything, and thirty copies of that would
//! keep it behind for good. On a timely network an honest member lacks none but liars' values. So one
//! that lacks many more is sent nothing, and if more than the liars are silent, nothing is presumed.
//!
//! Chains sign a value's digest. An origin's first is accepted only with the value itself. A second
//! serves only to convict the origin, so it travels without, and waits for the first if it must.
//!
//! **Dealings are passed on for two rounds only, and not agreed.** One that a member accepts in the
//! first round is [prompt](Exchange::prompt). It reaches every honest member in the second, and one
//! who has another by then passes that back in a third. So a prompt value that still has no rival
//! after three rounds is every honest member's first. The appraisals do the rest.

use std::collections::{BTreeMap, BTreeSet};

use basin_reading::NodeKey;
use serde::{Deserialize, Serialize};

use super::agenda::{Agenda, Format, Pace, Phase};
use super::stoppage::Clock;
use crate::Identity;
use crate::broadcast::{BadChain, Broadcast, Chain, Relay, Session};
use crate::seats::Seat;
use crate::statement::{Digest, digest};

/// An encoded value. It is decoded only once it is delivered.
pub type Value = Vec<u8>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Speech {
    Direct(Value),
    /// With the value, unless the receiver has another from the same origin.
    Chain(Chain<Digest>, Option<Value>),
    /// The values that the sender has accepted.
    Holdings(Vec<Digest>),
    /// The sender cannot send in time what it owes in this attempt, and will send nothing more.
    Objection,
}

impl Speech {
    /// Whether it is the one thing that its sender has to say in a phase.
    pub fn is_own_value(&self) -> bool {
        match self {
            Self::Direct(_) => true,
            Self::Chain(chain, _) => chain.signatures.len() == 1,
            Self::Holdings(_) | Self::Objection => false,
        }
    }

    /// How much of its round it must have left when it is on the wire. A relay may have been called
    /// for in the last moment, and needs a whole hop. All else has time to spare.
    pub fn hop_ms(&self, delta_ms: u64) -> u64 {
        let is_relay = matches!(self, Self::Chain(chain, _) if chain.signatures.len() > 1);
        if is_relay { delta_ms } else { delta_ms / 2 }
    }
}

/// What a chain for this value carries.
pub fn value_digest(value: &Value) -> Digest {
    digest("ceremony value", value)
}

/// Why a member may never have a value that others have accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lag {
    None,
    /// It holds too few to be passed any. They may never have been sent.
    Lacking,
    /// One has come too late, and one slow origin does not explain that.
    Late,
}

pub struct Exchange {
    me: Seat,
    members: Vec<NodeKey>,
    max_value_bytes: usize,
    /// An incoming station, until it is heard. It may have started too late to hear this member.
    latecomer: Option<Seat>,
    means: Means,
    outbox: Vec<(Vec<NodeKey>, Speech)>,
}

enum Means {
    Direct(BTreeMap<Seat, Value>),
    Relayed(Box<Relayed>),
}

struct Relayed {
    broadcast: Broadcast<Digest>,
    most_liars: usize,
    /// No objection counts then, so a member that is a little behind is helped to catch up.
    is_steady: bool,
    /// A chain then counts by the time at which it comes, whoever has signed it besides its origin.
    is_graded: bool,
    /// The origins whose first value came in the first round.
    prompt: BTreeSet<Seat>,
    /// Nothing later is prompt, however long the clock has been stopped.
    prompt_by_ms: u64,
    clock: Clock,
    /// When to stop waiting for holdings, if ever.
    presume_at_ms: Option<u64>,
    /// The first value accepted from each origin.
    firsts: BTreeMap<Seat, Value>,
    /// By origin and sender, a second chain that came before the first.
    overtakers: BTreeMap<(Seat, Seat), Chain<Digest>>,
    announced: bool,
    /// The origins that will speak if they are honest.
    expected: usize,
    lag: Lag,
    /// `None` for a member that is presumed to hold nothing.
    holdings: BTreeMap<NodeKey, Option<BTreeSet<Digest>>>,
    /// Each with the members whose holdings have yet to come.
    relays: Vec<Relay<Digest>>,
    /// Whether a relay or a member's holdings have come since the relays were last gone through.
    stirred: bool,
    /// Members caught sending a chain that no honest one would. They cost no more work.
    forgers: BTreeSet<Seat>,
}

impl Exchange {
    pub fn new(agenda: &Agenda, phase: Phase, me: Seat) -> Self {
        let format = agenda.format();
        let means = match format.is_relayed(phase) {
            true => {
                Means::Relayed(Box::new(Relayed::new(agenda.session(phase), &format, phase, me)))
            }
            false => Means::Direct(BTreeMap::new()),
        };
        let max_value_bytes = format.max_value_bytes(phase);
        let incoming = agenda.incoming().filter(|_| phase == Phase::Keys);
        let latecomer = incoming.and_then(|guest| agenda.member(&guest.key));
        Self {
            me,
            members: agenda.members(),
            max_value_bytes,
            latecomer,
            means,
            outbox: Vec::new(),
        }
    }

    pub fn say(&mut self, identity: &Identity, value: Value) {
        let speech = match &mut self.means {
            Means::Direct(values) => {
                values.insert(self.me, value.clone());
                Speech::Direct(value)
            }
            Means::Relayed(relayed) => {
                relayed.firsts.insert(self.me, value.clone());
                relayed.prompt.insert(self.me);
                relayed.clock.stop(relayed.broadcast.session().start_ms, 0);
                let chain = relayed.broadcast.propose(identity, value_digest(&value)).chain;
                Speech::Chain(chain, Some(value))
            }
        };
        self.outbox.push((self.others(), speech));
    }

    /// So many members have a value to say in this phase, unless they lie.
    pub fn expect(&mut self, origins: usize) {
        if let Means::Relayed(relayed) = &mut self.means {
            relayed.expected = origins;
        }
    }

    pub fn lag(&self) -> Lag {
        if let Means::Relayed(relayed) = &self.means { relayed.lag } else { Lag::None }
    }

    /// `from` must be a member.
    pub fn hear(&mut self, identity: &Identity, now_ms: u64, from: Seat, speech: Speech) {
        let fits = |value: &Value| value.len() <= self.max_value_bytes;
        match (&mut self.means, speech) {
            (Means::Direct(values), Speech::Direct(value)) if fits(&value) => {
                values.entry(from).or_insert(value);
                let is_latecomer = self.latecomer.take_if(|it| *it == from).is_some();
                if let Some(mine) = values.get(&self.me).filter(|_| is_latecomer) {
                    let to = vec![self.members[usize::from(from)]];
                    self.outbox.push((to, Speech::Direct(mine.clone())));
                }
            }
            (Means::Relayed(relayed), Speech::Chain(chain, value))
                if value.as_ref().is_none_or(fits) && !relayed.forgers.contains(&from) =>
            {
                let forged = relayed.take_chain(identity, now_ms, from, chain, value).is_err();
                relayed.forgers.extend(forged.then_some(from));
            }
            (Means::Relayed(relayed), Speech::Holdings(held))
                if held.len() <= 2 * self.members.len() =>
            {
                relayed
                    .holdings
                    .insert(self.members[usize::from(from)], Some(held.into_iter().collect()));
                relayed.stirred = true;
            }
            _ => {}
        }
    }

    /// All that is due to be sent.
    pub fn poll(&mut self, now_ms: u64) -> Vec<(Vec<NodeKey>, Speech)> {
        if let Means::Relayed(relayed) = &mut self.means {
            relayed.presume_empty_handed(now_ms);
            let (holdings, relays) = (relayed.announce(now_ms), relayed.pass_on());
            self.outbox.extend(holdings.map(|speech| (self.others(), speech)));
            self.outbox.extend(relays);
        }
        std::mem::take(&mut self.outbox)
    }

    pub fn wake_at_ms(&self) -> Option<u64> {
        let Means::Relayed(relayed) = &self.means else { return None };
        let announce_at_ms = (!relayed.announced).then(|| relayed.announce_at_ms());
        announce_at_ms.or(relayed.presume_at_ms)
    }

    /// The value of each origin that has exactly one so far.
    pub fn values(&self) -> BTreeMap<Seat, &Value> {
        let mut values = self.firsts();
        if let Means::Relayed(relayed) = &self.means {
            values.retain(|origin, _| relayed.broadcast.values(*origin).len() == 1);
        }
        values
    }

    /// The first value of each origin, whatever has followed it.
    pub fn firsts(&self) -> BTreeMap<Seat, &Value> {
        let firsts = match &self.means {
            Means::Direct(values) => values,
            Means::Relayed(relayed) => &relayed.firsts,
        };
        firsts.iter().map(|(seat, value)| (*seat, value)).collect()
    }

    /// The origins whose value came in the first round, and has no rival so far.
    pub fn prompt(&self) -> BTreeSet<Seat> {
        let Means::Relayed(relayed) = &self.means else { return BTreeSet::new() };
        self.values().into_keys().filter(|origin| relayed.prompt.contains(origin)).collect()
    }

    pub fn others(&self) -> Vec<NodeKey> {
        let me = self.members[usize::from(self.me)];
        self.members.iter().copied().filter(|member| *member != me).collect()
    }
}

impl Relayed {
    fn new(session: Session, format: &Format, phase: Phase, me: Seat) -> Self {
        let (stoppage, start_ms) = (format.stoppage(phase), session.start_ms);
        let is_steady = format.pace == Pace::Steady;
        let prompt_by_ms = session.round_end_ms(1) + stoppage.leeway_ms();
        Self {
            broadcast: Broadcast::new(session, me),
            most_liars: format.most_liars(),
            is_steady,
            is_graded: phase == Phase::Dealings,
            prompt: BTreeSet::new(),
            prompt_by_ms,
            clock: Clock::new(stoppage, start_ms),
            presume_at_ms: is_steady.then_some(start_ms + stoppage.opening_ms),
            firsts: BTreeMap::new(),
            overtakers: BTreeMap::new(),
            announced: false,
            expected: 0,
            lag: Lag::None,
            holdings: BTreeMap::new(),
            relays: Vec::new(),
            stirred: false,
            forgers: BTreeSet::new(),
        }
    }

    fn presume_empty_handed(&mut self, now_ms: u64) {
        let members = &self.broadcast.session().members;
        let is_due = self.presume_at_ms.take_if(|at_ms| *at_ms <= now_ms).is_some();
        if is_due && members.len() - self.holdings.len() <= self.most_liars + 1 {
            for member in members {
                self.holdings.entry(*member).or_default();
            }
            self.stirred = true;
        }
    }

    fn take_chain(
        &mut self,
        identity: &Identity,
        now_ms: u64,
        from: Seat,
        chain: Chain<Digest>,
        value: Option<Value>,
    ) -> Result<(), BadChain> {
        let &(origin, _) = chain.signatures.first().ok_or(BadChain::Signers)?;
        let is_first = !self.firsts.contains_key(&origin);
        let value = value.filter(|value| is_first && value_digest(value) == chain.value);
        if is_first && value.is_none() {
            // An honest member passes nothing on before this one's holdings are due.
            let Session { members, rounds, .. } = self.broadcast.session();
            let fits = usize::from(origin) < members.len() && chain.signatures.len() <= *rounds;
            if self.announced && fits {
                self.overtakers.insert((origin, from), chain);
            }
            return Ok(());
        }
        let (earlier, clock_ms) = (self.broadcast.values(origin).len(), self.clock.read_ms(now_ms));
        let is_news = earlier < Broadcast::<Digest>::VALUES_PER_ORIGIN
            && !self.broadcast.values(origin).contains(&chain.value);
        let is_overdue = is_first && clock_ms > self.broadcast.session().end_ms();
        let is_origin_slow = from == origin && self.lag == Lag::None;
        if is_overdue && is_origin_slow && !self.is_steady {
            // It would hide that the copy from a member who vouches for it is late too.
            return Ok(());
        }
        let relay = self.receive(identity, clock_ms, chain)?;
        let is_accepted = self.broadcast.values(origin).len() > earlier;
        if is_accepted {
            self.clock.stop(now_ms, earlier);
        }
        let is_first_round = clock_ms <= self.broadcast.session().round_end_ms(1);
        if is_accepted && is_first && is_first_round && now_ms <= self.prompt_by_ms {
            self.prompt.insert(origin);
        }
        if is_news && (is_overdue || !is_accepted) && !is_origin_slow {
            self.lag = Lag::Late;
        }
        self.stirred |= relay.is_some();
        self.relays.extend(relay);
        if let Some(value) = value.filter(|_| !self.broadcast.values(origin).is_empty()) {
            self.firsts.insert(origin, value);
            let waiting = self.overtakers.extract_if(.., |(of, _), _| *of == origin);
            for ((_, sender), chain) in waiting.collect::<Vec<_>>() {
                let forged = self.take_chain(identity, now_ms, sender, chain, None).is_err();
                self.forgers.extend(forged.then_some(sender));
            }
        }
        Ok(())
    }

    /// A graded value is taken after the last round too. But passing it on then helps nobody, and
    /// would hold up the next phase.
    fn receive(
        &mut self,
        identity: &Identity,
        clock_ms: u64,
        mut chain: Chain<Digest>,
    ) -> Result<Option<Relay<Digest>>, BadChain> {
        if !self.is_graded {
            return self.broadcast.receive(identity, clock_ms, chain);
        }
        chain.signatures.truncate(1);
        let session = self.broadcast.session();
        let (start_ms, is_in_time) = (session.start_ms, clock_ms <= session.end_ms());
        Ok(self.broadcast.receive(identity, start_ms, chain)?.filter(|_| is_in_time))
    }

    /// Holdings that are late only cause a presumption. So where there is one, a member that still
    /// lacks values uses half the time until then to wait for them, and is sent fewer copies.
    fn announce_at_ms(&self) -> u64 {
        let start_ms = self.broadcast.session().start_ms;
        let patience_ms = self.presume_at_ms.filter(|_| self.firsts.len() < self.expected);
        patience_ms.map_or(start_ms, |until_ms| start_ms.midpoint(until_ms))
    }

    fn announce(&mut self, now_ms: u64) -> Option<Speech> {
        let session = self.broadcast.session();
        if self.announced || now_ms < self.announce_at_ms() {
            return None;
        }
        self.announced = true;
        let held = (0..).take(session.members.len()).flat_map(|origin| {
            self.broadcast.values(origin).iter().map(move |value| holding(origin, value))
        });
        let held: Vec<_> = held.collect();
        if held.len() < self.least_held() {
            self.lag = self.lag.max(Lag::Lacking);
        }
        Some(Speech::Holdings(held))
    }

    /// What every honest member holds when it announces, on a timely network. A steady attempt
    /// allows for a few honest values too, whose packets have had to be sent again.
    fn least_held(&self) -> usize {
        const LIARS_PER_STRAGGLER: usize = 4;
        let stragglers = if self.is_steady { self.most_liars / LIARS_PER_STRAGGLER } else { 0 };
        self.expected.saturating_sub(self.most_liars + stragglers)
    }

    fn pass_on(&mut self) -> Vec<(Vec<NodeKey>, Speech)> {
        if !std::mem::take(&mut self.stirred) {
            return Vec::new();
        }
        let least_held = self.least_held();
        let due = |Relay { chain, to, .. }: &mut Relay<Digest>| {
            let mut heard: Vec<_> =
                to.extract_if(.., |it| self.holdings.contains_key(it)).collect();
            let origin = heard.first().map(|_| chain.signatures[0].0)?;
            let held = holding(origin, &chain.value);
            let needs = |all: &BTreeSet<_>| all.len() >= least_held && !all.contains(&held);
            heard.retain(|peer| self.holdings[peer].as_ref().is_none_or(needs));
            let is_first = self.broadcast.values(origin).first() == Some(&chain.value);
            let value = self.firsts.get(&origin).filter(|_| is_first);
            (!heard.is_empty()).then(|| (heard, Speech::Chain(chain.clone(), value.cloned())))
        };
        self.relays.iter_mut().filter_map(due).collect()
    }
}

fn holding(origin: Seat, value: &Digest) -> Digest {
    digest("ceremony holding", &(origin, value))
}

#[cfg(test)]
mod tests {
    use zeroize::Zeroizing;

    use super::*;

    #[test]
    fn a_second_value_that_overtakes_the_first_still_convicts_its_origin() {
        let all: Vec<_> = (0..3).map(|i| Identity::from_seed(&Zeroizing::new([i; 32]))).collect();
        let members = all.iter().map(Identity::key).collect();
        let session = Session { tag: [7; 32], members, start_ms: 1000, round_ms: 100, rounds: 2 };
        let chain = |value: &Value| {
            let signed = session.signed_bytes(2, &value_digest(value));
            let signatures = [2, 0].map(|seat: Seat| (seat, all[usize::from(seat)].sign(&signed)));
            Chain { value: value_digest(value), signatures: signatures.into() }
        };
        let format = Format { pace: Pace::Certain, stations: 3, guests: 0, round_ms: 100 };
        let mut relayed = Relayed::new(session.clone(), &format, Phase::Keys, 1);
        relayed.announce(1000);
        relayed.take_chain(&all[1], 1010, 0, chain(&vec![2]), None).unwrap();
        relayed.take_chain(&all[1], 1020, 0, chain(&vec![1]), Some(vec![1])).unwrap();
        assert_eq!(relayed.broadcast.values(2).len(), 2);
    }
}
