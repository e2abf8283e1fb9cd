//! No command replaces a file that the operator has made.

use std::fs;

use crate::rig::{Rig, SMALL};

#[test]
fn init_refuses_to_replace_a_trace_a_charter_or_the_flood_stages() {
    let rig = Rig::init(SMALL);
    for file in ["traces/r01-s02.csv", "charters/r01.toml", "residents.toml"] {
        let path = format!("new/{file}");
        fs::create_dir_all(rig.path(&path).parent().unwrap()).unwrap();
        rig.write(&path, "mine");
        rig.refuses("init new --reaches 1 --stations 3", &[file, "would be replaced"]);
        assert_eq!(rig.read(&path), "mine");
        fs::remove_file(rig.path(&path)).unwrap();
    }
}
