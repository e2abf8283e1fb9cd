//! The life of a reach's key inside one station: when ceremonies are held, and what becomes of
//! the shares. `docs/keys.md` tells the whole story.
//!
//! One of the [`causes`] leads to attempts on a fixed [`timetable`]. A station saves the share that
//! an attempt yields, confirms it to all, and once enough others have done the same proposes the
//! successor generation. An [`election`](crate::election) sees to it that a generation has one
//! successor. Then comes [`erasure`].
//!
//! **Why the key is never had.** Each generation lies on its own polynomial, of which the liars
//! hold fewer points than the threshold, and honest stations erase theirs.
//!
//! **Why it is never lost.** On a timely network a successor is proposed only when every honest
//! station has its share. On any other, liars can bring in a generation that cannot sign without
//! them; but it lacks an honest confirmation, so the old shares stay. Every attempt can deal
//! from those in place of the newest, with the help of stations that have left: a *rescue*.

mod attempt;
mod causes;
mod charge;
mod confirmations;
mod early;
mod erasure;
mod order;
mod petitions;
mod planning;
mod report;
mod reserve;
mod strain;
mod succession;
mod timetable;
mod traffic;
mod vault;

use std::collections::{BTreeMap, BTreeSet};

use basin_reading::{Epoch, Member, NodeKey, Roster};
use basin_threshold::{Share, Sharing};
use rand_chacha::ChaCha20Rng;
use rand_core::{RngCore, SeedableRng};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use self::attempt::Attempt;
pub use self::attempt::Note;
use self::causes::Causes;
pub use self::causes::{Plea, REFRESH_MS};
pub use self::charge::Charge;
use self::confirmations::Confirmations;
use self::early::Early;
pub use self::erasure::tenure;
pub use self::order::{Change, Order, Refusal, SignedOrder};
pub use self::report::Report;
pub(crate) use self::reserve::Reserve;
use self::strain::Strain;
pub use self::timetable::Timetable;
use self::traffic::Backlog;
pub use self::vault::Vault;
use crate::ceremony::Pace;
use crate::context::Cx;
use crate::follower::load;
use crate::generation::{Generation, Lineage};
use crate::motion::Motion;
use crate::seats::{Seat, keys_of, seat_of};
use crate::statement::{Digest, digest};
use crate::{Lane, Setup, ceremony, wire};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    Ceremony(ceremony::Message),
    /// The sender has saved its share of the generation with this digest.
    Confirm(Digest),
    /// The sender keeps old shares for want of the receiver's confirmation of this generation.
    Inquire(Digest),
    Order(Box<SignedOrder>),
    Plea(Plea),
    /// In answer to an inquiry: the sender has had cause to erase every generation before this one.
    Ended(u64),
}

/// What the rest of the station knows.
pub struct Standing<'a> {
    /// A signed successor shows up here.
    pub lineage: &'a Lineage,
    /// The successors that are likeliest to be signed.
    pub favourites: [Option<&'a Generation>; 2],
    /// Peers have brought the station up to date since it started.
    pub welcomed: bool,
    /// The open epoch's poll would take a new successor from this station now.
    pub may_nominate: bool,
}

/// The newest generation known, or before there is one, the founders.
struct Reign {
    roster: Roster,
    sharing: Option<Sharing>,
    charge: Charge,
    digest: Digest,
    /// When it comes into force. For the founders, when this station started.
    from_ms: u64,
    /// When this station learned of it.
    learned_ms: u64,
}

/// Counted since the cause arose.
#[derive(Default)]
struct SteadyAttempts {
    /// Their dealings have begun.
    dealt: u64,
    /// They have ended with too few sound dealings, which liars alone cannot bring about.
    short_of_dealers: u64,
}

pub struct Keeper {
    me: NodeKey,
    timetable: Timetable,
    /// It knows the newest generation, or that there is none. A station that has pinned a key never
    /// helps to make another, whatever its disk has lost.
    is_current: bool,
    reign: Reign,
    vault: Vault,
    causes: Causes,
    attempts: Vec<Attempt>,
    /// By pace, the last start that was dealt with.
    set_up_ms: [u64; Pace::SLOWEST_FIRST.len()],
    backlog: Backlog,
    confirmations: Confirmations,
    reserve: Reserve,
    early: Early,
    /// The newest order to erase old shares.
    retirement: Option<SignedOrder>,
    /// Every generation before this one is ended, as far as this station has seen.
    ended_before: u64,
    /// The same, as each station of the roster says.
    ended_elsewhere: BTreeMap<Seat, u64>,
    /// Peers that have sent a forged order or plea. They get no other checked in this epoch.
    muted: BTreeSet<NodeKey>,
    /// Each peer's last order, and last plea for each seat, of a generation other than the newest.
    /// They are heard again under the next, or its first attempt would go on without this station.
    unplaced: BTreeMap<(NodeKey, Option<Seat>), Message>,
    /// The peers heard in this epoch and in the last. Every live station passes a cause on in each.
    present: [BTreeSet<NodeKey>; 2],
    /// The epoch whose chores are done.
    chores_epoch: Option<Epoch>,
    wake_at_ms: u64,
    /// When the attempts under way have their next step.
    step_at_ms: Option<u64>,
    strain: Strain,
    /// Since the cause arose, the attempts that failed after their dealings had begun.
    costly_failures: u64,
    steady_attempts: SteadyAttempts,
    last_failure: Option<String>,
}

