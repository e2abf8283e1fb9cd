//! `basin waiting` and `basin confirm`: who has applied, and which of them really are ours.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use basin_api::client::Client;
use basin_node::config::{read_toml, write_toml};
use basin_node::{Application, MemberEntry, table};
use basin_reading::Member;
use futures_util::future::join_all;
use serde_json::json;

use crate::authority::register::Register;
use crate::authority::sheet::read_entry;
use crate::shared::desk_files::{
    Enrolment, FINGERPRINT_DIGITS, confirmed_dir, fingerprint, parse_name,
};
use crate::shared::show;
use crate::shared::system::{note, say};

/// A full list takes two seconds of a small witness's allowance.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct WaitingArgs {
    /// The desk's directory, where `basin enrol` has written its file
    dir: PathBuf,
    /// Print an array, for a program
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
pub struct ConfirmArgs {
    /// The desk's directory. Each confirmed entry is kept in DIR/confirmed
    dir: PathBuf,
    /// A name and then its fingerprint, as `basin join` printed them at the site. Any number may follow
    #[arg(value_name = "NAME FINGERPRINT", required_unless_present = "list")]
    sites: Vec<String>,
    /// A file with one such line for each site, or a CSV file with the header `name,fingerprint`
    #[arg(long, value_name = "FILE", conflicts_with = "sites")]
    list: Option<PathBuf>,
}

/// Every entry that the desk has confirmed, by name.
pub fn confirmed(desk: &Path) -> Result<BTreeMap<String, Member>> {
    let files =
        fs::read_dir(confirmed_dir(desk)).into_iter().flatten().flatten().map(|it| it.path());
    let entries = files.filter(|it| it.extension().is_some_and(|it| it == "toml"));
    entries.map(|file| read_entry(&file).map(|it| (it.name.clone(), it))).collect()
}

struct Desk {
    registers: Vec<Register>,
    confirmed: BTreeMap<String, Member>,
    /// By name and fingerprint, each with the witnesses that list it.
    applicants: BTreeMap<(String, String), (Member, BTreeSet<String>)>,
    witnesses: usize,
}

impl Desk {
    /// One witness's word is enough to be listed, since only a fingerprint from the site admits anybody.
    async fn ask(dir: &Path) -> Result<Self> {
        let enrolment: Enrolment =
            read_toml(&Enrolment::path_in(dir)).context("run `basin enrol` first")?;
        let (client, witnesses) = (Client::new(REQUEST_TIMEOUT), &enrolment.witnesses);
        let ask = |witness| client.get_json::<Vec<Application>>(witness, Application::PATH);
        let answers = join_all(witnesses.iter().map(|it| ask(it.as_str()))).await;
        let (mut applicants, mut strangers, mut answered) = (BTreeMap::new(), BTreeSet::new(), 0);
        for (witness, answer) in witnesses.iter().zip(answers) {
            let warn = |why: &_| note(format_args!("warning: no list from {witness}: {why}"));
            answered += usize::from(answer.is_ok());
            for application in answer.inspect_err(warn).into_iter().flatten() {
                let member = Member::from(application.entry.clone());
                let id = (member.name.clone(), fingerprint(&member));
                let is_plain = parse_name(&id.0).is_ok_and(|it| it == id.0)
                    && application.entry.check().is_ok();
                if is_plain && application == enrolment.application(member.clone()) {
                    applicants
                        .entry(id)
                        .or_insert((member, BTreeSet::new()))
                        .1
                        .insert(witness.clone());
                } else {
                    strangers.insert(id);
                }
            }
        }
        ensure!(answered > 0, "no witness answers");
        if !strangers.is_empty() {
            note(format_args!(
                "Left out: {} applications that were not made with this desk's enrolment.",
                strangers.len()
            ));
        }
        let (registers, confirmed) = (Register::open_any(dir)?, confirmed(dir)?);
        Ok(Self { registers, confirmed, applicants, witnesses: witnesses.len() })
    }

    fn is_member(&self, member: &Member) -> bool {
        self.registers.iter().any(|it| it.rosters().last_listing(&member.key).is_some())
    }

    fn is_name_taken(&self, Member { name, key, .. }: &Member) -> bool {
        self.registers.iter().filter_map(|it| it.last_named(name)).any(|it| it.key != *key)
    }

    fn state(&self, member: &Member) -> &'static str {
        match self.confirmed.get(&member.name) {
            _ if self.is_name_taken(member) => "a roster has that name",
            Some(entry) if entry == member => "confirmed",
            Some(_) => "another is confirmed",
            None => "not confirmed",
        }
    }

    fn find(&self, name: &str, given: &str) -> Result<&Member> {
        ensure!(
            is_hex(given) && digits(given).len() == FINGERPRINT_DIGITS,
            "{given:?} is no fingerprint, which has {FINGERPRINT_DIGITS} of the digits 0-9 and a-f. Ask {name} again"
        );
        let known = self.applicants.values().map(|(it, _)| it).chain(self.confirmed.values());
        let mut named = known.filter(|it| it.name.eq_ignore_ascii_case(name)).peekable();
        ensure!(
            named.peek().is_some(),
            "{name} is not waiting. Is it running, and can it reach a witness?"
        );
        let member = named.find(|it| digits(&fingerprint(it)) == digits(given)).with_context(|| {
            format!("the {name} that is waiting has another fingerprint than {given}. Ask the site again: if that is right, somebody else uses its name")
        })?;
        ensure!(!self.is_name_taken(member), "a roster gives the name {name} to another identity");
        Ok(member)
    }
}

