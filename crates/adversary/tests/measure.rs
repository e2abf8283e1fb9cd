//! `basin-sim measure` counts what it says that it counts.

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
