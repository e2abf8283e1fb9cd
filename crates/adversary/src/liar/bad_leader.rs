//! `bad-leader`: stalls, omits honest reports or bids twice (A3, A4, A8).
//!
//! Every witness bids, so it abuses its bid in each epoch. As a coordinator it keeps the proposal from
//! the stations, or shows it with as few honest reports as it is sound for, to hurt their scores (K7).

use basin_protocol::agreement::{Grounded, Grounds, ReportList};
use basin_protocol::wire::{Message, ToStation};
use basin_reading::NodeKey;
use rand::Rng;

use super::forgery::Pull;
use super::{Letter, Plot, Trick};

type Abuse = (&'static str, fn(&mut Plot) -> Option<()>);

const ABUSES: [Abuse; 5] = [
    ("bids_withheld", |_| Some(())),
    ("extreme_bids", exaggerate),
    ("honest_reports_omitted", omit),
    ("levels_misstated", misstate),
    ("double_bids", bid_twice),
];

#[derive(Default)]
pub struct BadLeader {
    has_bid: bool,
}

impl Trick for BadLeader {
    fn open(&mut self, _plot: &mut Plot) {
        self.has_bid = false;
    }

    fn say(&mut self, plot: &mut Plot, mut letter: Letter) -> Option<Letter> {
        let Message::ToStation(ToStation::Proposal(grounded, _)) = &mut letter.message else {
            return Some(letter);
        };
        if plot.dice("proposal").gen_bool(0.5) {
            thin_out(plot, grounded);
            plot.post(letter);
            plot.count("proposals_thinned");
        } else {
            plot.count("proposals_withheld");
        }
        None
    }

    fn act(&mut self, plot: &mut Plot) {
        let has_views = !plot.dossier().views.is_empty() && plot.has_enough_views();
        if has_views && !std::mem::replace(&mut self.has_bid, true) {
            let (attack, abuse) = ABUSES[(plot.epoch() % ABUSES.len() as u64) as usize];
            if abuse(plot).is_some() {
                plot.count(attack);
            }
        }
    }
}

fn thin_out(plot: &Plot, Grounded { proposal, reports }: &mut Grounded) {
    let Some(mut list) = plot.reports(&reports.levels_mm().collect()) else { return };
    for honest in plot.honest().iter() {
        let fewer = Vec::from_iter(list.iter().copied().filter(|(it, _)| *it != honest));
        if plot.instance.is_sound(proposal.level_mm, &fewer) {
            list = fewer;
        }
    }
    *reports = Grounds::new(&plot.instance.roster, proposal.epoch, &list);
}

fn bid(plot: &mut Plot, to: Vec<NodeKey>, grounds: (i32, ReportList)) -> Option<()> {
    let step = plot.bid(1, &[plot.witness_seat()?], plot.fewest_views()?, grounds);
    plot.post(plot.tell(to, step));
    Some(())
}

/// The highest level that is valid.
fn exaggerate(plot: &mut Plot) -> Option<()> {
    bid(plot, plot.honest_witnesses(), plot.grounds(plot.honest(), Pull::Up)?)
}

/// A bare quorum of reports, of which the gang's are nearly all.
fn omit(plot: &mut Plot) -> Option<()> {
    bid(plot, plot.honest_witnesses(), plot.grounds(plot.dupes(), Pull::Up)?)
}

/// Every report, and a level above them all.
fn misstate(plot: &mut Plot) -> Option<()> {
    let (_, reports) = plot.grounds(plot.honest(), Pull::Up)?;
    let level_mm = reports.iter().map(|(_, report)| report.level_mm).max()?.saturating_add(1);
    bid(plot, plot.honest_witnesses(), (level_mm, reports))
}

/// The highest valid level to one witness, and the lowest to the others.
fn bid_twice(plot: &mut Plot) -> Option<()> {
    let mut others = plot.honest_witnesses();
    let one = vec![others.pop()?];
    bid(plot, one, plot.grounds(plot.honest(), Pull::Up)?)?;
    bid(plot, others, plot.grounds(plot.honest(), Pull::Down)?)
}
