//! When a source is asked again for the reports that it lacked: once it has another edition of them.

use std::time::Duration;

use tokio::time::Instant;

/// Asking again takes a look at all the relay's files, and a liar or a failing disk has a new edition each time.
/// So the pause after each doubles, from the first to the longest, until the source has been steady for as long.
const FIRST_PAUSE: Duration = Duration::from_secs(5);
const LONGEST_PAUSE: Duration = Duration::from_secs(600);

pub struct Editions<T> {
    /// `None` if the source had not said which it has.
    asked: Option<T>,
    asked_at: Instant,
    pause: Duration,
}

impl<T: PartialEq> Editions<T> {
    pub fn new(asked: Option<T>, now: Instant) -> Self {
        Self { asked, asked_at: now, pause: Duration::ZERO }
    }

    /// Whether to begin again now, with the edition that the source has just named.
    pub fn must_begin_again(&mut self, named: Option<T>, now: Instant) -> bool {
        let waited = now - self.asked_at;
        let is_due = named.is_some() && named != self.asked && waited >= self.pause;
        if is_due {
            let doubled = if waited > 2 * LONGEST_PAUSE { Duration::ZERO } else { 2 * self.pause };
            *self =
                Self { pause: doubled.clamp(FIRST_PAUSE, LONGEST_PAUSE), ..Self::new(named, now) };
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_source_that_keeps_changing_is_asked_again_seldom_and_its_last_edition_counts() {
        let (start, hour) = (Instant::now(), 3600);
        let mut editions = Editions::new(Some(0), start);
        let mut named = |it, s| editions.must_begin_again(it, start + Duration::from_secs(s));
        assert!(!named(Some(0), 0) && !named(None, 0));
        let asked = Vec::from_iter((1..3 * hour).filter(|s| named(Some(hour.min(*s)), *s)));
        assert_eq!(asked, [1, 6, 16, 36, 76, 156, 316, 636, 1236, 1836, 2436, 3036, 3636]);
        assert!(named(Some(1), 3 * hour) && named(Some(2), 3 * hour + 5));
    }
}
