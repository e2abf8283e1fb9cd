"""Step 6 of replace-a-relay.md, while the new relay has only a part of the leaver's last file."""

import re
import shutil
import subprocess
import textwrap

import pytest

from support.joined import WITNESSES, commissioned
from support.link import BAD_GATEWAY, Link
from support.system import ROOT, get_json, status_of, wait_for
from test_changed_relays import are_gone, past, report_files, tell_the_keys  # noqa: F401

FILE_EPOCHS = 720
# One answer has the reports of 40 epochs.
OVER_AN_ANSWER = 44


def step_6(basin) -> str:
    """What the runbook's script prints. Its leaver is `relay2`, which is `relay1` here."""
    text = (ROOT / "docs/runbooks/replace-a-relay.md").read_text()
    script = textwrap.dedent(re.findall(r"```bash\n(.*?)```", text, re.DOTALL)[0])
    for its, ours in [("relay2", "relay1"), ("relay3", "relay3")]:
        script = script.replace(f"{its}.example.org:7000", basin.address(ours))
    return subprocess.check_output(["bash", "-c", script], text=True)


def fail_at(link: Link, epoch: int) -> None:
    """The link goes down when it is first asked for the reports of this epoch."""

    class Failing(link.RequestHandlerClass):
        def do_GET(self):
            span = re.search(r"/reports\?from=(\d+)&to=(\d+)", self.path)
            if span and int(span[1]) <= epoch <= int(span[2]):
                link.state = BAD_GATEWAY
            super().do_GET()

    link.RequestHandlerClass = Failing


@pytest.mark.skipif(not (shutil.which("curl") and shutil.which("jq")), reason="needs curl and jq")
@pytest.mark.parametrize("link_fails", [False, True])
def test_a_relay_may_go_only_once_its_successor_has_its_reports(
    tmp_path,
    past,  # noqa: F811
    link_fails: bool,
):
    with commissioned(tmp_path) as basin, Link(basin.address("relay1")) as link:
        # A stream through the link ends with an error when its relay is killed.
        link.handle_error = lambda *_: None
        epoch = basin.latest()["epoch"] + OVER_AN_ANSWER
        epoch += max(0, OVER_AN_ANSWER - epoch % FILE_EPOCHS)
        path = f"/v1/reaches/r01/epochs/{epoch}/reports"
        wait_for("that epoch", lambda: basin.latest()["epoch"] > epoch + 4)
        wait_for("the reports", lambda: get_json(basin.url(path)))
        basin.kill(*basin.addresses)
        past.close()
        old_files = report_files(basin, "r01")
        assert len(old_files) >= len(WITNESSES)
        tell_the_keys(basin, "relay1")
        for name in list(basin.addresses):
            basin.join(name)
        wait_for("the receipts", lambda: are_gone(old_files))

        if link_fails:
            fail_at(link, epoch)
            # It also copies from the relays that the witnesses name, so those lead to the link.
            basin.kill(*WITNESSES)
            for name in WITNESSES:
                text = basin.config(name).read_text()
                linked = text.replace(basin.address("relay1"), f"127.0.0.1:{link.server_port}")
                basin.config(name).write_text(linked)
                basin.join(name)
        relays = f"127.0.0.1:{link.server_port},{basin.address('relay3')}"
        basin.run("enrol", "desk", f"--relays={relays}")
        basin.join("relay3")
        basin.wait_until_healthy("relay3")

        def lists_every_file() -> bool:
            old, new = (
                set(get_json(basin.url("/v1/reaches/r01/reports/held", it)))
                for it in ("relay1", "relay3")
            )
            return old <= new

        wait_for("the last file's first reports", lists_every_file)
        if link_fails:
            wait_for("the link's failure", lambda: link.state == BAD_GATEWAY)
            said = step_6(basin).splitlines()
            assert said[-1] == "not copied"
            assert any(it.startswith(f"{epoch} ") for it in said)
        else:
            wait_for("step 6", lambda: step_6(basin) == "copied\n")
            assert status_of(basin.url(path, "relay3")) == 200
