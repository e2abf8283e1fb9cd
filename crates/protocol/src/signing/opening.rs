//! Attempts that are sent ahead, while the slow agreement leaves the links idle.
//!
//! The signers are dealt onto the seven points of the Fano plane, and each attempt leaves out one
//! line. Any two points lie on a line, so any two signers are left out of one attempt together: it
//! takes three liars to spoil all seven, where it would take one to spoil a lone first attempt.

use crate::seats::{Seat, Seats};

const POINTS: usize = 7;
/// The other lines are this one, turned.
const LINE: [usize; 3] = [0, 1, 3];

/// The most attempts that one signer is in, and so how many nonces it holds out.
pub const NONCES: usize = POINTS - LINE.len();

/// The signers of each attempt for which `pool` is large enough.
pub fn attempts(pool: Seats, needed: usize) -> Vec<Seats> {
    let off_line = |line: usize| {
        let is_off = |(at, _): &(usize, Seat)| !LINE.contains(&((at + line) % POINTS));
        pool.iter().enumerate().filter(is_off).map(|(_, seat)| seat).take(needed).collect()
    };
    (0..POINTS).map(off_line).filter(|signers: &Seats| signers.len() == needed).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Liars that stay out of the pool are passed over from then on, which costs them the same.
    #[test]
    fn spoiling_an_opening_takes_three_liars_besides_the_leader() {
        for size in 25..=30 {
            let opening = attempts(Seats::all(size), 16);
            let spoil = |liars: &[Seat]| {
                opening.iter().all(|signers| liars.iter().any(|liar| signers.contains(*liar)))
            };
            let seats = || Seats::all(size).iter();
            let by_two = seats().any(|a| seats().any(|b| spoil(&[a, b])));
            let fewest = [spoil(&[]), seats().any(|a| spoil(&[a])), by_two, true];
            let fewest = fewest.iter().position(|spoiled| *spoiled).unwrap_or(0);
            assert!(fewest + 29usize.saturating_sub(size) >= 3, "{size} in the pool: {fewest}");
            for seat in seats() {
                assert!(opening.iter().filter(|it| it.contains(seat)).count() <= NONCES);
            }
        }
    }
}
