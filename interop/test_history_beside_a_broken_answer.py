"""A source that names a false datum for the newest reading, and then spoils its answer."""

import threading
from pathlib import Path
from types import ModuleType

from support.basin import small_basin
from support.system import wait_for
from test_lying_relays import client as client
from test_lying_relays import relay_that, up_with_its_key


class HistoryRefused(Exception):
    """`history` raised `MixedDatums` in a reach that never had a datum."""


def test_a_source_that_fails_cannot_make_up_a_datum(tmp_path: Path, client: ModuleType) -> None:
    has_answered = threading.Event()

    def truly(path: str, body: bytes) -> bytes:
        if "/history.csv?" in path:
            has_answered.set()
        return body

    def with_the_next_reading(path: str, body: bytes) -> bytes:
        if "/history.csv?" not in path or not has_answered.wait(30):
            return body
        last = basin.latest()["epoch"]
        reading = wait_for("a reading", lambda: (it := basin.latest())["epoch"] > last and it)
        row = "{reach},{epoch},{time_ms},,{status},{level_mm},{signature},,NAVD88\n"
        # The second row is out of order, so the answer fails after the first has been noted.
        return body + 2 * row.format_map(reading).encode()

    with (
        small_basin(tmp_path) as basin,
        relay_that(basin, truly) as honest,
        relay_that(basin, with_the_next_reading) as liar,
    ):
        reach = client.Reach("r01", up_with_its_key(basin), [honest, liar], timeout_s=40)
        try:
            frame = reach.history("2020-01-01", "2100-01-01")
        except client.MixedDatums as error:
            raise HistoryRefused from error
    assert set(frame.datum) == {None}
