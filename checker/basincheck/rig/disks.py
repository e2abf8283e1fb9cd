"""What can happen to a data directory while its process is down. No file format is assumed."""

import contextlib
import errno
import os
import random
import shutil
import subprocess
from pathlib import Path

TORN_BYTES = 200
FLIPS_PER_FILE = 8
SPARE_BYTES = 1 << 20
BALLAST = "ballast"


def _files(directory: Path) -> list[Path]:
    return sorted(path for path in directory.rglob("*") if path.is_file())


def written_files(directory: Path) -> list[Path]:
    return [path for path in _files(directory) if path.stat().st_size]


def _files_to_damage(directory: Path) -> list[Path]:
    files = written_files(directory)
    if not files:
        raise FileNotFoundError(f"{directory} holds nothing to damage")
    return files


def empty(directory: Path) -> None:
    for path in directory.iterdir():
        shutil.rmtree(path) if path.is_dir() else path.unlink()


def roll_back(directory: Path, older_copy: Path) -> None:
    empty(directory)
    shutil.copytree(older_copy, directory, dirs_exist_ok=True)


def tear(directory: Path, draw: random.Random) -> None:
    """Cuts the end off every file and, half the time, leaves rubbish there, as a power cut may."""
    for path in _files_to_damage(directory):
        kept = path.read_bytes()[: -draw.randint(1, TORN_BYTES)]
        path.write_bytes(kept + draw.randbytes(draw.choice((0, TORN_BYTES))))


def corrupt(directory: Path, draw: random.Random) -> None:
    """Flips bits in every file, among the bytes that hold something."""
    for path in _files_to_damage(directory):
        content = bytearray(path.read_bytes())
        used = [index for index, byte in enumerate(content) if byte]
        for index in draw.sample(used, min(FLIPS_PER_FILE, len(used))):
            content[index] ^= 1 << draw.randrange(8)
        path.write_bytes(content)


def fill(directory: Path) -> None:
    """Moves the directory on to a small file system of its own, and uses up the rest of that."""
    copy = directory.with_name(f"{directory.name}.before-filling")
    shutil.copytree(directory, copy)
    size = sum(path.stat().st_size for path in _files(copy)) + SPARE_BYTES
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", directory], check=True)
    shutil.copytree(copy, directory, dirs_exist_ok=True)
    with open(directory / BALLAST, "wb", buffering=0) as ballast:
        try:
            while True:
                ballast.write(bytes(4096))
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise


def free_space(directory: Path) -> None:
    with contextlib.suppress(FileNotFoundError):
        os.remove(directory / BALLAST)
