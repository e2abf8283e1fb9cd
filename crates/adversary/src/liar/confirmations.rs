//! Confirms falsely, or not at all (K5, K6).
//!
//! A liar that confirms does so as soon as there is a result, with or without a share or its parts.
//! One that does not keeps every earlier sharing unerased. A witness meanwhile passes the gang's
//! confirmations off as everybody's.

use basin_protocol::consensus;
use basin_protocol::log::{Confirmation, Deed, Erasure, Place, Post, SharingRef};
use basin_protocol::roster::Keep;
use basin_protocol::statement::{Signatures, Statement};
use basin_protocol::wire::{Message, ToWitness};

use super::{Letter, Plot, Trick};

pub struct FalseConfirmations {
    /// Whether this liar confirms the sharing in this slot.
    confirms: fn(&Plot, u64) -> bool,
    done: Option<u64>,
}

impl FalseConfirmations {
    pub fn by_half_the_gang() -> Self {
        Self { confirms: |plot, _| plot.rank().is_some_and(|rank| rank % 2 == 0), done: None }
    }

    /// Sharings pile up, and then the whole gang confirms one to have them erased.
    pub fn of_some_sharings() -> Self {
        Self { confirms: |plot, slot| plot.rank() != Some(0) || slot % 7 == 0, done: None }
    }

    fn confirm(&self, plot: &mut Plot, sharing: SharingRef) -> Option<()> {
        let roster = plot.known().rosters.get(sharing.generation)?.clone();
        let keep = Keep { generation: sharing.generation, sharing: sharing.id };
        if plot.is_ringleader() {
            let sign = |(seat, liar)| (seat, Confirmation(keep).sign(roster.scope, liar));
            let all = Signatures(plot.gang.among(&roster.stations).map(sign).collect());
            let message = Message::Erasure(Erasure::Confirmed(keep, all));
            plot.post(Letter { to: plot.victims(), message });
            plot.count("false_erasures");
        }
        let holder = roster.station_seat(&plot.me())?;
        if (self.confirms)(plot, sharing.id.slot) {
            let signature = Confirmation(keep).sign(roster.scope, &plot.identity);
            let post = Post::Confirmation { sharing: sharing.id.slot, holder, signature };
            plot.post(Letter::unasked(roster.witness_keys(), post));
            plot.count("false_confirmations");
        } else {
            plot.count("confirmations_withheld");
        }
        Some(())
    }
}

/// The sharing that a proposed record says all have confirmed.
fn proposed_erasure(letter: &Letter) -> Option<u64> {
    let Message::ToWitness(ToWitness::Records(message)) = &letter.message else { return None };
    let consensus::Message::Proposal(proposal) = &**message else { return None };
    match &proposal.statement.motions.first()?.value().entry.deed {
        Deed::Erasure(Erasure::Confirmed(keep, _)) => Some(keep.sharing.slot),
        _ => None,
    }
}

impl Trick for FalseConfirmations {
    fn say(&mut self, plot: &mut Plot, mut letter: Letter) -> Option<Letter> {
        plot.hold_back(&mut letter, |place| match place {
            Place::Confirmation { sharing, holder } => {
                Some(holder) == plot.seat() && !(self.confirms)(plot, sharing)
            }
            _ => false,
        });
        // Nor must the honest node's erasure give away the confirmation that it has made.
        let is_withheld = |slot| plot.seat().is_some() && !(self.confirms)(plot, slot);
        (!proposed_erasure(&letter).is_some_and(is_withheld)).then_some(letter)
    }

    fn act(&mut self, plot: &mut Plot) {
        if let Some(&newest) = plot.known().log.state().sharings.last()
            && self.done.replace(newest.id.slot) != Some(newest.id.slot)
        {
            self.confirm(plot, newest);
        }
    }
}
