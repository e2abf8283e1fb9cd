//! The signer's side of one hearing.

use std::collections::BTreeMap;

use basin_reading::Roster;
use basin_threshold::{Commitment, Nonce, Share, Sharing};

use super::{MAX_PARALLEL, max_attempts};
use crate::Lane;
use crate::context::Cx;
use crate::motion::Permit;
use crate::offence::Offence;
use crate::seats::Seat;
use crate::wire::{Hearing, Message, Signing};

/// The dealings with one coordinator.
#[derive(Default)]
struct Channel {
    nonces: Vec<Nonce>,
    answered: usize,
    /// Requests that wait for the permit, each with the nonce that it names.
    requests: Vec<(u8, BTreeMap<Seat, Commitment>, Nonce)>,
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
        while channel.nonces.len() + channel.requests.len() < MAX_PARALLEL {
            channel.nonces.push(Nonce::draw(share, cx.rng));
        }
        for commitment in channel.nonces.iter().map(Nonce::commitment).collect::<Vec<_>>() {
            self.send(cx, roster, to, Signing::Ready { commitment, wants_permit });
        }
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
        let named = |nonce: &Nonce| signers.iter().any(|(_, listed)| *listed == nonce.commitment());
        if let Some(at) = channel.nonces.iter().position(named)
            && channel.answered < max_attempts(roster)
        {
            let nonce = channel.nonces.remove(at);
            channel.requests.push((attempt, signers.into_iter().collect(), nonce));
        }
        Ok(())
    }

    pub fn has_requests(&self) -> bool {
        self.channels.values().any(|channel| !channel.requests.is_empty())
    }

    /// Gives a share to every waiting request. The permit must be on the disk.
    pub fn answer(
        &mut self,
        cx: &mut Cx,
        roster: &Roster,
        (sharing, share): (&Sharing, &Share),
        permit: &Permit,
    ) {
        let message = permit.motion().message(cx.charter);
        let mut replies = Vec::new();
        for (coordinator, channel) in &mut self.channels {
            for (attempt, signers, nonce) in std::mem::take(&mut channel.requests) {
                channel.answered += 1;
                let fresh = Nonce::draw(share, cx.rng);
                let next = fresh.commitment();
                channel.nonces.push(fresh);
                match basin_threshold::sign(sharing, share, nonce, &message, &signers) {
                    Ok(share) => {
                        replies.push((*coordinator, Signing::Share { attempt, share, next }))
                    }
                    Err(_) => {
                        let key = roster.stations[usize::from(*coordinator)].key;
                        cx.blame(key, Err(Offence::BadRequest));
                    }
                }
            }
        }
        for (coordinator, reply) in replies {
            cx.count("basin_signature_shares_total");
            self.send(cx, roster, coordinator, reply);
        }
    }

    fn send(&self, cx: &mut Cx, roster: &Roster, to: Seat, signing: Signing) {
        let to = roster.stations[usize::from(to)].key;
        cx.send(Lane::Urgent, [to], Message::Signing(self.hearing, signing));
    }
}
