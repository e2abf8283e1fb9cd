//! What a witness that abstains tells its keeper: whom it waits for, and the way out.
//!
//! Each warning names its command early, since `basin fleet` is told only the first 120 characters.

use basin_reading::{NodeKey, Page};

use super::{Forgotten, Memory, Recovery, Situation, Standing};
use crate::consensus::Span;
use crate::roster::KnownRoster;

const WAY_OUT: &str = "may need `basin recover`";

impl Recovery {
    pub fn warnings(&self, at: Situation) -> Vec<String> {
        // Until then the answers to its late greeting are on their way.
        if at.up_ms() < at.two_periods_ms() + at.rosters.schedule().period_ms {
            return Vec::new();
        }
        if self.mark.standing != Standing::Marked {
            return Vec::from_iter(at.first_listing().map(|_| self.of_a_lost_mark(at)));
        }
        let of_epochs = self.forgotten_epochs(at).next().map(|span| {
            let why = self.why(at, at.rosters.at(span.first), |it| it.has_any_of(span));
            let epoch = span.first;
            format!("this witness {WAY_OUT}: it has forgotten its votes on epoch {epoch}{why}")
        });
        [self.of_the_log(at), of_epochs, self.of_the_stations(at)].into_iter().flatten().collect()
    }

    fn of_the_log(&self, at: Situation) -> Option<String> {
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
        let why = String::from_iter(self.doubtful_witnesses(at).filter_map(reason));
        Some(match memory {
            Memory::Lost => format!(
                "this witness {WAY_OUT}: it has forgotten its votes on the log's next record{why}"
            ),
            _ => format!(
                "this witness may need `basin vouch`: since its start it votes on no page or swap{why}. If it \
                 was not put back from a copy, run `basin vouch CONFIG --reach {} --roster {}` there, or without \
                 the options for all its reaches",
                roster.reach, roster.generation
            ),
        })
    }

    fn of_a_lost_mark(&self, at: Situation) -> String {
        let roster = at.rosters.newest();
        let (why, reach) = (self.why(at, roster, |it| it.everything), roster.reach);
        let generation = roster.generation;
        format!(
            "this witness may need `basin vouch` or `basin recover`: it has no mark and votes on nothing{why}. \
             If the authority confirms that roster {generation} is the newest and no recovery is under way, run \
             `basin vouch CONFIG --reach {reach} --roster {generation}` there"
        )
    }

    /// Only an open epoch of the next page holds anything up.
    fn of_the_stations(&self, at: Situation) -> Option<String> {
        let first = at.log.state().first_votable()?;
        let last = self.first_own_epoch(at).min(first.saturating_add(Page::EPOCHS)) - 1;
        let epoch = at.open_spans(Span { first, last }).last()?.first;
        (at.is_seated(at.rosters.at(epoch)) && !self.has_heard_the_signers(at, epoch)).then(|| {
            let is_older = |it: &KnownRoster| it.generation < at.rosters.at(epoch).generation;
            let retire = match at.holders().any(is_older) {
                true => ". The holders of old shares count too, until `basin retire` erases those",
                false => "",
            };
            format!(
                "this witness {WAY_OUT}: it has restarted, and hears too few stations that remember \
                 epoch {epoch}{retire}"
            )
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
