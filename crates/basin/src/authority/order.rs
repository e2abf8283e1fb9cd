//! `basin order`: signing an order on a machine that needs no network, and sending it from
//! another that holds no secret.
//!
//! The signer cannot ask the witnesses whether the last roster is settled (R2). So it takes the
//! operator's word, and `send` checks again before anybody sees the order.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use basin_node::MemberEntry;
use basin_node::keys::load_identity;
use basin_protocol::roster::{Amendment, Change, EntryId, Order};
use basin_protocol::statement::{Digest, decode, encode};
use basin_reading::{Epoch, Member, Roster};

use super::amend::NewSettings;
use super::courier::Courier;
use super::register::{Register, key_in};
use super::retire::{Absent, erase_before};
use crate::show;
use crate::system::{block_on, note, now_ms, say};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Sign a roster that gives one station's place to another
    Swap {
        #[command(flatten)]
        amending: Amending,
        /// The station that leaves
        #[arg(long = "out", value_name = "NAME")]
        outgoing: String,
        /// What `basin keygen` printed for the station that takes its place
        #[arg(long = "in", value_name = "FILE")]
        incoming: PathBuf,
    },
    /// Sign a roster with one more witness. To swap a witness, add one and then remove one
    AddWitness {
        #[command(flatten)]
        amending: Amending,
        /// What `basin keygen` printed for it
        #[arg(long = "in", value_name = "FILE")]
        incoming: PathBuf,
    },
    /// Sign a roster with one witness fewer
    RemoveWitness {
        #[command(flatten)]
        amending: Amending,
        #[arg(long = "out", value_name = "NAME")]
        outgoing: String,
    },
    /// Sign a roster with other settings
    Set {
        #[command(flatten)]
        amending: Amending,
        #[command(flatten)]
        settings: NewSettings,
    },
    /// Sign a roster in which a station or witness has another address
    Move {
        #[command(flatten)]
        amending: Amending,
        #[arg(long)]
        name: String,
        /// Where its peers will reach it
        #[arg(long, value_name = "HOST:PORT")]
        peer: String,
        /// Where it will serve HTTP [default: as --peer]
        #[arg(long, value_name = "HOST:PORT")]
        http: Option<String>,
    },
    /// Ask the witnesses which sharing of the key is safe to keep, and print its name
    Choose {
        #[command(flatten)]
        errand: Errand,
        #[command(flatten)]
        absent: Absent,
    },
    /// Sign an order to erase every sharing before one
    Retire {
        #[command(flatten)]
        signing: Signing,
        /// What `basin order choose` printed
        #[arg(long, value_name = "SHARING", value_parser = parse_sharing)]
        keep: EntryId,
    },
    /// Hand a signed order to its reach, and wait until it is carried out
    Send {
        order: PathBuf,
        #[command(flatten)]
        errand: Errand,
    },
}

#[derive(clap::Args)]
pub struct Signing {
    /// Where to write the order, which is no secret
    order: PathBuf,
    /// The authority's own copy of the charter. Every roster that it signs is kept beside that
    #[arg(long, value_name = "FILE")]
    charter: PathBuf,
    /// The authority's secret key
    #[arg(long, value_name = "FILE")]
    authority: PathBuf,
}

#[derive(clap::Args)]
pub struct Amending {
    #[command(flatten)]
    signing: Signing,
    /// The roster in force, as /v1/reaches/REACH/roster gives it
    #[arg(long)]
    generation: u64,
    /// The time that the order needs to get to the reach. The roster holds from two ticks later
    #[arg(long, default_value_t = 600)]
    after_s: u32,
}

#[derive(clap::Args)]
pub struct Errand {
    /// A copy of the reach's charter. The rosters that follow it are kept beside it
    #[arg(long, value_name = "FILE")]
    charter: PathBuf,
    /// A relay or witness to ask for those, if the witnesses known here have all left
    #[arg(long, value_name = "URL")]
    server: Vec<String>,
    /// How long to wait, beyond a roster's date
    #[arg(long, default_value_t = 180)]
    timeout_s: u32,
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Swap { amending, outgoing, incoming } => amending.write(|before| {
                let is_witness = before.witnesses.iter().any(|it| it.name == outgoing);
                ensure!(
                    !is_witness,
                    "{outgoing} is a witness: use add-witness, then remove-witness"
                );
                let outgoing = key_in(before, &outgoing)?;
                Ok(Change::SwapStation { outgoing, incoming: read_entry(&incoming)? })
            }),
            Self::AddWitness { amending, incoming } => {
                amending.write(|_| Ok(Change::AddWitness(read_entry(&incoming)?)))
            }
            Self::RemoveWitness { amending, outgoing } => {
                amending.write(|before| Ok(Change::RemoveWitness(key_in(before, &outgoing)?)))
            }
            Self::Set { amending, settings } => {
                amending.write(|before| Ok(Change::Settings(settings.over(before.settings))))
            }
            Self::Move { amending, name, peer, http } => amending.write(|before| {
                let (key, http) = (key_in(before, &name)?, http.unwrap_or_else(|| peer.clone()));
                let entry = MemberEntry { name, key, peer, http };
                entry.check()?;
                Ok(Change::Readdress { member: key, peer: entry.peer, http: entry.http })
            }),
            Self::Choose { errand, absent } => block_on(async {
                let chosen = absent.choose(&errand.courier(0).await?).await?;
                chosen.map_or(Ok(()), |sharing| say(sharing_name(sharing)))
            }),
            Self::Retire { signing, keep } => {
                let authority = load_identity(&signing.authority)?;
                let order = Order::Keep(Register::open(&signing.charter)?.keep(&authority, keep)?);
                signing.save(&order, &format!("erase every sharing before record {}", keep.slot))
            }
            Self::Send { order, errand } => block_on(errand.send(&order)),
        }
    }
}

