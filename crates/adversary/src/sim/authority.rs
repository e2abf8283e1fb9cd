//! The authority and its operator, who do what `basin swap` and `basin retire` do.

use basin_protocol::keeper::{Change, Order, Report, SignedOrder};
use basin_reading::{Member, Roster};
use rand::Rng;
use rand::seq::SliceRandom;

use super::{Dice, NodeId, World};

impl World {
    const ORDER_VALID_MS: u64 = 60 * 60 * 1000;

    /// The nodes in the newest roster's seats.
    pub fn seated(&self) -> Vec<NodeId> {
        let stations = self.roster().map_or(&self.charter.founders, |roster| &roster.stations);
        stations.iter().filter_map(|station| self.id_of(&station.key)).collect()
    }

    pub fn generation(&self) -> u64 {
        self.roster().map_or(0, |roster| roster.generation)
    }

    /// What a station says of its shares; `None` while it is down.
    pub fn key_report(&self, id: NodeId) -> Option<Report> {
        serde_json::from_str(self.node(id).status()?.documents.get(Report::NAME)?).ok()
    }

    pub fn draft_order(&self, change: Change) -> Order {
        let (reach, generation, issued_ms) = (self.charter.reach, self.generation(), self.now_ms());
        Order { reach, generation, issued_ms, expires_ms: issued_ms + Self::ORDER_VALID_MS, change }
    }

    pub fn swap_order(&self, outgoing: NodeId, incoming: NodeId) -> SignedOrder {
        let outgoing = self.node(outgoing).member.name.clone();
        let incoming = self.node(incoming).member.clone();
        self.draft_order(Change::Swap { outgoing, incoming }).sign(&self.authority)
    }

    /// Hands an order to every station of the roster that is up.
    pub fn hand_in(&mut self, order: &SignedOrder) {
        for id in self.seated() {
            self.order(id, order.to_bytes());
        }
    }

    pub fn is_in_force(&self, id: NodeId) -> bool {
        let seats = |roster: &Roster| roster.members().any(|it| *it == self.node(id).member);
        self.roster_at(self.epoch()).is_some_and(seats)
    }

    /// Orders a swap, again in every epoch, until the new roster is in force. Returns how long
    /// that took, or `None` if `limit_ms` passed first.
    pub fn swap(&mut self, outgoing: NodeId, incoming: NodeId, limit_ms: u64) -> Option<u64> {
        let (order, started_ms) = (self.swap_order(outgoing, incoming), self.now_ms());
        while !self.is_in_force(incoming) {
            let deadline_ms = self.charter.schedule.deadline_ms(self.epoch());
            if deadline_ms > started_ms + limit_ms {
                return None;
            }
            self.hand_in(&order);
            self.run_to_ms(deadline_ms);
        }
        self.spread_contacts();
        Some(self.now_ms() - started_ms)
    }

    /// Orders every station that is up, in the roster or not, to erase its old shares.
    pub fn retire(&mut self) {
        self.order_retirement();
        // An erasure is durable once the station next sends.
        self.run_epochs(1);
    }

    fn order_retirement(&mut self) {
        let order = self.draft_order(Change::Retire).sign(&self.authority);
        for id in self.ids(super::Role::Station) {
            self.order(id, order.to_bytes());
        }
    }

    /// Now and then swaps any station or witness, or retires old shares, and returns the newcomer.
    /// Like a careful operator, it waits until every honest station has its share.
    pub(super) fn operate(&mut self, dice: &mut Dice) -> Option<NodeId> {
        let holds = |id: NodeId| {
            let is_sound = |it: Report| it.holds_share && it.generation == self.generation();
            !self.node(id).honest || self.key_report(id).is_some_and(is_sound)
        };
        if self.standing_order.is_some() || !self.seated().into_iter().all(holds) {
            return None;
        }
        let members: Vec<_> = self.roster()?.members().map(|member| member.key).collect();
        if dice.gen_ratio(1, 8) {
            self.order_retirement();
        }
        let outgoing = self.id_of(members.choose(dice)?).filter(|_| dice.gen_ratio(1, 3))?;
        let incoming = self.add_node(self.node(outgoing).role);
        self.say(format_args!("the authority orders {outgoing} swapped for {incoming}"));
        self.standing_order = Some((self.swap_order(outgoing, incoming), incoming));
        self.press_order();
        Some(incoming)
    }

    /// Hands the standing order in again, until it is carried out.
    pub(super) fn press_order(&mut self) {
        let Some((order, incoming)) = self.standing_order.clone() else { return };
        if self.is_in_force(incoming) {
            self.standing_order = None;
            self.spread_contacts();
        } else {
            self.hand_in(&order);
        }
    }

    fn spread_contacts(&mut self) {
        let members: Vec<Member> =
            self.roster().into_iter().flat_map(Roster::members).cloned().collect();
        for id in members.iter().filter_map(|it| self.id_of(&it.key)).collect::<Vec<_>>() {
            self.nodes[id].contacts.clone_from(&members);
        }
    }
}
