//! A roster that the last voucher's members have signed for, because the group key cannot (S8).
//!
//! A voucher takes 16 stations, and a bracket only 15. So a client may go by a later roster once so many of its
//! voucher's stations, and so many of its witnesses, have signed that roster's digest that one of each is honest.
//! Whoever held all those keys could make up a bracket under the voucher itself, so this trusts nobody new.
//! Only a voucher's members count, and never those of another endorsed roster.

use alloc::format;
use alloc::string::String;
use alloc::vec::Vec;

use sha2::{Digest, Sha256};

use crate::key::Hex;
use crate::{BadSignature, GroupKey, NodeKey, Quorum, ReachId, Signature, Voucher, WitnessQuorum};

/// It is worth nothing until [`Endorsement::verify`] passes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Endorsement {
    pub roster_text: String,
    /// Members' own signatures on [`Endorsement::message`].
    pub words: Vec<(NodeKey, Signature)>,
}

impl Endorsement {
    /// What a member signs of its roster in force.
    pub fn message(reach: ReachId, roster: &[u8; 32]) -> String {
        format!("basin endorsement v1\nreach {reach}\nroster {}\n", Hex(roster))
    }

    pub fn check_word(
        message: &str,
        (key, word): &(NodeKey, Signature),
    ) -> Result<(), BadSignature> {
        GroupKey::from_bytes(&key.0).map_err(|_| BadSignature)?.verify(message.as_bytes(), word)
    }

    /// Whether the signers among this voucher's members include an honest station and an honest witness.
    pub fn are_enough(base: &Voucher, has_signed: impl Fn(&NodeKey) -> bool) -> bool {
        let count =
            |members: &[(String, NodeKey)]| members.iter().filter(|it| has_signed(&it.1)).count();
        count(&base.witnesses) >= WitnessQuorum::of(base.witnesses.len()).one_honest()
            && count(&base.stations) >= Quorum::of(base.stations.len()).one_honest()
    }

    /// What the roster's voucher will say, unchecked. `None` unless that replaces `base`.
    pub fn claim(&self, base: &Voucher) -> Option<Voucher> {
        let lines = |name| self.roster_text.lines().filter_map(move |it| it.strip_prefix(name));
        let members = |role| lines(role).map(identity).collect::<Option<_>>();
        let voucher = Voucher {
            generation: lines("generation ").next()?.parse().ok()?,
            from_epoch: lines("from_epoch ").next()?.parse().ok()?,
            roster: Sha256::digest(&self.roster_text).into(),
            stations: members("station ")?,
            witnesses: members("witness ")?,
            ..*base
        };
        voucher.replaces(base).then_some(voucher)
    }

    /// The [claim](Self::claim), if enough members of `base` have signed it. The group key must have signed `base`.
    pub fn verify(&self, base: &Voucher) -> Option<Voucher> {
        let voucher = self.claim(base)?;
        let message = Self::message(base.reach, &voucher.roster);
        let has_signed = |key: &NodeKey| {
            let word = self.words.iter().find(|it| it.0 == *key);
            word.is_some_and(|it| Self::check_word(&message, it).is_ok())
        };
        Self::are_enough(base, has_signed).then_some(voucher)
    }
}

/// The name and the key with which a member's line begins.
fn identity(line: &str) -> Option<(String, NodeKey)> {
    let (mut fields, mut key) = (line.split(' '), [0; 32]);
    let name = fields.next()?;
    hex::decode_to_slice(fields.next()?, &mut key).ok()?;
    Some((name.into(), NodeKey(key)))
}
