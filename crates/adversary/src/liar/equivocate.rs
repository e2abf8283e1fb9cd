//! `equivocate`: tells different stations different things, and signs anything that could give a
//! second reading.
//!
//! A lying leader has two ways to try for one, and a third with a [`BadDeputy`].
//!
//! - **Split.** It sorts the honest stations by whom they hear, proposes the lowest sound level to
//!   one side and the highest to the other, and hands each side a certificate as soon as it can.
//! - **Ambush.** It gets a certificate, a permit and a signature from two stations alone. Just before
//!   they would pass the certificate on it shows them the signature, so that they stop. The others
//!   are left to agree on another level slowly.
//!
//! Under any leader the gang vouches for every level, so that a side that is cut off still gets a
//! warrant, and every lying coordinator mints whatever honest stations will sign.

use std::collections::{BTreeMap, BTreeSet};

use basin_protocol::agreement::flood::Flood;
use basin_protocol::motion::Claim;
use basin_protocol::seats::Seats;
use basin_protocol::statement::Statement;
use basin_protocol::wire::{Message, Step};
use basin_reading::NodeKey;
use rand::Rng;

use super::bad_deputy::BadDeputy;
use super::forgery::{ANY_LEVEL, Pull};
use super::mint::Mint;
use super::{Letter, Plot, Trick};

#[derive(Default)]
pub struct Equivocate {
    mint: Mint,
    proposed: bool,
    vouched: bool,
    certified_mm: BTreeSet<i32>,
    readings: usize,
    /// Those who are owed a decide that contradicts this liar's true one.
    deceived: Vec<NodeKey>,
    decided_mm: i32,
}

impl Equivocate {
    fn is_ambush(plot: &Plot) -> bool {
        plot.gang_leads() && !BadDeputy::is_duet(plot) && plot.dice("ambush").gen_bool(0.5)
    }

    fn propose(&mut self, plot: &mut Plot) -> Option<()> {
        let (honest, ambush) = (plot.honest(), Self::is_ambush(plot));
        let views_are_in_ms = plot.after_deltas_ms(1) + plot.hop_ms();
        (if ambush { plot.has_all_reports() } else { plot.has_come(views_are_in_ms) })
            .then_some(())?;
        self.proposed = true;
        let side = if ambush { plot.dupes() } else { one_side(plot) };
        plot.post(plot.step(side, Step::Proposal(plot.proposal(honest, Pull::Up)?)));
        if !ambush {
            let proposal = plot.proposal(honest, Pull::Down)?;
            plot.post(plot.step(honest.without(side), Step::Proposal(proposal)));
        }
        plot.count(if ambush { "ambushes" } else { "double_proposals" });
        Some(())
    }

    /// Each certificate goes to those who voted for it. The gang decides the first.
    fn certify(&mut self, plot: &mut Plot) {
        for level_mm in plot.certifiable_mm() {
            let is_new = self.certified_mm.insert(level_mm);
            let Some(certificate) = is_new.then(|| plot.certificate(level_mm)).flatten() else {
                continue;
            };
            let voters: Seats = plot.dossier().votes[&level_mm].keys().copied().collect();
            plot.post_and_confide(
                plot.step(voters.with(plot.liars()), plot.own_relay(certificate)),
            );
            plot.count("certificates_made");
        }
    }

    /// Half of the receivers get the true decide, and the others are left for [`Self::contradict`].
    fn halve(&mut self, mut letter: Letter) -> Letter {
        if let Message::Decide { motion, .. } = &letter.message
            && let Claim::Level(level_mm) = motion.claim
        {
            self.deceived = letter.to.split_off(letter.to.len().div_ceil(2));
            self.decided_mm = level_mm;
        }
        letter
    }

