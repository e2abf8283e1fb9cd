"""Fifteen minutes of faults that meet swaps and repairs, on links with round trips of 50 ms.

The timetable counts from a whole minute, so basins that are started together suffer together.
"""

import math
import time
from concurrent.futures import Future, ThreadPoolExecutor, wait

from ..client.http import get
from ..cluster import RELAY, STATION, WITNESS
from ..history import now_ms, sleep_until
from ..reading import parse_json
from ..rig import disks
from ..rig.basin import RigError
from ..rig.links import Link
from .splits import cut_off, note_views, note_waits
from .stage import Stage

USUAL, SLOW, AWFUL = Link(50, 50), Link(500, 1200), Link(1600, 3000, loss=0.03)
MINUTE_MS = 60_000
FOUNDING_MS = 45_000
REBOOT_S = 6.6
PARTITION_S = 29
SPARE_MACHINES = 2
PROBE_S = 0.25


class Ordeal:
    def __init__(self, stage: Stage, pool: ThreadPoolExecutor, hits_leading_witness: bool):
        self._stage, self._faults, self._pool = stage, stage.faults, pool
        self._hits_leading_witness = hits_leading_witness
        self._founders = stage.honest()
        self._stations = stage.basin.plan.station_names(stage.reach.reach)
        self._witnesses = [each.name for each in stage.basin.cluster.with_role(WITNESS)]
        self._leavers = self._founders[:3] + stage.witnesses()[:2]
        self._seats: dict[str, str] = {}
        """The founder that each newcomer replaces."""
        self._departed: list[str] = []
        self._swap: Future = pool.submit(int)
        self._repairs: list[Future] = []
        ready_ms = max(now_ms(), stage.basin.cluster.trace_start_ms + FOUNDING_MS)
        self._began_ms = math.ceil(ready_ms / MINUTE_MS) * MINUTE_MS
        print(f"the timetable begins at {self._began_ms}")

    def kills(self) -> None:
        """One station, twice. Then everybody, while the liars can hoard, and they stay away."""
        stage, faults = self._stage, self._faults
        for at_s in (10, 25):
            self._at(at_s)
            self._reboot([self._stations[0], *self._witness_to_hit()])
        self._at(40)
        faults.kill(self._founders[-1:])
        self._at(56)
        faults.kill(stage.running())
        time.sleep(REBOOT_S)
        faults.start(sorted(faults.down - set(stage.liars())))
        time.sleep(30)
        faults.start(stage.liars())
        self._at(110)
        with self._cut(self._witnesses[:2]):
            time.sleep(PARTITION_S)

    def five_swaps(self) -> None:
        """Each meets a kill of everything, or a partition, within 6 s of its order."""
        first, third, fifth, second, fourth = self._leavers
        self._order(first, at_s=160, then_wait_s=2)
        self._reboot(self._stage.running())
        self._order(second, at_s=227, then_wait_s=3)
        with self._halved():
            time.sleep(PARTITION_S)
        self._order(third, at_s=321, then_wait_s=6)
        self._reboot(self._stage.running())
        self._order(fourth, at_s=388, then_wait_s=4)
        self._reboot(self._stage.running())
        self._order(fifth, at_s=454, then_wait_s=5)
        honest = self._founders + [w for w in self._witnesses if not self._stage.process(w).liar]
        # Neither side has a quorum of witnesses, unless there are four and a liar makes it up.
        if self._stage.lying_witnesses() and len(self._witnesses) == 4:
            self._outnumber(*self._sides(honest[::2], honest[1::2]))
        else:
            with self._cut(honest[::2], honest[1::2]):
                time.sleep(PARTITION_S)

    def two_swaps_without_shares(self) -> None:
        """Two honest stations go down 55 s into the fifth swap, and sleep through the sixth."""
        sleepers = self._founders[-2:]
        self._at(509)
        if not self._swap.done():
            with self._faults.killed(sleepers):
                wait([self._swap], timeout=23)
        self._swap.result()
        with self._faults.killed(sleepers):
            self._order(self._founders[5], at_s=self._now_s() + 5)
            wait([self._swap], timeout=20)
        self._order(self._founders[6], at_s=0)
        with self._faults.slowed(self._peers(), SLOW):
            time.sleep(13)

    def lost_disks(self) -> None:
        """The second repair meets a kill of everything, a partition, and then awful links."""
        stage = self._stage
        self._at(680)
        front = self._stations[: stage.quorum.max_faulty]
        heirs = {founder: newcomer for newcomer, founder in self._seats.items()}
        self._empty([heirs.get(name, name) for name in front] + self._witness_to_hit())
        time.sleep(63)
        self._empty(self._founders[-3:-2] + self._witnesses[-1:] + stage.relays())
        time.sleep(33)
        self._reboot(stage.running())
        time.sleep(8)
        with self._halved():
            time.sleep(PARTITION_S)
            self._faults.links.set(AWFUL)
        with self._faults.slowed(self._peers(), AWFUL):
            time.sleep(18)

    def calm(self) -> None:
        stage, healed_ms = self._stage, now_ms()
        for after_ms in (stage.limits.settle_ms, stage.limits.ceremony_ms):
            sleep_until(healed_ms + after_ms)
            stage.sweep()
        for work in (self._swap, *self._repairs):
            work.result()
        self._switch_off(self._departed)

    def _now_s(self) -> float:
        return (now_ms() - self._began_ms) / 1000

    def _at(self, seconds: float) -> None:
        sleep_until(self._began_ms + seconds * 1000)

    def _witness_to_hit(self) -> list[str]:
        """Never an honest one beside a liar: with two out, the judge would excuse the epochs."""
        if not self._hits_leading_witness:
            return []
        return self._stage.lying_witnesses() or self._stage.leading_witness()

    def _reboot(self, names: list[str]) -> None:
        with self._faults.killed(names):
            time.sleep(REBOOT_S)

    def _peers(self) -> list[str]:
        return [name for name in self._stage.running() if self._stage.process(name).role != RELAY]

    def _cut(self, near: list[str], far: list[str] | None = None):
        far = far or [name for name in self._stations + self._witnesses if name not in near]
        return self._faults.cut(*self._sides(near, far))

    def _sides(self, *founders: list[str]) -> list[list[str]]:
        """A newcomer is on the side of the founder that it replaces."""
        peers = self._peers()
        return [[n for n in peers if self._seats.get(n, n) in side] for side in founders]

    def _outnumber(self, near: list[str], far: list[str]) -> None:
        stage = self._stage
        # The cut may take hold before the reports of the open epoch.
        note_waits(stage, last_heard=stage.reach.epoch_at(now_ms()) - 1)
        with cut_off(stage, far, near):
            first = stage.reach.epoch_at(now_ms()) + 1
            time.sleep(PARTITION_S)
            note_views(stage, near, range(first, stage.reach.epoch_at(now_ms()) + 1))

    def _halved(self):
        return self._cut(self._stations[::2] + self._witnesses[::2])

    def _order(self, outgoing: str, at_s: float, then_wait_s: float = 0) -> None:
        """Waits for the last swap. One that has left runs on until its machine is needed."""
        stage = self._stage
        self._swap.result()
        self._at(at_s)
        self._switch_off([*self._seats.values()][: -(SPARE_MACHINES - 1)])
        cluster, role = stage.basin.cluster, stage.process(outgoing).role
        number = len(cluster.with_role(role)) + 1
        incoming = f"w{number}" if role == WITNESS else f"{stage.reach.reach}-s{number:02}"
        self._seats[incoming] = outgoing
        log = stage.basin.log("swap")
        log.write_text("")
        self._swap = self._pool.submit(self._carry_out, outgoing, incoming)
        while "ordered to" not in log.read_text() and not self._swap.done():
            time.sleep(PROBE_S / 10)
        stage.basin.reread_cluster()
        if role != WITNESS:
            stage.add_clients([stage.process(incoming)])
        time.sleep(then_wait_s)

    def _carry_out(self, outgoing: str, incoming: str) -> None:
        began_s = self._now_s()
        # Liars may have confirmed nothing since the first witness left.
        liars = [each.name for each in self._stage.basin.cluster.with_role(STATION) if each.liar]
        is_second_witness = outgoing == self._leavers[-1]
        without = [f"--without={','.join(liars)}"] if liars and is_second_witness else []
        try:
            self._faults.swap(outgoing, incoming, "--despite-old-shares", *without)
            self._departed.append(outgoing)
        except RigError:
            self._stage.lapses.append(f"{outgoing} was never swapped for {incoming}")
            self._departed.append(incoming)
        print(f"{began_s:.0f} s: {outgoing} for {incoming} took {self._now_s() - began_s:.1f} s")
        print(self._stage.basin.log("swap").read_text())

    def _switch_off(self, names: list[str]) -> None:
        gone = [name for name in names if name in self._departed and name not in self._faults.down]
        self._faults.dismiss(gone)

    def _empty(self, names: list[str]) -> None:
        with self._faults.killed(names):
            for name in names:
                self._faults.damage(name, disks.empty)
            time.sleep(REBOOT_S)
        if losers := [name for name in names if name in self._stage.honest()]:
            self._repairs.append(self._pool.submit(self._time_repair, losers))

    def _time_repair(self, losers: list[str]) -> None:
        began_s, limit_s = self._now_s(), self._stage.limits.ceremony_ms / 1000
        lacking = losers
        while lacking and self._now_s() < began_s + 3 * limit_s:
            time.sleep(PROBE_S)
            lacking = [name for name in lacking if not self._holds_share(name)]
        took_s = self._now_s() - began_s
        result = f"{'not done after' if lacking else 'took'} {took_s:.1f} s"
        print(f"{began_s:.0f} s: new shares for {losers}: {result}")
        if took_s > limit_s:
            self._stage.lapses.append(f"new shares for {losers}: {result}")

    def _holds_share(self, name: str) -> bool:
        answer = get(self._stage.process(name), f"/v1/reaches/{self._stage.reach.reach}/status")
        documents = parse_json(answer.body, dict)["documents"] if answer.status == 200 else {}
        return documents.get("keys", {}).get("holds_share", False)


def ordeal(stage: Stage, hits_leading_witness: bool) -> None:
    with ThreadPoolExecutor(3) as pool:
        trial = Ordeal(stage, pool, hits_leading_witness)
        trial.kills()
        trial.five_swaps()
        trial.two_swaps_without_shares()
        trial.lost_disks()
        trial.calm()
