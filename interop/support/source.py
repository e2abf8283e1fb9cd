"""A source that holds a reach's whole key, and so can say what no real basin would."""

import base64
import contextlib
import json
import re
import socket
import struct
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from basincheck.reading import SIGNED, Outcome
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from .witnesses import Witness, challenge_answer, reports, voucher

PERIOD_MS = 2000
SO_TIMESTAMP, TIMEVAL = 29, struct.Struct("ll")
"""Linux's, which Python does not name."""
WITNESSES = [Witness() for _ in range(4)]
SECRET = Ed25519PrivateKey.generate()
KEY_PEM = SECRET.public_key().public_bytes(Encoding.PEM, PublicFormat.SubjectPublicKeyInfo)


def epoch_now() -> int:
    return int(time.time() * 1000) // PERIOD_MS


def reading(epoch: int, level_mm: int) -> dict:
    outcome = Outcome("r01", epoch, epoch * PERIOD_MS, SIGNED, level_mm)
    signature = base64.b64encode(SECRET.sign(outcome.signed_text())).decode()
    return vars(outcome) | {"signature": signature}


class ScriptedSource(ThreadingHTTPServer):
    """Streams all that it was ever given to whoever connects, and then whatever is added.

    Each reading follows the reports that bear it out.
    """

    def __init__(self, witnesses: list[Witness] = WITNESSES, generation: int = 0):
        super().__init__(("127.0.0.1", 0), _Stream)
        self.socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMP, 1)
        self.address = f"127.0.0.1:{self.server_port}"
        self.outcomes: list[dict] = []
        self.latest: dict | None = None
        self.voucher = voucher(SECRET, PERIOD_MS, generation, witnesses)
        self.roster_texts: dict[str, str] = {}
        self.voucher_delay_s = 0.0
        self.witnesses = witnesses
        self.closing = threading.Event()
        threading.Thread(target=self.serve_forever, args=[0.05]).start()

    def send(self, *outcomes: dict) -> None:
        self.outcomes.extend(outcomes)

    def backlog(self) -> list[dict]:
        """What a new stream carries first."""
        return []

    def answers(self, nonce: str, asked_s: float | None = None) -> list[dict]:
        return [witness.answer(nonce, asked_s) for witness in self.witnesses]

    def challenge_answer(self, nonce: str) -> dict | None:
        roster = self.voucher.get("roster")
        return challenge_answer(SECRET, nonce, epoch_now(), roster) if roster else None

    def __exit__(self, *_):
        self.closing.set()
        self.shutdown()
        self.server_close()


class _Stream(BaseHTTPRequestHandler):
    def handle(self) -> None:
        """Witnesses read the clock as the kernel takes the request, however late this thread runs."""
        room = socket.CMSG_SPACE(TIMEVAL.size)
        _, stamps, *_ = self.connection.recvmsg(1, room, socket.MSG_PEEK)
        seconds, micros = TIMEVAL.unpack(stamps[0][2]) if stamps else (time.time(), 0)
        self.came_s = seconds + micros / 1e6
        super().handle()

    def do_GET(self):
        if self.path.endswith("/latest") and self.server.latest:
            return self.answer(self.server.latest)
        if self.path.endswith("/voucher"):
            time.sleep(self.server.voucher_delay_s)
            return self.answer(self.server.voucher)
        if text := self.server.roster_texts.get(self.path.partition("/proofs/roster?epoch=")[2]):
            return self.answer({"roster_text": text})
        if nonce := self.path.partition("/present?nonce=")[2]:
            return self.answer(self.server.answers(nonce, self.came_s))
        if asked := re.search(r"/challenge\?nonce=(\w+)&by=key", self.path):
            return self.answer(self.server.challenge_answer(asked[1]))
        if not self.path.endswith("/stream"):
            return self.send_error(404)
        sent = 0
        with contextlib.suppress(ConnectionError):
            self.send_response(200)
            self.end_headers()
            for outcome in self.server.backlog():
                self.write(outcome)
            while not self.server.closing.wait(0.01):
                for outcome in self.server.outcomes[sent:]:
                    if outcome.get("status") == SIGNED:
                        self.write_reports(outcome["epoch"], outcome["level_mm"])
                    self.write(outcome)
                    sent += 1

    def answer(self, body: dict | list | None) -> None:
        with contextlib.suppress(ConnectionError):
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps(body).encode())

    def write_reports(self, epoch: int, level_mm: int) -> None:
        scale = re.search(r"^scale (\d+)", self.server.voucher.get("roster_text", ""), re.MULTILINE)
        for report in reports(epoch, level_mm, int(scale[1]) if scale else 0):
            self.write(report)

    def write(self, event: dict) -> None:
        kind = "event: report\n" if "station" in event else ""
        self.wfile.write(f"{kind}data: {json.dumps(event)}\n\n".encode())

    def log_message(self, *_):
        pass
