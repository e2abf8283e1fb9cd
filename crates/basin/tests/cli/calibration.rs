//! From loggers' files to a sloping reach that signs one level. Tables are fitted on one recorded
//! flood, and judged on others.

use basin_protocol::agreement::statistic::sound_levels;
use basin_protocol::roster::Table;
use basin_reading::{NodeKey, Page, Quorum};
use basin_reputation::Logbook;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::rig::{Rig, Stopped, eventually, signal, succeeded};
use crate::sloping_reach::{COMFORT, Flood, LLANO, ONION_CREEK, Section};
use crate::swaps::told;

const FIT: &str = "calibrate fit b --reach r01 --datum NAVD88 -o tables";

/// Writes each gauge's log of the Llano's flood, a row a minute, and returns the files' names.
/// `tamper` is given the place, the second and the stage.
fn write_logs(rig: &Rig, stations: usize, tamper: impl Fn(usize, i32, i32) -> i32) -> String {
    let flood = Flood::new(LLANO);
    String::from_iter((0..stations).map(|place| {
        let mut section = Section::new(place);
        let rows = String::from_iter((0..flood.seconds()).step_by(60).map(|second| {
            format!("{second},{}\n", tamper(place, second as i32, section.stage_mm(&flood, second)))
        }));
        let file = format!("logs/{}.csv", section.name());
        rig.write(&file, &format!("seconds,level_mm\n{rows}"));
        file + " "
    }))
}

fn glitching(place: usize, second: i32, stage_mm: i32) -> i32 {
    stage_mm + if (second / 60 + 7 * place as i32) % 211 == 0 { 2500 } else { 0 }
}

fn table(rig: &Rig, dir: &str, place: usize) -> Table {
    let text = rig.read(&format!("{dir}/table-{}.csv", Section::new(place).name()));
    let rows = text.lines().skip(1).map(|it| it.split_once(',').unwrap());
    let points = rows.map(|(raw, level)| (raw.parse().unwrap(), level.parse().unwrap()));
    Vec::from_iter(points).try_into().unwrap()
}

/// The most by which a table is wrong about the stage at the `reference` place.
fn error_mm(table: &Table, place: usize, reference: usize) -> i32 {
    let [own, reference] = [place, reference].map(Section::new);
    let error_mm = |mm| (table.level_mm(own.true_stage_mm(mm)) - reference.true_stage_mm(mm)).abs();
    (1000..12_000).step_by(50).map(f64::from).map(error_mm).max().unwrap()
}

/// Whether the head and the foot of the reach are within 25 mm of one depth.
fn is_steady(flood: &Flood, second: u64) -> bool {
    let off_mm = |place| (flood.depth_mm(place, second) - flood.depth_mm(0, second)).abs();
    [10, 20, 29].into_iter().all(|place| off_mm(place) <= 25.0)
}

fn order(rig: &Rig, list: &str) {
    rig.ok(&format!("plan b {list} -o it.plan"));
    rig.ok("order sign it.plan -o it.orders --authority b/authority.key --yes");
    rig.ok("order send it.orders --dir b");
}

fn outcome(rig: &Rig, epoch: u64) -> Value {
    eventually("an outcome", || rig.get_json("relay1", &format!("/v1/reaches/r01/epochs/{epoch}")))
}

fn roster(rig: &Rig, generation: u64) -> Value {
    let served = || rig.get_json("relay1", "/v1/reaches/r01/roster");
    eventually("the roster", || served().filter(|it| it["generation"] == generation))
}