impl Amending {
    /// Asked for the same roster again, it writes the order that it signed the first time.
    fn write(self, change: impl FnOnce(&Roster) -> Result<Change>) -> Result<()> {
        let (authority, generation) = (load_identity(&self.signing.authority)?, self.generation);
        let mut register = Register::open(&self.signing.charter)?;
        let (rosters, newest) = (register.rosters(), register.newest().generation);
        let before = rosters.get(generation).with_context(|| {
            format!("the newest roster here is {newest}: this is not the authority's own charter")
        })?;
        let change = change(before)?;
        let amendment = match rosters.get(generation + 1).and_then(|it| it.amendment.clone()) {
            Some(signed) if signed.change == change => signed,
            Some(signed) => bail!(
                "roster {} is signed already, to {}. No other can take its place: send it",
                signed.generation,
                register.describe(&signed.change)
            ),
            None => {
                let from_epoch = register.date(u64::from(self.after_s) * 1000);
                register.amend(&authority, change, from_epoch)?
            }
        };
        let from = show::time(register.rosters().schedule().tick_ms(amendment.from_epoch));
        let what = format!("{}, from {from}", register.describe(&amendment.change));
        self.signing.save(&Order::Amend(amendment), &what)
    }
}

impl Signing {
    fn save(&self, order: &Order, what: &str) -> Result<()> {
        let path = self.order.display();
        fs::write(&self.order, encode(order)).with_context(|| format!("cannot write {path}"))?;
        note(format_args!("{path} is the order to {what}"));
        Ok(())
    }
}

impl Errand {
    async fn send(&self, path: &Path) -> Result<()> {
        let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        let order = decode(&bytes).ok().with_context(|| format!("{} is no order", path.display()));
        match order? {
            Order::Amend(amendment) => self.send_roster(&amendment).await,
            Order::Keep(keep) => {
                let courier = self.courier(0).await?;
                let roster = courier.roster(keep.statement.generation)?;
                let is_genuine = keep.check(roster.scope, &roster.settings.authority).is_ok();
                ensure!(is_genuine, "the order is not signed by the reach's authority");
                erase_before(&courier, keep).await
            }
        }
    }

    async fn send_roster(&self, amendment: &Amendment) -> Result<()> {
        let mut courier = self.courier(amendment.from_epoch).await?;
        let (reach, generation) = (courier.reach, amendment.generation);
        let before = generation.saturating_sub(1);
        amendment.verify(courier.roster(before)?).context("the order is refused")?;
        let newest = courier.register.newest().generation;
        ensure!(newest <= generation, "the order is stale: {reach} has roster {newest}");

        // Nodes that start from this charter read what is beside it, so that too must wait.
        if !courier.ask(before).await?.says(|keys| keys.generation >= generation) {
            courier.await_settled(before).await?;
        }
        courier.register.record(amendment).context("the authority has signed two rosters")?;
        courier.deliver(generation).await?;
        courier.see_through(generation).await?;
        courier.await_settled(generation).await?;
        note(format_args!("{reach}: the next order takes --generation {generation}"));
        Ok(())
    }

    /// Its time runs from the tick of `from_epoch`, if that is still to come.
    async fn courier(&self, from_epoch: Epoch) -> Result<Courier> {
        let register = Register::open(&self.charter)?;
        let until_ms = register.rosters().schedule().tick_ms(from_epoch).saturating_sub(now_ms());
        let patience = Duration::from_millis(until_ms) + Duration::from_secs(self.timeout_s.into());
        Courier::new(register, &self.server, patience).await
    }
}

fn read_entry(path: &Path) -> Result<Member> {
    let read = || {
        let entry: MemberEntry = toml::from_str(&fs::read_to_string(path)?)?;
        entry.check()?;
        anyhow::Ok(entry.into())
    };
    read().with_context(|| format!("{} is not what `basin keygen --name` prints", path.display()))
}

fn sharing_name(sharing: EntryId) -> String {
    format!("{}-{}", sharing.slot, hex::encode(sharing.digest.0))
}

fn parse_sharing(name: &str) -> Result<EntryId> {
    let parse = || {
        let (slot, digest) = name.split_once('-')?;
        let digest = Digest(hex::FromHex::from_hex(digest).ok()?);
        Some(EntryId { slot: slot.parse().ok()?, digest })
    };
    parse().context("a sharing's name is a number, a hyphen and 64 hexadecimal digits")
}
