//! Asking for the outcomes and pages that the archive lacks, newest first.

use std::collections::BTreeSet;
use std::iter::successors;

use basin_reading::{Epoch, NodeKey, Page, Roster};

use super::copying::{Copying, SEARCH_BYTES_PER_S};
use crate::consensus::Span;
use crate::log::State;
use crate::machine::Ledger;
use crate::retry::Rotation;
use crate::statement::encode;

/// About what a page and its readings weigh.
pub(super) const PAGE_BYTES: u64 = 7000;
/// Blank ones weigh far less and come in long runs, so it asks for so many at a time.
const BLANKS_AT_ONCE: u64 = 8;
/// The epochs that clients can have a node look for at a time.
const MAX_WANTED: usize = 64;
/// L7: after so many without a reading, a station asks only once a period for the recent outcomes.
const UNSIGNED_EPOCHS: u64 = 2;

/// Which epochs ought to be in the archive.
#[derive(Clone, Copy, Debug)]
pub struct Horizon {
    pub first_epoch: Epoch,
    /// The first epoch that no settled page covers.
    pub first_unpaged: Epoch,
    /// The first epoch after the last recovery.
    pub resumed_from: Epoch,
    /// C6: this witness is having that epoch signed, and asks for it once an epoch without a search.
    pub being_signed: Option<Epoch>,
}

impl Horizon {
    /// `None` before the founding.
    pub fn of(state: &State) -> Option<Self> {
        Some(Self {
            first_epoch: state.founding?.first_epoch,
            first_unpaged: state.first_unpaged()?,
            resumed_from: state.orders.resumed_from,
            being_signed: None,
        })
    }

    /// R4: the epoch before which the archive lacks nothing, or else zero. The last page is left
    /// out, since it may not be signed yet, and every node fetches its epochs at once. Of the others that
    /// were settled with it, from `newest` on, the outcomes will do: the log has all it takes to sign those.
    pub fn whole_before(self, newest: Option<&Page>, ledger: &dyn Ledger) -> Epoch {
        let end = self.first_unpaged.saturating_sub(Page::EPOCHS);
        let signed = Self { first_unpaged: newest.map_or(end, |it| it.first_epoch), ..self };
        let lack = |last| signed.newest_lack(Span { first: 0, last }, Gaps::Owed, ledger);
        if end.checked_sub(1).and_then(lack).is_none() { end } else { 0 }
    }

    fn first_of_page(self, epoch: Epoch) -> Epoch {
        epoch - epoch.saturating_sub(self.first_epoch) % Page::EPOCHS
    }

    /// For a pass that has asked for this epoch, and so for its page. It does not ask for that again
    /// by each of the page's other epochs.
    fn asked_from(self, epoch: Epoch) -> Self {
        Self { first_unpaged: self.first_unpaged.min(self.first_of_page(epoch)), ..self }
    }

    /// The newest epochs of this span that lack an outcome or their page, within one page.
    fn newest_lack(self, within: Span, gaps: Gaps, ledger: &dyn Ledger) -> Option<Span> {
        let first = within.first.max(self.first_epoch);
        let paged_last = within.last.min(self.first_unpaged.saturating_sub(1));
        let gap_up_to = |last| match gaps {
            _ if first > last => None,
            Gaps::All => ledger.newest_gap(first..=last),
            Gaps::Owed => ledger.newest_owed(first..=last),
        };
        let gap = match gap_up_to(within.last) {
            Some(gap) if Some(gap) == self.being_signed => gap.checked_sub(1).and_then(gap_up_to),
            gap => gap,
        };
        let unpaged =
            (first <= paged_last).then(|| ledger.newest_unpaged(first..=paged_last)).flatten();
        let last = gap.max(unpaged)?;
        let page_first = self.first_of_page(last).max(first);
        let after_known = ledger.newest(page_first..=last).map_or(page_first, |known| known + 1);
        Some(Span { first: after_known.min(last), last })
    }
}

#[derive(Clone, Copy)]
enum Gaps {
    All,
    /// K8: not those that a page lists as undecided, which most likely nobody will ever know. Once they
    /// are old, only a client has them asked for.
    Owed,
}

#[derive(Clone, Copy)]
struct Waits {
    /// For an answer.
    retry_ms: u64,
    /// After a whole one.
    pace_ms: u64,
    /// After a pass that left gaps.
    rest_ms: u64,
}

/// One pass after another over a range, so that an epoch that nobody knows blocks no other.
#[derive(Default)]
struct Search {
    /// This pass has given up on everything from this epoch on.
    given_up_from: Option<Epoch>,
    asked: Option<Span>,
    sources: Rotation,
    /// Whoever has given something new since it last looked.
    answered_by: Option<NodeKey>,
    /// `None` while it lacks nothing.
    due_ms: Option<u64>,
}

