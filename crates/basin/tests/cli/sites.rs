//! Sites that join a desk as the runbooks say, on one machine.

use std::fs;
use std::thread::scope;

use basin_cluster::free_ports;
use rustix::process::Signal;
use serde_json::Value;

use crate::rig::{Rig, ask, epoch_of, eventually, is_alive, signal};

/// Each site has a directory of its name. All are killed when this is dropped.
pub struct Sites {
    pub rig: Rig,
    names: Vec<&'static str>,
    base_port: u16,
}

impl Sites {
    pub fn named(names: &[&'static str]) -> Self {
        let base_port = free_ports(names.len() as u64).unwrap();
        Self { rig: Rig::empty(), names: names.into(), base_port }
    }

    pub fn address(&self, name: &str) -> String {
        let index = self.names.iter().position(|it| *it == name).unwrap();
        format!("127.0.0.1:{}", self.base_port + index as u16)
    }

    pub fn joining(&self, desk: &str, name: &str) -> String {
        let role = match name {
            _ if name.starts_with("relay") => "relay",
            _ if name.starts_with('w') => "witness",
            _ => "--sensor sensor.toml station",
        };
        format!(
            "join {desk}/basin.enrolment {role} {name} --dir {name} --address {}",
            self.address(name)
        )
    }

    /// Returns the lines that the sites give the desk.
    pub fn join(&self, names: &[&str]) -> String {
        scope(|scope| {
            let join = |name| scope.spawn(move || self.rig.ok(&self.joining("desk", name)));
            let runs = Vec::from_iter(names.iter().copied().map(join));
            runs.into_iter().map(|it| it.join().unwrap()).collect()
        })
    }

    pub fn await_waiting(&self, names: &[&str]) {
        eventually("the applicants", || {
            let waiting: Vec<Value> =
                serde_json::from_str(&self.rig.ok("waiting desk --json")).unwrap();
            waiting
                .iter()
                .map(|it| it["name"].as_str().unwrap())
                .eq(names.iter().copied())
                .then_some(())
        });
    }

    pub fn pid(&self, name: &str) -> Option<i32> {
        fs::read_to_string(self.rig.path(&format!("{name}/pid"))).ok()?.trim().parse().ok()
    }

    pub fn kill(&self, name: &str) {
        if let Some(pid) = self.pid(name).filter(|it| is_alive(*it)) {
            signal(pid, Signal::KILL);
            eventually("its end", || (!is_alive(pid)).then_some(()));
        }
    }

    pub fn get(&self, name: &str, path: &str) -> Value {
        eventually(&format!("{path} at {name}"), || {
            let (_, body) = ask(&self.address(name), path).filter(|(status, _)| *status == 200)?;
            serde_json::from_str(&body).ok()
        })
    }

    /// The epoch of a reading that is signed from now on.
    pub fn next_reading(&self, name: &str, reach: &str) -> u64 {
        let latest = || epoch_of(&self.get(name, &format!("/v1/reaches/{reach}/latest")));
        let before = latest();
        eventually("a reading", || Some(latest()).filter(|it| *it > before))
    }

    pub fn await_log(&self, name: &str, words: &str) {
        eventually(words, || self.rig.read(&format!("{name}/log")).contains(words).then_some(()));
    }

    pub fn await_warning(&self, name: &str, words: &str) {
        let warnings = || self.get(name, "/v1/reaches/r01/status")["warnings"].to_string();
        eventually(words, || warnings().contains(words).then_some(()));
    }
}

impl Drop for Sites {
    fn drop(&mut self) {
        self.names.iter().for_each(|name| self.kill(name));
    }
}
