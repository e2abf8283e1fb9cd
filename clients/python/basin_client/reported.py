"""What the stations' own reports say of the river, with or without a signed reading.

Any 15 reports of 30 stations include an honest one. So an honest gauge has reached the 15th
highest, and one is no higher than the 15th lowest. Fewer reports may all be lies.

A source could show a voucher from before the reach grew, by whose size a few liars are enough. So a
bracket also takes the witnesses' fresh word that the voucher's roster is still in force.
"""

import base64
import contextlib
import functools
import hashlib
import secrets
import time
from collections.abc import Callable, Iterator
from typing import NamedTuple

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from .asking import Sources, Unavailable
from .proofs import Json, Voucher
from .source import Deadline, Source

# Of a source's answers to one nonce, and of the steps from that nonce to the one that is signed.
MOST_ANSWERS = MOST_STEPS = 64


class Bracket(NamedTuple):
    """An honest gauge has reached `low_mm`, and an honest gauge is no higher than `high_mm`."""

    epoch: int
    time_ms: int
    datum: str | None
    reports: int
    low_mm: int
    high_mm: int


class Unconfirmed(NamedTuple):
    """Reports that are too few, or of a roster in doubt. It is for people, and never for a gate."""

    epoch: int
    time_ms: int
    datum: str | None
    reports: int
    lowest_mm: int
    median_mm: int
    highest_mm: int


def newest_reported(reach: str, sources: Sources, voucher: Voucher) -> Bracket | Unconfirmed | None:
    """The newer bracket of the running epoch and the last, or else the fuller summary."""
    last = (int(time.time() * 1000) - voucher.phase_ms) // voucher.period_ms
    epochs = range(max(last - 1, voucher.from_epoch), last + 1)

    def gather(source: Source, deadline: Deadline) -> dict[tuple[int, str], int]:
        listed = source.json(f"reports?from={last - 1}&to={last}&raw=yes", deadline)
        entries = [it for it in listed[:2] if it["epoch"] in epochs]
        return {key: mm for it in entries for key, mm in _genuine(voucher, it)}

    pooled = {key: mm for answer in sources.ask(gather) for key, mm in answer.items()}
    levels = {at: sorted(mm for (it, _), mm in pooled.items() if it == at) for at in epochs}
    is_confirmed = functools.cache(lambda: is_in_force(reach, sources, voucher))
    found = [_summed_up(voucher, epoch, it, is_confirmed) for epoch, it in levels.items() if it]
    brackets = [it for it in found if isinstance(it, Bracket)]
    return brackets[-1] if brackets else max(found[::-1], key=lambda it: it.reports, default=None)


def _genuine(voucher: Voucher, entry: Json) -> Iterator[tuple[tuple[int, str], int]]:
    """A bad signature is passed over, since witnesses take some that this library refuses."""
    claims, epoch = {it["station"]: it for it in entry["reports"]}, entry["epoch"]
    scale = f"scale {voucher.scale_from_epoch}\n" if voucher.scale_from_epoch else ""
    for name in claims.keys() & voucher.stations.keys():
        level_mm, key = claims[name]["level_mm"], bytes.fromhex(voucher.stations[name])
        text = f"basin report v1\ncharter {voucher.charter}\nepoch {epoch:d}\n"
        text += f"level_mm {level_mm:d}\n{scale}"
        try:
            signature = base64.b64decode(claims[name]["signature"])
            Ed25519PublicKey.from_public_bytes(key).verify(signature, text.encode())
        except InvalidSignature:
            continue
        yield (epoch, name), level_mm


def is_on_its_scale(sources: Sources, voucher: Voucher, epoch: int) -> bool:
    """Whether so many stations have reported this epoch on that scale that one is honest."""
    authors: set[tuple[int, str]] = set()

    def ask(source: Source, deadline: Deadline) -> None:
        for entry in source.json(f"reports?from={epoch}&to={epoch}&raw=yes", deadline)[:1]:
            authors.update(key for key, _ in _genuine(voucher, entry | {"epoch": epoch}))

    def are_enough() -> bool:
        return len(authors) > _liars(voucher)

    with contextlib.suppress(Unavailable):
        sources.ask(ask, are_enough)
    return are_enough()


def _liars(voucher: Voucher) -> int:
    return max(0, len(voucher.stations) - 1) // 2


def is_in_force(
    reach: str, sources: Sources, voucher: Voucher, on_later: Callable[[int], None] = lambda _: None
) -> bool:
    """Whether so many witnesses know no later roster that one of them is honest.

    `on_later` gets the position of each later roster that a witness claims.
    """
    nonce, own = secrets.token_bytes(32), voucher.recovery << 32 | voucher.generation
    keys = {it.public_bytes_raw().hex(): it for it in voucher.witnesses}
    needed, confirming, denying = (len(keys) + 1) // 3 + 1, set(), set()

    def ask(source: Source, deadline: Deadline) -> None:
        for it in source.json(f"present?nonce={nonce.hex()}", deadline)[:MOST_ANSWERS]:
            signed = nonce
            for step in map(bytes.fromhex, it["path"][:MOST_STEPS]):
                pair = b"".join(sorted([signed, step]))
                signed = hashlib.sha256(b"basin nonces v1\n" + pair).digest()
            text = f"basin present v1\nreach {reach}\nnonce {signed.hex()}\n"
            text += "".join(
                f"{at} {it[at]:d}\n" for at in ("clock_ms", "unvoted_from", "generation")
            )
            with contextlib.suppress(InvalidSignature, KeyError):
                keys[it["witness"]].verify(base64.b64decode(it["signature"]), text.encode())
                if it["generation"] <= own:
                    confirming.add(it["witness"])
                else:
                    denying.add(it["witness"])
                    on_later(it["generation"])

    with contextlib.suppress(Unavailable):
        sources.ask(ask, lambda: max(len(confirming), len(denying)) >= needed)
    return len(confirming) >= needed


def _summed_up(
    voucher: Voucher, epoch: int, levels_mm: list[int], is_confirmed: Callable[[], bool]
) -> Bracket | Unconfirmed:
    liars, count = _liars(voucher), len(levels_mm)
    head = epoch, epoch * voucher.period_ms + voucher.phase_ms, voucher.datum, count
    if count <= liars or not is_confirmed():
        return Unconfirmed(*head, levels_mm[0], levels_mm[(count - 1) // 2], levels_mm[-1])
    ends_mm = levels_mm[liars], levels_mm[-1 - liars]
    return Bracket(*head, min(ends_mm), max(ends_mm))
