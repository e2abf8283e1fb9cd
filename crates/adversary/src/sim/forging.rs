//! What a script makes with the liars' identities, and how it asks honest stations to sign that.

use std::collections::BTreeSet;

use basin_protocol::agreement::{Grounded, Proposal, Report, ReportList};
use basin_protocol::consensus::{FIRST_ROUND, Phase, Settled, Span, Vote};
use basin_protocol::seats::Seat;
use basin_protocol::signing::{Call, Topic};
use basin_protocol::statement::{Signatures, Statement};
use basin_protocol::verdict::Verdict;
use basin_protocol::wire::{Message, ShownPermit, ToStation, ToWitness};
use basin_reading::Epoch;

use super::{NodeId, World};

impl World {
    /// A report that this station has signed, with its seat.
    pub fn forge_report(&self, station: NodeId, epoch: Epoch, level_mm: i32) -> (Seat, Report) {
        let node = self.node(station);
        let (roster, _) = self.rosters.last_listing(&node.member.key).expect("it was a member");
        let seat = roster.station_seat(&node.member.key).expect("it is a station");
        (seat, Report::new(roster, epoch, level_mm, &node.identity))
    }

    /// A permit with the prevotes and precommits of just these witnesses of one roster.
    pub fn forge_permit(
        &self,
        (witnesses, generation): (&[NodeId], u64),
        (epoch, level_mm): (Epoch, i32),
        reports: ReportList,
    ) -> Settled<Verdict> {
        let roster = self.rosters.get(generation).expect("the roster has been made");
        let votes_on = |vote: Vote| {
            let nodes = witnesses.iter().map(|&id| self.node(id));
            let votes = nodes.filter_map(|it| {
                Some((roster.witness_seat(&it.member.key)?, vote.sign(roster.scope, &it.identity)))
            });
            Signatures(votes.collect())
        };
        let mut proposal = Proposal { epoch, generation, level_mm, prevotes: Default::default() };
        proposal.prevotes = votes_on(proposal.prevote());
        let value = Verdict::Level(Box::new(Grounded::new(proposal, roster, &reports)));
        let (span, votes) = (Span::one(epoch), Signatures::default());
        let unsigned = Settled { span, round: FIRST_ROUND, generation, value, votes };
        Settled { votes: votes_on(Vote(Phase::Precommit, unsigned.ballot())), ..unsigned }
    }

    /// Calls these stations to sign, and returns the levels for which they have given a share 4Δ later.
    pub fn levels_given_a_share(
        &mut self,
        coordinator: NodeId,
        asked: &[(NodeId, &Settled<Verdict>)],
    ) -> BTreeSet<i32> {
        let signed = self.call_to_sign(coordinator, asked);
        self.run_for_ms(4 * self.delta_ms());
        signed()
    }

    /// The coordinator shows each of these stations its permit at once, and calls it to sign with the
    /// newest sharing. The result tells, at any later time, the levels for which it has been given a share.
    pub fn call_to_sign(
        &mut self,
        coordinator: NodeId,
        asked: &[(NodeId, &Settled<Verdict>)],
    ) -> impl Fn() -> BTreeSet<i32> + use<> {
        let replies = self.tap(move |letter, message| match message {
            Message::ToWitness(ToWitness::Signing(reply)) if letter.to == coordinator => {
                Some((letter.from, reply))
            }
            _ => None,
        });
        // No honest coordinator's attempt has this number.
        let number = self.now_ms() as u32 ^ u32::MAX;
        for &(station, permit) in asked {
            let vault = self.node(station).disk.vault();
            let Some(held) = vault.shares().next_back() else { continue };
            let (topic, sharing) = (Topic::Reading(permit.span.first), held.name.id.slot);
            let call = |attempt| {
                let permit = Some(ShownPermit::Whole(Box::new(permit.clone())));
                let call = Call { topic, sharing, attempt };
                Message::ToStation(ToStation::Signing { permit, call }).encode()
            };
            self.inject(coordinator, station, call(None));
            let offer = replies.borrow().iter().rfind(|it| it.0 == station).map(|it| it.1);
            let attempt = offer.map(|offer| {
                let others = (0..).filter(|seat| *seat != held.share.holder());
                let seats = others.take(held.sharing.threshold() - 1).chain([held.share.holder()]);
                crate::liar::made_up_attempt(number, seats, offer.commitment)
            });
            self.inject(coordinator, station, call(attempt));
        }
        let asked =
            Vec::from_iter(asked.iter().map(|(station, it)| (*station, it.value.level_mm())));
        let has_signed = move |station| {
            let is_its_share = |share: Option<(u32, _)>| share.is_some_and(|it| it.0 == number);
            replies.borrow().iter().any(|(from, it)| *from == station && is_its_share(it.share))
        };
        move || asked.iter().filter(|it| has_signed(it.0)).filter_map(|it| it.1).collect()
    }
}
