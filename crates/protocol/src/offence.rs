//! What a peer did that no honest peer does.

use crate::broadcast::BadChain;

/// Why a message was refused. The sender is authenticated, so it is the guilty one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Offence {
    #[error("sent a message that does not decode, or breaks a bound")]
    Malformed,
    #[error("sent a forged signature")]
    Forged,
    #[error("sent a certificate with too few signers, a stranger, or one twice")]
    Signers,
    #[error("asked for a signature share among signers that cannot sign")]
    BadRequest,
}

impl From<BadChain> for Offence {
    fn from(bad: BadChain) -> Self {
        match bad {
            BadChain::Signers => Self::Signers,
            BadChain::Forged => Self::Forged,
        }
    }
}
