//! Bringing a site into a basin, with no way in to the site and no secret leaving it.
//!
//! 1. The desk writes an [`enrolment`] file, the same for every site.
//! 2. At the [`site`], `basin join` makes an identity and a [`configuration`], and starts the [`service`].
//! 3. As an [`applicant`], the node tells the witnesses who it is.
//! 4. The [`desk`] lists the applicants, and confirms each by the fingerprint that its site printed.
//! 5. The authority names confirmed sites in a [`charter`], or in the orders of `basin plan`.

pub mod applicant;
pub mod charter;
pub mod configuration;
pub mod desk;
pub mod enrolment;
mod keygen;
pub mod sandbox;
mod service;
pub mod site;

use anyhow::Result;

use crate::shared::system::block_on;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make an identity, and print its public half
    Keygen(keygen::Args),
    /// Write the enrolment file that new sites join with, and save each reach's key at the desk
    #[command(alias = "enroll")]
    Enrol(enrolment::Args),
    /// Make this site's identity and configuration from an enrolment file, and start it
    ///
    /// Run again with a newer file, it adds the new reaches to a witness or relay, with no restart.
    Join(site::Args),
    /// List the sites that wait to be admitted, with their fingerprints
    #[command(alias = "pending")]
    Waiting(desk::WaitingArgs),
    /// Accept waiting sites by their fingerprints, for `basin plan` and `basin charter`
    Confirm(desk::ConfirmArgs),
    /// Make and sign a new reach's charter, from the confirmed sites. It needs no network
    Charter(charter::Args),
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Keygen(args) => keygen::run(args),
            Self::Enrol(args) => block_on(enrolment::run(args)),
            Self::Join(args) => site::run(args),
            Self::Waiting(args) => block_on(desk::waiting(args)),
            Self::Confirm(args) => block_on(desk::confirm(args)),
            Self::Charter(args) => charter::run(args),
        }
    }
}
