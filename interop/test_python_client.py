"""The Python client beside sources that are behind, slow or lying. No basin runs."""

import base64
import contextlib
import hashlib
import json
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from datetime import UTC, datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import count, islice
from pathlib import Path
from typing import Any

import pytest

from support import witnesses
from support.source import KEY_PEM, PERIOD_MS, SECRET, WITNESSES, reading
from support.system import ROOT

sys.path.append(str(ROOT / "clients" / "python"))
import basin_client  # noqa: E402

# Other tests import the package as pip installs it.
sys.path.pop()
for loaded in [it for it in sys.modules if it.startswith("basin_client")]:
    del sys.modules[loaded]

OK = b"HTTP/1.0 200 OK\r\n\r\n"
Answer = Callable[[str], Iterator[bytes]]
Connect = Callable[..., basin_client.Reach]


@pytest.fixture
def connect(tmp_path: Path) -> Iterator[Connect]:
    def serve(answer: Answer) -> str:
        class Handler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                with contextlib.suppress(ConnectionError):
                    path = self.path if "?nonce=" in self.path else self.path.split("?")[0]
                    self.wfile.writelines(answer(path.split("/")[-1]))

        server = stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Handler))
        threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
        stack.callback(server.shutdown)
        return f"127.0.0.1:{server.server_port}"

    (key := tmp_path / "r01.pem").write_bytes(KEY_PEM)
    with contextlib.ExitStack() as stack:
        yield lambda *answers: basin_client.Reach("r01", key, map(serve, answers), timeout_s=3)


def saying(**bodies: list) -> Answer:
    """Each route gives its bodies in turn, and then the last for ever."""

    def answer(leaf: str) -> Iterator[bytes]:
        if left := bodies.get(leaf.removesuffix(".csv")):
            body = left.pop(0) if len(left) > 1 else left[0]
            text = body if isinstance(body, str) else json.dumps(body)
            yield OK + (f"data: {text}\n\n" if leaf == "stream" else text).encode()

    return answer


def first(number: int, stream: Iterator[Any]) -> list[int]:
    epochs: Future[list[int]] = Future()

    def take() -> None:
        epochs.set_result([it.epoch for it in islice(stream, number)])

    threading.Thread(target=take, daemon=True).start()
    return epochs.result(timeout=60)


def marked(epoch: int, status: str) -> list[dict]:
    return [{"epoch": epoch, "status": status}]


def test_a_stream_gives_what_it_missed_though_nothing_more_is_signed(connect: Connect) -> None:
    relay = saying(stream=marked(9, "missed"), latest=[reading(3, 6500)], epochs=[[reading(2, 1)]])
    assert first(2, connect(relay).stream(after=1)) == [2, 3]


def test_a_stream_gives_what_an_outage_hid_before_its_first_reading(connect: Connect) -> None:
    def at(epoch: int) -> dict:
        return reading(10**9 + epoch, 1)

    relay = saying(latest=[at(1)], stream=[at(4)], epochs=[[at(2), at(3)]])
    back_at = time.monotonic() + 3 * PERIOD_MS / 1000

    def after_an_outage(leaf: str) -> Iterator[bytes]:
        return relay(leaf) if leaf != "stream" or time.monotonic() > back_at else iter([])

    assert first(1, connect(after_an_outage).stream()) == [10**9 + 2]


def test_a_stream_waits_for_an_unknown_epoch_though_a_liar_denies_it(connect: Connect) -> None:
    relay = saying(stream=[reading(3, 1)], epochs=[marked(2, "unknown"), [reading(2, 1)]])
    liar = saying(epochs=[marked(2, "missed")])
    assert first(2, connect(liar, relay).stream(after=1)) == [2, 3]


def sign(text: str) -> str:
    return base64.b64encode(SECRET.sign(text.encode())).decode()


