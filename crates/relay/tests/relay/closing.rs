//! What a server says as its reach closes (O16).

use basin_archive::now_ms;
use basin_protocol::roster::Change;
use basin_reading::{Page, Schedule};
use basin_server::{Limits, Server};

use crate::present::generation_at;
use crate::rig::{Group, Rig, client};

#[tokio::test]
async fn o16_the_last_page_does_not_bring_the_closing_roster_before_its_date() {
    let schedule = Schedule { period_ms: 3000, phase_ms: now_ms() % 3000 };
    let mut rig = Rig::new(Group::on(schedule), Page::EPOCHS - 1);
    let end = rig.first_epoch + Page::EPOCHS;
    rig.amend(end, Change::Close);
    rig.start(0..1);
    rig.witnesses[0].hold(&rig.group.history(rig.first_epoch..end, &[]));
    assert_eq!(generation_at(&rig.witnesses[0].member.http).await, Some(1));
    assert!(rig.group.now() >= end);
}

#[tokio::test]
async fn o16_a_station_is_unhealthy_until_it_has_the_last_readings() {
    let mut rig = Rig::new(Group::unhurried(), Page::EPOCHS + 5);
    let end = rig.first_epoch + Page::EPOCHS;
    rig.amend(end, Change::Close);
    rig.start(0..1);
    let station = &mut rig.witnesses[0];
    station.serve_with(Limits::node(1), Server::for_station);
    let health = async || client().get(&station.member.http, "/healthz").await.unwrap().status;
    assert_eq!(health().await, 503);
    station.hold(&rig.group.history(rig.first_epoch..end, &[]));
    assert_eq!(health().await, 200);
}
