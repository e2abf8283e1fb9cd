//! Makes hostile messages, and signs them truly with whichever identities it holds.
//!
//! Signatures of members that it does not hold stay as they were, and so does the group key's.

use std::collections::BTreeMap;
use std::sync::Arc;

use basin_protocol::agreement::terms::Mandate;
use basin_protocol::agreement::warrant::{Proof, Warrant};
use basin_protocol::broadcast::{Chain, Session};
use basin_protocol::ceremony::{
    self, Appraisal, Complaints, Deal, Hello, Phase, Speech, value_digest,
};
use basin_protocol::generation::{Generation, Lineage};
use basin_protocol::keeper::{self, Plea, generation_digest};
use basin_protocol::motion::{Claim, Motion, PermitProof, Resolution, Stage};
use basin_protocol::reputation::Note;
use basin_protocol::reputation::review::Review;
use basin_protocol::seats::{Seat, keys_of};
use basin_protocol::signing::leaders;
use basin_protocol::statement::{Ballot, Statement, digest, encode};
use basin_protocol::tally::Endorsements;
use basin_protocol::wire::{Answer, Citation, Doubt, Message, Pledge, Report, Step};
use basin_protocol::{Action, Charter, Identity, election};
use basin_reading::{Epoch, Member, NodeKey, Roster, Signature};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::oracle::Scene;

#[derive(Clone)]
pub struct Forger {
    charter: Charter,
    held: BTreeMap<NodeKey, Arc<Identity>>,
    /// By generation, from the founders on.
    rosters: BTreeMap<u64, Roster>,
    /// The last motion heard of in a poll, whose decides do not repeat it.
    nominee: Option<Motion>,
}

impl Forger {
    pub fn new(charter: &Charter, held: impl IntoIterator<Item = Arc<Identity>>) -> Self {
        Self {
            charter: charter.clone(),
            held: held.into_iter().map(|identity| (identity.key(), identity)).collect(),
            rosters: BTreeMap::from([(0, Lineage::new(charter, None).founders().clone())]),
            nominee: None,
        }
    }

    pub fn holds(&self, key: &NodeKey) -> bool {
        self.held.contains_key(key)
    }

    /// Follows the roster by what a machine serves.
    pub fn watch(&mut self, action: &Action) {
        if let Action::Roster(_, signed) = action {
            self.rosters.insert(signed.roster.generation, signed.roster.clone());
        }
    }

    pub fn overhear(&mut self, message: &Message) {
        let Message::Election(message) = message else { return };
        if let election::Message::Nominate { motion, .. }
        | election::Message::Second { nominated: Resolution { motion, .. }, .. } = &**message
        {
            self.nominee = Some(motion.clone());
        }
    }

    /// That of the generation, or of the newest before it.
    pub fn roster(&self, generation: u64) -> &Roster {
        self.rosters.range(..=generation).next_back().expect("the founders are known").1
    }

