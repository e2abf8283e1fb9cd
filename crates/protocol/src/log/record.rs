//! The records of a reach's log (K2, K4, K6, K7).
//!
//! A record is one *entry* and the log's whole [`State`] after it. So the newest record is all that
//! a reader needs: it names by hash every older entry that still matters.

use std::collections::{BTreeMap, BTreeSet};

use basin_reading::{Epoch, GroupKey, NodeKey, Page};
use basin_threshold::{Recipient, Sharing, Terms};
use serde::{Deserialize, Serialize};

use super::pleas::PleaWait;
use super::resuming::resumption_date;
use super::statements::{Erasure, KeyPost, Plea, Scores};
use crate::consensus::{Settled, Value, round_ms};
use crate::offence::{Offence, require};
use crate::orders::{Adopted, Enactment, List, Progress};
use crate::roster::{Amendment, Basis, EntryId, Keep, KnownRoster, Rosters, Seal};
use crate::seats::{Seat, Seats};
use crate::statement::{Digest, Signed};

pub const DAY_MS: u64 = 24 * 60 * 60 * 1000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub entry: Entry,
    pub state: State,
}

impl Value for Record {
    const LINE: &'static str = "log";

    fn digest(&self) -> Digest {
        let whole = Digest::of(Self::LINE, self);
        match &self.entry.deed {
            // So the votes prove the roster to a client that parses no record (O10).
            Deed::Enactment(enactment) => Seal::value(enactment.roster, whole),
            _ => whole,
        }
    }
}

