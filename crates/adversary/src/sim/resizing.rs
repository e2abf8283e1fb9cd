//! The operator's orders that change how many stations a reach has (O15).

use basin_protocol::roster::{Change, Gauge, MIN_STATIONS, Resize};
use basin_reading::Quorum;
use rand::Rng;
use rand::seq::SliceRandom;

use super::{Dice, NodeId, Role, World};

impl World {
    /// The step that drops these stations and adds so many, which start at once. Also returns those.
    pub fn resize(&mut self, leavers: &[NodeId], added: usize) -> (Change, Vec<NodeId>) {
        let newcomers = Vec::from_iter((0..added).map(|_| self.add_node(Role::Station)));
        let member = |id: &NodeId| self.node(*id).member.clone();
        let resize = Resize {
            leaving: leavers.iter().map(|id| member(id).key).collect(),
            joining: newcomers.iter().map(|id| (member(id), Gauge::default())).collect(),
            stations: self.roster().stations.len() + added - leavers.len(),
        };
        (Change::Resize(resize.into()), newcomers)
    }

    /// Drops and adds up to three stations, if the new size bears the liars that stay. Returns the newcomers.
    pub(super) fn resize_at_random(&mut self, dice: &mut Dice) -> Vec<NodeId> {
        let (mut staying, added) = (self.seated(), dice.gen_range(0..=3));
        staying.shuffle(dice);
        let leavers = staying.split_off(staying.len() - dice.gen_range(0..=MIN_STATIONS));
        let (size, liars) =
            (staying.len() + added, staying.iter().filter(|id| !self.node(**id).honest));
        if leavers.len() + added == 0
            || size < MIN_STATIONS
            || liars.count() > Quorum::of(size).max_faulty()
        {
            return Vec::new();
        }
        let (change, newcomers) = self.resize(&leavers, added);
        self.order_changes(vec![change]);
        newcomers
    }
}
