//! A read that hangs on one reach's disk holds up no other reach.
#![allow(clippy::unwrap_used)]

use std::fs::{self, File};
use std::io::{BufRead, BufReader, ErrorKind, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::PathBuf;
use std::thread::sleep;
use std::time::{Duration, Instant};

use basin_archive::{Archive, Keyed, Status, now_ms};
use basin_reading::{Epoch, GroupKey, Outcome, ReachId, Schedule, Signature};
use basin_server::{Limits, Server, listen};
use rustix::fs::{CWD, Mode, mkfifoat};

const SCHEDULE: Schedule = Schedule { period_ms: 5000, phase_ms: 0 };
const PATIENCE: Duration = Duration::from_secs(60);
/// Time for a read to reach the disk. If it has not, a test only shows less.
const HEAD_START: Duration = Duration::from_millis(200);

struct Reach {
    archive: Archive,
    /// The first of 200 readings in one file, so it is not among those in memory.
    old: Epoch,
    file: PathBuf,
    _dir: tempfile::TempDir,
}

impl Reach {
    fn sound(number: u16) -> Self {
        let (dir, segment) = (tempfile::tempdir().unwrap(), SCHEDULE.epoch_at(now_ms()) / 3584 - 2);
        let archive = Archive::open(dir.path(), ReachId(number), SCHEDULE).unwrap();
        let (old, mut base_point) = (segment * 3584, [0x66; 32]);
        base_point[0] = 0x58;
        let key = GroupKey::from_bytes(&base_point).unwrap();
        archive.publish_key(Keyed { key, first_epoch: old, proof: "proof".into() });
        let signed = Outcome::Signed { level_mm: 1, signature: Signature::from_bytes(&[1; 64]) };
        archive.record(&Vec::from_iter((old..old + 200).map(|epoch| (epoch, signed)))).unwrap();
        archive.publish_status(Status { caught_up: true, ..Status::default() });
        Self {
            archive,
            old,
            file: dir.path().join(format!("v2-{segment:010}.outcomes")),
            _dir: dir,
        }
    }

    /// Opening a pipe hangs until somebody opens its other end.
    fn hung(number: u16) -> Self {
        let reach = Self::sound(number);
        fs::remove_file(&reach.file).unwrap();
        mkfifoat(CWD, &reach.file, Mode::RWXU).unwrap();
        reach
    }

    fn ask_for_history(&self, server: SocketAddr) -> Vec<(TcpStream, &'static str)> {
        let (reach, old, last) = (self.archive.reach(), self.old, self.old + 99);
        let leaves = [
            (format!("epochs/{old}"), "signed"),
            (format!("epochs?from={old}&to={old}"), "signed"),
            (format!("epochs?from={old}&to={last}"), "signed"),
            (format!("stream?after={old}"), "signed"),
            (format!("holds?from={old}&to={last}"), "false"),
        ];
        let ask = |(leaf, word)| {
            let mut socket = TcpStream::connect(server).unwrap();
            socket.set_read_timeout(Some(PATIENCE)).unwrap();
            write!(socket, "GET /v1/reaches/{reach}/{leaf} HTTP/1.0\r\n\r\n").unwrap();
            (socket, word)
        };
        leaves.map(ask).into()
    }

    fn expect_its_history(&self, server: SocketAddr) {
        for (socket, word) in self.ask_for_history(server) {
            assert!(BufReader::new(socket).lines().any(|line| line.unwrap().contains(word)));
        }
    }
}

impl Drop for Reach {
    fn drop(&mut self) {
        let _other_end = File::options().read(true).write(true).open(&self.file);
        fs::remove_file(&self.file).ok();
    }
}

#[test]
fn clients_get_the_history_of_a_reach_while_that_of_others_hangs() {
    // It is dropped last, since it waits for what hangs.
    let _running;
    let listener = listen("127.0.0.1:0").unwrap();
    let reaches = [Reach::hung(1), Reach::hung(2), Reach::sound(3)];
    let (address, archives) =
        (listener.local_addr().unwrap(), reaches.iter().map(|it| it.archive.clone()));
    _running = Server::new(archives, Limits::node(32)).spawn(listener).unwrap();
    let _crowd = Vec::from_iter((0..20).map(|it| reaches[it % 2].ask_for_history(address)));
    sleep(HEAD_START);
    reaches[2].expect_its_history(address);
}

#[test]
fn streams_go_on_while_the_proof_of_another_reachs_last_epoch_hangs() {
    let _running;
    let (mut hung, sound, missed) =
        (Reach::sound(1), Reach::sound(2), SCHEDULE.epoch_at(now_ms()) - 1);
    hung.archive.record(&[(missed, Outcome::Missed)]).unwrap();
    hung.file.set_file_name(format!("v2-{:010}.missed", missed / 256));
    mkfifoat(CWD, &hung.file, Mode::RWXU).unwrap();
    let listener = listen("127.0.0.1:0").unwrap();
    let (address, archives) =
        (listener.local_addr().unwrap(), [&hung, &sound].map(|it| it.archive.clone()));
    _running = Server::new(archives, Limits::node(32)).spawn(listener).unwrap();
    let (mut follower, after) = (TcpStream::connect(address).unwrap(), missed - 1);
    write!(follower, "GET /v1/reaches/r01/stream?rosters_after=0&after={after} HTTP/1.0\r\n\r\n")
        .unwrap();
    sleep(HEAD_START);
    sound.expect_its_history(address);
}

#[test]
fn a_history_is_read_back_while_another_hangs() {
    let (hung, sound, began) = (Reach::hung(1), Reach::sound(2), Instant::now());
    assert!(!hung.archive.is_read_back(1));
    sleep(HEAD_START);
    while !sound.archive.is_read_back(1) {
        assert!(began.elapsed() < PATIENCE);
        sleep(HEAD_START);
    }
    assert!(!hung.archive.is_read_back(1));
}

#[tokio::test(start_paused = true)]
async fn scrubbing_finds_damage_in_a_reach_while_another_hangs() {
    let (hung, damaged, began) = (Reach::hung(1), Reach::sound(2), Instant::now());
    fs::write(&damaged.file, "rot").unwrap();
    let server = Server::new([&hung, &damaged].map(|it| it.archive.clone()), Limits::LOCAL);
    tokio::spawn(server.serve(listen("127.0.0.1:0").unwrap()));
    while damaged.archive.damage().0 == 0 {
        assert!(began.elapsed() < PATIENCE);
        tokio::time::advance(Duration::from_millis(500)).await;
        sleep(Duration::from_millis(1));
    }
}

#[test]
fn a_station_answers_its_dam_while_a_read_of_its_history_hangs() {
    let _running;
    let (listener, reach, began) = (listen("127.0.0.1:0").unwrap(), Reach::hung(1), Instant::now());
    let address = listener.local_addr().unwrap();
    _running = Server::new([reach.archive.clone()], Limits::node(1)).for_station().spawn(listener);
    let is_answered_within = |patience| {
        let mut dam = TcpStream::connect(address).unwrap();
        dam.set_read_timeout(Some(patience)).unwrap();
        write!(dam, "GET /v1/reaches/r01/latest HTTP/1.0\r\n\r\n").unwrap();
        match BufReader::new(dam).lines().next().unwrap() {
            Err(error) if error.kind() == ErrorKind::WouldBlock => false,
            line => line.unwrap().starts_with("HTTP/"),
        }
    };
    assert!(is_answered_within(PATIENCE), "nothing hangs yet");
    let _clients = reach.ask_for_history(address);
    while began.elapsed() < PATIENCE {
        assert!(is_answered_within(Duration::from_secs(10)), "it is held up");
        sleep(HEAD_START);
    }
}