#[test]
fn o11_tables_from_one_flood_hold_through_others_whichever_14_stations_are_out() {
    let rig = Rig::init("--reaches 1");
    rig.ok(&format!("{FIT} --reference r01-s15 {}", write_logs(&rig, 30, glitching)));
    let mut gauges =
        Vec::from_iter((0..30).map(|it| (Section::new(it), table(&rig, "tables", it))));
    let keys = Vec::from_iter((0..30).map(|it| NodeKey([it; 32])));
    for (record, hours) in [(COMFORT, 6..24), (ONION_CREEK, 11..23)] {
        let (flood, mut logbook) = (Flood::new(record), Logbook::default());
        let (mut steady_epochs, mut worst_mm) = (0, 0);
        for epoch in 720 * hours.start..720 * hours.end {
            let report =
                |(it, table): &mut (Section, Table)| table.level_mm(it.stage_mm(&flood, 5 * epoch));
            let reports = Vec::from_iter(gauges.iter_mut().map(report));
            let mut sorted = reports.clone();
            sorted.sort_unstable();
            logbook.note(
                epoch,
                sorted[14],
                keys.iter().copied().zip(reports.into_iter().map(Some)),
            );
            // The 16 that differ most are some from each end.
            for low in 0..=16 {
                let left = [&sorted[..low], &sorted[low + 14..]].concat();
                let is_steep =
                    (flood.depth_mm(0, 5 * epoch) - flood.depth_mm(29, 5 * epoch)).abs() > 400.0;
                assert!(
                    is_steep || sound_levels(&left, Some(500), Quorum::of(30)).is_some(),
                    "{epoch}"
                );
            }
            if is_steady(&flood, 5 * epoch) {
                // No 16 have a median beyond those of the lowest and the highest 16.
                worst_mm = worst_mm.max(sorted[15] - sorted[7]).max(sorted[22] - sorted[14]);
                steady_epochs += 1;
            }
            if (epoch + 1) % (5 * Page::EPOCHS) == 0 {
                let scores = logbook.review(epoch + 1, &keys, None).unwrap().scores();
                assert!(scores.iter().all(|it| it.fault().is_none()), "{epoch}: {scores:?}");
            }
        }
        println!("{worst_mm} mm at worst, in {steady_epochs} steady epochs");
        assert!(steady_epochs > 1000 && worst_mm <= 30);
    }
}

#[test]
fn o11_fourteen_liars_spoil_no_other_table_and_cannot_be_the_reference() {
    let rig = Rig::init("--reaches 1");
    let logs = write_logs(&rig, 30, |place, second, stage_mm| match place {
        0..11 => stage_mm + second / 200,
        11 => 9000,
        12 => stage_mm.min(15_000),
        13 => second.wrapping_mul(1_234_567_891),
        _ => glitching(place, second, stage_mm),
    });
    rig.refuses(&format!("{FIT} --reference r01-s03 {logs}"), &["the reference may be faulty"]);
    rig.refuses(&format!("{FIT} {logs}"), &["give a --reference"]);
    let shown = rig.ok(&format!("{FIT} --reference r01-s15 {logs}"));
    let refused = Vec::from_iter(shown.lines().skip(1).map(|it| it.contains("none: ")));
    assert_eq!(refused, Vec::from_iter((0..30).map(|place| place < 14)), "{shown}");
    let errors_mm = Vec::from_iter((14..30).map(|it| error_mm(&table(&rig, "tables", it), it, 14)));
    println!("{shown}{errors_mm:?}");
    assert!(errors_mm.iter().all(|it| *it <= 30));
    rig.refuses(&format!("{FIT} --reference r01-s15 {logs}"), &["tables is not empty"]);
}

