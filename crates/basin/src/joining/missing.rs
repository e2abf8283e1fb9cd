//! Reaches that a desk lacks, as after a restore from an old backup.
//!
//! An order for "every reach" would pass such a reach over, and `basin fleet` would not watch it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use basin_node::CharterFile;
use basin_node::config::read_toml;
use basin_relay::client::Client;
use basin_relay::wire::ReachJson;
use futures_util::future::join_all;

use super::enrolment::Enrolment;
use crate::source::REQUEST_TIMEOUT;
use crate::system::note;

/// Warns of each reach with a key that the witnesses serve, if this is a desk without its charter.
/// It takes two witnesses, where there are two, since one may lie.
pub async fn warn_of_missing_reaches(desk: &Path) {
    let Ok(Enrolment { witnesses, .. }) = read_toml(&Enrolment::path_in(desk)) else { return };
    let client = Client::new(REQUEST_TIMEOUT);
    let lists = witnesses.iter().map(|it| client.get_json::<Vec<ReachJson>>(it, "/v1/reaches"));
    let mut served = BTreeMap::<_, usize>::new();
    for list in join_all(lists).await.into_iter().flatten() {
        for reach in BTreeSet::from_iter(list.iter().map(|it| it.reach)) {
            *served.entry(reach).or_default() += 1;
        }
    }
    for charter in CharterFile::find_in(desk).iter().flatten().flat_map(|it| CharterFile::read(it))
    {
        served.remove(&charter.reach);
    }
    for (reach, count) in served.into_iter().filter(|(_, it)| *it >= witnesses.len().min(2)) {
        note(format_args!(
            "warning: {count} witnesses serve {reach}, but {} has no charter of it, so it gets no \
             orders and is not watched. Copy {reach}.toml there from a witness",
            desk.display()
        ));
    }
}
