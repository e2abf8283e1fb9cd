"""Known issues in which a command or a node cannot tell two cases apart. Each has its control."""

import pytest

from support import joined
from support.joined import commissioned
from support.system import wait_for
from test_changed_relays import holds_within
from test_runbook_faults import replace_w1_in_r01_alone

# As replace-a-witness.md says.
ERASING_EPOCHS = 72


class NeedlessAlarm(Exception):
    pass


class IdentityKept(Exception):
    pass


class ClosingUnseen(Exception):
    pass


KEEPS_IT = pytest.mark.xfail(strict=True, raises=IdentityKept, reason="r02 may be about to seat it")


@pytest.fixture(autouse=True)
def short_epochs(monkeypatch):
    monkeypatch.setattr(joined, "PERIOD_MS", 500)


@pytest.mark.xfail(strict=True, raises=NeedlessAlarm, reason="it may have had them")
def test_known_issue_fleet_passes_beside_a_silent_relay_that_had_no_stages(tmp_path):
    with commissioned(tmp_path, ("relay1", "relay2")) as basin:
        wait_for("a pass", lambda: not basin.attempt("fleet", "desk", "--check").returncode)
        basin.kill("relay1")
        checked = basin.attempt("fleet", "desk", "--check")
        if "residents have no source" in checked.stdout:
            raise NeedlessAlarm
        assert checked.returncode == 0


@pytest.mark.parametrize("options", [("--reaches=r01",), pytest.param((), marks=KEEPS_IT)])
def test_known_issue_a_witness_of_one_reach_among_two_erases_its_identity(tmp_path, options):
    with commissioned(tmp_path) as basin:
        replace_w1_in_r01_alone(basin, *options)
        basin.run("enrol", "desk")
        basin.admit("w7")
        assert basin.order("reach,out,in\nr01,w6,w7\n").returncode == 0
        identity = basin.home("w6") / "identity.key"

        def is_erased() -> bool:
            return "PRIVATE KEY" not in identity.read_text()

        if not holds_within(basin, ERASING_EPOCHS, is_erased):
            raise IdentityKept


@pytest.mark.xfail(strict=True, raises=ClosingUnseen, reason="the key has signed no closing")
def test_known_issue_status_of_a_url_sees_a_closing_without_stations(tmp_path):
    with commissioned(tmp_path) as basin:
        basin.kill("r01-s01", "r01-s02", "r01-s03")
        basin.order("action,reach,value\nclose,r01,for-good\n", "--timeout-s=10")

        def has_ended(*source: str) -> bool:
            return "awaits its last page" in basin.attempt("status", *source).stdout

        wait_for("the closing", lambda: has_ended("desk"))
        assert has_ended(basin.url(""))
        if not has_ended(basin.url(""), "--keys=desk"):
            raise ClosingUnseen
