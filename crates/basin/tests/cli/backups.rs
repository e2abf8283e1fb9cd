//! The authority's backup. A witness's is in `joining`, which has a basin running.

use std::fs;

use crate::rig::{Rig, SMALL, succeeded};

#[test]
fn a_restored_authority_signs_the_next_list_and_its_backup_hides_the_key() {
    let rig = Rig::init(SMALL);
    let with = |passphrase: &str, arguments: &str| {
        rig.write("passphrase", passphrase);
        rig.basin(arguments).env("BASIN_PASSPHRASE_FILE", "passphrase").output().unwrap()
    };
    let refuses = |passphrase, arguments, clue| {
        let output = with(passphrase, arguments);
        assert!(
            !output.status.success() && String::from_utf8_lossy(&output.stderr).contains(clue),
            "{output:?}"
        );
    };
    rig.ok(
        "order set first --charter b/charters/r01.toml --authority b/authority.key --delta-ms 140",
    );
    refuses("sesame", "backup authority b/nodes/w1/identity.key --dir b -o saved", "of no reach");
    succeeded(with("sesame", "backup authority b/authority.key --dir b -o saved"));
    refuses("sesame", "backup authority b/authority.key --dir b -o saved", "exists");
    let (saved, key) = (fs::read(rig.path("saved")).unwrap(), rig.read("b/authority.key"));
    assert!(!String::from_utf8_lossy(&saved).contains(key.lines().nth(1).unwrap()));

    succeeded(with("sesame", "backup check saved"));
    refuses("barley", "backup restore saved vault", "the passphrase is wrong");
    assert!(!rig.path("vault").exists());
    refuses("sesame", "backup restore saved b", "not empty");
    refuses("sesame", "backup restore saved b/nodes/w1/config.toml", "needs a new directory");
    succeeded(with("sesame", "backup restore saved vault"));
    succeeded(with(
        "sesame",
        "order set next --charter vault/r01.toml --authority vault/authority.key --delta-ms 130",
    ));
    assert!(rig.ok("order show next").contains("list 34,"), "it must outnumber unsent lists");
    succeeded(with(
        "sesame",
        "order set third --charter vault/r01.toml --authority vault/authority.key --delta-ms 130",
    ));
    assert!(rig.ok("order show third").contains("list 35,"));
}

#[test]
fn a_wrong_key_is_not_backed_up_before_the_first_charter_either() {
    let rig = Rig::empty();
    rig.write("authority.pub", &rig.ok("keygen authority.key"));
    rig.ok("enrol desk --authority authority.pub --witnesses localhost:1");
    rig.ok("keygen other.key");
    rig.write("empty/passphrase", "sesame");
    let passes = |arguments| {
        let mut backup = rig.basin(&format!("backup {arguments}"));
        backup.env("BASIN_PASSPHRASE_FILE", "empty/passphrase").output().unwrap().status.success()
    };
    assert!(
        !passes("authority other.key --dir desk -o a")
            && !passes("authority other.key --dir empty -o b")
    );
    assert!(passes("authority authority.key --dir desk -o c") && passes("check c --keys desk"));
    assert!(passes("authority other.key --key-only -o d") && !passes("check d --keys desk"));
}
