//! The signer's side of one hearing.

use std::collections::BTreeMap;

use basin_reading::Roster;
use basin_threshold::{Commitment, Nonce, Share, Sharing};

use super::max_attempts;
use crate::Lane;
use crate::context::Cx;
use crate::motion::Permit;
use crate::offence::Offence;
use crate::seats::Seat;
use crate::wire::{Hearing, Message, Signing};

/// The dealings with one coordinator.
struct Channel {
    nonce: Nonce,
    answered: usize,
    /// A request for `nonce` that waits for the permit.
    request: Option<(u8, BTreeMap<Seat, Commitment>)>,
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
        let fresh = || Channel { nonce: Nonce::draw(share, cx.rng), answered: 0, request: None };
        let commitment = self.channels.entry(to).or_insert_with(fresh).nonce.commitment();
        self.send(cx, roster, to, Signing::Ready { commitment, wants_permit });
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
        let commitment = channel.nonce.commitment();
        let current = signers.iter().any(|(_, listed)| *listed == commitment);
        if current && channel.answered < max_attempts(roster) {
            channel.request = Some((attempt, signers.into_iter().collect()));
        }
        Ok(())
    }

    /// The coordinators whose requests wait.
    pub fn requesters(&self) -> Vec<Seat> {
        let waiting = self.channels.iter().filter(|(_, channel)| channel.request.is_some());
        waiting.map(|(coordinator, _)| *coordinator).collect()
    }

    /// Gives a share for a coordinator's waiting request. The permit must be on the disk.
    pub fn answer(
        &mut self,
        cx: &mut Cx,
        roster: &Roster,
        to: Seat,
        (sharing, share): (&Sharing, &Share),
        permit: &Permit,
    ) {
        let Some(channel) = self.channels.get_mut(&to) else { return };
        let Some((attempt, signers)) = channel.request.take() else { return };
        channel.answered += 1;
        let nonce = std::mem::replace(&mut channel.nonce, Nonce::draw(share, cx.rng));
        let (next, message) = (channel.nonce.commitment(), permit.motion().message(cx.charter));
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
