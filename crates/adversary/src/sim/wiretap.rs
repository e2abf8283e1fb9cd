//! What the observer reads in the messages themselves: every signature share that is given.
//!
//! A share fits one message and one list of signers' commitments, and nothing else. So the liars
//! can make a signature exactly when, for some list, every honest signer on it has sent them a
//! share for the same reading; their own shares they can work out at any time. And a nonce has
//! signed twice exactly when two different shares belong to one commitment.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::mem::discriminant;

use basin_protocol::generation::Generation;
use basin_protocol::keeper::Vault;
use basin_protocol::motion::{Claim, Motion, PermitProof, Resolution, Topic};
use basin_protocol::seats::{Seat, seat_of};
use basin_protocol::statement::{Digest, digest};
use basin_protocol::wire::{Hearing, Message, Shares, Signing};
use basin_reading::{Epoch, Member, NodeKey, Reading, Roster};
use basin_threshold::{Commitment, SignatureShare, check_share};

use super::{Breach, NodeId, Promise, World};

type Signers = BTreeMap<Seat, Commitment>;

#[derive(Default)]
pub(super) struct Wiretap {
    generations: Vec<Generation>,
    /// Every level that has been put forward. A share is for one of them.
    levels: BTreeMap<Epoch, BTreeSet<i32>>,
    /// By hearing, coordinator, attempt and receiver. A lying or restarted coordinator repeats a
    /// number.
    requests: BTreeMap<(Hearing, NodeKey, u8, NodeKey), BTreeSet<Signers>>,
    /// For each successor, the honest nodes that have decided it, and those that have stamped it.
    backers: BTreeMap<Digest, [BTreeSet<NodeId>; 2]>,
    spent: BTreeMap<Commitment, SignatureShare>,
    /// The honest signers whose shares have been sent to a liar.
    leaked: BTreeMap<(Epoch, i32, Signers), BTreeSet<Seat>>,
}

/// An honest signer's share.
struct Given {
    hearing: Hearing,
    signer: NodeId,
    seat: Seat,
    share: SignatureShare,
}

impl World {
    pub(super) fn overhear(&mut self, from: NodeId, to: &[NodeKey], bytes: &[u8]) {
        let Ok(message) = Message::decode(bytes) else { return };
        self.note_backing(from, &message);
        self.note_testimony(from, to, &message);
        let tap = &mut self.wiretap;
        match message {
            // Every permit has an honest decide in it, so liars' own levels need no checking.
            Message::Decide { motion, .. }
            | Message::Stamp { motion, .. }
            | Message::Permit(PermitProof { resolution: Resolution { motion, .. }, .. })
                if !self.nodes[from].honest && motion.successor().is_none() => {}
            Message::Decide { motion, .. } => {
                if let Claim::Level(level_mm) = motion.claim {
                    let held = self.nodes[from].roster.as_ref().map(|held| &held.roster);
                    let known = held.filter(|it| it.from_epoch <= motion.epoch);
                    let generation = motion.generation.max(known.map_or(0, |it| it.generation));
                    self.history.epoch_mut(motion.epoch).decided.insert((level_mm, generation));
                }
                tap.note(motion);
            }
            Message::Stamp { motion, .. } => tap.note(motion),
            Message::Permit(proof) => {
                let motion = proof.resolution.motion;
                if let (Claim::Level(level_mm), true) = (&motion.claim, self.nodes[from].honest) {
                    self.history.epoch_mut(motion.epoch).permitted.insert(*level_mm);
                }
                tap.note(motion);
            }
            Message::Generation(signed) => tap.note_generation(signed.generation),
            Message::Signing(hearing, Signing::Request { attempt, signers }) => {
                for receiver in to {
                    let request = (hearing, self.nodes[from].member.key, attempt, *receiver);
                    tap.requests
                        .entry(request)
                        .or_default()
                        .insert(signers.iter().copied().collect());
                }
            }
            Message::Signing(hearing, Signing::Share { attempt, share, .. }) => {
                for coordinator in to {
                    self.audit_share(from, (hearing, *coordinator, attempt), share);
                }
            }
            _ => {}
        }
    }

