//! `basin calibrate`: fits the stations' tables, and shows those that were ordered (O11).

mod confirm;
mod curve;
mod fit;
mod records;
mod series;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use basin_reading::ReachId;

use crate::authority::calibrations;
use crate::authority::register::Register;
use crate::authority::witness_client::Courier;
use crate::shared::show;
use crate::shared::system::{note, say};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Fit each station's table from recorded reports or loggers' files, for a person to approve
    Fit(fit::Args),
    /// Print every change of a reach's tables, datum and positions, the oldest first
    Show(Reach),
}

#[derive(clap::Args)]
pub struct Reach {
    /// A directory with the reaches' charters, beside which their rosters are kept, or a basin's
    dir: PathBuf,
    /// Such as r01
    #[arg(long)]
    reach: ReachId,
    /// A relay or witness to ask for rosters, if the witnesses known here have all left
    #[arg(long, value_name = "URL")]
    server: Vec<String>,
}

impl Reach {
    /// With the newest rosters, since reports can be read only through the tables that made them.
    /// The second part says why there may be newer ones.
    async fn register(&self) -> Result<(Register, Result<()>)> {
        let known = Register::open_all(&self.dir)?.into_iter().find(|it| it.reach() == self.reach);
        let known = known.with_context(|| format!("this basin has no reach {}", self.reach))?;
        let mut courier = Courier::new(known, &self.server, Duration::ZERO).await?;
        let confirmed = confirm::rosters(&mut courier, &self.dir).await;
        Ok((courier.register, confirmed))
    }
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Fit(args) => fit::run(args).await,
        Command::Show(reach) => {
            let (register, confirmed) = reach.register().await?;
            if let Err(doubt) = confirmed {
                note(format_args!("warning: {doubt:#}"));
            }
            show_changes(&register)
        }
    }
}

fn show_changes(register: &Register) -> Result<()> {
    let (name, mut lines) = (|key: &_| register.name_of(key), Vec::new());
    for roster in register.rosters().since(1) {
        let change = roster.amendment.as_ref().and_then(|it| it.change.gauges());
        let Some(change) = change else { continue };
        let (generation, epoch) = (roster.generation, roster.from_epoch);
        let time = show::time(roster.schedule.tick_ms(epoch));
        let what = calibrations::summary(&change, name);
        lines.push(format!("roster {generation}, from epoch {epoch} at {time}: {what}"));
        lines.extend(calibrations::particulars(&change, name).iter().map(|it| format!("  {it}")));
    }
    if lines.is_empty() {
        lines.push(format!("{} has never been calibrated", register.reach()));
    }
    lines.iter().try_for_each(say)
}
