//! `basin charter`: a new reach's first roster, from the sites that the desk has confirmed.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use basin_cluster::{Blueprint, Timing};
use basin_node::{CharterFile, MemberEntry};
use basin_reading::{Member, ReachId, Roster};

use super::desk;
use crate::authority::checks::{check_addresses, warn_of_tolerance};
use crate::authority::key::load_authority;
use crate::authority::register::Register;
use crate::authority::signer::is_confirmed;
use crate::shared::desk_files::{fingerprint, reach_of};
use crate::shared::settings::{Tolerance, warn_of_weak_settings};
use crate::shared::show;
use crate::shared::system::{note, say};

#[derive(clap::Args)]
pub struct Args {
    /// The desk's directory, or a copy of it. The charter is written there
    dir: PathBuf,
    /// The new reach. Its founders are the confirmed stations whose names begin with it
    reach: ReachId,
    /// The authority's secret key, in a file or a pipe
    #[arg(long, value_name = "FILE", default_value = "authority.key")]
    authority: PathBuf,
    /// How many founders there must be
    #[arg(long, default_value_t = Blueprint::DEFAULT_STATIONS)]
    stations: u16,
    /// Members of other reaches, or confirmed sites [default: the other reaches' witnesses, or for
    /// a first reach the confirmed ones]
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    witnesses: Vec<String>,
    /// The time from one reading to the next. This holds for ever
    #[arg(long, default_value_t = Blueprint::DEFAULT_PERIOD_MS)]
    period_ms: u64,
    /// When in each period the reach samples. This holds for ever [default: apart from other reaches]
    #[arg(long)]
    phase_ms: Option<u64>,
    /// The bound on a station's way to another through a witness, with processing and clock skew
    #[arg(long, default_value_t = Blueprint::DEFAULT_DELTA_MS)]
    delta_ms: u64,
    /// With too many stations out, miss an epoch rather than sign this far from the honest range;
    /// or "off"
    #[arg(long, default_value_t = Tolerance(Some(Blueprint::DEFAULT_TOLERANCE_MM)))]
    tolerance_mm: Tolerance,
    // Gains signing without a terminal. Off, since the entries come from a machine that is online.
    // Turn it on in a script that has checked them. No gain was measured
    // (journal/operating/joining.md).
    /// Sign without asking
    #[arg(short, long)]
    yes: bool,
}

pub fn run(args: Args) -> Result<()> {
    let Args { reach, period_ms, delta_ms, .. } = args;
    let (registers, path) =
        (Register::open_any(&args.dir)?, args.dir.join(format!("{reach}.toml")));
    ensure!(
        !path.exists() && registers.iter().all(|it| it.reach() != reach),
        "{} has a charter of {reach} already, and a charter never changes",
        args.dir.display()
    );
    let confirmed = desk::confirmed(&args.dir)?;
    let founders = args.founders(&confirmed, &registers)?;
    let founding_witnesses = args.witnesses(&confirmed, &registers)?;
    let authority = load_authority(&args.authority)?;
    Register::check_is_not_replaced(&registers, authority.key())?;
    let file = CharterFile {
        reach,
        period_ms,
        phase_ms: args.phase_ms.unwrap_or(spread_phase_ms(reach, period_ms)),
        delta_ms,
        tolerance_mm: args.tolerance_mm.0,
        authority: authority.key(),
        signature: None,
        founders,
        founding_witnesses,
    };
    let charter = file.roster()?;
    check_addresses(None, &charter)?;
    say(describe(&charter)).ok().context("the charter cannot be shown, so nothing is signed")?;
    warn_of_weak_settings(
        period_ms,
        charter.stations.len(),
        Timing { witnesses: charter.witness_quorum(), delta_ms },
    );
    warn_of_tolerance(None, &charter).iter().for_each(|it| note(format_args!("warning: {it}")));
    ensure!(args.yes || is_confirmed()?, "nothing is signed");
    file.signed_by(&authority).write(&path)?;
    note(format_args!("Signed. Take {} to the desk, for `basin enrol`.", path.display()));
    Ok(())
}

