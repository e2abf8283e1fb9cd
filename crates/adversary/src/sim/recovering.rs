//! The operator and the keepers, who do what `basin recover` does, with the same checks (O12-O14).

use basin_protocol::disaster_recovery::{Consent, Draft, Evidence, Finding, Request, Wishes};
use basin_protocol::orders::Order;
use basin_protocol::roster::{Amendment, Approval};
use basin_protocol::statement::{Signed, Statement, decode, encode};

use super::{NodeId, Role, World};

/// A recovery that the authority has signed, with the countersignatures so far.
pub struct SignedRecovery {
    pub draft: Draft,
    pub amendment: Amendment,
}

impl World {
    /// Surveys every witness that is up, and gives the stations a period to answer.
    pub fn collect_evidence(&mut self) -> Evidence {
        let (witnesses, mut evidence) = (self.ids(Role::Witness), Evidence::default());
        witnesses.iter().for_each(|&id| _ = self.request(id, Request::Survey));
        self.run_for_ms(self.plan.period_ms);
        for node in witnesses.into_iter().map(|id| self.node(id)) {
            let Some(bytes) = node.status().and_then(|it| it.evidence) else { continue };
            let chain = node.amendments.iter().filter_map(|it| decode(it).ok()).collect();
            let shown = Evidence { chains: vec![chain], ..decode(&bytes).unwrap_or_default() };
            evidence.include(shown, self.epoch());
        }
        evidence
    }

    /// Each lost witness comes with its replacement, if it has one. The signer knows only the charter.
    pub fn sign_recovery(
        &mut self,
        evidence: &Evidence,
        lost: &[(NodeId, Option<NodeId>)],
    ) -> Result<SignedRecovery, String> {
        // After a fork, the operator names the branch that the signer would suggest.
        let known = self.rosters.up_to(0);
        let finding = (evidence.weigh(&known))
            .and_then(|it| evidence.weigh_named(&known, &[it.rosters.newest().scope]))
            .map_err(|it| it.to_string())?;
        self.sign_finding(evidence, finding, lost)
    }

    /// The same, once the evidence has been weighed.
    pub fn sign_finding(
        &mut self,
        evidence: &Evidence,
        finding: Finding,
        lost: &[(NodeId, Option<NodeId>)],
    ) -> Result<SignedRecovery, String> {
        let member = |id: NodeId| self.node(id).member.clone();
        let successors =
            lost.iter().map(|(old, new)| (member(*old).key, new.map(member))).collect();
        let wishes = Wishes { number: self.last_list + 1, successors, delta_ms: None };
        let draft = Draft::new(evidence, finding, wishes).map_err(|it| it.to_string())?;
        let amendment = draft.sign(&[&self.authority]).map_err(|it| it.to_string())?;
        self.last_list = draft.recovery.number;
        self.abandon_orders();
        self.say(format_args!("the authority signs recovery {}", draft.recovery.number));
        Ok(SignedRecovery { draft, amendment })
    }

    /// The operator stops seeing through what it has ordered.
    pub fn abandon_orders(&mut self) {
        self.errand = None;
    }

    /// The witness's keeper enters the hash.
    pub fn countersign(&mut self, id: NodeId, recovery: &mut SignedRecovery) -> Result<(), String> {
        let consent = Consent(recovery.draft.approval());
        let consent = consent.sign(self.rosters.charter().scope, &self.node(id).identity);
        self.request(id, Request::Countersign(Box::new(recovery.amendment.clone()), consent))?;
        let status = self.node(id).status().ok_or("it is down")?;
        let signed: Signed<Approval> = serde_json::from_str(&status.documents["countersignature"])
            .map_err(|it| it.to_string())?;
        recovery.amendment.countersign(&self.node(id).member.key, signed.signature);
        Ok(())
    }

    /// Has every listed witness countersign, hands the recovery in, and runs until a reading is signed
    /// under it. Returns how long that took.
    pub fn carry_out(&mut self, recovery: &mut SignedRecovery) -> Result<u64, String> {
        const LIMIT_MS: u64 = 60_000;
        let (began_ms, number) = (self.now_ms(), recovery.draft.recovery.number);
        let listed = recovery.draft.recovery.countersigners().filter_map(|it| self.id_of(&it.key));
        let listed = Vec::from_iter(listed);
        listed.iter().try_for_each(|&id| self.countersign(id, recovery))?;
        let SignedRecovery { draft, amendment } = recovery;
        self.rosters = draft.finding.rosters.clone();
        self.rosters.add(amendment, began_ms).map_err(|it| it.to_string())?;
        for id in listed {
            self.order(id, encode(&Order::Amend(amendment.clone())))
                .ok_or("a witness is down")??;
            let mut entries = draft.entries.iter().cloned().map(Box::new);
            entries.try_for_each(|entry| self.request(id, Request::Entry(entry)))?;
        }
        let signs = self.run_until(LIMIT_MS, |world| {
            let orders = world.log().map(|it| it.orders).unwrap_or_default();
            let has_resumed = orders.number >= number && orders.resumed_from <= world.epoch();
            has_resumed && world.level_mm(world.epoch()).is_some()
        });
        if let Some(list) = draft.evictions(&self.authority).filter(|_| signs) {
            self.last_list = list.statement.number;
            self.hand_in(&Order::List(list));
        }
        signs.then(|| self.now_ms() - began_ms).ok_or_else(|| "nothing is signed".into())
    }

    /// The whole of `basin recover`, with a new witness for each of these. Returns the new ones.
    #[track_caller]
    pub fn run_recovery(&mut self, lost: &[NodeId]) -> Vec<NodeId> {
        let seats = Vec::from_iter(lost.iter().map(|&id| (id, Some(self.add_node(Role::Witness)))));
        let evidence = self.collect_evidence();
        let mut recovery = self.sign_recovery(&evidence, &seats).expect("the evidence is enough");
        self.carry_out(&mut recovery).expect("the reach signs again");
        seats.into_iter().filter_map(|(_, new)| new).collect()
    }

    fn request(&mut self, id: NodeId, request: Request) -> Result<(), String> {
        self.order(id, encode(&Order::from(request))).ok_or("it is down")?
    }
}
