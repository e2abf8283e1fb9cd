//! The register map of `docs/dams.md`: two blocks for each reach, in the configuration's order.
//!
//! Wide values put their high word first. Counters wrap, and the age and the bound saturate.

use crate::clock::Clocks;
use crate::status::{Dated, Status};

const BLOCK_REGISTERS: usize = 16;
/// Where the reaches' second blocks begin.
const BRACKETS_ADDRESS: u16 = 32768;
pub const MAX_REACHES: usize = BRACKETS_ADDRESS as usize / BLOCK_REGISTERS;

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
        let blocks = self.reaches.iter().flat_map(|status| match address < BRACKETS_ADDRESS {
            true => level_block(status, self.heartbeat, clocks),
            false => bracket_block(status, clocks),
        });
        let first = usize::from(address % BRACKETS_ADDRESS);
        let registers: Vec<u16> = blocks.skip(first).take(count.into()).collect();
        (registers.len() == usize::from(count)).then_some(registers)
    }
}

fn level_block(status: &Status, heartbeat: u16, clocks: Clocks) -> [u16; BLOCK_REGISTERS] {
    let (quality, level) = status.shown(clocks);
    let mut block = [0; BLOCK_REGISTERS];
    block[0] = quality as u16;
    block[1] = heartbeat;
    put_signed(&mut block[2..4], level.map(|it| it.mm));
    put(&mut block[4..6], age_ms(status, level.map(|it| it.at), clocks));
    put(&mut block[6..10], level.map_or(0, |it| it.at.epoch));
    block[10] = status.alarm.into();
    block[11] = status.skipped_epochs as u16;
    block[12] = status.forgeries as u16;
    block[13] = status.reach.0;
    block[14] = level.map_or(NO_BOUND, |it| it.bound.mm.min(u32::from(NO_BOUND) - 1) as u16);
    block[15] = level.map_or(0, |it| it.bound.reports as u16);
    block
}

fn bracket_block(status: &Status, clocks: Clocks) -> [u16; BLOCK_REGISTERS] {
    let fresh = status.fresh_bracket(clocks);
    let mut block = [0; BLOCK_REGISTERS];
    put_signed(&mut block[0..2], fresh.map(|it| it.bracket.low_mm()));
    put_signed(&mut block[2..4], fresh.map(|it| it.bracket.high_mm()));
    put_signed(&mut block[4..6], status.fresh_rise_mm_per_h(clocks));
    put(&mut block[6..10], fresh.map_or(0, |it| it.at.epoch));
    put(&mut block[10..12], age_ms(status, fresh.map(|it| it.at), clocks));
    block[12] = fresh.map_or(0, |it| it.bracket.reports() as u16);
    block[13] = status.reach.0;
    block
}

fn age_ms(status: &Status, at: Option<Dated>, clocks: Clocks) -> u64 {
    at.and_then(|at| status.age_ms(at, clocks)).unwrap_or(u64::MAX).min(u32::MAX.into())
}

fn put_signed(registers: &mut [u16], value: Option<i32>) {
    put(registers, value.unwrap_or(NO_LEVEL_MM).cast_unsigned().into());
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
        let busy_block = [1, 9, 0xffff, 0xfffe, 0, 100, 0, 1, 0x1572, 0x4cf9, 0, 2, 0, 7, 0, 1];
        assert_eq!(panel.read(0, 16, at(during(EPOCH))).unwrap(), idle_block);
        assert_eq!(panel.read(16, 16, at(during(EPOCH))).unwrap(), busy_block);
        assert_eq!(panel.read(31, 2, at(during(EPOCH))), None);

        let none = [0x8000, 0, 0x8000, 0, 0x8000, 0, 0, 0, 0, 0, 0xffff, 0xffff, 0, 7, 0, 0];
        let some =
            [0xffff, 0xfffe, 0xffff, 0xfffe, 0x8000, 0, 0, 1, 0x1572, 0x4cf9, 0, 100, 1, 7, 0, 0];
        assert_eq!(panel.read(32768, 32, at(during(EPOCH))).unwrap(), [none, some].concat());
        assert_eq!(panel.read(32767, 2, at(during(EPOCH))), None);
        assert_eq!(panel.read(32799, 2, at(during(EPOCH))), None);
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
