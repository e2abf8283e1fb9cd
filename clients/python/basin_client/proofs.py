"""What proves that an epoch has no reading: a signed page, or until then the witnesses' votes."""

import base64
import hashlib
import io
import json
from collections.abc import Mapping
from typing import Any, NamedTuple

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from .reading import Forgery

Json = Mapping[str, Any]
# As the protocol encodes them.
MISSED, UNDECIDED, NO_LEVEL, PRECOMMIT, SOME = 0, 4, b"\0", b"\1", b"\1"
VOTE_BYTES = 65
ENACTMENT = "enactment"


class Page(NamedTuple):
    epochs: range
    is_the_first: bool
    missed: list[int]
    undecided: list[int]


class Voucher(NamedTuple):
    generation: int
    from_epoch: int
    period_ms: int
    phase_ms: int
    roster: bytes
    witnesses: list[Ed25519PublicKey]
    # The number of the last recovery, or zero.
    recovery: int
    # It came with the text of its roster, which gives the next four.
    has_its_roster: bool
    # The hash of the roster before, in hex.
    previous: str
    datum: str | None
    scale_from_epoch: int
    closed_from: int | None
    # These two are in hex: the scope of the reports, and the key of each station by its name.
    charter: str
    stations: dict[str, str]


def check_page(reach: str, key: Ed25519PublicKey, signed: Json) -> Page:
    page = signed["page"]
    first, last, previous = page["first_epoch"], page["last_epoch"], page["previous"]
    missed, undecided = page.get("missed", []), page.get("undecided", [])
    lines = [f"first_epoch {first:d}", f"last_epoch {last:d}", f"previous {previous}"]
    lines += [f"missed {it:d}" for it in missed] + [f"undecided {it:d}" for it in undecided]
    lines += [f"{it} {page[it]}" for it in ("readings", "opinions")]
    for it in page["stations"]:
        marks = ("off_mm", "unheard_percent", "flat", "equivocated")
        score = " ".join(f"{mark} {json.dumps(it[mark])}" for mark in marks)
        lines.append(f"station {it['name']} {it['key']} {it['verdict']} {score}")
    _check("page", reach, key, lines, signed)
    return Page(range(first, last + 1), previous == "0" * 64, missed, undecided)


def roster_fields(text: str) -> dict[str, str]:
    return dict(it.partition(" ")[::2] for it in text.split("\n"))


def recovery_of(fields: dict[str, str]) -> int:
    return int(fields.get("recovery", "0").split()[0])


def check_voucher(reach: str, key: Ed25519PublicKey, signed: Json) -> Voucher:
    numbers = {it: signed[it] for it in ("generation", "from_epoch", "period_ms", "phase_ms")}
    lines = [f"{name} {it:d}" for name, it in numbers.items()]
    lines += [f"{it} {signed[it]}" for it in ("charter", "roster")]
    for role, members in [("station", signed["stations"]), ("witness", signed["witnesses"])]:
        lines += [f"{role} {it['name']} {it['key']}" for it in members]
    _check("voucher", reach, key, lines, signed)
    roster, text = bytes.fromhex(signed["roster"]), signed.get("roster_text", "").encode()
    keys = [bytes.fromhex(it["key"]) for it in signed["witnesses"]]
    has_its_roster = hashlib.sha256(text).digest() == roster
    return Voucher(
        **numbers,
        roster=roster,
        witnesses=list(map(Ed25519PublicKey.from_public_bytes, keys)),
        has_its_roster=has_its_roster,
        **_annex(text.decode() if has_its_roster else ""),
        charter=signed["charter"],
        stations={it["name"]: it["key"] for it in signed["stations"]},
    )


def earlier_roster(later: Voucher, text: str) -> Voucher:
    """The caller has checked that `later` names this text. It gives no stations."""
    fields, lines = roster_fields(text), [it.split() for it in text.splitlines()]
    keys = [bytes.fromhex(it[2]) for it in lines if it[0] == "witness"]
    return later._replace(
        generation=int(fields["generation"]),
        from_epoch=int(fields["from_epoch"]),
        roster=bytes.fromhex(later.previous),
        witnesses=list(map(Ed25519PublicKey.from_public_bytes, keys)),
        stations={},
        **_annex(text),
    )


def _annex(roster_text: str) -> dict[str, Any]:
    fields = roster_fields(roster_text)
    return {
        "recovery": recovery_of(fields),
        "previous": fields.get("previous", ""),
        "datum": fields.get("datum"),
        "scale_from_epoch": int(fields.get("scale", 0)),
        "closed_from": int(fields["closed_from"]) if "closed_from" in fields else None,
    }


