"""A relay under a limit on its address space."""

import re
from pathlib import Path

from support.basin import small_basin
from support.system import BASIN, get, running, wait_for

MIB = 1 << 20


def test_a_relays_threads_leave_a_limited_address_space_to_its_clients(tmp_path: Path) -> None:
    with small_basin(tmp_path) as basin:
        config = basin.config_file("relay1")
        address = re.findall(r'^http = "(.*)"', config.read_text(), re.MULTILINE)[0]
        with running("prlimit", f"--as={4096 * MIB}", BASIN, "relay", config) as relay:
            wait_for("the relay", lambda: get(f"http://{address}/metrics"))
            status = Path(f"/proc/{relay.pid}/status").read_text()
    # It has six threads at least, and an arena for each would take 64 MiB.
    assert int(re.findall(r"VmSize:\s*(\d+) kB", status)[0]) * 1024 < 200 * MIB
