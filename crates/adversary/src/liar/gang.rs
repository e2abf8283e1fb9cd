//! The liars of one reach, each of whom holds all their identities.

use std::collections::BTreeMap;
use std::sync::Arc;

use basin_protocol::Identity;
use basin_protocol::seats::{Seat, Seats};
use basin_protocol::statement::Digest;
use basin_reading::{Member, NodeKey};

use super::Habits;

/// Stations and witnesses alike.
#[derive(Clone)]
pub struct Gang {
    identities: BTreeMap<NodeKey, Arc<Identity>>,
    /// Known to every member and to nobody else, so plans drawn from it are common and secret.
    pub(super) secret: Digest,
    pub(super) habits: Habits,
    /// Whether its pleaders cheat in every plan, though each is barred for it.
    pub(super) is_rash: bool,
}

impl Gang {
    pub fn new(members: impl IntoIterator<Item = Arc<Identity>>) -> Self {
        let identities: BTreeMap<_, _> = members.into_iter().map(|it| (it.key(), it)).collect();
        let oath = identities.values().next().map(|first| first.sign(b"basin liars"));
        Self {
            identities,
            secret: Digest::of("gang", &oath),
            habits: Habits::USUAL,
            is_rash: false,
        }
    }

    #[must_use]
    pub fn with_habits(self, habits: Habits) -> Self {
        Self { habits, ..self }
    }

    pub fn has(&self, key: &NodeKey) -> bool {
        self.identities.contains_key(key)
    }

    /// Where the gang sits among `members`.
    pub fn seats(&self, members: &[Arc<Member>]) -> Seats {
        self.among(members).map(|(seat, _)| seat).collect()
    }

    /// The gang's identities among `members`, in the order of their seats.
    pub fn among<'a>(
        &'a self,
        members: &'a [Arc<Member>],
    ) -> impl Iterator<Item = (Seat, &'a Identity)> {
        let seated = (0..=Seat::MAX).zip(members);
        seated.filter_map(|(seat, member)| Some((seat, &**self.identities.get(&member.key)?)))
    }
}
