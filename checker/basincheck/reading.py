"""Epochs, the signed text and its verification, as a dam would write them from the public API."""

import base64
import functools
import json
from dataclasses import dataclass

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

SIGNED, MISSED, UNKNOWN = "signed", "missed", "unknown"
SIGNATURE_BYTES = 64
KEY_BYTES = 32
LEVELS_MM = range(-(2**31), 2**31)


class Malformed(ValueError):
    """A server's answer does not have the form that the API gives it."""


def parse_json(text: str, expected: type):
    try:
        value = json.loads(text)
    except (ValueError, RecursionError) as error:
        raise Malformed(f"not JSON: {text[:80]!r}") from error
    if not isinstance(value, expected):
        raise Malformed(f"not a JSON {expected.__name__}: {text[:80]!r}")
    return value


def field(source: object, name: str, expected: type):
    """A field of exactly this type, so that neither `true` nor `1.0` passes for a number."""
    value = source.get(name) if isinstance(source, dict) else None
    if type(value) is not expected:
        raise Malformed(f"no {expected.__name__} {name!r} in {str(source)[:120]}")
    return value


def decode_base64(text: str, length: int) -> bytes:
    try:
        decoded = base64.b64decode(text, validate=True)
    except ValueError as error:
        raise Malformed(f"not base64: {text[:80]!r}") from error
    if len(decoded) != length:
        raise Malformed(f"{len(decoded)} bytes where {length} belong")
    return decoded


def key_from_pem(pem: str) -> str:
    """The key of a `key.pem`, in the base64 form that `/v1/reaches` uses."""
    try:
        key = serialization.load_pem_public_key(pem.encode())
    except ValueError as error:
        raise Malformed("not a PEM public key") from error
    if not isinstance(key, Ed25519PublicKey):
        raise Malformed("not an Ed25519 key")
    return base64.b64encode(key.public_bytes_raw()).decode()


@dataclass(frozen=True)
class Reach:
    """One entry of `/v1/reaches`: a group key and the beat that it signs to."""

    reach: str
    public_key: str
    period_ms: int
    phase_ms: int
    first_epoch: int

    @classmethod
    def parse(cls, entry: object) -> "Reach":
        public_key = field(entry, "public_key", str)
        decode_base64(public_key, KEY_BYTES)
        numbers = (field(entry, name, int) for name in ("period_ms", "phase_ms", "first_epoch"))
        return cls(field(entry, "reach", str), public_key, *numbers)

    def tick_ms(self, epoch: int) -> int:
        return epoch * self.period_ms + self.phase_ms

    def deadline_ms(self, epoch: int) -> int:
        return self.tick_ms(epoch + 1)

    def epoch_at(self, time_ms: float) -> int:
        return int((time_ms - self.phase_ms) // self.period_ms)


@dataclass(frozen=True)
class Outcome:
    reach: str
    epoch: int
    time_ms: int
    status: str
    level_mm: int | None = None
    signature: bytes | None = None

    @classmethod
    def parse(cls, entry: object) -> "Outcome":
        status = field(entry, "status", str)
        head = field(entry, "reach", str), field(entry, "epoch", int), field(entry, "time_ms", int)
        if status in (MISSED, UNKNOWN):
            return cls(*head, status)
        if status != SIGNED:
            raise Malformed(f"no such status: {status[:80]!r}")
        level_mm = field(entry, "level_mm", int)
        if level_mm not in LEVELS_MM:
            raise Malformed("level_mm does not fit 32 bits")
        signature = decode_base64(field(entry, "signature", str), SIGNATURE_BYTES)
        return cls(*head, status, level_mm, signature)

    def signed_text(self) -> bytes:
        return (
            f"basin reading v1\nreach {self.reach}\nepoch {self.epoch}\n"
            f"time_ms {self.time_ms}\nlevel_mm {self.level_mm}\n"
        ).encode("ascii", "replace")


def verify(outcome: Outcome, public_key: str) -> bool:
    """Whether this is a reading that the key has signed."""
    if outcome.signature is None:
        return False
    try:
        _load_key(public_key).verify(outcome.signature, outcome.signed_text())
    except InvalidSignature:
        return False
    return True


@functools.cache
def _load_key(public_key: str) -> Ed25519PublicKey:
    return Ed25519PublicKey.from_public_bytes(decode_base64(public_key, KEY_BYTES))
