//! What a node does with a permit, an outcome or a page that it has just learned of.

use basin_reading::{NodeKey, Page, Reading};

use super::{Node, Turn};
use crate::history::Learned;
use crate::signing::Topic;
use crate::station::Station;
use crate::verdict::Proof;
use crate::view::Effect;

impl Node {
    /// Passes on what is news (A6), keeps it all, and tells the station and the witness.
    pub(super) fn learn(
        &mut self,
        turn: &mut Turn,
        learned: Vec<Learned>,
        from: Option<NodeKey>,
        is_news: bool,
    ) -> Vec<Effect> {
        let mut permits = Vec::new();
        for learned in &learned {
            let (topic, epoch) = match *learned {
                Learned::Settled(Proof::Permit(ref permit)) => {
                    permits.push(permit.reading());
                    continue;
                }
                Learned::Settled(Proof::Missed(ref it) | Proof::Undecided(ref it)) => {
                    (None, it.span.last)
                }
                Learned::Page(ref it) => {
                    self.refute_page(turn, &it.page);
                    (Some(Topic::Page(it.page.first_epoch)), it.page.last_epoch)
                }
                // A second reading is for the archive's alarm. It would be news each time that it came.
                Learned::Signed { epoch, .. } if turn.ledger.signed_mm(epoch).is_some() => continue,
                Learned::Signed { epoch, .. } => {
                    self.note_signature(epoch);
                    self.station.iter_mut().for_each(|it| it.on_signed(epoch));
                    if turn.ledger.outcome(epoch).is_some() {
                        self.station.iter_mut().for_each(Station::forget_the_page);
                    }
                    (Some(Topic::Reading(epoch)), epoch)
                }
            };
            // Nobody can have old history sent to every station by calling it news.
            let open_epoch = turn.view(&self.known).epoch();
            let is_recent = epoch.saturating_add(Page::EPOCHS) >= open_epoch || from.is_none();
            // C5: whoever holds a false `missed` asks for that epoch no more.
            // K8: nor does whoever holds a page that lists it as undecided.
            let is_left_out =
                || turn.ledger.page(epoch).is_some_and(|it| !it.page.has_reading(epoch));
            let was_denied = matches!(topic, Some(Topic::Reading(_)))
                && (turn.ledger.outcome(epoch).is_some() || is_left_out());
            if was_denied && self.witness.is_some() {
                turn.actions.push(self.known.history.mending.on_restored(epoch));
            }
            if let Some(witness) = &self.witness
                && ((is_news && is_recent) || epoch >= open_epoch || was_denied)
            {
                let told = witness.tell(turn.view(&self.known), learned, from);
                self.apply(turn, told);
            }
            self.witness.iter_mut().for_each(|it| it.on_outcome(turn.now.unix_ms));
            if let (Some(witness), Some(topic)) = (&mut self.witness, topic) {
                witness.on_signed(turn.view(&self.known), topic);
            }
        }
        if self.witness.is_some() {
            turn.actions.extend(self.known.history.mending.on_pages(&learned, turn.ledger));
        }
        // K7: the scores wait for the open epoch's outcome, however late in it that comes.
        let view = turn.view(&self.known);
        let has_scores_due = self.station.as_ref().is_some_and(|it| it.has_scores_due(view));
        if has_scores_due || (self.witness.is_some() && self.observations.awaits_an_outcome(view)) {
            self.stir();
        }
        // K4: one answer can bring both the founding and a page, and the key is pinned first.
        if !self.is_key_pinned && learned.iter().any(|it| matches!(it, Learned::Page(_))) {
            self.publish_key(turn);
        }
        self.hurry_the_time(turn, &learned);
        if is_news {
            self.confirm_the_clock_by(turn, &learned);
        }
        let kept = self.known.history.keep(learned, turn.ledger);
        let mut effects = Vec::new();
        for Reading { epoch, .. } in permits {
            if let Some(witness) = &mut self.witness {
                effects.extend(witness.on_permit(turn.view(&self.known), epoch));
            }
        }
        // A coordinator's calls need not wait for these writes. A station's share comes after them (S4).
        effects.extend(kept.into_iter().map(Effect::Act));
        effects
    }
}

#[cfg(test)]
mod tests {
    use basin_reading::Outcome;

    use super::*;
    use crate::fixture::Reach;
    use crate::history;
    use crate::machine::Action;
    use crate::node::tests::{hear, start, start_on};
    use crate::wire::Message;

    #[test]
    fn c5_a_reading_that_ends_a_missed_is_kept_in_mind_to_be_repeated() {
        let mut reach = Reach::founded(4);
        let (charter, epoch) = (reach.known.rosters.charter().shared(), reach.first_epoch());
        reach.archive.outcomes.insert(epoch, Outcome::Missed);
        let reading = Reading::new(charter.reach, charter.schedule, epoch, 100);
        let signature = reach.sign(reading.message().as_bytes());
        let news =
            history::Message::News(Learned::Signed { epoch, level_mm: 100, signature }.into());
        let actions = hear(&mut start(&reach), &reach, Message::History(news));
        let saved = actions.into_iter().filter_map(|it| match it {
            Action::Put(label, value) => Some((label, value)),
            _ => None,
        });
        reach.archive.outcomes.insert(epoch, Outcome::Signed { level_mm: 100, signature });
        let repeated =
            start_on(&reach, saved.collect()).known.history.mending.repeat(0, &reach.archive);
        assert_eq!(repeated.map(|it| it.signed), Some(vec![(epoch, 100, signature)]));
    }
}
