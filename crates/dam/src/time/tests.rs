use super::*;

/// The true time at which the machine booted.
const BOOT_MS: u64 = 1_800_000_000_000;
const HOUR_MS: i64 = 3_600_000;

fn clocks(up_ms: u64) -> Clocks {
    Clocks { up_ms, wall_ms: BOOT_MS / 2 + up_ms }
}

fn keys(numbers: impl IntoIterator<Item = u8>) -> impl Iterator<Item = NodeKey> {
    numbers.into_iter().map(|number| NodeKey([number; 32]))
}

fn of_witnesses(count: u8) -> Bounds {
    let mut bounds = Bounds::new(clocks(0));
    bounds.set_witnesses(keys(1..=count));
    bounds
}

/// Each witness is given by its number and its clock's error.
fn answers(asked_ms: u64, answered_ms: u64, errors_ms: &[(u8, i64)]) -> Answers {
    let answer = |&(number, error_ms)| {
        (NodeKey([number; 32]), (BOOT_MS + answered_ms).saturating_add_signed(error_ms))
    };
    Answers { asked_ms, clocks_ms: errors_ms.iter().map(answer).collect() }
}

fn hear_at_once(bounds: &mut Bounds, up_ms: u64, errors_ms: &[(u8, i64)]) {
    bounds.look(clocks(up_ms));
    bounds.hear(answers(up_ms, up_ms, errors_ms));
}

/// By how much the dam's time is ahead of the true time.
fn error_ms(bounds: &Bounds, up_ms: u64) -> Option<i64> {
    Some(bounds.time().now_ms(clocks(up_ms))?.cast_signed() - (BOOT_MS + up_ms).cast_signed())
}

#[test]
fn liars_can_neither_give_the_time_alone_nor_lower_it() {
    for (count, liars) in [(4, 1), (5, 2), (6, 2), (7, 2)] {
        let mut bounds = of_witnesses(count);
        let lies = Vec::from_iter((1..=liars).chain([98, 99]).map(|it| (it, -HOUR_MS)));
        hear_at_once(&mut bounds, 0, &lies);
        assert_eq!(error_ms(&bounds, 0), None, "strangers and liars of {count}");
        hear_at_once(&mut bounds, 0, &[(count, 0)]);
        assert_eq!(error_ms(&bounds, 0), Some(0));
    }
}

#[test]
fn a_liar_cannot_raise_the_time_beside_two_honest_witnesses() {
    let mut bounds = of_witnesses(4);
    hear_at_once(&mut bounds, 0, &[(1, i64::MAX), (2, 0), (3, 0)]);
    assert_eq!(error_ms(&bounds, 0), Some(0));
}

#[test]
fn an_answer_that_is_held_back_never_makes_the_time_too_early() {
    for (answered_ms, expected_ms) in [(0, 1), (4000, 4001)] {
        let mut bounds = of_witnesses(4);
        bounds.look(clocks(4000));
        bounds.hear(answers(0, answered_ms, &[(1, 0), (2, 0)]));
        assert_eq!(error_ms(&bounds, 4000), Some(expected_ms));
    }
}

#[test]
fn a_slow_source_does_not_loosen_the_bound_of_a_prompt_one() {
    let mut bounds = of_witnesses(4);
    hear_at_once(&mut bounds, 0, &[(1, 0), (2, 0), (3, 0)]);
    bounds.look(clocks(5000));
    bounds.hear(answers(1000, 5000, &[(1, HOUR_MS), (2, 0), (3, 0), (4, 0)]));
    assert_eq!(error_ms(&bounds, 5000), Some(1));
}

#[test]
fn an_unanswered_bound_loosens_by_720_ms_an_hour() {
    let mut bounds = of_witnesses(1);
    hear_at_once(&mut bounds, 0, &[(1, 0)]);
    assert_eq!(error_ms(&bounds, HOUR_MS.unsigned_abs()), Some(720));
}

#[test]
fn the_time_follows_witnesses_whose_clocks_are_set_and_an_older_answer_does_not_undo_it() {
    for wrong_ms in [-HOUR_MS, HOUR_MS] {
        let mut bounds = of_witnesses(4);
        hear_at_once(&mut bounds, 0, &[(1, wrong_ms), (2, wrong_ms)]);
        hear_at_once(&mut bounds, 2000, &[(1, 0), (2, 0)]);
        bounds.hear(answers(1000, 1000, &[(1, wrong_ms), (2, wrong_ms)]));
        assert_eq!(error_ms(&bounds, 2000), Some(0));
    }
}

#[test]
fn two_clocks_that_are_slow_on_different_days_do_not_lower_the_time() {
    let mut bounds = of_witnesses(4);
    hear_at_once(&mut bounds, 0, &[(1, -HOUR_MS), (2, 0), (3, 0)]);
    hear_at_once(&mut bounds, 86_400_000, &[(2, -HOUR_MS), (3, 0), (4, 0)]);
    assert_eq!(error_ms(&bounds, 86_400_000), Some(0));
}

#[test]
fn a_witness_that_leaves_takes_its_bound_along_and_the_others_keep_theirs() {
    let mut bounds = of_witnesses(4);
    hear_at_once(&mut bounds, 0, &[(1, -HOUR_MS), (2, -HOUR_MS), (3, 0)]);
    bounds.set_witnesses(keys(2..=5));
    assert_eq!(error_ms(&bounds, 0), Some(0));
}

#[test]
fn a_jump_ahead_voids_the_bounds_at_once_and_the_answers_that_are_under_way() {
    let mut bounds = of_witnesses(1);
    hear_at_once(&mut bounds, 0, &[(1, 0)]);
    let jumped = Clocks { wall_ms: clocks(9000).wall_ms, ..clocks(100) };
    assert_eq!(bounds.time().now_ms(jumped), None);
    bounds.look(jumped);
    bounds.hear(answers(50, 50, &[(1, 0)]));
    assert_eq!(bounds.time().now_ms(jumped), None);
    bounds.hear(answers(100, 9000, &[(1, 0)]));
    assert_eq!(bounds.time().now_ms(jumped), Some(BOOT_MS + 9000));
}

#[test]
fn a_wall_clock_that_is_set_back_changes_nothing() {
    let mut bounds = of_witnesses(1);
    hear_at_once(&mut bounds, 0, &[(1, 0)]);
    let set_back = Clocks { up_ms: 3000, wall_ms: 0 };
    bounds.look(set_back);
    assert_eq!(bounds.time().now_ms(set_back), Some(BOOT_MS + 3001));
}
