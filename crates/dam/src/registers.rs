//! The register map of `docs/dams.md`: a block for each reach, in the configuration's order.
//!
//! Wide values put their high word first. Counters wrap, and the age saturates.

use crate::guard::Status;

const BLOCK_REGISTERS: usize = 16;

/// No river stands here, so a controller that ignores quality still sees that something is wrong.
const NO_LEVEL_MM: i32 = i32::MIN;

/// What a dam shows at one moment.
#[derive(Clone, Debug)]
pub struct Panel {
    /// Counts the seconds for which the loop that takes readings has been turning.
    pub heartbeat: u16,
    pub reaches: Vec<Status>,
}

impl Panel {
    /// The same at a later monotonic time.
    pub fn at(&self, up_ms: u64) -> Self {
        Self { reaches: self.reaches.iter().map(|status| status.at(up_ms)).collect(), ..*self }
    }

    /// The registers asked for, if all of them exist.
    pub fn read(&self, address: u16, count: u16, now_ms: u64) -> Option<Vec<u16>> {
        let blocks = self.reaches.iter().flat_map(|status| block(status, self.heartbeat, now_ms));
        let registers: Vec<u16> = blocks.skip(address.into()).take(count.into()).collect();
        (registers.len() == usize::from(count)).then_some(registers)
    }
}

fn block(status: &Status, heartbeat: u16, now_ms: u64) -> [u16; BLOCK_REGISTERS] {
    let reading = status.held.map(|held| held.reading);
    let level_mm = reading.map_or(NO_LEVEL_MM, |reading| reading.level_mm);
    let age_ms = status.age_ms(now_ms).unwrap_or(u64::MAX);

    let mut block = [0; BLOCK_REGISTERS];
    block[0] = status.quality(now_ms) as u16;
    block[1] = heartbeat;
    put(&mut block[2..4], level_mm.cast_unsigned().into());
    put(&mut block[4..6], age_ms.min(u32::MAX.into()));
    put(&mut block[6..10], reading.map_or(0, |reading| reading.epoch));
    block[10] = status.alarm.into();
    block[11] = status.skipped_epochs as u16;
    block[12] = status.forgeries as u16;
    block[13] = status.reach.0;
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
    use crate::guard::tests::{during, guard_started_at, signed};
    use crate::guard::{Guard, Quality};

    #[test]
    fn the_map_is_frozen() {
        const EPOCH: u64 = 0x0001_1572_4cf9;
        let (idle, mut busy) = (guard_started_at(0), guard_started_at(0));
        busy.offer(signed(EPOCH - 3, 0), during(EPOCH - 3));
        busy.offer(signed(EPOCH, -2), during(EPOCH));
        let panel = Panel { heartbeat: 9, reaches: vec![idle.status(), busy.status()] };

        let idle_block = [0, 9, 0x8000, 0, 0xffff, 0xffff, 0, 0, 0, 0, 0, 0, 0, 7, 0, 0];
        let busy_block = [1, 9, 0xffff, 0xfffe, 0, 100, 0, 1, 0x1572, 0x4cf9, 0, 2, 0, 7, 0, 0];
        assert_eq!(panel.read(0, 16, during(EPOCH)).unwrap(), idle_block);
        assert_eq!(panel.read(16, 16, during(EPOCH)).unwrap(), busy_block);
        assert_eq!(panel.read(31, 2, during(EPOCH)), None);
    }

    /// The age 3 s after a reading that took 100 ms to come, with the clock stepped so far meanwhile.
    fn age_after_a_step_ms(step_ms: i64) -> u16 {
        let (mut guard, now_ms) = (guard_started_at(0), during(100) + 3000);
        guard.tick(during(100), 20_000);
        guard.offer(signed(100, 3412), during(100));
        let shown_ms = now_ms.saturating_add_signed(step_ms);
        guard.tick(shown_ms, 23_000);
        Panel { heartbeat: 0, reaches: vec![guard.status()] }.read(5, 1, shown_ms).unwrap()[0]
    }

    #[test]
    fn a_clock_that_is_set_back_makes_no_level_younger() {
        assert_eq!([0, -2000, -60_000].map(age_after_a_step_ms), [3100; 3]);
    }

    /// Quality and age. Reading 100 comes after `took_ms`, and they are read 1 s later.
    fn shown(guard: &mut Guard, took_ms: u64, errors_ms: [i64; 2]) -> [u16; 2] {
        let [came_ms, read_ms] = [took_ms, took_ms + 1000];
        let clock = |ms: u64, error_ms| (during(100) - 100 + ms).saturating_add_signed(error_ms);
        guard.tick(clock(came_ms, errors_ms[0]), 20_000 + came_ms);
        guard.offer(signed(100, 3412), clock(came_ms, errors_ms[0]));
        let panel = Panel { heartbeat: 0, reaches: vec![guard.status()] }.at(20_000 + read_ms);
        [0, 5].map(|address| panel.read(address, 1, clock(read_ms, errors_ms[1])).unwrap()[0])
    }

    #[test]
    fn a_clock_that_was_ahead_leaves_no_error_in_the_age_once_it_is_set() {
        assert_eq!(shown(&mut guard_started_at(0), 100, [3000, 0]), [1, 1100]);
    }

    #[test]
    fn nor_does_it_make_the_level_expire_early() {
        assert_eq!(shown(&mut guard_started_at(0), 100, [9500, 0]), [1, 1100]);
    }

    #[test]
    fn nor_does_a_step_ahead_that_is_undone() {
        let mut guard = guard_started_at(0);
        guard.offer(signed(100, 3412), during(100));
        guard.tick(during(100) + 60_000, 0);
        assert_eq!(guard.status().quality(during(100) + 60_000), Quality::Missed);
        guard.tick(during(100) + 1000, 1000);
        assert_eq!(guard.status().quality(during(100) + 1000), Quality::Good);
    }

    #[test]
    fn a_clock_that_was_behind_leaves_no_error_in_the_age_once_it_is_set() {
        assert_eq!(shown(&mut guard_started_at(0), 4000, [-3000, 0]), [1, 5000]);
    }

    #[test]
    fn a_step_back_is_not_taken_for_a_correction_if_an_earlier_reading_disproves_it() {
        let mut guard = guard_started_at(0);
        guard.tick(during(99), 15_100);
        guard.offer(signed(99, 3412), during(99));
        assert_eq!(shown(&mut guard, 4000, [0, -3000]), [1, 5000]);
    }

    #[test]
    fn a_reading_that_comes_late_after_a_step_back_is_dated_by_an_earlier_one() {
        let mut guard = guard_started_at(0);
        guard.tick(during(99), 15_100);
        guard.offer(signed(99, 3412), during(99));
        assert_eq!(shown(&mut guard, 9500, [-3000, -3000]), [2, 10_400]);
    }

    // Known issue 21: a right clock and a prompt reading look just the same.
    #[test]
    #[should_panic(expected = "the age lacks the time that the reading took")]
    fn a_clock_that_is_behind_makes_no_level_younger() {
        let [_, age_ms] = shown(&mut guard_started_at(0), 4000, [-3000, -3000]);
        assert_eq!(age_ms, 5000, "the age lacks the time that the reading took");
    }

    // Known issue 21: a slow clock that is set right makes the same step, and there the level is that old.
    #[test]
    #[should_panic(expected = "the age has grown by the step")]
    fn a_clock_that_is_set_ahead_makes_no_level_older() {
        assert_eq!(age_after_a_step_ms(60_000), 3100, "the age has grown by the step");
    }
}
