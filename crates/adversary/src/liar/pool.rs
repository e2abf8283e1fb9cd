//! The gang's key shares, which its members whisper to each other.

use std::collections::{BTreeMap, VecDeque};

use basin_protocol::generation::Generation;
use basin_protocol::keeper::Vault;
use basin_protocol::machine::Label;
use basin_protocol::seats::{Seat, Seats};
use basin_protocol::{Action, Lane};
use basin_reading::NodeKey;
use basin_threshold::{Share, Sharing};
use bytes::Bytes;

/// Alone it asks for a share; before one, it answers. No message of the protocol begins so.
const WHISPER: &[u8] = b"\xffpsst";

#[derive(Default)]
pub struct Pool {
    /// This liar's newest shares, which it keeps when the honest machine erases them.
    own: VecDeque<(Sharing, Share)>,
    /// The generation that `shares` belong to.
    generation: u64,
    shares: BTreeMap<Seat, Share>,
}

impl Pool {
    const OWN_KEPT: usize = 16;

    pub fn read_saved(&mut self, label: &Label, bytes: &[u8]) {
        let saved = Vault::holds_a_share(label).then(|| Vault::decode(bytes)).flatten();
        if let Some((tag, share)) = saved {
            self.own.push_front((tag.sharing, share));
            self.own.truncate(Self::OWN_KEPT);
        }
    }

    /// What has been gathered of the generation in force.
    pub fn shares(&self) -> &BTreeMap<Seat, Share> {
        &self.shares
    }

    /// Asks those fellows whose shares are still missing.
    pub fn ask(&mut self, generation: &Generation, fellows: Seats) -> Option<Action> {
        self.turn_to(generation);
        let missing = fellows.without(self.shares.keys().copied().collect());
        let to = missing.keys(&generation.roster.stations);
        let bytes = Bytes::from_static(WHISPER);
        (!to.is_empty()).then_some(Action::Send { to, bytes, lane: Lane::Urgent })
    }

    pub fn take_whisper(
        &mut self,
        generation: &Generation,
        from: NodeKey,
        bytes: &[u8],
    ) -> Option<Action> {
        let share = bytes.strip_prefix(WHISPER)?;
        if share.is_empty() {
            let bytes = [WHISPER, &self.own_share(generation)?.to_bytes()].concat().into();
            return Some(Action::Send { to: vec![from], bytes, lane: Lane::Urgent });
        }
        self.turn_to(generation);
        self.add(generation, share);
        None
    }

    fn turn_to(&mut self, generation: &Generation) {
        if std::mem::replace(&mut self.generation, generation.number()) != generation.number() {
            self.shares.clear();
            if let Some(own) = self.own_share(generation).map(Share::to_bytes) {
                self.add(generation, &own);
            }
        }
    }

    fn own_share(&self, generation: &Generation) -> Option<&Share> {
        self.own.iter().find(|(sharing, _)| *sharing == generation.sharing).map(|(_, share)| share)
    }

    fn add(&mut self, generation: &Generation, bytes: &[u8]) {
        if let Ok(share) = Share::from_bytes(bytes, &generation.sharing) {
            self.shares.insert(share.holder(), share);
        }
    }
}
