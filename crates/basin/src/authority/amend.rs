//! `basin set` and `basin move`: rosters that keep their members.

use anyhow::{Result, ensure};
use basin_cluster::{Address, relocate};
use basin_node::CharterFile;
use basin_node::config::text::parse_node_key;
use basin_protocol::roster::Change;
use basin_reading::{GroupKey, NodeKey, ReachId, Settings};

use super::office::{Office, OfficeArgs, in_each};
use crate::init::Tolerance;
use crate::system::note;

/// Whatever is not given stays as it is.
#[derive(clap::Args)]
#[group(required = true, multiple = true)]
pub struct NewSettings {
    /// The bound on a station's way to another through a witness, with processing and clock skew
    #[arg(long)]
    delta_ms: Option<u64>,
    /// In millimetres, or "off"
    #[arg(long)]
    tolerance_mm: Option<Tolerance>,
    /// The key that signs every later roster, as `basin keygen` printed it
    #[arg(long, value_name = "PUBLIC_KEY", value_parser = parse_authority)]
    new_authority: Option<NodeKey>,
}

impl NewSettings {
    pub fn over(&self, old: Settings) -> Settings {
        Settings {
            delta_ms: self.delta_ms.unwrap_or(old.delta_ms),
            tolerance_mm: self.tolerance_mm.map_or(old.tolerance_mm, |tolerance| tolerance.0),
            authority: self.new_authority.unwrap_or(old.authority),
        }
    }
}

fn parse_authority(text: &str) -> Result<NodeKey> {
    let key = parse_node_key(text)?;
    ensure!(GroupKey::from_bytes(&key.0).is_ok(), "that is no Ed25519 key");
    Ok(key)
}

#[derive(clap::Args)]
pub struct SetArgs {
    #[command(flatten)]
    office: OfficeArgs,
    /// Only this reach [default: all]
    #[arg(long)]
    reach: Option<ReachId>,
    #[command(flatten)]
    settings: NewSettings,
}

#[derive(clap::Args)]
pub struct MoveArgs {
    #[command(flatten)]
    office: OfficeArgs,
    /// The station or witness. If it runs on this machine, it is restarted at its new address
    #[arg(long)]
    name: String,
    #[arg(long, value_name = "HOST:PORT")]
    to: Address,
}

pub async fn set(args: SetArgs) -> Result<()> {
    let office = Office::open(&args.office)?;
    let reaches = args.reach.map_or_else(|| office.plan.reaches(), |reach| vec![reach]);
    let mut couriers = office.couriers(&reaches).await?;
    in_each(&mut couriers, async |courier| {
        let old = courier.register.newest().settings;
        let new = args.settings.over(old);
        if new != old {
            let generation = office.sign(courier, Change::Settings(new), &[], || Ok(())).await?;
            courier.deliver(generation).await?;
        }
        courier.await_settled(courier.register.newest().generation).await
    })
    .await?;
    if let Some(new) = args.settings.new_authority {
        advise_on_keys(&office, new);
    }
    Ok(())
}

/// `DIR/authority.key` may be the only copy of the key of every reach that has not got the new one.
fn advise_on_keys(office: &Office, new: NodeKey) {
    let mut others = Vec::new();
    for reach in office.plan.reaches() {
        let rosters = CharterFile::load_rosters(&office.layout.charter(reach));
        if !rosters.is_ok_and(|it| it.newest().settings.authority == new) {
            others.push(reach.to_string());
        }
    }
    if others.is_empty() {
        note("From now on sign with the new key: give --authority, or replace DIR/authority.key.");
    } else {
        note(format_args!(
            "Give --authority to sign with the new key. Keep the old key too, and leave \
             DIR/authority.key as it is: the new one is not the authority of {}.",
            others.join(", ")
        ));
    }
}

pub async fn relocate_member(args: MoveArgs) -> Result<()> {
    let MoveArgs { name, to, .. } = &args;
    let (office, address) = (Office::open(&args.office)?, to.to_string());
    let neighbour = office.plan.sites.iter().find(|it| it.address() == address && it.name != *name);
    ensure!(neighbour.is_none(), "another process of this basin has the address {address}");
    let mut couriers = office.couriers(&office.plan.site(name)?.reaches).await?;
    in_each(&mut couriers, async |courier| {
        let member = courier.register.key_of(name)?;
        let entry = courier.register.member(name);
        if entry.is_some_and(|it| it.peer == address && it.http == address) {
            return Ok(());
        }
        let change = Change::Readdress { member, peer: address.clone(), http: address.clone() };
        let generation = office.sign(courier, change, &[], || Ok(())).await?;
        courier.deliver(generation).await
    })
    .await?;
    if relocate(&office.layout, name, to)? {
        office.start(name)?;
        note(format_args!("{name} is running at {address}"));
    } else {
        note(format_args!("{name} is not running here: start it at {address}"));
    }
    in_each(&mut couriers, async |it| it.await_settled(it.register.newest().generation).await).await
}
