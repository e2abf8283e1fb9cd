//! Joins [`health`](crate::health) to a node.

use basin_reading::warning::Warning;
use basin_reading::{Epoch, Page};

use super::fitness::Fitness;
use super::{Node, Turn, status};
use crate::consensus::Span;
use crate::health::{HealthReport, Teller, Vitals, Watch};
use crate::orders::StepState;
use crate::restart::Slots;
use crate::statement::{Signed, encode};
use crate::wire::Message;

#[derive(Default)]
pub(super) struct Health {
    pub teller: Teller,
    pub watch: Watch,
    pub fitness: Fitness,
    /// As of the newest report.
    pub unfit: Option<Warning>,
    last_reading: Option<Epoch>,
    /// A witness's newest signed report.
    pub signed: Option<bytes::Bytes>,
}

impl Node {
    /// In a reach's first epoch none has closed, so the open one's reports are counted.
    pub(super) fn heard_or_hearing(&self, in_the_last_epoch: usize) -> usize {
        let open = self.known.rosters.schedule().epoch_at(self.now_ms);
        if in_the_last_epoch > 0 { in_the_last_epoch } else { self.health.watch.reports_for(open) }
    }

    pub(super) fn on_vitals(&mut self, turn: &mut Turn, mut vitals: Vitals) {
        let (view, keys) = (turn.view(&self.known), status::key_report(self));
        let (epoch, log) = (view.epoch(), &self.known.log);
        let roster = self.known.rosters.in_force(self.now_ms);
        (self.health.signed, self.health.unfit) = (None, None);
        self.health.fitness.on_link_ages(view, std::mem::take(&mut vitals.link_ages_ms));
        self.health.watch.on_silences(view, std::mem::take(&mut vitals.silences_ms));
        if let (Some(witness), Some(_)) = (&mut self.witness, roster.witness_seat(&self.known.me)) {
            let list =
                log.list().filter(|_| keys.orders.steps.iter().any(StepState::is_pending)).cloned();
            let votes = view.has_come(epoch) && view.may_vote(Slots::Epochs(Span::one(epoch)));
            self.health.fitness.is_disk_slow = vitals.is_disk_slow;
            self.health.unfit = self.health.fitness.fault(view, roster);
            let votes = (votes || log.state().founding.is_none()) && self.health.unfit.is_none();
            let mut recent = (epoch.saturating_sub(Page::EPOCHS)..=epoch).rev();
            let signed = recent.find(|it| turn.ledger.signed_mm(*it).is_some());
            let signed = signed.or(self.health.last_reading);
            self.health.last_reading = signed;
            let watch = &mut self.health.watch;
            witness
                .spot_checking()
                .take_result(epoch)
                .into_iter()
                .for_each(|it| watch.on_spot_check(view, it));
            let seen = watch.judge(view, &witness.checked_reports(epoch));
            witness.spot_checking().plan(epoch, || watch.next_spot_check(view));
            let report = HealthReport { vitals, votes, signed, keys, list, ..seen };
            let signed = Signed::new(report, roster.scope, witness.identity());
            self.health.signed = Some(encode(&signed).into());
        } else if roster.station_seat(&self.known.me).is_some() {
            let lacks_share = log.state().founding.is_some() && !keys.holds_share;
            let (word, to) =
                self.health.teller.tell(epoch, vitals, lacks_share, roster.witness_keys());
            turn.send(to, &Message::Health(Box::new(word)));
        }
    }
}
