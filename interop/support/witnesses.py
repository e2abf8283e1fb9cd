"""Scripted stations and witnesses, and the voucher that names them."""

import base64
import hashlib
import time
from dataclasses import dataclass, field

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

Json = dict[str, object]
CHARTER = "0" * 64
STATIONS = {f"s{number}": Ed25519PrivateKey.generate() for number in range(1, 4)}


def sign(secret: Ed25519PrivateKey, lines: list[str]) -> str:
    return base64.b64encode(secret.sign("".join(f"{line}\n" for line in lines).encode())).decode()


def lines_of(fields: Json) -> list[str]:
    return [f"{name} {value}" for name, value in fields.items()]


@dataclass
class Witness:
    ahead_ms: int = 0
    secret: Ed25519PrivateKey = field(default_factory=Ed25519PrivateKey.generate)
    generation: int = 0

    @property
    def key(self) -> str:
        return self.secret.public_key().public_bytes_raw().hex()

    def answer(self, nonce: str, asked_s: float | None = None) -> Json:
        clock_ms = int((asked_s or time.time()) * 1000) + self.ahead_ms
        present: Json = {"clock_ms": clock_ms, "unvoted_from": 0, "generation": self.generation}
        text = ["basin present v1", "reach r01", f"nonce {nonce}", *lines_of(present)]
        return present | {"witness": self.key, "path": [], "signature": sign(self.secret, text)}


def reports(epoch: int, level_mm: int, scale: int = 0) -> list[Json]:
    """Every station's report of this level, as a stream carries them."""
    said: Json = {"epoch": epoch, "level_mm": level_mm, **({"scale": scale} if scale else {})}
    text = ["basin report v1", f"charter {CHARTER}", *lines_of(said)]
    return [said | {"station": name, "signature": sign(it, text)} for name, it in STATIONS.items()]


def challenge_answer(group_key: Ed25519PrivateKey, nonce: str, epoch: int, roster: str) -> Json:
    said: Json = {"epoch": epoch, "roster": roster}
    text = ["basin challenge v1", "reach r01", f"nonce {nonce}", *lines_of(said)]
    return said | {"path": [], "signature": sign(group_key, text)}


def voucher(
    group_key: Ed25519PrivateKey,
    period_ms: int,
    generation: int,
    witnesses: list[Witness],
    roster_text: str = "",
) -> Json:
    fields: Json = {"reach": "r01", "generation": generation, "from_epoch": generation}
    roster = hashlib.sha256(roster_text.encode()).hexdigest()
    fields |= {"period_ms": period_ms, "phase_ms": 0, "charter": CHARTER, "roster": roster}
    keys = {f"w{number}": witness.key for number, witness in enumerate(witnesses, 1)}
    stations = {name: it.public_key().public_bytes_raw().hex() for name, it in STATIONS.items()}
    members = [f"station {name} {key}" for name, key in stations.items()]
    members += [f"witness {name} {key}" for name, key in keys.items()]
    return fields | {
        "roster_text": roster_text,
        "stations": [{"name": name, "key": key} for name, key in stations.items()],
        "witnesses": [{"name": name, "key": key} for name, key in keys.items()],
        "signature": sign(group_key, ["basin voucher v1", *lines_of(fields), *members]),
    }
