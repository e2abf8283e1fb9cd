//! `basin enrol`, which writes all that a new site must be told of the basin.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use basin_api::wire::{Encoded, key_to_pem};
use basin_cluster::{Address, Layout};
use basin_node::CharterFile;
use basin_node::config::read_toml;
use basin_node::config::text::parse_proved_key;
use basin_node::files::{self, PRIVATE_MODE};
use basin_node::keys::{load_pin, save_pin};
use basin_protocol::statement::encode;
use basin_reading::{NodeKey, Roster};

use crate::authority::register::Register;
use crate::authority::witness_client::{Courier, in_each};
use crate::shared::desk_files::{Enrolment, Reach};
use crate::shared::missing_reaches::warn_of_missing_reaches;
use crate::shared::source::proven_key;
use crate::shared::system::{note, say};

const HEADING: &str = "# Written by `basin enrol`. Give it to a new site, for `basin join`.\n";

#[derive(clap::Args)]
pub struct Args {
    /// The desk's directory, with the charters if there are any yet. It is made if need be
    dir: PathBuf,
    /// What `basin keygen` printed for the authority [default: the reaches' authority]
    #[arg(long, value_name = "FILE")]
    authority: Option<PathBuf>,
    /// Where each witness serves HTTP, or will [default: the reaches' witnesses]
    #[arg(long, value_name = "HOST:PORT,…", value_delimiter = ',')]
    witnesses: Vec<Address>,
    /// Likewise for each relay [default: as last time]
    #[arg(long, value_name = "HOST:PORT,…", value_delimiter = ',')]
    relays: Vec<Address>,
}

impl Enrolment {
    fn has(&self, register: &Register) -> bool {
        self.reaches.iter().any(|it| it.is_of(register))
    }

    /// A charter names its own authority, so a forger can sign one too. One that has come to the desk
    /// since this enrolment must be signed by an authority that the desk knew, or has been `given`.
    fn check_new_charters(&self, given: Option<NodeKey>, all: &[(PathBuf, Courier)]) -> Result<()> {
        let (known, new): (Vec<_>, Vec<_>) = all.iter().partition(|(_, it)| self.has(&it.register));
        let known = Vec::from_iter(known.iter().map(|(_, it)| &it.register));
        let ever =
            known.iter().flat_map(|it| it.rosters().since(0)).map(|it| it.settings.authority);
        let ever = BTreeSet::from_iter(ever);
        let current = Register::current_among(known.iter().copied());
        let present = current.iter().map(|it| it.newest().settings.authority).chain(given);
        let unused = Some(self.authority).filter(|it| !ever.contains(it));
        let present = BTreeSet::from_iter(present.chain(unused));
        for (path, Courier { register, .. }) in new {
            let charter = CharterFile::read(path)?;
            // A former key may have been stolen, so its charter counts only once that has a present one.
            let has_handed_over = present.contains(&register.newest().settings.authority);
            let mut signers = present.iter().chain(ever.iter().filter(|_| has_handed_over));
            ensure!(
                signers.any(|it| charter.is_signed_by(it)),
                "{} is not signed by this desk's authority: fetch it again from the authority's machine. \
                 If the authority has a new key, give --authority. If you wrote the charter by hand, \
                 delete {} and enrol anew",
                path.display(),
                Layout::ENROLMENT
            );
        }
        Ok(())
    }
}

impl Reach {
    fn is_of(&self, register: &Register) -> bool {
        Roster::from(self.charter.clone()) == ***register.rosters().charter()
    }

    /// Learns the key by the witnesses' proof, which for a closed reach may come from `servers`. The desk
    /// keeps it, and hands it out without a proof only if the `last` enrolment had it for that charter.
    async fn fetch(
        charter: &Path,
        mut courier: Courier,
        servers: &[String],
        last: &[Self],
    ) -> Result<(Self, Register)> {
        let (reach, answered) = (courier.reach, courier.ask().await?.answered());
        let pin = charter.with_file_name(format!("{reach}.pem"));
        let mut proved = courier.state().founding.and_then(|it| it.group_key());
        if proved.is_none() && !courier.register.newest().is_open() {
            // The witnesses of a closed reach may all have left.
            let servers = Vec::from_iter(servers.iter().map(String::as_str));
            proved = proven_key(&courier.client, courier.register.rosters(), &servers).await;
        }
        proved.iter().try_for_each(|key| save_pin(&pin, key))?;
        let (key, generation) = (load_pin(&pin)?, courier.register.newest().generation);
        if let Some(pem) = key.as_ref().map(key_to_pem) {
            let gave_it = |it: &Self| it.is_of(&courier.register) && it.key.as_ref() == Some(&pem);
            ensure!(
                proved.is_some() || last.iter().any(gave_it),
                "no witness proves that {} is the key of {}. If {reach} is being commissioned anew, that \
                 is the old key: delete it. Otherwise start a witness, or name one with --witnesses. \
                 For a closed reach a relay will do",
                pin.display(),
                charter.display()
            );
        }
        let kept = key.map_or("no key yet".into(), |_| format!("key in {}", pin.display()));
        let doubt = match (courier.register.newest().is_open(), answered) {
            (false, _) => " (closed)",
            (true, 0) => " (no witness answers for it)",
            (true, _) => "",
        };
        note(format_args!("{reach}: roster {generation}, {kept}{doubt}"));
        let later = courier.register.rosters().since(1).iter().flat_map(|it| &it.amendment);
        let amendments = later.map(|it| Encoded(encode(it).into())).collect();
        let (key, charter) = (key.as_ref().map(key_to_pem), CharterFile::read(charter)?);
        Ok((Self { key, amendments, charter }, courier.register))
    }
}