impl Settled<Record> {
    /// The roster that this record enacts, if it enacts one. It is not checked yet.
    pub fn amendment(&self) -> Option<Amendment> {
        let Entry { slot, generation, deed: Deed::Enactment(ref it), .. } = self.value.entry else {
            return None;
        };
        let record = Digest::of(Record::LINE, &self.value);
        let seal = Seal { slot, round: self.round, record, votes: self.votes.clone() };
        let basis = Basis::Enacted(Box::new(it.warrant.clone()), seal);
        Some(Amendment { generation, from_epoch: it.from_epoch, change: it.change.clone(), basis })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub slot: u64,
    /// The newest roster, whose witnesses settle the next slot.
    pub generation: u64,
    /// The start of the round in which it was first proposed.
    pub time_ms: u64,
    pub deed: Deed,
}

impl Entry {
    pub fn id(&self) -> EntryId {
        EntryId { slot: self.slot, digest: Digest::of("entry", self) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Deed {
    /// Begins a new sharing, and names the keys to which its shares are dealt (K2).
    Plan(Plan),
    /// Ends the plan, and names the dealings that make up the new sharing (K4).
    Result(Box<PlanResult>),
    /// Ends the plan without a sharing (K4).
    Failure,
    /// The sharings before the one that this keeps are to be erased (K6).
    Erasure(Erasure),
    /// K7: a page, and the scores that its scorecard is the median of.
    Page(Box<Page>, Vec<Signed<Scores>>),
    /// K7: the same, and how many blank pages follow it, in which every epoch is missed.
    Pages(Box<Page>, Vec<Signed<Scores>>, u8),
    /// K4: the key that the first result has made. This entry's time gives the first epoch.
    Start([u8; 32]),
    /// This list takes the place of the last (O2).
    Adoption(Signed<List>),
    /// The entry names the roster that this makes (O3).
    Enactment(Box<Enactment>),
    /// The state is that of a recovery. No witness votes on this record (O14).
    Recovery,
    /// The first record after a recovery. Its time gives the first epoch that is voted on (O14).
    Resumption,
    /// Nothing. It closes a slot in which a liar may hide a lock on an enactment (O3).
    Pass,
    /// Nothing, but that the next record may enact a calibration which has waited for gauges (O11).
    Notice,
}

impl Deed {
    pub fn makes_a_roster(&self) -> bool {
        matches!(self, Self::Enactment(_))
    }
}

/// K2: who deals to whom.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    pub slot: u64,
    /// The roster whose stations are dealt to.
    pub generation: u64,
    /// `None` at the founding.
    pub source: Option<(SharingRef, Sharing)>,
    pub keys: BTreeMap<Seat, Signed<KeyPost>>,
    /// Its cause, if it has no other.
    pub pleas: Vec<Signed<Plea>>,
}

impl Plan {
    /// Leaves only its slot and roster, for a node that holds the rest (B3).
    pub fn abridge(&mut self) {
        (self.source, self.keys, self.pleas) = Default::default();
    }

    pub(super) fn is_abridged(&self) -> bool {
        self.keys.is_empty()
    }

    /// The dealer in this seat, of the roster that holds the source, or its heir (K9).
    pub fn dealer(&self, rosters: &Rosters, seat: Seat) -> Option<NodeKey> {
        match &self.source {
            Some((source, _)) => rosters.dealer(source.keep(), seat, self.generation),
            None => rosters.get(self.generation)?.station_key(seat),
        }
    }

    /// How many dealings make its result: as many as could sign with the source, whatever size it deals to.
    pub fn dealings_needed(&self, dealt_to: &KnownRoster) -> usize {
        self.source.as_ref().map_or(dealt_to.quorum().honest_alone(), |(_, it)| it.threshold())
    }

    /// Binds every proof and ciphertext to this plan (K3).
    pub fn terms(&self, rosters: &Rosters) -> Terms {
        let charter = rosters.charter();
        // A node takes no record before the roster that it names.
        let dealt_to = rosters.get(self.generation).unwrap_or(charter);
        Terms {
            ceremony: Digest::of("plan", &(charter.scope, self)).0,
            threshold: dealt_to.quorum().honest_alone(),
            holders: dealt_to.stations.len(),
            previous: self.source.as_ref().map(|(_, sharing)| sharing.clone()),
        }
    }

    /// K3: checks that each key is the one of the member in that seat.
    pub fn recipients(&self, roster: &KnownRoster) -> Result<Vec<Recipient>, Offence> {
        require(self.keys.len() >= roster.quorum().honest_alone(), Offence::Signers)?;
        let check = |(seat, key): (&Seat, &Signed<KeyPost>)| {
            require(roster.station_key(*seat) == Some(key.statement.author), Offence::Signers)?;
            key.recipient(roster.charter_scope, *seat)
        };
        self.keys.iter().map(check).collect()
    }

    /// The seat and key that it names for this station.
    pub fn key_of(&self, station: &NodeKey) -> Option<(Seat, &KeyPost)> {
        let mut keys = self.keys.iter().map(|(seat, key)| (*seat, &key.statement));
        keys.find(|(_, key)| key.author == *station)
    }
}

/// K4: the dealings that make a sharing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlanResult {
    pub plan: Plan,
    /// The digest of each dealer's post.
    pub dealings: BTreeMap<Seat, Digest>,
    pub sharing: Sharing,
}

impl PlanResult {
    pub fn dealers(&self, rosters: &Rosters) -> Vec<NodeKey> {
        self.dealings.keys().filter_map(|seat| self.plan.dealer(rosters, *seat)).collect()
    }
}

/// A sharing, named by the entry of its result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SharingRef {
    pub id: EntryId,
    /// The roster whose stations hold it.
    pub generation: u64,
    pub made_ms: u64,
}

impl SharingRef {
    /// What its holders confirm (K5).
    pub fn keep(&self) -> Keep {
        Keep { generation: self.generation, sharing: self.id }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Founding {
    pub key: [u8; 32],
    pub first_epoch: Epoch,
}

impl Founding {
    pub fn group_key(&self) -> Option<GroupKey> {
        GroupKey::from_bytes(&self.key).ok()
    }
}

/// All that the log has settled, and that still matters.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct State {
    pub founding: Option<Founding>,
    /// The unerased sharings, oldest first. None is dropped to save room (K6).
    pub sharings: Vec<SharingRef>,
    /// The plan that is under way, and the slot of the sharing that it deals from.
    pub plan: Option<(EntryId, Option<u64>)>,
    /// When the last plan was made.
    pub planned_ms: u64,
    /// The plans that have failed in a row, as a rule under this roster.
    pub failures: u32,
    pub barred: BTreeSet<NodeKey>,
    pub plea_waits: BTreeMap<NodeKey, PleaWait>,
    pub erasure: Option<EntryId>,
    /// The newest entry with a page, and the last epoch of that or of the blank ones after it.
    pub page: Option<(EntryId, Epoch)>,
    pub orders: Progress,
    /// K9: the slot of the first sharing whose parts open to the authority too.
    pub rebuildable_from: Option<u64>,
}

impl State {
    const FIRST_LIMIT_MS: u64 = 20_000;
    const MAX_FOUNDING_SLACK_MS: u64 = 10_000;
    /// No plan lasts longer, and no station deals in an older one.
    pub const MAX_LIMIT_MS: u64 = 10 * 60 * 1000;

    /// The entries that it names, the most pressing first.
    pub fn entries(&self) -> impl Iterator<Item = EntryId> {
        let list = self.orders.list.map(|it| it.entry);
        let others = [self.plan.map(|(id, _)| id), self.erasure, self.page.map(|(id, _)| id), list];
        others.into_iter().flatten().chain(self.sharings.iter().rev().map(|sharing| sharing.id))
    }

    pub fn sharing(&self, slot: u64) -> Option<&SharingRef> {
        self.sharings.iter().find(|sharing| sharing.id.slot == slot)
    }

    /// The first epoch that no page covers. `None` before the founding.
    pub fn first_unpaged(&self) -> Option<Epoch> {
        let first_epoch = self.founding?.first_epoch;
        Some(self.page.map_or(first_epoch, |(_, last_epoch)| last_epoch.saturating_add(1)))
    }

    pub fn is_paged(&self, epoch: Epoch) -> bool {
        self.first_unpaged().is_some_and(|first| epoch < first)
    }

    /// The last epoch of the next page.
    pub fn next_page_end(&self) -> Option<Epoch> {
        self.first_unpaged()?.checked_add(Page::EPOCHS - 1)
    }

