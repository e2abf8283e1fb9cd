//! A basin in a temporary directory, which is stopped when the test ends, however it ends.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use basin_cluster::{Layout, Manifest, Process, Running, free_ports};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

/// Only a test that is going to fail waits this long.
const PATIENCE: Duration = Duration::from_secs(120);
const MOST_PROCESSES: u64 = 24;
pub const SMALL: &str = "--reaches 1 --stations 4 --witnesses 1 --relays 1 --period-ms 2000";

pub struct Rig {
    temp: TempDir,
}

impl Rig {
    pub fn empty() -> Self {
        Self { temp: tempfile::tempdir().unwrap() }
    }

    /// The basin is in the directory `b`.
    pub fn init(options: &str) -> Self {
        let rig = Self::empty();
        rig.init_b(options);
        rig
    }

    /// Likewise, and it is up and has signed a reading.
    pub fn signing(options: &str) -> Self {
        let rig = Self::init(options);
        rig.ok("up b --detach");
        rig.reading_after("r01-s01", 0);
        rig
    }

    pub fn init_b(&self, options: &str) {
        self.ok(&format!("init b {options} --base-port {}", free_ports(MOST_PROCESSES).unwrap()));
    }

    pub fn path(&self, relative: &str) -> PathBuf {
        self.temp.path().canonicalize().unwrap().join(relative)
    }

    pub fn write(&self, relative: &str, text: &str) {
        fs::create_dir_all(self.path(relative).parent().unwrap()).unwrap();
        fs::write(self.path(relative), text).unwrap();
    }

    pub fn read(&self, relative: &str) -> String {
        fs::read_to_string(self.path(relative)).unwrap()
    }

    pub fn basin(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_basin"));
        command.args(arguments.split_whitespace()).current_dir(self.path(""));
        command
    }

    /// The standard output of a command that must succeed.
    pub fn ok(&self, arguments: &str) -> String {
        succeeded(self.basin(arguments).output().unwrap())
    }

    /// The standard output of a command that may fail.
    pub fn said(&self, arguments: &str) -> String {
        String::from_utf8(self.basin(arguments).output().unwrap().stdout).unwrap()
    }

    /// The command must fail, without a panic, and its error must hold each clue.
    pub fn refuses(&self, arguments: &str, clues: &[&str]) {
        let output = self.basin(arguments).output().unwrap();
        let error = String::from_utf8_lossy(&output.stderr);
        assert!(matches!(output.status.code(), Some(1 | 2)), "{arguments}: {output:?}");
        assert!(clues.iter().all(|clue| error.contains(clue)), "{arguments}: {error}");
    }

    pub fn shell(&self, script: &str) -> Output {
        Command::new("sh").args(["-ec", script]).current_dir(self.path("")).output().unwrap()
    }

    fn layout(&self) -> Layout {
        Layout::open(&self.path("b")).unwrap()
    }

    pub fn processes(&self) -> Vec<Process> {
        Manifest::load(&self.layout()).unwrap().processes
    }

    pub fn process(&self, name: &str) -> Process {
        self.processes().into_iter().find(|process| process.name == name).unwrap()
    }

    pub fn pid(&self, name: &str) -> i32 {
        fs::read_to_string(self.layout().pid_file(name)).unwrap().trim().parse().unwrap()
    }

    pub fn is_running(&self, name: &str) -> bool {
        Running::find(&self.layout(), name).is_some()
    }

    pub fn kill(&self, name: &str) {
        let pid = self.pid(name);
        signal(pid, Signal::KILL);
        eventually("its end", || (!is_alive(pid)).then_some(()));
    }

    /// How many rosters follow the charter of r01, as far as the commands have learned.
    pub fn rosters_made(&self) -> usize {
        let rosters = fs::read_to_string(self.path("b/charters/r01.toml.rosters"));
        rosters.map_or(0, |it| it.lines().count())
    }

    /// Provisions and starts the newcomer of a swap, and signs nothing.
    pub fn provision(&self, outgoing: &str, incoming: &str) {
        self.write("newcomer.csv", &format!("out,in\n{outgoing},{incoming}\n"));
        self.ok("plan b newcomer.csv -o newcomer.plan");
    }

