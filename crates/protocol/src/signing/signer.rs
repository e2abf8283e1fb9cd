//! The signer's side of one hearing.

use std::collections::BTreeMap;

use basin_reading::Roster;
use basin_threshold::{Commitment, Nonce, Share, Sharing};

use super::{max_rounds, opening};
use crate::Lane;
use crate::context::Cx;
use crate::motion::Permit;
use crate::offence::Offence;
use crate::seats::{Seat, Seats};
use crate::wire::{Hearing, Message, Signing};

type List = Vec<(Seat, Commitment)>;

/// A nonce whose commitment a coordinator has been sent.
struct Offer {
    nonce: Nonce,
    /// A request for `nonce` that waits for the permit.
    request: Option<(u8, List)>,
}

/// The dealings with one coordinator.
#[derive(Default)]
struct Channel {
    offers: Vec<Offer>,
    answered: usize,
    /// The latest slates by attempt, and a pick that has overtaken its slate.
    slates: BTreeMap<u8, List>,
    pick: Option<(u8, Seats)>,
}

impl Channel {
    /// A signer that owes a share is on two more slates at most, which may overtake its pick.
    const SLATES: usize = 3;

    /// One for a nonce that is gone is dropped: the coordinator has been sent the one that replaced it.
    fn keep(&mut self, roster: &Roster, attempt: u8, signers: List) -> Result<(), Offence> {
        if signers.len() != roster.quorum().honest_alone() {
            return Err(Offence::BadRequest);
        }
        let is_listed = |it: &&mut Offer| signers.iter().any(|(_, c)| *c == it.nonce.commitment());
        if let Some(offer) = self.offers.iter_mut().find(is_listed) {
            offer.request = Some((attempt, signers));
        }
        Ok(())
    }

    /// The offer with the earliest request, unless the coordinator has had all that it can need.
    fn next_due(&self, roster: &Roster) -> Option<usize> {
        let attempts = self.offers.iter().map(|offer| Some(offer.request.as_ref()?.0));
        let waiting = attempts.enumerate().filter_map(|(at, attempt)| Some((attempt?, at)));
        let is_allowed = self.answered + 1 < max_rounds(roster) + self.offers.len();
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

    /// The commitments that are held out to a coordinator: at least `count`.
    fn stock(&mut self, cx: &mut Cx, share: &Share, to: Seat, count: usize) -> Vec<Commitment> {
        let offers = &mut self.channels.entry(to).or_default().offers;
        let fresh = || Offer { nonce: Nonce::draw(share, cx.rng), request: None };
        offers.resize_with(count.max(offers.len()), fresh);
        offers.iter().map(|offer| offer.nonce.commitment()).collect()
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
        let commitment = self.stock(cx, share, to, 1)[0];
        self.send(cx, roster, to, Signing::Ready { commitment, wants_permit });
    }

    /// Lets a coordinator work ahead.
    pub fn enlist(&mut self, cx: &mut Cx, roster: &Roster, share: &Share, to: Seat) {
        let commitments = self.stock(cx, share, to, opening::NONCES);
        self.send(cx, roster, to, Signing::Enlist(commitments));
    }

    /// Keeps what a coordinator asks until [`Signer::answer`].
    pub fn take(&mut self, roster: &Roster, from: Seat, signing: Signing) -> Result<(), Offence> {
        let mut unheeded = Channel::default();
        let channel = self.channels.get_mut(&from).unwrap_or(&mut unheeded);
        match signing {
            Signing::Request { attempt, signers } => return channel.keep(roster, attempt, signers),
            Signing::Slate { signers, .. } if signers.len() > roster.stations.len() => {
                return Err(Offence::BadRequest);
            }
            Signing::Slate { attempt, signers } => drop(channel.slates.insert(attempt, signers)),
            Signing::Pick { attempt, signers } => {
                channel.pick = channel.pick.max(Some((attempt, signers)))
            }
            _ => {}
        }
        if channel.slates.len() > Channel::SLATES {
            channel.slates.pop_first();
        }
        let Some((attempt, picked)) = channel.pick else { return Ok(()) };
        let Some(mut signers) = channel.slates.remove(&attempt) else { return Ok(()) };
        signers.retain(|(seat, _)| picked.contains(*seat));
        channel.pick = None;
        channel.keep(roster, attempt, signers)
    }

    /// The coordinators whose requests wait.
    pub fn requesters(&self, roster: &Roster) -> Vec<Seat> {
        let waiting = self.channels.iter().filter(|(_, it)| it.next_due(roster).is_some());
        waiting.map(|(coordinator, _)| *coordinator).collect()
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
        let Some(offer) = channel.next_due(roster).map(|at| &mut channel.offers[at]) else {
            return;
        };
        let Some((attempt, signers)) = offer.request.take() else { return };
        channel.answered += 1;
        let nonce = std::mem::replace(&mut offer.nonce, Nonce::draw(share, cx.rng));
        let (next, message) = (offer.nonce.commitment(), permit.motion().message(cx.charter));
        let signers = signers.into_iter().collect();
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
