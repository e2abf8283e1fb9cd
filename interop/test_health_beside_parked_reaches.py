"""`/healthz` at a witness that restarts while a reach is parked."""

import time

from support.basin import small_basin
from support.system import get_json, status_of, wait_for


def test_a_healthy_witness_gives_a_parked_reachs_latest(tmp_path):
    with small_basin(tmp_path, reaches=3, witnesses=5, period_ms=1000) as basin:
        for path in basin.directory.glob("nodes/w?/config.toml"):
            settings = 'reaches_feeding_dams = ["r02"]\nmax_served_reaches = 2\n'
            path.write_text(settings + path.read_text())
        basin.up()

        def age_s() -> float:
            return time.time() - get_json(basin.url("/v1/reaches/r01/latest", "w5"))["epoch"]

        for _ in range(3):
            wait_for("the end of a turn", lambda: 4 < age_s() < 8)
            basin.kill("w1")
            basin.command("up", "--detach")
            wait_for("its health", lambda: status_of(basin.url("/healthz", "w1")) == 200)
            assert status_of(basin.url("/v1/reaches/r01/latest", "w1")) == 200
