//! `basin order`: signing an order on a machine that needs no network, and sending it from
//! another that holds no secret.
//!
//! The signer cannot ask the witnesses whether the last roster has taken hold (R2). So it is brought
//! a receipt, in which their own signatures show that, and what time it is at the least. It shows
//! who has confirmed a new share (K6), too.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use basin_node::MemberEntry;
use basin_node::files::{self, PUBLIC_MODE};
use basin_protocol::roster::{Amendment, Change, Order};
use basin_protocol::statement::{decode, encode};
use basin_reading::{Epoch, Member, Roster};
use serde::de::DeserializeOwned;

use super::amend::NewSettings;
use super::courier::Courier;
use super::found::{self, Founders};
use super::key::load_authority;
use super::proofs::Receipt;
use super::register::{Clock, Register, key_in};
use super::retire::{Absent, erase_before};
use crate::show;
use crate::system::{block_on, note, now_ms};

/// A clock that is wrong can put a roster's date off by no more, and none can be signed until then.
const CLOCK_SLACK_MS: u64 = 30_000;
const DAY_S: i64 = 24 * 60 * 60;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Fetch the proof that the newest roster has taken hold, and of who holds a share, which signing needs
    Receipt {
        /// Where to write it. It is no secret
        receipt: PathBuf,
        #[command(flatten)]
        errand: Errand,
    },
    /// Sign an order to make the reach's key without founders that are absent or do not answer
    Found {
        #[command(flatten)]
        signing: Signing,
        #[command(flatten)]
        founders: Founders,
    },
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
        // Gains a swap at once, with no `retire` first. Off, since two leavers' disks and 14 liars
        // hold 16 shares. Turn it on when the leaver is stolen, and retire soon after. No gain was
        // measured (journal/bug-44-old-shares-stay.md).
        /// Sign though an earlier leaver's share is not erased, as for a stolen station. The two
        /// disks and the liars may then give the key
        #[arg(long)]
        despite_old_shares: bool,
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
        // Gains a removal at once. Off, since the leaver may hold the only copy of old readings.
        // Turn it on when those are lost anyway, or the leaver is stolen. No gain was measured
        // (journal/bug-114-history-left-behind.md).
        /// Sign though the witnesses that stay lack some of the history, as when that is lost for
        /// good. Keep the leaver's archive
        #[arg(long)]
        despite_lacking_history: bool,
        #[command(flatten)]
        absent: Absent,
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
    /// Sign an order to erase old shares, though not every station has confirmed a new one
    Retire {
        #[command(flatten)]
        signing: Signing,
        /// What `basin order receipt` wrote for the roster in force
        #[arg(long, value_name = "FILE")]
        receipt: PathBuf,
        #[command(flatten)]
        absent: Absent,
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
    /// What `basin order receipt` wrote for the roster in force
    #[arg(long, value_name = "FILE")]
    receipt: PathBuf,
    /// The time from fetching the receipt until the order gets to the reach. The roster holds from
    /// a little later
    #[arg(long, default_value_t = 600, value_parser = clap::value_parser!(u32).range(..=DAY_S))]
    after_s: u32,
    #[command(flatten)]
    clock: Clock,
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
            Self::Receipt { receipt, errand } => block_on(errand.fetch_receipt(&receipt)),
            Self::Found { signing, founders } => {
                let authority = load_authority(&signing.authority)?;
                let waiver = founders.waive(&Register::open(&signing.charter)?, &authority)?;
                signing.save(&Order::Found(waiver), &founders.describe())
            }
            Self::Swap { amending, outgoing, incoming, despite_old_shares } => amending
                .write_accepting(despite_old_shares, &[], |before| {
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
            Self::RemoveWitness { amending, outgoing, despite_lacking_history, absent } => amending
                .write_accepting(despite_lacking_history, &absent.without, |before| {
                    Ok(Change::RemoveWitness(key_in(before, &outgoing)?))
                }),
            Self::Set { amending, settings } => {
                amending.write(|before| Ok(Change::Settings(settings.over(before.settings))))
            }
            Self::Move { amending, name, peer, http } => amending.write(|before| {
                let (key, http) = (key_in(before, &name)?, http.unwrap_or_else(|| peer.clone()));
                let entry = MemberEntry { name, key, peer, http };
                entry.check()?;
                Ok(Change::Readdress { member: key, peer: entry.peer, http: entry.http })
            }),
            Self::Retire { signing, receipt, absent } => signing.retire(&receipt, &absent),
            Self::Send { order, errand } => block_on(errand.send(&order)),
        }
    }
}

impl Amending {
    fn write(self, change: impl FnOnce(&Roster) -> Result<Change>) -> Result<()> {
        self.write_accepting(false, &[], change)
    }

