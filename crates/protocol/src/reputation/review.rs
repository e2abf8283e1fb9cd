//! The agreement on one scorecard: every station broadcasts its scores, and all take the median.
//!
//! It is the plain [broadcast](crate::broadcast), with rounds of two epochs, so that a station can
//! sit out the lull of one whose reading is late.
//!
//! **Beyond the paper:** in the first round's second epoch each station sends all a digest of what
//! it has accepted. Two stations with the same digest pass none of that on to each other, which is
//! safe because it would be no news. So where nobody lies, nothing is ever passed on.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use basin_reading::{Epoch, Grade, Member, NodeKey, Quorum, Roster, Score, Scorecard};

use super::{Note, median};
use crate::Charter;
use crate::broadcast::{Broadcast, Chain, Relay, Session};
use crate::context::Cx;
use crate::offence::Offence;
use crate::seats::{Seat, Seats, keys_of, seat_of};
use crate::statement::{Digest, digest};

pub struct Review {
    /// Its first epoch, and that of the scorecard.
    pub epoch: Epoch,
    stations: Vec<Member>,
    broadcast: Broadcast<Vec<Score>>,
    scored: bool,
    own: Option<Relay<Vec<Score>>>,
    /// Chains to pass on: two from each origin at most. The first `covered` are in `holding`.
    relays: VecDeque<Relay<Vec<Score>>>,
    covered: usize,
    /// The digest that this station has sent, and those of the others.
    holding: Option<Digest>,
    holdings: BTreeMap<NodeKey, Digest>,
    /// Each peer gets one try at a forgery.
    forgers: BTreeSet<NodeKey>,
}

impl Review {
    const ROUND_EPOCHS: u64 = 2;

    /// The broadcast of the review that starts in `epoch`, among that epoch's roster.
    pub fn session(charter: &Charter, roster: &Roster, epoch: Epoch) -> Session {
        let members = keys_of(&roster.stations);
        Session {
            tag: digest("review", &(charter.reach, epoch, &members)),
            members,
            start_ms: charter.schedule.tick_ms(epoch),
            round_ms: Self::ROUND_EPOCHS * charter.schedule.period_ms,
            rounds: roster.quorum().one_honest(),
        }
    }

    pub(super) fn new(cx: &Cx, roster: &Roster, me: Seat) -> Self {
        Self {
            epoch: cx.epoch(),
            stations: roster.stations.clone(),
            broadcast: Broadcast::new(Self::session(cx.charter, roster, cx.epoch()), me),
            scored: false,
            own: None,
            relays: VecDeque::new(),
            covered: 0,
            holding: None,
            holdings: BTreeMap::new(),
            forgers: BTreeSet::new(),
        }
    }

    /// A station without scores of its own still passes on those of others. After the first round
    /// nobody would accept them.
    pub(super) fn propose_once(
        &mut self,
        cx: &Cx,
        score: impl FnOnce(&[Member]) -> Option<Vec<Score>>,
    ) {
        if !std::mem::replace(&mut self.scored, true)
            && cx.epoch() < self.epoch + Self::ROUND_EPOCHS
        {
            self.own = score(&self.stations).map(|it| self.broadcast.propose(cx.identity, it));
        }
    }

    /// The first epoch after the broadcast.
    pub(super) fn end_epoch(&self) -> Epoch {
        self.epoch + Self::ROUND_EPOCHS * self.broadcast.session().rounds as u64
    }

    pub(super) fn take_chain(
        &mut self,
        cx: &Cx,
        from: NodeKey,
        chain: Chain<Vec<Score>>,
    ) -> Result<(), Offence> {
        if chain.value.len() != self.stations.len() {
            return Err(Offence::Malformed);
        }
        if seat_of(&self.stations, &from).is_some() && self.forgers.insert(from) {
            self.relays.extend(self.broadcast.receive(cx.identity, cx.now_ms, chain)?);
            self.forgers.remove(&from);
        }
        Ok(())
    }

    pub(super) fn take_holding(&mut self, from: NodeKey, holding: Digest) {
        if seat_of(&self.stations, &from).is_some() {
            self.holdings.insert(from, holding);
        }
    }

    /// The next note that is due in the epoch `now`, and its receivers.
    pub(super) fn next_note(&mut self, now: Epoch) -> Option<(Vec<NodeKey>, Note)> {
        let epoch = self.epoch;
        if now >= self.end_epoch() {
            return None;
        }
        if let Some(Relay { chain, to, .. }) = self.own.take() {
            return Some((to, Note::Scores { epoch, chain }));
        }
        if now > epoch && self.holding.is_none() {
            let seats = Seats::all(self.stations.len()).iter();
            let accepted: Vec<_> = seats.map(|seat| self.broadcast.values(seat)).collect();
            let holding = *self.holding.insert(digest("holding", &accepted));
            self.covered = self.relays.len();
            return Some((keys_of(&self.stations), Note::Holding { epoch, holding }));
        }
        if now < epoch + Self::ROUND_EPOCHS {
            return None;
        }
        let Relay { chain, mut to, .. } = self.relays.pop_front()?;
        if self.covered > 0 {
            self.covered -= 1;
            to.retain(|peer| self.holdings.get(peer) != self.holding.as_ref());
        }
        Some((to, Note::Scores { epoch, chain }))
    }

    /// The same at all honest stations from [`Review::end_epoch`] on.
    pub(super) fn scorecard(&self, charter: &Charter) -> Option<Scorecard> {
        let opinions: Vec<_> = self.broadcast.delivered().map(|(_, it)| it.as_slice()).collect();
        let scores = median(&opinions, Quorum::of(self.stations.len()))?;
        let grade = |(it, score): (&Member, _)| Grade { name: it.name.clone(), key: it.key, score };
        let stations = self.stations.iter().zip(scores).map(grade).collect();
        Some(Scorecard { reach: charter.reach, epoch: self.epoch, stations })
    }
}
