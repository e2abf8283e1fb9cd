use std::fs;
use std::path::Path;

use basin_protocol::machine::Label;
use basin_reading::{
    Epoch, NodeKey, Outcome, Page, ReachId, Roster, Schedule, Settings, Signature, SignedPage,
};
use rand_chacha::ChaCha8Rng;
use rand_core::{RngCore, SeedableRng};
use rustix::fs::{CWD, Mode, mkfifoat};

use super::*;
use crate::mail::Bell;
use crate::store::{Saved, Store};

fn open(dir: &Path) -> (Disk, Saved) {
    let schedule = Schedule { period_ms: 5000, phase_ms: 0 };
    let archive = Archive::open(&dir.join("archive"), ReachId(1), schedule).unwrap();
    let (store, mut saved) = Store::open(&dir.join("state")).unwrap();
    (Disk::open((store, &mut saved), archive, dir.join("pin.pem")).unwrap(), saved)
}

fn commits(dir: &Path) -> Commits<&'static str> {
    Commits::new(open(dir).0, Bell::new().unwrap().ringer())
}

fn put(label: &str) -> Write {
    Write::Put(Label(label.into()), vec![1].into())
}

fn signed(level_mm: i32) -> Outcome {
    Outcome::Signed { level_mm, signature: Signature::from_bytes(&[1; 64]) }
}

fn reading(epoch: Epoch) -> Write {
    Write::Outcomes(vec![(epoch, signed(7))])
}

#[test]
fn d1_a_stalled_disk_holds_only_what_needs_it_and_clients_see_only_what_is_durable() {
    let dir = tempfile::tempdir().unwrap();
    // The commit reads this file first, and so stalls until the test opens its other end.
    let pipe = dir.path().join("pin.rosters");
    mkfifoat(CWD, &pipe, Mode::RWXU).unwrap();
    let mut commits = commits(dir.path());
    for write in [Write::Rosters(Vec::new(), Vec::new()), put("lock-a"), reading(5)] {
        commits.write(write, Some(Duration::MAX / 4));
    }
    assert_eq!(commits.hold("bid", || Needs::Nothing), Some("bid"));
    commits.begin_if_due().unwrap();
    assert!(commits.idle_disk().is_some(), "it commits though nothing waits");
    assert_eq!(commits.hold("precommit", || Needs::All), None);
    commits.begin_if_due().unwrap();

    commits.write(put("permit-5"), Some(Duration::MAX / 4));
    let outputs = [
        ("echo", Needs::Nothing),
        ("report", Needs::Only("reported-")),
        ("call", Needs::Only("lock-")),
        ("share", Needs::All),
    ];
    let sent = outputs.map(|(output, needs)| commits.hold(output, || needs));
    assert_eq!(sent, [Some("echo"), Some("report"), None, None]);
    assert_eq!(commits.hold_in_turn("status"), None);
    assert!(commits.take_committed().unwrap().is_empty());
    assert_eq!((commits.ledger().outcome(5), commits.archive.outcome(5)), (Some(signed(7)), None));

    fs::write(pipe, "").unwrap();
    assert_eq!(commits.wait().unwrap(), ["precommit", "call"]);
    assert_eq!(commits.archive.outcome(5), Some(signed(7)));
    assert_eq!(commits.close().unwrap(), ["share", "status"]);
    assert_eq!(open(dir.path()).1.len(), 2);
}

/// The readings and the labels that a start finds if nothing of the archive had reached the disk.
fn after_a_power_cut(batches: &[&[Write]]) -> (Vec<Epoch>, Vec<String>) {
    let dir = tempfile::tempdir().unwrap();
    let mut disk = open(dir.path()).0;
    batches.iter().for_each(|batch| disk.commit(batch).unwrap());
    assert_eq!(disk.archive.outcome(5), Some(signed(7)));
    fs::remove_dir_all(dir.path().join("archive")).unwrap();
    let (disk, saved) = open(dir.path());
    let held = (0..10).filter(|epoch| disk.archive.outcome(*epoch) == Some(signed(7)));
    (held.collect(), saved.into_keys().map(|it| it.0).collect())
}