pub async fn run(args: Args) -> Result<()> {
    let path = Enrolment::path_in(&args.dir);
    let mut servers =
        Vec::from_iter(args.witnesses.iter().chain(&args.relays).map(Address::to_string));
    let mut seen = BTreeSet::new();
    for address in servers.iter().map(|it| it.to_ascii_lowercase()) {
        ensure!(
            seen.insert(address.clone()),
            "{address} is given twice, but each witness and relay needs its own address"
        );
    }
    let given = args.authority.as_deref().map(read_authority).transpose()?;
    let last = path.exists().then(|| read_toml::<Enrolment>(&path)).transpose()?;
    servers.extend(last.iter().filter(|_| args.relays.is_empty()).flat_map(|it| it.relays.clone()));
    fs::create_dir_all(&args.dir).with_context(|| format!("cannot make {}", args.dir.display()))?;
    // This refuses two charters of one reach.
    Register::open_any(&args.dir)?;
    // After a restore, every witness that the desk knows may have left, so `servers` are asked too.
    let couriers = in_each(CharterFile::find_in(&args.dir)?, async |it| {
        Ok((it.clone(), Courier::new(Register::open(&it)?, &servers, Duration::ZERO).await?))
    });
    let couriers = couriers.await?;
    last.iter().try_for_each(|it| it.check_new_charters(given, &couriers))?;
    let handed_out = last.as_ref().map_or(&[][..], |it| &it.reaches);
    let fetched =
        in_each(couriers, async |(path, it)| Reach::fetch(&path, it, &servers, handed_out).await);
    let (reaches, registers): (_, Vec<_>) = fetched.await?.into_iter().unzip();

    let rosters =
        Vec::from_iter(Register::current_among(&registers).into_iter().map(Register::newest));
    let mut authorities = BTreeSet::from_iter(rosters.iter().map(|it| it.settings.authority));
    ensure!(
        given.is_some() || authorities.len() < 2,
        "the reaches' authorities differ: give --authority"
    );
    let authority = given.or(authorities.pop_first()).or(last.as_ref().map(|it| it.authority));
    let seated = rosters.iter().flat_map(|it| &it.witnesses).map(|it| it.http.clone());
    let mut enrolment = Enrolment {
        authority: authority.context("there is no reach yet, so give --authority")?,
        token: hex::encode(rand::random::<[u8; 16]>()),
        witnesses: args.witnesses.iter().map(Address::to_string).chain(seated).collect(),
        relays: args.relays.iter().map(Address::to_string).collect(),
        reaches,
    };
    if let Some(Enrolment { token, witnesses, relays, .. }) = last {
        enrolment.token = token;
        for (new, old) in [(&mut enrolment.witnesses, witnesses), (&mut enrolment.relays, relays)] {
            if new.is_empty() {
                *new = old;
            }
        }
    }
    ensure!(!enrolment.witnesses.is_empty(), "there is no reach yet, so give --witnesses");
    let text = HEADING.to_owned() + &toml::to_string(&enrolment)?;
    files::replace(&path, text.as_bytes(), PRIVATE_MODE)
        .with_context(|| format!("cannot write {}", path.display()))?;
    warn_of_missing_reaches(&args.dir).await;
    say(format_args!("Wrote {}. Give it to each new site, for `basin join`.", path.display()))
}

fn read_authority(path: &Path) -> Result<NodeKey> {
    const ADVICE: &str = "`basin keygen authority.key --show` prints the public half";
    let read = || {
        let bytes = fs::read(path)?;
        let text = basin_node::table::text(&bytes);
        ensure!(!text.trim().is_empty(), "it is empty. {ADVICE}");
        ensure!(
            !text.contains("PRIVATE KEY"),
            "it is the secret half, which the desk does not need. {ADVICE}"
        );
        Ok(parse_proved_key(text.trim())?)
    };
    read().with_context(|| format!("cannot use --authority {}", path.display()))
}
