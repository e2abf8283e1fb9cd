//! The fleet as text: a line for each reach, and then what is wrong in each.

use basin_protocol::health::State;

use super::view::{ReachView, StationView, WitnessView};
use super::words::{self, BLANK};
use crate::shared::show::table;
use crate::shared::system::now_ms;

pub fn text(views: &[ReachView], in_detail: bool) -> String {
    let header =
        ["REACH", "MARGIN", "WITNESSES", "SPREAD", "LEAST DISK*", "MOST DATA*", "CONDITION"];
    let mut parts = vec![table(header, views.iter().map(reach_row).collect())];
    parts.push(words::witness_faults(views).join("\n"));
    parts.extend(views.iter().map(faults));
    parts.extend(words::advice_on_witnesses(views));
    for view in views.iter().filter(|_| in_detail) {
        let header = [
            "STATION",
            "STATE",
            "DISK FREE*",
            "DATA*",
            "A MONTH*",
            "VERSION*",
            "BATTERY*",
            "SIGNAL*",
        ];
        parts.push(table(header, view.stations.iter().map(station_row).collect()));
        let header = ["WITNESS", "DISK FREE*", "VERSION*", "STATE"];
        parts.push(table(header, view.witnesses.iter().map(witness_row).collect()));
    }
    let versions = words::versions(views);
    parts.push(format!(
        "Stations' versions*: {versions}\n* By their own word, which nobody checks."
    ));
    parts.retain(|part| !part.is_empty());
    parts.join("\n\n")
}

fn reach_row(view: &ReachView) -> [String; 7] {
    let (condition, out) = (view.condition(), view.out());
    let condition = if view.is_safe() { condition.into() } else { condition.to_uppercase() };
    [
        view.reach.clone(),
        view.margin_text(),
        format!("{}/{}", view.witnesses_up, view.witnesses.len()),
        view.spread_text(),
        view.least_disk_free(),
        view.most_data_used(),
        if out.is_empty() { condition } else { format!("{condition}: {out}") },
    ]
}

fn faults(view: &ReachView) -> String {
    let mut lines = Vec::from_iter(view.notes.iter().map(|it| format!("{}: {it}", view.reach)));
    let row = |it: &StationView| {
        [it.name.clone(), it.state.name().into(), it.since(now_ms()), it.why.clone()]
    };
    let out = view.sorted_stations().into_iter().filter(|it| it.state != State::Ok);
    if !view.out().is_empty() {
        let first = format!("OUT OF {}", view.reach);
        lines.push(table([&first, "STATE", "SINCE", "WHY"], out.map(row).collect()));
    }
    lines.join("\n")
}

fn station_row(StationView { name, state, version, says, .. }: &StationView) -> [String; 8] {
    let [disk, data, month, battery, signal] =
        [words::disk_free, words::data_used, words::data_a_month, words::battery, words::signal]
            .map(|text| text(says.as_ref()));
    [
        name.clone(),
        state.name().into(),
        disk,
        data,
        month,
        version.clone().unwrap_or(BLANK.into()),
        battery,
        signal,
    ]
}

fn witness_row(WitnessView { name, why, says, .. }: &WitnessView) -> [String; 4] {
    let version = says.as_ref().map_or(BLANK.into(), |it| it.version.to_string());
    [name.clone(), words::disk_free(says.as_ref()), version, why.clone()]
}
