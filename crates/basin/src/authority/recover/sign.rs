//! Drafting a recovery from the evidence, showing it to the operator, and signing it (O12).

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use basin_cluster::Address;
use basin_protocol::disaster_recovery::{Draft, Evidence, Finding, Wishes};
use basin_protocol::statement::Digest;
use basin_reading::Member;

use super::losses::Losses;
use super::order::{Checked, hash};
use super::words;
use crate::authority::bundle::{Bundle, Chain, RecoveryOrder};
use crate::authority::checks::check_addresses;
use crate::authority::key::load_authority;
use crate::authority::register::Register;
use crate::authority::sheet::read_entry;
use crate::authority::signer::{Signer, is_confirmed};
use crate::shared::system::{note, say};

/// What the operator asks of a recovery, in every reach.
#[derive(clap::Args)]
pub struct Terms {
    /// The witnesses that are lost. You vouch that they are stopped for good
    #[arg(long = "out", value_name = "NAMES", value_delimiter = ',')]
    pub lost: Vec<String>,
    /// A new address for a witness that stays
    #[arg(long = "move", value_name = "NAME=HOST:PORT", value_parser = parse_move)]
    pub moves: Vec<(String, Address)>,
    /// A new delay bound
    #[arg(long)]
    pub delta_ms: Option<u64>,
    /// After a fork of the rosters: the hash of the true branch, as the refusal shows it. One for each reach
    #[arg(long, value_name = "HASHES", value_delimiter = ',')]
    branch: Vec<String>,
    /// The key that a dropped branch of the rosters has made the authority, if one has
    #[arg(long, value_name = "FILE")]
    second_authority: Vec<PathBuf>,
    #[command(flatten)]
    pub losses: Losses,
    // Gains signing without a terminal. Off, since the operator must read what it vouches for. Turn it
    // on in a rehearsed script. No gain was measured (journal/keys/recovering-a-reach.md).
    /// Vouch and sign without being asked
    #[arg(short, long)]
    yes: bool,
}

fn parse_move(text: &str) -> Result<(String, Address), &'static str> {
    let (name, address) = text.split_once('=').ok_or("it is like w2=dam9.example.org:7000")?;
    Ok((name.into(), address.parse()?))
}

#[derive(clap::Args)]
pub struct SignArgs {
    /// What `basin recover collect` wrote
    evidence: PathBuf,
    /// Where to write the order, which is no secret
    #[arg(short, long, value_name = "ORDER")]
    output: PathBuf,
    /// The authority's secret key, in a file or a pipe
    #[arg(long, value_name = "FILE", default_value = "authority.key")]
    authority: PathBuf,
    /// The entry of the new witness for each of --out, as `basin keygen --name` prints it
    #[arg(long = "in", value_name = "ENTRIES", value_delimiter = ',')]
    incoming: Vec<PathBuf>,
    #[command(flatten)]
    terms: Terms,
}

impl SignArgs {
    pub fn run(self) -> Result<()> {
        let Bundle::Evidence(collected) = Bundle::read(&self.evidence)? else {
            bail!("{} is not what `basin recover collect` writes", self.evidence.display());
        };
        let reaches = collected.into_iter().map(|(chain, it)| Ok((chain.check()?, it)));
        let reaches = reaches.collect::<Result<Vec<_>>>()?;
        let newcomers =
            self.incoming.iter().map(|it| read_entry(it)).collect::<Result<Vec<_>>>()?;
        self.terms.check(reaches.iter().map(|(it, _)| it), newcomers.len())?;
        let signer = Signer::open(&self.authority, &self.output)?;
        let orders = self.terms.sign(&signer, &reaches, &newcomers, &self.output)?;
        note(format_args!(
            "Signed. Give {} to each witness's keeper, for `basin recover countersign`. Tell them \
             this hash in person or by telephone:",
            self.output.display()
        ));
        say(format_args!("hash {}", hash(&orders)))
    }
}

