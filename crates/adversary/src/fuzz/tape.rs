//! Recordings of all that stations and witnesses met in simulated lives.
//!
//! A machine that starts from the same disk and seed, and is played the tape, passes through the
//! same live states: making the key, a dead witness, missed epochs, a page, a lost disk, swaps
//! with a dealer that cheats.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::{Arc, LazyLock};

use basin_protocol::{Action, Event, Identity, Ledger, Machine, Node, Now, Role, Setup, Status};
use basin_reading::{Epoch, GroupKey, Page, Roster, SignedPage};
use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

use super::forger::Forger;
use crate::liar::Strategy;
use crate::sim::{Disk, Plan, World};

pub static STAGE: LazyLock<Stage> = LazyLock::new(Stage::record);

pub struct Stage {
    pub charter: Roster,
    pub key: GroupKey,
    pub page: SignedPage,
    /// Everybody's, the founding stations first and by seat, then the founding witnesses.
    pub identities: Vec<Arc<Identity>>,
    pub tapes: Vec<Tape>,
    authority: Arc<Identity>,
}

/// One life of one node.
pub struct Tape {
    pub role: Role,
    pub identity: Arc<Identity>,
    pub disk: Disk,
    pub pinned_key: Option<GroupKey>,
    pub started: Now,
    /// All but what it said to itself.
    pub events: Vec<(Now, Event)>,
    amendments: Vec<Bytes>,
    seed: u64,
}

impl Tape {
    /// Every input replays some of a tape, so a long one would slow them all.
    const MAX_EVENTS: usize = 600;

    pub fn start(&self, charter: &Roster, disk: &Disk, key: Option<GroupKey>, now: Now) -> Node {
        Node::new(Setup {
            role: self.role,
            charter: charter.clone(),
            amendments: self.amendments.clone(),
            identity: self.identity.clone(),
            pinned_key: key,
            pinned_mark: Some(basin_protocol::restart::mark::blank()),
            saved: disk.values.clone(),
            entropy: Box::new(ChaCha20Rng::seed_from_u64(self.seed ^ now.monotonic_ms)),
            backfill_bytes_per_s: 20_000,
            boot: 0,
            now,
        })
    }
}

type Shelf = Rc<RefCell<Vec<Tape>>>;

struct Recorder {
    node: Node,
    shelf: Shelf,
    index: usize,
}

impl Recorder {
    fn new(shelf: &Shelf, mut setup: Setup) -> Self {
        let Setup { role, identity, pinned_key, amendments, now, .. } = setup;
        let (mut disk, events, seed) = (Disk::default(), Vec::new(), setup.entropy.r#gen());
        disk.values = setup.saved;
        let tape =
            Tape { role, identity, disk, pinned_key, started: now, events, amendments, seed };
        let node = tape.start(&setup.charter, &tape.disk, pinned_key, now);
        let index = shelf.borrow().len();
        shelf.borrow_mut().push(tape);
        Self { node, shelf: shelf.clone(), index }
    }
}

impl Machine for Recorder {
    fn handle(&mut self, now: Now, event: Event, ledger: &dyn Ledger) -> Vec<Action> {
        let tape = &mut self.shelf.borrow_mut()[self.index];
        if tape.events.is_empty() {
            let newest = ledger.newest(0..=Epoch::MAX).unwrap_or(0);
            for epoch in newest.saturating_sub(3 * Page::EPOCHS)..=newest {
                tape.disk.outcomes.extend(ledger.outcome(epoch).map(|it| (epoch, it)));
                tape.disk.pages.extend(ledger.page(epoch).map(|it| (it.page.first_epoch, it)));
                tape.disk.missed.extend(
                    ledger.missed_proofs(epoch..=epoch).pop().map(|it| ((epoch, epoch), it)),
                );
            }
        }
        let is_own = matches!(event, Event::Message { from, .. } if from == tape.identity.key());
        if tape.events.len() < Tape::MAX_EVENTS && !is_own {
            tape.events.push((now, event.clone()));
        }
        self.node.handle(now, event, ledger)
    }

