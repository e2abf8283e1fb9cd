//! `basin retire` (K6): erasing old shares, though not every station has confirmed a new one.
//!
//! An honest station that was dealt a bad piece complains. So a sharing that has stood for a minute
//! without a complaint is held by every honest station that was in touch. Of those that were not,
//! nothing is known, and the operator must accept each by name.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use basin_protocol::report::SharingReport;
use basin_protocol::roster::{EntryId, Keep, KnownRoster, Order, Rosters};
use basin_protocol::seats::keys_of;
use basin_protocol::statement::Signed;
use basin_reading::ReachId;

use super::courier::Courier;
use super::hearsay::Hearsay;
use super::office::{Office, OfficeArgs};
use crate::system::{note, now_ms};

const MIN_AGE_MS: u64 = 60_000;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    office: OfficeArgs,
    #[arg(long)]
    reach: ReachId,
    #[command(flatten)]
    absent: Absent,
}

#[derive(clap::Args)]
pub struct Absent {
    /// Stations that have been out of touch, and may be left without a share. The key is lost if
    /// they and the liars are half of the reach
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    without: Vec<String>,
}

pub async fn run(args: Args) -> Result<()> {
    let office = Office::open(&args.office)?;
    for courier in office.couriers(&[args.reach]).await? {
        courier.register.check_authority(&office.authority)?;
        if let Some(sharing) = args.absent.choose(&courier).await? {
            erase_before(&courier, courier.register.keep(&office.authority, sharing)?).await?;
        }
    }
    Ok(())
}

impl Absent {
    /// Waits for a sharing that is safe to keep. `None` if there is nothing left to erase.
    pub async fn choose(&self, courier: &Courier) -> Result<Option<EntryId>> {
        let (reach, rosters) = (courier.reach, courier.register.rosters());
        for name in &self.without {
            let mut members = rosters.since(0).iter().flat_map(|roster| &roster.stations);
            ensure!(members.any(|it| it.name == *name), "{reach} has no station named {name:?}");
        }
        let generation = rosters.newest().generation;
        let is_listed = |it: &Hearsay| !it.sharings().is_empty();
        let mut hearsay =
            courier.wait(generation, "the witnesses to list its sharings", is_listed).await?;
        let newest = hearsay.sharings().last().context("a sharing was listed")?.id;
        if !hearsay.has_erased_before(newest) {
            let what = "a sharing that is a minute old and has no complaint against it";
            let is_done = |it: &Hearsay| {
                it.has_erased_before(newest) || candidate(it, rosters, now_ms()).is_some()
            };
            hearsay = courier.wait(generation, what, is_done).await?;
        }
        let chosen = candidate(&hearsay, rosters, now_ms());
        let Some((sharing, holders)) = chosen.filter(|_| !hearsay.has_erased_before(newest)) else {
            note(format_args!("{reach}: every old share is erased already"));
            return Ok(None);
        };
        self.accept(&hearsay, sharing, holders).map(|()| Some(sharing))
    }

    fn accept(&self, hearsay: &Hearsay, sharing: EntryId, holders: &KnownRoster) -> Result<()> {
        let (reach, quorum) = (holders.reach, holders.quorum());
        let confirmed = quorum.stations() - hearsay.unconfirmed(sharing, holders).len();
        ensure!(
            confirmed >= quorum.honest_alone(),
            "only {confirmed} stations of {reach} have confirmed their new shares, and it takes {} \
             to sign: erasing the old ones now could lose the key",
            quorum.honest_alone()
        );
        let absent = hearsay.out_of_touch(sharing, holders);
        ensure!(
            absent.iter().all(|name| self.without.contains(name)),
            "{} of {reach} did not confirm a new share, and went out of touch. Erasing the old \
             ones could lose the key, if those and the liars are more than {}. Bring them back, or \
             accept that with --without {}",
            absent.join(", "),
            quorum.max_faulty(),
            absent.join(",")
        );
        Ok(())
    }
}

/// The newest sharing that may be kept, and its roster. Keeping one that a leaver holds, or the
/// oldest, would not do what the operator came for.
fn candidate<'a>(
    hearsay: &Hearsay,
    rosters: &'a Rosters,
    now_ms: u64,
) -> Option<(EntryId, &'a Arc<KnownRoster>)> {
    let present = keys_of(&rosters.newest().stations);
    let keepable = |sharing: &SharingReport| {
        let holders = rosters.get(sharing.generation)?;
        let is_ripe = now_ms.saturating_sub(sharing.made_ms) >= MIN_AGE_MS;
        let is_useful =
            keys_of(&holders.stations) == present && !hearsay.has_erased_before(sharing.id);
        (is_ripe && is_useful && hearsay.is_uncontested(sharing.id))
            .then_some((sharing.id, holders))
    };
    hearsay.sharings().into_iter().rev().find_map(keepable)
}

