//! The proof of an export's datums, which no reading or page signs.
//!
//! A voucher signs the hash of its roster, and each roster has the hash of the one before. That proves which
//! datums the reach has had up to the voucher's date. The witnesses' word that they know no later roster
//! proves the rest, since they sign a nonce that nobody could know before the file's last reading.
//!
//! The proof is spread over the last lines, as a field that other readers of an export pass over.

use basin_api::wire::{DatumName, Encoded, PresentJson, VoucherJson};
use basin_reading::{
    ChainPosition, Datum, Epoch, GroupKey, Nonce, Present, ReachId, SignedPresent, SignedReading,
    SignedVoucher, Voucher, WitnessQuorum,
};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::{AuditError, Flaw};

/// One line's share of the proof.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Part {
    /// The texts, oldest first.
    pub rosters: Vec<String>,
    /// Of the last roster.
    pub voucher: Option<VoucherJson>,
    /// The witnesses' answers to [`nonce_after`] the last reading.
    pub present: Vec<PresentJson>,
}

impl Part {
    pub const FIELD: &str = "datum_proof";

    pub fn encode(&self) -> Encoded {
        Encoded(serde_json::to_vec(self).expect("a proof is plain JSON").into())
    }
}

pub fn nonce_after(reading: &SignedReading) -> Nonce {
    let hash = Sha256::new_with_prefix(b"basin export v1\n");
    Nonce(hash.chain_update(reading.signature.to_bytes()).finalize().into())
}

/// What the proof needs of a roster's text.
pub struct Link {
    pub digest: [u8; 32],
    previous: String,
    pub from_epoch: Epoch,
    pub datum: Option<DatumName>,
    pub position: ChainPosition,
    pub is_closed: bool,
}

impl Link {
    pub fn of(text: &str) -> Option<Self> {
        let line = |name| text.lines().find_map(|it| it.strip_prefix(name));
        let number = |name| line(name)?.split(' ').next()?.parse().ok();
        let datum = line("datum ").map(|it| Datum::try_from(it.to_owned())).transpose().ok()?;
        let (recovery, generation) = (number("recovery ").unwrap_or(0), number("generation ")?);
        Some(Self {
            digest: Sha256::digest(text).into(),
            previous: line("previous ")?.into(),
            from_epoch: number("from_epoch ")?,
            datum: datum.map(DatumName::from),
            position: ChainPosition { recovery, generation },
            is_closed: line("closed_from ").is_some(),
        })
    }

    pub fn follows(&self, earlier: &Self) -> bool {
        self.previous == String::from_iter(earlier.digest.map(|it| format!("{it:02x}")))
    }

    /// Whether no later roster can cover this reading. The voucher is this roster's.
    pub fn is_the_last_for(
        &self,
        reading: &SignedReading,
        voucher: &Voucher,
        answers: &[PresentJson],
    ) -> bool {
        let nonce = nonce_after(reading);
        let answers = Vec::from_iter(answers.iter().cloned().map(SignedPresent::from));
        let confirms = |it: &SignedPresent| {
            it.present.generation <= self.position.number()
                && it.present.unvoted_from != Present::NOT_CAUGHT_UP
                && it.verify(voucher.reach, nonce).is_ok()
        };
        let confirming = (voucher.witnesses.iter())
            .filter(|(_, key)| answers.iter().find(|it| it.witness == *key).is_some_and(confirms));
        self.is_closed
            || reading.reading.epoch < self.from_epoch
            || confirming.count() >= WitnessQuorum::of(voucher.witnesses.len()).one_honest()
    }
}

/// How far a file proves the datums that it names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Proved {
    Nothing,
    /// The datum may have changed again after this epoch.
    Through(Epoch),
    All,
}

/// A file that is joined from several exports has a proof at the end of each, for that one's readings.
#[derive(Default)]
pub(crate) struct Proofs {
    newest: Proof,
    /// The newest reading before the newest proof's last part.
    reading: Option<SignedReading>,
    /// The earlier proofs cover the readings before this epoch.
    first: Epoch,
    /// What [`Proof::judge`] says of the earlier proofs together.
    earlier: Option<(Proved, Option<Epoch>)>,
}

impl Proofs {
    /// The proof that takes a part which comes after this reading. It judges a finished one first.
    pub fn unfinished(
        &mut self,
        runs: &Runs,
        reading: Option<SignedReading>,
    ) -> Result<&mut Proof, AuditError> {
        if self.newest.end.is_some() {
            self.earlier = self.judge_through(runs, self.reading.as_ref())?;
            self.first = self.reading.map_or(0, |it| it.reading.epoch.saturating_add(1));
            self.newest = Proof::default();
        }
        self.reading = reading;
        Ok(&mut self.newest)
    }

