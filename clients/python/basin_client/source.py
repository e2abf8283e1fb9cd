"""One server's answers, bounded in size, and not yet checked."""

import csv
import json
from collections.abc import Iterator
from http.client import HTTPException
from typing import Any
from urllib.error import HTTPError
from urllib.parse import urlencode, urlsplit
from urllib.request import urlopen

from .reading import Outcome

# Twice the longest honest line, which is an array of 1,000 outcomes.
MAX_LINE_BYTES = 512 * 1024
# What a server can cause by being down, or by answering anything that it likes.
FAULTS = (OSError, HTTPException, ValueError, LookupError, TypeError, RecursionError, csv.Error)


class Source:
    def __init__(self, address: str, reach: str, timeout_s: float) -> None:
        url = address if "://" in address else f"http://{address}"
        if urlsplit(url).scheme not in ("http", "https") or not urlsplit(url).hostname:
            raise ValueError(f"the source {address!r} must be host:port, or an http(s) URL")
        self.address = address
        self._url = f"{url.rstrip('/')}/v1/reaches/{reach}"
        self._timeout_s = timeout_s

    def json(self, leaf: str) -> Any:
        return json.loads(next(self._lines(leaf), ""))

    def events(self) -> Iterator[Outcome]:
        lines = self._lines("stream")
        return (json.loads(it.removeprefix("data:")) for it in lines if it.startswith("data:"))

    def history(self, query: dict[str, str]) -> Iterator[Outcome]:
        return csv.DictReader(self._lines(f"history.csv?{urlencode(query)}"))

    def _lines(self, leaf: str) -> Iterator[str]:
        try:
            answer = urlopen(f"{self._url}/{leaf}", timeout=self._timeout_s)
        except HTTPError as refusal:
            raise OSError(f"HTTP {refusal.code}: {refusal.read(300)!r}") from None
        with answer:
            # Unlike readline, read1 raises an error if an answer in chunks is cut short.
            rest = b""
            while chunk := answer.read1(MAX_LINE_BYTES):
                *lines, rest = (rest + chunk).split(b"\n")
                if len(rest) > MAX_LINE_BYTES:
                    raise ValueError("a line of its answer is too long")
                yield from (line.decode() for line in lines)
            if answer.length:
                raise OSError("its answer was cut short")
            yield rest.decode()
