"""One shared lookup for each host name, so that a slow name server delays only one request."""

import contextlib
import socket
import threading
import time
from typing import Any

# Long enough to pass over two dead name servers.
FIRST_LOOKUP_S = 12.0
# Older addresses are still used, while they are looked up again.
RENEW_S = 5.0
# A sound name server answers so soon, and an old address that is silent would use up the request.
QUICK_LOOKUP_S = 0.2


class Lookup:
    def __init__(self, host: str) -> None:
        self._host = host
        self._found: list[str] = []
        self._fault = f"the lookup of {host} has timed out"
        self._is_free, self._has_ended = threading.Lock(), threading.Event()
        self._due_s = 0.0
        self._first_ends_s = time.monotonic() + FIRST_LOOKUP_S

    def patience_s(self) -> float:
        """How much longer the first lookup may take, which is not the source's fault."""
        return 0 if self._has_ended.is_set() else max(0, self._first_ends_s - time.monotonic())

    def addresses(self, timeout_s: float) -> list[str]:
        is_due = self._due_s <= time.monotonic() or not self._found
        if is_due and self._is_free.acquire(blocking=False):
            (renewal := threading.Thread(target=self._renew, daemon=True)).start()
            renewal.join(QUICK_LOOKUP_S)
        self._has_ended.wait(self.patience_s())
        has_failed = self._has_ended.is_set() and not self._found
        if has_failed and self._is_free.acquire(timeout=timeout_s):
            self._is_free.release()
        if not self._found:
            raise OSError(self._fault)
        return self._found

    def others(self, tried: list[str], timeout_s: float) -> list[str]:
        """The addresses that a running lookup adds to these, since the host may have moved."""
        if self._is_free.acquire(timeout=max(0, timeout_s)):
            self._is_free.release()
        return [it for it in self._found if it not in tried]

    def _renew(self) -> None:
        try:
            found = socket.getaddrinfo(self._host, None, type=socket.SOCK_STREAM)
            self._found = [str(address[0]) for *_, address in found]
        except (OSError, UnicodeError) as fault:
            self._fault = f"cannot look {self._host} up: {fault}"
        finally:
            self._due_s = time.monotonic() + RENEW_S
            self._has_ended.set()
            self._is_free.release()


def connect(addresses: list[str], port: int, *options: Any) -> socket.socket:
    """Tries each address in turn, as `socket.create_connection` does."""
    for address in addresses[:-1]:
        with contextlib.suppress(OSError):
            return socket.create_connection((address, port), *options)
    return socket.create_connection((addresses[-1], port), *options)