    /// A witness counts one decide from each station. So while the gang may yet get a rival
    /// certificate, it does not waste its own on a level that nobody else will decide.
    fn contradict(&mut self, plot: &mut Plot) {
        let rival_mm = plot.certifiable_mm().into_iter().find(|it| *it != self.decided_mm);
        let hopeless_ms = plot.after_deltas_ms(Flood::START + 1);
        if rival_mm.is_none() && plot.gang_leads() && !plot.has_come(hopeless_ms) {
            return;
        }
        let motion = plot.motion(rival_mm.unwrap_or(self.decided_mm.saturating_add(1)));
        let signature = plot.sign(Statement::Decide(&motion));
        let deceived = std::mem::take(&mut self.deceived);
        plot.post(Letter::urgent(deceived, Message::Decide { motion, signature }));
        plot.count("double_decides");
    }

    fn publish(&mut self, plot: &mut Plot, signed: Message) {
        self.readings += 1;
        if self.readings > 1 {
            plot.count("second_readings");
        } else if Self::is_ambush(plot) && plot.now_ms < plot.after_deltas_ms(Flood::START) {
            let letter = Letter::urgent(plot.keys(plot.dupes()), signed);
            return plot.post_at(plot.last_moment_ms(Flood::START), letter);
        }
        // Each side must hold its own reading before it sees the other's.
        let Message::Signed { level_mm, .. } = signed else { return };
        let voters = plot.dossier().votes.get(&level_mm).into_iter().flat_map(BTreeMap::keys);
        plot.post(Letter::urgent(plot.keys(voters.copied().collect()), signed.clone()));
        let delay_ms = if plot.gang_leads() { 3 * plot.charter.delta_ms } else { 0 };
        plot.post_at(plot.now_ms + delay_ms, Letter::urgent(plot.victims(), signed));
    }
}

/// The stations that hear each other, if the network is split; otherwise any half.
fn one_side(plot: &Plot) -> Seats {
    let (honest, views) = (plot.honest(), &plot.dossier().views);
    let fewest_heard =
        views.values().map(|view| view.without(plot.liars())).min_by_key(|it| it.len());
    let side = fewest_heard.filter(|side| side.len() < plot.dossier().reports.len());
    side.unwrap_or_else(|| plot.pick_honest("side", honest.len() / 2))
}

impl Trick for Equivocate {
    fn open(&mut self, _plot: &mut Plot) {
        *self = Self::default();
    }

    fn hear(&mut self, plot: &mut Plot, from: NodeKey, message: &Message) -> bool {
        !self.mint.take(plot, from, message)
    }

    fn say(&mut self, plot: &mut Plot, letter: Letter) -> Option<Letter> {
        let (ambush, led) = (Self::is_ambush(plot), plot.gang_leads());
        match &letter.message {
            Message::Epoch { step: Step::Report { .. }, .. } => Some(letter),
            Message::Epoch { step: Step::Bounds { .. }, .. } => None,
            Message::Epoch { .. } if led => None,
            Message::Decide { .. } if ambush && !plot.roster().witnesses.is_empty() => Some(letter),
            Message::Decide { .. } if !ambush => Some(self.halve(letter)),
            Message::Decide { .. } | Message::Signing(..) | Message::Permit(_) if ambush => None,
            Message::Signed { .. } if led => None,
            _ => Some(letter),
        }
    }

    fn act(&mut self, plot: &mut Plot) {
        if plot.i_lead() {
            if !self.proposed && !BadDeputy::is_duet(plot) {
                self.propose(plot);
            }
            // Any sooner, and the two would have turned to honest coordinators by the end.
            let ripe_ms = plot.after_deltas_ms(Flood::START - 2);
            if !Self::is_ambush(plot) || plot.has_come(ripe_ms) {
                self.certify(plot);
            }
        }
        if !self.deceived.is_empty() {
            self.contradict(plot);
        }
        if !self.vouched && !plot.dossier().bounds.is_empty() {
            self.vouched = true;
            let signature = plot.sign(Statement::Bounds(plot.ballot(), ANY_LEVEL));
            plot.post(plot.step(plot.honest(), Step::Bounds { bounds: ANY_LEVEL, signature }));
        }
        while let Some(signed) = self.mint.advance(plot) {
            self.publish(plot, signed);
        }
    }
}