def page(mark: str, signed_for: int = 2, first_epoch: int = 1) -> list[dict]:
    """The reach's first page. It claims this mark for epoch 2."""
    fields = {"first_epoch": first_epoch, "last_epoch": first_epoch + 71, "previous": "0" * 64}
    fields |= {mark: signed_for, "readings": "11", "opinions": 0}
    text = "basin page v1\nreach r01\n" + "".join(f"{name} {it}\n" for name, it in fields.items())
    return [{"page": fields | {mark: [2], "stations": []}, "signature": sign(text)}]


def voucher(roster_text: str = "") -> dict:
    fields = {"generation": 1, "from_epoch": 1, "period_ms": PERIOD_MS, "phase_ms": 0}
    fields |= {"charter": "00", "roster": hashlib.sha256(roster_text.encode()).hexdigest()}
    text = "".join(f"{name} {it}\n" for name, it in fields.items())
    signature = sign(f"basin voucher v1\nreach r01\n{text}")
    return fields | {
        "stations": [],
        "witnesses": [],
        "signature": signature,
        "roster_text": roster_text,
    }


@pytest.mark.parametrize("mark", ["missed", "undecided"])
@pytest.mark.parametrize(("signed_for", "owed"), [(2, [3]), (1, [2])])
def test_only_a_genuine_page_ends_the_wait(
    connect: Connect, mark: str, signed_for: int, owed: list
) -> None:
    epochs = [marked(2, "unknown"), [reading(2, 1)]]
    relay = saying(stream=[reading(3, 1)], epochs=epochs, pages=[page(mark, signed_for)])
    assert first(1, connect(relay).stream(after=1)) == owed


def undecided_proof(signers: int) -> str:
    """So many witnesses' precommits on epoch 2, in round 8 under roster 1."""
    ballot, value = bytes([2, 2, 8, 1]), b"\x0fbasin digest v2\x10undecided epochs"
    vote = b"basin statement v2\n\x0ewitness's vote" + hashlib.sha256().digest()
    vote += b"\1" + ballot + hashlib.sha256(value).digest()
    votes = [bytes([seat]) + it.secret.sign(vote) for seat, it in enumerate(WITNESSES[:signers])]
    return base64.b64encode(ballot + bytes([4, signers]) + b"".join(votes)).decode()


@pytest.mark.parametrize(("signers", "owed"), [(3, [3]), (2, [2])])
def test_only_a_quorums_proof_of_undecided_ends_the_wait(
    connect: Connect, signers: int, owed: list
) -> None:
    relay = saying(
        stream=[reading(3, 1)],
        epochs=[marked(2, "unknown"), [reading(2, 1)]],
        pages=[[]],
        voucher=[witnesses.voucher(SECRET, PERIOD_MS, 1, WITNESSES)],
        missed=[[]],
        key=[{"proof": base64.b64encode(bytes(8)).decode()}],
        undecided=[[undecided_proof(signers)]],
    )
    assert first(1, connect(relay).stream(after=1)) == owed


def test_a_stream_waits_for_a_relay_that_is_down_while_a_liar_denies(connect: Connect) -> None:
    liar = saying(stream=[reading(3, 1)], epochs=[marked(2, "missed")])
    assert first(2, connect(liar, saying(epochs=["", [reading(2, 1)]])).stream(after=1)) == [2, 3]


