//! Where the river stands by the stations' own reports, for `basin status` and `basin fleet`.
//!
//! An operator needs that most while nothing is signed. The servers' reports are pooled, and each is checked
//! here, so no server can move a figure except by leaving out a report that no other has.

use std::collections::BTreeMap;

use basin_api::client::Client;
use basin_api::wire::{DatumName, ReportedJson, ReportsJson};
use basin_protocol::roster::Rosters;
use basin_reading::{Epoch, Reported};
use futures_util::future::join_all;

use crate::shared::show;
use crate::shared::source::REQUEST_TIMEOUT;
use crate::shared::system::now_ms;

/// Asks these witnesses or relays for the reports of the running epoch and the last.
pub async fn ask(rosters: &Rosters, servers: Vec<&str>) -> ReportedJson {
    let (client, last) = (Client::new(REQUEST_TIMEOUT), rosters.schedule().epoch_at(now_ms()));
    let (reach, first) = (rosters.charter().reach, last.saturating_sub(1));
    let path = format!("/v1/reaches/{reach}/reports?from={first}&to={last}&raw=yes");
    let answers =
        join_all(servers.iter().map(|it| client.get_json::<Vec<ReportsJson>>(it, &path))).await;
    let answers = Vec::from_iter(answers.into_iter().flatten());
    let epochs = (first..=last).filter_map(|it| Some((it, checked(rosters, it, &answers)?)));
    Reported::most_telling(epochs)
        .map(|(epoch, reported)| ReportedJson::new(rosters.at(epoch), epoch, reported))
        .unwrap_or_default()
}

fn checked(rosters: &Rosters, epoch: Epoch, answers: &[Vec<ReportsJson>]) -> Option<Reported> {
    let (roster, mut levels_mm) = (rosters.at(epoch), BTreeMap::new());
    for json in answers.iter().filter_map(|all| all.iter().find(|it| it.outcome.epoch == epoch)) {
        for station in &roster.stations {
            if !levels_mm.contains_key(&station.key)
                && let Some(claim) = json.reports.iter().find(|it| it.station == station.name)
                && let report = claim.signed_by(station.key)
                && report.verify(roster.charter_scope.0, epoch, roster.annex.scale).is_ok()
            {
                levels_mm.insert(station.key, report.level_mm);
            }
        }
    }
    Reported::of(levels_mm, roster.quorum(), 0)
}

/// `None` without any report.
pub fn sentence(ReportedJson { bracket, unconfirmed }: ReportedJson) -> Option<String> {
    let on = |datum: Option<DatumName>| {
        datum.map_or(String::new(), |it| format!(" on {}", show::hearsay(it)))
    };
    let proved = bracket.map(|it| {
        let [low, high] = [it.levels.low_mm, it.levels.high_mm].map(show::level);
        format!(
            "{} stations' reports bracket the level: {low} to {high}{}",
            it.reports,
            on(it.datum)
        )
    });
    proved.or(unconfirmed.map(|it| {
        let [lowest, median, highest] =
            [it.levels.lowest_mm, it.levels.median_mm, it.levels.highest_mm].map(show::level);
        format!(
            "UNCONFIRMED, since so few reports ({}) may all be false: lowest {lowest}, median {median}, \
             highest {highest}{}",
            it.reports,
            on(it.datum)
        )
    }))
}
