//! Asking sources for the reports, and the old vouchers, that no stream has brought.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use basin_api::client::ClientError;
use basin_api::wire::{EDITION_HEADER, MAX_REPORT_EPOCHS_PER_ANSWER, RELAYS_HEADER};
use basin_archive::{Finding, RECENT_REPORT_EPOCHS, ReportFiles, SPARE_REPORT_EPOCHS};
use basin_protocol::voucher::seats_a_station;
use basin_reading::{Bracket, Epoch, Roster};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use crate::ReportRetention;
use crate::copies::Progress;
use crate::door::Untaken;
use crate::editions::Editions;
use crate::notices::next_beat;
use crate::reach::{Reach, lock};
use crate::reports::fetch;

const LOOK_EVERY: Duration = Duration::from_millis(200);
const RETRY: Duration = Duration::from_secs(5);
const LIST_EVERY: Duration = Duration::from_secs(600);
/// Sound gauges agree within this.
const WIDE_MM: u32 = 100;

/// The newest reports wait behind no older ones. Those are fetched for one reach at a time, so that they
/// hold up no outcomes either. It never returns.
pub async fn fill_from_a_witness(reach: &Arc<Reach>, witness: &str) {
    let (spare, turns) =
        (RECENT_REPORT_EPOCHS..SPARE_REPORT_EPOCHS, reach.services.report_turns.of(witness));
    tokio::join!(
        fill(reach, witness, 1..spare.start, None),
        fill(reach, witness, spare, Some(&turns)),
        relieve(reach, witness, &turns),
        async {
            first_epoch(reach).await;
            crate::late_reports::follow(reach, witness).await
        }
    );
}

/// A witness keeps still older reports until the relays sign for them. It never returns.
async fn relieve(reach: &Arc<Reach>, witness: &str, turns: &Semaphore) {
    let first_epoch = first_epoch(reach).await;
    loop {
        // Not by the clock: one that is ahead would have it sign for reports that are yet to come.
        let newest = reach.archive.newest(0..=Epoch::MAX).unwrap_or(0);
        let old = *ReportFiles::span_of(newest.saturating_sub(SPARE_REPORT_EPOCHS)).start();
        // A closed reach's last day never grows old. On this receipt its witnesses may leave, so it is
        // given only once the outcomes are here too.
        let end = reach.archive.whole_up_to_the_closing().unwrap_or(old);
        let progress = reach.copies.of(witness);
        let is_due = progress.copied.before_epoch < end || progress.is_in_doubt;
        let copying = copy_old(reach, witness, first_epoch..end, turns);
        match if is_due { copying.await } else { Ok(()) } {
            Ok(()) => next_beat(RETRY).await,
            // Neither a full disk nor a witness that keeps no files is soon mended.
            Err(Untaken::Store(_) | Untaken::Client(ClientError::Refused { status: 404, .. })) => {
                sleep(LIST_EVERY).await
            }
            Err(why) => rest(reach, witness, &why).await,
        }
    }
}

/// Copies and syncs what the witness has of these epochs, as far as this round has not, and notes that.
async fn copy_old(
    reach: &Arc<Reach>,
    witness: &str,
    epochs: Range<Epoch>,
    turns: &Semaphore,
) -> Result<(), Untaken> {
    let answer =
        reach.services.client.get(witness, &reach.path("reports/held")).await?.success()?;
    let header = |name| answer.headers.get(name).and_then(|it| it.to_str().ok());
    let edition = header(EDITION_HEADER).and_then(|it| it.parse().ok());
    reach.keepers.note(witness, header(RELAYS_HEADER).unwrap_or_default());
    let listed: BTreeSet<Epoch> = answer.json()?;
    let Progress { round, copied, .. } = reach.copies.note_edition(witness, edition);
    for file in listed.into_iter().map(ReportFiles::span_of) {
        let first = epochs.start.max(copied.before_epoch).max(*file.start());
        let end = epochs.end.min(file.end().saturating_add(1));
        if first >= end {
            continue;
        }
        let make_durable = || {
            let own = reach.clone();
            reach.disk.aside(move || {
                own.copies.check_the_disk()?;
                own.archive.report_files().inspect(|it| it.distrust_if_inherited(first));
                own.archive.sync_reports()
            })
        };
        // Before too, so that no report counts as held which the disk lacks.
        make_durable().await??;
        let mut next = Some(first);
        while let Some(from) = next {
            let _turn = turns.acquire().await;
            // The receipt is for all that the witness has, so enough reports for a bracket are too few.
            next = fill_first_gaps(reach, witness, from..end, from..end).await?;
        }
        make_durable().await??;
        // A later file that the witness cannot read must not keep this one on its disk.
        reach.copies.advance(witness, round, |it| it.before_epoch = end);
    }
    reach.copies.advance(witness, round, |it| it.before_epoch = it.before_epoch.max(epochs.end));
    Ok(())
}

