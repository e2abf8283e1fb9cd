//! A witness has the blank pages of an outage signed, one after another (K7).
//!
//! A reach that does so costs as much as eight others. So all of it waits for [`Event::Backlog`], which a driver gives
//! only in time that no reach needs for an epoch (L1). Even the stations' replies are only put aside until then. No
//! timer fires before they are read, so a busy witness repeats no call and blames no station for its own delay.
//!
//! [`Event::Backlog`]: crate::Event::Backlog

use std::collections::BTreeMap;
use std::mem::take;

use basin_reading::{Epoch, NodeKey};

use super::coordination::{begin_ms_in_turn, sharings};
use crate::pages;
use crate::signing::{
    Coordinated, Coordinator, MAX_BLANKS_AN_EPOCH, Memory, Reply, Subject, Topic,
};
use crate::view::View;

/// Only so many witnesses take a page up: the leader and the next. When all are busy, more would only repeat its work.
const WITNESSES_IN_TURN: usize = 2;
/// An honest station gives an offer and a share or two for each sharing.
const REPLIES_PER_STATION: usize = 8;

#[derive(Default)]
pub struct BlankPages {
    coordinator: Option<Coordinator>,
    replies: BTreeMap<NodeKey, Vec<Reply>>,
    /// It takes up no page sooner.
    next_page_ms: u64,
    /// Whether any page was unsigned when it last looked.
    has_any: bool,
    /// Whether it may find a page to take up.
    has_news: bool,
}

impl BlankPages {
    pub fn is_signing(&self, topic: Topic) -> bool {
        self.coordinator.as_ref().is_some_and(|it| it.subject().topic() == topic)
    }

    pub fn put_aside(&mut self, from: NodeKey, reply: Reply) {
        let replies = self.replies.entry(from).or_default();
        replies.extend((replies.len() < REPLIES_PER_STATION).then_some(reply));
    }

    /// The next page may have waited for this signature, whether it is a page's or a reading's.
    pub fn on_signed(&mut self) {
        self.has_news |= self.has_any;
    }

    /// At each wake, with the first epoch of the oldest settled page that is not signed.
    pub fn review(&mut self, view: View, unsigned: Option<Epoch>) {
        self.has_any = unsigned.is_some();
        self.has_news |= self.may_take_up(view, unsigned);
    }

    pub fn work_at_ms(&self) -> Option<u64> {
        let timer = self.coordinator.as_ref().and_then(Coordinator::wake_at_ms);
        let news = self.has_news.then_some(self.next_page_ms);
        [timer, news, (!self.replies.is_empty()).then_some(0)].into_iter().flatten().min()
    }

    pub fn work(&mut self, view: View, memory: &mut Memory) -> Option<(Topic, Vec<Coordinated>)> {
        let (now_ms, log) = (view.now.unix_ms, &view.known.log);
        let unsigned = pages::unsigned_blanks(log, view.ledger).map(|it| *it.start());
        let page = unsigned.and_then(|it| pages::settled(it, log, view.ledger));
        let (subject, replies) = (page.as_ref().map(Subject::page), take(&mut self.replies));
        self.coordinator.take_if(|it| Some(it.subject()) != subject.as_ref());
        let mut coordinated = Vec::new();
        if let Some(coordinator) = &mut self.coordinator {
            coordinator.update(sharings(view));
            coordinator.has_the_turn = view.is_on_duty(view.epoch());
            for (from, replies) in replies {
                let receive = |it| coordinator.receive(now_ms, from, it, memory);
                coordinated.extend(replies.into_iter().flat_map(receive));
            }
        }
        if self.next_page_ms <= now_ms
            && take(&mut self.has_news)
            && self.may_take_up(view, unsigned)
            && let Some((subject, begin_ms)) = subject.zip(begin_ms_in_turn(view))
        {
            self.coordinator = Some(Coordinator::new(subject, sharings(view), begin_ms, memory));
            let period_ms = view.known.rosters.schedule().period_ms;
            self.next_page_ms = now_ms + period_ms.div_ceil(MAX_BLANKS_AN_EPOCH as u64);
        }
        let coordinator = self.coordinator.as_mut()?;
        coordinated.extend(coordinator.wake(now_ms, memory));
        Some((coordinator.subject().topic(), coordinated))
    }

    /// It takes up none while a reach that signs lacks the open epoch.
    fn may_take_up(&self, view: View, unsigned: Option<Epoch>) -> bool {
        let is_new = |first| is_blank(view, first) && !self.is_signing(Topic::Page(first));
        let is_signed = |it| view.ledger.signed_mm(it).is_some();
        let roster = view.known.rosters.in_force(view.now.unix_ms);
        let mut turns = (view.epoch()..).take(WITNESSES_IN_TURN);
        unsigned.is_some_and(is_new)
            && turns.any(|it| roster.leader(it) == view.known.me)
            && (is_signed(view.epoch()) || !is_signed(view.epoch().saturating_sub(1)))
    }
}

/// For an epoch of a settled page.
pub fn is_blank(view: View, epoch: Epoch) -> bool {
    view.known.log.page().is_some_and(|it| it.last_epoch < epoch)
}
