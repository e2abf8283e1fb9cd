//! Keeps the witnesses' Dolev-Strong open to its last round (A8).
//!
//! In the final moment of each round the gang shows one more report, under as many signatures as
//! that round asks for. Shown to all, it is passed on by all to all. In the last round that the gang
//! has signatures for, it adds any certificate that it has kept: to one witness just in time, and
//! to the others just too late.

use basin_protocol::agreement::{Chain, Item, ToWitness};
use basin_protocol::statement::Signatures;
use rand::seq::SliceRandom;

use super::{Plot, Trick};

#[derive(Default)]
pub struct LateChains {
    rounds_done: usize,
}

impl Trick for LateChains {
    fn open(&mut self, _plot: &mut Plot) {
        self.rounds_done = 0;
    }

    fn act(&mut self, plot: &mut Plot) {
        let last = plot.lying_witnesses().len().min(plot.roster().witness_quorum().one_honest());
        while self.rounds_done < last && plot.is_ringleader() {
            let round = self.rounds_done + 1;
            let end_ms = plot.instance.attempt_at_ms(0) + round as u64 * plot.delta_ms();
            if !plot.has_come(plot.just_before(end_ms)) {
                return;
            }
            self.rounds_done = round;
            if plot.dossier().precommits.is_empty() {
                reveal(plot, round, (round == last).then_some(end_ms));
            }
        }
    }
}

fn reveal(plot: &mut Plot, round: usize, last_end_ms: Option<u64>) -> Option<()> {
    let (&author, report) = plot.dossier().reports.first_key_value()?;
    let lie = plot.lies(report.level_mm.saturating_sub(round as i32)).get(round - 1).copied();
    let (author, report) = lie.unwrap_or((author, *report));
    let certificate = last_end_ms.and_then(|_| plot.any_certificate());
    let chain = |item: Item| {
        let relayed = item.relayed(plot.epoch(), 0);
        let all = plot.all_sign(&plot.roster().witnesses, &relayed);
        Chain { item, signatures: Signatures(all.0.into_iter().take(round).collect()) }
    };
    let items =
        certificate.map(Item::Certificate).into_iter().chain([Item::Report(author, report)]);
    let step = ToWitness::Chains { attempt: 0, chains: items.map(chain).collect() };

    let mut to = plot.honest_witnesses();
    if let Some(end_ms) = last_end_ms {
        to.shuffle(&mut plot.dice("last"));
        let late = to.split_off(to.len().min(1));
        plot.post_at(end_ms + 1, plot.tell(late, step.clone()));
    }
    plot.post(plot.tell(to, step));
    plot.count(if last_end_ms.is_some() { "last_round_reveals" } else { "late_chains" });
    Some(())
}