async fn first_epoch(reach: &Reach) -> Epoch {
    loop {
        match reach.archive.keyed() {
            Some(keyed) => return keyed.first_epoch,
            None => sleep(LOOK_EVERY).await,
        }
    }
}

/// Asks a source once for each epoch that lacks some reports here, when its age in epochs is in this range.
/// It begins again when the source has another edition of its reports. It never returns.
pub async fn fill(reach: &Arc<Reach>, source: &str, ages: Range<u64>, turns: Option<&Semaphore>) {
    let period = Duration::from_millis(reach.archive.schedule().period_ms);
    let (mut next, mut known) = (0, reach.newest_roster());
    // The last run may have ended while the reports of an epoch were coming. Of the time since, the
    // first source to answer may leave some out.
    let (stopped, started) = (reach.archive.newest(0..=Epoch::MAX), reach.archive.open_epoch());
    let mut doubted = stopped.map_or(0..0, |it| it..started.saturating_add(1));
    // By the last epoch of each file that could not be written.
    let mut put_off = BTreeMap::<Epoch, Range<Epoch>>::new();
    // The source has been asked whether it has the files up to this epoch.
    let mut listed_until = 0;
    let edition = async || {
        // A witness's newest epochs are asked for again anyway, once they are older.
        let notice = (ages.end > RECENT_REPORT_EPOCHS).then(|| reach.notice_from(source))?;
        Some(notice.await?.reports_edition)
    };
    let mut editions = Editions::new(edition().await, Instant::now());
    loop {
        reach.parked.wait_for(source).await;
        let open = reach.archive.open_epoch();
        let end = open.saturating_sub(ages.start);
        // Reports that the disk refuses are soon dropped from memory, so they must not close a gap.
        let can_save = lock(&reach.unsaved).is_none();
        let Some(first_epoch) = reach.archive.earliest_epoch().filter(|_| can_save) else {
            sleep(LOOK_EVERY).await;
            continue;
        };
        if known.scope != reach.newest_roster().scope {
            // Until now the reports of these rosters' newcomers were dropped.
            let rosters = reach.known_rosters();
            let news = known.position().lacking(rosters.since(0), |it| it);
            let since = news.first().map_or(open, |it| it.from_epoch);
            doubted = if next < doubted.end { since.min(doubted.start) } else { since }..open + 1;
            (next, known) = (next.min(since), rosters.newest().clone());
        }
        next = next.min(end).max(first_epoch).max(open.saturating_sub(ages.end));
        // A witness has saved all reports of this age, so an outage of hours is not asked for epoch by epoch.
        let last_file = *ReportFiles::span_of(end).start();
        if ages.start >= RECENT_REPORT_EPOCHS && (listed_until..last_file).contains(&next) {
            next = first_in_a_file(reach, source, next..last_file).await;
            listed_until = ReportFiles::span_of(next).end().saturating_add(1);
        }
        let filling = fill_first_gaps(reach, source, next..end, doubted.clone());
        match reach.disk.in_turn(turns, filling).await {
            Ok(Some(after)) => next = after,
            Ok(None) => {
                next = end;
                for epochs in put_off.values_mut() {
                    epochs.start = epochs.start.max(open.saturating_sub(ages.end));
                    fill_until_it_fails(reach, source, epochs, &doubted, turns).await;
                }
                put_off.retain(|_, it| !it.is_empty());
                let passed = open.saturating_sub(ages.end.min(SPARE_REPORT_EPOCHS))..end;
                if let Err(why) = fetch_late_vouchers(reach, source, passed, turns).await {
                    rest(reach, source, &why).await;
                }
                sleep(period.saturating_mul(RECENT_REPORT_EPOCHS as u32 / 4)).await;
                if editions.must_begin_again(edition().await, Instant::now()) {
                    (next, listed_until) = (0, 0);
                }
            }
            // One file must not hold up the later ones.
            Err(Untaken::Store(why)) => {
                let last = *ReportFiles::span_of(next).end();
                let epochs = put_off.entry(last).or_insert_with(|| {
                    tracing::warn!(reach = %reach.archive.reach(), source, %why, "some reports are fetched later");
                    next..next
                });
                let after = end.min(last.saturating_add(1));
                (*epochs, next) = (epochs.start.min(next)..epochs.end.max(after), after);
                sleep(LOOK_EVERY).await;
            }
            Err(why) => rest(reach, source, &why).await,
        }
    }
}

