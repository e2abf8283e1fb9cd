//! The signer's side of one hearing.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use basin_reading::Roster;
use basin_threshold::{Commitment, Nonce, Share, Sharing};

use super::{max_rounds, opening};
use crate::Lane;
use crate::context::Cx;
use crate::motion::Permit;
use crate::offence::Offence;
use crate::seats::Seat;
use crate::wire::{Hearing, Message, Signing};

/// A nonce whose commitment a coordinator has been sent.
struct Offer {
    nonce: Nonce,
    /// A request for `nonce` that waits for the permit.
    request: Option<(u8, BTreeMap<Seat, Commitment>)>,
}

/// The dealings with one coordinator.
#[derive(Default)]
struct Channel {
    offers: Vec<Offer>,
    answered: usize,
    /// It has just had a share, and more of its requests wait. Those go after the mail, which may
    /// hold another coordinator's only request, or the signature.
    is_resting: bool,
}

impl Channel {
    fn draw(&mut self, cx: &mut Cx, share: &Share) -> Commitment {
        let nonce = Nonce::draw(share, cx.rng);
        let commitment = nonce.commitment();
        self.offers.push(Offer { nonce, request: None });
        commitment
    }

    /// The commitment of a nonce that no request waits for, drawn if there is none.
    fn unasked(&mut self, cx: &mut Cx, share: &Share) -> Commitment {
        let unasked = self.offers.iter().find(|offer| offer.request.is_none());
        unasked.map(|offer| offer.nonce.commitment()).unwrap_or_else(|| self.draw(cx, share))
    }

    /// The offer with the earliest request, unless the coordinator has had all that it can need.
    fn next_due(&self, roster: &Roster) -> Option<usize> {
        let attempts = self.offers.iter().map(|offer| Some(offer.request.as_ref()?.0));
        let waiting = attempts.enumerate().filter_map(|(at, attempt)| Some((attempt?, at)));
        let is_allowed = !self.is_resting && self.answered < max_rounds(roster);
        waiting.min().map(|(_, at)| at).filter(|_| is_allowed)
    }
}

pub struct Signer {
    hearing: Hearing,
    /// Only coordinators that this signer has turned to. No other can make it work.
    channels: BTreeMap<Seat, Channel>,
}

impl Signer {
    pub fn new(hearing: Hearing) -> Self {
        Self { hearing, channels: BTreeMap::new() }
    }

    /// Tells a coordinator that this signer is ready, or reminds it.
    pub fn offer(
        &mut self,
        cx: &mut Cx,
        roster: &Roster,
        share: &Share,
        to: Seat,
        wants_permit: bool,
    ) {
        let channel = self.channels.entry(to).or_default();
        // Even one that has been asked for, or each reminder would give a liar another request.
        let held = channel.offers.first().map(|offer| offer.nonce.commitment());
        let commitment = held.unwrap_or_else(|| channel.draw(cx, share));
        self.send(cx, roster, to, Signing::Ready { commitment, wants_permit });
    }

    /// Lets a coordinator send its opening ahead.
    pub fn enlist(&mut self, cx: &mut Cx, roster: &Roster, share: &Share, to: Seat) {
        let Entry::Vacant(vacant) = self.channels.entry(to) else { return };
        let channel = vacant.insert(Channel::default());
        let commitments = (0..opening::NONCES).map(|_| channel.draw(cx, share)).collect();
        self.send(cx, roster, to, Signing::Enlist(commitments));
    }

    /// Keeps a request until [`Signer::answer`]. One for a nonce that is gone is dropped: the
    /// coordinator has been sent the one that replaced it.
    pub fn take_request(
        &mut self,
        roster: &Roster,
        from: Seat,
        attempt: u8,
        signers: Vec<(Seat, Commitment)>,
    ) -> Result<(), Offence> {
        if signers.len() != roster.quorum().honest_alone() {
            return Err(Offence::BadRequest);
        }
        let Some(channel) = self.channels.get_mut(&from) else { return Ok(()) };
        let is_listed = |it: &&mut Offer| signers.iter().any(|(_, c)| *c == it.nonce.commitment());
        if let Some(offer) = channel.offers.iter_mut().find(is_listed) {
            offer.request = Some((attempt, signers.into_iter().collect()));
        }
        Ok(())
    }

    /// The coordinators whose requests wait.
    pub fn requesters(&self, roster: &Roster) -> Vec<Seat> {
        let waiting = self.channels.iter().filter(|(_, it)| it.next_due(roster).is_some());
        waiting.map(|(coordinator, _)| *coordinator).collect()
    }

    pub fn has_answered(&self) -> bool {
        self.channels.values().any(|channel| channel.answered > 0)
    }

    /// Whether requests wait only for [`Signer::resume`].
    pub fn is_resting(&self) -> bool {
        self.channels.values().any(|channel| channel.is_resting)
    }

    /// Call when the mail has been read.
    pub fn resume(&mut self) {
        self.channels.values_mut().for_each(|channel| channel.is_resting = false);
    }

    /// Gives a share for a coordinator's earliest request. The permit must be on the disk.
    pub fn answer(
        &mut self,
        cx: &mut Cx,
        roster: &Roster,
        to: Seat,
        (sharing, share): (&Sharing, &Share),
        permit: &Permit,
    ) {
        let Some(channel) = self.channels.get_mut(&to) else { return };
        let Some(at) = channel.next_due(roster) else { return };
        let Some((attempt, signers)) = channel.offers[at].request.take() else { return };
        channel.answered += 1;
        let nonce = channel.offers.remove(at).nonce;
        channel.is_resting = channel.next_due(roster).is_some();
        let (next, message) = (channel.unasked(cx, share), permit.motion().message(cx.charter));
        match basin_threshold::sign(sharing, share, nonce, &message, &signers) {
            Ok(share) => {
                cx.count("basin_signature_shares_total");
                self.send(cx, roster, to, Signing::Share { attempt, share, next });
            }
            Err(_) => cx.blame(roster.stations[usize::from(to)].key, Err(Offence::BadRequest)),
        }
    }

    fn send(&self, cx: &mut Cx, roster: &Roster, to: Seat, signing: Signing) {
        let to = roster.stations[usize::from(to)].key;
        cx.send(Lane::Urgent, [to], Message::Signing(self.hearing, signing));
    }
}
