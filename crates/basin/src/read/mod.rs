//! Commands that fetch readings and reports, and check them.

pub mod feed;
pub mod history;
pub mod reports;
pub mod verify;
pub mod watch;

use anyhow::Result;

use crate::shared::system::block_on;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print readings as they are signed, checking each signature
    Watch(watch::Args),
    /// Check saved readings, and the reports that prove their bounds
    Verify(verify::Args),
    /// Write a reach's history, with the signed pages that prove it, as JSON Lines
    Export(history::ExportArgs),
    /// Check that an exported history is complete and genuine, with no network
    Audit(history::AuditArgs),
    /// List as CSV, and plot, what every gauge of a reach said around a time
    Reports(reports::Args),
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Watch(args) => block_on(watch::run(args)),
            Self::Verify(args) => verify::run(args),
            Self::Export(args) => block_on(history::export(args)),
            Self::Audit(args) => history::audit(args),
            Self::Reports(args) => block_on(reports::run(args)),
        }
    }
}

/// A file as UTF-8. Editors may begin it with a byte order mark, and PowerShell saves UTF-16.
fn as_saved(file: impl std::io::Read) -> impl std::io::Read {
    encoding_rs_io::DecodeReaderBytesBuilder::new().strip_bom(true).build(file)
}
