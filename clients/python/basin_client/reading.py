"""A signed reading, and its check."""

import base64
from collections.abc import Mapping
from datetime import UTC, datetime
from enum import Enum
from pathlib import Path
from typing import Any, NamedTuple

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from cryptography.hazmat.primitives.serialization import load_pem_public_key

Outcome = Mapping[str, Any]


class Forgery(ValueError):
    """The reach's key did not sign this."""


class Status(Enum):
    """What a source says of an epoch."""

    SIGNED = "signed"
    MISSED = "missed"
    UNKNOWN = "unknown"


class Reading(NamedTuple):
    reach: str
    epoch: int
    time_ms: int
    level_mm: int
    signature: str
    # What the level is measured from. The signature does not cover it, but a voucher does.
    datum: str | None = None

    @property
    def time(self) -> datetime:
        return datetime.fromtimestamp(self.time_ms / 1000, UTC)


def load_key(path: str | Path) -> Ed25519PublicKey:
    try:
        key = load_pem_public_key(Path(path).read_text("utf-8-sig").encode())
    except ValueError:
        key = None
    if not isinstance(key, Ed25519PublicKey):
        raise ValueError(f"{path} is not an Ed25519 public key in PEM")
    return key


def verify(reach: str, key: Ed25519PublicKey, outcome: Outcome) -> Reading:
    try:
        epoch, time_ms, level_mm = (_whole(outcome[it]) for it in ("epoch", "time_ms", "level_mm"))
        text = f"reach {reach}\nepoch {epoch}\ntime_ms {time_ms}\nlevel_mm {level_mm}\n"
        signature = base64.b64decode(outcome["signature"], validate=True)
        key.verify(signature, f"basin reading v1\n{text}".encode())
    except (InvalidSignature, KeyError, OverflowError, TypeError, ValueError) as error:
        raise Forgery(f"not a reading that {reach} signed with this key") from error
    return Reading(reach, epoch, time_ms, level_mm, outcome["signature"], datum_of(outcome))


def datum_of(outcome: Outcome) -> str | None:
    datum = outcome.get("datum")
    return datum if isinstance(datum, str) and datum else None


def _whole(number: float | str) -> int:
    if int(number) != float(number):
        raise ValueError(f"{number} is not a whole number")
    return int(number)
