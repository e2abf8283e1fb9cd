//! Following a roster that the key has not vouched for, because too few stations are left to sign.
//!
//! The dam takes such a roster only on two proofs, since either alone would let a wrong level through:
//!
//! - Amendments lead to it from the vouched roster, each with the authority's order and a quorum of witnesses' votes.
//!   Without those, the liars and a leaver's stolen key could make a roster up.
//! - So many of its stations have signed its digest that one is honest. Without that, lying witnesses could enact
//!   an old order at the date of a true calibration, and so give its scale another datum.
//!
//! A source can show an old voucher, whose authority's and witnesses' keys may be stolen by now. So the roster may
//! have one station that the voucher lacks, and no more. The dam never saves it, and any newer voucher displaces it.

use basin_archive::wire::Encoded;
use basin_protocol::roster::{Amendment, digest};
use basin_protocol::statement::decode;
use basin_reading::{Roster, VouchedAnnex, Voucher};
use basin_relay::client::rosters_path;

use crate::challenge::Answered;
use crate::source::Source;
use crate::voucher::{Pin, Vouched};

/// It bounds the signatures that a source can make a dam check.
const MAX_AMENDMENTS: usize = 32;

/// A roster that has both proofs.
pub struct Enacted {
    /// The digest of the vouched roster that it follows.
    pub base: [u8; 32],
    /// What its voucher will say.
    pub voucher: Voucher,
    pub annex: VouchedAnnex,
}

impl Enacted {
    /// The roster that the answer names. `base` is the roster that the key has vouched for.
    fn prove(
        pin: Pin,
        (base, charter): (&Roster, [u8; 32]),
        amendments: impl IntoIterator<Item = Amendment>,
        Answered { nonce, answer, .. }: &Answered,
    ) -> Option<Self> {
        let follow = |roster: &mut Roster, amendment: Amendment| {
            *roster = amendment.enacted_after(roster, charter)?;
            Some(roster.clone())
        };
        let mut chain = amendments.into_iter().take(MAX_AMENDMENTS).scan(base.clone(), follow);
        let roster = chain.find(|it| digest(it).0 == answer.roster)?;
        let stations = roster.stations.iter().map(|it| it.key).filter(|it| !it.is_vacant());
        if stations.filter(|key| base.stations.iter().all(|it| it.key != *key)).count() > 1 {
            return None;
        }
        let voucher = Voucher::new(&roster, answer.roster, charter);
        answer
            .verify((pin.reach, &pin.key), voucher.stations.iter().map(|it| it.1), *nonce)
            .ok()?;
        Some(Self { base: digest(base).0, annex: voucher.annex_in(&roster.message())?, voucher })
    }
}

impl Source {
    /// `None` if the answer names the voucher's own roster, or one that this source cannot prove.
    pub async fn fetch_enacted(&self, vouched: &Vouched, answered: &Answered) -> Option<Enacted> {
        let base = vouched.roster().filter(|_| vouched.voucher.roster != answered.answer.roster)?;
        let shown: Vec<Encoded> =
            self.client.get_json(&self.address, &rosters_path(&base)).await.ok()?;
        let amendments = shown.iter().map_while(|it| decode(&it.0).ok());
        Enacted::prove(self.pin, (&base, vouched.voucher.charter), amendments, answered)
    }
}

#[cfg(test)]
mod tests;