impl Args {
    fn founders(
        &self,
        confirmed: &BTreeMap<String, Member>,
        registers: &[Register],
    ) -> Result<Vec<MemberEntry>> {
        let Self { reach, stations, .. } = *self;
        let founders =
            Vec::from_iter(confirmed.values().filter(|it| reach_of(&it.name) == Some(reach)));
        ensure!(
            founders.len() == usize::from(stations),
            "{} stations of {reach} are confirmed, not {stations}: see `basin waiting`, or give \
             --stations",
            founders.len()
        );
        for Member { name, key, .. } in &founders {
            if let Some(other) =
                registers.iter().find(|it| it.rosters().last_listing(key).is_some())
            {
                bail!("{name} has the key of {}, of {}", other.name_of(key), other.reach());
            }
        }
        Ok(founders.into_iter().map(|it| it.clone().into()).collect())
    }

    fn witnesses(
        &self,
        confirmed: &BTreeMap<String, Member>,
        registers: &[Register],
    ) -> Result<Vec<MemberEntry>> {
        let was_seated =
            |it: &Member| registers.iter().any(|register| register.is_witness(&it.key));
        let is_witness =
            |it: &Member| it.peer != MemberEntry::NO_ADDRESS && reach_of(&it.name).is_none();
        let newcomers =
            Vec::from_iter(confirmed.values().filter(|it| is_witness(it) && !was_seated(it)));
        let mut panels =
            Vec::from_iter(Register::current_among(registers).into_iter().map(|register| {
                let mut panel =
                    Vec::from_iter(register.rosters().newest().witnesses.iter().map(|it| &**it));
                panel.sort_by_key(|it| &it.name);
                panel
            }));
        panels.dedup();
        let named = |name: &String| {
            let mut known = panels.iter().flatten().chain(&newcomers).copied();
            known
                .find(|it| it.name.eq_ignore_ascii_case(name))
                .with_context(|| format!("{name} is neither a reach's witness nor a confirmed one"))
        };
        let chosen = match &panels[..] {
            _ if !self.witnesses.is_empty() => {
                self.witnesses.iter().map(named).collect::<Result<_>>()?
            }
            [] => newcomers.clone(),
            [panel] => panel.clone(),
            _ => bail!("the other reaches differ in their witnesses: give --witnesses"),
        };
        ensure!(
            chosen.len() >= Blueprint::DEFAULT_WITNESSES.into(),
            "the reach would have {} witnesses, but it takes {} to bear one that lies beside one that \
             has lost its disk. Confirm more, and name them all with --witnesses",
            chosen.len(),
            Blueprint::DEFAULT_WITNESSES
        );
        Ok(chosen.into_iter().map(|it| it.clone().into()).collect())
    }
}

/// Each reach's tick halves a longest gap between those of the reaches before it, so the work of the
/// witnesses stays spread however many follow.
fn spread_phase_ms(reach: ReachId, period_ms: u64) -> u64 {
    u64::from(reach.0.wrapping_sub(1).reverse_bits()).saturating_mul(period_ms) >> u16::BITS
}

fn describe(charter: &Roster) -> String {
    let Roster { reach, schedule, settings, stations, witnesses, .. } = charter;
    let rows = charter.members().map(|it| [it.name.clone(), fingerprint(it), it.peer.clone()]);
    format!(
        "{reach}: {} stations, {} witnesses, period_ms {}, phase_ms {}, delta_ms {}, tolerance_mm {}\n{}",
        stations.len(),
        witnesses.len(),
        schedule.period_ms,
        schedule.phase_ms,
        settings.delta_ms,
        Tolerance(settings.tolerance_mm),
        show::table(["NAME", "FINGERPRINT", "ADDRESS"], rows.collect())
    )
}