    /// Asked for the same roster again, it writes the order that it signed the first time.
    fn write_accepting(
        self,
        its_risk: bool,
        without: &[String],
        change: impl FnOnce(&Roster) -> Result<Change>,
    ) -> Result<()> {
        let (authority, receipt) =
            (load_authority(&self.signing.authority)?, read::<Receipt>(&self.receipt, "receipt")?);
        let mut register = Register::open(&self.signing.charter)?;
        let (rosters, generation) = (register.rosters(), receipt.generation);
        let (fetched_ms, reports) = (receipt.fetched_ms(rosters), receipt.reports());
        let proofs = receipt.check(rosters)?;
        let change = change(&rosters.since(generation)[0])?;
        let amendment = match rosters.get(generation + 1).and_then(|it| it.amendment.clone()) {
            Some(signed) if signed.change == change => signed,
            Some(signed) => bail!(
                "roster {} is signed already, to {}. No other can take its place: send it",
                signed.generation,
                register.describe(&signed.change)
            ),
            None => {
                proofs.check_hold(rosters.newest())?;
                if let Some(risk) = register.exposure(&proofs, &change).filter(|_| !its_risk) {
                    bail!("{risk}. Retire them first, or accept that with --despite-old-shares");
                }
                ensure!(
                    its_risk || !register.loses_history(&proofs, &reports, &change),
                    "too few of the witnesses that stay have copied the history. Bring a new receipt \
                     once their /healthz is 200, or accept that with --despite-lacking-history"
                );
                if let Some(risk) = register.loses_parts(&proofs, &change, without) {
                    bail!("{risk}. If they are up, bring a new receipt");
                }
                let delay_ms = u64::from(self.after_s) * 1000;
                let start_ms = start_ms(fetched_ms?, now_ms(), delay_ms)?;
                if let Some(risk) = register.loses_quorum(&reports, &change) {
                    bail!(
                        "{risk}. Bring back, or swap, the one that is out, and bring a new receipt"
                    );
                }
                let signer = (&authority, self.signing.authority.as_path());
                register.amend(signer, change, &proofs, (start_ms, self.clock), delay_ms)?
            }
        };
        let from = show::time(register.rosters().schedule().tick_ms(amendment.from_epoch));
        let what = format!("{}, from {from}", register.describe(&amendment.change));
        self.signing.save(&Order::Amend(amendment), &what)
    }
}

/// When an order's delay begins. The signer has no network, so its clock may be anywhere.
fn start_ms(fetched_ms: u64, clock_ms: u64, delay_ms: u64) -> Result<u64> {
    let start_ms = clock_ms.min(fetched_ms.saturating_add(CLOCK_SLACK_MS));
    ensure!(
        clock_ms <= start_ms + delay_ms,
        "the clock here says {}, and the receipt was fetched at {}, which is longer ago than \
         --after-s. Set the clock if it is wrong, or else bring a new receipt",
        show::time(clock_ms),
        show::time(fetched_ms)
    );
    Ok(start_ms)
}

impl Signing {
    fn retire(&self, receipt: &Path, absent: &Absent) -> Result<()> {
        let (authority, register) =
            (load_authority(&self.authority)?, Register::open(&self.charter)?);
        absent.check(register.rosters())?;
        let proofs = read::<Receipt>(receipt, "receipt")?.check(register.rosters())?;
        let keep = register.keep(&authority, &proofs, &absent.without)?;
        let what = format!("erase every sharing before record {}", keep.statement.sharing.slot);
        self.save(&Order::Keep(keep), &what)
    }

    fn save(&self, order: &Order, what: &str) -> Result<()> {
        let path = self.order.display();
        files::replace(&self.order, &encode(order), PUBLIC_MODE)
            .with_context(|| format!("cannot write {path}"))?;
        note(format_args!("{path} is the order to {what}"));
        Ok(())
    }
}

impl Errand {
    async fn fetch_receipt(&self, path: &Path) -> Result<()> {
        let courier = self.courier(0).await?;
        let (roster, name) = (courier.register.newest(), path.display());
        courier.await_settled(roster.generation).await?;
        let reports = courier.check_register().await?;
        let receipt = courier.proofs_with_confirmations().await.receipt(&roster, now_ms());
        files::replace(path, &encode(&receipt.with_reports(reports)), PUBLIC_MODE)
            .with_context(|| format!("cannot write {name}"))?;
        note(format_args!(
            "{name} is the receipt for roster {} of {}",
            roster.generation, roster.reach
        ));
        Ok(())
    }

    async fn send(&self, path: &Path) -> Result<()> {
        match read(path, "order")? {
            Order::Found(waiver) => found::deliver(&self.courier(0).await?, waiver).await,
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

        courier.register.record(amendment).context("the authority has signed two rosters")?;
        courier.deliver(generation).await?;
        courier.see_through(generation).await
    }

    /// Its time runs from the tick of `from_epoch`, if that is still to come.
    async fn courier(&self, from_epoch: Epoch) -> Result<Courier> {
        let register = Register::open(&self.charter)?;
        let until_ms = register.rosters().schedule().tick_ms(from_epoch).saturating_sub(now_ms());
        let patience = Duration::from_millis(until_ms) + Duration::from_secs(self.timeout_s.into());
        Courier::new(register, &self.server, patience).await
    }
}

fn read<T: DeserializeOwned>(path: &Path, kind: &str) -> Result<T> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    decode(&bytes).ok().with_context(|| format!("{} is no {kind}", path.display()))
}

fn read_entry(path: &Path) -> Result<Member> {
    let read = || {
        let entry: MemberEntry = toml::from_str(&fs::read_to_string(path)?)?;
        entry.check()?;
        anyhow::Ok(entry.into())
    };
    read().with_context(|| format!("{} is not what `basin keygen --name` prints", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn r2_a_signer_whose_clock_is_ahead_puts_no_roster_off() {
        let (fetched_ms, delay_ms) = (1_800_000_000_000, 600_000);
        let start = |ahead_ms| start_ms(fetched_ms, fetched_ms + ahead_ms, delay_ms);
        assert_eq!(start(5000).unwrap(), fetched_ms + 5000);
        assert_eq!(start(delay_ms).unwrap(), fetched_ms + CLOCK_SLACK_MS);
        assert!(start(3_600_000).unwrap_err().to_string().contains("the clock here"));
    }
}