/// The rosters of a rebuild get their vouchers only after a later one has (S6), when their epochs have been passed.
async fn fetch_late_vouchers(
    reach: &Arc<Reach>,
    source: &str,
    epochs: Range<Epoch>,
    turns: Option<&Semaphore>,
) -> Result<(), Untaken> {
    let vouched_from = reach.archive.voucher().map_or(0, |it| it.voucher.from_epoch);
    let rosters = reach.known_rosters();
    for pair in rosters.since(rosters.at(epochs.start).generation).windows(2) {
        let (roster, next) = (pair[0].clone(), pair[1].from_epoch);
        let own = roster.from_epoch.max(epochs.start)..next.min(epochs.end);
        if own.is_empty() || vouched_from < next || !seats_a_station(&roster) {
            continue;
        }
        let archive = reach.archive.clone();
        let held = reach.disk.aside(move || archive.voucher_at(roster.from_epoch)).await?;
        if held.is_none_or(|it| it.voucher.roster != pair[0].scope.0) {
            reach.disk.in_turn(turns, fill_first_gaps(reach, source, own, 0..0)).await?;
        }
    }
    Ok(())
}

/// The first of these epochs that the source may have a file for, or else their end.
async fn first_in_a_file(reach: &Reach, source: &str, epochs: Range<Epoch>) -> Epoch {
    let path = reach.path("reports/held");
    let Ok(listed) = reach.services.client.get_json::<Vec<Epoch>>(source, &path).await else {
        return epochs.start;
    };
    let files = listed.into_iter().map(ReportFiles::span_of).filter(|it| *it.end() >= epochs.start);
    files.map(|it| epochs.start.max(*it.start())).fold(epochs.end, Epoch::min)
}

/// Leaves the epochs that are still to do.
async fn fill_until_it_fails(
    reach: &Arc<Reach>,
    source: &str,
    epochs: &mut Range<Epoch>,
    doubted: &Range<Epoch>,
    turns: Option<&Semaphore>,
) {
    while epochs.start < epochs.end {
        let filling = fill_first_gaps(reach, source, epochs.clone(), doubted.clone());
        let Ok(after) = reach.disk.in_turn(turns, filling).await else { return };
        epochs.start = after.unwrap_or(epochs.end);
    }
}

/// Takes over a peer's findings of floods, and copies its reports that are too old for [`fill`], unless the
/// rule would delete them here. It never returns.
pub async fn copy_floods(reach: Arc<Reach>, peer: String, rule: ReportRetention) {
    let (mut done, mut known) = (BTreeSet::new(), None);
    loop {
        let edition = reach.notice_from(&peer).await.map(|it| it.reports_edition);
        if std::mem::replace(&mut known, edition) != edition {
            done.clear();
        }
        match copy_listed(&reach, &peer, &rule, &mut done).await {
            Ok(()) => sleep(LIST_EVERY).await,
            Err(why) => rest(&reach, &peer, &why).await,
        }
    }
}