impl Terms {
    /// Refuses a name that matches nothing.
    pub fn check<'a>(
        &self,
        registers: impl Iterator<Item = &'a Register> + Clone,
        newcomers: usize,
    ) -> Result<()> {
        ensure!(newcomers <= self.lost.len(), "--in has more witnesses than --out");
        let names = Vec::from_iter(self.lost.iter().chain(self.moves.iter().map(|it| &it.0)));
        for (at, name) in names.iter().enumerate() {
            let has_it = |it: &Register| it.last_named(name).is_some_and(|m| it.is_witness(&m.key));
            ensure!(registers.clone().any(has_it), "{name} is no witness of these reaches");
            let is_repeated = names[..at].iter().any(|it| it.eq_ignore_ascii_case(name));
            ensure!(!is_repeated, "{name} is named twice");
        }
        Ok(())
    }

    /// Signs for every reach or for none, and writes the order. `newcomers` replace the first of the lost.
    pub fn sign(
        &self,
        signer: &Signer,
        reaches: &[(Register, Evidence)],
        newcomers: &[Member],
        output: &Path,
    ) -> Result<Vec<Checked>> {
        let others = self.second_authority.iter().map(|it| load_authority(it));
        let others = others.collect::<Result<Vec<_>>>()?;
        let keys = Vec::from_iter(others.iter().chain([&signer.authority]));
        let (mut orders, mut paragraphs) = (Vec::new(), Vec::new());
        for (known, evidence) in reaches {
            let refused = || format!("the recovery of {} is refused", known.reach());
            let finding = self.weigh(evidence, known).with_context(refused)?;
            let register = Register::from(finding.rosters.clone());
            let number = signer.next_number(&register, finding.last_number + 1);
            let wishes = self.wishes(&register, newcomers, number);
            let draft = Draft::new(evidence, finding, wishes).with_context(refused)?;
            check_addresses(Some(&register.newest()), &draft.roster)?;
            let present = keys.iter().find(|it| it.key() == draft.roster.settings.authority);
            let evictions = present.and_then(|it| draft.evictions(it));
            paragraphs.push(words::draft(&register, &draft));
            paragraphs.extend(words::evictions(&register, evictions.as_ref()));
            let amendment = draft.sign(&keys).with_context(refused)?;
            let chain = Chain::of(&register)?;
            orders.push(RecoveryOrder { chain, amendment, entries: draft.entries, evictions });
        }
        let checked = orders.iter().map(RecoveryOrder::check).collect::<Result<Vec<_>>>()?;
        paragraphs.push(words::vouching(&checked));
        say(paragraphs.join("\n")).ok().context("it cannot be shown, so nothing is signed")?;
        ensure!(self.yes || is_confirmed()?, "nothing is signed");
        for Checked { register, recovery, evictions, .. } in &checked {
            let last = evictions.as_ref().map_or(recovery.number, |it| it.statement.number);
            signer.note_number(register, last);
        }
        Bundle::Recovery(orders).write(output).map(|()| checked)
    }

    fn weigh(&self, evidence: &Evidence, known: &Register) -> Result<Finding> {
        let finding = self.losses.weigh(evidence, known.rosters(), &[])?;
        let tips = finding.dropped.iter().chain([&finding.rosters]).map(|it| it.newest().scope);
        let is_named =
            |tip: &Digest| self.branch.iter().any(|it| it.eq_ignore_ascii_case(&tip.to_string()));
        let finding =
            self.losses.weigh(evidence, known.rosters(), &Vec::from_iter(tips.filter(is_named)))?;
        ensure!(finding.rivals.is_empty(), words::rivals(&finding));
        Ok(finding)
    }

    fn wishes(&self, register: &Register, newcomers: &[Member], number: u64) -> Wishes {
        let lost = self.lost.iter().enumerate().filter_map(|(at, name)| {
            Some((register.member(name)?.key, newcomers.get(at).cloned()))
        });
        let moved = self.moves.iter().filter_map(|(name, address)| {
            let (old, address) = (register.member(name)?.clone(), address.to_string());
            Some((old.key, Some(Member { peer: address.clone(), http: address, ..old })))
        });
        Wishes { number, successors: lost.chain(moved).collect(), delta_ms: self.delta_ms }
    }
}
