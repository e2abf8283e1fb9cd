//! `basin order`: signing an order on a machine that needs no network, and sending it from
//! another that holds no secret.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use basin_node::keys::load_identity;
use basin_node::{CharterFile, MemberEntry};
use basin_protocol::keeper::{Change, Order, SignedOrder};

use super::courier::Courier;
use crate::source::read_key;
use crate::system::{block_on, note, now_ms};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Sign an order to give one station's or witness's place to another
    Swap {
        #[command(flatten)]
        signing: Signing,
        /// The member that leaves
        #[arg(long = "out", value_name = "NAME")]
        outgoing: String,
        /// What `basin keygen` printed for the member that takes its place
        #[arg(long = "in", value_name = "FILE")]
        incoming: PathBuf,
    },
    /// Sign an order to erase the shares of all earlier generations
    Retire(Signing),
    /// Hand a signed order to its reach, and wait until it is carried out
    Send(Sending),
}

#[derive(clap::Args)]
pub struct Signing {
    /// Where to write the order, which is no secret
    order: PathBuf,
    /// The reach's charter
    #[arg(long, value_name = "FILE")]
    charter: PathBuf,
    /// The authority's secret key
    #[arg(long, value_name = "FILE")]
    authority: PathBuf,
    /// The generation now in force, as /v1/reaches/REACH/roster gives it
    #[arg(long)]
    generation: u64,
    #[arg(long, default_value_t = 24)]
    valid_hours: u16,
}

#[derive(clap::Args)]
pub struct Sending {
    order: PathBuf,
    /// The reach's charter
    #[arg(long, value_name = "FILE")]
    charter: PathBuf,
    /// The reach's public key, in PEM
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// A relay or station to ask for the roster, besides the founders
    #[arg(long, value_name = "URL")]
    server: Vec<String>,
    /// How long to wait
    #[arg(long, default_value_t = 180)]
    timeout_s: u64,
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Swap { signing, outgoing, incoming } => {
                signing.write(Change::Swap { outgoing, incoming: read_entry(&incoming)?.into() })
            }
            Self::Retire(signing) => signing.write(Change::Retire),
            Self::Send(sending) => block_on(sending.send()),
        }
    }
}

impl Signing {
    fn write(self, change: Change) -> Result<()> {
        const HOUR_MS: u64 = 60 * 60 * 1000;
        let (charter, authority) =
            (CharterFile::load(&self.charter)?, load_identity(&self.authority)?);
        let (reach, generation, issued_ms) = (charter.reach, self.generation, now_ms());
        let key_file = self.authority.display();
        ensure!(authority.key() == charter.authority, "{key_file} is not {reach}'s authority");
        let expires_ms = issued_ms + u64::from(self.valid_hours) * HOUR_MS;
        let signed = Order { reach, generation, issued_ms, expires_ms, change }.sign(&authority);
        fs::write(&self.order, signed.to_bytes())
            .with_context(|| format!("cannot write {}", self.order.display()))?;
        note(format_args!("{} orders {reach} to {}", self.order.display(), signed.order.change));
        Ok(())
    }
}

impl Sending {
    async fn send(self) -> Result<()> {
        let charter = CharterFile::load(&self.charter)?;
        let read = || anyhow::Ok(SignedOrder::from_bytes(&fs::read(&self.order)?)?);
        let signed = read().with_context(|| format!("cannot read {}", self.order.display()))?;
        let founders = charter.founders.iter().map(|founder| &founder.http);
        let servers: Vec<_> = self.server.iter().chain(founders).map(String::as_str).collect();
        let key = read_key(&self.key)?;
        let mut courier = Courier::find(charter.reach, key, charter.schedule, &servers).await?;
        courier.carry(&signed, Duration::from_secs(self.timeout_s)).await
    }
}

fn read_entry(path: &Path) -> Result<MemberEntry> {
    let read = || {
        let entry: MemberEntry = toml::from_str(&fs::read_to_string(path)?)?;
        entry.check()?;
        anyhow::Ok(entry)
    };
    read().with_context(|| format!("{} is not what `basin keygen --name` prints", path.display()))
}