    /// The body of a 200 answer.
    pub fn get(&self, name: &str, path: &str) -> Option<String> {
        self.ask(name, path).and_then(|(status, body)| (status == 200).then_some(body))
    }

    pub fn status(&self, name: &str, path: &str) -> u16 {
        eventually("an answer", || self.ask(name, path)).0
    }

    pub fn ask(&self, name: &str, path: &str) -> Option<(u16, String)> {
        ask(&self.process(name).http, path)
    }

    pub fn get_json(&self, name: &str, path: &str) -> Option<Value> {
        self.get(name, path).map(|body| serde_json::from_str(&body).unwrap())
    }

    /// Waits for this server to hold a signed reading of r01 that is newer than `epoch`.
    pub fn reading_after(&self, name: &str, epoch: u64) -> Value {
        eventually(&format!("a reading at {name}"), || {
            let latest = self.get_json(name, "/v1/reaches/r01/latest")?;
            (epoch_of(&latest) > epoch).then_some(latest)
        })
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        for entry in fs::read_dir(self.temp.path()).into_iter().flatten().flatten() {
            let _ = Layout::open(&entry.path()).and_then(|layout| basin_cluster::down(&layout));
        }
        let search = ["-rI", "--include=*log", "panicked at"];
        let found =
            Command::new("grep").args(search).arg(self.temp.path()).output().unwrap().stdout;
        // A test that has failed already gains only the explanation.
        eprint!("{}", String::from_utf8_lossy(&found));
        assert!(found.is_empty() || std::thread::panicking(), "a node has panicked");
    }
}

/// A daemon outside any basin's directory, which is killed when this is dropped.
pub struct Stopped(Child);

impl Stopped {
    pub fn spawn(mut command: Command) -> Self {
        Self(command.stderr(Stdio::null()).spawn().unwrap())
    }
}

impl Drop for Stopped {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// The status and body of a server's answer.
pub fn ask(address: &str, path: &str) -> Option<(u16, String)> {
    let mut stream = TcpStream::connect(address).ok()?;
    stream.set_read_timeout(Some(PATIENCE)).ok()?;
    stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).ok()?;
    let mut answer = String::new();
    stream.read_to_string(&mut answer).ok()?;
    let (head, body) = answer.split_once("\r\n\r\n")?;
    Some((head.split(' ').nth(1)?.parse().ok()?, body.to_owned()))
}

pub fn succeeded(output: Output) -> String {
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

pub fn epoch_of(outcome: &Value) -> u64 {
    outcome["epoch"].as_u64().unwrap()
}

pub fn eventually<T>(what: &str, mut look: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = look() {
            return found;
        }
        assert!(began.elapsed() < PATIENCE, "gave up waiting for {what}");
        sleep(Duration::from_millis(50));
    }
}

pub fn signal(pid: i32, signal: Signal) {
    kill_process(Pid::from_raw(pid).unwrap(), signal).unwrap();
}

/// Whether any thread of the process is left, other than as a zombie.
pub fn is_alive(pid: i32) -> bool {
    let status = fs::read_to_string(format!("/proc/{pid}/status"));
    status.is_ok_and(|status| !(status.contains("State:\tZ") && status.contains("Threads:\t1\n")))
}

/// The processes whose command line mentions this directory, found without any pid file.
pub fn processes_in(dir: &Path) -> usize {
    let command_lines = (fs::read_dir("/proc").unwrap().flatten())
        .filter_map(|entry| fs::read_to_string(entry.path().join("cmdline")).ok());
    command_lines.filter(|line| line.contains(dir.to_str().unwrap())).count()
}

/// Whether these programs are installed. Without them a test skips, except in CI.
pub fn has(programs: &[&str]) -> bool {
    let path = std::env::var_os("PATH").unwrap_or_default();
    let is_installed = |name| std::env::split_paths(&path).any(|dir| dir.join(name).exists());
    let Some(missing) = programs.iter().find(|&name| !is_installed(name)) else { return true };
    assert!(std::env::var_os("CI").is_none(), "{missing} is not installed");
    // Not `eprintln!`, which the test harness hides.
    writeln!(std::io::stderr(), "SKIPPED a test: {missing} is not installed").unwrap();
    false
}