impl Search {
    fn ask(
        &mut self,
        now_ms: u64,
        Waits { retry_ms, pace_ms, rest_ms }: Waits,
        peers: &[NodeKey],
        newest_lack: impl Fn(Epoch) -> Option<Span>,
    ) -> Option<(Vec<NodeKey>, Span)> {
        // A liar that gives one outcome at a time does not hold the asking up.
        if let Some(peer) = self.answered_by.take()
            && self
                .asked
                .take_if(|it| newest_lack(it.last).is_none_or(|lack| lack.last < it.first))
                .is_some()
        {
            self.sources.helped(peer);
            self.due_ms = Some(now_ms + pace_ms);
        }
        if self.due_ms.is_some_and(|due_ms| now_ms < due_ms) || peers.is_empty() {
            return None;
        }
        while let Some(span) =
            newest_lack(self.given_up_from.map_or(Epoch::MAX, |it| it.saturating_sub(1)))
        {
            if !self.asked.replace(span).is_some_and(|asked| asked.overlaps(span)) {
                self.sources.restart();
            }
            let to = self.sources.next(peers);
            if !to.is_empty() {
                self.due_ms = Some(now_ms + retry_ms);
                return Some((to, span));
            }
            self.given_up_from = Some(span.first);
        }
        self.due_ms = self.given_up_from.take().map(|_| now_ms + rest_ms);
        None
    }
}

/// Recent epochs and those that clients ask for are fetched at once, and the rest at a set pace.
pub struct Searches {
    backfill_bytes_per_s: u64,
    recent: Search,
    /// Oldest request first. Each is for an epoch, and for those before it in its page.
    wanted: Vec<(Epoch, Search)>,
    /// Where the next of those begins: at whoever last gave a whole answer.
    sources: Rotation,
    old: Search,
    /// K7: for the blank page whose turn it is, should it be signed and kept back.
    blank: Search,
    /// K7: for what the next page rests on, where an outage lies between that and the recent epochs.
    next_page: Search,
    pub copying: Copying,
    /// C6: the epoch that was open when it last asked for one that holds up the levels, and that one.
    hurried: (Epoch, Epoch),
}

impl Searches {
    pub fn new(backfill_bytes_per_s: u64) -> Self {
        let (recent, wanted, sources, old, blank, next_page) = Default::default();
        let copying = Copying::new(backfill_bytes_per_s);
        let backfill_bytes_per_s = backfill_bytes_per_s.min(SEARCH_BYTES_PER_S);
        Self {
            backfill_bytes_per_s,
            recent,
            wanted,
            sources,
            old,
            blank,
            next_page,
            copying,
            hurried: (0, 0),
        }
    }

    /// A client has asked for this epoch. It waits its turn only behind another of the same page,
    /// and all that wait there become one.
    pub fn want(&mut self, epoch: Epoch, state: &State) {
        if self.wanted.iter().any(|it| it.0 == epoch) {
            return;
        }
        let page_of = |epoch| Horizon::of(state).map_or(epoch, |it| it.first_of_page(epoch));
        let mut waiting = self.wanted.iter_mut().filter(|(_, search)| search.asked.is_none());
        if let Some((last, _)) = waiting.find(|it| page_of(it.0) == page_of(epoch)) {
            *last = epoch.max(*last);
        } else if self.wanted.len() < MAX_WANTED {
            self.wanted.push((epoch, Search { sources: self.sources, ..Search::default() }));
        }
    }

    /// C6: whether to ask now for this epoch, which holds up the levels. It does so once an epoch.
    pub fn hurry(&mut self, now: Epoch, awaited: Epoch) -> bool {
        std::mem::replace(&mut self.hurried, (now, awaited)) != (now, awaited)
    }

    /// This peer's answer had something new.
    pub fn on_answer(&mut self, peer: NodeKey) {
        let wanted = self.wanted.iter_mut().map(|(_, search)| search);
        for search in
            wanted.chain([&mut self.recent, &mut self.old, &mut self.blank, &mut self.next_page])
        {
            search.answered_by = Some(peer);
        }
    }

    pub fn wake_at_ms(&self) -> Option<u64> {
        let wanted = self.wanted.iter().map(|(_, search)| search);
        wanted
            .chain([&self.recent, &self.old, &self.blank, &self.next_page])
            .filter_map(|it| it.due_ms)
            .chain(self.copying.due_ms)
            .min()
    }

