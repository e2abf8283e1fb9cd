//! `bad-leader`: stalls, omits honest reports or proposes twice whenever it leads (A2-A4).

use basin_protocol::agreement::{Header, Proposal, ToStation};
use rand::seq::SliceRandom;

use super::forgery::Pull;
use super::split::propose_twice;
use super::{Plot, Trick};

type Abuse = fn(&mut Plot) -> Option<()>;

const ABUSES: [Abuse; 4] = [withhold, omit, misstate, |plot| propose_twice(plot, plot.dupes())];

#[derive(Default)]
pub struct BadLeader {
    is_done: bool,
}

impl Trick for BadLeader {
    fn open(&mut self, _plot: &mut Plot) {
        self.is_done = false;
    }

    fn act(&mut self, plot: &mut Plot) {
        if plot.i_lead() && !self.is_done && plot.has_all_reports() {
            self.is_done = true;
            let abuse = ABUSES.choose(&mut plot.dice("abuse"));
            abuse.and_then(|abuse| abuse(plot)).or_else(|| withhold(plot));
        }
    }
}

fn withhold(plot: &mut Plot) -> Option<()> {
    plot.count("proposals_withheld");
    Some(())
}

/// A bare quorum of reports, of which the gang's are nearly all. It comes before any witness has a
/// view to object from (A3).
fn omit(plot: &mut Plot) -> Option<()> {
    let proposal = plot.proposal(plot.dupes(), Pull::Up)?;
    plot.post(plot.show(plot.honest(), ToStation::Proposal(proposal)));
    plot.count("honest_reports_omitted");
    Some(())
}

/// Every report, and a level above them all.
fn misstate(plot: &mut Plot) -> Option<()> {
    let Proposal { header, reports } = plot.proposal(plot.honest(), Pull::Up)?;
    let level_mm = reports.iter().map(|(_, report)| report.level_mm).max()?.saturating_add(1);
    let header = plot.sign(Header { level_mm, ..header.statement });
    plot.post(plot.show(plot.honest(), ToStation::Proposal(Proposal { header, reports })));
    plot.count("levels_misstated");
    Some(())
}
