use super::Link::{First, Second};
use super::*;

const STEP: Duration = Duration::from_millis(50);

/// A station with four witnesses, and a period of 5 s.
struct Scene {
    chooser: Chooser,
    now: Instant,
    /// Without a level, the connections notice no failure.
    has_level: bool,
    round_trips: [Duration; 2],
    answers: Vec<(Instant, Link, u8, Instant)>,
    probes: [u32; 2],
}

impl Scene {
    fn settled() -> Self {
        let now = Instant::now();
        let (chooser, round_trips) = (Chooser::new(Duration::from_secs(5), now), [2 * STEP; 2]);
        let mut scene =
            Self { chooser, now, has_level: true, round_trips, answers: vec![], probes: [0; 2] };
        assert_eq!(scene.run([4, 4], 20.0), []);
        scene
    }

    /// Each link reaches so many witnesses. Returns the moves, each with the whole seconds before it.
    fn run(&mut self, reached: [u8; 2], seconds: f64) -> Vec<(Link, u64)> {
        let (began, mut moves) = (self.now, Vec::new());
        self.probes = [0; 2];
        while self.now < began + Duration::from_secs_f64(seconds) {
            self.now += STEP;
            let (now, used) = (self.now, self.chooser.in_use());
            for (_, link, witness, sent_at) in self.answers.extract_if(.., |it| it.0 <= now) {
                self.chooser.hear(link, Some((NodeKey([witness; 32]), sent_at)), now);
            }
            if reached[used as usize] > 0 {
                self.chooser.hear(used, None, now);
            }
            let witnesses = [0, 1, 2, 3].map(|it| Contact {
                key: NodeKey([it; 32]),
                address: None,
                is_answering: it < reached[used as usize] || !self.has_level,
                round_trip: self.has_level.then_some(self.round_trips[used as usize]),
            });
            for link in self.chooser.review(&witnesses, now) {
                self.probes[link as usize] += 1;
                let at = now + self.round_trips[link as usize];
                self.answers.extend((0..reached[link as usize]).map(|it| (at, link, it, now)));
            }
            assert!(self.chooser.review_at(now) > now, "it would spin");
            if self.chooser.in_use() != used {
                moves.push((used.other(), (now - began).as_secs()));
            }
        }
        moves
    }
}

#[test]
fn an_idle_second_link_is_probed_once_an_hour_and_a_sound_first_one_never() {
    let mut scene = Scene::settled();
    assert_eq!((scene.run([4, 4], 7200.0), scene.probes), (vec![], [0, 2]));
}

#[test]
fn a_station_leaves_a_cut_link_within_the_epoch_and_returns_once_it_has_worked_for_a_while() {
    let mut scene = Scene::settled();
    assert_eq!(scene.run([0, 4], 60.0), [(Second, 2)]);
    assert!(matches!(scene.run([4, 4], 600.0)[..], [(First, 30..=35)]));
}

#[test]
fn a_station_without_a_level_moves_too() {
    let mut scene = Scene { has_level: false, ..Scene::settled() };
    assert_eq!(scene.run([0, 4], 60.0), [(Second, 8)]);
}

#[test]
fn one_witness_neither_moves_a_station_nor_holds_it() {
    let mut scene = Scene::settled();
    assert_eq!((scene.run([3, 4], 60.0), scene.probes), (vec![], [0, 0]));
    assert_eq!(scene.run([0, 1], 60.0), []);
    assert!(matches!(scene.run([1, 3], 600.0)[..], [(Second, _)]));
    assert!(matches!(scene.run([3, 4], 60.0)[..], [(First, _)]));
}

#[test]
fn a_radio_that_stalls_is_kept() {
    let mut scene = Scene::settled();
    assert_eq!([scene.run([0, 4], 2.0), scene.run([4, 4], 10.0)], [[], []]);
}

#[test]
fn witnesses_that_all_fail_and_return_move_nobody_and_are_probed_slowly() {
    for outage_s in (240..264).map(|quarters| f64::from(quarters) / 4.0) {
        let mut scene = Scene { round_trips: [12 * STEP, STEP], ..Scene::settled() };
        assert_eq!(scene.run([0, 0], outage_s), []);
        assert_eq!((scene.run([0, 0], 3600.0), scene.probes), (vec![], [720, 720]));
        assert!(!scene.chooser.has_failed_test());
        assert_eq!([scene.run([0, 4], 0.25), scene.run([4, 4], 60.0)], [[], []]);
    }
}

#[test]
fn a_first_link_that_comes_and_goes_is_soon_left_alone() {
    let mut scene = Scene::settled();
    let mut cycle = || scene.run([0, 4], 20.0).len() + scene.run([4, 4], 100.0).len();
    assert_eq!([(); 6].map(|()| cycle()), [2, 2, 1, 0, 0, 0]);
    assert_eq!(scene.run([4, 4], 3600.0).len() + scene.run([0, 4], 20.0).len(), 2);
    assert!(matches!(scene.run([4, 4], 60.0)[..], [(First, 30..=35)]));
}

#[test]
fn a_station_returns_at_once_if_its_second_link_fails() {
    let mut scene = Scene::settled();
    assert_eq!([scene.run([0, 4], 60.0), scene.run([4, 0], 60.0)], [[(Second, 2)], [(First, 2)]]);
}

#[test]
fn a_broken_second_link_is_found_while_it_is_idle() {
    let mut scene = Scene::settled();
    assert_eq!((scene.run([4, 0], 3600.0), scene.chooser.has_failed_test()), (vec![], true));
    assert_eq!((scene.run([4, 4], 61.0), scene.chooser.has_failed_test()), (vec![], false));
}

#[test]
fn a_station_leaves_a_first_link_that_is_too_slow_for_its_epochs_until_it_is_quick_again() {
    let mut scene = Scene { round_trips: [100 * STEP, 2 * STEP], ..Scene::settled() };
    assert_eq!(scene.run([4, 4], 3600.0), [(Second, 2)]);
    scene.round_trips[0] = 2 * STEP;
    assert!(matches!(scene.run([4, 4], 600.0)[..], [(First, 30..=35)]));
}

#[test]
fn a_slow_link_is_left_for_no_other_slow_one_and_is_better_than_none() {
    let mut scene = Scene { round_trips: [60 * STEP, 50 * STEP], ..Scene::settled() };
    assert_eq!(scene.run([4, 4], 60.0), []);
    assert_eq!((scene.run([4, 4], 3600.0), scene.probes), (vec![], [720, 720]));
    assert!(matches!(scene.run([0, 4], 600.0)[..], [(Second, ..15)]));
    assert!(matches!(scene.run([4, 0], 600.0)[..], [(First, ..15)]));
}
