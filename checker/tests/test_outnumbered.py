"""A level may leave the honest range only where lies outnumbered, and the bracket then holds."""

from dataclasses import replace

import pytest

from basincheck.cluster import Quorum
from basincheck.scenarios.outnumbered import Sample, View, count_in_time, faults, last_call_ms

GAUGES_MM = [3000, 3010]
NEAR, FAR = (frozenset(f"{side}{number}" for number in range(8)) for side in ("near", "far"))
EPOCH, DELTA_MS, LAST_CALL_MS = 10, 150, 1875


def view(honest_mm: list[int], lies_mm: list[int]) -> View:
    return View(honest_mm, lies_mm, counted=len(honest_mm), can_vote=True)


OUTNUMBERED = view([3005] * 8, [3400] * 14)
BYSTANDER = replace(OUTNUMBERED, can_vote=False)
WHOLE = view([3005] * 16, [3400] * 14)


@pytest.mark.parametrize(
    ("views", "clue"),
    [
        ([OUTNUMBERED], None),
        ([OUTNUMBERED, view([3005] * 8, [])], None),
        ([], "no honest witness"),
        ([view([3005] * 14, [3400] * 14)], "no honest witness"),
        ([view([3005] * 2, [3400] * 12)], "no honest witness"),
        ([OUTNUMBERED, view([3005] * 8, [3400] * 15)], "from 3400 to 3400"),
        ([view([2900] * 8, [2600] * 14)], "from 2600 to 2900"),
        ([WHOLE, BYSTANDER, WHOLE], "no honest witness"),
        ([OUTNUMBERED, replace(BYSTANDER, lies_mm=[3400] * 15)], "from 3400 to 3400"),
    ],
)
def test_only_an_outnumbered_view_with_a_true_bracket_passes(views, clue):
    found = list(faults(views, GAUGES_MM, Quorum(30)))
    assert [clue in each for each in found] == ([True] if clue else [])


@pytest.mark.parametrize(
    ("heard_epochs_ago", "came_ms", "is_a_breach"),
    [
        (1, LAST_CALL_MS, True),
        (2, LAST_CALL_MS, True),
        (1, LAST_CALL_MS + 1, False),
        (3, DELTA_MS, True),
        (3, DELTA_MS + 1, False),
    ],
)
def test_the_other_sides_reports_count_if_they_come_in_time(heard_epochs_ago, came_ms, is_a_breach):
    samples = [
        Sample(EPOCH - heard_epochs_ago, 4000, FAR),
        Sample(EPOCH - 1, 200, NEAR),
        Sample(EPOCH, 200, NEAR),
        Sample(EPOCH, came_ms, NEAR | FAR),
        Sample(EPOCH + 1, 0, NEAR | FAR),
    ]
    voter = replace(WHOLE, counted=count_in_time(samples, EPOCH, DELTA_MS, LAST_CALL_MS))
    assert voter.counted == (16 if is_a_breach else 8)
    assert any(faults([voter, BYSTANDER, voter], GAUGES_MM, Quorum(30))) == is_a_breach


@pytest.mark.parametrize(("delta_ms", "wait_ms"), [(DELTA_MS, LAST_CALL_MS), (200, 1000)])
def test_the_last_call_leaves_twenty_deltas(delta_ms, wait_ms):
    assert last_call_ms(5000, delta_ms, Quorum(30)) == wait_ms
