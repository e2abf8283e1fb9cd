//! A station's side of signing.

use std::collections::BTreeMap;

use basin_reading::NodeKey;
use basin_threshold::{Nonce, Request, Share, Sharing};
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;

use super::{Attempt, MAX_BLANKS_AN_EPOCH, Reply, Subject, Topic};
use crate::machine::{Entropy, Now};
use crate::offence::{Offence, require};
use crate::statement::Digest;

/// The most nonces that it holds for one coordinator.
const MAX_NONCES: usize = 32;

/// S3: the one nonce for one coordinator's next attempt on one topic and one sharing.
struct Offered {
    topic: Topic,
    sharing: u64,
    nonce: Nonce,
}

#[derive(Default)]
struct Channel {
    /// Oldest first.
    offered: Vec<Offered>,
    /// How many it has given in this epoch, for readings and for pages. Neither uses up the other's.
    shares: usize,
    page_shares: usize,
    last_request: Option<Request>,
}

#[derive(Default)]
pub struct Signer {
    channels: BTreeMap<NodeKey, Channel>,
    /// The wall clock and the monotonic clock, when the station last ran.
    awake_ms: (u64, u64),
}

impl Signer {
    /// A station wakes at every tick. After a longer gap it may be a copy of its memory, whose
    /// original has used these nonces since (S3).
    pub fn note_awake(&mut self, now: Now, period_ms: u64) {
        if now.unix_ms.saturating_sub(self.awake_ms.0) > 2 * period_ms {
            self.channels.clear();
        }
        self.awake_ms = (now.unix_ms, now.monotonic_ms);
    }

    /// Offers a commitment, or repeats the offer that stands.
    ///
    /// A snapshot of a machine also restores its random source. So a nonce is hashed from its
    /// purpose too, and a copy's nonces differ from its original's as soon as anything else does.
    pub fn offer(
        &mut self,
        coordinator: NodeKey,
        (topic, sharing): (Topic, u64),
        share: &Share,
        entropy: &mut Entropy,
    ) -> Reply {
        let Channel { offered, last_request, .. } = self.channels.entry(coordinator).or_default();
        let standing = offered.iter().find(|it| (it.topic, it.sharing) == (topic, sharing));
        let commitment = standing.map(|it| it.nonce.commitment()).unwrap_or_else(|| {
            let mut random = [0; 32];
            entropy.fill_bytes(&mut random);
            let purpose = (coordinator, topic, sharing, self.awake_ms, last_request);
            let Digest(seed) = Digest::of("nonce", &(random, purpose));
            let nonce = Nonce::draw(share, &mut ChaCha20Rng::from_seed(seed));
            let commitment = nonce.commitment();
            offered.drain(..(offered.len() + 1).saturating_sub(MAX_NONCES));
            offered.push(Offered { topic, sharing, nonce });
            commitment
        });
        Reply { topic, sharing, share: None, commitment }
    }

    /// S1, S3: gives a share, if the attempt names the nonce that is on offer.
    pub fn sign(
        &mut self,
        coordinator: NodeKey,
        subject: &Subject,
        (slot, sharing, share): (u64, &Sharing, &Share),
        attempt: &Attempt,
        entropy: &mut Entropy,
    ) -> Result<Option<Reply>, Offence> {
        require(attempt.signers().len() == sharing.threshold(), Offence::BadRequest)?;
        let Some(channel) = self.channels.get_mut(&coordinator) else { return Ok(None) };
        // Enough for liars to spoil all that they can, on several sharings or topics at once.
        let (given, more) = match subject.topic {
            Topic::Reading(_) => (&mut channel.shares, 0),
            Topic::Page(_) | Topic::Voucher(_) | Topic::Challenge(..) => {
                (&mut channel.page_shares, MAX_BLANKS_AN_EPOCH)
            }
        };
        if *given >= 4 * sharing.threshold() + more {
            return Ok(None);
        }
        let is_named = |it: &Offered| {
            (it.topic, it.sharing) == (subject.topic, slot)
                && it.nonce.commitment().name() == attempt.nonce
        };
        let Some(at) = channel.offered.iter().position(is_named) else { return Ok(None) };
        let nonce = channel.offered.remove(at).nonce;
        *given += 1;
        channel.last_request = Some(attempt.request);
        let signed = basin_threshold::sign(sharing, share, nonce, &subject.text, &attempt.request);
        let signed = signed.map_err(|_| Offence::BadRequest)?;
        let next = self.offer(coordinator, (subject.topic, slot), share, entropy);
        Ok(Some(Reply { share: Some((attempt.number, signed)), ..next }))
    }

    /// At each tick: forgets the nonces that are of no more use, and renews each allowance.
    pub fn renew(&mut self, is_needed: impl Fn(&NodeKey, Topic) -> bool) {
        self.channels.retain(|coordinator, channel| {
            (channel.shares, channel.page_shares) = Default::default();
            channel.offered.retain(|it| is_needed(coordinator, it.topic));
            !channel.offered.is_empty()
        });
    }
}
