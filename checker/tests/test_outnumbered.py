"""A level may leave the honest range only where lies outnumbered, and the bracket then holds."""

from dataclasses import replace

import pytest

from basincheck.cluster import Quorum
from basincheck.scenarios.outnumbered import View, Wait, error_mm, faults

GAUGES_MM = [3000, 3010]
DELTA_MS, LAST_CALL_MS, OVERTIME_MS = 150, 1875, 3950


def view(honest_mm: list[int], lies_mm: list[int]) -> View:
    return View(honest_mm, lies_mm, can_vote=True)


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
        ([view([3005] * 8, [3400] * 8)], "no honest witness"),
        ([view([3005] * 8, [3400] * 9)], None),
        # Seven of these lies would do for a level, and the rest may have come after it.
        ([view([3005] * 9, [3400] * 14)], "no honest witness"),
        ([WHOLE, BYSTANDER, WHOLE], "no honest witness"),
        ([OUTNUMBERED, replace(BYSTANDER, lies_mm=[3400] * 15)], "from 3400 to 3400"),
    ],
)
def test_only_an_outnumbered_view_with_a_true_bracket_passes(views, clue):
    found = list(faults(views, GAUGES_MM, Quorum(30)))
    assert [clue in each for each in found] == ([True] if clue else [])


@pytest.mark.parametrize(
    ("unheard", "level_mm", "served_after_ms", "is_a_breach"),
    [
        (1, 3111, OVERTIME_MS - 1, True),
        (1, 2899, OVERTIME_MS - 1, True),
        (1, 3111, OVERTIME_MS, False),
        (1, 3110, LAST_CALL_MS - 1, True),
        (1, 3110, LAST_CALL_MS, False),
        (2, 3111, LAST_CALL_MS - 1, True),
        (2, 3111, LAST_CALL_MS, False),
        (3, 3111, DELTA_MS, False),
    ],
)
def test_the_other_sides_reports_must_be_awaited(unheard, level_mm, served_after_ms, is_a_breach):
    wait = Wait.owed(unheard, 5000, DELTA_MS, Quorum(30))
    assert any(wait.faults(error_mm(level_mm, GAUGES_MM), served_after_ms)) == is_a_breach


@pytest.mark.parametrize(("delta_ms", "wait_ms"), [(DELTA_MS, LAST_CALL_MS), (200, 1000)])
def test_the_last_call_leaves_twenty_deltas(delta_ms, wait_ms):
    assert Wait.owed(1, 5000, delta_ms, Quorum(30)).always_ms == wait_ms
