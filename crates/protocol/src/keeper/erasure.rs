//! Ending a generation, by erasing its shares.
//!
//! Old shares still fit the key, so until they are gone a station that is taken over yields one of
//! each generation. But a quorum of confirmations may be nearly all lies, and erasing on their word
//! could leave the key with the liars. So it takes a confirmation from *every* station of the new
//! roster, or the authority's order.

use basin_reading::NodeKey;

use super::order::SignedOrder;
use super::vault::Tag;
use super::{Keeper, Message, Reign, Standing, send};
use crate::context::Cx;
use crate::machine::Severity;
use crate::motion::{Slot, Topic};
use crate::seats::Seats;
use crate::statement::Digest;

impl Keeper {
    pub(super) fn holds_share(&self) -> bool {
        self.reign.sharing.as_ref().is_some_and(|sharing| self.vault.share(sharing).is_some())
    }

    pub(super) fn old_shares(&self) -> usize {
        self.vault.tags().filter(|tag| tag.generation < self.reign.roster.generation).count()
    }

    pub(super) fn unconfirmed(&self) -> Seats {
        let Reign { roster, digest, .. } = &self.reign;
        Seats::all(roster.stations.len()).without(self.confirmations.seats(roster, digest))
    }

    /// The shares of successors that this station has confirmed, and that may yet be signed.
    pub(super) fn pending(&self) -> impl Iterator<Item = &Tag> {
        self.vault.tags().filter(|tag| tag.generation == self.reign.roster.generation + 1)
    }

    /// The slots to ask about. Pending shares go when a successor is signed, and asking troubles
    /// every peer, so a few are left to wait.
    pub fn slots_to_settle(&self) -> impl Iterator<Item = Slot> {
        const FEW: usize = 8;
        let crowded = self.pending().count() > FEW;
        self.pending().filter(move |_| crowded).flat_map(slots_of)
    }

    /// Confirmations are kept in memory only, and a repair may have brought more since.
    pub(super) fn inquire(&mut self, cx: &mut Cx) {
        if self.holds_share() {
            self.confirmations.take(self.me, self.reign.digest);
        }
        if self.old_shares() > 0 {
            let silent = self.unconfirmed().keys(&self.reign.roster.stations);
            send(cx, silent, Message::Inquire(self.reign.digest));
        }
    }

    pub(super) fn on_inquiry(&self, cx: &mut Cx, from: NodeKey, generation: Digest) {
        if generation == self.reign.digest && self.holds_share() {
            send(cx, vec![from], Message::Confirm(generation));
        }
        if let Some(order) = self.retirement.clone() {
            send(cx, vec![from], Message::Order(Box::new(order)));
        }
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
        let lapsed = |tag: &Tag| slots_of(tag).all(|slot| standing.lapsed.contains(&slot));
        self.vault.erase(cx, |tag| tag.generation == generation + 1 && lapsed(tag));
        // Until the new generation is in force, the old shares sign.
        if cx.now_ms < self.reign.from_ms {
            return;
        }
        let confirmed = if self.unconfirmed().is_empty() { generation } else { 0 };
        let ended = self.ended_before.max(confirmed).max(self.retired_before().min(generation));
        self.ended_before = ended;
        if self.vault.erase(cx, |tag| tag.generation < ended) {
            cx.notice(Severity::Info, format!("erased the shares from before generation {ended}"));
        }
    }
}

fn slots_of(tag: &Tag) -> impl Iterator<Item = Slot> + use<> {
    let topic = Topic::Succession(tag.generation.saturating_sub(1));
    tag.slots.clone().map(move |epoch| Slot { epoch, topic })
}