    /// K2: the newest sharing, after a failure the oldest, and then the rest from the newest down.
    pub fn source(&self) -> Option<SharingRef> {
        let count = self.sharings.len();
        let at = match (self.failures as usize).checked_rem(count)? {
            0 => count - 1,
            1 => 0,
            turn => count - turn,
        };
        Some(self.sharings[at])
    }

    pub fn age_ms(date_ms: u64, now_ms: u64) -> u64 {
        now_ms.saturating_sub(date_ms)
    }

    /// K2: it doubles each time that every sharing has failed.
    pub fn limit_ms(&self) -> u64 {
        let cycles = self.failures as usize / self.sharings.len().max(1);
        (Self::FIRST_LIMIT_MS << cycles.min(16)).min(Self::MAX_LIMIT_MS)
    }

    /// K4: how long members have to complain of a dealing. At the founding that is only for those whom
    /// the authority has named: it waits for the others however long they take.
    pub fn complaint_wait_ms(&self) -> u64 {
        if self.founding.is_some() { self.limit_ms() / 4 } else { Self::FIRST_LIMIT_MS }
    }

    /// K2: a new roster ends the plan. The next may follow as soon as the newest sharing has failed,
    /// so a roster does not take the oldest's turn.
    #[must_use]
    pub fn under_new_roster(&self) -> Self {
        let is_the_oldests_turn = self.failures == 1 && self.sharings.len() > 1;
        Self { plan: None, failures: is_the_oldests_turn.into(), ..self.clone() }
    }

    /// The state after this entry, which the witnesses have found sound.
    #[must_use]
    pub fn after(mut self, entry: &Entry, roster: &KnownRoster, rosters: &Rosters) -> Self {
        let (id, generation, time_ms) = (entry.id(), roster.generation, entry.time_ms);
        match &entry.deed {
            Deed::Plan(plan) => {
                self.plan = Some((id, plan.source.as_ref().map(|(source, _)| source.id.slot)));
                self.planned_ms = time_ms;
                plan.pleas.iter().for_each(|it| self.charge_plea(it.statement.author, time_ms));
            }
            Deed::Result(result) => {
                let generation = result.plan.generation;
                self.sharings.push(SharingRef { id, generation, made_ms: time_ms });
                (self.plan, self.failures) = (None, 0);
                self.rebuildable_from.get_or_insert(id.slot);
            }
            &Deed::Start(key) => {
                // K4: what made the founding slow will make its record slow to spread, too.
                let made_ms = self.sharings.first().map_or(time_ms, |it| it.made_ms);
                let took_ms =
                    made_ms.saturating_sub(self.planned_ms).min(Self::MAX_FOUNDING_SLACK_MS);
                let settled_by_ms = time_ms.saturating_add(took_ms.max(round_ms(roster)));
                let first_epoch = roster.schedule.epoch_at(settled_by_ms).saturating_add(2);
                self.founding.get_or_insert(Founding { key, first_epoch });
            }
            Deed::Failure => (self.plan, self.failures) = (None, self.failures.saturating_add(1)),
            Deed::Erasure(erasure) => {
                let kept_slot = erasure.keep().sharing.slot;
                self.sharings.retain(|sharing| sharing.id.slot >= kept_slot);
                self.plan.take_if(|(_, source)| *source < Some(kept_slot));
                self.erasure = Some(id);
            }
            Deed::Page(page, _) => self.page = Some((id, page.last_epoch)),
            Deed::Pages(page, _, blanks) => {
                let blank_epochs = u64::from(*blanks) * Page::EPOCHS;
                self.page = Some((id, page.last_epoch.saturating_add(blank_epochs)));
            }
            Deed::Adoption(Signed { statement: list, .. }) => {
                self.orders.number = list.number;
                self.orders.list = Some(Adopted {
                    entry: id,
                    digest: list.digest(),
                    signer: roster.settings.authority,
                    ends_ms: list.last_expiry_ms().min(time_ms.saturating_add(List::MAX_LIFE_MS)),
                    enacted: Seats::default(),
                    skipped: Seats::default(),
                });
            }
            Deed::Recovery | Deed::Pass | Deed::Notice => {}
            Deed::Resumption => self.orders.resumed_from = resumption_date(roster, time_ms),
            Deed::Enactment(enactment) => {
                // Steps come faster than a plan fails, so to end it each time would starve a repair.
                // But founders have left the parts of their keys with the witnesses of their plan (K4).
                if enactment.change.changes_a_station() || self.founding.is_none() {
                    self = self.under_new_roster();
                }
                if let Some(list) = &mut self.orders.list {
                    list.enacted.insert(enactment.warrant.step);
                    list.skipped = enactment.skipped;
                }
                if enactment.exposes_a_disk {
                    self.orders.exposed_before = entry.generation;
                }
            }
        }
        // Only those that can still deal or plead need be remembered.
        let oldest = self.sharings.first().map_or(generation, |it| it.generation);
        let holders = rosters.since(oldest).iter().take_while(|it| it.generation <= generation);
        let is_holder = |key: &NodeKey| holders.clone().any(|it| it.station_seat(key).is_some());
        self.barred.retain(is_holder);
        self.plea_waits.retain(|member, _| is_holder(member));
        self
    }
}
