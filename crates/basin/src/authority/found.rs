//! `basin found` (K2, K4): letting a reach make its key without some of its founders.
//!
//! The founding waits for every founder to acknowledge the dealings. One that is silent may be dead, a
//! liar, or honest and cheated, and no timer can tell which. So the operator accepts each by name.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use basin_api::wire::StatusJson;
use basin_protocol::Identity;
use basin_protocol::orders::Order;
use basin_protocol::report::KeyReport;
use basin_protocol::roster::Waiver;
use basin_protocol::seats::Seats;
use basin_protocol::statement::Signed;
use basin_reading::{ReachId, Roster};

use super::office::{Office, OfficeArgs};
use super::register::Register;
use super::witness_client::Courier;
use crate::shared::system::note;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    office: OfficeArgs,
    #[arg(long)]
    reach: ReachId,
    #[command(flatten)]
    founders: Founders,
}

#[derive(clap::Args)]
pub struct Founders {
    /// Founders that the reach need not wait for, and that may be left without a share. The key may
    /// be of no use if they and the liars are half of the reach
    #[arg(long, value_name = "NAMES", value_delimiter = ',', required = true)]
    without: Vec<String>,
}

pub async fn run(args: Args) -> Result<()> {
    let office = Office::open(&args.office)?;
    let (_locks, mut couriers) = office.couriers(&[args.reach]).await?;
    let waiver = args.founders.waive(&couriers[0].register, &office.signer.authority)?;
    deliver(&mut couriers[0], waiver).await
}

impl Founders {
    pub fn waive(&self, register: &Register, authority: &Identity) -> Result<Signed<Waiver>> {
        register.check_authority(authority)?;
        let charter = register.rosters().charter();
        let (reach, most) = (charter.reach, charter.quorum().max_faulty());
        let seat = |name: &String| {
            let mut seats = charter.stations.iter().zip(0..);
            let seat = seats.find_map(|(founder, seat)| (founder.name == *name).then_some(seat));
            seat.with_context(|| format!("{reach} has no founder named {name:?}"))
        };
        let founders: Seats = self.without.iter().map(seat).collect::<Result<_>>()?;
        ensure!(founders.len() <= most, "{reach} can make its key without {most} founders at most");
        Ok(Signed::new(Waiver { founders }, charter.scope, authority))
    }
}

pub(super) fn describe(register: &Register, waiver: &Waiver) -> String {
    let seats = register.rosters().charter().stations.iter().zip(0..);
    let named = seats.filter(|(_, seat)| waiver.founders.contains(*seat));
    let names = Vec::from_iter(named.map(|(it, _)| it.name.as_str())).join(", ");
    format!("{}: an order to make the key without waiting for {names}", register.reach())
}

/// Hands the waiver in until the reach has its key.
pub async fn deliver(courier: &mut Courier, waiver: Signed<Waiver>) -> Result<()> {
    let (reach, charter) = (courier.reach, courier.roster(0)?);
    let is_genuine = waiver.check(charter.scope, &charter.settings.authority).is_ok();
    ensure!(is_genuine, "the order is not signed by the reach's authority");
    loop {
        let hearsay = courier.ask().await?;
        if courier.state().founding.is_some() {
            note(format_args!("{reach} has its key"));
            return Ok(());
        }
        let what = match courier.hand_in(&Order::Found(waiver)).await.first() {
            Some(refusal) => format!("the key, of which a witness says: {refusal}"),
            None => "the key (`basin status` says whom it waits for)".to_owned(),
        };
        courier.pause(&what, &hearsay).await?;
    }
}

/// Whether this witness has run for too short a time to blame anybody for the lack of a key.
pub fn is_starting(view: &StatusJson) -> bool {
    const STARTING_S: u64 = 15;
    view.documents.get("up_s").and_then(|it| it.as_u64()).is_some_and(|up_s| up_s < STARTING_S)
}

/// For `basin status`: whom the founding waits for by these servers' word, and what to do about it.
pub fn hold_ups<'a>(
    roster: &Roster,
    views: impl Iterator<Item = (&'a str, &'a StatusJson)>,
) -> Vec<String> {
    let claim = |(server, view): (&'a str, &StatusJson)| {
        let keys: KeyReport = serde_json::from_value(view.documents.get("keys")?.clone()).ok()?;
        roster.witnesses.iter().any(|it| it.name == server).then_some((server, keys.awaited))
    };
    advice(roster, &views.filter(|(_, view)| !is_starting(view)).filter_map(claim).collect())
}

/// K4: to name honest founders can cost the key, so no command rests on what a liar alone may have said.
fn advice(roster: &Roster, claims: &BTreeMap<&str, Vec<String>>) -> Vec<String> {
    let founders = roster.stations.iter().map(|founder| &founder.name);
    let is_borne_out = |founder: &&String| {
        let claimed = claims.values().filter(|awaited| awaited.contains(founder));
        claimed.count() >= roster.witness_quorum().one_honest()
    };
    let (sure, others): (Vec<_>, Vec<_>) = founders.partition(is_borne_out);
    let doubt = |(witness, awaited): (&&str, &Vec<String>)| {
        let names = others.iter().filter(|name| awaited.contains(name)).map(|it| it.as_str());
        let names = names.collect::<Vec<_>>().join(", ");
        let caution =
            "It may be lying, so look at them yourself before you name any to `basin found`";
        (!names.is_empty()).then(|| format!("{witness} says that it lacks {names}. {caution}"))
    };
    let names: Vec<_> = sure.into_iter().map(String::as_str).collect();
    let command = format!("basin found DIR --reach {} --without {}", roster.reach, names.join(","));
    let remedy = match names.len() <= roster.quorum().max_faulty() {
        true => format!("Start them, or count them as liars and run `{command}`"),
        false => "Start them: they are too many for `basin found --without`".to_owned(),
    };
    let hold_up = format!("the founding waits for {}. {remedy}", names.join(", "));
    let hold_up = (!names.is_empty()).then_some(hold_up);
    hold_up.into_iter().chain(claims.iter().filter_map(doubt)).collect()
}

#[cfg(test)]
mod tests {
    use super::super::fixture::charter;
    use super::*;

    #[test]
    fn k4_one_witness_cannot_put_an_honest_founder_in_the_command() {
        let said = |claims: [&[&str]; 4]| {
            let claims = claims.map(|names| names.iter().map(ToString::to_string).collect());
            advice(&charter(), &["s11", "s12", "s13", "s14"].into_iter().zip(claims).collect())
        };
        let lines = said([&["s1", "s1", "s5"], &["s5"], &["s5"], &[]]);
        let commands = Vec::from_iter(lines.iter().filter_map(|it| it.split_once("--without ")));
        assert!(matches!(commands[..], [(_, "s5`")]), "{lines:?}");

        // A liar may withhold its word from one honest witness alone, so the operator is still told.
        let lines = said([&["s1"], &[], &[], &[]]);
        assert!(matches!(&lines[..], [it] if it.contains("s1.") && !it.contains("--without")));
    }
}
