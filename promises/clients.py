"""The load: clients that ask, follow streams, and write down all that they send and get back."""

import asyncio
import collections
import itertools
import struct
from datetime import datetime, timedelta, timezone
from urllib.parse import quote

from record import events_in, is_genuine, now, outcomes_in, parse

TIMEOUT_S = 7  # Longer than the longest period, for a server may wait for an epoch to end.
BROKEN = (OSError, asyncio.IncompleteReadError, asyncio.TimeoutError, ValueError, IndexError)
BAD_PATHS = [
    "/v1/reaches/r999/latest", "/v1/reaches/{}/epochs/x", "/v1/reaches/{}/epochs/-1", "/v1/nothing",
    "/v1/reaches/{}/epochs/18446744073709551616", "/v1/reaches/{}/epochs?from=9&to=3",
    "/v1/reaches/{}/epochs?from=1", "/v1/reaches/{}/pages?from=a&to=b", "/v1/reaches/%ff/roster",
    "/v1/reaches/{}/epochs/x/reports", "/v1/reaches/{}/history.csv?from=yesterday&to=today",
    "/v1/reaches/{}/history.csv?from=2020-01-01T00:00:00Z&to=2020-01-02T00:00:00Z&step=0",
]


async def connect(port, origin):
    """Clients come from 127.0.1.x, so that a firewall can tell them from relays."""
    return await asyncio.open_connection("127.0.0.1", port, local_addr=(f"127.0.1.{origin}", 0))


async def send(link, path, headers=None, body=None):
    """Sends a request, and returns the status and the headers of its answer."""
    reader, writer = link
    headers = {"host": "basin", **(headers or {}), **({"content-length": len(body)} if body else {})}
    head = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
    writer.write(f"{'POST' if body else 'GET'} {path} HTTP/1.1\r\n{head}\r\n".encode() + (body or b""))
    first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
    pairs = (line.split(":", 1) for line in lines)
    return int(first.split()[1]), {name.lower(): value.strip() for name, value in pairs}


async def chunks(reader, headers):
    if "content-length" in headers:
        yield await reader.readexactly(int(headers["content-length"]))
        return
    while size := int(await reader.readuntil(b"\r\n"), 16):
        yield (await reader.readexactly(size + 2))[:-2]
    await reader.readexactly(2)


async def arrivals(reader):
    """A chunked body, with all the chunks that have come joined into one."""
    buffer, size = b"", None
    while size != 0 and (data := await reader.read(1 << 18)):
        buffer, parts, start = buffer + data, [], 0
        while (end := buffer.find(b"\r\n", start)) >= 0 and (size := int(buffer[start:end], 16)):
            if end + size + 4 > len(buffer):
                break
            parts.append(buffer[end + 2:end + 2 + size])
            start = end + size + 4
        buffer = buffer[start:]
        yield b"".join(parts)


def rfc_3339(ms, hours):
    zone = timezone(timedelta(hours=hours))
    return quote(datetime.fromtimestamp(ms / 1000, zone).isoformat(timespec="milliseconds"), safe=":")


