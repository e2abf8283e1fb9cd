//! Putting a gang into a simulated world.

use std::rc::Rc;

use basin_protocol::generation::Lineage;
use basin_protocol::signing::leaders;

use super::{Gang, Liar, Strategy};
use crate::sim::{NodeId, Program, Role, World};

impl World {
    /// Makes these stations and witnesses one gang. The stations play `strategy`.
    pub fn form_gang(&mut self, ids: &[NodeId], strategy: Strategy) {
        let gang = Gang::new(ids.iter().map(|&id| self.node(id).identity.clone()));
        for &id in ids {
            let gang = gang.clone();
            let program: Program = match self.node(id).role {
                Role::Station => {
                    Rc::new(move |it| Box::new(Liar::station(it, strategy, gang.clone())))
                }
                Role::Witness => Rc::new(move |it| Box::new(Liar::witness(it, gang.clone()))),
            };
            self.corrupt(id, program);
        }
    }

    /// The founding stations in the order in which they lead, from the leader of `term` on.
    pub fn leaders(&self, term: u64) -> Vec<NodeId> {
        let lineage = Lineage::new(&self.charter, None);
        leaders(lineage.founders(), term).into_iter().map(NodeId::from).collect()
    }

    /// How often the liars say that they have carried out an attack, since they last started.
    pub fn attacks(&self, attack: &str) -> u64 {
        let name = format!("basin_liar_{attack}_total");
        self.nodes().iter().map(|node| node.metric(&name)).sum()
    }
}
