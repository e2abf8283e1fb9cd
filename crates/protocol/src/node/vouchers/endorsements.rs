//! Gathering the last voucher's members' signatures on a roster that has no voucher yet (S8).
//!
//! A dam would otherwise have no bracket under a roster that begins while too few stations can sign. Nothing here
//! is saved or bears on a vote: a node that lacks an endorsement offers its own word once an epoch, and is sent one.

use basin_reading::{Endorsement, NodeKey, Signature};

use crate::machine::{Action, Publication};
use crate::node::{Node, Turn};
use crate::offence::Offence;
use crate::statement::Digest;
use crate::voucher;
use crate::wire::Message;

type Words = Vec<(NodeKey, Signature)>;

fn endorse(roster: Digest, words: Words) -> Message {
    Message::Voucher(voucher::Message::Endorse(roster, words))
}

impl Node {
    /// `None` unless it holds enough words, by the voucher that it holds.
    fn endorsement_of(&self, roster: Digest) -> Option<Words> {
        let base = self.known.voucher.text(&self.known.rosters)?;
        let words = self.known.voucher.endorsements.get(&roster)?;
        Endorsement::are_enough(&base, |key| words.contains_key(key))
            .then(|| words.clone().into_iter().collect())
    }

    /// Once an epoch, while the roster in force has no voucher. A witness asks the stations too, since
    /// they may hold the word of a leaver that has gone since.
    pub(super) fn endorse(&self, turn: &mut Turn, roster: Digest) {
        let identity = self.station.as_ref().map(|it| it.identity());
        let identity = identity.or(self.witness.as_ref().map(|it| it.identity()));
        let has_a_base = self.known.voucher.text(&self.known.rosters).is_some();
        if let Some(identity) =
            identity.filter(|_| has_a_base && self.endorsement_of(roster).is_none())
        {
            let text = Endorsement::message(self.known.rosters.charter().reach, &roster.0);
            let is_witness = self.witness.is_some();
            let peers = self.known.peers.iter().filter(|(_, it)| is_witness || it.is_witness);
            let to = peers.map(|(key, _)| *key).chain([self.known.me]).collect();
            turn.send(to, &endorse(roster, vec![(self.known.me, identity.sign(text.as_bytes()))]));
        }
    }

    pub(super) fn on_endorsing_words(
        &mut self,
        turn: &mut Turn,
        from: NodeKey,
        (digest, words): (Digest, Words),
    ) -> Result<(), Offence> {
        if let Some(held) = self.endorsement_of(digest) {
            // A witness has sent it to all as it became whole, so this answer is for one that has missed that.
            if words.len() == 1 && from != self.known.me {
                self.serve(turn, from, &endorse(digest, held));
            }
            return Ok(());
        }
        // The sender's clock may be a little ahead, so a roster counts before its date too.
        let (rosters, held) = (&self.known.rosters, &mut self.known.voucher);
        let current = rosters.since(rosters.in_force(self.now_ms).generation);
        held.endorsements.retain(|digest, _| current.iter().any(|it| it.scope == *digest));
        let roster = current.iter().find(|it| it.scope == digest);
        let Some((roster, base)) = roster.zip(held.text(rosters)) else { return Ok(()) };
        if !voucher::voucher_of(roster).replaces(&base) {
            return Ok(());
        }
        let (roster_text, text) = (roster.message(), Endorsement::message(base.reach, &digest.0));
        let checked = held.endorsements.entry(digest).or_default();
        for word @ (key, signature) in &words {
            let is_member = base.stations.iter().chain(&base.witnesses).any(|it| it.1 == *key);
            if is_member && !checked.contains_key(key) {
                Endorsement::check_word(&text, word).map_err(|_| Offence::Forged)?;
                checked.insert(*key, *signature);
            }
            if Endorsement::are_enough(&base, |key| checked.contains_key(key)) {
                break;
            }
        }
        if let Some(words) = self.endorsement_of(digest) {
            if self.witness.is_some() {
                turn.send(self.peers_but(None), &endorse(digest, words.clone()));
            }
            let endorsement = Endorsement { roster_text, words };
            turn.actions.push(Action::Publish(Publication::Endorsement(endorsement.into())));
        }
        Ok(())
    }
}