    /// Whom to ask for what. The owner also calls this 2Δ after each deadline, by when an epoch's
    /// outcome has had time to come unasked. `blank` is where the first blank page begins that is not signed.
    pub fn wake(
        &mut self,
        now_ms: u64,
        roster: &Roster,
        (settled, blank): (Horizon, Option<Epoch>),
        (peers, copied_from): (&[NodeKey], &[NodeKey]),
        ledger: &dyn Ledger,
    ) -> Vec<(Vec<NodeKey>, Span)> {
        let (retry_ms, period_ms) = (2 * roster.settings.delta_ms, roster.schedule.period_ms);
        // O16: a reach that has closed has no later epochs to look for.
        let end = roster.annex.closed_from.unwrap_or(Epoch::MAX);
        let closed =
            roster.schedule.epoch_at(now_ms.saturating_sub(retry_ms)).min(end).saturating_sub(1);
        // K7: blank pages are signed in turn. To chase them would keep it from all that is older.
        let horizon = Horizon { first_unpaged: blank.unwrap_or(settled.first_unpaged), ..settled };
        let within = |first: Epoch, last: Epoch, gaps: Gaps| {
            let last = last.min(closed);
            move |below: Epoch| {
                let horizon = if below < last { horizon.asked_from(below + 1) } else { horizon };
                horizon.newest_lack(Span { first, last: last.min(below) }, gaps, ledger)
            }
        };
        let recent_first = closed.saturating_sub(2 * Page::EPOCHS);
        // What nobody knows yet comes unasked once it is settled, and the witnesses may be swamped.
        let (mut asks, at_once) = (Vec::new(), Waits { retry_ms, pace_ms: 0, rest_ms: period_ms });
        let has_stopped =
            (0..UNSIGNED_EPOCHS).all(|ago| ledger.signed_mm(closed.saturating_sub(ago)).is_none());
        let is_patient = has_stopped && copied_from.is_empty();
        let waits = if is_patient { Waits { retry_ms: period_ms, ..at_once } } else { at_once };
        asks.extend(self.recent.ask(now_ms, waits, peers, within(recent_first, closed, Gaps::All)));
        let mut busy_pages = BTreeSet::new();
        self.wanted.retain_mut(|(epoch, search)| {
            let first = horizon.first_of_page(*epoch);
            if busy_pages.contains(&first) {
                return true;
            }
            let was_asked = search.asked.is_some();
            let was_waiting = search.due_ms.is_some_and(|due_ms| now_ms < due_ms);
            let ask = search.ask(now_ms, at_once, peers, within(first, *epoch, Gaps::All));
            // One pass is all that a request gets.
            let is_under_way = ask.is_some() || (was_waiting && search.asked.is_some());
            if is_under_way {
                busy_pages.insert(first);
            } else if was_asked {
                self.sources = search.sources;
                self.sources.restart();
            }
            asks.extend(ask);
            is_under_way
        });
        // Even a node that copies nothing needs the epochs of the pages that are still to be signed.
        let is_copying = self.backfill_bytes_per_s > 0;
        let needed = horizon.first_unpaged.saturating_sub(2 * Page::EPOCHS);
        let old_first = if is_copying { ledger.first_kept().min(needed) } else { needed };
        if !copied_from.is_empty() {
            let running = roster.schedule.epoch_at(now_ms);
            let now = (now_ms, ledger.newest(running..=running).is_some());
            let whole_pages = within(old_first, needed.saturating_sub(1), Gaps::Owed);
            asks.extend(self.copying.ask(now, roster, copied_from, whole_pages));
        }
        // The copying uses up the witnesses' rations, so this search would go on to ask the stations.
        let old_first = if self.copying.is_under_way(now_ms) { needed } else { old_first };
        // While the witnesses settle nothing, the gap grows for everybody. So it asks only for both ends of that.
        let known = ledger
            .newest(0..=closed)
            .unwrap_or(0)
            .max(settled.first_unpaged)
            .max(settled.resumed_from);
        let old_last = recent_first.saturating_sub(1).min(known.saturating_add(2 * Page::EPOCHS));
        let old = within(old_first, old_last, Gaps::Owed);
        let blank_at =
            |epoch| ledger.page(epoch).filter(|it| it.page.missed.len() as u64 == Page::EPOCHS);
        let got = self.old.answered_by.and(self.old.asked).and_then(|it| blank_at(it.last));
        let bytes = got.map_or(PAGE_BYTES, |it| BLANKS_AT_ONCE * encode(&it).len() as u64);
        let pace_ms = (bytes * 1000).checked_div(self.backfill_bytes_per_s).unwrap_or(0);
        let waits = Waits { retry_ms, pace_ms, rest_ms: 2 * period_ms };
        if let Some((to, span)) = self.old.ask(now_ms, waits, peers, old) {
            let more = if is_copying && blank_at(span.last + 1).is_some() {
                BLANKS_AT_ONCE - 1
            } else {
                0
            };
            let before =
                successors(Some(span), |it| old(horizon.first_of_page(it.last).checked_sub(1)?));
            // The newest goes last, since its answer ends the wait.
            let spans = Vec::from_iter(before.take(1 + more as usize));
            asks.extend(spans.into_iter().rev().map(|span| (to.clone(), span)));
        }
        let next = |below: Epoch| {
            let last = blank?.saturating_add(Page::EPOCHS - 1);
            (last <= below).then_some(Span::one(last))
        };
        asks.extend(self.blank.ask(now_ms, at_once, peers, next));
        // After a recovery nobody knows the outage's epochs, and the old search asks everybody for each.
        let end = horizon.first_unpaged.saturating_add(Page::EPOCHS);
        let is_behind = horizon.first_unpaged < horizon.resumed_from && end <= recent_first;
        let lack = |below| is_behind.then(|| within(needed, end - 1, Gaps::Owed)(below)).flatten();
        asks.extend(self.next_page.ask(now_ms, at_once, peers, lack));
        asks
    }
}
