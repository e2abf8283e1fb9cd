//! What a witness that abstains tells its keeper: whom it waits for, and the way out.

use basin_reading::warning::Warning;
use basin_reading::{NodeKey, Page};

use super::{Forgotten, Memory, Recovery, Situation, Standing};
use crate::consensus::Span;
use crate::roster::KnownRoster;

impl Recovery {
    pub fn warnings(&self, at: Situation) -> Vec<Warning> {
        // Until then the answers to its late greeting are on their way.
        if at.up_ms() < at.two_periods_ms() + at.rosters.schedule().period_ms {
            return Vec::new();
        }
        if self.mark.standing != Standing::Marked {
            return Vec::from_iter(at.first_listing().map(|_| self.of_a_lost_mark(at)));
        }
        let of_epochs = self.forgotten_epochs(at).next().map(|span| {
            let why = self.why(at, at.rosters.at(span.first), |it| it.has_any_of(span));
            Warning::ForgotEpoch { epoch: span.first, why: why.into() }
        });
        [self.of_the_log(at), of_epochs, self.of_the_stations(at)].into_iter().flatten().collect()
    }

    fn of_the_log(&self, at: Situation) -> Option<Warning> {
        let (roster, memory) = (at.rosters.newest(), self.memory(at));
        if memory == Memory::Sure || !at.is_seated(roster) {
            return None;
        }
        let reason = |(key, answer)| {
            let name = &at.rosters.last_listing(&key)?.1.name;
            match answer {
                None => Some(format!(", and waits until {name} answers")),
                Some(Memory::Lost) if memory == Memory::Lost => {
                    Some(format!(", and {name} has forgotten too"))
                }
                Some(_) => None,
            }
        };
        let why = String::from_iter(self.doubtful_witnesses(at).filter_map(reason)).into();
        Some(match memory {
            Memory::Lost => Warning::ForgotRecord { why },
            _ => Warning::Unsure { reach: roster.reach, generation: roster.generation, why },
        })
    }

    fn of_a_lost_mark(&self, at: Situation) -> Warning {
        let roster = at.rosters.newest();
        let why = self.why(at, roster, |it| it.everything).into();
        Warning::NoMark { reach: roster.reach, generation: roster.generation, why }
    }

    /// Only an open epoch of the next page holds anything up.
    fn of_the_stations(&self, at: Situation) -> Option<Warning> {
        let first = at.log.state().first_votable()?;
        let last = self.first_own_epoch(at).min(first.saturating_add(Page::EPOCHS)) - 1;
        let epoch = at.open_spans(Span { first, last }).last()?.first;
        (at.is_seated(at.rosters.at(epoch)) && !self.has_heard_the_signers(at, epoch)).then(|| {
            let is_older = |it: &KnownRoster| it.generation < at.rosters.at(epoch).generation;
            Warning::FewRemember { epoch, has_old_shares: at.holders().any(is_older) }
        })
    }

    fn why(
        &self,
        at: Situation,
        roster: &KnownRoster,
        matters: impl Fn(&Forgotten) -> bool,
    ) -> String {
        let reason = |key: NodeKey| {
            let name = &at.rosters.last_listing(&key)?.1.name;
            Some(match self.greeting.late_answer(&key) {
                Some(_) => format!(", and {name} has forgotten too"),
                None => format!(", and waits until {name} answers"),
            })
        };
        self.awaited(at, roster, matters).into_iter().filter_map(reason).collect()
    }
}
