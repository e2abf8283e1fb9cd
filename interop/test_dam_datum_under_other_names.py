"""A dam whose saved voucher is not under the name that it looks for first."""

import json
from pathlib import Path

import pytest

from support.dam import BRACKETED, GOOD, OTHER_DATUM, run_dam
from support.source import KEY_PEM, PERIOD_MS, SECRET, WITNESSES, ScriptedSource, epoch_now, reading
from support.system import wait_for
from support.witnesses import sign, voucher


def quality_on(directory: Path, generation: int, datum: str) -> int:
    with ScriptedSource() as source:
        text = f"scale {generation}\ndatum {datum}\n"
        source.voucher = voucher(SECRET, PERIOD_MS, generation, WITNESSES, text)
        with run_dam(directory, KEY_PEM, PERIOD_MS, [source.address]) as dam:

            def verdict() -> int | None:
                source.send(reading(epoch_now() + 1, 3000))
                quality = dam.block().quality
                return quality if quality in (GOOD, BRACKETED, OTHER_DATUM) else None

            quality: int = wait_for("a verdict", verdict)
            wait_for("a saved voucher", lambda: list(directory.glob("r01*.voucher.json")))
            return quality


@pytest.mark.parametrize("fault", ["cut short", "another key"])
@pytest.mark.parametrize("has_a_converted_neighbour", [False, True])
def test_a_renamed_dam_with_a_damaged_voucher_takes_no_new_datum(
    tmp_path: Path, fault: str, has_a_converted_neighbour: bool
) -> None:
    old = voucher(SECRET, PERIOD_MS, 1, WITNESSES, "scale 1\ndatum NGVD29\n")
    text = json.dumps(old | {"signature": sign(SECRET, [])})
    saved = tmp_path / "r01.earlier.toml.voucher.json"
    saved.write_text(text[:100] if fault == "cut short" else text)
    if has_a_converted_neighbour:
        new = voucher(SECRET, PERIOD_MS, 2, WITNESSES, "scale 2\ndatum NAVD88\n")
        for name in ["r01.standby.toml.voucher.json", "r01.voucher.json"]:
            (tmp_path / name).write_text(json.dumps(new))
    assert quality_on(tmp_path, 2, "NAVD88") == OTHER_DATUM


def test_a_dam_that_is_rolled_back_takes_no_new_datum(tmp_path: Path) -> None:
    assert quality_on(tmp_path, 1, "NGVD29") != OTHER_DATUM
    assert quality_on(tmp_path, 2, "NAVD88") == OTHER_DATUM
    # This program stands in for version 0.3, which reads only r01.voucher.json.
    for unread in list(tmp_path.rglob("r01.*.voucher.json")):
        unread.unlink()
    assert quality_on(tmp_path, 2, "NAVD88") == OTHER_DATUM
