"""The Python client when no witness proves a datum, or a source has moved. No basin runs."""

import json
import socket
import time
from collections.abc import Iterator

import pytest

from support import witnesses
from support.source import PERIOD_MS, SECRET, WITNESSES, reading
from test_python_client import OK, Answer, Connect, basin_client, connect, saying  # noqa: F401

OLD = witnesses.voucher(SECRET, PERIOD_MS, 1, WITNESSES, "scale 1\ndatum OLD\n")


def on(datum: str, epoch: int) -> dict:
    return reading(epoch, 1000) | {"datum": datum}


def with_witnesses(source: Answer, seated: list[witnesses.Witness]) -> Answer:
    def answer(leaf: str) -> Iterator[bytes]:
        if not leaf.startswith("present"):
            return source(leaf)
        return iter([OK + json.dumps([it.answer(leaf.split("=")[1]) for it in seated]).encode()])

    return answer


def knowing(generation: int) -> list[witnesses.Witness]:
    return [witnesses.Witness(0, it.secret, generation) for it in WITNESSES]


@pytest.mark.parametrize(("other", "seated"), [(4, []), (5, knowing(2))], ids=["earlier", "denied"])
def test_an_old_voucher_renames_no_reading(connect: Connect, other: int, seated: list) -> None:  # noqa: F811
    sources = [saying(voucher=[OLD], latest=[it]) for it in (on("NEW", 5), on("OLD", other))]

    def slower(leaf: str) -> Iterator[bytes]:
        time.sleep(0.3 * (leaf == "latest"))
        return sources[1](leaf)

    with pytest.raises(basin_client.Unavailable, match="nothing proves"):
        connect(with_witnesses(sources[0], seated), slower).latest()


@pytest.mark.xfail(strict=True, raises=basin_client.Unavailable, reason="a station has no reports")
def test_known_issue_a_stations_saved_reading_is_given_without_witnesses(connect: Connect) -> None:  # noqa: F811
    seated = knowing(1)
    station = saying(voucher=[OLD], latest=[on("OLD", 4), on("OLD", 5)])
    reach = connect(with_witnesses(station, seated))
    assert reach.latest().epoch == 4
    seated.clear()
    assert reach.latest().epoch == 5


@pytest.mark.parametrize("lookup_s", [0, 1])
def test_a_source_that_has_moved_is_asked_at_its_new_address(
    connect: Connect,  # noqa: F811
    monkeypatch: pytest.MonkeyPatch,
    lookup_s: int,
) -> None:
    look_up, address = socket.getaddrinfo, "127.0.0.2"

    def name_server(host: str, port: int | None, *rest: int, **options: int) -> list:
        if port is None:
            time.sleep(lookup_s)
        return look_up(address if port is None else host, port, *rest, **options)

    reach = connect(saying(latest=[reading(4, 1000)]))
    monkeypatch.setattr(socket, "getaddrinfo", name_server)
    monkeypatch.setattr(basin_client.lookups, "RENEW_S", 0)
    with pytest.raises(basin_client.Unavailable):
        reach.latest()
    address = "127.0.0.1"
    assert reach.latest().epoch == 4