#[test]
fn d3_a_power_cut_leaves_every_reading_that_was_served() {
    let (permit, next) = ([put("permit-5")], [put("permit-6")]);
    let signing = [reading(5), Write::Erase(Label("permit-5".into()))];
    let batches: [&[Write]; 3] = [&permit, &signing, &next];
    assert_eq!(after_a_power_cut(&batches[..2]), (vec![5], vec![]));
    assert_eq!(after_a_power_cut(&batches), (vec![5], vec!["permit-6".into()]));
}

#[test]
fn d3_a_crowded_server_serves_outcomes_and_proofs_from_memory_and_a_kill_loses_none() {
    let dir = tempfile::tempdir().unwrap();
    let on_disk = || {
        let archive = dir.path().join("archive");
        let batches = basin_archive::snapshot::outcomes_on_disk(&archive, ReachId(1)).unwrap();
        batches.map(|it| it.unwrap().len()).sum::<usize>()
    };
    let is_served = |archive: &Archive| {
        archive.outcomes(5..=7) == [Some(signed(7)), Some(Outcome::Missed), Some(signed(7))]
            && archive.missed_proofs(6..=6) == ["proof"]
    };
    let mut disk = open(dir.path()).0;
    disk.archive.share_the_disk_among(1000);
    let (proof, miss) = (vec![(6..=6, "proof".into())], vec![(6, Outcome::Missed)]);
    disk.commit(&[reading(5), Write::Missed(proof), Write::Outcomes(miss)]).unwrap();
    (7..60).for_each(|epoch| disk.commit(&[reading(epoch)]).unwrap());
    assert!(is_served(&disk.archive) && on_disk() == 0 && disk.archive.damaged_records() == 0);

    let (mut disk, saved) = open(dir.path());
    assert!(is_served(&disk.archive) && saved.is_empty());
    disk.archive.share_the_disk_among(1000);
    (60..70).for_each(|epoch| disk.commit(&[reading(epoch)]).unwrap());
    // Reach 1 has its turn in epoch 65.
    assert_eq!(on_disk(), 61);
    fs::remove_dir_all(dir.path().join("state")).unwrap();
    assert!(is_served(&open(dir.path()).0.archive));
}

#[test]
fn a_stalled_disk_holds_up_no_thread_however_much_waits_for_it() {
    let dir = tempfile::tempdir().unwrap();
    let pipe = dir.path().join("pin.rosters");
    mkfifoat(CWD, &pipe, Mode::RWXU).unwrap();
    let (mut commits, (done, ended)) = (commits(dir.path()), mpsc::channel());
    commits.write(Write::Rosters(Vec::new(), Vec::new()), Some(Duration::ZERO));
    commits.begin_if_due().unwrap();
    (0..MAX_BATCH_ENTRIES).for_each(|_| commits.write(put("lock-a"), None));
    std::thread::spawn(move || {
        done.send((commits.take_committed().unwrap(), commits.is_backed_up()))
    });
    assert_eq!(ended.recv_timeout(Duration::from_secs(30)), Ok((vec![], true)));
    fs::write(pipe, "").unwrap();
}

fn random_write(dice: &mut ChaCha8Rng) -> Write {
    let mut below = |end: u64| dice.next_u64() % end;
    let first = 60 + below(24);
    match below(8) {
        0 => {
            let first_epoch = Page::EPOCHS * below(2);
            let page = Page {
                reach: ReachId(1),
                first_epoch,
                last_epoch: first_epoch + 71,
                previous: [1; 32],
                missed: (first_epoch..first_epoch + 72).step_by(2).collect(),
                undecided: Vec::new(),
                readings: [2; 32],
                scorecard: Default::default(),
            };
            Write::Page(Box::new(SignedPage { page, signature: Signature::from_bytes(&[3; 64]) }))
        }
        1 => Write::Missed(vec![(first..=first, first.to_string().into())]),
        2..5 => {
            Write::Outcomes((first..first + below(6)).map(|it| (it, Outcome::Missed)).collect())
        }
        _ => Write::Outcomes(vec![(first, signed(below(2) as i32))]),
    }
}

