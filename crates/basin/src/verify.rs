//! `basin verify`: checks saved outcomes, with no network.

use std::io::{self, Read};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use basin_relay::wire::OutcomeJson;
use serde_json::{Deserializer, Value};

use crate::show;
use crate::source::read_key;
use crate::system::say;

#[derive(clap::Args)]
pub struct Args {
    /// The reach's key, as /v1/reaches/{reach}/key.pem gives it
    #[arg(long, value_name = "PEM")]
    key: PathBuf,
    /// Outcomes in JSON: one, an array, or one a line [default: standard input]
    file: Option<PathBuf>,
}

/// Succeeds only if there is a signed reading, and every one verifies.
pub fn run(args: Args) -> Result<()> {
    let key = read_key(&args.key)?;
    let outcomes = match args.file.filter(|file| file.as_os_str() != "-") {
        Some(file) => (std::fs::File::open(&file).map_err(Into::into))
            .and_then(read_outcomes)
            .with_context(|| format!("in {}", file.display()))?,
        None => read_outcomes(io::stdin()).context("in standard input")?,
    };
    let (mut signed, mut forged) = (0, 0);
    for outcome in &outcomes {
        let finding = match outcome.signed_reading() {
            None => "no reading, so nothing to check".to_owned(),
            Some(claim) if claim.verify(&key).is_ok() => {
                format!("{}  verified", show::level(claim.reading.level_mm))
            }
            Some(_) => {
                forged += 1;
                "FORGED, or signed by another key".to_owned()
            }
        };
        signed += usize::from(outcome.signed_reading().is_some());
        let OutcomeJson { reach, epoch, time_ms, .. } = *outcome;
        // A reader that has gone away must not turn a forgery into a success.
        let _ = say(format_args!("{}  {reach}  epoch {epoch}  {finding}", show::time(time_ms)));
    }
    ensure!(forged == 0, "{forged} of {signed} signatures do not match {}", args.key.display());
    ensure!(signed > 0, "there is no signed reading to verify");
    Ok(())
}

fn read_outcomes(input: impl Read) -> Result<Vec<OutcomeJson>> {
    let mut values = Vec::new();
    for value in Deserializer::from_reader(io::BufReader::new(input)).into_iter() {
        match value? {
            Value::Array(array) => values.extend(array),
            one => values.push(one),
        }
    }
    let parse = |(value, number)| {
        serde_json::from_value(value).with_context(|| format!("outcome {number} is malformed"))
    };
    values.into_iter().zip(1u64..).map(parse).collect()
}
