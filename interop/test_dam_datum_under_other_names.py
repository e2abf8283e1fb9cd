"""A dam whose saved voucher is not under the name that it looks for first."""

from pathlib import Path

import pytest

from support.dam import BRACKETED, GOOD, OTHER_DATUM, run_dam
from support.source import KEY_PEM, PERIOD_MS, SECRET, WITNESSES, ScriptedSource, epoch_now, reading
from support.system import wait_for
from support.witnesses import voucher


class OtherDatumTaken(Exception):
    """The controller is given a level on a datum that its set points are not on."""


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


@pytest.mark.xfail(strict=True, raises=OtherDatumTaken, reason="only genuine files are inherited")
def test_known_issue_a_renamed_dam_with_a_damaged_voucher_takes_no_new_datum(
    tmp_path: Path,
) -> None:
    assert quality_on(tmp_path, 1, "NGVD29") != OTHER_DATUM
    saved = tmp_path / "r01.dam.toml.voucher.json"
    (tmp_path / "r01.earlier.toml.voucher.json").write_text(saved.read_text()[:100])
    saved.unlink()
    if quality_on(tmp_path, 2, "NAVD88") != OTHER_DATUM:
        raise OtherDatumTaken


@pytest.mark.xfail(strict=True, raises=OtherDatumTaken, reason="version 0.3 finds no voucher")
def test_known_issue_a_dam_that_is_rolled_back_takes_no_new_datum(tmp_path: Path) -> None:
    assert quality_on(tmp_path, 1, "NGVD29") != OTHER_DATUM
    assert quality_on(tmp_path, 2, "NAVD88") == OTHER_DATUM
    # This program stands in for version 0.3, which reads only r01.voucher.json.
    for unread in list(tmp_path.rglob("r01.*.voucher.json")):
        unread.unlink()
    if quality_on(tmp_path, 2, "NAVD88") != OTHER_DATUM:
        raise OtherDatumTaken
