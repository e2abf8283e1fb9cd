//! Ending a generation, by erasing its shares.
//!
//! Old shares still fit the key, so until they are gone a station that is taken over yields one of
//! each generation. But a quorum of confirmations may be nearly all lies, and erasing on their word
//! could leave the key with the liars. So it takes a confirmation from *every* station of the new
//! roster, or the authority's order; or the word of more stations than can lie that they had one of these.
//!
//! The confirmations that let a successor be proposed do not count. A station may drop the share that
//! it confirmed to make room for later ones, and the successor may be signed after that. Only
//! a station that knows the generation to be signed gives the [`tenure`] that ends the older ones.

use basin_reading::NodeKey;

use super::order::SignedOrder;
use super::vault::Tag;
use super::{Keeper, Message, Reign, Standing, send};
use crate::context::Cx;
use crate::machine::{Label, Severity};
use crate::seats::{Seat, Seats, seat_of};
use crate::statement::{Digest, digest};

/// Saved, because a generation that nobody remembers as ended stays an ancestor, and room for those is limited.
pub(super) const ENDED_BEFORE: &str = "ended-before";

impl Keeper {
    pub(super) fn holds_share(&self) -> bool {
        self.reign.sharing.as_ref().is_some_and(|sharing| self.vault.share(sharing).is_some())
    }

    pub(super) fn old_shares(&self) -> usize {
        self.vault.tags().filter(|tag| tag.generation < self.reign.roster.generation).count()
    }

    pub(super) fn unconfirmed(&self) -> Seats {
        let Reign { roster, digest, .. } = &self.reign;
        // One that pleads has lost its share since, and its old disk may hold an old one.
        let confirmed = self.confirmations.seats(roster, &tenure(digest));
        let holds = |seat: &Seat| confirmed.contains(*seat) && !self.causes.has_plea(*seat);
        Seats::all(roster.stations.len()).iter().filter(|seat| !holds(seat)).collect()
    }

    /// Keeps the shares of only the latest successors that this station has confirmed. One that is
    /// elected is signed sooner or later, so the favourites' stay however old they are.
    fn thin_pending_shares(&mut self, cx: &mut Cx, standing: &Standing) {
        const KEPT: usize = 32;
        let is_spare = |tag: &Tag| {
            tag.generation == self.reign.roster.generation + 1
                && standing.favourites.iter().flatten().all(|it| it.sharing != tag.sharing)
        };
        let mut ages: Vec<_> =
            self.vault.tags().filter(|tag| is_spare(tag)).map(|tag| *tag.slots.start()).collect();
        ages.sort_unstable();
        if let Some(too_old) = ages.into_iter().nth_back(KEPT) {
            self.vault.erase(cx, |tag| is_spare(tag) && *tag.slots.start() <= too_old);
        }
    }

    /// Tells these stations that this one keeps a share of the newest generation, if it does.
    pub(super) fn confirm_tenure(&mut self, cx: &mut Cx, to: Vec<NodeKey>) {
        if self.holds_share() {
            let tenure = tenure(&self.reign.digest);
            self.confirmations.take(self.me, tenure);
            send(cx, to, Message::Confirm(tenure));
        }
    }

    /// Confirmations are kept in memory only, and a repair may have brought more since.
    pub(super) fn inquire(&mut self, cx: &mut Cx) {
        self.confirm_tenure(cx, Vec::new());
        if self.old_shares() > 0 && cx.now_ms >= self.reign.from_ms {
            // Now and then all are asked, in case this station missed an order to erase.
            const EPOCHS: u64 = 12;
            let stations = &self.reign.roster.stations;
            let everybody = cx.epoch().is_multiple_of(EPOCHS);
            let asked = if everybody { Seats::all(stations.len()) } else { self.unconfirmed() };
            send(cx, asked.keys(stations), Message::Inquire(self.reign.digest));
        }
    }

    pub(super) fn on_inquiry(&mut self, cx: &mut Cx, from: NodeKey, generation: Digest) {
        if generation == self.reign.digest {
            self.confirm_tenure(cx, vec![from]);
        }
        if self.ended_before > self.reign.charge.ended_before() {
            send(cx, vec![from], Message::Ended(self.ended_before));
        }
    }

    pub(super) fn on_ended(&mut self, from: NodeKey, generation: u64) {
        let seat = seat_of(&self.reign.roster.stations, &from);
        self.ended_elsewhere.extend(seat.map(|seat| (seat, generation)));
    }

    /// Every generation before this one is ended, on the word of at least one honest station.
    fn ended_by_hearsay(&self) -> u64 {
        let mut ends: Vec<_> = self.ended_elsewhere.values().copied().collect();
        ends.sort_unstable();
        let told = ends.into_iter().nth_back(self.reign.roster.quorum().max_faulty());
        told.unwrap_or(0).max(self.reign.charge.ended_before())
    }

    /// Takes a genuine order to erase, and says whether it is news.
    pub(super) fn retire(&mut self, signed: &SignedOrder) -> bool {
        let news = self.retired_before() < signed.order.generation;
        if news {
            self.retirement = Some(signed.clone());
        }
        news
    }

    fn retired_before(&self) -> u64 {
        self.retirement.as_ref().map_or(0, |signed| signed.order.generation)
    }

    pub(super) fn erase_spent_shares(&mut self, cx: &mut Cx, standing: &Standing) {
        let generation = self.reign.roster.generation;
        self.thin_pending_shares(cx, standing);
        // Until the new generation is in force, the old shares sign.
        if cx.now_ms < self.reign.from_ms {
            return;
        }
        let confirmed = if self.unconfirmed().is_empty() { generation } else { 0 };
        let told = self.retired_before().max(self.ended_by_hearsay()).min(generation);
        let ended = self.ended_before.max(confirmed).max(told);
        if ended > std::mem::replace(&mut self.ended_before, ended) {
            cx.put(Label(ENDED_BEFORE.into()), &ended);
        }
        if self.vault.erase(cx, |tag| tag.generation < ended) {
            cx.notice(Severity::Info, format!("erased the shares from before generation {ended}"));
        }
    }
}

/// What a station confirms once the generation with this digest is signed.
pub fn tenure(generation: &Digest) -> Digest {
    digest("tenure", generation)
}