class Clients:
    def __init__(self, rig):
        self.rig, self.record, self.random = rig, rig.record, rig.random_for("clients")
        self.idle = collections.defaultdict(list)
        self.asking = collections.Counter()
        self.numbers = itertools.count()
        self.reaches = {}  # As the first honest server described them.
        self.seen, self.dam_losses = set(), 0
        self.lacked = set()  # Each server, reach and ended epoch of which that server has said `unknown`.
        self.on_reading = set()  # Each is called with the first genuine copy of each reading.

    async def get(self, node, path, body=None, **notes):
        """Returns the status, the body and the headers. The status is None if there was no answer."""
        sent = now()
        self.asking[node.name] += 1
        try:
            status, headers, text = await asyncio.wait_for(self.exchange(node, path, body), TIMEOUT_S)
        except BROKEN as error:
            self.record.add("silence", sent=sent, node=node.name, path=path, error=type(error).__name__)
            return None, None, {}
        finally:
            self.asking[node.name] -= 1
        answer, cache = parse(text), headers.get("cache-control")
        self.record.add("answer", sent=sent, node=node.name, path=path, status=status, cache=cache,
                        body=answer, **notes)
        if path == "/v1/reaches" and status == 200 and not node.liar:
            for reach in answer:
                self.reaches.setdefault(reach["reach"], reach)
        for outcome in outcomes_in(answer)[-3:]:
            self.notice(node, outcome)
        return status, answer, headers

    async def exchange(self, node, path, body):
        idle = self.idle[node.name]
        while True:
            is_new = not idle
            link = await connect(node.port, self.random.randint(1, 4)) if is_new else idle.pop()
            try:
                status, headers = await send(link, path, body=body)
                text = b"".join([chunk async for chunk in chunks(link[0], headers)])
            except BaseException as error:
                link[1].close()
                if is_new or not isinstance(error, BROKEN):
                    raise
                continue
            if len(idle) < 4:
                idle.append(link)
            else:
                link[1].close()
            return status, headers, text

    def forget_connections(self, node):
        for _, writer in self.idle.pop(node.name, []):
            writer.close()

    def notice(self, node, outcome):
        """Whoever gets a new reading asks every honest station for it at once."""
        reach, epoch = outcome.get("reach"), outcome["epoch"]
        if outcome["status"] == "unknown" and reach in self.reaches and epoch < self.rig.epoch(reach):
            self.lacked.add((node.name, reach, epoch))
        if (reach, epoch) in self.seen or reach not in self.reaches:
            return
        if is_genuine(self.reaches[reach]["public_key"], outcome):
            self.seen.add((reach, epoch))
            for callback in self.on_reading:
                callback(outcome)
            self.rig.spawn(self.ask_stations(reach, epoch))
            if (reach, epoch - 1) not in self.seen:  # A stream that has said `unknown` does not bring the reading.
                last = max((it for of, it in self.seen if of == reach and it < epoch), default=epoch)
                first = min(epoch - 30, last + 1)
                for witness in (it for it in self.rig.witnesses() if "dead" not in it.faults):
                    self.rig.spawn(self.get(witness, f"/v1/reaches/{reach}/epochs?from={first}&to={min(epoch - 1, first + 999)}"))

    async def ask_stations(self, reach, epoch):
        stations = [it for it in self.rig.stations(reach, left=True) if "dead" not in it.faults]
        await asyncio.gather(*(self.get(it, f"/v1/reaches/{reach}/epochs/{epoch}") for it in stations))

    async def stream(self, node, path, after, for_s=None):
        """Reads one stream until it ends, and returns the last id that it carried."""
        number, sent, link, last = next(self.numbers), now(), None, after
        try:
            async with asyncio.timeout(for_s):
                link = await asyncio.wait_for(connect(node.port, 5), TIMEOUT_S)
                overdue = asyncio.get_running_loop().call_later(TIMEOUT_S, lambda: self.record.add(
                    "silence", sent=sent, node=node.name, path=path, error="no headers"))
                try:
                    status, _ = await send(link, path, {} if after is None else {"last-event-id": after})
                finally:
                    overdue.cancel()
                self.record.add("open", stream=number, sent=sent, node=node.name, path=path, after=after,
                                status=status)
                text = b""
                if status != 200:
                    return last
                async for chunk in arrivals(link[0]):
                    whole, _, text = (text + chunk).rpartition(b"\n\n")
                    events = [it for it in whole.decode(errors="replace").split("\n\n") if "id: " in it]
                    if events:
                        self.record.add("events", stream=number, events=events)
                    # To parse a long replay takes longer than to send it, so most of it is left to the judge.
                    for epoch, data in events_in([it for it in events[:-40] if '"signed"' in it] + events[-40:]):
                        last = epoch
                        for outcome in outcomes_in(data):
                            self.notice(node, outcome)
                    # Reading what is buffered never waits, so a long replay would make other streams' events look late.
                    await asyncio.sleep(0)
        except BROKEN:
            pass
        finally:
            if link:
                link[1].close()
                self.record.add("close", stream=number)
        return last

    async def follow(self, node, path):
        """Keeps a stream open, and resumes it as a browser's EventSource does."""
        last = None
        while not node.is_gone:
            last = await self.stream(node, path, None if path == "/v1/stream" else last)
            await asyncio.sleep(0.05)

    def watch(self, node):
        for reach in node.reaches:
            self.rig.spawn(self.follow(node, f"/v1/reaches/{reach}/stream"))
        if node.role == "relay":
            self.rig.spawn(self.follow(node, "/v1/stream"))

    def pick(self):
        """Relays get most of the traffic, then witnesses, and a few stations more than the rest."""
        nodes = [it for it in self.rig.nodes.values() if "dead" not in it.faults and self.asking[it.name] < 6]
        weights = [{"relay": 3, "witness": 1}.get(it.role, 0.15 + 2 / (1 + place))
                   for place, it in enumerate(nodes)]
        if nodes:
            node = self.random.choices(nodes, weights)[0]
            return node, self.random.choices(node.reaches, [4 ** -n for n in range(len(node.reaches))])[0]
        return None, None

    async def hop(self):
        """Short streams on any server: fresh, or resumed from some epochs back."""
        while True:
            node, reach = self.pick()
            if node:
                back = self.random.choice([None, None, 1, 2, 5, 40])
                after = back and self.rig.epoch(reach) - back
                await self.stream(node, f"/v1/reaches/{reach}/stream", after, self.rig.period_s * 3)
            await asyncio.sleep(0.1)

    def question(self, reach):
        random, epoch, base = self.random, self.rig.epoch(reach), f"/v1/reaches/{reach}"
        first = self.reaches.get(reach, {}).get("first_epoch", epoch)
        old = random.randint(min(first - 2, epoch), epoch)
        return random.choices([
            f"{base}/latest", f"{base}/epochs/{epoch - random.randint(-1, 4)}", f"{base}/epochs/{old}",
            f"{base}/epochs?from={old}&to={old + random.randint(0, 20)}", f"{base}/roster", "/v1/reaches",
            f"{base}/key.pem", "/healthz", f"{base}/pages/latest", random.choice(BAD_PATHS).format(reach),
        ], [30, 30, 12, 6, 6, 4, 2, 5, 1, 1])[0]

    async def poll(self, per_s):
        """Requests at random times. For a fifth of the time they come four times as fast."""
        while True:
            rate = per_s * (4 if self.random.random() < 0.2 else 0.6)
            for _ in range(int(rate)):
                await asyncio.sleep(self.random.expovariate(rate))
                node, reach = self.pick()
                if node:
                    path = self.question(reach)
                    is_bad = path in [it.format(reach) for it in BAD_PATHS]
                    self.rig.spawn(self.get(node, path, **({"is_bad": True} if is_bad else {})))

    def dated_question(self, reach):
        """Its ends are on a tick, a millisecond beside one, or between two."""
        random, period_ms = self.random, self.rig.period_ms
        first = self.rig.epoch(reach) - random.choice([1, 3, 10, 40, 150])
        ends = sorted(epoch * period_ms + self.rig.phases[reach] + random.choice([-1, 0, 0, 1, period_ms // 2])
                      for epoch in (first, first + random.randint(0, 30)))
        since, until = (rfc_3339(it, random.choice([0, 0, 5.5, -8])) for it in ends)
        return f"history.csv?from={since}&to={until}" + random.choice(["", "", "", "&step=1", "&step=7", "&step=20", "&step=7&unknown=yes"])

    async def inquire(self):
        """Asks the relays for the reports behind readings, and for history by date."""
        while True:
            await asyncio.sleep(self.random.expovariate(8 / self.rig.period_s))
            relay, reach = self.random.choice(self.rig.relays()), self.random.choice(self.rig.reaches)
            epoch = self.rig.epoch(reach) - self.random.choice([0, 1, 1, 2, self.random.randint(3, 60)])
            path = self.dated_question(reach) if self.random.random() < 0.3 else f"epochs/{epoch}/reports"
            if "dead" not in relay.faults and self.asking[relay.name] < 6 and reach in self.reaches:
                self.rig.spawn(self.get(relay, f"/v1/reaches/{reach}/{path}"))

    async def study(self):
        """A hydrologist, who asks the relays for each step's crest, and for all the latest levels."""
        random = self.rig.random_for("hydrologist")
        while True:
            await asyncio.sleep(random.expovariate(2 / self.rig.period_s))
            relay, reach = random.choice(self.rig.relays()), random.choice(self.rig.reaches)
            since, until = (rfc_3339(now() - self.rig.period_ms * random.uniform(*it), 0) for it in ((10, 120), (-1, 10)))
            pick = random.choice(["first", "max", "max", "max&unknown=yes"])
            path = f"/v1/reaches/{reach}/history.csv?from={since}&to={until}&step={random.choice([7, 20, 60])}&pick={pick}"
            if "dead" not in relay.faults and self.asking[relay.name] < 6 and reach in self.reaches:
                self.rig.spawn(self.get(relay, random.choice([path, "/v1/latest"])))

    async def watch_fleet(self):
        while True:
            await asyncio.sleep(self.random.uniform(1, 2) * self.rig.period_s)
            sent = now()
            status, output, errors = await self.rig.basin("fleet", self.rig.dir, "--json", "--check")
            shown = parse(output or "[]")
            self.record.add("fleet", sent=sent, status=status, reaches=shown, errors=errors[-300:])
            await self.rig.vouch_where_asked(shown)

    async def greet(self, node):
        """Asks a node that is starting, from the moment that its port opens."""
        for wait_s in [0.01] * 10 + [0.05] * 8 + [0.25] * 8:
            await asyncio.sleep(wait_s)
            if node.faults & {"dead", "paused"}:
                return
            reach = node.reaches[0]
            saved = max((epoch for it, epoch in self.seen if it == reach), default=0)
            paths = [f"/v1/reaches/{reach}/{it}" for it in ("latest", "roster", f"epochs/{saved}")]
            for path in [*paths, "/healthz"]:
                self.rig.spawn(self.get(node, path))

    async def keep_up(self):
        """Learns each key at once, and misses no roster."""
        while True:
            carriers = self.rig.witnesses()
            node = self.random.choice([it for it in carriers if not it.faults] or carriers)
            for path in ["/v1/reaches", *(f"/v1/reaches/{reach}/roster" for reach in node.reaches)]:
                self.rig.spawn(self.get(node, path))
            await asyncio.sleep(self.rig.period_s / 5)

    async def count_attacks(self):
        while True:
            await asyncio.sleep(10)
            for node in self.rig.liars():
                if node.liar != "trace" and not node.faults:
                    self.rig.spawn(self.get(node, "/metrics"))

    async def control(self, port):
        """A spillway controller, which reads the dam's registers."""
        while True:
            await asyncio.sleep(0.2)
            try:
                reader, writer = await asyncio.open_connection("127.0.0.1", port)
                while True:
                    for place, reach in enumerate(self.rig.reaches):
                        sent = now()
                        writer.write(struct.pack(">HHHBBHH", 1, 0, 6, 1, 4, 16 * place, 14))
                        values = struct.unpack(">9xHHiIQ4H", await reader.readexactly(37))
                        names = "quality heartbeat level_mm age_ms epoch alarm skipped forgeries number"
                        read = dict(zip(names.split(), values), t=now())
                        writer.write(struct.pack(">HHHBBHH", 1, 0, 6, 1, 4, 32768 + 16 * place, 10))
                        low, high, epoch = struct.unpack(">9xii4xQ", await reader.readexactly(29))
                        self.record.add("dam", sent=sent, reach=reach, **read, low_mm=low, high_mm=high, bracket_epoch=epoch)
                    await asyncio.sleep(0.2)
            except BROKEN:
                self.dam_losses += 1

    async def time_self(self):
        """Notes when the recorder itself was held up. That excuses nothing, but is shown."""
        while True:
            before = now()
            await asyncio.sleep(0.02)
            if now() - before > 70:
                self.record.add("stall", ms=round(now() - before - 20))

    def start(self, per_s):
        for node in self.rig.nodes.values():
            self.watch(node)
        for task in (self.poll(per_s), self.hop(), self.hop(), self.hop(), self.keep_up(), self.count_attacks(),
                     self.inquire(), self.study(), self.time_self()):
            self.rig.spawn(task)
