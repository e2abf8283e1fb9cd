//! The files in which a reach's alerts and notices outlast a restart: a line of JSON, and a line with its checksum.
//!
//! What they hold is mostly derived again from the readings, so a damaged file is set aside and stops no relay.

use std::io;
use std::path::Path;

use basin_archive::durable::{PRIVATE_MODE, replace};
use basin_archive::saved::{Fault, read_text};
use serde::Serialize;

use super::format5;
use super::given::Given;
use super::message::Settings;
use crate::notices::Outbox;

fn with_checksum(json: &str) -> String {
    format!("{json}\n{:08x}\n", crc32fast::hash(json.as_bytes()))
}

/// `site` is what the relay's links begin with.
pub fn load(path: &Path, settings: &Settings, site: &str, now_ms: u64) -> Result<Given, Fault> {
    let parse = |text: &str| {
        let json = text.lines().next().unwrap_or_default();
        if text == with_checksum(json) {
            return serde_json::from_str(json)
                .or_else(|_| format5::read(json, settings, site, now_ms));
        }
        // The oldest files have no checksum. A damaged digit must not put their last reading in the
        // future, where it would outrank every true one.
        let given = format5::read(text, settings, site, now_ms)?;
        if given.course.latest.is_some_and(|it| it.time_ms > now_ms) {
            return Err(io::Error::other("it names an epoch that has not begun"));
        }
        Ok(given)
    };
    Ok(read_text(path, parse).or_set_aside()?.unwrap_or_default())
}

/// Without its file a relay posts its unexpired alerts again.
pub fn load_notices(path: &Path) -> Result<Outbox, Fault> {
    let parse = |text: &str| -> io::Result<Outbox> {
        let json = text.lines().next().filter(|it| text == with_checksum(it));
        Ok(serde_json::from_str(json.ok_or(io::Error::other("its checksum is wrong"))?)?)
    };
    let mut outbox = read_text(path, parse).or_set_aside()?.unwrap_or_default();
    outbox.mark_the_superseded();
    Ok(outbox)
}

pub fn save(path: &Path, value: &impl Serialize) -> io::Result<()> {
    replace(path, with_checksum(&serde_json::to_string(value)?).as_bytes(), PRIVATE_MODE)
}