def generation_of(proof: str) -> int:
    """That of the roster whose witnesses the proof claims to be by."""
    encoded = io.BytesIO(base64.b64decode(proof))
    return [_number(encoded) for _ in range(4)][-1]


def check_missed(voucher: Voucher, proof: str) -> range:
    """The epochs that a quorum of that roster's witnesses has settled as missed, if any."""
    epochs = _settled_on(voucher, proof, MISSED, _text("epochs") + NO_LEVEL)
    return epochs if epochs.start >= voucher.from_epoch else range(0)


def check_undecided(voucher: Voucher, proof: str) -> range:
    """The same for undecided. Witnesses may close the epochs of earlier rosters so."""
    return _settled_on(voucher, proof, UNDECIDED, _text("undecided epochs"))


def _settled_on(voucher: Voucher, proof: str, verdict: int, value: bytes) -> range:
    encoded = io.BytesIO(base64.b64decode(proof))
    first, last, _round, generation = (_number(encoded) for _ in range(4))
    ballot = encoded.getvalue()[: encoded.tell()]
    is_of_it = generation == voucher.generation and _number(encoded) == verdict
    is_settled = is_of_it and _is_settled(voucher, ballot, value, encoded.read())
    return range(first, last + 1) if is_settled else range(0)


def check_start(voucher: Voucher, key: Ed25519PublicKey, proof: str, enacted: bytes = b"") -> int:
    """The reach's first epoch, if the roster's witnesses have settled this record. Else 0.

    `enacted` is the hash of the next roster, which the votes name if this record has enacted it.
    """
    encoded = io.BytesIO(base64.b64decode(proof))
    _first, _last, _round, generation = (_number(encoded) for _ in range(4))
    ballot, rest = encoded.getvalue()[: encoded.tell()], encoded.read()
    # The votes follow the record, which is not parsed. So each count of them is tried.
    for count in range(1, len(voucher.witnesses) + 1) if generation == voucher.generation else ():
        end = -1 - count * VOTE_BYTES
        value = _text("log") + rest[:end]
        values = value, _text(ENACTMENT) + enacted + _digest(value)
        if any(_is_settled(voucher, ballot, it, rest[end:]) for it in values):
            # Every record has the key and then the first epoch. Other bytes may look like that,
            # so the earliest counts, which passes over no reading.
            tails = value.split(SOME + key.public_bytes_raw())[1:]
            return min((_number(io.BytesIO(it + b"\0")) for it in tails), default=0)
    return 0


def _is_settled(voucher: Voucher, ballot: bytes, value: bytes, votes: bytes) -> bool:
    """`votes` is their count, and then each one's seat and signature."""
    by_seat = {
        votes[at]: votes[at + 1 : at + VOTE_BYTES] for at in range(1, len(votes), VOTE_BYTES)
    }

    def are_cast(scope: bytes, needed: int) -> bool:
        vote = b"basin statement v2\n" + _text("witness's vote") + scope + PRECOMMIT
        vote += ballot + _digest(value)
        try:
            for seat, signature in by_seat.items():
                voucher.witnesses[seat].verify(signature, vote)
        except (IndexError, InvalidSignature):
            # Witnesses take some signatures that this library refuses, so the source may be honest.
            return False
        return len(by_seat) >= needed

    seats = len(voucher.witnesses)
    faulty = (seats - 1) // 3
    # The quorum of six witnesses has risen from four to five, with a new scope for their votes.
    return are_cast(voucher.roster, (seats + faulty) // 2 + 1) or are_cast(
        _digest(_text("votes") + voucher.roster), seats - faulty
    )


def _digest(value: bytes) -> bytes:
    return hashlib.sha256(_text("basin digest v2") + value).digest()


def _check(kind: str, reach: str, key: Ed25519PublicKey, lines: list[str], signed: Json) -> None:
    forgery = Forgery(f"not a {kind} that {reach} signed with this key")
    # A field that holds further lines would hide those, and leave the text the same.
    if any("\n" in it for it in lines):
        raise forgery
    text = "\n".join([f"basin {kind} v1", f"reach {reach}", *lines, ""])
    try:
        key.verify(base64.b64decode(signed["signature"]), text.encode())
    except InvalidSignature as error:
        raise forgery from error


def _number(encoded: io.BytesIO) -> int:
    """Seven bits a byte, the lowest first."""
    byte = encoded.read(1)[0]
    return byte if byte < 128 else byte - 128 + 128 * _number(encoded)


def _text(text: str) -> bytes:
    return bytes([len(text)]) + text.encode()