/// Hands the order in until the erasure is settled.
pub async fn erase_before(courier: &Courier, keep: Signed<Keep>) -> Result<()> {
    let (reach, sharing, order) = (courier.reach, keep.statement.sharing, Order::Keep(keep));
    note(format_args!("{reach}: ordered to erase every sharing before record {}", sharing.slot));
    loop {
        let hearsay = courier.ask(courier.register.newest().generation).await?;
        if hearsay.has_erased_before(sharing) {
            note(format_args!("{reach}: the erasure is settled"));
            return Ok(());
        }
        let what = match courier.hand_in(&order).await {
            Some(refusal) => format!("the erasure, of which a witness says: {refusal}"),
            None => "the erasure".to_owned(),
        };
        courier.pause(&what, &hearsay).await?;
    }
}

#[cfg(test)]
mod tests {
    use basin_protocol::Identity;
    use basin_protocol::roster::{Amendment, Change};
    use basin_reading::{Member, NodeKey, Roster, Schedule, Settings};

    use super::*;
    use crate::authority::hearsay::tests::{of_four, sharing};

    fn station(number: u8) -> Member {
        let (name, key) = (format!("s{number}"), NodeKey([number; 32]));
        Member { name, key, peer: "a:1".into(), http: "a:1".into() }
    }

    /// In roster 1, s6 has taken the place of s1 among five.
    fn rosters() -> Rosters {
        let authority = Identity::from_seed(&[9; 32].into());
        let charter = Roster {
            reach: ReachId(1),
            schedule: Schedule { period_ms: 5000, phase_ms: 0 },
            generation: 0,
            previous: [0; 32],
            from_epoch: 0,
            settings: Settings { delta_ms: 150, tolerance_mm: None, authority: authority.key() },
            stations: (1..=5).map(|number| station(number).into()).collect(),
            witnesses: Vec::new(),
        };
        let swap = Change::SwapStation { outgoing: station(1).key, incoming: station(6) };
        let amendment = Amendment::sign(&charter, 1, swap, &authority).unwrap();
        let mut rosters = Rosters::new(charter, 0);
        rosters.add(&amendment, 0).unwrap();
        rosters
    }

    #[test]
    fn k6_the_newest_sharing_that_is_old_enough_and_uncontested_is_kept() {
        let contested = SharingReport { has_complaint: true, ..sharing(7, 1, 30_000) };
        let all = [
            sharing(1, 0, 0),
            sharing(3, 0, 0),
            sharing(5, 1, 20_000),
            contested,
            sharing(9, 1, 40_000),
        ];
        let (hearsay, rosters) = (of_four(&[&all, &all, &all]), rosters());
        let kept = |now_ms| candidate(&hearsay, &rosters, now_ms).map(|(id, _)| id.slot);
        assert_eq!([79_999, 80_000, 99_999, 100_000].map(kept), [None, Some(5), Some(5), Some(9)]);
    }

    #[test]
    fn k6_each_absent_station_must_be_named_and_too_many_cannot_be() {
        let names = |names: &[&str]| names.iter().map(ToString::to_string).collect::<Vec<_>>();
        let accepts = |unconfirmed: &[&str], out_of_touch: &[&str], without: &[&str]| {
            let (unconfirmed, out_of_touch) = (names(unconfirmed), names(out_of_touch));
            let all = [SharingReport { unconfirmed, out_of_touch, ..sharing(5, 1, 0) }];
            let hearsay = of_four(&[&[sharing(5, 1, 0)], &all, &all]);
            Absent { without: names(without) }
                .accept(&hearsay, all[0].id, rosters().newest())
                .is_ok()
        };
        assert!(accepts(&["s2", "s3"], &[], &[]));
        assert!(!accepts(&["s2", "s3"], &["s2", "s3"], &["s2"]));
        assert!(accepts(&["s2", "s3"], &["s2", "s3"], &["s2", "s3"]));
        assert!(!accepts(&["s2", "s3", "s4"], &["s2"], &["s2", "s3", "s4"]));
    }
}
