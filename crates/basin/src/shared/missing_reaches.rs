//! Reaches that a relay lacks, and reaches that a desk lacks, as after a restore from an old backup.
//!
//! An order for "every reach" would pass over one that the desk lacks, and `basin fleet` would not watch it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use basin_api::client::Client;
use basin_api::wire::ReachJson;
use basin_cluster::Blueprint;
use basin_node::CharterFile;
use basin_node::config::read_toml;
use basin_reading::{ReachId, WitnessQuorum};
use futures_util::future::join_all;

use crate::shared::desk_files::Enrolment;
use crate::shared::relays::PATIENCE;
use crate::shared::system::note;

/// At a desk, warns of each reach with a key that the witnesses serve, and the desk or a relay lacks.
/// It takes the word of more witnesses than may lie.
pub async fn warn_of_missing_reaches(desk: &Path) {
    let Ok(Enrolment { witnesses, relays, .. }) = read_toml(&Enrolment::path_in(desk)) else {
        return;
    };
    let (at_witnesses, at_relays) = tokio::join!(reaches_at(&witnesses), reaches_at(&relays));
    let mut served = BTreeMap::<_, BTreeSet<_>>::new();
    for (witness, reaches) in at_witnesses {
        for reach in reaches {
            served.entry(reach).or_default().insert(witness);
        }
    }
    // The enrolment may list several groups of witnesses, of which only one serves a reach.
    let enough =
        WitnessQuorum::of(witnesses.len().min(Blueprint::DEFAULT_WITNESSES.into())).one_honest();
    served.retain(|_, witnesses| witnesses.len() >= enough);
    let charters = CharterFile::find_in(desk).into_iter().flatten();
    let known =
        BTreeSet::from_iter(charters.flat_map(|it| CharterFile::read(&it)).map(|it| it.reach));
    for (reach, witnesses) in &served {
        if !known.contains(reach) {
            note(format_args!(
                "warning: {} witnesses serve {reach}, but {} has no charter of it, so it gets no \
                 orders and is not watched. Copy {reach}.toml there from a witness",
                witnesses.len(),
                desk.display()
            ));
        }
        // A relay may be meant for another group of witnesses.
        let is_of_its_group = |other| {
            served.get(other).is_some_and(|it| it.intersection(witnesses).count() >= enough)
        };
        for (relay, others) in at_relays.iter().filter(|(_, it)| !it.contains(reach)) {
            if others.is_empty() || others.iter().any(is_of_its_group) {
                note(format_args!(
                    "warning: the relay at {relay} does not serve {reach}. Run `basin join` there, \
                     with the newest enrolment file"
                ));
            }
        }
    }
}

/// The reaches of each server that answers.
async fn reaches_at(servers: &BTreeSet<String>) -> Vec<(&String, BTreeSet<ReachId>)> {
    let client = Client::new(PATIENCE);
    let lists = servers.iter().map(async |server| {
        let list: Vec<ReachJson> = client.get_json(server, "/v1/reaches").await.ok()?;
        Some((server, list.iter().map(|it| it.reach).collect()))
    });
    join_all(lists).await.into_iter().flatten().collect()
}
