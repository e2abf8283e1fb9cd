//! What the simulator reads in the messages themselves.

/// A number that all messages of one kind share.
pub(super) fn kind(bytes: &[u8]) -> u32 {
    bytes.first().copied().map_or(0, u32::from)
}
