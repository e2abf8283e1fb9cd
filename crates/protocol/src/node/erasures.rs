//! Showing an erasure to a node that gets no records, such as a station that has left (K6, O7).

use super::{Node, Turn, of_log};
use crate::consensus::Settled;
use crate::log::{Erasure, Record, check_head};
use crate::offence::Offence;
use crate::wire::Message;

impl Node {
    pub(super) fn proof_of_erasure(&self) -> Option<Message> {
        Some(match self.known.log.erasure()?.clone() {
            all @ Erasure::Confirmed(..) => Message::Erasure(all),
            some => Message::Retirement(some, Box::new(self.known.log.head()?.clone())),
        })
    }

    /// Short of every holder's confirmation, it takes a record in which the older sharings are gone.
    pub(super) fn on_erasure(
        &mut self,
        turn: &mut Turn,
        erasure: Erasure,
        record: Option<&Settled<Record>>,
    ) -> Result<(), Offence> {
        let (log, rosters, keep) = (&mut self.known.log, &self.known.rosters, erasure.keep());
        let is_proved = match record {
            Some(record) => {
                record.value.state.sharings.first().is_some_and(|it| it.id == keep.sharing)
                    && check_head(record, rosters, None)?
            }
            None => matches!(erasure, Erasure::Confirmed(..)),
        };
        if is_proved {
            of_log(turn, log.on_erasure(rosters, erasure)?);
            self.stir();
        }
        Ok(())
    }
}
