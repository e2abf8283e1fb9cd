//! Has the linker put the functions that a station runs side by side.
//!
//! The kernel maps 64 KB around each page that is touched, so scattered functions keep most of the
//! program resident. `scripts/station-code` makes the list. A stale list costs only memory.

use std::path::Path;
use std::process::Command;
use std::{env, fs, io};

const LIST: &str = "station-code.txt";

fn main() -> io::Result<()> {
    println!("cargo::rerun-if-changed={LIST}");
    // Whoever replaces our flags gets other symbols, and may use a linker that takes no such script.
    let has_our_flags = variable("CARGO_ENCODED_RUSTFLAGS").ends_with("symbol-mangling-version=v0");
    if variable("PROFILE") != "release" || !has_our_flags || !links_with_lld()? {
        return Ok(());
    }
    let mut script = String::from("SECTIONS { .text.station : { *(\n");
    for function in fs::read_to_string(LIST)?.lines() {
        // Link-time optimisation adds a suffix to some names.
        script += &format!(".text.{function}* .text.unlikely.{function}*\n");
    }
    script += ") } } INSERT BEFORE .text;\n";
    let path = Path::new(&variable("OUT_DIR")).join("station.ld");
    fs::write(&path, script)?;
    println!("cargo::rustc-link-arg-bins=-T{}", path.display());
    Ok(())
}

/// Rust's own linker matches the list in seconds, but GNU ld takes minutes.
fn links_with_lld() -> io::Result<bool> {
    let libraries = Command::new(variable("RUSTC")).args(["--print", "target-libdir"]).output()?;
    let lld = Path::new(String::from_utf8_lossy(&libraries.stdout).trim()).join("../bin/gcc-ld");
    Ok(variable("TARGET") == "x86_64-unknown-linux-gnu" && lld.exists())
}

fn variable(name: &str) -> String {
    env::var(name).unwrap_or_default()
}