async fn copy_listed(
    reach: &Arc<Reach>,
    peer: &str,
    rule: &ReportRetention,
    done: &mut BTreeSet<(Epoch, bool)>,
) -> Result<(), Untaken> {
    let (client, first_epoch) = (&reach.services.client, first_epoch(reach).await);
    let listed: Vec<Epoch> = client.get_json(peer, &reach.path("reports/held")).await?;
    let floods: BTreeSet<Epoch> =
        client.get_json(peer, &reach.path("reports/held?floods=yes")).await?;
    let old = rule.epochs_of_floods_alone(reach.archive.open_epoch());
    let is_kept = |span: &RangeInclusive<Epoch>| *span.end() >= old.start.max(first_epoch);
    // Of every age, and before any copying: the peer may be gone by the time that a file is old. It may have
    // judged by stages that have since been raised, or by late reports that the witnesses have deleted.
    let spans = floods.iter().copied().map(ReportFiles::span_of).filter(is_kept);
    let open = reach.archive.open_epoch();
    let firsts = Vec::from_iter(spans.map(|it| *it.start()).filter(|it| *it <= open));
    let archive = reach.archive.clone();
    let note = move || {
        let Some(files) = archive.report_files() else { return Ok(()) };
        firsts.into_iter().try_for_each(|first| files.note(Finding::Flood, first))
    };
    reach.disk.aside(note).await??;
    for span in listed.into_iter().map(ReportFiles::span_of).filter(is_kept) {
        let (first, end, rule) = (*span.start(), span.end().saturating_add(1), rule.clone());
        // A file that was passed over as calm may yet be found to hold a flood.
        let judged = (first, floods.contains(&first));
        if old.end <= first || done.contains(&judged) {
            continue;
        }
        let is_calm = reach.disk.aside(move || rule.is_proved_calm(&span)).await??;
        let mut next = (!is_calm).then_some(first);
        while let Some(from) = next {
            next = fill_first_gaps(reach, peer, from..end, 0..0).await?;
        }
        done.insert(judged);
    }
    Ok(())
}

async fn rest(reach: &Reach, source: &str, why: &Untaken) {
    tracing::debug!(reach = %reach.archive.reach(), source, %why, "got no reports");
    why.rest(reach, source, RETRY).await;
}

/// Asks one question, if these epochs have a gap. Returns the epoch after those that it asked for.
async fn fill_first_gaps(
    reach: &Arc<Reach>,
    source: &str,
    epochs: Range<Epoch>,
    doubted: Range<Epoch>,
) -> Result<Option<Epoch>, Untaken> {
    let reader = reach.clone();
    let gaps = reach.disk.aside(move || first_gaps(&reader, epochs, &doubted)).await?;
    let Some(gaps) = gaps else { return Ok(None) };
    fetch(reach, source, gaps.clone()).await.map(|()| Some(gaps.end() + 1))
}

/// From the first of these epochs that is a gap, to the last such that fits the same answer. A gap has
/// too few reports, or no voucher of its own roster. An epoch in doubt needs the report of every seat.
/// So does one whose bracket is wide, since a lying witness may have left out the reports that narrow it.
fn first_gaps(
    reach: &Reach,
    epochs: Range<Epoch>,
    doubted: &Range<Epoch>,
) -> Option<RangeInclusive<Epoch>> {
    let (archive, files) = (&reach.archive, reach.archive.report_files()?);
    let is_thin = |held: usize, roster: &Roster, epoch| {
        let is_wide = |it: Bracket| it.high_mm().abs_diff(it.low_mm()) > WIDE_MM;
        held < roster.quorum().honest_alone()
            || held < roster.stations.len() && archive.bracket(epoch).is_some_and(is_wide)
    };
    let is_gap = |epoch: Epoch, is_whole: bool| {
        let (roster, held) = (reach.roster_at(epoch), || archive.reports(epoch).len());
        archive.voucher_at(epoch).is_none_or(|it| it.voucher.roster != roster.scope.0)
            || (doubted.contains(&epoch) || reach.door.was_filled(epoch))
                && held() < roster.stations.len()
            || !is_whole && is_thin(held(), &roster, epoch)
    };
    let mut from = epochs.start;
    while from < epochs.end {
        let (file, is_whole) =
            (ReportFiles::span_of(from), files.is(Finding::Whole, from).is_ok_and(|it| it));
        let looked_at = from..=(epochs.end - 1).min(*file.end());
        if let Some(first) = looked_at.clone().find(|it| is_gap(*it, is_whole)) {
            let mut fitting = first..epochs.end.min(first + MAX_REPORT_EPOCHS_PER_ANSWER);
            return Some(first..=fitting.rfind(|it| is_gap(*it, false)).unwrap_or(first));
        }
        if looked_at == file {
            // Without the note, the next start reads the file again.
            files.note(Finding::Whole, from).ok();
        }
        from = looked_at.end() + 1;
    }
    None
}
