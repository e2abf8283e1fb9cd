//! A readable account of a run, and a fingerprint by which two runs can be compared.

use std::fmt;
use std::io::Write;

use sha2::{Digest, Sha256};

use super::{NodeId, US_PER_MS, World};

#[derive(Default)]
pub(super) struct Trace {
    sink: Option<Box<dyn Write>>,
    fingerprint: Sha256,
}

impl Trace {
    pub fn absorb(&mut self, now_us: u64, node: usize, bytes: &[u8]) {
        self.fingerprint.update(now_us.to_le_bytes());
        self.fingerprint.update((node as u64).to_le_bytes());
        self.fingerprint.update(bytes);
    }
}

impl World {
    /// From now on, writes a line for each thing that happens.
    pub fn trace_to(&mut self, sink: impl Write + 'static) {
        self.trace.sink = Some(Box::new(sink));
    }

    /// A hash of every message sent so far, with its sender and its time.
    pub fn fingerprint(&self) -> [u8; 32] {
        self.trace.fingerprint.clone().finalize().into()
    }

    /// Adds a line to the trace, stamped with the epoch and the time since its tick.
    pub fn say(&mut self, line: fmt::Arguments<'_>) {
        let Some(sink) = &mut self.trace.sink else { return };
        let schedule = self.charter.schedule;
        let now_ms = self.now_us / US_PER_MS;
        let epoch = schedule.epoch_at(now_ms);
        if writeln!(sink, "{epoch} +{:<4} {line}", now_ms - schedule.tick_ms(epoch)).is_err() {
            self.trace.sink = None;
        }
    }

    pub(super) fn say_of(&mut self, id: NodeId, what: impl fmt::Display) {
        self.say(format_args!("{id:>2} {what}"));
    }

    pub(super) fn is_tracing(&self) -> bool {
        self.trace.sink.is_some()
    }
}
