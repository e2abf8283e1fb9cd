//! `basin demo` shows readings, and leaves nothing behind.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::process::Child;

use rustix::process::{Pid, Signal, kill_process_group};

use crate::rig::{Rig, eventually, processes_in};

struct Demo {
    child: Child,
    rig: Rig,
}

impl Demo {
    fn start(options: &str) -> Self {
        let rig = Rig::empty();
        fs::create_dir(rig.path("tmp")).unwrap();
        let mut demo =
            rig.basin(&format!("demo --reaches 1 --stations 5 --period-ms 2000 {options}"));
        demo.env("TMPDIR", rig.path("tmp")).stdout(File::create(rig.path("shown")).unwrap());
        Self { child: demo.process_group(0).spawn().unwrap(), rig }
    }

    fn line_with(&self, words: &str) -> String {
        let find = || self.rig.read("shown").lines().find(|l| l.contains(words)).map(String::from);
        eventually(words, find)
    }

    /// As a terminal sends Ctrl-C: to the whole group.
    fn signal(&self, signal: Signal) {
        kill_process_group(Pid::from_child(&self.child), signal).unwrap();
    }

    fn left_nothing(&self) -> bool {
        let temp = self.rig.path("tmp");
        processes_in(&temp) == 0 && fs::read_dir(&temp).unwrap().next().is_none()
    }
}

impl Drop for Demo {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

#[test]
fn it_shows_the_key_being_made_then_readings_and_ctrl_c_leaves_nothing() {
    let mut demo = Demo::start("");
    demo.line_with("1 of 1 keys made");
    demo.line_with("signed, verified");
    assert!(!demo.left_nothing());
    demo.signal(Signal::INT);
    assert!(demo.child.wait().unwrap().success());
    assert!(demo.left_nothing());
}

#[test]
fn kill_9_leaves_nothing_either() {
    let demo = Demo::start("");
    eventually("a station", || (processes_in(&demo.rig.path("tmp")) > 1).then_some(()));
    demo.signal(Signal::KILL);
    eventually("the clearing up", || demo.left_nothing().then_some(()));
}

#[test]
fn liars_do_not_move_the_reading() {
    let mut demo = Demo::start("--liars");
    let line = demo.line_with("signed, verified");
    let words: Vec<_> = line.split_whitespace().collect();
    let levels = words.windows(2).filter(|pair| pair[1].trim_end_matches([',', ';', ')']) == "m");
    let levels: Vec<f64> = levels.map(|pair| pair[0].parse().unwrap()).collect();
    let [signed, lowest, highest, lie] = levels[..] else { panic!("{line}") };
    assert!(lowest <= signed && signed <= highest && highest + 2.0 < lie, "{line}");
    demo.signal(Signal::TERM);
    assert!(demo.child.wait().unwrap().success());
}
