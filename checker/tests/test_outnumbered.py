"""A level may leave the honest range only where lies outnumbered, and the bracket then holds."""

import pytest

from basincheck.cluster import Quorum
from basincheck.scenarios.outnumbered import View, faults

GAUGES_MM = [3000, 3010]
OUTNUMBERED = View([3005] * 8, [3400] * 14)


@pytest.mark.parametrize(
    ("views", "clue"),
    [
        ([OUTNUMBERED], None),
        ([OUTNUMBERED, View([3005] * 8, [])], None),
        ([], "no honest witness"),
        ([View([3005] * 14, [3400] * 14)], "no honest witness"),
        ([View([3005] * 2, [3400] * 12)], "no honest witness"),
        ([OUTNUMBERED, View([3005] * 8, [3400] * 15)], "from 3400 to 3400"),
        ([View([2900] * 8, [2600] * 14)], "from 2600 to 2900"),
    ],
)
def test_only_an_outnumbered_view_with_a_true_bracket_passes(views, clue):
    found = list(faults(views, GAUGES_MM, Quorum(30)))
    assert [clue in each for each in found] == ([True] if clue else [])
