"""What a script has to hand: a signing basin under client load, its faults, and its clock."""

import math
import random
import time
from dataclasses import dataclass

from ..client.http import get
from ..client.recorder import Recorder
from ..client.survey import sweep
from ..cluster import RELAY, WITNESS, Process, Quorum
from ..history import Answer, Calibration, HistoryWriter, now_ms, sleep_until
from ..judge.evidence import GRACE_MS
from ..judge.outages import Limits
from ..reading import SIGNED, UNKNOWN, Outcome, Reach, parse_json
from ..rig.basin import Basin, first_coordinator
from ..rig.faults import Faults
from .outnumbered import View, Wait

POLLS_PER_SECOND = 80
MAX_STREAMS = 200
CLOSING_EPOCHS = 2
PROBE_S = 0.002


class Failed(AssertionError):
    """The basin did not do what a script expected of it."""


@dataclass(frozen=True)
class Expectation:
    reach: Reach
    epochs: range
    status: str
    within_ms: float = math.inf
    """So soon after its tick a client must have had each reading."""


class Stage:
    """Whatever concerns one reach concerns the first."""

    def __init__(
        self,
        basin: Basin,
        faults: Faults,
        history: HistoryWriter,
        recorder: Recorder,
        reaches: dict[str, Reach],
        draw: random.Random,
    ):
        self.basin = basin
        self.faults = faults
        self.reaches = reaches
        self.reach = reaches[min(reaches)]
        self.draw = draw
        self.quorum = Quorum(basin.plan.stations)
        self.limits = Limits(basin.plan.period_ms)
        self.expectations: list[Expectation] = []
        self.lapses: list[str] = []
        """Failures after which the script went on."""
        self.views: dict[int, list[View]] = {}
        """For each epoch of a partition that may leave more lies than honest reports."""
        self.waits: dict[int, Wait] = {}
        self._swept_ms = 0.0
        self._history = history
        self._recorder = recorder

    def process(self, name: str) -> Process:
        return self.basin.cluster.processes[name]

    def honest(self, reach: str | None = None) -> list[str]:
        """Those alive, by number, so newcomers come last."""
        stations = self.basin.cluster.stations(reach or self.reach.reach)
        names = (s.name for s in stations if not s.liar and s.name not in self.faults.down)
        return sorted(names)

    def liars(self, reach: str | None = None) -> list[str]:
        return [s.name for s in self.basin.cluster.stations(reach or self.reach.reach) if s.liar]

    def witnesses(self) -> list[str]:
        return [each.name for each in self.basin.cluster.with_role(WITNESS) if not each.liar]

    def lying_witnesses(self) -> list[str]:
        return [each.name for each in self.basin.cluster.with_role(WITNESS) if each.liar]

    def leading_witness(self) -> list[str]:
        """The founder that coordinates the open epoch."""
        seated, epoch = self.basin.plan.witness_names(), self.reach.epoch_at(now_ms() + 1)
        return [first_coordinator(seated, self.faults.down, self.reach.reach, epoch)]

    def relays(self) -> list[str]:
        return [each.name for each in self.basin.cluster.with_role(RELAY) if not each.liar]

    def running(self) -> list[str]:
        return [name for name in self.basin.cluster.processes if name not in self.faults.down]

    def add_clients(self, servers: list[Process]) -> None:
        """Polls them all, and follows the relays and as many stations as one recorder can."""
        relays = [server for server in servers if server.role == RELAY]
        stations = [server for server in servers if server.role != RELAY]
        for server in relays + self.draw.sample(stations, min(len(stations), MAX_STREAMS)):
            self._recorder.follow(server)
        for relay in relays:
            self._recorder.follow(relay, self.reach.reach)
        rate = min(POLLS_PER_SECOND, 4 * len(servers))
        self._recorder.poll(stations, self.reaches, rate)
        self._recorder.poll(relays, self.reaches, rate / 4)

    def await_first_epoch(self) -> None:
        """A key is known two ticks or more before its first epoch. Scripts begin just before it."""
        sleep_until(max(reach.tick_ms(reach.first_epoch - 1) for reach in self.reaches.values()))

    def hold(self, epochs: int, expect: str | None = None) -> range:
        """Lets so many whole epochs pass. `expect` is what the first reach's must come to."""
        first = self.reach.epoch_at(now_ms()) + 1
        held = range(first, first + epochs)
        if expect:
            self.expectations.append(Expectation(self.reach, held, expect))
        sleep_until(self.reach.tick_ms(held.stop))
        return held

    def until(self, after_tick_ms: float) -> None:
        """Waits for the next time that the epoch is so far along."""
        epoch = self.reach.epoch_at(now_ms() - after_tick_ms) + 1
        sleep_until(self.reach.tick_ms(epoch) + after_tick_ms)

    def between_epochs(self) -> None:
        self.until(0.9 * self.reach.period_ms)

    def recover(self) -> None:
        """Waits until those just restored no longer count as out, and asks for all they hold."""
        sleep_until(self.faults.last_ms + self.limits.recovery_ms)
        self.sweep()

    def outwait_repairs(self) -> None:
        """Replacing a lost share may take much longer if others were away meanwhile."""
        sleep_until(self.faults.last_ms + self.limits.ceremony_ms)

    def expect_all_signed(self) -> None:
        """Every epoch of every reach, from its first until now."""
        for reach in self.reaches.values():
            epochs = range(reach.first_epoch, reach.epoch_at(now_ms()))
            self.expectations.append(Expectation(reach, epochs, SIGNED))

    def ask(self, server: str, path: str, reach: str | None = None) -> Answer:
        asked = self.reaches[reach or self.reach.reach]
        answer = get(self.process(server), f"/v1/reaches/{asked.reach}/{path}", asked)
        self._history.append(answer)
        return answer

    def note(self, calibration: Calibration) -> None:
        self._history.append(calibration)

    def final_outcome(self, server: str, epoch: int) -> Outcome | None:
        answer = self.ask(server, f"epochs/{epoch}")
        return Outcome.parse(parse_json(answer.body, dict)) if answer.status == 200 else None

    def status(self, server: str, epoch: int) -> str | None:
        outcome = self.final_outcome(server, epoch)
        return outcome and outcome.status

    def level_mm(self, server: str, epoch: int) -> int | None:
        outcome = self.final_outcome(server, epoch)
        return outcome and outcome.level_mm

    def time_signing_ms(self) -> float:
        """How long the next epoch takes, so that faults can be aimed at the work itself."""
        self.until(0)
        servers = self.relays() if self.basin.cluster.are_stations_hidden else self.honest()
        epoch, server = self.reach.epoch_at(now_ms() + 1), servers[-1]
        while self.status(server, epoch) != SIGNED and now_ms() < self.reach.deadline_ms(epoch):
            time.sleep(PROBE_S)
        return now_ms() - self.reach.tick_ms(epoch)

    def sweep(self, since_ms: float = 0, until_ms: float | None = None) -> list[Answer]:
        """A lying witness is asked too, for it may hold a reading that it hid from the rest."""
        servers = self.basin.cluster.servers() + list(map(self.process, self.lying_witnesses()))
        servers = [server for server in servers if server.name not in self.faults.down]
        self._swept_ms = until_ms or now_ms() - GRACE_MS
        answers = sweep(servers, self.reaches, since_ms, self._swept_ms)
        for answer in answers:
            self._history.append(answer)
        return answers

    def sweep_the_rest(self, end: int) -> None:
        """Asks for the epochs before `end` that have passed since the last sweep began."""
        if self._swept_ms < self.reach.tick_ms(end):
            self.sweep(self._swept_ms, self.reach.tick_ms(end))

    def finish(self) -> None:
        """Every script ends healed: the basin must sign again, and leave nothing unknown."""
        sleep_until(self.faults.last_ms + self.limits.recovery_ms)
        self.hold(CLOSING_EPOCHS, expect=SIGNED)
        time.sleep(GRACE_MS / 1000)
        while True:
            is_due = now_ms() > self.faults.last_ms + self.limits.settle_ms
            lacking = [answer for answer in self.sweep() if self._lacks_outcomes(answer)]
            if not lacking:
                return
            if is_due:
                raise Failed(f"{len(lacking)} answers still lack outcomes, such as {lacking[0]}")
            time.sleep(self.reach.period_ms / 1000)

    def _lacks_outcomes(self, answer: Answer) -> bool:
        if self.process(answer.server).liar or "?" not in answer.path:
            return False
        if answer.status != 200:
            return True
        return any(Outcome.parse(each).status == UNKNOWN for each in parse_json(answer.body, list))


def require(holds: object, failure: str) -> None:
    if not holds:
        raise Failed(failure)
