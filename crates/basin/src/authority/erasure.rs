//! Following the erasure of old shares, and saying whose confirmation it lacks (O7).

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use basin_protocol::log::{SharingRef, State};
use basin_protocol::roster::{EntryId, Rosters};
use basin_reading::NodeKey;

use super::effects::{see_through, tell_of_old_shares};
use super::patience::{ERASURE_PATIENCE, STRAGGLER_PATIENCE};
use super::proofs::{Proofs, is_all_erased, is_current, is_erased_before};
use super::witness_client::Courier;
use crate::shared::system::note;

/// Liars can have one sharing made after another, so that wait needs an end.
const RESHARING_PATIENCE: Duration = Duration::from_secs(60);

/// The end of a list whose steps have made these rosters. If it goes `without` some stations, the
/// erasure is part of what was ordered, and is waited for.
pub async fn conclude(
    courier: &mut Courier,
    generations: &[u64],
    without: &BTreeSet<NodeKey>,
) -> Result<()> {
    see_through(courier, generations).await?;
    match without.is_empty() {
        true => tell_of_old_shares(courier, generations).await?,
        false => await_erasure(courier, without).await?,
    }
    await_words_of_erasure(courier).await
}

/// O6: each station signs that it has erased its old shares. One that is switched off before that can
/// later leave only as guarded, so a command gives them a moment before it returns.
async fn await_words_of_erasure(courier: &mut Courier) -> Result<()> {
    let began = Instant::now();
    while is_all_erased(courier.register.rosters(), &courier.proofs)
        && began.elapsed() < STRAGGLER_PATIENCE
    {
        let standing = courier.standing().await?;
        if standing.with_old_shares.is_subset(&standing.absent) {
            break;
        }
        courier.rest().await;
    }
    Ok(())
}

/// The sharings that no leaver holds and that have older ones to erase, the newest first.
fn worth_keeping(state: &State, rosters: &Rosters) -> Vec<SharingRef> {
    /// Liars can pile sharings up, so only the newest are looked at.
    const MAX_CANDIDATES: usize = 4;
    let later = state.sharings.iter().skip(1).rev();
    later.filter(|it| is_current(it, rosters)).take(MAX_CANDIDATES).copied().collect()
}

/// [`sharing_to_keep`], by the confirmations that the witnesses show now.
async fn judge(courier: &mut Courier, without: &BTreeSet<NodeKey>) -> Result<EntryId> {
    for sharing in worth_keeping(&courier.state(), courier.register.rosters()) {
        courier.unconfirmed(&sharing).await;
    }
    sharing_to_keep(courier.register.rosters(), &courier.proofs, without)
}

/// Returns once the witnesses would erase without these stations, and whether anything is left to
/// erase. It refuses when no more confirmations are likely to come.
pub async fn await_confirmations(
    courier: &mut Courier,
    without: &BTreeSet<NodeKey>,
) -> Result<bool> {
    let periods = Duration::from_millis(3 * courier.register.rosters().schedule().period_ms);
    let (began, mut newest, mut quiet_since) = (Instant::now(), None, Instant::now());
    loop {
        let hearsay = courier.ask().await?;
        if is_all_erased(courier.register.rosters(), &courier.proofs) {
            return Ok(false);
        }
        let state = courier.state();
        let candidate = worth_keeping(&state, courier.register.rosters()).first().copied();
        if state.plan.is_some() || candidate != newest {
            (newest, quiet_since) = (candidate, Instant::now());
        }
        let has_waited = quiet_since.elapsed() > ERASURE_PATIENCE.max(periods)
            || began.elapsed() > RESHARING_PATIENCE
            || courier.is_out_of_time();
        let kept = judge(courier, without).await;
        if kept.is_ok() || (has_waited && candidate.is_some()) {
            return kept.map(|_| true);
        }
        courier.pause("a sharing of the present stations", &hearsay).await?;
    }
}

/// Returns once no leaver's share is left, and nothing else that can be erased without these stations.
pub async fn await_erasure(courier: &mut Courier, without: &BTreeSet<NodeKey>) -> Result<()> {
    let (reach, began, mut kept, mut told) = (courier.reach, Instant::now(), None, String::new());
    let mut newest_at_first = None;
    loop {
        let hearsay = courier.ask().await?;
        let verdict = judge(courier, without).await;
        let what = match &verdict {
            Ok(_) => "the erasure".to_owned(),
            Err(why) => format!("the erasure ({why})"),
        };
        kept = kept.or(verdict.ok());
        newest_at_first = newest_at_first.or(courier.proofs.sharings().last().map(|it| it.id));
        if is_erased_before(courier.register.rosters(), &courier.proofs, kept.or(newest_at_first)) {
            note(format_args!("{reach}: the erasure is settled"));
            return Ok(());
        }
        let has_ended = (courier.state().orders.list.zip(hearsay.at_least(|it| it.time_ms)))
            .is_some_and(|(list, time_ms)| !list.is_live(&courier.register.newest(), time_ms));
        ensure!(
            without.is_empty() || !has_ended,
            "{reach}: the list has ended, and the old shares are not erased. Order `retire` again"
        );
        if began.elapsed() > ERASURE_PATIENCE && told != what {
            note(format_args!("{reach}: waiting for {what}"));
            told.clone_from(&what);
        }
        courier.pause(&what, &hearsay).await?;
    }
}

