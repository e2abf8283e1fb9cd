"""What lies between a phone and a relay: it can fail in each of the usual ways, and lie."""

import contextlib
import http.client
import json
import re
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

UP, CUT, STALLED, BAD_GATEWAY = "up", "cut", "stalled", "bad gateway"


class Link(ThreadingHTTPServer):
    def __init__(self, relay: str):
        super().__init__(("127.0.0.1", 0), _Forward)
        self.relay = relay
        self.state = UP
        self.latest: dict | None = None
        """If set, this is served as the latest reading of the only reach."""
        self.lies_told = 0
        self.is_keyless = False
        """If set, the overview is that of a relay which knows no reach's key."""
        self.closing = threading.Event()
        threading.Thread(target=self.serve_forever, args=[0.05]).start()

    def __exit__(self, *_):
        self.closing.set()
        self.shutdown()
        self.server_close()


class _Forward(BaseHTTPRequestHandler):
    def do_GET(self):
        with contextlib.suppress(ConnectionError):
            if self.server.state == UP:
                self._forward()
            elif self.server.state == BAD_GATEWAY:
                self.send_error(502)
            elif self.server.state == STALLED:
                self.server.closing.wait()

    def _forward(self):
        with contextlib.closing(http.client.HTTPConnection(self.server.relay)) as relay:
            relay.request("GET", self.path)
            answer = relay.getresponse()
            body = answer.read()
        if (lie := self.server.latest) and self.path.endswith(("/latest", "/overview.json")):
            overview = [{"reach": lie["reach"], "latest": lie, "earlier": None}]
            body = json.dumps(lie if self.path.endswith("/latest") else overview).encode()
            self.server.lies_told += 1
        if self.server.is_keyless and self.path == "/":
            body = re.sub(rb'(id="settings">)[^<]*', rb"\1[]", body)
        elif self.server.is_keyless and self.path == "/overview.json":
            body = b"[]"
        self.send_response(answer.status)
        for name, value in answer.getheaders():
            # With nothing in the browser's own cache, a reload has only what the page saved.
            if name not in ("content-length", "transfer-encoding", "cache-control"):
                self.send_header(name, value)
        self.send_header("cache-control", "no-store")
        self.send_header("content-length", len(body))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass
