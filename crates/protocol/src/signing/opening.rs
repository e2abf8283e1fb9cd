//! Attempts that are sent ahead, while the slow agreement leaves the links idle.
//!
//! The signers are dealt onto the seven points of the Fano plane, and each attempt leaves out one
//! line. Any two points lie on a line, so any two signers are left out of one attempt together: it
//! takes three liars to spoil all seven, where it would take one to spoil a lone first attempt.
//!
//! A signer allows a coordinator one share for each liar and two more. So an opening may cost a
//! signer at most one share more than it takes liars to spoil it, and once begun is sent in full.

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
    let mut attempts: Vec<Seats> = (0..POINTS).map(off_line).collect();
    attempts.retain(|signers| signers.len() == needed);
    while !is_affordable(pool, &attempts) {
        attempts.pop();
    }
    attempts
}

fn is_affordable(pool: Seats, attempts: &[Seats]) -> bool {
    let shares = |seat| attempts.iter().filter(|signers| signers.contains(seat)).count();
    let too_few = pool.iter().map(shares).max().and_then(|most| most.checked_sub(2));
    too_few.is_none_or(|liars| !can_spoil(attempts, liars))
}

fn can_spoil(attempts: &[Seats], liars: usize) -> bool {
    let Some(first) = attempts.first() else { return true };
    let spared_by = |liar| Vec::from_iter(attempts.iter().copied().filter(|it| !it.contains(liar)));
    liars > 0 && first.iter().any(|liar| can_spoil(&spared_by(liar), liars - 1))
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
