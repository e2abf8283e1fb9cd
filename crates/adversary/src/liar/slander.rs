//! Trying to get honest gauges flagged (K7).
//!
//! Each liar gives every honest gauge the worst score and every liar the best, and tells each
//! witness another figure. A witness passes on no honest scores, and frames an honest station with
//! a report of an earlier epoch.

use basin_protocol::agreement::Report;
use basin_protocol::log::{Place, Post, Scores};
use basin_protocol::seats::Seat;
use basin_protocol::statement::Signed;
use basin_protocol::wire::ToStation;
use basin_reading::{Page, Score};
use rand::Rng;

use super::{Letter, Plot, Trick};

#[derive(Default)]
pub struct Slander {
    /// The first honest report that it heard.
    exhibit: Option<(Seat, Report)>,
    has_framed: bool,
}

impl Trick for Slander {
    fn open(&mut self, plot: &mut Plot) {
        self.has_framed = !plot.epoch().is_multiple_of(Page::EPOCHS / 4);
    }

    fn say(&mut self, plot: &mut Plot, mut letter: Letter) -> Option<Letter> {
        for post in plot.hold_back(&mut letter, |place| matches!(place, Place::Scores { .. })) {
            match post {
                Post::Scores(own) if own.statement.author == plot.me() => {
                    let libel = libel(plot, own.statement);
                    plot.post(Letter::unasked(letter.to.clone(), libel));
                    plot.count("libels_posted");
                }
                _ => plot.count("scores_withheld"),
            }
        }
        Some(letter)
    }

    fn act(&mut self, plot: &mut Plot) {
        let Some((seat, report)) = plot.dossier().reports.first_key_value() else { return };
        let (seat, earlier) = *self.exhibit.get_or_insert((*seat, *report));
        if let (false, Some(&report)) = (self.has_framed, plot.dossier().reports.get(&seat)) {
            self.has_framed = true;
            for first in [report, earlier] {
                let (epoch, generation) = (plot.epoch(), plot.roster().generation);
                let reports = vec![(seat, first), (seat, report)];
                let frame = ToStation::Leftovers { epoch, generation, reports };
                plot.post(plot.show(plot.honest(), frame));
                plot.count("frames_sent");
            }
        }
    }
}

fn libel(plot: &mut Plot, mut scores: Scores) -> Post {
    let off_mm = plot.rng.gen_range(u16::MAX / 2..=u16::MAX);
    let worst =
        Score { off_mm, unheard_percent: 100, flat: true, equivocated: true, unjudged: true };
    for (score, seat) in scores.scores.iter_mut().zip(0..) {
        *score = if plot.liars().contains(seat) { Score::default() } else { worst };
    }
    Post::Scores(Signed::new(scores, plot.roster().charter_scope, &plot.identity))
}
