//! Taking in orders and pleas, and passing them on.

use std::collections::BTreeMap;

use basin_reading::NodeKey;

use super::causes::Plea;
use super::order::{Change, Refusal, SignedOrder};
use super::{Keeper, Message, send};
use crate::ceremony::Pace;
use crate::context::Cx;
use crate::machine::Severity;
use crate::{Lane, wire};

impl Keeper {
    /// An order from the operator. Taking the same one again does no harm.
    pub fn take_order(&mut self, cx: &mut Cx, bytes: &[u8]) -> Result<(), Refusal> {
        self.wake_at_ms = 0;
        self.consider(cx, &SignedOrder::from_bytes(bytes)?)
    }

    fn consider(&mut self, cx: &mut Cx, signed: &SignedOrder) -> Result<(), Refusal> {
        signed.verify(cx.charter)?;
        // A station that has left learns of no later generation, and has none but old shares.
        let has_left = self.seat().is_none() && self.old_shares() > 0;
        match signed.order.check(&self.reign.roster, &self.reign.charge, cx.now_ms) {
            Err(Refusal::Early { .. }) if has_left && signed.order.change == Change::Retire => {}
            ruling => ruling?,
        }
        let news = match signed.order.change {
            Change::Swap { .. } => self.causes.take_swap(signed, cx.now_ms)?,
            Change::Retire => self.retire(signed),
        };
        if news {
            if signed.order.change != Change::Retire {
                self.steady_attempts = Default::default();
            }
            cx.notice(Severity::Info, format!("the authority orders: {}", signed.order.change));
            send(cx, self.stations(), Message::Order(Box::new(signed.clone())));
        }
        Ok(())
    }

    /// An honest peer may pass on an order that is early, spent or outranked here.
    pub(super) fn on_order(&mut self, cx: &mut Cx, from: NodeKey, signed: SignedOrder) {
        let is_held = [self.causes.swap(), self.retirement.as_ref()].contains(&Some(&signed));
        if is_held || self.muted.contains(&from) {
            return;
        }
        match self.consider(cx, &signed) {
            Err(Refusal::Forged) => _ = self.muted.insert(from),
            Err(Refusal::Early { .. }) => {
                self.unplaced.insert((from, None), Message::Order(Box::new(signed)));
            }
            _ => {}
        }
    }

    pub(super) fn drop_spent_order(&mut self, cx: &mut Cx) {
        let Some(SignedOrder { order, .. }) = self.causes.swap() else { return };
        match order.check(&self.reign.roster, &self.reign.charge, cx.now_ms) {
            Ok(()) => return,
            // An attempt that is under way may finish, and needs its guest.
            Err(Refusal::Expired)
                if self.attempts.iter().any(|it| it.agenda.incoming().is_some()) =>
            {
                return;
            }
            Err(Refusal::Expired) => {
                cx.notice(Severity::Warning, format!("the order to {} expired", order.change));
            }
            Err(_) => {}
        }
        self.causes.drop_swap();
    }

    /// An honest peer may be a generation behind this station, or ahead of it.
    pub(super) fn on_plea(&mut self, cx: &mut Cx, from: NodeKey, plea: Plea) {
        if !plea.is_for(&self.reign) {
            self.unplaced.insert((from, Some(plea.seat)), Message::Plea(plea));
            return;
        }
        if self.causes.has_plea(plea.seat) || self.muted.contains(&from) {
            return;
        }
        if !plea.is_genuine(&self.reign) {
            self.muted.insert(from);
            return;
        }
        self.causes.take_plea(plea, &self.reign, cx.now_ms);
        if self.first_pleas().any(|(first, _)| first == plea) {
            // In the bulk lane it could wait behind a successor until the ceremony has begun.
            let others = self.stations().into_iter().filter(|peer| *peer != self.me);
            cx.send(Lane::Urgent, others, wire::Message::Keeper(Message::Plea(plea)));
        }
    }

    /// For each pace, the plea that it has heeded longest, and since when.
    fn first_pleas(&self) -> impl Iterator<Item = (Plea, u64)> {
        let head_starts_ms = Pace::SLOWEST_FIRST.map(|pace| self.timetable.head_start_ms(pace));
        head_starts_ms.into_iter().filter_map(|ms| self.causes.first_plea(ms))
    }

    pub(super) fn plead_if_shareless(&mut self, cx: &mut Cx) {
        let is_coming = self.attempts.iter().any(|attempt| attempt.is_overtaken(&self.reign));
        let shareless = self.reign.sharing.is_some() && !self.holds_share() && !is_coming;
        if let Some(seat) = self.seat().filter(|&seat| shareless && !self.causes.has_plea(seat)) {
            let plea = Plea::new(cx.identity, seat, &self.reign.digest);
            self.causes.take_plea(plea, &self.reign, cx.now_ms);
            cx.notice(Severity::Warning, "this station has no key share, and asks for one".into());
        }
    }

    /// Tells stations that may have just started, or missed a message, why a ceremony is due.
    pub(super) fn remind(&self, cx: &mut Cx, stations: Vec<NodeKey>) {
        if let Some(order) = self.causes.swap() {
            send(cx, stations.clone(), Message::Order(Box::new(order.clone())));
        }
        let own = self.seat().and_then(|seat| self.causes.plea_of(seat));
        let soon_ms = cx.now_ms + 2 * cx.charter.schedule.period_ms;
        let due = self.first_pleas().filter(|(_, since_ms)| *since_ms <= soon_ms);
        let pleas = own.into_iter().chain(due.map(|(plea, _)| plea));
        for plea in pleas.map(|it| (it.seat, it)).collect::<BTreeMap<_, _>>().into_values() {
            send(cx, stations.clone(), Message::Plea(plea));
        }
    }
}
