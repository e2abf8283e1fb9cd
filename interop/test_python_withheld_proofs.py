"""The Python client beside a liar that withholds any parts of a datum's proof. No basin runs."""

import contextlib
import hashlib
import json
import threading
from collections.abc import Iterator
from itertools import combinations, product

import pytest

from support import witnesses
from support.source import PERIOD_MS, SECRET, WITNESSES, reading
from test_python_client import OK, Answer, Connect, basin_client, connect, saying  # noqa: F401
from test_python_client_datums import knowing

OLD = "generation 0\nfrom_epoch 0\ndatum OLD\n"
NEW = f"previous {hashlib.sha256(OLD.encode()).hexdigest()}\nscale 3\ndatum NEW\n"
TRUTH = {2: "OLD", 3: "NEW"}
ROUTES = ("voucher", "present", "reports", "roster")
SPAN = "1970-01-01", "1970-01-02"


@pytest.fixture(autouse=True)
def without_waits(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(basin_client.proved_datums, "VOUCHER_WAIT_S", 0)
    monkeypatch.setattr(basin_client.reach, "RETRY_S", 0)


def source(
    withheld: tuple[str, ...] = (), lie: str | None = None, is_stale: bool = False
) -> Answer:
    """With a `lie`, it calls both readings so. A stale one has the old voucher."""
    readings = [reading(epoch, 1) | {"datum": lie or it} for epoch, it in TRUTH.items()]
    columns = "epoch", "time_ms", "status", "level_mm", "signature", "datum"
    rows = [columns, *([str(it[name]) for name in columns] for it in readings)]
    vouched = (0, WITNESSES, OLD) if is_stale else (3, WITNESSES, NEW)
    routes = saying(
        voucher=[witnesses.voucher(SECRET, PERIOD_MS, *vouched)],
        reports=[[{"epoch": 3, "reports": witnesses.reports(3, 1, 3)}]],
        roster=[{"roster_text": OLD}],
        history=["\n".join(map(",".join, rows))],
        latest=readings[1:],
        stream=readings[1:],
        epochs=[readings[:1]],
    )

    def answer(leaf: str) -> Iterator[bytes]:
        route, _, nonce = leaf.partition("?nonce=")
        if route in withheld:
            return iter([])
        if nonce:
            return iter([OK + json.dumps([it.answer(nonce) for it in knowing(3)]).encode()])
        return routes(leaf)

    return answer


class Waits(Exception):
    """Ends a stream that would wait for a proof."""


def given(reach: basin_client.Reach, call: str) -> dict[int, str | None]:
    """The datums that the call gives, until it refuses or waits."""
    datums, caller = {}, threading.current_thread()

    def warn(text: str, *_: object) -> None:
        if text == "the stream waits: %s" and threading.current_thread() is caller:
            raise Waits

    refusals = contextlib.suppress(basin_client.Unavailable, Waits)
    with pytest.MonkeyPatch.context() as patch, refusals:
        patch.setattr(basin_client.reach.log, "warning", warn)
        if call == "latest":
            datums[3] = reach.latest().datum
        elif call == "stream":
            for epoch, it in zip(TRUTH, reach.stream(after=1), strict=False):
                datums[epoch] = it.datum
        else:
            try:
                frame = reach.history(*SPAN)
            except basin_client.MixedDatums as error:
                frame = error.frame
            datums = dict(zip(frame.epoch, frame.datum, strict=True))
    return datums


def all_of(call: str) -> dict[int, str]:
    return {3: "NEW"} if call == "latest" else TRUTH


@pytest.mark.parametrize("call", ["latest", "stream", "history"])
def test_a_liar_renames_nothing_whatever_it_withholds(connect: Connect, call: str) -> None:  # noqa: F811
    subsets = [it for size in range(len(ROUTES) + 1) for it in combinations(ROUTES, size)]
    for withheld, lie, is_stale in product(subsets, TRUTH.values(), [False, True]):
        datums = given(connect(source(withheld, lie, is_stale)), call)
        assert datums.items() <= TRUTH.items(), (withheld, lie, is_stale)


@pytest.mark.parametrize("call", ["latest", "stream", "history"])
@pytest.mark.parametrize("lacking", ["present", "reports"])
def test_either_proof_from_an_honest_source_is_enough(
    connect: Connect,  # noqa: F811
    call: str,
    lacking: str,
) -> None:
    liar = source(ROUTES[1:], "OLD", is_stale=True)
    assert given(connect(liar, source((lacking,))), call) == all_of(call)


def test_an_old_voucher_does_not_outvote_an_honest_source(connect: Connect) -> None:  # noqa: F811
    reach = connect(source(lie="OLD", is_stale=True), source(is_stale=True))
    with pytest.raises(basin_client.Incomplete, match="datum") as error:
        reach.history(*SPAN)
    assert list(error.value.frame.epoch) == [2, 3] and "datum" not in error.value.frame


def test_a_status_leads_to_later_reports_and_proves_nothing_itself(
    connect: Connect,  # noqa: F811
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    def catching_up(is_stale: bool) -> Answer:
        """Only epoch 9 still has reports, and its status calls that reading OLD."""
        rest = source(("present",), "OLD", is_stale)
        later = saying(
            status=[{"latest": reading(9, 1) | {"datum": "OLD"}}],
            reports=[[{"epoch": 9, "reports": witnesses.reports(9, 1, 3)}]],
        )

        def answer(leaf: str) -> Iterator[bytes]:
            if leaf == "latest":
                return iter([b"HTTP/1.0 503 Service Unavailable\r\n\r\n"])
            return (later if leaf in ("status", "reports") else rest)(leaf)

        return answer

    monkeypatch.setattr(basin_client.proved_datums, "VOUCHER_WAIT_S", 6)
    assert given(connect(catching_up(False)), "history") == TRUTH
    monkeypatch.setattr(basin_client.proved_datums, "VOUCHER_WAIT_S", 1)
    assert given(connect(catching_up(False)), "latest") == {}
    assert given(connect(catching_up(True)), "history") == {}


def test_a_closed_reach_needs_neither_witnesses_nor_reports(connect: Connect) -> None:  # noqa: F811
    closing = witnesses.voucher(SECRET, PERIOD_MS, 3, WITNESSES, f"{NEW}closed_from 4\n")
    rest, vouching = source(("present", "reports")), saying(voucher=[closing])
    for call in ("latest", "stream", "history"):
        reach = connect(lambda leaf: (vouching if leaf == "voucher" else rest)(leaf))
        assert given(reach, call) == all_of(call)


@pytest.mark.xfail(strict=True, raises=basin_client.Unavailable, reason="nothing proves the end")
def test_known_issue_a_reach_closed_without_a_voucher_outlasts_its_reports(
    connect: Connect,  # noqa: F811
) -> None:
    assert connect(source()).latest().datum == "NEW"
    assert connect(source(("present", "reports"))).latest().datum == "NEW"
