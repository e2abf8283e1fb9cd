//! Which versions of the wire format this program and the running witnesses speak.
//!
//! A witness's answer is not signed. So no one witness's answer decides anything.

use std::sync::Arc;

use basin_node::{Versions, versions_of};
use basin_reading::{Member, ReachId};
use futures_util::future::join_all;
use git_version::git_version;
use tokio::task::spawn_blocking;

/// The release and the commit that this program was built from, such as `0.2.0+2a0b0f1`.
pub const BUILD: &str = git_version!(
    args = ["--always", "--dirty=.modified", "--exclude=*"],
    prefix = concat!(env!("CARGO_PKG_VERSION"), "+"),
    fallback = env!("CARGO_PKG_VERSION")
);

/// For `--version`.
pub fn of_program() -> &'static str {
    format!("{BUILD} (versions {} of the wire format)", Versions::SPOKEN).leak()
}

/// What each witness said, if it answered over UDP.
pub struct Spoken(Vec<(String, Option<Versions>)>);

impl Spoken {
    pub async fn ask(reach: ReachId, witnesses: &[Arc<Member>]) -> Self {
        let ask = async |witness: &Arc<Member>| {
            let asked = Arc::clone(witness);
            let answer = spawn_blocking(move || versions_of(&asked, reach)).await;
            (witness.name.clone(), answer.ok().flatten())
        };
        Self(join_all(witnesses.iter().map(ask)).await)
    }

    /// How many have no version in common with this program.
    pub fn strangers(&self) -> usize {
        let answers = self.0.iter().filter_map(|(_, versions)| *versions);
        answers.filter(|it| !it.overlap(Versions::SPOKEN)).count()
    }

    /// How many have a version in common with this program.
    pub fn alike(&self) -> usize {
        self.0.iter().filter(|(_, versions)| versions.is_some()).count() - self.strangers()
    }

    /// How many speak only later versions than this program.
    pub fn newer(&self) -> usize {
        let answers = self.0.iter().filter_map(|(_, versions)| *versions);
        answers.filter(|it| it.oldest > Versions::SPOKEN.newest).count()
    }

    /// Says so, if there are any.
    pub fn mismatch(&self) -> Option<String> {
        (self.strangers() > 0).then(|| {
            format!(
                "{}. Those that share none with this program cannot talk to it: give orders with \
                 their own release, and upgrade the reach all at once",
                self.list()
            )
        })
    }

    pub fn list(&self) -> String {
        let each = self.0.iter().map(|(name, versions)| match versions {
            Some(versions) => format!(", {name} {versions}"),
            None => format!(", {name} unknown"),
        });
        let (ours, theirs) = (Versions::SPOKEN, String::from_iter(each));
        format!("Versions of the wire format: this program {ours}{theirs}")
    }
}
