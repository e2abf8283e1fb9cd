//! Dolev-Strong broadcast, with every member an origin at once.
//!
//! A value with `r` distinct signatures, its origin's first, is accepted until `r` rounds after the
//! start. Whoever accepts a value signs it and passes it on, for two values an origin at most: two
//! already prove the origin a liar. After the last round, an origin with exactly one value has
//! delivered it.
//!
//! **Why all honest members deliver the same.** There is one round more than there are liars. A
//! value accepted before the last round is passed on with one more signature, and so arrives in
//! time everywhere. A value accepted in the last round carries an honest signature, and that signer
//! has already passed it on.
//!
//! **Beyond the paper:** members do not wait for a round to end before they pass a value on, and
//! skip those who have signed it.

use std::collections::{BTreeMap, BTreeSet};

use basin_reading::{NodeKey, Signature};
use serde::{Deserialize, Serialize};

use crate::Identity;
use crate::identity::verify_all;
use crate::seats::Seat;
use crate::statement::{Digest, digest};

/// What all members of one broadcast agree on beforehand.
#[derive(Clone, Debug)]
pub struct Session {
    /// Unique to this broadcast, so that no signature can be carried into another.
    pub tag: Digest,
    pub members: Vec<NodeKey>,
    pub start_ms: u64,
    pub round_ms: u64,
    /// One more than the most members that may lie.
    pub rounds: usize,
}

impl Session {
    pub fn round_end_ms(&self, round: usize) -> u64 {
        self.start_ms + round as u64 * self.round_ms
    }

    pub fn end_ms(&self) -> u64 {
        self.round_end_ms(self.rounds)
    }

    /// What each member in a chain signs.
    pub fn signed_bytes(&self, origin: Seat, value: &impl Serialize) -> Vec<u8> {
        [b"basin broadcast v1\n".as_slice(), &self.tag, &[origin], &digest("value", value)].concat()
    }
}

/// A value and those who have signed it, its origin first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chain<V> {
    pub value: V,
    pub signatures: Vec<(Seat, Signature)>,
}

/// A chain that must leave at once for these members.
#[derive(Clone, Debug)]
pub struct Relay<V> {
    pub chain: Chain<V>,
    pub to: Vec<NodeKey>,
}

/// No honest member sends such a chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadChain {
    #[error("a chain has no signers, too many, a stranger or one twice")]
    Signers,
    #[error("a chain has a forged signature")]
    Forged,
}

pub struct Broadcast<V> {
    session: Session,
    me: Seat,
    accepted: BTreeMap<Seat, Vec<V>>,
}

impl<V: Clone + Eq + Serialize> Broadcast<V> {
    pub const VALUES_PER_ORIGIN: usize = 2;

    pub fn new(session: Session, me: Seat) -> Self {
        Self { session, me, accepted: BTreeMap::new() }
    }

    pub fn session(&self) -> &Session {
        &self.session
    }

    /// Starts this member's own broadcast. Call it once.
    pub fn propose(&mut self, identity: &Identity, value: V) -> Relay<V> {
        self.accepted.entry(self.me).or_default().push(value.clone());
        self.countersign(identity, self.me, Chain { value, signatures: Vec::new() })
    }

    /// Takes a chain from any member. One that is late or says nothing new costs no cryptography.
    pub fn receive(
        &mut self,
        identity: &Identity,
        now_ms: u64,
        chain: Chain<V>,
    ) -> Result<Option<Relay<V>>, BadChain> {
        let signers = self.signers(&chain)?;
        let (origin, round) = (chain.signatures[0].0, signers.len());
        let held = self.values(origin);
        let news = held.len() < Self::VALUES_PER_ORIGIN && !held.contains(&chain.value);
        if !news || now_ms > self.session.round_end_ms(round) {
            return Ok(None);
        }
        let signed = self.session.signed_bytes(origin, &chain.value);
        let signatures = signers.into_iter().zip(&chain.signatures);
        if !verify_all(signatures.map(|(key, (_, signature))| (key, &signed[..], *signature))) {
            return Err(BadChain::Forged);
        }
        self.accepted.entry(origin).or_default().push(chain.value.clone());
        let signed_by_me = chain.signatures.iter().any(|(seat, _)| *seat == self.me);
        let pass_on = round < self.session.rounds && !signed_by_me;
        Ok(pass_on.then(|| self.countersign(identity, origin, chain)))
    }

