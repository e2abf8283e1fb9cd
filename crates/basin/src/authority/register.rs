//! Every roster of one reach that was ever signed: its charter, and the file beside that.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use basin_node::CharterFile;
use basin_protocol::Identity;
use basin_protocol::roster::{Amendment, Change, EntryId, Keep, KnownRoster, Rosters};
use basin_protocol::statement::Signed;
use basin_reading::{Epoch, Member, NodeKey, Roster};

use crate::init::Tolerance;
use crate::system::{note, now_ms};

/// R1: every node then has a whole period to learn of a roster.
const TICKS_AHEAD: u64 = 2;

/// While one is open, no other command can open the same.
pub struct Register {
    charter: PathBuf,
    rosters: Rosters,
    _lock: File,
}

impl Register {
    pub fn open(charter: &Path) -> Result<Self> {
        let failed = || format!("cannot open {}", charter.display());
        let lock = File::open(charter).with_context(failed)?;
        if lock.try_lock().is_err() {
            note(format_args!("waiting for another command to finish with {}", charter.display()));
            lock.lock().with_context(failed)?;
        }
        let rosters = CharterFile::load_rosters(charter)?;
        Ok(Self { charter: charter.to_owned(), rosters, _lock: lock })
    }

    pub fn rosters(&self) -> &Rosters {
        &self.rosters
    }

    pub fn newest(&self) -> Arc<KnownRoster> {
        Arc::clone(self.rosters.newest())
    }

    /// Saves a roster that follows the newest. One that is here already is no error.
    pub fn record(&mut self, amendment: &Amendment) -> Result<()> {
        let mut rosters = self.rosters.clone();
        if rosters.add(amendment, now_ms())? {
            CharterFile::append(&self.charter, amendment)?;
            self.rosters = rosters;
        }
        Ok(())
    }

    /// Signs the next roster. It is on the disk before the caller has it.
    pub fn amend(
        &mut self,
        authority: &Identity,
        change: Change,
        from_epoch: Epoch,
    ) -> Result<Amendment> {
        self.check(authority, &change)?;
        let amendment = Amendment::sign(self.rosters.newest(), from_epoch, change, authority)?;
        self.record(&amendment)?;
        Ok(amendment)
    }

    /// Whether [`Register::amend`] could sign this.
    pub fn check(&self, authority: &Identity, change: &Change) -> Result<()> {
        self.check_authority(authority)?;
        let newest = self.rosters.newest();
        let next = change.apply(newest, Epoch::MAX);
        let next = next.with_context(|| format!("cannot change {}'s roster", newest.reach))?;
        for witness in next.acting_witnesses() {
            let is_reachable = [&witness.peer, &witness.http].iter().all(|it| it.contains(':'));
            ensure!(is_reachable, "{} does a witness's work, and needs an address", witness.name);
        }
        if let Change::SwapStation { incoming, .. } | Change::AddWitness(incoming) = change {
            let is_new = self.rosters.last_listing(&incoming.key).is_none();
            ensure!(is_new, "{} has been a member before, and needs a new identity", incoming.name);
        }
        Ok(())
    }

    pub fn keep(&self, authority: &Identity, sharing: EntryId) -> Result<Signed<Keep>> {
        self.check_authority(authority)?;
        let newest = self.rosters.newest();
        Ok(Signed::new(Keep { generation: newest.generation, sharing }, newest.scope, authority))
    }

    pub fn check_authority(&self, authority: &Identity) -> Result<()> {
        let Roster { reach, settings, .. } = &***self.rosters.newest();
        let (given, named) = (authority.key(), settings.authority);
        ensure!(given == named, "the key {given} is not {reach}'s authority, which is {named}");
        Ok(())
    }

    /// The first epoch that a roster signed now may name, if it needs `delay_ms` to get there.
    pub fn date(&self, delay_ms: u64) -> Epoch {
        self.rosters.schedule().epoch_at(now_ms() + delay_ms) + TICKS_AHEAD
    }

    /// The member of the newest roster.
    pub fn member(&self, name: &str) -> Option<&Member> {
        self.rosters.newest().members().find(|member| member.name == name).map(|it| &**it)
    }

    pub fn key_of(&self, name: &str) -> Result<NodeKey> {
        key_in(self.rosters.newest(), name)
    }

    /// The name of a member, past or present.
    pub fn name_of(&self, key: &NodeKey) -> String {
        let listing = self.rosters.last_listing(key);
        listing.map_or_else(|| key.to_string(), |(_, member)| member.name.clone())
    }

    /// Every change, the newest first, with the generation that it made.
    pub fn changes(&self) -> impl Iterator<Item = (u64, &Change)> {
        let amendments = self.rosters.since(1).iter().filter_map(|it| it.amendment.as_ref());
        amendments.rev().map(|amendment| (amendment.generation, &amendment.change))
    }

    /// What the change orders, as a verb phrase.
    pub fn describe(&self, change: &Change) -> String {
        match change {
            Change::SwapStation { outgoing, incoming } => {
                format!("swap {} for {}", self.name_of(outgoing), incoming.name)
            }
            Change::AddWitness(witness) => format!("add the witness {}", witness.name),
            Change::RemoveWitness(key) => format!("remove the witness {}", self.name_of(key)),
            Change::Readdress { member, peer, http } => {
                format!("move {} to {peer}, with HTTP at {http}", self.name_of(member))
            }
            Change::Settings(settings) => format!(
                "set delta_ms {}, tolerance_mm {} and authority {}",
                settings.delta_ms,
                Tolerance(settings.tolerance_mm),
                settings.authority
            ),
        }
    }
}

pub fn key_in(roster: &Roster, name: &str) -> Result<NodeKey> {
    let member = roster.members().find(|member| member.name == name);
    Ok(member.with_context(|| format!("{name} is not in the roster"))?.key)
}
