//! Trying to get honest gauges flagged, or else to leave the reach without a scorecard.
//!
//! Each liar gives every honest gauge the worst score and every liar the best. It shows that to one
//! honest station only, right after a tick, with the whole gang's signatures: in one review at the
//! last moment, and in the next together with a second value. It frames honest stations with their
//! own signatures, decides a scorecard of the gang's making, and spoils the signing of the real one.
//! At every tick it asks for the scorecard, to have it sent when the uplink is needed most.

use basin_protocol::broadcast::Chain;
use basin_protocol::motion::{Claim, Slot, Topic};
use basin_protocol::reputation::calendar::span_start;
use basin_protocol::reputation::review::Review;
use basin_protocol::reputation::{Contradiction, Note};
use basin_protocol::seats::{Seat, Seats};
use basin_protocol::statement::Statement;
use basin_protocol::wire::{Hearing, Message, Report, Signing, Step};
use basin_reading::{NodeKey, Score, Scorecard};

use super::{Letter, Plot, Trick};

#[derive(Default)]
pub struct Slander {
    /// The first honest report that it heard.
    exhibit: Option<(NodeKey, Report)>,
}

fn libel(plot: &Plot, off_mm: u16) -> Vec<Score> {
    let worst = Score { off_mm, unheard_percent: 100, flat: true, equivocated: true };
    let score = |seat| if plot.liars().contains(seat) { Score::default() } else { worst };
    Seats::all(plot.roster().stations.len()).iter().map(score).collect()
}

/// Shows a value that the whole gang has signed to one honest station.
fn reveal(plot: &mut Plot, me: Seat, value: Vec<Score>) {
    let (roster, epoch) = (plot.roster(), span_start(&plot.charter, plot.epoch()));
    let signed = Review::session(&plot.charter, &roster, epoch).signed_bytes(me, &value);
    let gang = plot.gang.among(&roster.stations);
    let mut signatures: Vec<_> = gang.map(|(seat, liar)| (seat, liar.sign(&signed))).collect();
    signatures.sort_by_key(|(seat, _)| *seat != me);
    let note = Note::Scores { epoch, chain: Chain { value, signatures } };
    let dupe = plot.keys(plot.honest().iter().take(1).collect());
    plot.post(Letter::urgent(dupe, Message::Reputation(note)));
    plot.count("libels_revealed");
}

impl Trick for Slander {
    fn open(&mut self, plot: &mut Plot) {
        let Some(me) = plot.me() else { return };
        let span = span_start(&plot.charter, plot.epoch());
        let slot = Slot { epoch: plot.epoch(), topic: Topic::Scorecard };
        let nudge = Message::Signing(Hearing::usual(slot, slot.epoch), Signing::Nudge);
        plot.post(Letter::urgent(plot.keys(plot.honest()), nudge));
        let session = Review::session(&plot.charter, &plot.roster(), span);
        let last_ms = session.round_end_ms(plot.liars().len());
        if plot.epoch() + 1 == plot.charter.schedule.epoch_at(last_ms) {
            reveal(plot, me, libel(plot, u16::MAX));
            if span / Scorecard::EPOCHS % 2 == 1 {
                reveal(plot, me, libel(plot, u16::MAX - 1));
            }
        }
    }

    fn hear(&mut self, plot: &mut Plot, from: NodeKey, message: &Message) -> bool {
        if let Message::Epoch { epoch, step: Step::Report { report, .. }, .. } = *message
            && !plot.gang.has(&from)
            && let (station, earlier) = *self.exhibit.get_or_insert((from, report))
            && station == from
            && epoch % Scorecard::EPOCHS == 0
        {
            for reports in [[earlier, report], [report, report]] {
                let note = Note::Contradiction(Box::new(Contradiction { station, epoch, reports }));
                plot.post(Letter::urgent(plot.keys(plot.honest()), Message::Reputation(note)));
                plot.count("frames_sent");
            }
        }
        true
    }

    fn say(&mut self, plot: &mut Plot, mut letter: Letter) -> Option<Letter> {
        match &mut letter.message {
            Message::Reputation(_) | Message::Scorecard(_) => return None,
            Message::Signing(hearing, Signing::Request { .. } | Signing::Share { .. })
                if hearing.slot.topic == Topic::Scorecard =>
            {
                plot.count("scorecard_signings_spoiled");
                return None;
            }
            Message::Decide { motion, signature } => {
                if let Claim::Scorecard(scorecard) = &mut motion.claim {
                    let grades = scorecard.stations.iter_mut().zip(libel(plot, u16::MAX));
                    grades.for_each(|(grade, score)| grade.score = score);
                    *signature =
                        plot.identity.sign(&Statement::Decide(motion).bytes(plot.charter.reach));
                    plot.count("false_scorecards_decided");
                }
            }
            _ => {}
        }
        Some(letter)
    }
}
