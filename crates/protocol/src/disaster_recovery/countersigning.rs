//! When a witness countersigns a recovery (O13).

use basin_reading::{NodeKey, Signature};
use serde::Serialize;

use crate::log::{Countersigned, Log, State};
use crate::roster::{Amendment, Approval, Authorized, BadRecovery, BadRoster, Recovery, Rosters};
use crate::statement::{Statement, decode};

/// The keeper's word, signed with the witness's own identity in the charter's scope. Only somebody at
/// that machine can give it. Without it, the thief of a replaced key could use a witness that has
/// missed the change.
#[derive(Serialize)]
pub struct Consent(pub Approval);

impl Statement for Consent {
    const KIND: &'static str = "keeper's consent to a recovery";
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error(transparent)]
    Roster(#[from] BadRoster),
    #[error(transparent)]
    Recovery(#[from] BadRecovery),
    #[error("it does not list this witness")]
    NotListed,
    #[error("this witness's keeper has not entered its hash")]
    NoConsent,
    #[error("this witness has countersigned recovery {0}, and countersigns only higher numbers")]
    Countersigned(u64),
    #[error("it is for another key than the one that is pinned here")]
    OtherKey,
    #[error("it is dated ahead of this witness's clock")]
    Early,
    #[error(
        "the log has made a sharing that its evidence lacks, so the shares that it relies on may be \
         erased: collect the evidence again, and sign a new one"
    )]
    Stale,
    #[error(
        "it would undo roster {0}, which its evidence lacks: collect the evidence again, and sign a new one"
    )]
    UndoesUnseen(u64),
}

/// A roster that was enacted just before the log stopped may be dated so far ahead.
pub(super) const MAX_LEAD_EPOCHS: u64 = 12;

/// What the witness saves before it countersigns. To be asked again for the same is no error.
pub fn judge(
    (me, rosters, log): (&NodeKey, &Rosters, &Log),
    amendment: &Amendment,
    consent: &Signature,
    now_ms: u64,
) -> Result<Countersigned, Refusal> {
    let (recovery, _) = amendment.recovery().ok_or(BadRecovery::Form)?;
    let Authorized { before, roster, approval } = rosters.authorize(amendment, now_ms)?;
    let state: State = decode(&recovery.state).map_err(|_| BadRecovery::Form)?;
    let signed =
        Countersigned { number: recovery.number, approval, previous: before.newest().scope };
    if recovery.countersigners().all(|it| it.key != *me) {
        return Err(Refusal::NotListed);
    }
    let consented = Consent(approval).check(rosters.charter().scope, me, consent);
    consented.map_err(|_| Refusal::NoConsent)?;
    if let Some(last) = log.countersigned().filter(|it| it.number >= signed.number && *it != signed)
    {
        return Err(Refusal::Countersigned(last.number));
    }
    let (given, last) = (signed.number, log.state().orders.number);
    if given <= last {
        return Err(BadRecovery::Outranked { given, last }.into());
    }
    let key = state.founding.and_then(|it| it.group_key()).filter(|_| state.awaits_resumption());
    let key = key.ok_or(BadRecovery::Form)?;
    if log.key().is_some_and(|pinned| pinned != key) {
        return Err(Refusal::OtherKey);
    }
    if roster.from_epoch > roster.schedule.epoch_at(now_ms) + MAX_LEAD_EPOCHS {
        return Err(Refusal::Early);
    }
    let is_seen = |id| recovery.seen.contains(&id) || state.sharings.iter().any(|it| it.id == id);
    if log.state().sharings.last().is_some_and(|newest| !is_seen(newest.id)) {
        return Err(Refusal::Stale);
    }
    // A branch that an earlier recovery has dropped is undone already.
    if let Some(undone) = rosters.beyond(&before).last()
        && undone.recovery() >= before.newest().recovery()
        && !recovery.seen.contains(&Recovery::id_of(undone))
    {
        return Err(Refusal::UndoesUnseen(undone.generation));
    }
    Ok(signed)
}
