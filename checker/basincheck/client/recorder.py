"""Client load: subscribers and pollers, each on a thread, all writing to one history."""

import random
import threading
import uuid

from ..cluster import RELAY, Process
from ..history import Closed, Event, HistoryWriter, Opened, Stall, now_ms
from ..reading import Reach
from .http import Subscription, get
from .survey import MAX_RANGE_EPOCHS, served_by

RECONNECT_S = 0.25
MAX_POLLERS = 64
HEARTBEAT_MS = 20
NOTABLE_STALL_MS = 50

BAD_REQUESTS = (
    "/v1/reaches/no-such-reach/latest",
    "/v1/reaches/{reach}/epochs/soon",
    "/v1/reaches/{reach}/epochs/-1",
    "/v1/reaches/{reach}/epochs?from=one&to=2",
)


class Recorder:
    def __init__(self, history: HistoryWriter, seed: int = 0):
        self._history = history
        self._random = random.Random(seed)
        self._stopping = threading.Event()
        self._threads: list[threading.Thread] = []
        self._subscriptions: set[Subscription] = set()

    def __enter__(self) -> "Recorder":
        self._spawn(self._note_stalls)
        return self

    def __exit__(self, *_) -> None:
        self._stopping.set()
        for thread in self._threads:
            while thread.is_alive():
                for subscription in self._subscriptions.copy():
                    subscription.interrupt()
                thread.join(RECONNECT_S)

    def follow(self, server: Process, reach: str | None = None) -> None:
        """Subscribes to one reach, or to all that the server has, and comes back when cut off."""
        if server.role == RELAY and reach is None:
            self._spawn(self._follow, server, "/v1/stream", False)
        else:
            self._spawn(self._follow, server, f"/v1/reaches/{reach or server.reach}/stream", True)

    def poll(self, servers: list[Process], reaches: dict[str, Reach], per_second: float) -> None:
        """Asks random questions. Pollers share out the servers, so a hung one holds up few."""
        pollers = min(len(servers), MAX_POLLERS)
        for index in range(pollers):
            draw = random.Random(self._random.random())
            self._spawn(self._poll, servers[index::pollers], reaches, per_second / pollers, draw)

    def _spawn(self, work, *arguments) -> None:
        thread = threading.Thread(target=work, args=arguments, daemon=True)
        self._threads.append(thread)
        thread.start()

    def _follow(self, server: Process, path: str, resumes: bool) -> None:
        last_event_id = None
        while not self._stopping.is_set():
            subscription = Subscription(server, path, last_event_id)
            self._subscriptions.add(subscription)
            reached = self._listen(subscription, last_event_id)
            last_event_id = reached if resumes else None
            self._subscriptions.discard(subscription)
            subscription.close()
            self._stopping.wait(RECONNECT_S)

    def _listen(self, subscription: Subscription, last_event_id: int | None) -> int | None:
        """Records one connection, and returns the id after which the next should resume."""
        answer = subscription.open()
        if answer.status != 200:
            if not self._stopping.is_set():
                self._history.append(answer)
            return last_event_id
        stream = uuid.uuid4().hex[:12]
        times_ms = answer.sent_ms, answer.received_ms
        self._history.append(Opened(stream, answer.server, answer.path, last_event_id, *times_ms))
        for event_id, data, received_ms in subscription.events():
            self._history.append(Event(stream, event_id, data, received_ms))
            if event_id and event_id.isdecimal():
                last_event_id = int(event_id)
        self._history.append(Closed(stream, now_ms(), not self._stopping.is_set()))
        return last_event_id

    def _poll(self, servers, reaches, per_second: float, draw: random.Random) -> None:
        while not self._stopping.wait(draw.expovariate(per_second)):
            server = draw.choice(servers)
            reach = draw.choice(served_by(server, reaches))
            self._history.append(get(server, _random_question(reach, draw), reach))

    def _note_stalls(self) -> None:
        before_ms = now_ms()
        while not self._stopping.wait(HEARTBEAT_MS / 1000):
            late_ms = now_ms() - before_ms - HEARTBEAT_MS
            if late_ms > NOTABLE_STALL_MS:
                self._history.append(Stall(before_ms, round(late_ms)))
            before_ms = now_ms()


def _random_question(reach: Reach, draw: random.Random) -> str:
    """Mostly about the last few epochs, where outcomes are still spreading."""
    root = f"/v1/reaches/{reach.reach}"
    current = reach.epoch_at(now_ms())
    oldest = max(reach.first_epoch - 2, current - MAX_RANGE_EPOCHS)
    old = draw.randint(min(oldest, current), current)
    weights = {
        f"{root}/epochs/{current + draw.randint(-2, 1)}": 8,
        f"{root}/epochs/{old}": 3,
        f"{root}/epochs?from={old}&to={old + draw.randint(0, 20)}": 3,
        f"{root}/latest": 4,
        f"{root}/roster": 1,
        f"{root}/key.pem": 1,
        "/v1/reaches": 1,
        "/healthz": 1,
        draw.choice(BAD_REQUESTS).format(reach=reach.reach): 1,
    }
    return draw.choices(list(weights), list(weights.values()))[0]