pub async fn waiting(args: WaitingArgs) -> Result<()> {
    let desk = Desk::ask(&args.dir).await?;
    let waiting = desk.applicants.iter().filter(|(_, (member, _))| !desk.is_member(member));
    if args.json {
        let objects = waiting.map(|((name, fingerprint), (member, seen_by))| {
            json!({
                "name": name, "fingerprint": fingerprint, "key": member.key.to_string(),
                "address": (member.peer != MemberEntry::NO_ADDRESS).then_some(&member.peer),
                "seen_by": seen_by, "state": desk.state(member),
            })
        });
        return say(serde_json::Value::from_iter(objects));
    }
    let rows = Vec::from_iter(waiting.map(|((name, fingerprint), (member, seen_by))| {
        let seen_by = format!("{}/{}", seen_by.len(), desk.witnesses);
        [name, fingerprint, &member.peer, &seen_by, desk.state(member)].map(String::from)
    }));
    match rows.is_empty() {
        true => say("Nobody is waiting."),
        false => say(show::table(["NAME", "FINGERPRINT", "ADDRESS", "SEEN BY", "STATE"], rows)),
    }
}

/// One site that is wrong or absent does not hold up the others.
pub async fn confirm(args: ConfirmArgs) -> Result<()> {
    let sites = args.list.as_deref().map_or_else(|| in_pairs(&args.sites.join(" ")), read_list)?;
    ensure!(!sites.is_empty(), "no site is named");
    let (desk, dir, mut failures) =
        (Desk::ask(&args.dir).await?, confirmed_dir(&args.dir), Vec::new());
    fs::create_dir_all(&dir).with_context(|| format!("cannot make {}", dir.display()))?;
    for [name, given] in &sites {
        match desk.find(name, given) {
            Ok(member @ Member { name, .. }) => {
                write_toml(&dir.join(format!("{name}.toml")), &MemberEntry::from(member.clone()))?;
                let replaces = desk.confirmed.get(name).is_some_and(|it| it != member);
                let remark =
                    if replaces { ", in place of the earlier one of that name" } else { "" };
                say(format_args!("{name} is confirmed{remark}."))?;
            }
            Err(why) => failures.push(why.to_string()),
        }
    }
    ensure!(failures.is_empty(), failures.join("\n"));
    Ok(())
}

fn read_list(path: &Path) -> Result<Vec<[String; 2]>> {
    const HEADER: [&str; 2] = ["name", "fingerprint"];
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let text = table::text(&bytes);
    let is_header = |columns: &[String]| HEADER.iter().all(|it| columns.contains(&(*it).into()));
    let Ok((columns, rows)) = table::read(&text, is_header) else {
        let lines = text.lines().zip(1..).filter(|(line, _)| !line.starts_with('#'));
        let pairs = lines.map(|(line, number)| {
            in_pairs(line).with_context(|| format!("line {number} of {}", path.display()))
        });
        return Ok(pairs.collect::<Result<Vec<_>>>()?.concat());
    };
    let cell = |row: &table::Row, column| {
        let mut cells = columns.iter().zip(&row.cells);
        cells.find(|(it, _)| *it == column).map(|(_, cell)| cell.clone()).unwrap_or_default()
    };
    let pairs = rows.map(|row| row.map(|row| HEADER.map(|column| cell(&row, column))));
    pairs.collect::<Result<_, _>>().with_context(|| format!("cannot use {}", path.display()))
}

fn digits(fingerprint: &str) -> String {
    fingerprint.to_ascii_lowercase().replace(|it: char| !it.is_alphanumeric(), "")
}

fn is_hex(text: &str) -> bool {
    digits(text).bytes().all(|it| it.is_ascii_hexdigit())
}

/// A fingerprint that was taken down by telephone may have spaces between its groups.
fn in_pairs(text: &str) -> Result<Vec<[String; 2]>> {
    let words = text.split(|it: char| it.is_whitespace() || ",;".contains(it));
    let (mut words, mut pairs) = (words.filter(|it| !digits(it).is_empty()).peekable(), Vec::new());
    while let Some(name) = words.next() {
        let mut given = words
            .next()
            .map(String::from)
            .context("each name needs its fingerprint, like r01-s31 5be1-07c4-9a3d-e2f0-61b8")?;
        while let Some(group) =
            words.next_if(|it| is_hex(it) && digits(&given).len() < FINGERPRINT_DIGITS)
        {
            given = format!("{given}-{group}");
        }
        pairs.push([name.into(), given]);
    }
    Ok(pairs)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fingerprint_is_read_however_its_groups_are_separated() {
        for separator in ["-", " ", "", ":", " - ", "\u{2013}", "\u{a0}"] {
            let given = ["E1FC", "6328", "7D05", "BEBF", "42EF"].join(separator);
            // The second name could pass for a group of digits.
            let pairs = in_pairs(&format!("w2 {given} face {given}")).unwrap();
            let read =
                Vec::from_iter(pairs.iter().map(|[name, it]| format!("{name} {}", digits(it))));
            assert_eq!(read, ["w2 e1fc63287d05bebf42ef", "face e1fc63287d05bebf42ef"]);
        }
    }
}
