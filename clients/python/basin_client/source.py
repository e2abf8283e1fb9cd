"""One server's answers, bounded in size and in time, and not yet checked."""

import contextlib
import csv
import io
import json
import math
import socket
import time
from collections.abc import Iterator
from contextvars import ContextVar
from http import HTTPStatus
from http.client import HTTPConnection, HTTPResponse
from typing import Any
from urllib.error import HTTPError
from urllib.parse import urlencode, urlsplit
from urllib.request import (
    AbstractHTTPHandler,
    HTTPHandler,
    HTTPRedirectHandler,
    HTTPSHandler,
    Request,
    build_opener,
)

from .lookups import Lookup, connect
from .reading import Outcome

# Twice the longest honest line, which is an array of 1,000 outcomes.
MAX_LINE_BYTES = 512 * 1024
# A long answer gets more time, if it comes at this pace at least.
LEAST_BYTES_PER_S = 8000
# The cache lets an address begin one download in this time, and refuses the others.
TURN_S = 1.0


class Refused(OSError):
    """An answer with an error's status. Its `code` tells refusals of one status apart."""

    def __init__(self, status: int, body: bytes) -> None:
        super().__init__(f"HTTP {status}: {body!r}")
        self.code: object = None
        with contextlib.suppress(ValueError, LookupError, TypeError):
            self.code = json.loads(body)["code"]


class Deadline:
    """When a source is given up. It earns more time only by what it delivers."""

    def __init__(self, seconds: float) -> None:
        self.at_s = time.monotonic() + seconds

    def has_passed(self) -> bool:
        return time.monotonic() >= self.at_s

    def allow_for(self, size_bytes: int) -> None:
        self.at_s += size_bytes / LEAST_BYTES_PER_S


# That of the request which this thread is opening.
_deadline: ContextVar[Deadline] = ContextVar("deadline")


class _TimedBytes(io.RawIOBase):
    """Ends at the deadline. A socket's own timeout begins anew with every byte."""

    def __init__(self, raw: io.RawIOBase, deadline: Deadline) -> None:
        self._raw, self._deadline = raw, deadline

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int | None:
        count = self._raw.readinto(buffer)
        if self._deadline.has_passed():
            raise TimeoutError("it timed out")
        return count

    def close(self) -> None:
        self._raw.close()
        super().close()


class _TimedResponse(HTTPResponse):
    def __init__(self, *args: Any, **options: Any) -> None:
        super().__init__(*args, **options)
        self.fp = io.BufferedReader(_TimedBytes(self.fp.detach(), _deadline.get()))


class _Timed(AbstractHTTPHandler):
    """Holds all of an answer to the deadline: its header, a redirect and a refusal too."""

    def __init__(self, lookups: dict[str, Lookup]) -> None:
        super().__init__()
        self._lookups = lookups

    def _connect(self, address: tuple[str, int], timeout_s: float, *rest: Any) -> socket.socket:
        (host, port), deadline = address, _deadline.get()
        lookup = self._lookups.setdefault(host, Lookup(host))
        began_s, patience_s = time.monotonic(), lookup.patience_s()
        deadline.at_s += patience_s
        try:
            addresses = lookup.addresses(timeout_s)
        finally:
            deadline.at_s -= max(0, began_s + patience_s - time.monotonic())
        try:
            return connect(addresses, port, timeout_s, *rest)
        except OSError:
            left_s = min(timeout_s, deadline.at_s - time.monotonic())
            if not (others := lookup.others(addresses, left_s)):
                raise
        return connect(others, port, timeout_s, *rest)

    def do_open(self, http_class: Any, req: Request, **options: Any) -> HTTPResponse:
        def connection(host: str, **options: Any) -> HTTPConnection:
            made: HTTPConnection = http_class(host, **options)
            made.response_class = _TimedResponse
            # The only hook that leaves proxies and the check of certificates as they are.
            made._create_connection = self._connect  # type: ignore[attr-defined]
            return made

        return super().do_open(connection, req, **options)


class _TimedHttp(_Timed, HTTPHandler):
    pass


class _TimedHttps(_Timed, HTTPSHandler):
    pass


class _SameHost(HTTPRedirectHandler):
    """A source must not aim the client at other machines."""

    def redirect_request(self, req: Request, *rest: Any) -> Request | None:  # type: ignore[override]
        if urlsplit(rest[-1]).hostname != urlsplit(req.full_url).hostname:
            return None
        return super().redirect_request(req, *rest)


class Source:
    def __init__(
        self, address: str, reach: str, timeout_s: float, lookups: dict[str, Lookup]
    ) -> None:
        url = address if "://" in address else f"http://{address}"
        if urlsplit(url).scheme not in ("http", "https") or not urlsplit(url).hostname:
            raise ValueError(f"the source {address!r} must be host:port, or an http(s) URL")
        self.address = address
        self._url = f"{url.rstrip('/')}/v1/reaches/{reach}"
        self._timeout_s = timeout_s
        self._opener = build_opener(_SameHost, _TimedHttp(lookups), _TimedHttps(lookups))

    def deadline(self) -> Deadline:
        return Deadline(self._timeout_s)

    def json(self, leaf: str, deadline: Deadline, expected_bytes: int = 0) -> Any:
        """Only the bytes that are expected earn time."""
        return json.loads(next(self._lines(leaf, deadline, expected_bytes), ""))

    def latest(self, deadline: Deadline) -> Outcome:
        return self.json("latest", deadline)

    def newest_held(self, deadline: Deadline) -> Outcome:
        """A server that is catching up refuses `latest`, but its status has a reading."""
        try:
            return self.latest(deadline)
        except Refused:
            return self.json("status", deadline)["latest"]

    def events(self) -> Iterator[Outcome]:
        lines = self._lines("stream", Deadline(float("inf")))
        return (json.loads(it.removeprefix("data:")) for it in lines if it.startswith("data:"))

    def history(self, query: dict[str, str], deadline: Deadline) -> Iterator[Outcome]:
        rows = csv.DictReader(self._lines(f"history.csv?{urlencode(query)}", deadline))
        if "status" not in (rows.fieldnames or ()):
            raise ValueError("its answer is not a history")
        return rows

    def _open(self, leaf: str, deadline: Deadline) -> HTTPResponse:
        _deadline.set(deadline)
        while True:
            try:
                answer: HTTPResponse
                answer = self._opener.open(f"{self._url}/{leaf}", timeout=self._timeout_s)
                return answer
            except HTTPError as refusal:
                with refusal:
                    refused = Refused(refusal.code, refusal.read(300))
                must_wait = refusal.code == HTTPStatus.TOO_MANY_REQUESTS or refused.code == "busy"
                if not (must_wait and time.monotonic() + TURN_S < deadline.at_s < math.inf):
                    raise refused from None
            time.sleep(TURN_S)

    def _lines(self, leaf: str, deadline: Deadline, expected_bytes: int = 0) -> Iterator[str]:
        with self._open(leaf, deadline) as answer:
            # Unlike readline, read1 raises an error if an answer in chunks is cut short.
            rest = b""
            while chunk := answer.read1(MAX_LINE_BYTES):
                deadline.allow_for(min(len(chunk), expected_bytes))
                expected_bytes = max(0, expected_bytes - len(chunk))
                *lines, rest = (rest + chunk).split(b"\n")
                if len(rest) > MAX_LINE_BYTES:
                    raise ValueError("a line of its answer is too long")
                yield from (line.decode() for line in lines)
            if answer.length:
                raise OSError("its answer was cut short")
            yield rest.decode()
