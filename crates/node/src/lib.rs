//! The station and witness daemons: QUIC, clock, sensors and secrets on disk.
