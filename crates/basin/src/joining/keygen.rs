//! `basin keygen`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use basin_node::MemberEntry;
use basin_node::config::text::proved_key;
use basin_node::keys::create_signer;
use basin_protocol::Identity;
use basin_reading::{Member, NodeKey};

use crate::authority::key::{load_authority, new_passphrase};
use crate::shared::system::say;

#[derive(clap::Args)]
pub struct Args {
    /// Where to write the secret half. An existing file is never overwritten
    identity: PathBuf,
    /// The station's or witness's name. With it the output is an entry for a charter or an order;
    /// without, the public key and a proof that it is held, which name an authority
    #[arg(long)]
    name: Option<String>,
    /// Where its peers will reach it. A station needs none, if its reach has witnesses
    #[arg(long, value_name = "HOST:PORT", requires = "name")]
    peer: Option<String>,
    /// Where it will serve HTTP [default: as --peer]
    #[arg(long, value_name = "HOST:PORT", requires = "name")]
    http: Option<String>,
    /// Encrypt an authority's key. The passphrase is asked for, or read from the file that
    /// BASIN_PASSPHRASE_FILE names
    #[arg(long, conflicts_with = "name")]
    passphrase: bool,
    // Gains a public half that was lost. Off, since whoever replaces a stolen key must never be handed
    // the old one for new. No gain was measured (journal/operating/operators-slips.md).
    /// Make nothing, and print the same again for a key that exists
    #[arg(long, conflicts_with = "passphrase")]
    show: bool,
}

impl Args {
    fn key(&self) -> Result<Identity> {
        if self.show {
            return load_authority(&self.identity);
        }
        let file = self.identity.display();
        ensure!(
            !self.identity.exists(),
            "{file} exists, and is never overwritten. `basin keygen {file} --show` prints its public half again"
        );
        let passphrase = self.passphrase.then(new_passphrase).transpose()?;
        create_signer(&self.identity, passphrase.as_deref().map(String::as_str))
    }
}

pub fn run(args: Args) -> Result<()> {
    let Some(name) = args.name.clone() else { return say(proved_key(&args.key()?)) };
    let peer = args.peer.clone().unwrap_or_else(|| MemberEntry::NO_ADDRESS.into());
    let http = args.http.clone().unwrap_or_else(|| peer.clone());
    let unkeyed = Member { name, key: NodeKey([0; 32]), peer, http };
    ensure!(unkeyed.is_well_formed(), "the name and the addresses must each be one word");
    let mut entry = MemberEntry::from(unkeyed);
    entry.check()?;
    entry.key = args.key()?.key();
    say(toml::to_string(&entry)?.trim_end())
}
