//! `silent`: helps to make the key, then sends nothing.
//!
//! That leaves the honest no slack: each of them is needed for every signature.

use basin_protocol::wire::Message;
use basin_reading::NodeKey;

use super::{Letter, Plot, Trick};

pub struct Silent;

impl Trick for Silent {
    /// It follows outcomes and rosters, and spares itself the work of the epoch.
    fn hear(&mut self, _plot: &mut Plot, _from: NodeKey, message: &Message) -> bool {
        !matches!(message, Message::ToStation(_) | Message::ToWitness(_))
    }

    fn say(&mut self, plot: &mut Plot, _letter: Letter) -> Option<Letter> {
        plot.count("messages_withheld");
        None
    }
}
