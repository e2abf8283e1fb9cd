//! `basin-sim measure` counts what it says that it counts.

use basin_adversary::liar::Habits;
use basin_adversary::sim::{Figures, Plan, Prices, Survey, World};
use clap::Parser;

#[derive(Parser)]
struct Line {
    #[command(flatten)]
    survey: Survey,
}

fn measure(options: &str) -> Figures {
    Line::parse_from(format!("measure {options}").split(' ')).survey.run()
}

#[test]
fn a_slow_processor_makes_readings_later() {
    let latency_ms = |prices| {
        let mut world = World::signing(Plan { prices, ..Plan::of(7, 4) });
        let epoch = world.run_epochs(1).start;
        world.latency_ms(epoch).expect("the epoch is signed")
    };
    let slow = Prices { sent_message_us: 0, received_message_us: 2000, received_kb_us: 0 };
    // The coordinator must hear a quorum's reports, echoes and shares, one after another.
    assert!(latency_ms(Some(slow)) >= latency_ms(None) + 3 * 4 * 2);
}

#[test]
fn the_number_of_threads_changes_no_figure() {
    let [one, two] = [1, 2].map(|threads| {
        measure(&format!("--links field --reaches 3 --epochs 2 --threads {threads}"))
    });
    assert_eq!(one.latencies.epochs(), 6);
    assert_eq!(one.to_string(), two.to_string());
}

#[test]
fn a_reading_outside_the_honest_range_is_counted_with_its_distance() {
    // Ten honest reports against 14 lies: only the tolerance holds.
    let figures = measure("--links cellular --epochs 2 --liars 14 --dead 6 --liar-error-mm 300");
    assert_eq!(figures.errors_mm.len(), 2, "{figures}");
    assert!(figures.errors_mm.iter().all(|mm| (260..=340).contains(mm)), "{figures}");
}

#[test]
fn sleepers_lie_only_when_honest_reports_are_missing() {
    let sleepers = "--links cellular --epochs 2 --liars 14 --sleepers --liar-error-mm -300";
    assert_eq!(measure(&format!("{sleepers} --dead 1")).sleepers_awake, 0);
    let figures = measure(&format!("{sleepers} --dead 6"));
    assert_eq!((figures.sleepers_awake, figures.errors_mm.len()), (2, 2), "{figures}");
}

#[test]
fn a_swap_is_unfinished_if_the_run_ends_before_its_cost_is_known() {
    let short = measure("--links cellular --epochs 2 --swap");
    assert_eq!((short.swaps.epochs(), short.swaps.missed), (1, 1));
    let long = measure("--links cellular --epochs 20 --swap");
    assert_eq!((long.swaps.epochs(), long.swaps.missed), (1, 0));
    // At the least, a station reads 16 dealings of 16 commitments.
    assert!(long.swap_bytes > 16 * 16 * 32, "{long}");
}

#[test]
fn a_gate_has_a_level_while_a_narrow_bracket_does() {
    let levels = |options| {
        let figures = measure(&format!("--links cellular --epochs 3 --warm-up 1 {options}"));
        (figures.of_quality_1, figures.of_quality_6)
    };
    assert_eq!(levels("--flood-spread-mm 450"), (3, 0));
    // Fifteen reports sign nothing, but make a bracket. Fourteen make none.
    assert_eq!(levels("--dead 14 --liars 1 --lie silent"), (0, 3));
    assert_eq!(levels("--dead 14 --liars 2 --lie silent"), (0, 0));
}

#[test]
fn patient_liars_take_turns_beside_those_that_are_steadily_late() {
    let habits: Habits =
        "--reporters 11 --steadily-late 1 --stride 2 --wait-cycle-epochs 2".parse().unwrap();
    let late = |epoch| Vec::from_iter((0..14).filter(|&rank| habits.reports_late(epoch, rank, 14)));
    assert_eq!([0, 1, 2].map(late), [vec![11, 12, 13], vec![], vec![9, 10, 13]]);
}

#[test]
fn quiet_liars_delay_nothing_and_late_ones_report_when_they_are_told_to() {
    let median_ms = |habits| {
        let options = format!("--links cellular --epochs 3 --liars 14 --lie patient {habits}");
        measure(&options).latencies.quantile_ms(500).unwrap()
    };
    assert!(median_ms("--quiet-epochs 3") < 800);
    assert!((1000..1800).contains(&median_ms("--spoil-epochs 0 --report-at-ms 900")));
}
