"""Requests and server-sent events, with bounds on what a hostile server can make us hold."""

import contextlib
import http.client
import re
import socket
from collections.abc import Iterator
from urllib.parse import parse_qs

from ..cluster import Process
from ..history import Answer, now_ms
from ..reading import Reach

TIMEOUT_S = 10
USUAL_PERIOD_MS = 5000
ARRIVAL_MS = 1000
IDLE_PROBE_S = 1
MAX_BODY_BYTES = 4 << 20
FAILURES = (OSError, http.client.HTTPException)


def limit_s(path: str, reach: Reach | None, sent_ms: int) -> float:
    """A question about the open epoch may wait for its end, so a long period adds to its limit."""
    if reach is None:
        return TIMEOUT_S
    asked = _epochs_asked(path)
    # The next epoch may be open at the server when the question arrives.
    if all(reach.epoch_at(ms) not in asked for ms in (sent_ms, sent_ms + ARRIVAL_MS)):
        return TIMEOUT_S
    return TIMEOUT_S + max(0, reach.period_ms - USUAL_PERIOD_MS) / 1000


def _epochs_asked(path: str) -> range:
    if one := re.search(r"/epochs/([0-9]+)$", path):
        return range(int(one[1]), int(one[1]) + 1)
    query = parse_qs(path.partition("/epochs?")[2])
    try:
        return range(int(query["from"][0]), int(query["to"][0]) + 1)
    except (KeyError, ValueError):
        return range(0)


def get(server: Process, path: str, reach: Reach | None = None) -> Answer:
    sent_ms = now_ms()
    connection = http.client.HTTPConnection(server.http, timeout=limit_s(path, reach, sent_ms))
    try:
        connection.request("GET", path)
        response = connection.getresponse()
        status, body = response.status, _read_body(response)
    except FAILURES as error:
        status, body = None, repr(error)
    finally:
        connection.close()
    return Answer(server.name, path, sent_ms, now_ms(), status, body)


def _read_body(response: http.client.HTTPResponse) -> str:
    body = response.read(MAX_BODY_BYTES)
    if response.length and len(body) < MAX_BODY_BYTES:
        raise http.client.IncompleteRead(body, response.length)
    return body.decode(errors="replace")


class Subscription:
    """One connection to a stream. `interrupt` may be called from another thread."""

    def __init__(self, server: Process, path: str, last_event_id: int | None):
        self._server, self._path = server, path
        self._headers = {} if last_event_id is None else {"Last-Event-ID": str(last_event_id)}
        self._connection = http.client.HTTPConnection(server.http, timeout=TIMEOUT_S)
        self._socket: socket.socket | None = None
        self._response: http.client.HTTPResponse | None = None

    def open(self) -> Answer:
        """Asks for the stream. Events follow only if the answer's status is 200."""
        sent_ms = now_ms()
        try:
            self._connection.request("GET", self._path, headers=self._headers)
            self._socket = self._connection.sock
            self._response = self._connection.getresponse()
            status = self._response.status
            body = "" if status == 200 else _read_body(self._response)
        except FAILURES as error:
            status, body = None, repr(error)
        return Answer(self._server.name, self._path, sent_ms, now_ms(), status, body)

    def events(self) -> Iterator[tuple[str | None, str, float]]:
        """The id, data and time of arrival of each event, until the connection ends."""
        self._socket.settimeout(None)
        _probe_when_idle(self._socket)
        pending = b""
        with contextlib.suppress(*FAILURES):
            while len(pending) < MAX_BODY_BYTES and (chunk := self._response.read1()):
                received_ms = now_ms()
                *blocks, pending = (pending + chunk).replace(b"\r\n", b"\n").split(b"\n\n")
                for event_id, data in map(parse_event, blocks):
                    if data is not None:
                        yield event_id, data, received_ms

    def interrupt(self) -> None:
        if self._socket is not None:
            with contextlib.suppress(OSError):
                self._socket.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        if self._response is not None:
            self._response.close()
        self._connection.close()


def _probe_when_idle(connection: socket.socket) -> None:
    """A machine that loses power closes nothing, and resets a connection only when spoken to."""
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL):
        connection.setsockopt(socket.IPPROTO_TCP, option, IDLE_PROBE_S)


def parse_event(block: bytes) -> tuple[str | None, str | None]:
    """The id and data of one event. A comment, sent to keep the connection alive, has neither."""
    event_id, data = None, []
    for line in block.decode(errors="replace").split("\n"):
        name, _, value = line.partition(":")
        if name == "id":
            event_id = value.removeprefix(" ")
        elif name == "data":
            data.append(value.removeprefix(" "))
    return event_id, "\n".join(data) if data else None
