"""Thousands of stream subscribers, over a few processes that do little but note the time."""

import contextlib
import re
import select
import socket
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor

from ..history import now_ms
from ..reading import SIGNED, Outcome, Reach, parse_json, verify

PROCESSES = 3
DATA_LINE = re.compile(rb"^data: (.*)$", re.MULTILINE)

Arrivals = dict[tuple[str, int], list[float]]
"""When each subscriber had a verified reading, by reach and epoch."""


def subscribe(server: str, reach: str, last_event_id: int | None = None) -> socket.socket:
    host, port = server.rsplit(":", 1)
    connection = socket.create_connection((host, int(port)))
    resume = "" if last_event_id is None else f"Last-Event-ID: {last_event_id}\r\n"
    request = f"GET /v1/reaches/{reach}/stream HTTP/1.1\r\nHost: {server}\r\n{resume}\r\n"
    connection.sendall(request.encode())
    return connection


def listen(server: str, reaches: list[Reach], until_ms: float) -> Arrivals:
    """One subscriber for each entry of `reaches`."""
    arrivals: Arrivals = defaultdict(list)
    with ProcessPoolExecutor(PROCESSES) as pool:
        shares = (reaches[i::PROCESSES] for i in range(PROCESSES))
        for job in [pool.submit(_listen, server, share, until_ms) for share in shares]:
            for reading, times_ms in job.result().items():
                arrivals[reading] += times_ms
    return arrivals


def _listen(server: str, reaches: list[Reach], until_ms: float) -> Arrivals:
    received = defaultdict(list)
    with contextlib.ExitStack() as stack, select.epoll() as ready:
        connections = {}
        for reach in reaches:
            connection = stack.enter_context(subscribe(server, reach.reach))
            connections[connection.fileno()] = connection, reach
            ready.register(connection, select.EPOLLIN)
        while now_ms() < until_ms:
            for number, _ in ready.poll(0.1):
                connection, reach = connections[number]
                if chunk := connection.recv(4096):
                    received[reach, chunk].append(now_ms())
                else:
                    ready.unregister(number)
    return _verified(received)


def _verified(received: dict[tuple[Reach, bytes], list[float]]) -> Arrivals:
    arrivals: Arrivals = defaultdict(list)
    for (reach, chunk), times_ms in received.items():
        for data in DATA_LINE.findall(chunk):
            outcome = Outcome.parse(parse_json(data.decode(), dict))
            if outcome.status == SIGNED and verify(outcome, reach.public_key):
                arrivals[outcome.reach, outcome.epoch] += times_ms
    return arrivals
