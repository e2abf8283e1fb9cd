//! Single-use nonces, FROST and verifiable secret sharing.
