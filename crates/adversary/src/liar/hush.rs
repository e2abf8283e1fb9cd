//! `hush`: uses the stations' promises, and their silence after a unanimous permit (A1, A8).
//!
//! A witness votes as an honest one does, so that stations go on promising. It has a few of them sign, and
//! gives the signature to the witnesses alone. The others get the proposal just before they would ask for
//! it, with as few reports as will do. A quorum of liars shows them a rival instead, in every third epoch.
//!
//! A station promises each witness another time, and asks whatever it holds.

use std::collections::BTreeMap;

use basin_protocol::agreement::{Grounded, ReportList};
use basin_protocol::consensus::{FIRST_ROUND, Phase, Vote};
use basin_protocol::history;
use basin_protocol::seats::Seats;
use basin_protocol::statement::Statement;
use basin_protocol::verdict::Precommits;
use basin_protocol::wire::{Message, ToStation, ToWitness};
use basin_reading::NodeKey;
use rand::Rng;

use super::forgery::{Pull, news};
use super::mint::Mint;
use super::{Letter, Plot, Trick};

#[derive(Default)]
pub struct Hush {
    mint: Mint,
    promised_ms: BTreeMap<NodeKey, u64>,
    has_shown: bool,
    has_shown_a_rival: bool,
}

impl Trick for Hush {
    fn open(&mut self, plot: &mut Plot) {
        *self = Self { mint: Mint::new(plot), ..Self::default() };
        if plot.seat().is_some() {
            let epoch = plot.epoch();
            [0, epoch, epoch + 1, u64::MAX].into_iter().for_each(|it| ask(plot, it));
        }
    }

    fn hear(&mut self, plot: &mut Plot, from: NodeKey, message: &Message) -> bool {
        self.mint.hear(plot, from, message);
        match message {
            Message::ToWitness(ToWitness::Report { promised_ms: Some(ms), .. }) => {
                self.promised_ms.insert(from, plot.tick_ms() + u64::from(*ms));
            }
            Message::ToStation(ToStation::Proposal(shown, _)) => ask(plot, shown.proposal.epoch),
            _ => {}
        }
        true
    }

    fn say(&mut self, plot: &mut Plot, mut letter: Letter) -> Option<Letter> {
        match &mut letter.message {
            Message::ToWitness(ToWitness::Report { promised_ms, .. }) => {
                let times_ms = [0, plot.rng.gen_range(0..2000), u16::MAX];
                *promised_ms = times_ms.get(plot.rng.gen_range(0..=times_ms.len())).copied();
                plot.count("false_promises");
            }
            Message::History(history::Message::News(_))
            | Message::ToStation(
                ToStation::Proposal(..) | ToStation::Conflict(_) | ToStation::Leftovers { .. },
            ) => letter = plot.keep_in_gang("messages_withheld", letter),
            _ => {}
        }
        (!Mint::is_rival(&letter)).then_some(letter)
    }

    fn act(&mut self, plot: &mut Plot) {
        if !plot.is_ringleader() {
            return;
        }
        if plot.gang_is_a_quorum() && plot.epoch().is_multiple_of(3) {
            self.show_a_rival(plot);
        } else {
            self.show_the_least(plot);
        }
        while let Some((level_mm, signature)) = self.mint.advance(plot) {
            let (to, message) =
                (plot.roster().witness_keys(), news(plot.epoch(), level_mm, signature));
            plot.post(Letter { to, message });
            plot.count("signatures_minted");
        }
    }
}

impl Hush {
    fn show_the_least(&mut self, plot: &mut Plot) -> Option<()> {
        let (precommits, reports) = (!self.has_shown).then(|| unanimous(plot))??;
        self.has_shown = true;
        let proposal = plot.unproposed(plot.epoch(), precommits.level_mm);
        let reports = thinned(plot, precommits.level_mm, reports);
        let grounded = Box::new(Grounded::new(proposal, &plot.instance.roster, &reports));
        let message = Message::ToStation(ToStation::Proposal(grounded, Some(precommits)));
        for (&station, &at_ms) in &self.promised_ms {
            let letter = Letter { to: vec![station], message: message.clone() };
            plot.post_at(plot.just_before(at_ms), letter);
            plot.count("promises_forestalled");
        }
        Some(())
    }

    fn show_a_rival(&mut self, plot: &mut Plot) -> Option<()> {
        let at_ms = plot.tick_ms() + plot.dice("rival").gen_range(0..10 * plot.delta_ms());
        if !plot.has_come(at_ms) || std::mem::replace(&mut self.has_shown_a_rival, true) {
            return None;
        }
        let (level_mm, reports) = plot.grounds(plot.honest(), Pull::Down)?;
        plot.note_grounds(level_mm, &reports);
        let proposal = plot.false_proposal(plot.epoch(), level_mm);
        let grounded = Box::new(Grounded::new(proposal, &plot.instance.roster, &reports));
        plot.post(plot.show(plot.honest(), ToStation::Proposal(grounded, None)));
        plot.count("double_proposals");
        Some(())
    }
}

fn ask(plot: &mut Plot, epoch: u64) {
    let message = Message::ToWitness(ToWitness::AskProposal(epoch));
    plot.post(Letter { to: plot.honest_witnesses(), message });
    plot.count("needless_questions");
}

/// Every witness's precommit on some level, once the honest ones have all given theirs.
fn unanimous(plot: &Plot) -> Option<(Precommits, ReportList)> {
    let roster = &plot.instance.roster;
    plot.dossier().grounds.iter().find_map(|(&level_mm, levels)| {
        let Vote(_, ballot) = plot.unproposed(plot.epoch(), level_mm).prevote();
        let mut votes = plot.dossier().precommits.get(&ballot.value)?.clone();
        let lacking = Seats::all(roster.witnesses.len()).without(votes.seats());
        lacking.without(plot.lying_witnesses()).is_empty().then_some(())?;
        let sign = |liar| Vote(Phase::Precommit, ballot).sign(roster.vote_scope(), liar);
        votes.0.extend(plot.gang.among(&roster.witnesses).map(|(seat, it)| (seat, sign(it))));
        let (round, generation) = (FIRST_ROUND, roster.generation);
        Some((Precommits { level_mm, round, generation, votes }, plot.reports(levels)?))
    })
}

/// Without each report that the level is sound without.
fn thinned(plot: &Plot, level_mm: i32, reports: ReportList) -> ReportList {
    reports.iter().fold(reports.clone(), |kept, (author, _)| {
        let fewer = Vec::from_iter(kept.iter().copied().filter(|it| it.0 != *author));
        let sound = plot.instance.sound_levels(&fewer);
        let is_sound = sound.is_some_and(|it| (it.low_mm..=it.high_mm).contains(&level_mm));
        if is_sound { fewer } else { kept }
    })
}
