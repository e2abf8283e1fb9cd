//! Taking rosters in, saving them and passing them on (R2, O10).

use basin_reading::{ChainPosition, NodeKey};

use super::{Node, ROSTER_PREFIX, Turn};
use crate::log::Post;
use crate::machine::{Action, Label, Severity};
use crate::offence::{Offence, require};
use crate::roster::{Amendment, BadRecovery, BadRoster};
use crate::statement::put;
use crate::wire::{MAX_AMENDMENTS, Message};

/// As many of these as one message carries.
pub(super) fn one_batch(mut amendments: impl Iterator<Item = Amendment>) -> Vec<Amendment> {
    let mut batch = Vec::new();
    while !is_full(&batch)
        && let Some(next) = amendments.next()
    {
        batch.push(next);
    }
    batch
}

/// Calibration tables make an amendment long, so bytes count too.
fn is_full(batch: &[Amendment]) -> bool {
    batch.len() == MAX_AMENDMENTS || crate::statement::encode(&batch).len() > 16 * 1024
}

impl Node {
    pub(super) fn amendments_after(&self, known: ChainPosition) -> Vec<Amendment> {
        let later = known.lacking(self.known.rosters.since(0), |it| it).iter();
        one_batch(later.filter_map(|roster| roster.amendment.clone()))
    }

    pub(super) fn on_rosters(
        &mut self,
        turn: &mut Turn,
        from: NodeKey,
        amendments: &[Amendment],
    ) -> Result<(), Offence> {
        require(amendments.len() <= MAX_AMENDMENTS, Offence::Malformed)?;
        let before = self.known.rosters.newest().position();
        self.vouchers.on_shown(&self.known.rosters, from, amendments);
        let added = self.add_rosters(turn, Some(from), amendments);
        let may_have_more = is_full(amendments) && self.known.rosters.newest().position() > before;
        match added {
            Ok(()) if !may_have_more => {}
            // An honest peer may be the first to show one.
            Err(BadRoster::OldFormat(_)) => {}
            // An honest peer may not know the list, the key or the removals that outrank its recovery.
            Err(BadRoster::Recovery(
                BadRecovery::Outranked { .. }
                | BadRecovery::UndoesKey(_)
                | BadRecovery::UndoesRemovals(_),
            )) => {}
            // It lacks some in between, or there may be more.
            Ok(()) | Err(BadRoster::Generation { .. }) => {
                self.serve(turn, from, &Message::Position(self.position(turn)))
            }
            Err(_) => return Err(Offence::Forged),
        }
        Ok(())
    }

    /// The log takes a record only after the roster that it names, which this one may enact itself.
    pub(super) fn add_enacted_roster(
        &mut self,
        turn: &mut Turn,
        from: NodeKey,
        post: &Post,
    ) -> Result<(), Offence> {
        let Post::Head(head) = post else { return Ok(()) };
        let newest = self.known.rosters.newest().generation;
        let enacted = head.amendment().filter(|it| it.generation > newest);
        enacted.map_or(Ok(()), |it| self.on_rosters(turn, from, &[it]))
    }

    /// R2: whoever learns of a roster passes it on.
    pub(super) fn add_rosters(
        &mut self,
        turn: &mut Turn,
        from: Option<NodeKey>,
        amendments: &[Amendment],
    ) -> Result<(), BadRoster> {
        let newest = self.known.rosters.newest().position();
        let is_news = |it: &&Amendment| match it.recovery() {
            Some((recovery, _)) => recovery.number > newest.recovery,
            None => it.generation > newest.generation,
        };
        // What follows a recovery may have the generation of a roster that it drops.
        let mut new = amendments.iter().skip_while(|it| from.is_some() && !is_news(it));
        let before = self.known.rosters.clone();
        let added =
            new.try_for_each(|it| self.vouchers.add(&mut self.known.rosters, it, self.now_ms));
        let new = self.known.rosters.beyond(&before).iter();
        let mut new = Vec::from_iter(new.filter_map(|it| it.amendment.clone()));
        let Some(first) = new.first().map(|it| it.generation) else { return added };
        for amendment in &new {
            let Amendment { generation, from_epoch, .. } = amendment;
            turn.actions.push(put(Label(format!("{ROSTER_PREFIX}{generation}")), amendment));
            let text = format!("roster {generation} holds from epoch {from_epoch}");
            turn.actions.push(Action::Notice(Severity::Info, text));
        }
        if self.known.rosters.newest().recovery() > newest.recovery {
            self.take_hold(turn);
            new = self.amendments_after(newest);
        }
        self.publish_rosters(turn, first);
        turn.datums = super::datums::DatumChanges::of(&self.known.rosters);
        let earlier_peers = self.peers_but(from);
        self.admit_peers(turn);
        // K9: an heir was a peer before, and has yet to be offered its parts.
        let rebuilds = new.iter().filter(|it| it.change.bequest().is_some());
        for (_, heir) in rebuilds.filter_map(|it| it.change.swap()) {
            self.known.log.meet(&self.known.rosters, heir.key);
        }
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
