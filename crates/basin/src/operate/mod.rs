//! Commands that watch a running basin, and keep it well.

pub mod backup;
pub mod calibrate;
pub mod check;
pub mod confirm_clock;
pub mod fleet;
pub mod gauge;
pub mod status;
pub mod vouch;

use anyhow::Result;

use crate::shared::system::block_on;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show each reach's level, its age, the stations heard and the epochs missed lately
    Status(status::Args),
    /// Show every reach, worst first: its margin, and who is out, why and since when
    ///
    /// It asks witnesses and relays. The margin is the number of stations that are ok, less those
    /// needed to sign.
    Fleet(fleet::Args),
    /// Say whether stations or witnesses can be spared for a restart now
    ///
    /// A yes says that the rest could sign without them when it asked. A further fault, or a flood
    /// that parts the gauges, can still cost epochs while they are away.
    ///
    /// It returns 0 for yes, and 75 for not now. Any other status is an error. It takes up to two
    /// epochs, since it waits for reports that are newer than the question.
    MayRestart(fleet::restart::Args),
    /// Test configuration files and what they name, without starting or changing anything
    Check(check::Args),
    /// Read a station's gauge, and print its stage, or why the station would not report
    Gauge(gauge::Args),
    /// Fit the tables that put a reach's gauges on one scale, or show those that were ordered
    #[command(subcommand)]
    Calibrate(calibrate::Command),
    /// Make, check or restore a backup of the authority, or of a witness's history
    #[command(subcommand)]
    Backup(backup::Command),
    /// Let a witness that has restarted or lost its mark vote again, though another does not answer it
    ///
    /// You vouch that it was not put back from a copy. If it has lost its mark, first ask the authority
    /// for the number of the newest roster, and make sure that no recovery is under way. A wrong word
    /// can make this witness count as lying.
    Vouch(vouch::Args),
    /// Tell this machine's witnesses that their clock is right, though it has jumped ahead
    ///
    /// Check the time against an independent source first. What is signed on a wrong clock cannot
    /// be taken back.
    ConfirmClock(confirm_clock::Args),
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Status(args) => block_on(status::run(args)),
            Self::Fleet(args) => block_on(fleet::run(args)),
            Self::MayRestart(args) => block_on(fleet::restart::run(args)),
            Self::Check(args) => check::run(args),
            Self::Gauge(args) => block_on(gauge::run(args)),
            Self::Calibrate(command) => block_on(calibrate::run(command)),
            Self::Backup(command) => command.run(),
            Self::Vouch(args) => vouch::run(args),
            Self::ConfirmClock(args) => confirm_clock::run(args),
        }
    }
}