    fn note_backing(&mut self, from: NodeId, message: &Message) {
        let (motion, step) = match message {
            Message::Decide { motion, .. } => (motion, 0),
            Message::Stamp { motion, .. } => (motion, 1),
            _ => return,
        };
        if !self.nodes[from].honest || motion.successor().is_none() {
            return;
        }
        let Some(electors) = self.roster_of(motion.generation) else { return };
        let liars =
            |members: &[Member]| members.iter().filter(|it| !self.is_honest(&it.key)).count();
        let (stampers, stamps) = motion.stampers(&electors);
        let needed = [
            electors.quorum().honest_alone().saturating_sub(liars(&electors.stations)),
            stamps.saturating_sub(liars(stampers)),
        ];
        let backers = self.wiretap.backers.entry(digest("motion", motion)).or_default();
        backers[step].insert(from);
        // An honest stamp shows that there were enough decides.
        let elected = backers[0].len() >= needed[0] || !backers[1].is_empty();
        if elected && backers[1].len() >= needed[1] && !self.history.permitted.contains(motion) {
            self.history.permitted.push(motion.clone());
        }
    }

    fn audit_share(
        &mut self,
        from: NodeId,
        request: (Hearing, NodeKey, u8),
        share: SignatureShare,
    ) {
        let (hearing, coordinator, attempt) = request;
        let signer = Some(&self.nodes[from]).filter(|node| node.honest);
        let Some((signer, roster)) = signer.zip(self.bench(hearing)) else { return };
        let Some(seat) = seat_of(&roster.stations, &signer.member.key) else { return };
        let given = Given { hearing, signer: from, seat, share };
        let lists = self.wiretap.requests.get(&(hearing, coordinator, attempt, signer.member.key));
        let Some((level_mm, signers)) = lists.and_then(|lists| self.identify(&given, lists)) else {
            return;
        };
        if self.wiretap.spent.insert(signers[&seat], share).is_some_and(|first| first != share) {
            let (promise, epoch) = (Promise::SingleUseNonces, hearing.epoch);
            let detail = format!("node {from} gave two shares under one nonce");
            self.history.breaches.push(Breach { promise, epoch, detail });
        }
        if let Some(level_mm) = level_mm.filter(|_| !self.is_honest(&coordinator)) {
            self.leak(&given, level_mm, signers);
        }
    }

    /// The level (none but for a reading) and the list that a share is for. It is checked against
    /// each only if there is more than one that it could be.
    fn identify(&self, given: &Given, lists: &BTreeSet<Signers>) -> Option<(Option<i32>, Signers)> {
        let slot = given.hearing.slot;
        let levels: Vec<Option<i32>> = match slot.topic {
            Topic::Reading => {
                self.wiretap.levels.get(&slot.epoch)?.iter().map(|l| Some(*l)).collect()
            }
            Topic::Succession(_) | Topic::Scorecard => vec![None],
        };
        let lists = lists.iter().filter(|signers| signers.contains_key(&given.seat));
        let mut choices: Vec<_> =
            lists.flat_map(|signers| levels.iter().map(move |level| (*level, signers))).collect();
        if choices.len() > 1 {
            choices.retain(|(level, signers)| level.is_some_and(|l| self.fits(given, l, signers)));
        }
        choices.pop().map(|(level_mm, signers)| (level_mm, signers.clone()))
    }

