//! Hellos that come before their attempt has started here, from peers whose clocks are ahead.
//!
//! Keeping them lets a station decide at the last moment which attempts to join.

use std::collections::{BTreeMap, VecDeque};

use basin_reading::NodeKey;

use super::attempt::{Attempt, Progress};
use crate::ceremony::{Message, Pace, Phase};
use crate::context::Cx;
use crate::statement::encode;

#[derive(Default)]
pub struct Early(BTreeMap<NodeKey, VecDeque<Message>>);

impl Early {
    /// Two causes at each of the paces.
    const PER_PEER: usize = 2 * Pace::SLOWEST_FIRST.len();
    /// A hello with its sender's signature.
    const MAX_BYTES: usize = 512;

    /// `from` must be a station of the roster or a guest.
    pub fn keep(&mut self, from: NodeKey, message: Message) {
        if message.phase == Phase::Keys && encode(&message).len() <= Self::MAX_BYTES {
            let kept = self.0.entry(from).or_default();
            kept.push_front(message);
            kept.truncate(Self::PER_PEER);
        }
    }

    pub fn replay(&self, cx: &Cx, attempt: &mut Attempt) {
        let Progress::Running(ceremony) = &mut attempt.progress else { return };
        for (from, kept) in &self.0 {
            for message in kept.iter().rev() {
                ceremony.receive(cx.identity, cx.now_ms, from, message.clone());
            }
        }
    }
}