    pub fn scene(&self, now_ms: u64, round: u64) -> Scene<'_> {
        let epoch = self.charter.schedule.epoch_at(now_ms);
        Scene { roster: self.roster(u64::MAX), epoch, now_ms, round }
    }

    /// Signs `message` as `sender` would, whatever it says.
    pub fn sign_throughout(&self, sender: &NodeKey, message: &mut Message) {
        match message {
            Message::Epoch { generation, epoch, step } => {
                self.sign_step(sender, Ballot { generation: *generation, epoch: *epoch }, step);
            }
            Message::Call { ballot, term, signature } => {
                self.sign(sender, Statement::Call(*ballot, *term), signature);
            }
            Message::Mandate(Mandate { ballot, term, calls }) => {
                let stations = &self.roster(ballot.generation).stations;
                self.endorse(stations, calls, Statement::Call(*ballot, *term));
            }
            Message::Decide { motion, signature } => {
                self.sign(sender, Statement::Decide(mended(motion)), signature);
            }
            Message::Stamp { motion, signature, decides } => {
                self.sign(sender, Statement::Stamp(mended(motion)), signature);
                decides.iter_mut().for_each(|decides| self.decide(Stage::Final, motion, decides));
            }
            Message::Permit(proof) => self.permit(proof),
            Message::Welcome(welcome) => {
                welcome.pending.iter_mut().for_each(|it| self.resolve(Stage::Final, it));
            }
            Message::Answer(Answer { window, claims, .. }) => {
                let closed = Statement::closed(*window, claims.refused, self.roster(u64::MAX));
                claims.closing.iter_mut().for_each(|it| self.sign(sender, closed, it));
            }
            Message::Doubt(Doubt { window, closings, .. }) => {
                for (seat, closed, signature) in closings {
                    let roster = self.roster(u64::MAX);
                    let witness = seated(&roster.witnesses, *seat);
                    self.sign(&witness, Statement::closed(*window, *closed, roster), signature);
                }
            }
            Message::Exhibit { permit, chain } => {
                self.permit(permit);
                let exhibit = Statement::Exhibit(permit.resolution.motion.epoch);
                self.endorse(&self.roster(u64::MAX).stations, chain, exhibit);
            }
            Message::Pledge(Pledge { stance, epochs, signature }) => {
                self.sign(sender, Statement::Pledge(*stance, *epochs), signature);
            }
            Message::Citation(citation) => self.cite(citation),
            Message::Election(message) => self.sign_in_poll(sender, message),
            Message::Keeper(message) => self.sign_for_keeper(message),
            Message::Reputation(note) => self.sign_note(note),

            _ => {}
        }
    }

    fn cite(&self, Citation { precedent, round, chain }: &mut Citation) {
        let stance = precedent.stance;
        for (seat, epochs, signature) in &mut precedent.pledges {
            let station = seated(&self.roster(stance.generation).stations, *seat);
            self.sign(&station, Statement::Pledge(stance, *epochs), signature);
        }
        let cited = Statement::Cite(*round, digest("precedent", precedent));
        self.endorse(&self.roster(u64::MAX).stations, chain, cited);
    }

    fn sign_step(&self, sender: &NodeKey, ballot: Ballot, step: &mut Step) {
        let roster = self.roster(ballot.generation);
        let sign_reports = |reports: &mut Vec<(Seat, Report)>| {
            for (seat, report) in reports {
                self.sign_report(&seated(&roster.stations, *seat), ballot.epoch, report);
            }
        };
        let propose = |term, level_mm, signature: &mut Signature| {
            let leader = seated(&roster.stations, leaders(roster, term)[0]);
            self.sign(&leader, Statement::Propose(ballot, term, level_mm), signature);
        };
        match step {
            Step::Report { report, .. } => self.sign_report(sender, ballot.epoch, report),
            Step::View { reports, .. } | Step::Reports(reports) => sign_reports(reports),
            Step::Proposal(proposal) => {
                propose(proposal.term, proposal.level_mm, &mut proposal.signature);
                sign_reports(&mut proposal.reports);
            }
            Step::Echo(echo) => {
                propose(echo.term, echo.level_mm, &mut echo.proposed);
                self.sign(sender, Statement::Echo(ballot, echo.level_mm), &mut echo.signature);
            }
            Step::Vote { level_mm, signature } => {
                self.sign(sender, Statement::Vote(ballot, *level_mm), signature);
            }
            Step::Bounds { bounds, signature } => {
                self.sign(sender, Statement::Bounds(ballot, *bounds), signature);
            }
            Step::Relay { warrant, chain } => {
                self.warrant(ballot, warrant);
                self.endorse(
                    &roster.stations,
                    chain,
                    Statement::Relay(ballot, warrant.precedence()),
                );
            }
            _ => {}
        }
    }

    fn warrant(&self, ballot: Ballot, Warrant { level_mm, proof }: &mut Warrant) {
        let stations = &self.roster(ballot.generation).stations;
        match proof {
            Proof::Echoes(all) => self.endorse(stations, all, Statement::Echo(ballot, *level_mm)),
            Proof::Votes(all) => self.endorse(stations, all, Statement::Vote(ballot, *level_mm)),
            Proof::Bounds(all) => {
                for (seat, bounds, signature) in all {
                    let statement = Statement::Bounds(ballot, *bounds);
                    self.sign(&seated(stations, *seat), statement, signature);
                }
            }
        }
    }

    fn sign_in_poll(&self, sender: &NodeKey, message: &mut election::Message) {
        match message {
            election::Message::Nominate { motion, signature } => {
                self.sign(sender, Statement::Nominate(mended(motion)), signature);
            }
            election::Message::Second { nominated, signature } => {
                self.resolve(Stage::Nomination, nominated);
                self.sign(sender, Statement::Second(&nominated.motion), signature);
            }
            election::Message::Relay(relay) => {
                relay.nominated.iter_mut().for_each(|it| self.resolve(Stage::Nomination, it));
                let named = relay.nominated.as_ref().map(|it| &it.motion);
                let Some(motion) = named.or(self.nominee.as_ref()) else { return };
                let roster = self.roster(motion.generation);
                relay.motion = digest("nomination", motion);
                self.endorse(
                    motion.stampers(roster).0,
                    &mut relay.seconds,
                    Statement::Second(motion),
                );
                self.endorse(&roster.stations, &mut relay.chain, Statement::Relayed(relay.motion));
            }
            election::Message::Decide { signature, .. } => {
                self.nominee
                    .iter()
                    .for_each(|it| self.sign(sender, Statement::Decide(it), signature));
            }
            election::Message::Elected(election) => self.resolve(Stage::Final, election),
            election::Message::Holds { .. } | election::Message::Cleared(_) => {}
        }
    }

    fn sign_for_keeper(&self, message: &mut keeper::Message) {
        let roster = self.roster(u64::MAX);
        match message {
            keeper::Message::Order(signed) => {
                if let Some(authority) = self.held.get(&self.charter.authority) {
                    **signed = signed.order.clone().sign(authority);
                }
            }
            keeper::Message::Plea(plea) => {
                if let Some(pleader) = self.held.get(&seated(&roster.stations, plea.seat)) {
                    *plea = Plea::new(pleader, plea.seat, &generation_digest(roster));
                }
            }
            keeper::Message::Ceremony(ceremony::Message { tag, phase, speech }) => {
                let Speech::Chain(chain, value) = speech else { return };
                chain.value = value.as_ref().map_or(chain.value, value_digest);
                let known = |key: &&NodeKey| {
                    **key == self.charter.authority || roster.members().any(|it| it.key == **key)
                };
                let guest = self.held.keys().find(|key| !known(key));
                let members = keys_of(&roster.stations).into_iter().chain(guest.copied()).collect();
                let tag = phase.tag(tag);
                self.sign_chain(
                    &Session { tag, members, start_ms: 0, round_ms: 0, rounds: 0 },
                    chain,
                );
            }
            _ => {}
        }
    }

    fn sign_note(&self, note: &mut Note) {
        match note {
            // No review has a later epoch, and its tick would overflow here.
            Note::Scores { epoch, chain } if *epoch <= u32::MAX.into() => {
                self.sign_chain(
                    &Review::session(&self.charter, self.roster(u64::MAX), *epoch),
                    chain,
                );
            }
            Note::Contradiction(proof) => {
                let (station, epoch) = (proof.station, proof.epoch);
                proof.reports.iter_mut().for_each(|it| self.sign_report(&station, epoch, it));
            }
            _ => {}
        }
    }

    fn sign_chain(&self, session: &Session, chain: &mut Chain<impl Serialize>) {
        let Some(&(origin, _)) = chain.signatures.first() else { return };
        let signed = session.signed_bytes(origin, &chain.value);
        self.sign_all(&session.members, &mut chain.signatures, &signed);
    }

    /// An invented signature in a seat that is not held moves to one that is, and has not signed.
    fn sign_all(&self, members: &[NodeKey], all: &mut [(Seat, Signature)], signed: &[u8]) {
        let signer = |seat: Seat| self.held.get(members.get(usize::from(seat))?);
        for index in 0..all.len() {
            let (seat, bytes) = (all[index].0, all[index].1.to_bytes());
            let mut free = (0..members.len() as Seat).filter(|it| all.iter().all(|(s, _)| s != it));
            if bytes[..32] == bytes[32..] && signer(seat).is_none() {
                all[index].0 = free.find(|seat| signer(*seat).is_some()).unwrap_or(seat);
            }
            let (seat, signature) = &mut all[index];
            *signature = signer(*seat).map_or(*signature, |signer| signer.sign(signed));
        }
    }

    fn sign_report(&self, signer: &NodeKey, epoch: Epoch, report: &mut Report) {
        let statement = Statement::Report { epoch, level_mm: report.level_mm };
        self.sign(signer, statement, &mut report.signature);
    }

    fn permit(&self, PermitProof { resolution, stamps }: &mut PermitProof) {
        self.resolve(Stage::Final, resolution);
        let motion = &resolution.motion;
        let (stampers, _) = motion.stampers(self.roster(motion.generation));
        self.endorse(stampers, stamps, Statement::Stamp(motion));
    }

    fn resolve(&self, stage: Stage, Resolution { motion, decides }: &mut Resolution) {
        self.decide(stage, mended(motion), decides);
    }

    fn decide(&self, stage: Stage, motion: &Motion, decides: &mut Endorsements) {
        self.endorse(&self.roster(motion.generation).stations, decides, stage.decide(motion));
    }

    fn endorse(&self, members: &[Member], endorsements: &mut Endorsements, statement: Statement) {
        self.sign_all(&keys_of(members), &mut endorsements.0, &statement.bytes(self.charter.reach));
    }

    fn sign(&self, signer: &NodeKey, statement: Statement, signature: &mut Signature) {
        if let Some(signer) = self.held.get(signer) {
            *signature = signer.sign(&statement.bytes(self.charter.reach));
        }
    }
}

