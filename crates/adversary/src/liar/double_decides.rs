//! Gives each honest witness the decides that lead it apart from the others (C1).
//!
//! A witness counts only decides that their authors send it themselves. So the ringleader, which
//! sees what the honest decide, has every lying station send each witness the level of that
//! witness's side. Stations that are left to themselves give half the witnesses another level.

use std::collections::BTreeSet;

use basin_protocol::statement::Signed;
use basin_protocol::verdict::Decide;
use basin_protocol::wire::{Message, ToWitness};
use basin_reading::NodeKey;

use super::{Letter, Plot, Trick, whisper};

#[derive(Default)]
pub struct DoubleDecides {
    /// The witnesses that have had the gang's decides.
    served: BTreeSet<NodeKey>,
}

impl Trick for DoubleDecides {
    fn open(&mut self, _plot: &mut Plot) {
        self.served.clear();
    }

    fn say(&mut self, plot: &mut Plot, mut letter: Letter) -> Option<Letter> {
        let Message::ToWitness(ToWitness::Decide { generation, decide, .. }) = letter.message
        else {
            return Some(letter);
        };
        if plot.gang_leads() {
            return None;
        }
        let level_mm = decide.statement.level_mm.saturating_add(1);
        let decide = plot.sign(Decide { level_mm, ..decide.statement });
        let to = letter.to.split_off(letter.to.len().div_ceil(2));
        if !to.is_empty() {
            let message = Message::ToWitness(ToWitness::Decide { generation, decide, offer: None });
            plot.post(Letter { to, message });
            plot.count("double_decides");
        }
        Some(letter)
    }

    fn act(&mut self, plot: &mut Plot) {
        if !plot.gang_leads() || !plot.is_ringleader() {
            return;
        }
        for level_mm in plot.dossier().decides.keys().copied().collect::<Vec<_>>() {
            let mut to = if plot.is_decidable(level_mm) { side(plot, level_mm) } else { continue };
            to.retain(|witness| self.served.insert(*witness));
            if !to.is_empty() {
                direct(plot, &to, level_mm);
            }
        }
    }
}

/// The honest witnesses that hear those who have decided this level.
fn side(plot: &Plot, level_mm: i32) -> Vec<NodeKey> {
    let deciders = plot.dossier().deciders(level_mm);
    let views = plot.dossier().views.iter();
    views.filter(|(_, view)| !view.within(deciders).is_empty()).map(|(key, _)| *key).collect()
}

fn direct(plot: &mut Plot, to: &[NodeKey], level_mm: i32) {
    let (roster, statement) = (plot.roster(), Decide { epoch: plot.epoch(), level_mm });
    for (seat, signature) in plot.all_sign(&roster.stations, &statement).0 {
        let (generation, decide) = (roster.generation, Signed { statement, signature });
        let message = Message::ToWitness(ToWitness::Decide { generation, decide, offer: None });
        let author = roster.stations[usize::from(seat)].key;
        whisper::errand(plot, author, Letter { to: to.to_vec(), message });
        plot.count("decides_directed");
    }
}