#[test]
fn o11_a_reach_that_is_too_steep_to_sign_is_calibrated_and_then_gets_a_new_station() {
    let rig = Rig::empty();
    let stage_mm = |place| Section::new(place).true_stage_mm(4000.0);
    let raised = |place: usize, _, mm| mm + 2000 * place as i32;
    for place in 0..6 {
        let is_dead = [3, 4].contains(&place);
        let level =
            if is_dead { String::new() } else { raised(place, 0, stage_mm(place)).to_string() };
        rig.write(
            &format!("traces/r01-s0{}.csv", place + 1),
            &format!("seconds,level_mm\n0,{level}\n"),
        );
    }
    rig.init_b("--reaches 1 --stations 5 --witnesses 1 --relays 1 --period-ms 1000 --delta-ms 60 --traces traces");
    rig.ok("up b --detach");
    let first = roster(&rig, 0)["first_epoch"].as_u64().unwrap();
    assert_eq!(outcome(&rig, first + 2)["status"], "missed");

    rig.ok(&format!("{FIT} --reference r01-s01 {}", write_logs(&rig, 6, raised)));
    let places = "set,r01,position,30.0533 -99.1634\nlocate,r01,r01-s02,\"30.05, -99.16\"\n";
    rig.write("tables/list.csv", &(rig.read("tables/list.csv") + places));
    order(&rig, "tables/list.csv");
    let signs_the_reference = |roster: &Value| {
        let reading = rig.reading_after("relay1", roster["from_epoch"].as_u64().unwrap());
        assert!((reading["level_mm"].as_i64().unwrap() - i64::from(stage_mm(0))).abs() <= 30);
    };
    let served = roster(&rig, 1);
    signs_the_reference(&served);
    assert_eq!(served["datum"], "NAVD88");
    assert_eq!(served["position"], json!({"latitude": 30.0533, "longitude": -99.1634}));
    assert_eq!(served["gauges"][1]["position"], json!({"latitude": 30.05, "longitude": -99.16}));

    // A gauge slips by 200 mm. Reports of still water mend that, and its table keeps its shape.
    let old = table(&rig, "tables", 1);
    let slipped_mm = raised(1, 0, stage_mm(1)) + 200;
    let reports = (first + 1000..first + 1100).flat_map(|epoch| (0..5).map(move |it| (epoch, it)));
    let reports = reports.map(|(epoch, place)| {
        let level_mm = if place == 1 { old.level_mm(slipped_mm) } else { stage_mm(0) };
        format!("{epoch};{};R01-S0{};{level_mm}.0\r\n", 1000 * epoch, place + 1)
    });
    rig.write(
        "reports.csv",
        &format!("Epoch;Time ms;Station;Level mm\r\n{}", String::from_iter(reports)),
    );
    rig.ok("calibrate fit b --reach r01 --only r01-s02 -o again reports.csv");
    assert!(rig.read("again/list.csv").contains("set,r01,datum,NAVD88"));
    let new = table(&rig, "again", 1);
    assert!((new.level_mm(slipped_mm) - stage_mm(0)).abs() <= 5);
    let slip_mm = slipped_mm - old.stage_mm(stage_mm(0)).unwrap();
    for mm in (slipped_mm..=slipped_mm + 6000).step_by(100) {
        assert!((new.level_mm(mm) - old.level_mm(mm - slip_mm)).abs() <= 10, "{mm}");
    }

    // A fit takes no zero for granted once there is a datum, and a new zero bends no table.
    let (logs, fit) = (write_logs(&rig, 6, raised), "calibrate fit b --reach r01 -o moved");
    rig.refuses(&format!("{fit} --reference r01-s06 {logs}"), &["--zero-mm"]);
    rig.refuses(&format!("{fit} --reference r01-s01 --datum NGVD29 {logs}"), &["--zero-mm"]);
    rig.refuses(&format!("{fit} --datum NGVD29 {logs}"), &["--zero-mm"]);
    rig.ok(&format!("{fit} --reference r01-s01 --zero-mm 3000 reports.csv"));
    let [old, new] = ["tables", "moved"].map(|dir| table(&rig, dir, 2));
    assert!(old.points().iter().all(|it| (new.level_mm(it.0) - it.1 - 3000).abs() <= 30));

    // The newcomer is fitted to the calibrated stations, and no reading can do without it.
    rig.ok(&format!(
        "calibrate fit b --reach r01 --only r01-s06 -o new {}",
        write_logs(&rig, 6, raised)
    ));
    rig.write(
        "new/swap.csv",
        "action,out,in,name,value\nswap,r01-s01,r01-s06\ncalibrate,,,r01-s06,table-r01-s06.csv\n",
    );
    rig.refuses("swap b --out r01-s01 --in r01-s06", &["without a table", "--table"]);
    order(&rig, "new/swap.csv");
    let served = roster(&rig, 2);
    signs_the_reference(&served);
    assert_eq!(outcome(&rig, served["from_epoch"].as_u64().unwrap())["status"], "signed");
    let shown = rig.ok("calibrate show b --reach r01");
    assert!(shown.contains("calibrate 5 stations, locate r01-s02"), "{shown}");
    assert!(shown.contains(": calibrate r01-s06"), "{shown}");

    let none = String::from_iter((2..5).map(|it| format!("calibrate,r01-s0{it},none\n")));
    rig.write("none.csv", &format!("action,name,value\n{none}"));
    rig.refuses("plan b none.csv -o it.plan", &["will report nothing", "fewer than 3"]);
}

