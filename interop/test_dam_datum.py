"""A dam that is given no datum remembers its first, whatever becomes of its files."""

import json
from pathlib import Path

import pytest

from support.dam import GOOD, OTHER_DATUM, run_dam
from support.source import KEY_PEM, PERIOD_MS, SECRET, WITNESSES, ScriptedSource, epoch_now, reading
from support.system import wait_for
from support.witnesses import sign, voucher


@pytest.mark.parametrize("fault", ["unwritable", "damaged", "cut short", "another key"])
def test_a_restart_does_not_make_a_new_datum_good(tmp_path: Path, fault: str) -> None:
    saved = tmp_path / "r01.voucher.json"

    def expect(quality: int, generation: int, datum: str) -> None:
        with ScriptedSource() as source:
            text = f"scale {generation}\ndatum {datum}\n"
            source.voucher = voucher(SECRET, PERIOD_MS, generation, WITNESSES, text)
            with run_dam(tmp_path, KEY_PEM, PERIOD_MS, [source.address]) as dam:
                source.send(reading(epoch_now() + 1, 3000))
                dam.wait_until(quality=quality)

    if fault == "unwritable":
        # No permission stops root.
        (tmp_path / "r01.voucher.json.draft").mkdir()
    expect(GOOD, 1, "NGVD29")
    wait_for("the saved voucher", lambda: list(tmp_path.rglob(saved.name)))
    if fault == "damaged":
        saved.write_text(saved.read_text().replace("NGVD29", "NAVD88"))
    elif fault == "cut short":
        saved.write_text(saved.read_text()[:100])
    elif fault == "another key":
        saved.write_text(
            json.dumps(json.loads(saved.read_text()) | {"signature": sign(SECRET, [])})
        )
    expect(OTHER_DATUM, 2, "NAVD88")
    expect(OTHER_DATUM, 2, "NAVD88")
