"""Fourteen dams on a real basin, whose relays are lost and lying."""

import contextlib

from support.basin import small_basin
from support.dam import GOOD, run_dam
from support.gauge import tcp_gauge
from support.system import get_json, program

DAMS = 14
RELAYS = ["relay1", "relay2", "relay3"]
EPOCHS_EACH_PHASE = 4
LEVEL_MM = 3412


def test_a_lost_relay_and_a_lying_one_cost_no_dam_an_epoch(tmp_path):
    program("mbpoll")
    shape = {"stations": 5, "relays": 3, "period_ms": 2500, "liars": {"relay3": "false-history"}}
    with contextlib.ExitStack() as on:
        basin = on.enter_context(small_basin(tmp_path, **shape))
        basin.use_sensor(on.enter_context(tcp_gauge(LEVEL_MM)).sensor())
        basin.up()
        key, reach = basin.key_pem(), basin.reach()
        relays = [basin.cluster.processes[name].http for name in RELAYS]
        dams = [
            on.enter_context(run_dam(tmp_path / f"dam{n}", key, reach.period_ms, relays))
            for n in range(DAMS)
        ]
        first_epoch = min(dam.wait_until(quality=GOOD).epoch for dam in dams)

        def watch_the_dams():
            """Every look at every dam must find the true level, good, with no epoch skipped."""
            until_epoch = dams[0].block().epoch + EPOCHS_EACH_PHASE
            while True:
                blocks = [dam.block() for dam in dams]
                seen = {(b.quality, b.level_mm, b.skipped_epochs, b.alarm) for b in blocks}
                assert seen == {(GOOD, LEVEL_MM, 0, 0)}
                if min(block.epoch for block in blocks) >= until_epoch:
                    return until_epoch

        basin.kill("relay1")
        watch_the_dams()
        basin.start("relay1")
        watch_the_dams()
        basin.kill("relay2")
        last_epoch = watch_the_dams()

        assert all(dam.block().forgeries > 0 for dam in dams), "the liar never lied"
        outcomes = get_json(basin.url(f"/v1/reaches/r01/epochs?from={first_epoch}&to={last_epoch}"))
        assert {outcome["status"] for outcome in outcomes} == {"signed"}
