//! A coordinator's side of FROST3: adding up commitments and shares, and finding who spoiled a sum.
//!
//! A share's *fault* is the point by which it misses its equation. Faults add up as shares do, so one
//! equation checks any number of shares, and halving finds a bad one among 16 in four more. An honest
//! share has no fault, and is never named. Liars whose faults cancel may go unnamed, but then they
//! have spoiled nothing: the shares that are not named always have the sum that honest ones would.

use std::collections::BTreeMap;

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use curve25519_dalek::{EdwardsPoint, Scalar};

use crate::signing::Transcript;
use crate::{
    Commitment, DecodedCommitment, Error, Holder, Request, Sharing, SignatureShare, group,
};

/// One attempt to sign one message.
#[derive(Clone)]
pub struct Session {
    sharing: Sharing,
    commitments: BTreeMap<Holder, DecodedCommitment>,
    transcript: Transcript,
}

impl Session {
    /// Also returns what to send the signers.
    pub fn begin(
        sharing: &Sharing,
        message: &[u8],
        commitments: BTreeMap<Holder, DecodedCommitment>,
    ) -> Result<(Self, Request), Error> {
        let sum = DecodedCommitment::sum(commitments.values());
        let signers = Vec::from_iter(commitments.keys().copied());
        let request = Request::new(signers.clone(), sum.encode());
        let transcript = Transcript::new(sharing, message, signers, &sum)?;
        Ok((Self { sharing: sharing.clone(), commitments, transcript }, request))
    }

    pub fn commitments(&self) -> &BTreeMap<Holder, DecodedCommitment> {
        &self.commitments
    }

    /// The verified Ed25519 signature, or else the holders who spoiled it, who are at least one.
    pub fn aggregate(&self, shares: &BTreeMap<Holder, SignatureShare>) -> Result<[u8; 64], Error> {
        if !shares.keys().eq(&self.transcript.signers) {
            return Err(Error::Signers);
        }
        self.examine(shares)?;
        let sum: Scalar = shares.values().filter_map(SignatureShare::decode).sum();
        let halves = [self.transcript.group_commitment, sum.to_bytes()];
        Ok(std::array::from_fn(|at| halves.as_flattened()[at]))
    }

    /// Checks the shares of some of the signers, and names those that would spoil the signature.
    pub fn examine(&self, shares: &BTreeMap<Holder, SignatureShare>) -> Result<(), Error> {
        if !shares.keys().all(|holder| self.commitments.contains_key(holder)) {
            return Err(Error::Signers);
        }
        let (mut scalars, mut culprits) = (Vec::new(), Vec::new());
        for (&holder, share) in shares {
            match share.decode() {
                Some(scalar) => scalars.push((holder, scalar)),
                None => culprits.push(holder),
            }
        }
        culprits.extend(self.search(&scalars, self.fault(&scalars)?)?);
        culprits.sort_unstable();
        if culprits.is_empty() { Ok(()) } else { Err(Error::Culprits(culprits)) }
    }

    /// Who is to blame for the fault of these shares. It takes fewer equations than there are shares.
    fn search(
        &self,
        shares: &[(Holder, Scalar)],
        fault: EdwardsPoint,
    ) -> Result<Vec<Holder>, Error> {
        if fault.is_identity() {
            return Ok(Vec::new());
        }
        if let [(holder, _)] = shares {
            return Ok(vec![*holder]);
        }
        let (first, second) = shares.split_at(shares.len() / 2);
        let of_first = self.fault(first)?;
        Ok([self.search(first, of_first)?, self.search(second, fault - of_first)?].concat())
    }

    fn fault(&self, shares: &[(Holder, Scalar)]) -> Result<EdwardsPoint, Error> {
        let Transcript { signers, binding_factor, challenge, .. } = &self.transcript;
        let (given, others): (Vec<Holder>, Vec<Holder>) =
            signers.iter().partition(|signer| shares.iter().any(|(it, _)| it == *signer));
        let [hiding, binding] =
            DecodedCommitment::sum(given.iter().map(|it| &self.commitments[it])).points();
        let sum: Scalar = shares.iter().map(|(_, share)| share).sum();
        let mut terms = vec![(-sum, ED25519_BASEPOINT_POINT), (*binding_factor, binding)];
        // All the weighted public shares add up to the key, so it works out only the smaller part.
        let (listed, factor) = if given.len() <= others.len() {
            (given, *challenge)
        } else {
            terms.push((*challenge, self.sharing.points()?[0]));
            (others, -challenge)
        };
        for (weight, holder) in group::lagrange_weights(&listed, signers).iter().zip(listed) {
            terms.push((factor * weight, self.sharing.public_share(holder)?));
        }
        let (scalars, points): (Vec<_>, Vec<_>) = terms.into_iter().unzip();
        Ok(hiding + EdwardsPoint::vartime_multiscalar_mul(scalars, points))
    }
}

/// Whether this is the share that the holder of this commitment owes for the request.
#[must_use]
pub fn check_share(
    sharing: &Sharing,
    message: &[u8],
    request: &Request,
    (holder, commitment): (Holder, Commitment),
    share: SignatureShare,
) -> bool {
    let transcript = Transcript::of_request(sharing, message, request).ok();
    let transcript = transcript.filter(|it| it.signers.contains(&holder));
    transcript.zip(commitment.decode()).is_some_and(|(transcript, commitment)| {
        let (sharing, commitments) = (sharing.clone(), [(holder, commitment)].into());
        Session { sharing, commitments, transcript }.examine(&[(holder, share)].into()).is_ok()
    })
}