    /// As [`Proof::judge`]. A file proves no more than its first export that leaves a doubt.
    pub fn judge(
        &self,
        runs: &Runs,
        last: Option<&SignedReading>,
    ) -> Result<(Proved, Option<Epoch>), AuditError> {
        Ok(self.judge_through(runs, last)?.unwrap_or((Proved::Nothing, None)))
    }

    /// `None` if no reading has come yet.
    fn judge_through(
        &self,
        runs: &Runs,
        last: Option<&SignedReading>,
    ) -> Result<Option<(Proved, Option<Epoch>)>, AuditError> {
        let Some(last) = last.filter(|it| self.first <= it.reading.epoch) else {
            return Ok(self.earlier);
        };
        let own = runs.within(self.first, last.reading.epoch);
        let (proved, unproved) = self.newest.judge(&own, Some(last))?;
        Ok(Some(match self.earlier {
            None | Some((Proved::All, _)) => (proved, unproved),
            Some((doubt, first_unproved)) => (doubt, first_unproved.or(unproved)),
        }))
    }
}

/// The parts of an export's proof so far.
#[derive(Default)]
pub(crate) struct Proof {
    last: Option<Link>,
    /// The date of the first roster, and of each that changes the datum.
    datums: Vec<(Epoch, Option<DatumName>)>,
    end: Option<(Voucher, Vec<PresentJson>)>,
}

impl Proof {
    pub fn take(&mut self, part: Part, key: &GroupKey, reach: Option<ReachId>) -> Result<(), Flaw> {
        let check = |holds: bool| holds.then_some(()).ok_or(Flaw::ForgedDatumProof);
        check(self.end.is_none())?;
        for text in &part.rosters {
            let link = Link::of(text).ok_or(Flaw::ForgedDatumProof)?;
            check(self.last.as_ref().is_none_or(|it| link.follows(it)))?;
            if self.datums.last().is_none_or(|(_, datum)| *datum != link.datum) {
                self.datums.push((link.from_epoch, link.datum));
            }
            self.last = Some(link);
        }
        if let Some(signed) = part.voucher.map(SignedVoucher::from) {
            let is_of_the_last =
                self.last.as_ref().is_some_and(|it| it.digest == signed.voucher.roster);
            check(
                is_of_the_last && Some(signed.voucher.reach) == reach && signed.verify(key).is_ok(),
            )?;
            self.end = Some((signed.voucher, part.present));
        }
        Ok(())
    }

    /// Fails if a reading is on another datum than the rosters prove. Also returns the first epoch
    /// that is on another than the last roster's, where a later roster may have changed it.
    pub fn judge(
        &self,
        Runs(named): &Runs,
        last: Option<&SignedReading>,
    ) -> Result<(Proved, Option<Epoch>), AuditError> {
        let (Some(link), Some((voucher, answers)), Some(last)) = (&self.last, &self.end, last)
        else {
            return Ok((Proved::Nothing, named.iter().find_map(|it| it.datum.and(Some(it.first)))));
        };
        let proved = match link.is_the_last_for(last, voucher, answers) {
            true => Proved::All,
            false => Proved::Through(link.from_epoch),
        };
        for run in named {
            let at = self.datums.partition_point(|(from_epoch, _)| *from_epoch <= run.first);
            let at = at.checked_sub(1).ok_or(AuditError::UnprovedDatum(run.first))?;
            let mut covering = self.datums[at..].iter().take_while(|it| it.0 <= run.last);
            if let Some((from_epoch, _)) = covering.find(|it| !DatumName::are_same(it.1, run.datum))
            {
                let epoch = run.first.max(*from_epoch);
                return match proved {
                    Proved::Through(date) if date < epoch => Ok((proved, Some(epoch))),
                    _ => Err(AuditError::FalseDatum(epoch)),
                };
            }
        }
        Ok((proved, None))
    }
}

/// Readings that a file gives on one datum, with no epoch between them that lacks a reading.
pub struct Run {
    pub first: Epoch,
    pub last: Epoch,
    pub datum: Option<DatumName>,
}

/// All of a file's readings, in order.
#[derive(Default)]
pub struct Runs(pub Vec<Run>);

impl Runs {
    pub fn push(&mut self, next: Run) {
        match self.0.last_mut().filter(|it| it.last + 1 == next.first && it.datum == next.datum) {
            Some(run) => run.last = next.last,
            None => self.0.push(next),
        }
    }

    fn within(&self, first: Epoch, last: Epoch) -> Self {
        let runs = self.0[self.0.partition_point(|it| it.last < first)..].iter();
        let cut = |it: &Run| Run { first: it.first.max(first), last: it.last.min(last), ..*it };
        Self(runs.take_while(|it| it.first <= last).map(cut).collect())
    }

    pub fn name_a_datum(&self) -> bool {
        self.0.iter().any(|it| it.datum.is_some())
    }
}
