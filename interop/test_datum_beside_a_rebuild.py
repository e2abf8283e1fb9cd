"""A change of datum that has too few gauges even with the heirs of its list."""

import contextlib

from basincheck.rig.basin import RigError

from test_lists_with_datums import lose, order, steady, to_datum


class Darkened(Exception):
    """The reach signed before the list, and signs nothing after it."""


def test_a_datum_beside_a_running_heir_darkens_no_reach(tmp_path):
    with steady(tmp_path, stations=5) as basin:
        order(basin, to_datum("OLD", 1, 2, 3, 4, 5))
        lose(basin, "r01-s02", "r01-s05")
        assert basin.next_outcome()["status"] == "signed"
        rows = ["rebuild,r01-s02,r01-s12,,despite-lost-disk", *to_datum("NEW", 1, 5, 12)]
        with contextlib.suppress(RigError):
            order(basin, rows, timeout_s=25)
        if all(basin.next_outcome()["status"] != "signed" for _ in range(3)):
            raise Darkened
