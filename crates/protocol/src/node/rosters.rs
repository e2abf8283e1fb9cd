//! Taking rosters in, saving them and passing them on (R2, O10).

use basin_reading::NodeKey;

use super::{Node, ROSTER_PREFIX, Turn};
use crate::log::Post;
use crate::machine::{Action, Label, Severity};
use crate::offence::{Offence, require};
use crate::roster::{Amendment, BadRoster};
use crate::statement::put;
use crate::wire::{MAX_AMENDMENTS, Message};

impl Node {
    pub(super) fn amendments_after(&self, generation: u64) -> Vec<Amendment> {
        let later = self.known.rosters.since(generation.saturating_add(1)).iter();
        later.filter_map(|roster| roster.amendment.clone()).take(MAX_AMENDMENTS).collect()
    }

    pub(super) fn on_rosters(
        &mut self,
        turn: &mut Turn,
        from: NodeKey,
        amendments: &[Amendment],
    ) -> Result<(), Offence> {
        require(amendments.len() <= MAX_AMENDMENTS, Offence::Malformed)?;
        let before = self.known.rosters.newest().generation;
        self.vouchers.on_shown(&self.known.rosters, from, amendments);
        let added = self.add_rosters(turn, Some(from), amendments);
        let may_have_more =
            amendments.len() == MAX_AMENDMENTS && self.known.rosters.newest().generation > before;
        match added {
            Ok(()) if !may_have_more => {}
            // An honest peer may be the first to show one.
            Err(BadRoster::OldFormat(_)) => {}
            // It lacks some in between, or there may be more.
            Ok(()) | Err(BadRoster::Generation { .. }) => {
                self.serve(turn, from, &Message::Position(self.position(turn)))
            }
            Err(_) => return Err(Offence::Forged),
        }
        Ok(())
    }

    /// The log takes a record only after the roster that it names, which this one may enact itself.
    pub(super) fn add_enacted_roster(&mut self, turn: &mut Turn, post: &Post) {
        if let Post::Head(head) = post
            && head.value.entry.generation > self.known.rosters.newest().generation
        {
            // If that fails, the log passes over the record.
            _ = self.add_rosters(turn, None, head.amendment().as_slice());
        }
    }

    /// R2: whoever learns of a roster passes it on.
    pub(super) fn add_rosters(
        &mut self,
        turn: &mut Turn,
        from: Option<NodeKey>,
        amendments: &[Amendment],
    ) -> Result<(), BadRoster> {
        let before = self.known.rosters.newest().generation;
        let mut new = amendments.iter().filter(|it| from.is_none() || it.generation > before);
        let added =
            new.try_for_each(|it| self.vouchers.add(&mut self.known.rosters, it, self.now_ms));
        let new = self.amendments_after(before);
        if new.is_empty() {
            return added;
        }
        for amendment in &new {
            let Amendment { generation, from_epoch, .. } = amendment;
            turn.actions.push(put(Label(format!("{ROSTER_PREFIX}{generation}")), amendment));
            let text = format!("roster {generation} holds from epoch {from_epoch}");
            turn.actions.push(Action::Notice(Severity::Info, text));
        }
        self.publish_rosters(turn, before + 1);
        let earlier_peers = self.peers_but(from);
        self.admit_peers(turn);
        let mut to = self.peers_but(from);
        to.extend(earlier_peers.into_iter().filter(|peer| !self.known.peers.contains_key(peer)));
        turn.send(to, &Message::Rosters(new));
        let view = turn.view(&self.known);
        self.station.iter_mut().for_each(|station| station.on_roster(view));
        self.witness.iter_mut().for_each(|witness| witness.on_roster(view));
        self.stir();
        added
    }
}