    /// What has been accepted from an origin so far. Two values convict it.
    pub fn values(&self, origin: Seat) -> &[V] {
        self.accepted.get(&origin).map_or(&[], Vec::as_slice)
    }

    /// The origins with exactly one value. Common to all honest members from [`Session::end_ms`] on.
    pub fn delivered(&self) -> impl Iterator<Item = (Seat, &V)> {
        self.accepted.iter().filter_map(|(origin, values)| match values.as_slice() {
            [value] => Some((*origin, value)),
            _ => None,
        })
    }

    fn signers(&self, chain: &Chain<V>) -> Result<Vec<NodeKey>, BadChain> {
        if !(1..=self.session.rounds).contains(&chain.signatures.len()) {
            return Err(BadChain::Signers);
        }
        let mut seen = BTreeSet::new();
        let key = |(seat, _): &(Seat, Signature)| {
            let member = self.session.members.get(usize::from(*seat));
            member.copied().filter(|_| seen.insert(*seat)).ok_or(BadChain::Signers)
        };
        chain.signatures.iter().map(key).collect()
    }

    fn countersign(&self, identity: &Identity, origin: Seat, mut chain: Chain<V>) -> Relay<V> {
        let signature = identity.sign(&self.session.signed_bytes(origin, &chain.value));
        chain.signatures.push((self.me, signature));
        let unsigned = |seat: &Seat| chain.signatures.iter().all(|(signer, _)| signer != seat);
        let members = (0..=Seat::MAX).zip(&self.session.members);
        let to = members.filter(|(seat, _)| unsigned(seat)).map(|(_, key)| *key).collect();
        Relay { chain, to }
    }
}

#[cfg(test)]
mod tests {
    use zeroize::Zeroizing;

    use super::*;

    fn members() -> (Vec<Identity>, Session) {
        let all: Vec<_> = (0..5).map(|i| Identity::from_seed(&Zeroizing::new([i; 32]))).collect();
        let members = all.iter().map(Identity::key).collect();
        (all, Session { tag: [7; 32], members, start_ms: 1000, round_ms: 100, rounds: 3 })
    }

    fn chain(value: i32, signers: &[Seat]) -> Chain<i32> {
        let (all, session) = members();
        let signed = session.signed_bytes(signers[0], &value);
        let sign = |seat: &Seat| (*seat, all[usize::from(*seat)].sign(&signed));
        Chain { value, signatures: signers.iter().map(sign).collect() }
    }

    #[test]
    fn each_signature_buys_one_round() {
        let (all, session) = members();
        let mut broadcast = Broadcast::new(session, 4);
        assert!(broadcast.receive(&all[4], 1101, chain(9, &[0])).unwrap().is_none());
        assert_eq!(broadcast.delivered().count(), 0);

        let relay = broadcast.receive(&all[4], 1200, chain(9, &[0, 1])).unwrap().unwrap();
        assert_eq!(relay.chain, chain(9, &[0, 1, 4]));
        assert_eq!(relay.to, [all[2].key(), all[3].key()]);
        assert_eq!(broadcast.delivered().collect::<Vec<_>>(), [(0, &9)]);
    }

    #[test]
    fn two_values_silence_an_origin_and_a_third_is_not_passed_on() {
        let (all, session) = members();
        let mut broadcast = Broadcast::new(session, 4);
        let mut passes_on = |value| broadcast.receive(&all[4], 1000, chain(value, &[0])).unwrap();
        assert_eq!(
            [1, 1, 2, 3].map(|value| passes_on(value).is_some()),
            [true, false, true, false]
        );
        assert_eq!(broadcast.delivered().count(), 0);
    }

    #[test]
    fn padded_and_forged_chains_are_refused() {
        let (all, session) = members();
        let mut broadcast = Broadcast::new(session, 4);
        let mut error = |chain| broadcast.receive(&all[4], 1000, chain).unwrap_err();
        assert_eq!(error(chain(9, &[0, 0])), BadChain::Signers);
        assert_eq!(error(chain(9, &[0, 1, 2, 3])), BadChain::Signers);
        assert_eq!(error(Chain { value: 9, signatures: Vec::new() }), BadChain::Signers);
        assert_eq!(error(Chain { value: 8, ..chain(9, &[0]) }), BadChain::Forged);
    }
}
