//! `basin recover DIR`: every step of a recovery, for a basin whose secrets lie in one directory.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use basin_cluster::{Address, Moved, Running, mark_as_lost, relocate};
use basin_node::keys::load_identity;
use basin_protocol::statement::encode;
use basin_reading::{Member, ReachId};

use super::choice::worth_recovering;
use super::collect::collect;
use super::countersign::countersign;
use super::order::{Checked, hash};
use super::send::{ClosedHistory, send};
use super::sign::Terms;
use crate::authority::newcomers;
use crate::authority::office::{Office, OfficeArgs};
use crate::authority::register::Register;
use crate::authority::request::{Action, Newcomer, Request};
use crate::authority::witness_client::{Courier, in_each};
use crate::shared::system::note;

/// A witness that has just been started answers within so long.
const START_PATIENCE: Duration = Duration::from_secs(15);

#[derive(clap::Args)]
pub struct WholeArgs {
    /// The reaches to recover [default: the open ones of the witnesses in --out, or else all open ones]
    #[arg(long, value_name = "REACHES", value_delimiter = ',')]
    reach: Vec<ReachId>,
    /// A new witness for each of --out, which is provisioned and started
    #[arg(long = "in", value_name = "NAMES", value_delimiter = ',')]
    incoming: Vec<String>,
    #[command(flatten)]
    terms: Terms,
    #[command(flatten)]
    history: ClosedHistory,
}

impl WholeArgs {
    pub async fn run(&self, office: &OfficeArgs) -> Result<()> {
        let (began, office) = (Instant::now(), Office::open(office)?);
        self.terms.check(office.registers.iter(), self.incoming.len())?;
        let (_locks, mut couriers) = office.couriers(&self.reaches(&office).await?).await?;
        self.check_are_stopped(&office, &couriers).await?;
        // Until the recovery is signed, a witness that works stays where the roster has it.
        let mut moved = Vec::new();
        for (name, address) in &self.terms.moves {
            if !answers_as_listed(&couriers, name).await {
                moved.push((name.clone(), address.clone()));
            } else {
                let (old, new) = office.plan.site(name).map(|it| (it, it.at(address)))?;
                let can_listen = !new.is_here() || new.port == old.port || new.is_free();
                ensure!(can_listen, "{name} could not listen on {address}, so nothing is signed");
            }
        }
        in_each(&couriers, async |it| self.await_those_that_stay(it, &moved).await).await?;
        self.check_closed_reaches(&office, &couriers).await.context("nothing is signed")?;
        move_witnesses(&office, &couriers, &moved).await?;
        let servers = Vec::from_iter(moved.iter().map(|(_, address)| address.to_string()));
        let reaches = in_each(&mut couriers, async |courier| {
            // That hands in a recovery which an interrupted run has only saved.
            courier.ask().await?;
            let evidence = collect(courier, &servers, self.terms.losses).await?;
            // A newcomer is given the key that this proves.
            for head in &evidence.heads {
                courier.proofs.take_record(courier.register.rosters(), &encode(head));
            }
            Ok((courier.register.clone(), evidence))
        });
        let reaches = reaches.await?;
        let newcomers = self.provide(&office, &couriers).await?;
        let path = office.layout.authority_key().with_file_name("recovery.order");
        let asked = Instant::now();
        let orders = self.terms.sign(&office.signer, &reaches, &newcomers, &path)?;
        // The operator's time to read does not count.
        couriers.iter_mut().for_each(|it| it.deadline += asked.elapsed());
        let moves = move_witnesses(&office, &couriers, &self.terms.moves).await;
        moves.context("the recovery is signed, but not sent")?;
        let elsewhere = in_each(couriers.iter().zip(&orders), async |(courier, order)| {
            countersign_here(&office, courier, order).await
        });
        let elsewhere = BTreeSet::from_iter(elsewhere.await?.concat());
        ensure!(
            elsewhere.is_empty(),
            "the identity of {} is not in this directory. Take {path} to each such machine, and run \
             `basin recover countersign ORDER --config CONFIG --hash {}` there. Then run `basin recover \
             send {path} --dir DIR`",
            Vec::from_iter(elsewhere).join(", "),
            hash(&orders),
            path = path.display()
        );
        in_each(couriers.iter_mut().zip(&orders), async |(it, order)| {
            send(it, order, self.terms.losses).await
        })
        .await?;
        note(format_args!("Recovered in {:.1} s.", began.elapsed().as_secs_f32()));
        Ok(())
    }

    async fn reaches(&self, office: &Office) -> Result<Vec<ReachId>> {
        if !self.reach.is_empty() {
            return Ok(self.reach.clone());
        }
        let lost = &self.terms.lost;
        let is_hit = |it: &&Register| {
            lost.is_empty() || lost.iter().any(|name| it.last_named(name).is_some())
        };
        let hit = office.registers.iter().filter(is_hit).cloned().collect();
        Ok(worth_recovering(hit, &[]).await?.iter().map(Register::reach).collect())
    }

