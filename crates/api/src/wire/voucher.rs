//! A signed voucher in JSON.

use basin_reading::{
    Endorsement, Epoch, NodeKey, ReachId, Schedule, Signature, SignedVoucher, Voucher,
};
use serde::{Deserialize, Serialize};

use super::challenge::WordJson;
use super::text;

/// `/v1/reaches/{reach}/voucher`, and the file in which a dam keeps that.
#[derive(Clone, Serialize, Deserialize)]
pub struct VoucherWithRosterJson {
    #[serde(flatten)]
    pub voucher: VoucherJson,
    /// The voucher signs its hash, and so the datum that it names.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub roster_text: Option<String>,
    /// Of a later roster, while that has no voucher.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub endorsement: Option<EndorsementJson>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct EndorsementJson {
    roster_text: String,
    members: Vec<WordJson>,
}

impl From<&Endorsement> for EndorsementJson {
    fn from(Endorsement { roster_text, words }: &Endorsement) -> Self {
        let members = words.iter().map(|&(key, signature)| WordJson { key, signature }).collect();
        Self { roster_text: roster_text.clone(), members }
    }
}

impl From<EndorsementJson> for Endorsement {
    fn from(EndorsementJson { roster_text, members }: EndorsementJson) -> Self {
        Self { roster_text, words: members.into_iter().map(|it| (it.key, it.signature)).collect() }
    }
}

/// `/v1/reaches/{reach}/proofs/roster?epoch=E`.
#[derive(Serialize, Deserialize)]
pub struct RosterTextJson {
    pub roster_text: String,
}

/// As it comes with reports, and as a relay keeps it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoucherJson {
    #[serde(with = "text")]
    reach: ReachId,
    generation: u64,
    from_epoch: Epoch,
    period_ms: u64,
    phase_ms: u64,
    #[serde(with = "text")]
    charter: [u8; 32],
    #[serde(with = "text")]
    roster: [u8; 32],
    stations: Vec<IdentityJson>,
    witnesses: Vec<IdentityJson>,
    #[serde(with = "text")]
    signature: Signature,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct IdentityJson {
    name: String,
    #[serde(with = "text")]
    key: NodeKey,
}

impl From<&SignedVoucher> for VoucherJson {
    fn from(SignedVoucher { voucher, signature }: &SignedVoucher) -> Self {
        let identity = |(name, key)| IdentityJson { name, key };
        Self {
            reach: voucher.reach,
            generation: voucher.generation,
            from_epoch: voucher.from_epoch,
            period_ms: voucher.schedule.period_ms,
            phase_ms: voucher.schedule.phase_ms,
            charter: voucher.charter,
            roster: voucher.roster,
            stations: voucher.stations.iter().cloned().map(identity).collect(),
            witnesses: voucher.witnesses.iter().cloned().map(identity).collect(),
            signature: *signature,
        }
    }
}

impl From<VoucherJson> for SignedVoucher {
    fn from(json: VoucherJson) -> Self {
        let identity = |IdentityJson { name, key }| (name, key);
        let voucher = Voucher {
            reach: json.reach,
            generation: json.generation,
            from_epoch: json.from_epoch,
            schedule: Schedule { period_ms: json.period_ms, phase_ms: json.phase_ms },
            charter: json.charter,
            roster: json.roster,
            stations: json.stations.into_iter().map(identity).collect(),
            witnesses: json.witnesses.into_iter().map(identity).collect(),
        };
        Self { voucher, signature: json.signature }
    }
}
