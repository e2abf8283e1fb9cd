//! Bringing a site into a basin, with no way in to the site and no secret leaving it.
//!
//! 1. The desk writes an [`enrolment`] file, the same for every site.
//! 2. At the [`site`], `basin join` makes an identity and a [`configuration`], and starts the [`service`].
//! 3. As an [`applicant`], the node tells the witnesses who it is.
//! 4. The [`desk`] lists the applicants, and confirms each by the fingerprint that its site printed.
//! 5. The authority names confirmed sites in a [`charter`], or in the orders of `basin plan`.

pub mod applicant;
pub mod charter;
mod configuration;
pub mod desk;
pub mod enrolment;
pub mod sandbox;
mod service;
pub mod site;

use anyhow::{Result, ensure};
use basin_reading::ReachId;

/// A site's name is also that of files and of a systemd instance.
fn parse_name(text: &str) -> Result<String> {
    let name = text.to_ascii_lowercase();
    let is_plain = name.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_".contains(&it));
    ensure!(
        is_plain && (1..=64).contains(&name.len()) && !name.starts_with('-'),
        "a name has up to 64 letters, digits, hyphens and underscores"
    );
    Ok(name)
}

/// The reach that a station's name begins with, as in `r07-s12`.
pub fn reach_of(name: &str) -> Option<ReachId> {
    name.split_once('-')?.0.parse().ok()
}
