//! A witness asks its stations what they hold, since the operator may have no way in to them (O12).

use std::collections::BTreeMap;

use basin_reading::{Epoch, NodeKey};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Refutation;
use super::evidence::{Evidence, Holding, latest_erasure, rank};
use super::withheld::last_signed_page;
use crate::consensus::{Settled, Value};
use crate::identity::Identity;
use crate::keys::Vault;
use crate::log::{Erasure, Log, Record, check_head};
use crate::machine::{Ledger, MAX_MESSAGE_BYTES};
use crate::offence::{Offence, require};
use crate::roster::Rosters;
use crate::statement::{Digest, Signed, encode};

/// It names the witness's newest record and its erasure, so that no station pays to send those again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question(Digest);

impl Question {
    fn of(log: &Log) -> Self {
        let held = (log.head().map(|it| it.value.digest()), log.erasure().map(Erasure::keep));
        Self(Digest::of("survey", &held))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    pub holding: Signed<Holding>,
    pub head: Option<Settled<Record>>,
    pub erasure: Option<Erasure>,
}

impl Answer {
    pub fn to(
        question: Question,
        (identity, vault): (&Identity, &Vault),
        (rosters, log): (&Rosters, &Log),
        epoch: Epoch,
    ) -> Self {
        // If liars have piled sharings up, the oldest is the one that is sure to sign.
        let mut held = vault.shares().map(|it| it.name.id);
        let oldest = held.next();
        let sharings = oldest.into_iter().chain(held.rev()).take(Holding::MAX_SHARINGS).collect();
        let holding = Holding { station: identity.key(), epoch, sharings };
        let differs = question != Question::of(log);
        Self {
            holding: Signed::new(holding, rosters.charter().scope, identity),
            head: log.head().filter(|_| differs).cloned(),
            erasure: log.erasure().filter(|_| differs).cloned(),
        }
    }
}

#[derive(Default)]
pub struct Survey {
    asked_in: Option<Epoch>,
    answers: BTreeMap<NodeKey, Answer>,
    /// The encoded [`Evidence`], without any rosters.
    served: Option<Bytes>,
    /// The epoch and the number of answers when that was made.
    version: Option<(Epoch, usize)>,
}

impl Survey {
    /// Anybody may ask for a survey, and stations pay for their bytes.
    const PAUSE_EPOCHS: u64 = 4;

    /// What to ask the stations, unless it has just asked them.
    pub fn begin(&mut self, log: &Log, epoch: Epoch) -> Option<Question> {
        self.asked_in.is_none_or(|it| it + Self::PAUSE_EPOCHS <= epoch).then(|| {
            *self = Self { asked_in: Some(epoch), ..Self::default() };
            Question::of(log)
        })
    }

    pub fn on_answer(
        &mut self,
        rosters: &Rosters,
        from: NodeKey,
        mut answer: Answer,
    ) -> Result<(), Offence> {
        let Holding { station, sharings, .. } = &answer.holding.statement;
        require(*station == from && sharings.len() <= Holding::MAX_SHARINGS, Offence::Malformed)?;
        if self.asked_in.is_some() && !self.answers.contains_key(&from) {
            // What fails here may be of another branch of the rosters, and is no offence.
            answer.head.take_if(|it| check_head(it, rosters, None) != Ok(true));
            answer.erasure.take_if(|it| it.check(rosters) != Ok(true));
            self.answers.insert(from, answer);
        }
        Ok(())
    }

    pub fn served(&self) -> Option<Bytes> {
        self.served.clone()
    }

    /// Brings what it serves up to date, and drops it once it is too old to be used.
    pub fn update(&mut self, log: &Log, ledger: &dyn Ledger, epoch: Epoch) {
        if self.asked_in.is_some_and(|it| epoch <= it + Holding::FRESH_EPOCHS) {
            let version = Some((epoch, self.answers.len()));
            if std::mem::replace(&mut self.version, version) != version {
                self.served = Some(encode(&self.evidence(log, ledger)).into());
            }
        } else {
            *self = Self::default();
        }
    }

    fn evidence(&self, log: &Log, ledger: &dyn Ledger) -> Evidence {
        let answers = || self.answers.values();
        let erasure = latest_erasure(answers().flat_map(|it| &it.erasure).chain(log.erasure()));
        let best = answers().flat_map(|it| &it.head).max_by_key(|it| rank(&it.value, erasure));
        let mut bytes = 0;
        let entries = log.state().entries().filter_map(|id| log.entry(id)).take_while(|entry| {
            bytes += encode(entry).len();
            bytes <= MAX_MESSAGE_BYTES / 2
        });
        Evidence {
            chains: Vec::new(),
            heads: log.head().into_iter().chain(best).cloned().collect(),
            entries: entries.cloned().collect(),
            erasures: erasure.into_iter().cloned().collect(),
            refutations: Vec::from_iter(Refutation::find(log, ledger)),
            pages: Vec::from_iter(last_signed_page(log, ledger)),
            holdings: answers().map(|it| it.holding.clone()).collect(),
        }
    }
}