    fn fits(
        &self,
        Given { hearing, signer, seat, share }: &Given,
        level_mm: i32,
        signers: &Signers,
    ) -> bool {
        let roster = self.roster_at(hearing.epoch);
        let mut known = self.wiretap.generations.iter();
        let Some(generation) = known.find(|it| Some(&it.roster) == roster) else { return false };
        let reading =
            Reading::new(self.charter.reach, self.charter.schedule, hearing.slot.epoch, level_mm);
        let fits = |it| check_share(it, reading.message().as_bytes(), signers, *seat, share);
        // In a late or a spare hearing it may have signed with any share that it keeps.
        let vault = (hearing.epoch != hearing.slot.epoch || !hearing.is_usual())
            .then(|| Vault::open(&self.nodes[*signer].disk.values));
        fits(&generation.sharing)
            || vault.iter().flat_map(Vault::tags).any(|tag| fits(&tag.sharing))
    }

    fn leak(&mut self, given: &Given, level_mm: i32, signers: Signers) {
        let Some(roster) = self.bench(given.hearing) else { return };
        let is_honest = |seat: &Seat| {
            roster.stations.get(usize::from(*seat)).is_none_or(|member| self.is_honest(&member.key))
        };
        let needed: BTreeSet<Seat> = signers.keys().copied().filter(is_honest).collect();
        let (epoch, now_ms) = (given.hearing.slot.epoch, self.now_ms());
        let leaked = self.wiretap.leaked.entry((epoch, level_mm, signers)).or_default();
        leaked.insert(given.seat);
        if *leaked == needed {
            self.history.epoch_mut(epoch).assemblable.entry(level_mm).or_insert(now_ms);
            self.say(format_args!("the liars can now sign {level_mm} for epoch {epoch}"));
        }
    }

    /// The roster by whose seats a hearing's signers are listed.
    fn bench(&self, hearing: Hearing) -> Option<&Roster> {
        let mut served = self.history.rosters.iter().map(|signed| &signed.roster);
        match hearing.shares {
            Shares::Ancestor(of) => served.find(|roster| roster.generation == of),
            _ => self.roster_at(hearing.epoch),
        }
    }

    fn is_honest(&self, key: &NodeKey) -> bool {
        self.id_of(key).is_some_and(|id| self.nodes[id].honest)
    }
}

impl Wiretap {
    /// Forgets the requests that no signer would answer any more.
    pub fn forget_before(&mut self, epoch: Epoch) {
        self.requests.retain(|(hearing, ..), _| hearing.epoch >= epoch);
    }

    fn note(&mut self, motion: Motion) {
        match motion.claim {
            Claim::Level(level_mm) => {
                self.levels.entry(motion.epoch).or_default().insert(level_mm);
            }
            Claim::Successor(generation) => self.note_generation(*generation),
            Claim::Scorecard(_) => {}
        }
    }

    fn note_generation(&mut self, generation: Generation) {
        let Generation { roster, sharing, charge } = &generation;
        let is_new = !self.generations.contains(&generation);
        if is_new && roster.sharing_digest == Generation::sharing_digest(sharing, charge) {
            self.generations.push(generation);
        }
    }
}

/// A number that all messages of one kind share.
pub(super) fn kind(bytes: &[u8]) -> u32 {
    let mut hasher = DefaultHasher::new();
    match Message::decode(bytes) {
        Ok(Message::Epoch { step, .. }) => (0, discriminant(&step)).hash(&mut hasher),
        Ok(Message::Signing(_, signing)) => (1, discriminant(&signing)).hash(&mut hasher),
        Ok(Message::Election(step)) => (3, discriminant(&*step)).hash(&mut hasher),
        Ok(other) => (2, discriminant(&other)).hash(&mut hasher),
        Err(_) => {}
    }
    hasher.finish() as u32
}

/// The start of a message, in words.
pub(super) fn describe(bytes: &[u8], most_chars: usize) -> String {
    let text = match Message::decode(bytes) {
        Ok(Message::Epoch { epoch, step, .. }) => format!("{epoch} {step:?}"),
        Ok(Message::Signing(Hearing { slot, .. }, signing)) => {
            format!("{} {signing:?}", slot.epoch)
        }
        Ok(other) => format!("{other:?}"),
        Err(_) => "garbage".into(),
    };
    format!("({} bytes) {text:.most_chars$}", bytes.len())
}
