"""The only relay of a reach is replaced as replace-a-relay.md says."""

import re

from support.joined import WITNESSES, commissioned
from support.system import ROOT, get_json, status_of, wait_for
from test_changed_relays import are_gone, holds_within, past, report_files, tell_the_keys  # noqa: F401


def enrolled_by_the_runbook() -> list[str]:
    """The runbook's leaver is `relay2`, which is `relay1` here. No relay stays."""
    text = (ROOT / "docs/runbooks/replace-a-relay.md").read_text()
    named = re.findall(r"basin enrol desk --relays ([^`]+)`", text)[0]
    return [ours for its, ours in [("relay2", "relay1"), ("relay3", "relay3")] if its in named]


def test_a_relay_gets_the_reports_of_the_one_that_it_replaces(
    tmp_path,
    past,  # noqa: F811
):
    with commissioned(tmp_path) as basin:
        path = f"/v1/reaches/r01/epochs/{basin.latest()['epoch'] + 1}/reports"
        wait_for("the reports", lambda: get_json(basin.url(path)))
        wait_for("the witnesses' copies", lambda: len(report_files(basin, "r01")) >= len(WITNESSES))
        basin.kill(*basin.addresses)
        past.close()
        old_files = report_files(basin, "r01")
        tell_the_keys(basin, "relay1")
        for name in list(basin.addresses):
            basin.join(name)
        wait_for("the receipts", lambda: are_gone(old_files))

        relays = enrolled_by_the_runbook()
        basin.run("enrol", "desk", f"--relays={','.join(map(basin.address, relays))}")
        basin.join("relay3")
        basin.wait_until_healthy("relay3")
        has_them = holds_within(basin, 40, lambda: status_of(basin.url(path, "relay3")) == 200)
        assert status_of(basin.url(path)) == 200
        assert has_them
