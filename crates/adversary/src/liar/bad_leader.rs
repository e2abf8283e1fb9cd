//! `bad-leader`: stalls, omits honest reports or proposes twice whenever it leads.
//!
//! Its fellows echo and vote for whatever it proposes, so that only the honest stations' own checks
//! stand in the way.

use basin_protocol::statement::Statement;
use basin_protocol::wire::{Echo, Message, Proposal, Step};
use basin_reading::NodeKey;
use rand::seq::SliceRandom;

use super::forgery::Pull;
use super::{Letter, Plot, Trick};

type Abuse = fn(&mut Plot) -> Option<()>;

const ABUSES: [(&str, Abuse); 4] = [
    ("proposals_withheld", |_| Some(())),
    ("honest_reports_omitted", omit),
    ("levels_misstated", misstate),
    ("double_proposals", propose_twice),
];

#[derive(Default)]
pub struct BadLeader {
    done: bool,
}

impl Trick for BadLeader {
    fn open(&mut self, _plot: &mut Plot) {
        self.done = false;
    }

    fn hear(&mut self, plot: &mut Plot, from: NodeKey, message: &Message) -> bool {
        match message {
            Message::Epoch { step: Step::Proposal(proposal), .. } if plot.gang.has(&from) => {
                second(plot, proposal);
                false
            }
            _ => true,
        }
    }

    fn say(&mut self, plot: &mut Plot, letter: Letter) -> Option<Letter> {
        let is_fast = matches!(
            letter.message,
            Message::Epoch { step: Step::Proposal(_) | Step::Echo(_) | Step::Vote { .. }, .. }
        );
        (!is_fast || !plot.gang_leads()).then_some(letter)
    }

    fn act(&mut self, plot: &mut Plot) {
        if plot.i_lead() && !self.done && plot.has_all_reports() {
            self.done = true;
            let Some(&(attack, abuse)) = ABUSES.choose(&mut plot.dice("abuse")) else { return };
            if abuse(plot).is_some() {
                plot.count(attack);
            }
        }
    }
}

/// Echoes and votes at once, without a look at the reports.
fn second(plot: &mut Plot, proposal: &Proposal) {
    let Proposal { term, level_mm, signature: proposed, .. } = *proposal;
    let signature = plot.sign(Statement::Echo(plot.ballot(), level_mm));
    plot.post(plot.step(plot.honest(), Step::Echo(Echo { term, level_mm, proposed, signature })));
    let signature = plot.sign(Statement::Vote(plot.ballot(), level_mm));
    plot.post(plot.step(plot.honest(), Step::Vote { level_mm, signature }));
}

fn propose_to_all(plot: &mut Plot, proposal: Proposal) {
    second(plot, &proposal);
    plot.post(plot.step(plot.honest().with(plot.liars()), Step::Proposal(proposal)));
}

/// A bare quorum of reports, of which the gang's are nearly all.
fn omit(plot: &mut Plot) -> Option<()> {
    let proposal = plot.proposal(plot.dupes(), Pull::Up)?;
    propose_to_all(plot, proposal);
    Some(())
}

/// Every report, and the gang's own level.
fn misstate(plot: &mut Plot) -> Option<()> {
    let mut proposal = plot.proposal(plot.honest(), Pull::Up)?;
    proposal.level_mm = proposal.levels.iter().map(|(_, level_mm)| *level_mm).max()?;
    proposal.signature =
        plot.sign(Statement::Propose(plot.ballot(), proposal.term, proposal.level_mm));
    propose_to_all(plot, proposal);
    Some(())
}

/// One sound proposal to most, and another to the rest, who have echoed it before they hear more.
fn propose_twice(plot: &mut Plot) -> Option<()> {
    let (honest, few) = (plot.honest(), plot.dupes());
    let (low, high) = (plot.proposal(honest, Pull::Down)?, plot.proposal(honest, Pull::Up)?);
    plot.post(plot.step(few, Step::Proposal(high)));
    plot.post(plot.step(honest.without(few), Step::Proposal(low)));
    Some(())
}
