//! O11: a reading must not overtake the roster that gives it its datum.
//!
//! No signature covers a datum, and a server takes it from its own rosters. So whoever sends readings names
//! the roster that began their scale, and a node that lacks that roster leaves them gaps. It asks for them
//! again, like for any other gap, and its position brings it the roster meanwhile (H3).
//! An answer to a greeting names none, since it brings the rosters itself.

use basin_reading::{ChainPosition, Epoch};
use bytes::Bytes;

use crate::history::Message::{Answer, News};
use crate::history::Outcomes;
use crate::roster::Rosters;
use crate::wire::Message;

/// The date and the position of each roster that has changed the scale or the datum, in order.
#[derive(Default)]
pub(super) struct DatumChanges(Vec<(Epoch, ChainPosition)>);

impl DatumChanges {
    pub fn of(rosters: &Rosters) -> Self {
        let pairs = rosters.since(0).windows(2);
        let changes = pairs.filter(|pair| {
            let [before, after] = [&pair[0].annex, &pair[1].annex];
            (before.scale, &before.datum) != (after.scale, &after.datum)
        });
        Self(changes.map(|pair| (pair[1].from_epoch, pair[1].position())).collect())
    }

    /// Any readings in the message name the roster of the newest one's scale.
    pub fn encode(&self, message: &Message) -> Bytes {
        let dated = |outcomes: &Outcomes| {
            let newest = outcomes.signed.iter().map(|(epoch, ..)| *epoch).max()?;
            let (_, roster) = self.0.iter().rfind(|(from_epoch, _)| *from_epoch <= newest)?;
            let datum_from = Some((roster.recovery, roster.generation));
            Some(Outcomes { datum_from, ..outcomes.clone() })
        };
        let dated = match message {
            Message::History(Answer(outcomes)) => dated(outcomes).map(Answer),
            Message::History(News(outcomes)) => dated(outcomes).map(News),
            _ => None,
        };
        dated.map_or_else(|| message.encode(), |it| Message::History(it).encode())
    }
}

/// Whether these rosters give the readings the datum that their sender gives them.
pub(super) fn knows_the_datum_of(rosters: &Rosters, outcomes: &Outcomes) -> bool {
    let position = |(recovery, generation)| ChainPosition { recovery, generation };
    outcomes.datum_from.map(position).is_none_or(|it| it <= rosters.newest().position())
}
