"""A desk is made anew, or loses its enrolment file, after a closed reach's witnesses have left."""

import contextlib
import shutil
from collections.abc import Iterator
from pathlib import Path

from support.basin import SmallBasin, small_basin
from test_operators import desk_of, run


def relays(basin: SmallBasin) -> str:
    return f"--relays={basin.cluster.processes['relay1'].http}"


@contextlib.contextmanager
def closed_and_left(tmp_path: Path) -> Iterator[tuple[SmallBasin, Path]]:
    """r02 has closed, and w2 has then taken the place of w1. Gives the basin and its desk."""
    with small_basin(tmp_path, reaches=2, period_ms=1000) as basin:
        basin.up()
        desk = desk_of(basin, relays(basin))
        (sheet := tmp_path / "close.csv").write_text("action,reach,value\nclose,r02,for-good\n")
        basin.command("swap", f"--list={sheet}")
        basin.command("swap", "--out=w1", "--in=w2")
        basin.reread_cluster()
        # While a witness of the closed reach still answers, all is well.
        (desk / "basin.enrolment").unlink()
        run("enrol", desk, relays(basin))
        assert (restored(basin, desk, "early") / "r02.pem").exists()
        basin.kill("w1")
        yield basin, desk


def restored(basin: SmallBasin, desk: Path, name: str) -> Path:
    """The authority's backup has the charters and the rosters, and no key of a reach."""
    (new := desk.with_name(name)).mkdir()
    for path in desk.glob("r*.toml*"):
        shutil.copy(path, new)
    run("enrol", new, relays(basin))
    return new


def test_a_restored_desk_says_that_a_backup_lacks_a_closed_reach(tmp_path):
    with closed_and_left(tmp_path) as (basin, desk):
        run("backup", "witness", basin.config_file("w1"), "-o", older := tmp_path / "older")
        run("backup", "witness", basin.config_file("w2"), "-o", backup := tmp_path / "backup")
        assert "NO HISTORY OF r02" in run("backup", "check", backup, "--keys", desk)
        late = restored(basin, desk, "late")
        assert "NO HISTORY OF r02" in run("backup", "check", backup, "--keys", late)
        assert "is sound" in run("backup", "check", older, "--keys", late)
        # So it would be if no relay had answered.
        (late / "r02.pem").unlink()
        assert "NO HISTORY OF r02" in run("backup", "check", backup, "--keys", late)
        assert '"signature"' in run("export", late, "--reach=r02")


def test_a_leaked_enrolment_is_replaced_beside_a_closed_reach(tmp_path):
    with closed_and_left(tmp_path) as (basin, desk):
        (desk / "basin.enrolment").unlink()
        run("enrol", desk, relays(basin))
        assert basin.key_pem("r02").decode() in (desk / "basin.enrolment").read_text()
