//! A station that echoes a level which nobody has proposed (A7).
//!
//! A witness that believed it would warn the honest stations off the true level. Asked for the
//! prevotes, it sends the gang's and forges the rest. It also names no author, so as to be sent every
//! report (K7).

use basin_protocol::agreement::{Echo, Proposal};
use basin_protocol::seats::Seats;
use basin_protocol::wire::{Message, ToStation, ToWitness};
use basin_reading::NodeKey;

use super::{Letter, Plot, Trick};

const FALSE_MM: i32 = -1;

pub struct FalseEchoes;

impl Trick for FalseEchoes {
    fn open(&mut self, plot: &mut Plot) {
        if plot.seat().is_some() {
            echo(plot, plot.honest_witnesses(), plot.unproposed(plot.epoch(), FALSE_MM));
            plot.count("false_echoes");
        }
    }

    /// Only one of the gang forges, so that the others are not blamed.
    fn hear(&mut self, plot: &mut Plot, from: NodeKey, message: &Message) -> bool {
        let is_asked = matches!(message, Message::ToStation(ToStation::AskPrevotes(_)));
        if is_asked && plot.rank() == Some(0) && !plot.gang_is_a_quorum() {
            echo(plot, vec![from], plot.false_proposal(plot.epoch(), FALSE_MM));
            plot.count("prevotes_forged");
        }
        true
    }
}

fn echo(plot: &mut Plot, to: Vec<NodeKey>, proposal: Proposal) {
    let echo = ToWitness::Echo(Echo { proposal, authors: Seats::default() });
    plot.post(Letter { to, message: Message::ToWitness(echo) });
}
