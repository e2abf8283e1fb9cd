//! The reach answers its clients' challenges (P5).
//!
//! Each server keeps every witness told of one nonce that stands for all its waiting clients. In each epoch, so many
//! witnesses have a turn that one of them is honest. Each pools the nonces that still wait, and has the pool signed.
//! A station adds the epoch by its own clock and its own roster, so a lying witness can only waste its own turn.
//!
//! Anybody can ask, so the group key's answers are rationed. Each witness keeps its own [`Ration`], which no other
//! can spend. Every waiting nonce is in every pool, so a stranger's challenge never takes a dam's place.

use basin_reading::{Challenge, ChallengeAnswer, Epoch, Nonce, Signature, Signers, WitnessQuorum};
use serde::{Deserialize, Serialize};

use crate::roster::Rosters;

/// The witnesses together earn one answer in so many epochs, which is 7.7% of the readings.
pub const EPOCHS_PER_ANSWER: u64 = 13;
/// Each can save so many, for dams that start one after another.
pub const SAVED_ANSWERS: u64 = 4;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// From a server to a witness. It replaces the last, and `None` says that no client waits.
    Ask(Signers, Option<Nonce>),
    /// The answer to that nonce.
    Answer(Nonce, Box<ChallengeAnswer>),
    /// A witness asks a station for its own signature on a pool.
    AskWord(Nonce, Epoch),
    Word(Signature),
}

/// The challenge as this node would sign it. `None` unless the epoch is open or has just ended: a signing
/// that liars hold up may last into the next epoch.
pub fn own(rosters: &Rosters, open: Epoch, (nonce, epoch): (Nonce, Epoch)) -> Option<Challenge> {
    let roster = rosters.at(epoch).scope.0;
    (open.checked_sub(epoch)? <= 1).then_some(Challenge { nonce, epoch, roster })
}

/// How many witnesses come before this one in the epoch. `None` if it has no turn. `leads` says whether it leads an epoch.
pub fn rank(quorum: WitnessQuorum, epoch: Epoch, leads: impl Fn(Epoch) -> bool) -> Option<u64> {
    (0..quorum.one_honest() as u64).find(|later| leads(epoch + later))
}

/// One witness's token bucket. The witnesses earn in turn, so under a flood their answers are evenly spaced.
#[derive(Clone, Copy, Debug, Default)]
pub struct Ration {
    spent: u64,
    /// The last stretch of [`EPOCHS_PER_ANSWER`] epochs that it has counted.
    stretch: u64,
}

impl Ration {
    /// Takes one answer, if there is one left. `is_own` says whether a stretch earns for this witness.
    pub fn spend(&mut self, epoch: Epoch, is_own: impl Fn(u64) -> bool) -> bool {
        let now = epoch / EPOCHS_PER_ANSWER;
        let earned = (self.stretch + 1..=now).filter(|it| is_own(*it)).take(self.spent as usize);
        (self.spent, self.stretch) = (self.spent - earned.count() as u64, now.max(self.stretch));
        let is_left = self.spent < SAVED_ANSWERS;
        self.spent += u64::from(is_left);
        is_left
    }

    /// Gives back an answer for which no station was asked for a share.
    pub fn refund(&mut self) {
        self.spent = self.spent.saturating_sub(1);
    }
}
