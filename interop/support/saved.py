"""What a node's directory holds, read by the formats that the source documents."""

import contextlib
import struct
import zlib
from collections.abc import Iterator
from pathlib import Path

ERASED = 0xFFFFFFFF
SEGMENT_EPOCHS = 3584
TICKET = b"\xff" * 12


def _varint(data: bytes) -> int:
    return data[0] if data[0] < 128 else data[0] - 128 + 128 * _varint(data[1:])


def _changes(data: bytes) -> Iterator[tuple[str, bytes | None, int]]:
    """Each label and value, with where that change ends."""
    at = 0
    while at + 5 <= len(data):
        label_bytes, value_bytes = struct.unpack_from("<BI", data, at)
        value_at = at + 5 + label_bytes
        end = value_at + (0 if value_bytes == ERASED else value_bytes)
        if end > len(data):
            return
        value = None if value_bytes == ERASED else data[value_at:end]
        yield data[at + 5 : value_at].decode(errors="replace"), value, end
        at = end


def _journal(directory: Path, pattern: str) -> dict[str, bytes]:
    logs = [it for it in map(Path.read_bytes, directory.glob(pattern)) if it[:8] == b"basinlog"]
    values: dict[str, bytes | None] = {}
    for log in sorted(logs, key=lambda it: struct.unpack_from("<Q", it, 12)):
        (salt,), at = struct.unpack_from("<I", log, 20), 28
        while record := next(_changes(log[at + 5 :]), None):
            label, value, length = record
            crc = zlib.crc32(log[at + 5 : at + 5 + length], salt)
            if log[at : at + 5] != struct.pack("<BI", 0xB5, crc):
                break
            values |= {label: value} if label else {it[0]: it[1] for it in _changes(value or b"")}
            at += 5 + length
    return {label: value for label, value in values.items() if value is not None}


def _section(log: dict[str, bytes], reach: str, tag: bytes) -> dict[str, bytes]:
    prefix = f"{reach}-{int.from_bytes(tag, 'little'):x}-"
    return {label.removeprefix(prefix): it for label, it in log.items() if label.startswith(prefix)}


def _values(data: Path, reach: str) -> dict[str, bytes]:
    values = _journal(data / reach / "state", "state-?.log")
    changes = _section(_journal(data, "shared-?.log"), reach, values.pop("section-tag", b""))
    kept = {label: it for label, it in values.items() if label not in changes}
    return kept | {label: it[1:] for label, it in changes.items() if it}


def _mark(node: Path, reach: str) -> bytes:
    file = (node / f"identity.{reach}.mark").read_bytes()
    held = file[1 : 1 + file[0]]
    if not held.startswith(TICKET):
        return held
    log = _journal(node, f"identity.marks-{held[len(TICKET)]}.?")
    return _section(log, reach, held[-8:]).get("mark", b"")


class Saved:
    """One reach in the directory of a station, a witness or a relay."""

    def __init__(self, node: Path, reach: str = "r01"):
        self.values = _values(node / "data", reach)
        self.readings = self.epochs_of("reading-")
        for path in node.glob(f"data/{reach}/**/*.outcomes"):
            segment, first = path.read_bytes(), int(path.stem[3:]) * SEGMENT_EPOCHS
            slots = range(len(segment) // 512 * 7)
            self.readings |= {
                first + it for it in slots if segment[it // 7 * 512 + it % 7 * 73] == 1
            }
        self.secrets = {
            path.name: contents
            for path in node.glob(f"data/{reach}/state/secret-*")
            if (contents := path.read_bytes().rstrip(b"\0"))
        }
        self.marked_at_ms = 0
        """When the mark's copy was saved, which is what its count of saves shows."""
        with contextlib.suppress(FileNotFoundError, IndexError):
            self.marked_at_ms = _varint(_mark(node, reach)[2:])

    def epochs_of(self, *prefixes: str) -> set[int]:
        """For the kinds of value that begin with an epoch."""
        return {_varint(it) for label, it in self.values.items() if label.startswith(prefixes)}
