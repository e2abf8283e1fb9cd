//! Relays take each other's readings, and nothing that does not prove itself.

use crate::rig::{Group, Node, Rig, eventually};

#[tokio::test]
async fn relays_that_are_cut_off_each_get_what_only_the_other_holds() {
    let mut rig = Rig::new(Group::unhurried(), 9);
    let readings = [5, 3].map(|it| rig.group.reading(rig.first_epoch + it));
    let addresses = [1, 2].map(|it| Node::new(it, rig.group.schedule)).map(|it| it.member.http);
    rig.start(0..1);
    let relays = [0, 1].map(|at| {
        rig.config.http = addresses[at].clone();
        rig.config.peers = vec![addresses[1 - at].clone()];
        rig.config.data_dir.set_file_name(format!("data{at}"));
        rig.config.pin_dir.set_file_name(format!("pins{at}"));
        rig.relay()
    });
    for relay in &relays {
        relay.until_keyed().await;
    }
    rig.witnesses.clear();
    for (at, reading) in readings.into_iter().enumerate() {
        relays[at].archive.record(&[reading]).unwrap();
        relays[1 - at].until_holding(reading).await;
    }
}

#[tokio::test]
async fn a_relay_that_reaches_no_witness_gets_the_key_and_the_news_but_has_not_caught_up() {
    let mut rig = Rig::new(Group::unhurried(), 0);
    rig.start(0..1);
    let mut peer = Node::new(1, rig.group.schedule);
    peer.learn(&rig.rosters);
    peer.archive.publish_key(rig.witnesses[0].archive.keyed().unwrap());
    peer.catch_up();
    peer.serve();
    rig.witnesses.clear();
    rig.config.peers = vec![peer.member.http.clone()];
    let (relay, reading) = (rig.relay(), rig.group.reading(rig.first_epoch));
    relay.until_keyed().await;
    peer.record(&[reading]);
    relay.until_holding(reading).await;
    assert!(!relay.is_healthy().await);
    assert_eq!(relay.metric("basin_relay_witnesses_heard"), 0);
}

#[tokio::test]
async fn a_peers_forgery_is_not_taken() {
    let mut rig = Rig::new(Group::unhurried(), 2);
    rig.start(0..1);
    let peer = Node::keyed(1, &rig.group, rig.first_epoch);
    peer.archive.publish_key(rig.witnesses[0].archive.keyed().unwrap());
    peer.record(&[rig.group.impostor().reading(rig.first_epoch)]);
    rig.config.peers = vec![peer.member.http.clone()];
    let relay = rig.relay();
    eventually("it is noticed", async || relay.metric("basin_relay_forgeries_total") > 0).await;
    assert_eq!(relay.archive.outcome(rig.first_epoch), None);
}

#[test]
fn a_peer_that_is_no_address_stops_the_start() {
    let mut rig = Rig::new(Group::unhurried(), 0);
    let path = rig.config.pid_file.with_file_name("config.toml");
    for peer in ["relay2", "relay2:0", "relay2:70000", "https://relay2:7000", "relay 2:7000"] {
        rig.config.peers = vec!["[::1]:7000".into(), peer.into()];
        std::fs::write(&path, toml::to_string(&rig.config).unwrap()).unwrap();
        let error = basin_relay::Config::load(&path).unwrap_err().to_string();
        assert!(error.contains(&format!("`peers` has {peer:?}")), "{error}");
    }
}

#[tokio::test]
async fn a_relay_that_reaches_neither_witness_nor_peer_takes_a_flood_from_the_cache() {
    let mut rig = Rig::of(Group::unhurried(), 2, 5);
    rig.start(0..1);
    let [mut cache, silent_peer] = [1, 2].map(|it| Node::new(it, rig.group.schedule));
    cache.learn(&rig.rosters);
    cache.archive.publish_key(rig.witnesses[0].archive.keyed().unwrap());
    cache.catch_up();
    cache.serve();
    rig.witnesses.iter_mut().for_each(Node::fall_silent);
    let example = include_str!("../../../../examples/residents.toml");
    let settings =
        example.replace("https://river.example.org", &format!("http://{}", cache.member.http));
    let path = rig.config.pid_file.with_file_name("residents.toml");
    std::fs::write(rig.config.residents.insert(path), settings).unwrap();
    rig.config.peers = vec![silent_peer.member.http.clone()];
    let (relay, flood) = (rig.relay(), rig.group.reading_of(rig.first_epoch, 6500));
    cache.record(&[flood]);
    relay.until_holding(flood).await;
}
