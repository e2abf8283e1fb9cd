"""A dam that is given no datum remembers its first, whatever becomes of its files."""

import json
import time
from dataclasses import replace
from pathlib import Path

import pytest

from support.dam import BRACKETED, GOOD, OTHER_DATUM, TIME_UNVERIFIED, run_dam
from support.source import KEY_PEM, PERIOD_MS, SECRET, WITNESSES, ScriptedSource, epoch_now, reading
from support.system import wait_for
from support.witnesses import reports, sign, voucher


@pytest.mark.parametrize("fault", ["unwritable", "damaged", "cut short", "another key"])
def test_a_restart_does_not_make_a_new_datum_good(tmp_path: Path, fault: str) -> None:
    saved = tmp_path / "r01.dam.toml.voucher.json"

    def expect(quality: int, generation: int, datum: str) -> None:
        with ScriptedSource() as source:
            text = f"scale {generation}\ndatum {datum}\n"
            source.voucher = voucher(SECRET, PERIOD_MS, generation, WITNESSES, text)
            with run_dam(tmp_path, KEY_PEM, PERIOD_MS, [source.address]) as dam:
                source.send(reading(epoch_now() + 1, 3000))
                dam.wait_until(quality=quality)

    if fault == "unwritable":
        # No permission stops root.
        (tmp_path / f"{saved.name}.draft").mkdir()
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


@pytest.mark.parametrize(
    ("shown", "now", "quality"),
    [
        ("NGVD29", "NGVD29", GOOD),
        ("NGVD29", "NAVD88", OTHER_DATUM),
        ("NAVD88", "NAVD88", OTHER_DATUM),
    ],
)
def test_an_upgraded_dam_asks_for_the_datum_of_its_saved_voucher(
    tmp_path: Path, shown: str, now: str, quality: int
) -> None:
    saved = voucher(SECRET, PERIOD_MS, 1, WITNESSES, "datum NGVD29\n")
    del saved["roster_text"]
    (tmp_path / "r01.voucher.json").write_text(json.dumps(saved))
    with ScriptedSource() as source:
        source.voucher = voucher(SECRET, PERIOD_MS, 2, WITNESSES, f"scale 2\ndatum {now}\n")
        source.roster_texts["1"] = f"datum {shown}\n"
        with run_dam(tmp_path, KEY_PEM, PERIOD_MS, [source.address]) as dam:
            source.send(reading(epoch_now() + 1, 3000))
            dam.wait_until(quality=quality)


def test_no_level_is_good_until_a_source_shows_the_rosters_text(tmp_path: Path) -> None:
    with ScriptedSource() as source:
        text = source.voucher.pop("roster_text")
        with run_dam(tmp_path, KEY_PEM, PERIOD_MS, [source.address]) as dam:
            last = epoch_now() + 1
            source.send(reading(last, 3000))
            wait_for("its epoch", lambda: epoch_now() >= last)
            assert dam.block().quality == TIME_UNVERIFIED
            source.voucher["roster_text"] = text
            source.send(reading(epoch_now() + 1, 4000))
            dam.wait_until(quality=GOOD, level_mm=4000)


def test_reports_on_the_old_datum_give_no_level_once_a_calibration_covers_their_epoch(
    tmp_path: Path,
) -> None:
    with ScriptedSource() as source:
        source.voucher = voucher(SECRET, PERIOD_MS, 1, WITNESSES, "datum NGVD29\n")
        with run_dam(tmp_path, KEY_PEM, PERIOD_MS, [source.address], 'datum = "NAVD88"') as dam:
            dam.wait_until(quality=OTHER_DATUM)
            date = epoch_now() + 1
            wait_for("its date", lambda: epoch_now() >= date)
            # The calibration is settled late, so the stations have reported on the old datum.
            source.send(*reports(date, 3000))
            time.sleep(0.2)
            source.voucher = voucher(
                SECRET, PERIOD_MS, date, WITNESSES, f"scale {date}\ndatum NAVD88\n"
            )
            source.witnesses = [replace(it, generation=date) for it in WITNESSES]
            source.send(*reports(date + 1, 483_000, date)[:1])
            while epoch_now() < date + 2:
                assert dam.block().level_mm != 3000
            source.send(*reports(date + 2, 483_000, date))
            dam.wait_until(quality=BRACKETED, level_mm=483_000)


@pytest.mark.parametrize("earlier_name", ["r01.voucher.json", "r01.renamed.toml.voucher.json"])
@pytest.mark.parametrize("place", [".", "evidence"])
def test_an_upgraded_or_renamed_dam_keeps_its_datum_beside_a_converted_one(
    tmp_path: Path, earlier_name: str, place: str
) -> None:
    old, new = (
        voucher(SECRET, PERIOD_MS, generation, WITNESSES, f"scale {generation}\ndatum {datum}\n")
        for generation, datum in [(1, "NGVD29"), (2, "NAVD88")]
    )
    (tmp_path / place).mkdir(exist_ok=True)
    (earlier := tmp_path / place / earlier_name).write_text(json.dumps(old))
    (tmp_path / "r01.standby.toml.voucher.json").write_text(json.dumps(new))
    for _ in range(2):
        with ScriptedSource() as source:
            source.voucher = new
            with run_dam(tmp_path, KEY_PEM, PERIOD_MS, [source.address]) as dam:
                dam.wait_until(quality=OTHER_DATUM)
                wait_for("a file of its own", (tmp_path / "r01.dam.toml.voucher.json").exists)
        earlier.unlink(missing_ok=True)