#[test]
fn o11_a_datum_changes_only_once_every_relay_has_its_stages_or_is_excused() {
    let rig = Rig::signing(
        "--reaches 1 --stations 4 --witnesses 1 --relays 2 --period-ms 1000 --delta-ms 60",
    );
    let list = |stations: u8, zero_mm: i32| {
        rig.write("t.csv", &format!("raw_mm,level_mm\n0,{zero_mm}\n1000,{}\n", zero_mm + 1000));
        let rows =
            String::from_iter((1..=stations).map(|it| format!("calibrate,r01-s0{it},t.csv\n")));
        rig.write("list.csv", &format!("action,name,value\nset,datum,ODN\n{rows}"));
    };
    let stages = || rig.get_json("relay1", "/v1/reaches/r01/stages").unwrap()["datums"].take();
    let first_mm = stages()[0]["stages"][0]["level_mm"].as_i64().unwrap();
    let suggested = format!("datums.\"ODN\" = {{ stages_mm = [{}, ", first_mm + 100_000);
    list(4, 100_000);
    for command in ["plan b list.csv -o it.plan", "swap b --list list.csv"] {
        rig.refuses(command, &["relay1 has no flood stages on ODN", "relay2 has no", &suggested]);
    }
    let fitted =
        told(&rig, &format!("{FIT} --reference r01-s01 {}", write_logs(&rig, 4, glitching)));
    assert!(fitted.contains("datums.\"NAVD88\" = { stages_mm = ["), "{fitted}");

    let said = told(&rig, "plan b list.csv -o it.plan --without-relay relay1,relay2");
    let line = said.lines().find(|it| it.contains(&suggested)).unwrap();
    let stated = format!("reach = \"r01\"\n{line}");
    rig.write(
        "b/residents.toml",
        &rig.read("b/residents.toml").replace("reach = \"r01\"", &stated),
    );
    signal(rig.pid("relay1"), Signal::HUP);
    eventually("the new stages", || stages().get(1).map(drop));
    rig.kill("relay2");
    rig.refuses("swap b --list list.csv", &["relay2 does not show its flood stages"]);
    assert_eq!(rig.rosters_made(), 0);
    rig.ok("swap b --list list.csv --without-relay relay2");

    // One refitted gauge moves no median, and is told of all the same.
    list(1, 99_000);
    let said = told(&rig, "plan b list.csv -o it.plan");
    assert!(said.contains("It moves at 1 of 4 gauges, by -1000 to +0 mm"), "{said}");
    assert!(!said.contains("will read"), "earlier lists may have moved other gauges: {said}");
}

/// Every gauge gets a table that reads 1 m less, in a list of its own. So the water at each stage reads 1 m less.
#[test]
#[should_panic(expected = "no list says that the stage has moved")]
fn known_issue_tables_that_come_one_at_a_time_tell_where_the_stage_has_moved() {
    let rig = Rig::signing("--reaches 1 --stations 3 --relays 1 --period-ms 1000 --delta-ms 60");
    let stages = rig.get_json("relay1", "/v1/reaches/r01/stages").unwrap();
    let stage_mm = stages["datums"][0]["stages"][0]["level_mm"].as_i64().unwrap();
    let moved = format!("will read {} mm", stage_mm - 1000);
    rig.write("t.csv", "raw_mm,level_mm\n1000,0\n2000,1000\n");
    let said = |command: &str, stations: &[u8]| {
        let rows = stations.iter().map(|it| format!("calibrate,r01-s0{it},t.csv\n"));
        rig.write("list.csv", &format!("action,name,value\n{}", String::from_iter(rows)));
        told(&rig, command)
    };
    assert!(said("plan b list.csv -o it.plan", &[1, 2, 3]).contains(&moved));
    let each = [1, 2, 3].map(|it| said("swap b --list list.csv", &[it]));
    assert!(each.iter().all(|it| it.contains("It moves at 1 of 3 gauges, by -1000")), "{each:?}");
    assert!(each.iter().any(|it| it.contains(&moved)), "no list says that the stage has moved");
}