/// A message like `model`, or any at all without one. It is not signed yet.
pub fn vary(scene: Scene, model: Option<&Message>, recipe: &[u8]) -> Option<Message> {
    let mut message = model.cloned();
    // What a ceremony's members say is encoded twice, and only the inner layer is worth changing.
    if let Some(Message::Keeper(keeper::Message::Ceremony(said))) = &mut message
        && let Speech::Direct(value) | Speech::Chain(_, Some(value)) = &mut said.speech
        && let [64..=u8::MAX, recipe @ ..] = recipe
    {
        *value = match said.phase {
            Phase::Keys => vary_value::<Hello>(scene, value, recipe)?,
            Phase::Dealings => vary_value::<Deal>(scene, value, recipe)?,
            Phase::Complaints => vary_value::<Complaints>(scene, value, recipe)?,
            Phase::Appraisals => vary_value::<Appraisal>(scene, value, recipe)?,
        };
        return message;
    }
    scene.make(&model.map(encode).unwrap_or_default(), recipe)
}

fn vary_value<T>(scene: Scene, model: &[u8], recipe: &[u8]) -> Option<Vec<u8>>
where
    T: DeserializeOwned + Serialize,
{
    scene.make::<T>(model, recipe).as_ref().map(encode)
}

/// Gives a successor the digest that its changed parts call for.
fn mended(motion: &mut Motion) -> &Motion {
    if let Claim::Successor(next) = &mut motion.claim {
        next.roster.sharing_digest = Generation::sharing_digest(&next.sharing, &next.charge);
    }
    motion
}

/// Nobody's key for a seat that does not exist.
fn seated(members: &[Member], seat: Seat) -> NodeKey {
    members.get(usize::from(seat)).map_or(NodeKey([0; 32]), |member| member.key)
}