/// K6: the newest sharing whose every holder has confirmed it, is barred, or is in `without`. The
/// error names those that are missing.
fn sharing_to_keep(
    rosters: &Rosters,
    proofs: &Proofs,
    without: &BTreeSet<NodeKey>,
) -> Result<EntryId> {
    let (state, roster) = (proofs.state(rosters), rosters.newest());
    let (reach, quorum) = (roster.reach, roster.quorum());
    let judged = worth_keeping(&state, rosters).into_iter();
    let judged =
        Vec::from_iter(judged.map(|it| (it.id, state.support(roster, proofs.confirmed(&it)))));
    if let Some((sharing, _)) = judged.iter().find(|(_, support)| support.is_enough(without)) {
        return Ok(*sharing);
    }
    let nearest = judged.iter().map(|(_, support)| support).min_by_key(|it| it.missing.len());
    let nearest = nearest.with_context(|| {
        format!(
            "nothing proves that {reach}'s present stations hold a sharing with older ones to erase"
        )
    })?;
    let missing = roster.stations.iter().filter(|it| nearest.missing.contains(&it.key));
    let missing = Vec::from_iter(missing.map(|it| it.name.as_str()));
    let names = missing.join(", ");
    ensure!(
        nearest.can_sign,
        "{names} of {reach} did not confirm a new share, and it takes {} unbarred stations to sign: \
         erasing the old ones now could lose the key",
        quorum.honest_alone()
    );
    bail!(
        "{names} of {reach} did not confirm a new share. Erasing the old ones could lose the key, if \
         those and the liars are more than {}. Bring them back, or accept that with --without {}",
        quorum.max_faulty(),
        missing.join(",")
    )
}

#[cfg(test)]
mod tests {
    use basin_protocol::log::{Deed, Entry, Record};
    use basin_protocol::roster::Change;

    use super::*;
    use crate::authority::fixture::{amended, confirmations, member, settled, sharing};

    /// In roster 1, s6 has taken the place of s1 among five. Sharings 1 and 3 are of the charter, and
    /// 5 and 7 of roster 1. Returns the slot that is kept, after these seats have confirmed each slot.
    fn kept(confirmed: &[(u64, &[u8])], barred: &[u8], without: &str) -> Result<u64, String> {
        let swap = Change::SwapStation { outgoing: member(1).key, incoming: member(6) };
        let (rosters, mut proofs) = (amended(swap), Proofs::default());
        let state = State {
            sharings: vec![sharing(1, 0), sharing(3, 0), sharing(5, 1), sharing(7, 1)],
            barred: barred.iter().map(|number| member(*number).key).collect(),
            ..State::default()
        };
        for (slot, seats) in confirmed {
            let sharing = state.sharing(*slot).unwrap();
            let signer =
                |&seat| (seat, if (seat, sharing.generation) == (0, 1) { 6 } else { seat + 1 });
            let shown = confirmations(&rosters, sharing, &Vec::from_iter(seats.iter().map(signer)));
            proofs.take_confirmations(&rosters, sharing, shown);
        }
        let entry = Entry { slot: 8, generation: 1, time_ms: 0, deed: Deed::Failure };
        proofs.take_record(&rosters, &settled(rosters.newest(), 8, Record { entry, state }, 3));
        let without =
            without.split_whitespace().map(|it| member(it[1..].parse().unwrap()).key).collect();
        sharing_to_keep(&rosters, &proofs, &without).map(|it| it.slot).map_err(|it| it.to_string())
    }

    #[test]
    fn an_erasure_is_done_only_once_the_older_sharings_are_gone() {
        let is_erased = |change, sharings| {
            let (rosters, mut proofs) = (amended(change), Proofs::default());
            let entry = Entry { slot: 8, generation: 1, time_ms: 0, deed: Deed::Failure };
            let record = Record { entry, state: State { sharings, ..State::default() } };
            proofs.take_record(&rosters, &settled(rosters.newest(), 8, record, 3));
            assert!(!is_erased_before(&rosters, &proofs, None));
            is_all_erased(&rosters, &proofs)
        };
        let removal = || Change::RemoveWitness(member(14).key);
        assert!(!is_erased(removal(), vec![sharing(1, 0)]));
        assert!(!is_erased(removal(), vec![sharing(1, 0), sharing(5, 1)]));
        assert!(is_erased(removal(), vec![sharing(5, 1)]));
        assert!(!is_erased(Change::DeltaMs(100), vec![sharing(1, 0), sharing(5, 1)]));
        assert!(is_erased(Change::DeltaMs(100), vec![sharing(1, 0)]));
    }

    #[test]
    fn k6_each_holder_has_confirmed_or_is_barred_or_is_named() {
        let three: &[(u64, &[u8])] = &[(7, &[0, 3, 4])];
        assert!(kept(three, &[], "").unwrap_err().ends_with("--without s2,s3"));
        assert!(kept(three, &[], "s2").unwrap_err().ends_with("--without s2,s3"));
        assert!(kept(three, &[2], "").unwrap_err().ends_with("--without s3"));
        assert_eq!(kept(three, &[], "s2 s3"), Ok(7));
        assert_eq!(kept(three, &[2], "s3"), Ok(7));
    }

    #[test]
    fn k6_no_names_make_up_for_too_few_confirmations() {
        for (seats, barred) in [(&[0, 4][..], &[][..]), (&[0, 3, 4], &[5])] {
            let refusal = kept(&[(7, seats)], barred, "s2 s3 s4").unwrap_err();
            assert!(refusal.contains("it takes 3"), "{refusal}");
        }
    }

    #[test]
    fn k6_the_newest_sharing_that_is_safe_is_kept_and_none_that_a_leaver_holds() {
        let (all, four): (&[u8], &[u8]) = (&[0, 1, 2, 3, 4], &[0, 1, 2, 3]);
        assert_eq!(kept(&[(5, four), (7, four)], &[], "s5"), Ok(7));
        assert_eq!(kept(&[(5, four), (7, &[0, 1, 2])], &[], "s5"), Ok(5));
        assert!(kept(&[(3, all)], &[], "s5").is_err());
    }
}
