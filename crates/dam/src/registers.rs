//! The register map of `docs/dams.md`: a block for each reach, in the configuration's order.
//!
//! Wide values put their high word first. Counters wrap, and the age and the bound saturate.

use crate::clock::Clocks;
use crate::status::Status;

const BLOCK_REGISTERS: usize = 16;

/// No river stands here, so a controller that ignores quality still sees that something is wrong.
const NO_LEVEL_MM: i32 = i32::MIN;

/// Wider than any bound, so that a controller which compares it with a limit fails safe.
const NO_BOUND: u16 = u16::MAX;

/// What a dam shows at one moment.
#[derive(Clone, Debug)]
pub struct Panel {
    /// Counts the seconds for which the loop that takes readings has been turning.
    pub heartbeat: u16,
    pub reaches: Vec<Status>,
}

impl Panel {
    /// The registers asked for, if all of them exist.
    pub fn read(&self, address: u16, count: u16, clocks: Clocks) -> Option<Vec<u16>> {
        let blocks = self.reaches.iter().flat_map(|status| block(status, self.heartbeat, clocks));
        let registers: Vec<u16> = blocks.skip(address.into()).take(count.into()).collect();
        (registers.len() == usize::from(count)).then_some(registers)
    }
}

fn block(status: &Status, heartbeat: u16, clocks: Clocks) -> [u16; BLOCK_REGISTERS] {
    let reading = status.held.map(|held| held.signed.reading);
    let level_mm = reading.map_or(NO_LEVEL_MM, |reading| reading.level_mm);
    let age_ms = status.held.and_then(|held| status.age_ms(&held, clocks)).unwrap_or(u64::MAX);

    let mut block = [0; BLOCK_REGISTERS];
    block[0] = status.quality(clocks) as u16;
    block[1] = heartbeat;
    put(&mut block[2..4], level_mm.cast_unsigned().into());
    put(&mut block[4..6], age_ms.min(u32::MAX.into()));
    put(&mut block[6..10], reading.map_or(0, |reading| reading.epoch));
    block[10] = status.alarm.into();
    block[11] = status.skipped_epochs as u16;
    block[12] = status.forgeries as u16;
    block[13] = status.reach.0;
    block[14] = status.bound.mm.map_or(NO_BOUND, |mm| mm.min(u32::from(NO_BOUND) - 1) as u16);
    block[15] = status.bound.reports as u16;
    block
}

fn put(registers: &mut [u16], mut value: u64) {
    for register in registers.iter_mut().rev() {
        *register = value as u16;
        value >>= u16::BITS;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::guard::tests::{at, during, guard_started_at};

    #[test]
    fn the_map_is_frozen() {
        const EPOCH: u64 = 0x0001_1572_4cf9;
        let (idle, mut busy) = (guard_started_at(0), guard_started_at(0));
        busy.when(during(EPOCH - 3)).give(EPOCH - 3, 0);
        busy.when(during(EPOCH)).give(EPOCH, -2);
        let panel = Panel { heartbeat: 9, reaches: vec![idle.status(), busy.status()] };

        let idle_block = [0, 9, 0x8000, 0, 0xffff, 0xffff, 0, 0, 0, 0, 0, 0, 0, 7, 0xffff, 0];
        let busy_block =
            [1, 9, 0xffff, 0xfffe, 0, 100, 0, 1, 0x1572, 0x4cf9, 0, 2, 0, 7, 0xffff, 0];
        assert_eq!(panel.read(0, 16, at(during(EPOCH))).unwrap(), idle_block);
        assert_eq!(panel.read(16, 16, at(during(EPOCH))).unwrap(), busy_block);
        assert_eq!(panel.read(31, 2, at(during(EPOCH))), None);
    }

    /// Quality and age, 1 s after a reading that took 4 s to come, with the wall clock stepped meanwhile.
    fn after_a_step(step_ms: i64) -> [u16; 3] {
        let (mut guard, came_ms) = (guard_started_at(0), during(100) + 3900);
        guard.when(came_ms).give(100, 3412);
        let mut clocks = at(came_ms + 1000);
        clocks.wall_ms = clocks.wall_ms.saturating_add_signed(step_ms);
        let panel = Panel { heartbeat: 0, reaches: vec![guard.status()] };
        [0, 4, 5].map(|address| panel.read(address, 1, clocks).unwrap()[0])
    }

    #[test]
    fn a_wall_clock_that_is_wrong_or_set_back_does_not_change_the_age() {
        // The last millisecond is the allowance for drift.
        assert_eq!([0, -3000, -200_000_000].map(after_a_step), [[1, 0, 5001]; 3]);
    }

    #[test]
    fn a_wall_clock_that_jumps_ahead_leaves_the_age_unknown_until_the_witnesses_answer() {
        assert_eq!(after_a_step(60_000), [4, 0xffff, 0xffff]);
    }
}
