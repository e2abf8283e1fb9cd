//! What liars tell each other, over the protocol's own links.

use basin_protocol::Lane;
use basin_protocol::seats::Seats;
use basin_protocol::statement::{decode, encode};
use basin_reading::NodeKey;
use basin_threshold::Share;
use serde::{Deserialize, Serialize};

use super::Plot;

/// No message of the protocol begins so.
const PREFIX: &[u8] = b"\xffpsst";

#[derive(Serialize, Deserialize)]
enum Whisper {
    /// For the share of the sharing in this slot.
    Ask(u64),
    Share(u64, Vec<u8>),
}

fn send(plot: &mut Plot, to: Vec<NodeKey>, whisper: &Whisper) {
    plot.post_bytes(to, [PREFIX, &encode(whisper)].concat().into(), Lane::Urgent);
}

/// Asks for those of the gang's shares of the newest sharing that the pool lacks.
pub fn gather_shares(plot: &mut Plot) -> Option<()> {
    let name = *plot.known().log.state().sharings.last()?;
    let holders = &plot.known().rosters.get(name.generation)?.stations;
    let held: Seats = plot.pool.shares(name.id.slot).map(Share::holder).collect();
    let to = plot.gang.seats(holders).without(held).keys(holders);
    send(plot, to, &Whisper::Ask(name.id.slot));
    Some(())
}

pub fn take(plot: &mut Plot, from: NodeKey, bytes: &[u8]) -> Option<()> {
    let whisper = bytes.strip_prefix(PREFIX).filter(|_| plot.gang.has(&from))?;
    match decode(whisper).ok()? {
        Whisper::Ask(slot) => {
            let share = plot.pool.own_share(slot)?.to_bytes().to_vec();
            send(plot, vec![from], &Whisper::Share(slot, share));
        }
        Whisper::Share(slot, share) => {
            let (_, sharing) = plot.newest_sharing().filter(|(name, _)| name.id.slot == slot)?;
            plot.pool.add(slot, Share::from_bytes(&share, &sharing).ok()?);
        }
    }
    Some(())
}
