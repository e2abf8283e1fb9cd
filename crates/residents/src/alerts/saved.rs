//! The files in which a reach's alerts and notices outlast a restart: a line of JSON, and a line with its checksum.

use std::path::Path;
use std::{fs, io};

use basin_archive::durable::{PRIVATE_MODE, replace};
use serde::Serialize;

use super::format5;
use super::given::Given;
use super::message::Settings;
use crate::notices::Outbox;

fn with_checksum(json: &str) -> String {
    format!("{json}\n{:08x}\n", crc32fast::hash(json.as_bytes()))
}

/// A warning that is lost is derived again from the readings, so damage must not stop a relay.
/// `site` is what the relay's links begin with.
pub fn load(path: &Path, settings: &Settings, site: &str, now_ms: u64) -> Given {
    let read = || {
        let text = fs::read_to_string(path)?;
        let json = text.lines().next().unwrap_or_default();
        if text == with_checksum(json) {
            return serde_json::from_str(json)
                .or_else(|_| format5::read(json, settings, site, now_ms));
        }
        // The oldest files have no checksum. A damaged digit must not put their last reading in the
        // future, where it would outrank every true one.
        let given = format5::read(&text, settings, site, now_ms)?;
        if given.course.latest.is_some_and(|it| it.time_ms > now_ms) {
            return Err(io::Error::other("it names an epoch that has not begun"));
        }
        Ok(given)
    };
    or_default(path, read())
}

/// Without its file a relay posts its unexpired alerts again.
pub fn load_notices(path: &Path) -> Outbox {
    let read = |text: String| {
        let json = text.lines().next().filter(|it| text == with_checksum(it));
        Ok(serde_json::from_str(json.ok_or(io::Error::other("its checksum is wrong"))?)?)
    };
    let mut outbox: Outbox = or_default(path, fs::read_to_string(path).and_then(read));
    outbox.mark_the_superseded();
    outbox
}

fn or_default<T: Default>(path: &Path, read: io::Result<T>) -> T {
    read.unwrap_or_else(|error| {
        if error.kind() != io::ErrorKind::NotFound {
            let kept = path.with_extension("damaged");
            tracing::error!(kept = %kept.display(), %error, "the saved alerts are damaged");
            fs::copy(path, kept).ok();
        }
        T::default()
    })
}

pub fn save(path: &Path, value: &impl Serialize) -> io::Result<()> {
    replace(path, with_checksum(&serde_json::to_string(value)?).as_bytes(), PRIVATE_MODE)
}
