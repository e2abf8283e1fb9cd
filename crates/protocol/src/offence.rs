//! What a peer did that no honest peer does.
//!
//! A message that is merely late, early or of an unknown roster is no offence: it is dropped, and
//! its sender loses nothing (B2).

/// Why a message was refused. The sender is authenticated, so it is the guilty one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Offence {
    #[error("sent a message that does not decode, or breaks a bound")]
    Malformed,
    #[error("sent a forged signature")]
    Forged,
    #[error("sent a certificate with too few signers, or a stranger among them")]
    Signers,
    #[error("passed on a level that its reports do not vouch for")]
    Unsound,
    #[error("asked for a signature share among signers that cannot sign")]
    BadRequest,
    #[error("gave a bad nonce commitment or signature share")]
    BadShare,
    #[error("posted a key, dealing or complaint that fails its proof")]
    BadProof,
}

/// `Ok` if the condition holds.
pub(crate) fn require(condition: bool, offence: Offence) -> Result<(), Offence> {
    if condition { Ok(()) } else { Err(offence) }
}
