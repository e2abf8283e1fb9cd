//! A voucher: the group key's word for who a reach's members are (S6).
//!
//! A client that pins only the group key, as a dam does, learns from it whose signatures count.

use alloc::string::{String, ToString};
use alloc::sync::Arc;
use alloc::vec::Vec;
use core::fmt;

use sha2::{Digest, Sha256};

use crate::key::Hex;
use crate::roster::is_word;
use crate::{
    BadSignature, Datum, Epoch, GroupKey, Member, NodeKey, ReachId, Roster, Scale, Schedule,
    Signature,
};

/// What the group key says of one roster. It never expires: a later voucher replaces it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Voucher {
    pub reach: ReachId,
    pub generation: u64,
    /// Zero for the charter.
    pub from_epoch: Epoch,
    pub schedule: Schedule,
    /// The charter's digest, under which members sign whatever names no roster.
    pub charter: [u8; 32],
    /// This roster's digest.
    pub roster: [u8; 32],
    /// Names and identity keys, in the roster's order.
    pub stations: Vec<(String, NodeKey)>,
    pub witnesses: Vec<(String, NodeKey)>,
}

/// As much of a roster's [`Annex`](crate::Annex) as a client needs.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct VouchedAnnex {
    pub scale: Scale,
    pub datum: Option<Datum>,
    /// The number of the last recovery, or zero.
    pub recovery: u64,
    /// `None` if the tolerance rule is off.
    pub tolerance_mm: Option<u32>,
    /// The first epoch that the reach never has, if it has closed.
    pub closed_from: Option<Epoch>,
}

impl Voucher {
    /// A resize may replace any number of stations, and change how many may lie. So a roster's reports count
    /// for no longer than this after it was last known to be in force (O15).
    pub const LAPSE_MS: u64 = 150_000;

    pub fn new(roster: &Roster, roster_digest: [u8; 32], charter_digest: [u8; 32]) -> Self {
        let identities =
            |members: &[Arc<Member>]| members.iter().map(|it| (it.name.clone(), it.key)).collect();
        Self {
            reach: roster.reach,
            generation: roster.generation,
            from_epoch: roster.from_epoch,
            schedule: roster.schedule,
            charter: charter_digest,
            roster: roster_digest,
            stations: identities(&roster.stations),
            witnesses: identities(&roster.witnesses),
        }
    }

    /// The date counts first, because a reach that is recovered may use a generation again.
    pub fn replaces(&self, other: &Self) -> bool {
        (self.from_epoch, self.generation) > (other.from_epoch, other.generation)
    }

    /// What it vouches for by its roster's hash, if this is that roster's text.
    pub fn annex_in(&self, roster_text: &str) -> Option<VouchedAnnex> {
        let line = |name| roster_text.lines().find_map(|it| it.strip_prefix(name));
        let number = |name| line(name).map_or(Some(0), |it| it.split(' ').next()?.parse().ok());
        let (scale, recovery) = (Scale { from_epoch: number("scale ")? }, number("recovery ")?);
        let datum = line("datum ").map(|it| Datum::try_from(it.to_string())).transpose().ok()?;
        let tolerance_mm = line("tolerance_mm ").and_then(|it| it.parse().ok());
        let closed_from = line("closed_from ").and_then(|it| it.parse().ok());
        let annex = VouchedAnnex { scale, datum, recovery, tolerance_mm, closed_from };
        (Sha256::digest(roster_text)[..] == self.roster).then_some(annex)
    }

    pub fn station_key(&self, name: &str) -> Option<NodeKey> {
        self.stations.iter().find(|(listed, _)| listed == name).map(|(_, key)| *key)
    }

    /// The text that the group key signs.
    pub fn message(&self) -> String {
        self.to_string()
    }
}

impl fmt::Display for Voucher {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Schedule { period_ms, phase_ms } = self.schedule;
        writeln!(f, "basin voucher v1\nreach {}", self.reach)?;
        writeln!(f, "generation {}\nfrom_epoch {}", self.generation, self.from_epoch)?;
        writeln!(f, "period_ms {period_ms}\nphase_ms {phase_ms}")?;
        writeln!(f, "charter {}\nroster {}", Hex(&self.charter), Hex(&self.roster))?;
        for (role, members) in [("station", &self.stations), ("witness", &self.witnesses)] {
            members.iter().try_for_each(|(name, key)| writeln!(f, "{role} {name} {key}"))?;
        }
        Ok(())
    }
}

/// A voucher with a signature, which is worth nothing until [`SignedVoucher::verify`] passes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedVoucher {
    pub voucher: Voucher,
    pub signature: Signature,
}

impl SignedVoucher {
    pub fn verify(&self, key: &GroupKey) -> Result<(), BadSignature> {
        // A name that holds further lines would hide members, and leave the text the same.
        let Voucher { stations, witnesses, .. } = &self.voucher;
        if !stations.iter().chain(witnesses).all(|(name, _)| is_word(name)) {
            return Err(BadSignature);
        }
        key.verify(self.voucher.message().as_bytes(), &self.signature)
    }
}