#[test]
fn o11_a_fit_refuses_times_and_rosters_that_it_cannot_rely_on() {
    let rig = Rig::init("--reaches 1 --stations 3");
    let rows =
        (0..300_u64).flat_map(|step| (1..=3).map(move |it| (359_800_000 + 12 * step, step, it)));
    let rows = rows.map(|(epoch, step, it)| {
        format!("{epoch},{:.5E},r01-s0{it},{}\n", epoch * 5000, 1000 + 5 * step)
    });
    rig.write(
        "reports.csv",
        &format!("epoch,time_ms,station,level_mm\n{}", String::from_iter(rows)),
    );
    let fit = format!("{FIT} --reference r01-s01");
    rig.write(
        "r01-s01.csv",
        "time,level_mm\n2027-01-08T12:00:00Z,1000\n2027-01-08T12:00:00Z,1010\n",
    );
    rig.refuses(&format!("{fit} r01-s01.csv"), &["both 1000 and 1010 mm"]);
    rig.write("r01-s01.csv", "time_ms,level_mm\n1799000000,1000\n");
    rig.refuses(&format!("{fit} r01-s01.csv"), &["in seconds"]);
    rig.write("desk/r01.toml", &rig.read("b/charters/r01.toml"));
    rig.refuses(&format!("{} reports.csv", fit.replace(" b ", " desk ")), &["do not confirm"]);

    let shown = rig.ok(&format!("{fit} reports.csv"));
    let samples = shown.lines().skip(1).take(3).map(|it| it.split_whitespace().nth(1));
    assert_eq!(Vec::from_iter(samples), [Some("300"); 3], "{shown}");
}

#[test]
#[ignore = "it runs 35 processes for seven minutes"]
fn o11_thirty_real_stations_sign_a_recorded_flood_with_14_of_them_out() {
    const EPOCHS: u64 = 360;
    let (rig, flood) = (Rig::empty(), Flood::new(ONION_CREEK));
    // An epoch stands for 50 s, from before the rise until after the crest.
    let second = |step: u64| 42_000 + 50 * step;
    let is_out = |place: usize, step: u64| match step / 3 % 6 {
        0 => place < 14,
        2 => place >= 16,
        4 => place % 2 == 1 && place < 28,
        _ => false,
    };
    for number in 1..=30 {
        rig.write(&format!("traces/r01-s{number:02}.csv"), "seconds,level_mm\n0,\n");
    }
    let port = basin_cluster::free_ports(40).unwrap();
    rig.ok(&format!(
        "init b --reaches 1 --relays 1 --period-ms 1000 --delta-ms 50 --traces traces \
         --trace-start-ms 0 --base-port {port}"
    ));
    rig.ok("up b --detach");
    roster(&rig, 0);
    rig.ok(&format!("{FIT} --reference r01-s15 {}", write_logs(&rig, 30, glitching)));
    order(&rig, "tables/list.csv");

    let start = roster(&rig, 1)["from_epoch"].as_u64().unwrap() + 10;
    let levels_mm = Vec::from_iter((0..30).map(|place| {
        let (mut section, table) = (Section::new(place), table(&rig, "tables", place));
        let stages = Vec::from_iter((0..EPOCHS).map(|it| section.stage_mm(&flood, second(it))));
        let rows = String::from_iter(stages.iter().zip(0..).map(|(mm, step)| {
            let level = if is_out(place, step) { String::new() } else { mm.to_string() };
            format!("{},{level}\n", start + step)
        }));
        let trace = rig.process(&section.name()).trace.unwrap();
        std::fs::write(trace, format!("seconds,level_mm\n0,\n{rows}")).unwrap();
        Vec::from_iter(stages.into_iter().map(|it| table.level_mm(it)))
    }));
    let (mut steady_epochs, mut worst_mm) = (0, 0);
    for step in 0..EPOCHS {
        let signed_mm = outcome(&rig, start + step)["level_mm"].as_i64();
        let signed_mm = signed_mm.unwrap_or_else(|| panic!("step {step} is missed"));
        let mut all = Vec::from_iter(levels_mm.iter().map(|it| i64::from(it[step as usize])));
        all.sort_unstable();
        if is_steady(&flood, second(step)) {
            worst_mm = worst_mm.max(signed_mm - all[14]).max(all[15] - signed_mm);
            steady_epochs += 1;
        }
    }
    let pages = format!("/v1/reaches/r01/pages?from={start}&to={}", start + EPOCHS);
    let pages = rig.get("relay1", &pages).unwrap();
    let count = |verdict: &str| pages.matches(&format!("\"{verdict}\"")).count();
    println!("{worst_mm} mm at worst in {steady_epochs} steady epochs; {} sound", count("sound"));
    assert!(steady_epochs >= 20 && worst_mm <= 30);
    assert!(
        count("sound") >= 30 && ["drifting", "stuck", "silent"].map(count) == [0; 3],
        "{pages}"
    );
}

