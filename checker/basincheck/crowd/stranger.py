"""One hostile host: `python -m ...stranger SOURCE CONNECTIONS SECONDS PATH SERVER...`.

It keeps so many connections to each server, from the address `SOURCE`, and asks for the path on
each as fast as it is answered. With an empty path it asks for nothing. It says `ready` once every
one has connected.
"""

import asyncio
import contextlib
import subprocess
import sys
from collections.abc import Iterator

LONGEST_S = 300
RECONNECT_AFTER_S = 0.25
PIPELINED_REQUESTS = 200


@contextlib.contextmanager
def stranger(source: str, connections: int, path: str, servers: list[str]) -> Iterator[None]:
    """A process of its own, so that its work delays no client of the caller's."""
    argv = [sys.executable, "-m", __name__, source, str(connections), str(LONGEST_S), path]
    with subprocess.Popen([*argv, *servers], stdout=subprocess.PIPE, text=True) as process:
        try:
            if process.stdout.readline() != "ready\n":
                raise RuntimeError("the stranger could not connect")
            yield
            if process.poll() is not None:
                raise RuntimeError("the stranger left early")
        finally:
            process.kill()


async def _pester(source: str, server: str, path: str, connected: asyncio.Event) -> None:
    host, _, port = server.rpartition(":")
    requests = f"GET {path} HTTP/1.1\r\nHost: {server}\r\n\r\n".encode() * PIPELINED_REQUESTS
    while True:
        with contextlib.suppress(OSError):
            reader, writer = await asyncio.open_connection(host, port, local_addr=(source, 0))
            connected.set()
            with contextlib.closing(writer):
                writer.write(requests if path else b"")
                while await reader.read(1 << 16):
                    pass
        await asyncio.sleep(RECONNECT_AFTER_S)


async def _main(source: str, connections: str, seconds: str, path: str, *servers: str) -> None:
    targets = [(server, asyncio.Event()) for server in servers * int(connections)]
    async with asyncio.timeout(float(seconds)), asyncio.TaskGroup() as tasks:
        for server, connected in targets:
            tasks.create_task(_pester(source, server, path, connected))
        for _, connected in targets:
            await connected.wait()
        print("ready", flush=True)


if __name__ == "__main__":
    asyncio.run(_main(*sys.argv[1:]))