    fn backlog_at_ms(&self) -> Option<u64> {
        self.node.backlog_at_ms()
    }

    fn wake_at_ms(&self) -> u64 {
        self.node.wake_at_ms()
    }

    fn status(&self) -> Status {
        self.node.status()
    }
}

impl Stage {
    fn record() -> Self {
        let (shelf, plan) = (Shelf::default(), Plan::of(4, 4));
        let tapes = shelf.clone();
        let mut world =
            World::running(plan, Rc::new(move |setup| Box::new(Recorder::new(&shelf, setup))));
        live(&mut world);
        Self {
            identities: world.nodes().iter().map(|node| node.identity.clone()).collect(),
            key: world.key().expect("the recorded reach made its key"),
            page: world.node(1).disk.pages.values().next().expect("and a page").clone(),
            tapes: tapes.take().into_iter().filter(|it| it.events.len() > 8).collect(),
            charter: world.charter,
            authority: Arc::new(world.authority),
        }
    }

    /// Holds every identity, the authority's too.
    pub fn everybody(&self, _victim: &Identity) -> Forger {
        Forger::new(&self.charter, self.identities.iter().chain([&self.authority]).cloned())
    }

    /// Holds one station and one witness, which is all that this reach bears.
    pub fn liars(&self, victim: &Identity) -> Forger {
        let groups = [&self.charter.stations, &self.charter.witnesses];
        let liars = groups.map(|it| it.iter().map(|it| it.key).rfind(|key| *key != victim.key()));
        let held = self.identities.iter().filter(|it| liars.contains(&Some(it.key())));
        Forger::new(&self.charter, held.cloned())
    }
}

/// Everybody restarts between the chapters, so that no tape is long.
fn live(world: &mut World) {
    let chapter = |world: &mut World| {
        world.run_epochs(0);
        world.run_for_ms(world.plan.period_ms / 2);
        world.heal_network();
        let up: Vec<_> = (0..world.nodes().len()).filter(|id| world.node(*id).is_up()).collect();
        up.into_iter().for_each(|id| world.restart(id));
    };
    assert!(world.run_until_signing());

    chapter(world);
    world.run_epochs(2);
    world.isolate(&world.founding_witnesses()[..1]);
    world.run_epochs(2);

    chapter(world);
    world.run_epochs(1);
    world.isolate(&[0, 1]);
    world.run_epochs(1);
    world.heal_network();
    world.run_epochs(1);

    let page_end = world.first_epoch().expect("a founding") + Page::EPOCHS;
    world.run_to_ms(world.charter.schedule.tick_ms(page_end - 4));
    chapter(world);
    world.run_epochs(5);

    chapter(world);
    world.restart_on(1, Disk::default());
    world.run_epochs(3);

    world.form_gang(&[2], Strategy::BadDealer);
    for outgoing in [0, world.founding_witnesses()[3]] {
        chapter(world);
        let incoming = world.add_node(world.node(outgoing).role);
        assert!(world.swap(outgoing, incoming, 120_000).is_some());
    }
}

/// A sample of the messages on the tapes: one of each kind and length.
pub fn messages() -> Vec<Vec<u8>> {
    let events = STAGE.tapes.iter().flat_map(|tape| &tape.events);
    let mut messages: Vec<_> =
        events.filter_map(|(_, event)| Some(message_in(event)?.to_vec())).collect();
    let shape = |bytes: &Vec<u8>| (bytes.first_chunk::<2>().copied(), bytes.len());
    messages.sort_by_key(shape);
    messages.dedup_by_key(|bytes| shape(bytes));
    messages
}

pub fn message_in(event: &Event) -> Option<&Bytes> {
    if let Event::Message { bytes, .. } = event { Some(bytes) } else { None }
}
