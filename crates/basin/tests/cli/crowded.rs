//! A witness of over 256 reaches, whose newest outcomes are only in its memory and its shared log (D6).

use std::collections::BTreeMap;

use basin_archive::snapshot::outcomes_on_disk;
use basin_cluster::free_ports;
use basin_reading::{Epoch, ReachId};
use serde_json::Value;

use crate::rig::{Rig, Stopped, ask, epoch_of, eventually};

const REACHES: u16 = 257;
const STATIONS: u16 = 3;
/// Only their stations run. Their turns to write are 32 epochs apart, so one always has something unwritten.
const SIGNING: [ReachId; 2] = [ReachId(REACHES - 32), ReachId(REACHES)];

type Readings = BTreeMap<(ReachId, Epoch), Value>;

struct Crowded {
    rig: Rig,
    witness_http: String,
}

impl Crowded {
    fn init() -> Self {
        // Ports are dealt to the stations in order, and then to the witness. Only the last ones are bound.
        let unbound = (SIGNING[0].0 - 1) * STATIONS;
        let base_port = free_ports(u64::from(REACHES * STATIONS + 1 - unbound)).unwrap() - unbound;
        let rig = Rig::empty();
        rig.ok(&format!(
            "init b --reaches {REACHES} --group-size {REACHES} --stations {STATIONS} --witnesses 1 \
             --relays 0 --period-ms 2000 --duration-s 10 --base-port {base_port}"
        ));
        Self { rig, witness_http: format!("127.0.0.1:{}", base_port + REACHES * STATIONS) }
    }

    fn start(&self, role: &str, name: &str) -> Stopped {
        Stopped::spawn(self.rig.basin(&format!("{role} b/nodes/{name}/config.toml")))
    }

    fn start_stations(&self) -> Vec<Stopped> {
        let names =
            SIGNING.iter().flat_map(|it| (1..=STATIONS).map(move |n| format!("{it}-s0{n}")));
        names.map(|name| self.start("station", &name)).collect()
    }

    fn get(&self, reach: ReachId, path: &str) -> Option<Value> {
        let (status, body) = ask(&self.witness_http, &format!("/v1/reaches/{reach}/{path}"))?;
        (status == 200).then(|| serde_json::from_str(&body).unwrap())
    }

    /// Adds the next reading that the witness serves of each reach.
    fn await_more(&self, served: &mut Readings) {
        for reach in SIGNING {
            let is_new = |it: &Value| !served.contains_key(&(reach, epoch_of(it)));
            let latest = eventually("a reading", || self.get(reach, "latest").filter(is_new));
            served.insert((reach, epoch_of(&latest)), latest);
        }
    }

    fn is_in_the_archive(&self, (reach, epoch): (ReachId, Epoch)) -> bool {
        let archive = self.rig.path(&format!("b/nodes/w1/data/{reach}/archive"));
        assert!(archive.is_dir());
        outcomes_on_disk(&archive, reach).unwrap().flat_map(Result::unwrap).any(|it| it.0 == epoch)
    }
}

#[test]
fn d6_a_crowded_witness_that_is_killed_serves_every_reading_again_and_signs_on() {
    let (basin, mut served) = (Crowded::init(), Readings::new());
    let mut witness = basin.start("witness", "w1");
    for _kill in 0..2 {
        let stations = basin.start_stations();
        (0..2).for_each(|_| basin.await_more(&mut served));
        // The stations stay dead for now, or they could give the readings back.
        drop((witness, stations));
        assert!(!served.keys().all(|it| basin.is_in_the_archive(*it)), "it was not crowded");

        witness = basin.start("witness", "w1");
        for ((reach, epoch), before) in &served {
            let after = eventually("an outcome", || basin.get(*reach, &format!("epochs/{epoch}")));
            assert!(before["signature"].is_string());
            assert_eq!(
                [&after["level_mm"], &after["signature"]],
                [&before["level_mm"], &before["signature"]],
                "{reach} has lost epoch {epoch}: {after}"
            );
        }
    }
}
