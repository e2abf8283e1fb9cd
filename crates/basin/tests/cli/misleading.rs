//! Genuine readings, given in a way that misleads.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::process::Stdio;
use std::thread;

use serde_json::{Value, json};

use crate::rig::{Rig, SMALL, epoch_of, eventually};

fn signing() -> (Rig, Value) {
    let rig = Rig::init(SMALL);
    rig.ok("up b --detach");
    let reading = rig.reading_after("w1", 0);
    (rig, reading)
}

/// Go's parser, for one, takes `LEVEL_MM` and `ſtatus` for the fields that they resemble.
#[test]
fn verify_and_audit_refuse_what_another_reader_would_take_otherwise() {
    let (rig, reading) = signing();
    rig.write("r01.pem", &rig.get("w1", "/v1/reaches/r01/key.pem").unwrap());
    let genuine = reading.to_string();
    let with = |line: &str, field| line.replace('}', &format!(",{field}}}"));
    let missed = r#"{"reach":"r01","epoch":1,"time_ms":2000,"status":"missed"}"#;
    rig.write("sound", &format!("{}\n{missed}", with(&genuine, r#""new_field2":1"#)));
    rig.ok("verify --key r01.pem sound");
    for (line, clue) in [
        (with(&genuine, r#""LEVEL_MM":9000"#), "lower-case"),
        (with(&genuine, r#""ſtatus":"missed""#), "lower-case"),
        (genuine.replace(r#""signed""#, "0"), "not a word"),
        (with(missed, r#""level_mm":9000"#), "has a level"),
        (r#"{"page":{"stations":[{"Verdict":"sound"}]}}"#.into(), "lower-case"),
    ] {
        rig.write("lines", &format!("{genuine}\n{line}"));
        rig.write("array", &format!("[{genuine},{line}]"));
        for command in ["verify lines", "verify array", "audit lines"] {
            rig.refuses(&format!("{command} --key r01.pem"), &[clue]);
        }
    }
    for hidden in [
        json!({"reading": reading, "reports": [{"level_mm": 9000}]}),
        json!({"reading": reading, "voucher": {"signature": "x"}}),
    ] {
        rig.write("lines", &hidden.to_string());
        rig.refuses("verify lines --key r01.pem", &["cannot be checked"]);
    }
    let path = format!(
        "/v1/reaches/r01/epochs/{}/reports",
        epoch_of(&rig.reading_after("relay1", epoch_of(&reading)))
    );
    let mut moved: Value = serde_json::from_str(&rig.get("relay1", &path).unwrap()).unwrap();
    moved = json!({"reach": "r01", "epoch": moved["epoch"], "time_ms": 1, "status": "missed", "reports": moved["reports"]});
    let voucher = eventually("a voucher", || rig.get("relay1", "/v1/reaches/r01/voucher"));
    rig.write("lines", &format!("{voucher}\n{moved}"));
    let output = rig.basin("verify lines --key r01.pem").output().unwrap();
    assert!(
        String::from_utf8_lossy(&output.stdout).contains("FALSE: this epoch's time"),
        "{output:?}"
    );
}

#[test]
fn audit_reads_a_file_as_windows_saves_it() {
    let (rig, reading) = signing();
    rig.write("r01.pem", &rig.get("w1", "/v1/reaches/r01/key.pem").unwrap());
    rig.write("plain", &format!("{reading}\n"));
    let marked = format!("\u{feff}{reading}\r\n");
    rig.write("marked", &marked);
    let wide = Vec::from_iter(marked.encode_utf16().flat_map(u16::to_le_bytes));
    std::fs::write(rig.path("wide"), wide).unwrap();
    let audit = |file| rig.ok(&format!("audit --part --key r01.pem {file}"));
    assert_eq!(["marked", "wide"].map(audit), ["plain"; 2].map(audit));
}

#[test]
fn watch_leaves_a_relay_that_feeds_it_old_readings() {
    let (rig, old) = signing();
    let newest = epoch_of(&rig.reading_after("w1", epoch_of(&old) + 4));
    rig.kill("relay1");
    let liar = TcpListener::bind(rig.process("relay1").http).unwrap();
    let feed = thread::spawn(move || {
        let (mut client, _) = liar.accept().unwrap();
        write!(client, "HTTP/1.1 200 OK\r\n\r\nid: {}\ndata: {old}\n\n", epoch_of(&old)).unwrap();
        client
    });
    let shown: Value = serde_json::from_str(&rig.ok("watch b --count 1 --json")).unwrap();
    assert!(epoch_of(&shown) >= newest, "an old reading is shown as news");
    feed.join().unwrap();
}

/// It bears itself out, to whoever asks it about that epoch.
#[test]
fn and_one_that_writes_off_the_future() {
    let (rig, reading) = signing();
    rig.kill("relay1");
    let liar = TcpListener::bind(rig.process("relay1").http).unwrap();
    let epoch = epoch_of(&reading) + 1000;
    let time_ms = reading["time_ms"].as_u64().unwrap() + 1000 * 2000;
    let lie = json!({"reach": "r01", "epoch": epoch, "time_ms": time_ms, "status": "missed"});
    thread::spawn(move || {
        for mut client in liar.incoming().flatten() {
            let mut lines = BufReader::new(&client).lines().map_while(Result::ok);
            let is_stream = lines.next().is_some_and(|it| it.contains("/stream"));
            lines.find(String::is_empty);
            let field = if is_stream { "data: " } else { "" };
            write!(client, "HTTP/1.1 200 OK\r\n\r\n{field}{lie}\n\n").ok();
        }
    });
    let output = rig.basin("watch b --count 1 --json").output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("has not begun"), "{output:?}");
    assert!(epoch_of(&serde_json::from_slice(&output.stdout).unwrap()) < epoch);
}

/// Each event comes just before `watch` would give up waiting for it.
#[test]
fn and_one_that_falls_ever_further_behind() {
    let (rig, _) = signing();
    rig.kill("relay1");
    let liar = TcpListener::bind(rig.process("relay1").http).unwrap();
    let mut watch = rig.basin("watch b --count 4");
    let watch = watch.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let (mut client, _) = liar.accept().unwrap();
    client.write_all(b"HTTP/1.1 200 OK\r\n\r\n").unwrap();
    let first = epoch_of(&rig.reading_after("w1", 0));
    for step in 0..4 {
        rig.reading_after("w1", first + 3 * step - 1);
        let reading = rig.get("w1", &format!("/v1/reaches/r01/epochs/{}", first + step)).unwrap();
        write!(client, "id: {}\ndata: {reading}\n\n", first + step).ok();
    }
    let warned = String::from_utf8(watch.wait_with_output().unwrap().stderr).unwrap();
    assert!(warned.contains("leaving relay1"), "{warned}");
}

#[test]
fn and_one_that_sends_only_events_of_other_kinds() {
    let (rig, _) = signing();
    rig.kill("relay1");
    let liar = TcpListener::bind(rig.process("relay1").http).unwrap();
    let feed = thread::spawn(move || {
        let (mut client, _) = liar.accept().unwrap();
        client.write_all(b"HTTP/1.1 200 OK\r\n\r\n").unwrap();
        (0..600).any(|_| {
            thread::sleep(std::time::Duration::from_millis(100));
            client.write_all(b"event: report\ndata: {}\n\n").is_err()
        })
    });
    assert!(rig.basin("watch b --count 1").output().unwrap().status.success());
    assert!(feed.join().unwrap(), "it stayed for as long as the events came");
}