fn answers(ledger: &dyn Ledger) -> Vec<String> {
    let spans = (58..92).flat_map(|first| [0, 1, 3, 9].map(|length| first..=first + length - 1));
    let answer = |span: std::ops::RangeInclusive<Epoch>| {
        let (first, span) = (*span.start(), || span.clone());
        // A proof that the archive holds may still be given while its page is on the way.
        let proofs =
            ledger.page(first).is_none().then(|| ledger.missed_proofs(first..=first).pop());
        let newest =
            [ledger.newest(span()), ledger.newest_gap(span()), ledger.newest_unpaged(span())];
        let held =
            (ledger.outcome(first), ledger.page(first).is_some(), ledger.is_all_missed(span()));
        format!("{:?}", (span(), newest, held, proofs))
    };
    spans.map(answer).collect()
}

#[test]
fn the_ledger_answers_before_a_commit_as_the_archive_does_after_it() {
    for seed in 0..20 {
        let (dir, mut dice) = (tempfile::tempdir().unwrap(), ChaCha8Rng::seed_from_u64(seed));
        let mut commits = commits(dir.path());
        for _ in 0..4 {
            (0..5).for_each(|_| commits.write(random_write(&mut dice), Some(Duration::ZERO)));
            let before = answers(&commits.ledger());
            commits.begin_if_due().and_then(|()| commits.wait()).unwrap();
            for (before, after) in before.iter().zip(answers(&commits.ledger())) {
                assert_eq!(*before, after, "seed {seed}");
            }
        }
    }
}

#[test]
fn a_disk_is_slow_from_its_first_commit_and_one_stall_among_quick_ones_is_no_fault() {
    let dir = tempfile::tempdir().unwrap();
    let (mut commits, hour) = (commits(dir.path()), Duration::from_secs(3600));
    assert!(!commits.often_take_over(Duration::ZERO));
    for _ in 0..6 {
        commits.write(put("lock-a"), Some(Duration::ZERO));
        commits.begin_if_due().and_then(|()| commits.wait()).unwrap();
        assert!(commits.often_take_over(Duration::ZERO) && !commits.often_take_over(hour));
    }
    let verdicts = [0, 1, 2].map(|at| {
        commits.durations[at] = Some(2 * hour);
        commits.often_take_over(hour)
    });
    assert_eq!(verdicts, [false, false, true]);
}

#[test]
fn hung_work_holds_up_no_other_and_leaves_only_the_lasting_threads_behind() {
    let ringer = Ringer::new(|| ());
    let (releases, waits): (Vec<_>, Vec<_>) = (0..1100).map(|_| mpsc::channel::<()>()).unzip();
    let hang = |wait: Receiver<()>| move || (wait.recv(), rustix::thread::gettid()).1;
    let hung = Vec::from_iter(waits.into_iter().map(|it| on_a_disk_thread(&ringer, hang(it))));
    let sound = on_a_disk_thread(&ringer, || ()).unwrap();
    sound.recv_timeout(Duration::from_secs(20)).unwrap();

    drop(releases);
    let threads = Vec::from_iter(hung.into_iter().map(|it| it.unwrap().recv().unwrap()));
    let lasts = |it: &&rustix::thread::Pid| Path::new(&format!("/proc/self/task/{it}")).exists();
    let patience = Instant::now() + Duration::from_secs(20);
    while threads.iter().filter(lasts).count() > LASTING_THREADS {
        assert!(Instant::now() < patience, "the threads stay");
        thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn o11_a_reading_that_shares_a_commit_with_its_roster_is_never_served_without_its_datum() {
    let dir = tempfile::tempdir().unwrap();
    let mut roster = Roster {
        reach: ReachId(1),
        schedule: Schedule { period_ms: 5000, phase_ms: 0 },
        generation: 0,
        previous: [0; 32],
        from_epoch: 0,
        settings: Settings { delta_ms: 150, tolerance_mm: None, authority: NodeKey([9; 32]) },
        stations: Vec::new(),
        witnesses: Vec::new(),
        annex: Default::default(),
    };
    roster.annex.datum = "ODN".to_owned().try_into().ok();
    let mut disk = open(dir.path()).0;
    disk.commit(&[Write::Rosters(Vec::new(), vec![(roster.into(), None)]), reading(5)]).unwrap();
    assert_eq!(disk.archive.latest().unwrap().datum.unwrap().as_str(), "ODN");
}