    /// No machine can tell that a witness is gone. But this one may be able to tell that it is not.
    async fn check_are_stopped(&self, office: &Office, couriers: &[Courier]) -> Result<()> {
        for name in &self.terms.lost {
            if Running::find(&office.layout, &name.to_lowercase()).is_some()
                || answers_as_listed(couriers, name).await
            {
                bail!(
                    "{name} is still running, so nothing is signed: stop it for good, or `basin swap` it"
                );
            }
        }
        Ok(())
    }

    async fn check_closed_reaches(&self, office: &Office, couriers: &[Courier]) -> Result<()> {
        let named = |name| couriers.iter().find_map(|it| it.register.member(name).cloned());
        let lost = Vec::from_iter(self.terms.lost.iter().map(String::as_str).filter_map(named));
        let reaches = Vec::from_iter(couriers.iter().map(|it| it.reach));
        self.history.check(Some(&office.dir), &office.registers, &reaches, &lost).await
    }

    /// Those that countersign leave the log, so none does unless all can.
    async fn await_those_that_stay(
        &self,
        courier: &Courier,
        moved: &[(String, Address)],
    ) -> Result<()> {
        let gone = self.terms.lost.iter().chain(moved.iter().map(|(name, _)| name));
        let stays = |it: &Member| !gone.clone().any(|name| name.eq_ignore_ascii_case(&it.name));
        for witness in courier.register.newest().witnesses.iter().filter(|it| stays(it)) {
            await_answer(courier, witness).await.with_context(|| {
                format!(
                    "nothing is signed: start {0}, or give --out {0} if it is lost for good",
                    witness.name
                )
            })?;
        }
        Ok(())
    }

    /// Provisions and starts the new witnesses, and returns their entries.
    async fn provide(&self, office: &Office, couriers: &[Courier]) -> Result<Vec<Member>> {
        let mut entries = Vec::new();
        for (lost, name) in self.terms.lost.iter().zip(&self.incoming) {
            let served =
                Vec::from_iter(couriers.iter().filter(|it| it.register.last_named(lost).is_some()));
            let swap = |courier: &&Courier| {
                let action = Action::Swap {
                    outgoing: lost.clone(),
                    incoming: Newcomer::Named(name.clone()),
                };
                Request { reach: Some(courier.reach), ..action.into() }
            };
            let mut requests = Vec::from_iter(served.iter().map(swap));
            let packs = newcomers::provide(&office.layout, couriers, &mut requests)?;
            mark_as_lost(&office.layout, name, &self.terms.lost)?;
            ensure!(packs.is_empty(), "{}, and then run this command again", packs.join(".\n"));
            let Some(Newcomer::Entry(entry)) = requests.iter().find_map(|it| it.action.newcomer())
            else {
                bail!("{name} could not be provisioned");
            };
            in_each(served, async |it| await_answer(it, entry).await)
                .await
                .context("nothing is signed")?;
            entries.push(entry.clone());
        }
        Ok(entries)
    }
}

/// Whether this witness answers at the address that a roster gives it.
async fn answers_as_listed(couriers: &[Courier], name: &str) -> bool {
    match couriers.iter().find_map(|it| Some((it, it.register.last_named(name)?))) {
        Some((courier, witness)) => courier.answer_of(witness).await.is_some(),
        None => false,
    }
}

/// Returns once each answers at its new address.
async fn move_witnesses(
    office: &Office,
    couriers: &[Courier],
    moves: &[(String, Address)],
) -> Result<()> {
    for (name, address) in moves {
        match relocate(&office.layout, name, address)? {
            Moved::Before => {}
            Moved::Stopped => newcomers::start(&office.layout, vec![name.clone()])?,
            Moved::Packed(pack) => bail!(
                "start {name} at {address} with what is in {}, and run this command again",
                pack.display()
            ),
        }
        for (courier, old) in couriers.iter().filter_map(|it| Some((it, it.register.member(name)?)))
        {
            await_answer(courier, &Member { http: address.to_string(), ..old.clone() }).await?;
        }
    }
    Ok(())
}

async fn await_answer(courier: &Courier, witness: &Member) -> Result<()> {
    let began = Instant::now();
    while courier.answer_of(witness).await.is_none() {
        let (reach, Member { name, http, .. }) = (courier.reach, witness);
        ensure!(
            began.elapsed() < START_PATIENCE && !courier.is_out_of_time(),
            "{name} does not answer for {reach} at {http}"
        );
        courier.rest().await;
    }
    Ok(())
}

/// Whoever holds a witness's identity is its keeper. Returns the names of the others.
async fn countersign_here(
    office: &Office,
    courier: &Courier,
    order: &Checked,
) -> Result<Vec<String>> {
    let mut elsewhere = Vec::new();
    for witness in order.countersigners() {
        match load_identity(&office.layout.identity(&witness.name)) {
            Ok(identity) => countersign(courier, order, witness, &identity).await?,
            Err(_) => elsewhere.push(witness.name.clone()),
        }
    }
    Ok(elsewhere)
}