#[test]
fn o11_a_node_that_starts_names_the_datum_before_it_has_read_its_state() {
    let rig = Rig::signing(
        "--reaches 1 --stations 4 --witnesses 1 --relays 1 --period-ms 1000 --delta-ms 60",
    );
    rig.write("t.csv", "raw_mm,level_mm\n0,100000\n1000,101000\n");
    let rows = String::from_iter((1..=4).map(|it| format!("calibrate,r01-s0{it},t.csv\n")));
    rig.write("list.csv", &format!("action,name,value\nset,datum,ODN\n{rows}"));
    rig.ok("swap b --list list.csv --without-relay relay1");
    let from_epoch = roster(&rig, 1)["from_epoch"].as_u64().unwrap();
    let reading = rig.reading_after("r01-s01", from_epoch);
    assert_eq!(reading["datum"], "ODN");

    // The mark is read with the state, so a pipe in its place stalls that.
    rig.kill("r01-s01");
    succeeded(rig.shell("cd b/nodes/r01-s01; rm identity.r01.mark; mkfifo identity.r01.mark"));
    let _station = Stopped::spawn(rig.basin("station b/nodes/r01-s01/config.toml"));
    let path = format!("/v1/reaches/r01/epochs/{}", reading["epoch"]);
    assert_eq!(eventually("the reading", || rig.get_json("r01-s01", &path)), reading);
}

#[test]
fn o11_a_node_that_has_left_names_a_later_datum_before_it_has_read_its_state() {
    let rig = Rig::signing(
        "--reaches 1 --stations 4 --witnesses 1 --relays 1 --period-ms 1000 --delta-ms 60",
    );
    rig.ok("swap b --out r01-s01 --in r01-s05");
    let pins = rig.path("b/nodes/r01-s01/data/r01/pins");
    eventually("it follows from outside", || pins.exists().then_some(()));
    // As at a real site, no command writes later rosters beside its charter.
    succeeded(rig.shell(
        r#"cd b/nodes/r01-s01; cp ../../charters/r01.toml .
        sed -i 's|"[^"]*charters/r01.toml"|"r01.toml"|' config.toml"#,
    ));
    rig.write("t.csv", "raw_mm,level_mm\n0,100000\n1000,101000\n");
    let rows = String::from_iter((2..=5).map(|it| format!("calibrate,r01-s0{it},t.csv\n")));
    rig.write("list.csv", &format!("action,name,value\nset,datum,ODN\n{rows}"));
    rig.ok("swap b --list list.csv --without-relay relay1");
    let latest = || rig.get_json("w1", "/v1/reaches/r01/latest");
    let signed = eventually("the new datum", || latest().filter(|it| it["datum"] == "ODN"));
    let path = format!("/v1/reaches/r01/epochs/{}", signed["epoch"]);
    let held = || rig.get_json("r01-s01", &path).filter(|it| it["status"] == "signed");
    let reading = eventually("the leaver has the reading", held);
    assert_eq!(reading["datum"], "ODN");

    rig.kill("r01-s01");
    succeeded(rig.shell("cd b/nodes/r01-s01; rm -f identity.r01.mark; mkfifo identity.r01.mark"));
    let _station = Stopped::spawn(rig.basin("station b/nodes/r01-s01/config.toml"));
    assert_eq!(eventually("the reading", || rig.get_json("r01-s01", &path)), reading);
}
