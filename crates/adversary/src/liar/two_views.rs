//! A witness that makes the honest ones bid different levels (A2, A3).
//!
//! It answers each one's view with a view of the same honest authors, in which the gang reads high for
//! every other witness and low for the rest. So it tells neither side of a partition of the other.

use basin_protocol::agreement::{Step, authors_of};
use basin_protocol::seats::{Seat, Seats};

use super::forgery::Pull;
use super::{Plot, Trick};

#[derive(Default)]
pub struct TwoViews {
    answered: Seats,
    is_late: bool,
}

impl TwoViews {
    /// For epochs with the whole wait. It also uses up the Δ/2 that the others allow for its view.
    pub fn at_the_last_moment() -> Self {
        Self { is_late: true, ..Self::default() }
    }
}

impl Trick for TwoViews {
    fn open(&mut self, _plot: &mut Plot) {
        self.answered = Seats::default();
    }

    fn act(&mut self, plot: &mut Plot) {
        if self.is_late && !plot.has_come(plot.instance.last_call_ms() + plot.delta_ms() * 2 / 5) {
            return;
        }
        let new = plot.dossier().views.keys().copied().filter(|it| self.answered.insert(*it));
        for witness in Vec::from_iter(new) {
            answer(plot, witness);
        }
    }
}

fn answer(plot: &mut Plot, witness: Seat) -> Option<()> {
    let to = plot.witness_key(witness);
    let place = plot.honest_witnesses().iter().position(|it| *it == to)?;
    let heard = plot.dossier().views.get(&witness)?.authors;
    let (_, reports) = plot.grounds(heard, [Pull::Up, Pull::Down][place % 2])?;
    let view = plot.view(plot.witness_seat()?, authors_of(&reports))?;
    plot.post(plot.tell(vec![to], Step::View(reports.into(), view.signature)));
    plot.count("views_equivocated");
    Some(())
}
