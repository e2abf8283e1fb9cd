"""The agency's own system: it takes the relays' notices, and writes each into the record."""

import asyncio
import contextlib
import json
import re

from clients import BROKEN
from rig import Rig

PORT = 5030
TOKEN = "check"
SILENT_AFTER_S = 16
DUTY_STAGE = ("Duty", 3700, "Extreme")


class Agency:
    """It answers every post with `status`. Each relay posts to a path with its own name."""

    def __init__(self) -> None:
        self.status = 204

    async def open(self, rig: Rig) -> None:
        self.rig = rig
        self.server = await asyncio.start_server(self.take, "127.0.0.1", PORT)
        rig.write_stages([DUTY_STAGE])
        for config in rig.dir.glob("nodes/relay*/config.toml"):
            home = config.parent
            (home / "token").write_text(TOKEN)
            (home / "own.toml").write_text(
                (rig.dir / "residents.toml").read_text()
                + f'[notify]\nurl = "http://127.0.0.1:{PORT}/{home.name}"\n'
                + f'token_file = "token"\nsilent_after_s = {SILENT_AFTER_S}\n'
            )
            config.write_text(re.sub(r'"[^"]*residents.toml"', '"own.toml"', config.read_text()))
        rig.record.add("agency")

    async def take(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(*BROKEN, asyncio.CancelledError), contextlib.closing(writer):
            first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
            headers = {name.lower(): it for name, it in (line.split(": ", 1) for line in lines)}
            notice = json.loads(await reader.readexactly(int(headers["content-length"])))
            status = self.status if headers.get("authorization") == f"Bearer {TOKEN}" else 401
            self.rig.record.add("notice", node=first.split()[1][1:], status=status, notice=notice)
            head = f"HTTP/1.1 {status} -\r\ncontent-length: 0\r\nconnection: close\r\n\r\n"
            writer.write(head.encode())
            await writer.drain()

    async def fail_now_and_then(self) -> None:
        dice = self.rig.random_for("agency")
        try:
            while True:
                await asyncio.sleep(dice.uniform(10, 40))
                self.status = 503
                await asyncio.sleep(dice.uniform(2, 25))
                self.status = 204
        finally:
            self.status = 204