/// What pleas and confirmations name. A roster covers its generation's sharing and charge.
pub fn generation_digest(roster: &Roster) -> Digest {
    digest("generation", roster)
}

impl Keeper {
    pub fn new(setup: &Setup) -> Self {
        let roster = Lineage::new(&setup.charter, None).founders().clone();
        let (digest, charge) = (generation_digest(&roster), Charge::default());
        Self {
            me: setup.identity.key(),
            timetable: Timetable::of(&setup.charter),
            is_current: false,
            reign: Reign {
                roster,
                sharing: None,
                charge,
                digest,
                from_ms: setup.now_ms,
                learned_ms: 0,
            },
            vault: Vault::open(&setup.saved),
            causes: Causes::default(),
            attempts: Vec::new(),
            set_up_ms: Default::default(),
            backlog: Backlog::default(),
            confirmations: Confirmations::default(),
            reserve: Reserve::default(),
            early: Early::default(),
            retirement: None,
            ended_before: load(setup, erasure::ENDED_BEFORE).pop().unwrap_or(0),
            ended_elsewhere: BTreeMap::new(),
            muted: BTreeSet::new(),
            unplaced: BTreeMap::new(),
            present: Default::default(),
            chores_epoch: None,
            wake_at_ms: 0,
            step_at_ms: None,
            strain: Strain::default(),
            costly_failures: 0,
            steady_attempts: SteadyAttempts::default(),
            last_failure: None,
        }
    }

    /// This station's share of a sharing, whether that is old, in force or only proposed.
    pub fn holding(&self, sharing: &Sharing) -> Option<(&Sharing, &Share)> {
        self.vault.holding(sharing)
    }

    pub(crate) fn reserve(&self) -> &Reserve {
        &self.reserve
    }

    /// This station's share of the reserve's sharing that a hearing names.
    pub(crate) fn reserve_holding(&self, hearing: wire::Hearing) -> Option<(&Sharing, &Share)> {
        self.holding(&self.reserve.holders(hearing)?.sharing)
    }

    /// Whether any station says that it lacks its share.
    pub fn has_pleas(&self) -> bool {
        self.causes.first_plea(0).is_some()
    }

    /// When this station learned of the newest generation.
    pub fn learned_ms(&self) -> u64 {
        self.reign.learned_ms
    }

    /// Peers to talk to besides the roster.
    pub fn guests(&self) -> Vec<Member> {
        let incoming = self.causes.swap().and_then(|signed| match &signed.order.change {
            Change::Swap { incoming, .. } => Some(incoming),
            Change::Retire => None,
        });
        incoming.into_iter().chain(self.recalled()).cloned().collect()
    }

    pub fn wake_at_ms(&self) -> u64 {
        self.wake_at_ms
    }

    /// A peer has just started.
    pub fn greeted(&self, cx: &mut Cx, by: NodeKey) {
        if self.stations().contains(&by) {
            self.remind(cx, vec![by]);
        }
    }

    pub fn receive(&mut self, cx: &mut Cx, from: NodeKey, message: Message) {
        if !self.stations().contains(&from) {
            // A station that has just left must still find out whether to erase its share.
            if let Message::Inquire(generation) = message {
                self.on_inquiry(cx, from, generation);
            }
            return;
        }
        self.wake_at_ms = 0;
        self.present[0].insert(from);
        match message {
            Message::Ceremony(message) => self.on_ceremony(cx, &from, message),
            Message::Confirm(generation) => self.confirmations.take(from, generation),
            Message::Inquire(generation) => self.on_inquiry(cx, from, generation),
            Message::Ended(generation) => self.on_ended(from, generation),
            Message::Order(order) => self.on_order(cx, from, *order),
            Message::Plea(plea) => self.on_plea(cx, from, plea),
        }
    }

    /// Called after every event. Returns a successor to nominate in the open epoch.
    pub fn advance(&mut self, cx: &mut Cx, standing: &Standing) -> Option<Motion> {
        let newest = standing.lineage.newest().map(|signed| &signed.generation);
        if let Some(newer) = newest.filter(|it| it.number() > self.reign.roster.generation) {
            self.adopt(cx, newer);
        }
        let has_key = standing.lineage.key().is_some();
        self.is_current = standing.welcomed && has_key == self.reign.sharing.is_some();
        if self.chores_epoch != Some(cx.epoch()) && self.is_current {
            self.do_chores(cx);
        } else if cx.now_ms < self.wake_at_ms && !self.attempts.iter().any(Attempt::has_result) {
            return None;
        }
        if self.step_at_ms.is_some_and(|at_ms| cx.now_ms > at_ms + cx.charter.delta_ms) {
            cx.count("basin_ceremony_late_steps_total");
            self.strain.note_setback(cx);
        }
        self.set_up_attempts(cx);
        let motion = self.drive_attempts(cx, standing);
        self.erase_spent_shares(cx, standing);
        self.step_at_ms = self.next_step_ms(cx);
        self.wake_at_ms = [self.next_setup_ms(cx.now_ms), self.step_at_ms]
            .into_iter()
            .flatten()
            .min()
            .unwrap_or(u64::MAX);
        motion
    }

    fn adopt(&mut self, cx: &mut Cx, generation: &Generation) {
        let Generation { roster, sharing, charge } = generation.clone();
        self.vault.erase(cx, |tag| tag.generation == roster.generation && tag.sharing != sharing);
        self.confirmations.forget_all_but(&roster);
        // Others, or liars in their place, may have finished a moment before this station.
        self.attempts.retain(|attempt| attempt.is_about_to_yield(&roster));
        self.set_up_ms[Pace::Quick as usize] = 0;
        self.causes.drop_pleas();
        self.ended_elsewhere.clear();
        self.reserve = Reserve::of(&roster, &charge);
        (self.early, self.strain, self.costly_failures, self.steady_attempts) = Default::default();
        (self.last_failure, self.chores_epoch) = (None, None);
        let from_ms = cx.charter.schedule.tick_ms(roster.from_epoch);
        let digest = generation_digest(&roster);
        let both_rosters = self.reign.roster.stations.iter().chain(&roster.stations);
        let holders: BTreeSet<_> = both_rosters.map(|station| station.key).collect();
        self.reign = Reign {
            roster,
            sharing: Some(sharing),
            charge,
            digest,
            from_ms,
            learned_ms: cx.now_ms,
        };
        self.confirm_tenure(cx, holders.into_iter().collect());
        self.drop_spent_order(cx);
        for ((from, _), message) in std::mem::take(&mut self.unplaced) {
            self.receive(cx, from, message);
        }
    }

    fn do_chores(&mut self, cx: &mut Cx) {
        self.chores_epoch = Some(cx.epoch());
        self.muted.clear();
        self.present[1] = std::mem::take(&mut self.present[0]);
        forget_past_randomness(cx.rng);
        self.vault.erase_damaged(cx);
        self.drop_spent_order(cx);
        let head_start_ms = self.timetable.head_start_ms(Pace::Steady);
        if self.causes.all(&self.reign, head_start_ms).all(|cause| cause.since_ms > cx.now_ms) {
            (self.costly_failures, self.steady_attempts, self.strain) = Default::default();
        }
        self.plead_if_shareless(cx);
        self.remind(cx, self.stations());
        self.inquire(cx);
    }

    fn seat(&self) -> Option<Seat> {
        seat_of(&self.reign.roster.stations, &self.me)
    }

    /// While a station lacks its share, those that have left and may hold old ones are let back in
    /// to deal them. They get nothing, and have no say.
    fn recalled(&self) -> impl Iterator<Item = &Member> {
        let departed = self.reign.charge.departed().filter(|_| self.has_pleas());
        departed.filter(|(last, ..)| *last >= self.ended_before).map(|(.., member)| member)
    }

    /// The roster's stations, and any that is coming in or is recalled.
    fn stations(&self) -> Vec<NodeKey> {
        let stations = &self.reign.roster.stations;
        let incoming = self.causes.swap().and_then(|signed| match &signed.order.change {
            Change::Swap { outgoing, incoming } => {
                stations.iter().any(|station| station.name == *outgoing).then_some(incoming)
            }
            Change::Retire => None,
        });
        keys_of(stations.iter().chain(incoming).chain(self.recalled()))
    }
}

/// Whoever takes a station over could otherwise rewind its generator, and draw the keys and
/// polynomials of past ceremonies again.
fn forget_past_randomness(rng: &mut ChaCha20Rng) {
    let mut seed = Zeroizing::new([0; 32]);
    rng.fill_bytes(&mut *seed);
    *rng = ChaCha20Rng::from_seed(*seed);
}

fn send(cx: &mut Cx, to: Vec<NodeKey>, message: Message) {
    let me = cx.me();
    cx.send(Lane::Bulk, to.into_iter().filter(|peer| *peer != me), wire::Message::Keeper(message));
}