def test_a_liar_hides_nothing_while_the_relay_is_down_for_long(
    connect: Connect, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(basin_client.reach, "DISPUTE_S", 0)
    liar = saying(stream=[reading(3, 1)], epochs=[marked(2, "missed")])
    assert first(1, connect(liar, saying(epochs=["", [reading(2, 1)]])).stream(after=1)) == [2]


def test_a_stream_from_zero_begins_at_the_first_epoch(connect: Connect) -> None:
    relay = saying(stream=[reading(10**9 + 1, 1)], epochs=[[reading(10**9, 1)]])
    assert first(2, connect(relay).stream(after=0)) == [10**9, 10**9 + 1]


def test_a_stale_latest_starts_no_stream_in_the_past(connect: Connect) -> None:
    relay = saying(latest=[reading(1, 1)], stream=[reading(3, 1)], epochs=[[reading(2, 6500)]])
    assert first(1, connect(relay).stream()) == [3]


def test_the_first_page_shows_where_to_begin_while_a_source_is_down(connect: Connect) -> None:
    pages = [page("missed", first_epoch=10**9)]
    relay = saying(stream=[reading(10**9 + 1, 1)], epochs=[[reading(10**9, 1)]], pages=pages)
    assert first(2, connect(saying(), relay).stream(after=0)) == [10**9, 10**9 + 1]


def test_a_quick_liar_cannot_say_that_the_history_begins_later(
    connect: Connect, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(basin_client.reach, "PAGE_EPOCHS", 1)
    liar = saying(stream=[reading(4, 1)], epochs=[[*marked(4, "missed"), reading(2, 1)]])
    relay = saying(epochs=["", [reading(3, 1)]])
    assert first(2, connect(liar, relay).stream(after=1)) == [2, 3]


@pytest.mark.parametrize(
    ("caught_up", "roster_text", "refusal", "owed"),
    [
        (True, "\nrecovery 1 0", "no_page", [3]),
        (True, "\nrecovery 1 0", "other", [2]),
        (False, "\nrecovery 1 0", "no_page", [2]),
        (True, "", "no_page", [2]),
    ],
)
def test_a_stream_goes_on_after_a_recovery(
    connect: Connect,
    monkeypatch: pytest.MonkeyPatch,
    caught_up: bool,
    roster_text: str,
    refusal: str,
    owed: list,
) -> None:
    monkeypatch.setattr(basin_client.reach, "DISPUTE_S", 0)
    known = {"status": [{"caught_up": caught_up}], "roster": [{"generation": 1, "from_epoch": 3}]}
    known |= {
        "voucher": [voucher(roster_text)],
        "epochs": [marked(2, "unknown")] * 2 + [[reading(2, 1)]],
    }
    relay = saying(stream=[reading(3, 1)], **known)

    def without_a_page(leaf: str) -> Iterator[bytes]:
        body = json.dumps({"error": "in any words", "code": refusal})
        refused = f"HTTP/1.0 503 Unavailable\r\n\r\n{body}"
        return iter([refused.encode()]) if leaf == "latest" else relay(leaf)

    assert first(1, connect(without_a_page).stream(after=1)) == owed


class WaitsForThePage(Exception):
    """The stream went past the epoch that the recovery left only once a page had come."""


@pytest.mark.xfail(strict=True, raises=WaitsForThePage, reason="only a page proves what is left")
def test_known_issue_a_stream_goes_on_after_a_recovery_beside_a_dead_source(
    connect: Connect, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(basin_client.reach, "DISPUTE_S", 0)
    known = {"status": [{"caught_up": True}], "roster": [{"generation": 1, "from_epoch": 3}]}
    known |= {"voucher": [voucher("\nrecovery 1 0")], "epochs": [marked(2, "unknown")]}
    relay, tries = saying(stream=[reading(3, 1)], **known), []

    def with_a_late_page(leaf: str) -> Iterator[bytes]:
        tries.extend([leaf] if leaf == "epochs" else [])
        if leaf == "pages" and len(tries) > 3:
            return saying(pages=[page("undecided")])(leaf)
        refused = b'HTTP/1.0 503 Unavailable\r\n\r\n{"error": "none yet", "code": "no_page"}'
        return iter([refused]) if leaf == "latest" else relay(leaf)

    assert first(1, connect(with_a_late_page).stream(after=1)) == [3]
    assert len(tries) <= 3, "it needs the page without a dead source too"
    tries.clear()
    assert first(1, connect(with_a_late_page, saying()).stream(after=1)) == [3]
    if len(tries) > 3:
        raise WaitsForThePage


def test_a_replayed_reading_starts_no_stream_in_the_past(connect: Connect) -> None:
    relay = saying(latest=[reading(50, 1)], stream=[*marked(1, "missed"), reading(51, 1)])
    assert first(1, connect(relay, saying(stream=[reading(2, 6500)])).stream()) == [51]


def dribbling(start: bytes) -> Answer:
    def answer(_leaf: str) -> Iterator[bytes]:
        yield start
        for _ in range(900):
            time.sleep(0.1)
            yield b" "

    return answer


def test_no_source_hangs_or_crashes_a_call(connect: Connect) -> None:
    chunk = b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n-ffffffffffffffffffff\r\nx"
    liars = dribbling(OK), dribbling(OK[:-2]), lambda _: iter([chunk])
    reach = connect(*liars, saying(latest=[reading(3, 1)]))
    assert first(1, (reach.latest() for _ in count())) == [3]


@pytest.mark.parametrize("step", [None, 2])
def test_a_history_that_no_source_has_whole_is_an_error(connect: Connect, step: int | None) -> None:
    def relay(status: str, **more: list) -> Answer:
        held = "{epoch},{time_ms},{status},{level_mm},{signature}\n".format(**reading(3, 1))
        header = "epoch,time_ms,status,level_mm,signature\n"
        return saying(history=[f"{header}2,{2 * PERIOD_MS},{status},,\n{held}"], **more)

    span = "1970-01-01", "1970-01-02", step
    with pytest.raises(basin_client.Incomplete, match="epoch 2") as error:
        connect(relay("unknown")).history(*span)
    assert list(error.value.frame.epoch) == [3]
    with pytest.raises(basin_client.Incomplete, match="epoch 2"):
        connect(relay("unknown"), relay("missed")).history(*span)
    proving = relay("missed", pages=[page("missed")])
    assert list(connect(relay("unknown"), proving).history(*span).epoch) == [3]


@pytest.mark.parametrize("vouchers", [[voucher()], []])
def test_a_steps_first_unknown_epoch_stands_for_the_rest(connect: Connect, vouchers: list) -> None:
    relay = saying(history=[f"epoch,time_ms,status\n2,{2 * PERIOD_MS},unknown"])
    reach = connect(relay, saying(pages=[page("missed")], voucher=vouchers))
    with pytest.raises(basin_client.Incomplete, match="epoch 3"):
        reach.history("1970-01-01", "1970-01-02", 60)
    if vouchers:
        assert reach.history("1970-01-01", "1970-01-02", 3 * PERIOD_MS // 1000).empty


def test_a_liar_cannot_fail_a_history_by_misdating_an_unknown_epoch(connect: Connect) -> None:
    header = "epoch,time_ms,status\n"
    liar, relay = (
        saying(history=[f"{header}{10**12},0,unknown"]),
        saying(history=[header], voucher=[voucher()]),
    )
    assert connect(liar, relay).history("1970-01-01", "1970-01-02").empty


def test_a_source_can_neither_hide_a_change_of_datum_nor_make_up_a_recent_one(
    connect: Connect,
) -> None:
    def relay(*datums: str) -> Answer:
        row = "{epoch},{time_ms},{status},{level_mm},{signature},".format_map
        rows = [row(reading(epoch, 1)) + it for epoch, it in enumerate(datums, 2)]
        history = "\n".join(["epoch,time_ms,status,level_mm,signature,datum", *rows, ""])
        before = "generation 0\nfrom_epoch 0\n"
        annex = f"previous {hashlib.sha256(before.encode()).hexdigest()}\nscale 3\ndatum NAVD88\n"
        return vouching(saying(history=[history], roster=[{"roster_text": before}]), 1, annex)

    honest = relay("", "NAVD88", "NAVD88")
    with pytest.raises(basin_client.MixedDatums):
        connect(relay(*["NAVD88"] * 3), honest).history("1970-01-01", "1970-01-02")
    since = datetime.fromtimestamp(3 * PERIOD_MS / 1000, UTC)
    frame = connect(relay("", "NAVD88", "NGVD29"), honest).history(since, "1970-01-02")
    assert list(frame.datum) == ["NAVD88"] * 2


def vouching(answer: Answer, generation: int, annex: str) -> Answer:
    """It gives that voucher, and the word of witnesses whose newest roster is generation 1."""
    seated = [witnesses.Witness(secret=it.secret, generation=1) for it in WITNESSES]

    def with_proofs(leaf: str) -> Iterator[bytes]:
        if leaf == "voucher":
            vouched = witnesses.voucher(SECRET, PERIOD_MS, generation, WITNESSES, annex)
            yield OK + json.dumps(vouched).encode()
        elif leaf.startswith("present"):
            nonce = leaf.split("=")[1]
            yield OK + json.dumps([it.answer(nonce) for it in seated]).encode()
        else:
            yield from answer(leaf)

    return with_proofs


@pytest.mark.parametrize("lie", [None, "NGVD29"])
def test_a_source_that_is_first_or_alone_cannot_lie_about_the_datum(
    connect: Connect, lie: str | None
) -> None:
    false = reading(5, 300_000) | {"datum": lie}
    row = "{epoch},{time_ms},{status},{level_mm},{signature},".format_map(false) + (lie or "")
    history = f"epoch,time_ms,status,level_mm,signature,datum\n{row}\n"
    lies, calibrated = saying(latest=[false], stream=[false], history=[history]), "datum NAVD88\n"
    behind = saying(latest=[reading(4, 300_000) | {"datum": "NAVD88"}])
    for sources in [
        [vouching(lies, 1, f"scale 3\n{calibrated}")],
        [vouching(lies, 0, ""), vouching(behind, 1, f"scale 3\n{calibrated}")],
    ]:
        assert connect(*sources).latest().datum == "NAVD88"
        assert next(connect(*sources).stream(after=4)).datum == "NAVD88"
        assert list(connect(*sources).history("1970-01-01", "1970-01-02").datum) == ["NAVD88"]


@pytest.mark.parametrize(
    ("generations", "is_replayed", "kind"),
    [
        ([0, 0, 1, 1], False, "Bracket"),
        ([0, 1, 1, 1], False, "Unconfirmed"),
        ([0, 0, 0, 0], True, "Unconfirmed"),
        ([], False, "Unconfirmed"),
    ],
)
def test_a_bracket_needs_the_witnesses_word_that_the_reach_has_not_grown(
    connect: Connect, generations: list[int], is_replayed: bool, kind: str
) -> None:
    """Two reports prove a bracket among the voucher's three stations, and nothing among six."""
    seated = [witnesses.Witness(generation=it) for it in generations]

    def relay(leaf: str) -> Iterator[bytes]:
        epoch, body = int(time.time() * 1000) // PERIOD_MS - 1, None
        if leaf == "voucher":
            body = witnesses.voucher(SECRET, PERIOD_MS, 0, seated or WITNESSES)
        elif leaf == "reports":
            body = [
                {"epoch": it, "reports": witnesses.reports(it, 9)[:2]} for it in (epoch, epoch + 1)
            ]
        elif seated:
            nonce = "0" * 64 if is_replayed else leaf.partition("nonce=")[2]
            body = [it.answer(nonce) for it in seated] * 2
        yield OK + json.dumps(body).encode()

    assert type(connect(relay).reported()).__name__ == kind


def test_reports_on_the_scale_before_a_calibration_make_no_bracket(connect: Connect) -> None:
    def relay(scale: int) -> Answer:
        epoch = int(time.time() * 1000) // PERIOD_MS
        listed = [
            {"epoch": it, "reports": witnesses.reports(it, 9, scale)} for it in (epoch, epoch + 1)
        ]
        return vouching(saying(reports=[listed]), 1, "scale 1\ndatum NAVD88\n")

    assert connect(relay(1)).reported().datum == "NAVD88"
    assert connect(relay(0)).reported() is None
    stale = vouching(relay(0), 0, "")
    assert type(connect(stale).reported()).__name__ == "Unconfirmed"


def test_a_later_roster_of_a_recovered_reach_gives_up_no_epoch(
    connect: Connect, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(basin_client.reach, "DISPUTE_S", 0)
    relay = saying(
        stream=[reading(91, 1)],
        status=[{"caught_up": True}],
        roster=[{"roster_text": "from_epoch 10\nrecovery 1 0\n"}],
        voucher=[witnesses.voucher(SECRET, PERIOD_MS, 80, WITNESSES, "recovery 1 0\n")],
        epochs=[marked(90, "unknown")] * 2 + [[reading(90, 1)]],
    )
    refused = b'HTTP/1.0 503 Unavailable\r\n\r\n{"code": "no_page"}'
    reach = connect(lambda leaf: iter([refused]) if leaf == "latest" else relay(leaf))
    assert first(1, reach.stream(after=89)) == [90]


@pytest.mark.parametrize("step", [None, 3600])
def test_a_liar_cannot_fail_a_history_by_an_epoch_after_the_closing(
    connect: Connect, step: int | None
) -> None:
    header = "epoch,time_ms,status\n"
    liar = saying(history=[f"{header}9,{9 * PERIOD_MS},unknown"], voucher=[voucher()])
    relay = saying(history=[header], pages=[[]], voucher=[voucher("closed_from 5\n")])
    assert connect(liar, relay).history("1970-01-01", "1970-01-02", step).empty


def test_a_liar_that_ignores_the_step_cannot_hold_a_history(
    connect: Connect, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(basin_client.reach, "UNSIGNED_ROWS_S", 0)
    header = "epoch,time_ms,status,level_mm,signature\n"
    row = "{epoch},{time_ms},{status},{level_mm},{signature}\n".format_map

    def liar(_leaf: str) -> Iterator[bytes]:
        yield OK + header.encode()
        for epoch in range(1, 10_000):
            time.sleep(0.01)
            yield row(reading(epoch, 1)).encode()

    reach = connect(liar, saying(history=[header + row(reading(1, 1))]))
    frames = (reach.history("1970-01-01", "1970-01-02", 86_400) for _ in count())
    assert first(1, (next(it.itertuples()) for it in frames)) == [1]


def test_a_download_that_the_cache_puts_off_is_tried_again(connect: Connect) -> None:
    answers = [OK + b"epoch,time_ms,status\n", b"HTTP/1.0 429 Too Many Requests\r\n\r\n"]
    assert connect(lambda _: iter([answers.pop()])).history("1970-01-01", "1970-01-02").empty


@pytest.mark.parametrize("step_mm", [0, 20, 3000])
@pytest.mark.parametrize("proof", ["present", "reports"])
def test_a_stream_proves_each_readings_datum_however_little_the_level_moves(
    connect: Connect, step_mm: int, proof: str
) -> None:
    """Only the liar streams. The reach is calibrated once epoch 4 has been given."""
    is_calibrated = threading.Event()

    def liar(leaf: str) -> Iterator[bytes]:
        if leaf == "stream":
            yield from saying(stream=[reading(4, 1000)])(leaf)
            is_calibrated.wait(30)
            yield f"data: {json.dumps(reading(5, 1000 + step_mm))}\n\n".encode()

    def relay(leaf: str) -> Iterator[bytes]:
        epoch, generation, scale = (5, 1, 5) if is_calibrated.is_set() else (4, 0, 0)
        text = "scale 5\ndatum NAP\n" * generation
        bodies = {"voucher": witnesses.voucher(SECRET, PERIOD_MS, generation, WITNESSES, text)}
        if proof == "reports":
            bodies[proof] = [{"epoch": epoch, "reports": witnesses.reports(epoch, 1000, scale)}]
        elif leaf.startswith(proof):
            seated = [witnesses.Witness(0, it.secret, generation) for it in WITNESSES]
            bodies[leaf] = [it.answer(leaf.split("=")[1]) for it in seated]
        return iter([OK + json.dumps(bodies[leaf]).encode()] if leaf in bodies else [])

    stream, given = connect(liar, relay).stream(after=3), []
    noted = (given.append(it.datum) or it for it in stream)
    assert first(1, noted) == [4]
    is_calibrated.set()
    assert first(1, noted) == [5] and given == [None, "NAP"]
