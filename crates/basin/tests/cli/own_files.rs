//! No command replaces the operator's files, or loses a part of one.

use std::fs;

use basin_node::CharterFile;
use basin_node::keys::load_identity;

use crate::rig::{Rig, SMALL, succeeded};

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

#[test]
fn a_restored_charter_keeps_its_signature() {
    let (rig, path) = (Rig::init(SMALL), "b/charters/r01.toml");
    let authority = load_identity(&rig.path("b/authority.key")).unwrap();
    CharterFile::read(&rig.path(path))
        .unwrap()
        .signed_by(&authority)
        .write(&rig.path(path))
        .unwrap();
    rig.write("passphrase", "sesame");
    for command in
        ["backup authority b/authority.key --dir b -o saved", "backup restore saved vault"]
    {
        succeeded(rig.basin(command).env("BASIN_PASSPHRASE_FILE", "passphrase").output().unwrap());
    }
    assert!(CharterFile::read(&rig.path("vault/r01.toml")).unwrap().is_signed_by(&authority.key()));
}
