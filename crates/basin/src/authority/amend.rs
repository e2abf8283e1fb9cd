//! `basin set` and `basin move`: rosters that keep their members.

use anyhow::{Result, ensure};
use basin_cluster::{Address, Moved, Role, relocate};
use basin_node::CharterFile;
use basin_node::config::text::parse_proved_key;
use basin_protocol::roster::Change;
use basin_reading::{NodeKey, ReachId, Settings};
use futures_util::future::join_all;

use super::courier::Courier;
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
    #[arg(long, value_name = "PUBLIC_KEY", value_parser = parse_proved_key)]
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
    /// The station or witness. If it runs from DIR and stays on this machine, it is restarted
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

/// The roster comes first, since only a witness that is still at its old address can pass it on. So
/// all that can be checked beforehand is, and a witness's move is not done until it answers.
pub async fn relocate_member(args: MoveArgs) -> Result<()> {
    let MoveArgs { name, to, .. } = &args;
    let (office, address) = (Office::open(&args.office)?, to.to_string());
    let neighbour = office.plan.sites.iter().find(|it| it.address() == address && it.name != *name);
    ensure!(neighbour.is_none(), "another process of this basin has the address {address}");
    let old = office.plan.site(name)?;
    let (new, is_witness) = (old.at(to), old.role == Role::Witness);
    let mut couriers = office.couriers(&old.reaches).await?;
    let is_signed = |courier: &Courier| {
        courier.register.member(name).is_some_and(|it| it.peer == address && it.http == address)
    };
    if !couriers.iter().any(is_signed) && new.is_here() && !new.is_free() {
        let holds_it = join_all(couriers.iter().map(|it| it.is_at(name, to))).await;
        ensure!(
            holds_it.contains(&true),
            "{name} could not listen on {address}, so nothing is signed"
        );
    }
    let change_for =
        |member| Change::Readdress { member, peer: address.clone(), http: address.clone() };
    in_each(&mut couriers, async |courier| {
        if is_witness && !is_signed(courier) {
            office.await_ready(courier, &change_for(courier.register.key_of(name)?)).await?;
            courier.await_quorum_without(name).await?;
        }
        Ok(())
    })
    .await?;
    in_each(&mut couriers, async |courier| {
        let member = courier.register.key_of(name)?;
        if is_signed(courier) {
            // An earlier run may have ended before it handed the roster in.
            let is_its =
                |it: &Change| matches!(it, Change::Readdress { member: key, .. } if *key == member);
            return match courier
                .register
                .changes()
                .filter(|(_, it)| is_its(it))
                .map(|it| it.0)
                .max()
            {
                Some(generation) if new != *old => courier.deliver(generation).await,
                _ => Ok(()),
            };
        }
        let generation = office.sign(courier, change_for(member), &[], || Ok(())).await?;
        courier.deliver(generation).await
    })
    .await?;
    match relocate(&office.layout, name, to)? {
        Moved::Before => {}
        Moved::Stopped => {
            office.start(name)?;
            note(format_args!("{name} is running at {address}"));
        }
        Moved::Packed(pack) => {
            let steps = format!(
                "{name} is not at {address} yet. If it changes machines, stop it and move its \
                 nodes/{name} into the basin's directory there, leaving no copy. Unless it runs \
                 from this directory, copy what is in {} into that one. Run `basin up --host {}` \
                 on it",
                pack.display(),
                to.host
            );
            ensure!(!is_witness, "{steps}, and then run this command again");
            note(steps);
        }
    }
    in_each(&mut couriers, async |courier| {
        if let Some(witness) = courier.register.member(name).filter(|_| is_witness) {
            courier.await_start(witness, &office.authority, || Ok(())).await?;
            courier.await_links(name).await?;
        }
        courier.await_settled(courier.register.newest().generation).await
    })
    .await
}
