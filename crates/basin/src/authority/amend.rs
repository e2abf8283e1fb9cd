//! `basin set` and `basin move`: rosters that keep their members.

use anyhow::{Result, ensure};
use basin_api::wire::StatusJson;
use basin_cluster::{Address, Moved, Role, relocate};
use basin_node::CharterFile;
use basin_node::config::text::parse_proved_key;
use basin_protocol::roster::Change;
use basin_reading::{Member, NodeKey, ReachId, Roster};
use futures_util::future::join_all;

use super::newcomers::start;
use super::office::{Office, OfficeArgs};
use super::register::Register;
use super::request::{Action, Request};
use super::sheet;
use super::unverified_status::{Answer, Hearsay};
use super::witness_client::{Courier, in_each};
use crate::shared::settings::Tolerance;
use crate::shared::system::note;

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
    /// The next version of the wire format. Every node restarts into its installed program for that
    #[arg(long)]
    wire_version: Option<u32>,
}

impl NewSettings {
    pub(super) fn requests(&self, reach: Option<ReachId>) -> Result<Vec<Request>> {
        let changes = [
            self.delta_ms.map(Change::DeltaMs),
            self.tolerance_mm.map(|it| Change::ToleranceMm(it.0)),
            self.new_authority.map(Change::Authority),
            self.wire_version.map(sheet::wire_version).transpose()?,
        ];
        Ok(changes
            .into_iter()
            .flatten()
            .map(|it| Request { reach, ..Action::Set(it).into() })
            .collect())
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
    let reaches = Register::open_among(&office.registers);
    let reaches =
        args.reach.map_or_else(|| reaches.map(|it| it.reach()).collect(), |reach| vec![reach]);
    let requests = args.settings.requests(args.reach)?;
    let (_locks, mut couriers) = office.couriers(&reaches).await?;
    office.carry_out(&mut couriers, office.route(&requests).await?).await?;
    if let Some(new) = args.settings.new_authority {
        advise_on_keys(&office, new);
    }
    Ok(())
}

/// `DIR/authority.key` may be the only copy of the key of every reach that has not got the new one.
fn advise_on_keys(office: &Office, new: NodeKey) {
    let mut others = Vec::new();
    for reach in Register::open_among(&office.registers).map(Register::reach) {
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
    let action = Action::Move { name: name.clone(), peer: address.clone(), http: address.clone() };
    let requests = office.route(&[action.into()]).await?;
    let reaches = Vec::from_iter(requests.iter().filter_map(|it| it.reach));
    let (_locks, mut couriers) = office.couriers(&reaches).await?;
    let is_signed = |courier: &Courier| {
        courier.register.member(name).is_some_and(|it| it.peer == address && it.http == address)
    };
    if !couriers.iter().any(is_signed) && new.is_here() && !new.is_free() {
        let holds_it = join_all(couriers.iter().map(|it| is_at(it, name, to))).await;
        ensure!(
            holds_it.contains(&true),
            "{name} could not listen on {address}, so nothing is signed"
        );
    }
    if is_witness {
        let unmoved = couriers.iter_mut().filter(|it| !is_signed(it));
        in_each(unmoved, async |it| await_others(it, name).await).await?;
    }
    office.carry_out(&mut couriers, requests).await?;
    match relocate(&office.layout, name, to)? {
        Moved::Before => {}
        Moved::Stopped => {
            start(&office.layout, vec![name.clone()])?;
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
    if is_witness {
        in_each(&mut couriers, async |it| await_arrival(it, name).await).await?;
    }
    Ok(())
}

/// Whether it is this very member that answers over HTTP at an address. A station signs no report, so
/// it is known by a port that some roster has given it.
async fn is_at(courier: &Courier, name: &str, address: &Address) -> bool {
    let (register, port) = (&courier.register, format!(":{}", address.port));
    let Some(member) = register.member(name) else { return false };
    let there = Member { http: address.to_string(), ..member.clone() };
    let Some(status) = courier.get::<StatusJson>(&there, "status").await else { return false };
    let mut entries = register.rosters().since(0).iter().flat_map(|it| &it.stations);
    entries.any(|it| it.key == member.key && it.http.ends_with(&port))
        || Answer::check(&status, &register.newest(), &member.key).is_some()
}

/// A witness has one address for all its reaches. So no reach is asked to move it until each has the
/// quorum of other witnesses that the step will wait for (O5), or too few ever to have one.
async fn await_others(courier: &mut Courier, mover: &str) -> Result<()> {
    loop {
        let (hearsay, roster) = (courier.ask().await?, courier.register.newest());
        let others = roster.witnesses.iter().filter(|it| it.name != mover);
        let answers = join_all(others.map(|it| courier.answer_of(it))).await;
        let needed = roster.witness_quorum().settling();
        if answers.len() < needed
            || answers.iter().flatten().filter(|it| is_connected(it, &roster, &hearsay)).count()
                >= needed
        {
            return Ok(());
        }
        let what = format!(
            "{needed} witnesses besides {mover} to be connected, since it is out while it moves"
        );
        courier.pause(&what, &hearsay).await?;
    }
}

/// Whether a witness lacks no more of the stations that the others hear than may lie.
fn is_connected(witness: &Answer, roster: &Roster, hearsay: &Hearsay) -> bool {
    let links = roster.stations.iter().filter(|it| witness.is_linked_to(&it.key)).count();
    hearsay.at_least(|it| it.stations_heard) <= Some(links + roster.quorum().max_faulty())
}

/// Returns once a witness answers at its new address, and is connected.
async fn await_arrival(courier: &mut Courier, name: &str) -> Result<()> {
    loop {
        let (hearsay, roster) = (courier.ask().await?, courier.register.newest());
        let Some(witness) = courier.register.member(name) else { return Ok(()) };
        let what = match courier.answer_of(witness).await {
            Some(answer) if is_connected(&answer, &roster, &hearsay) => return Ok(()),
            Some(_) => {
                format!(
                    "{name} to be connected to the stations (let them reach {} over UDP)",
                    witness.peer
                )
            }
            None => format!("its start ({name} does not answer at {})", witness.http),
        };
        courier.pause(&what, &hearsay).await?;
    }
}
