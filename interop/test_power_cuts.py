"""Real processes lose their power, and with it every write that they had not synced.

After each cut the disks must hold all that clients' readings imply. For a longer trial, set
BASIN_POWER_ROUNDS, and BASIN_POWER_STATIONS for a larger reach.
"""

import contextlib
import http.client
import json
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.basin import small_basin
from support.power import powered
from support.saved import Saved
from support.syncs import Syncs
from support.system import get, get_json, wait_for

ROUNDS = int(os.environ.get("BASIN_POWER_ROUNDS", 1))
STATIONS = int(os.environ.get("BASIN_POWER_STATIONS", 5))
SEED = int(os.environ.get("BASIN_POWER_SEED", random.randrange(10**6)))
PERIOD_MS = 1500
# So that a cut often falls between a write and its sync.
SYNC_MS = 15


class Trial:
    """A basin on cards, with a client on every node's stream."""

    def __init__(self, basin, power, syncs):
        self.basin, self.power, self.syncs = basin, power, syncs
        self.stations, self.witnesses = basin.plan.station_names("r01"), basin.plan.witness_names()
        self.all = [*self.stations, *self.witnesses, "relay1"]
        print(f"BASIN_POWER_SEED={SEED}")
        self.draw = random.Random(SEED)
        self.served = []
        self.is_over = False
        self.newcomers = []
        for name in self.all:
            threading.Thread(target=self._listen, args=[name], daemon=True).start()

    def _listen(self, name):
        while not self.is_over:
            with contextlib.suppress(OSError, ValueError, http.client.HTTPException):
                client = http.client.HTTPConnection(self.basin.cluster.processes[name].http)
                client.request("GET", "/v1/reaches/r01/stream")
                for line in client.getresponse():
                    if line.startswith(b"data:"):
                        self.served.append((name, time.monotonic(), json.loads(line[5:])))
            time.sleep(0.05)

    def readings(self, names, before=float("inf")):
        return {
            outcome["epoch"]: outcome
            for name, at, outcome in list(self.served)
            if name in names and at < before and outcome["status"] == "signed"
        }

    def await_readings(self, count):
        """Until every node has served so many of epochs that are still to come."""
        since_ms = time.time() * 1000
        for name in self.all:
            wait_for(
                f"{count} readings at {name}",
                lambda name=name: (
                    sum(it["time_ms"] > since_ms for it in self.readings([name]).values()) >= count
                ),
            )

    def noted_disks(self, names):
        disks = {}
        for name in names:
            with self.power.cards[name].as_noted() as directory:
                disks[name] = Saved(directory)
        return disks

    def losses(self, names):
        """What the disks that were last noted lack, by the kind of loss."""
        disks, losses, stopped_at = self.noted_disks(names), {}, self.power.stopped_at
        for name, disk in disks.items():
            served = sorted(self.readings([name], stopped_at))
            if lost := set(served) - disk.readings:
                losses[f"readings of {name}"] = lost
        if names == self.all:
            epoch, newest = max(self.readings(names, stopped_at).items())

            def holds(disk, *kinds):
                return epoch in disk.readings | disk.epochs_of("permit-", *kinds)

            def has_reported(disk):
                return max(disk.epochs_of("reported-"), default=0) >= epoch

            # A newcomer is on no card, and may be among the signers.
            signers = STATIONS // 2 + 1 - bool(self.newcomers)
            for kind, group, least, has in [
                ("permits", self.stations, signers, holds),
                ("saved epochs", self.stations, signers, has_reported),
                ("locks", self.witnesses, 3, lambda it: holds(it, "lock-epochs-")),
                ("marks", self.witnesses, 3, lambda it: it.marked_at_ms >= newest["time_ms"]),
            ]:
                if sum(has(disks[name]) for name in group) < least:
                    losses[kind] = epoch
        return losses

    def losses_if_cut_now(self):
        """Also the secrets that are not as they have been for a second: unsaved, or unwiped."""

        def secrets():
            return {name: Saved(self.power.cards[name].directory).secrets for name in self.all}

        def note_at_rest():
            before = secrets()
            time.sleep(1)
            self.power.note_what_a_cut_would_leave(self.all)
            return before == secrets() and before

        live = wait_for("the secrets to rest", note_at_rest)
        disks = self.noted_disks(self.all)
        differing = [name for name in self.all if disks[name].secrets != live[name]]
        return self.losses(self.all) | {f"secrets of {name}": True for name in differing}

    def cut(self, names):
        with self.power.cut(names):
            assert self.losses(names) == {}

    def groups(self):
        some = self.draw.sample(self.all, len(self.all) // 3)
        return [self.witnesses, self.stations, some, self.all]

    def swap(self):
        """Replaces the last station, whose own streams and disk count no more."""
        leaver = self.newcomers[-1] if self.newcomers else self.stations.pop()
        self.all = [name for name in self.all if name != leaver]
        self.newcomers.append(f"r01-s{STATIONS + 1 + len(self.newcomers):02}")
        options = [f"--out={leaver}", f"--in={self.newcomers[-1]}"]
        return lambda: self.basin.command("swap", *options)

    def keys(self):
        return get_json(self.basin.url("/v1/reaches/r01/status", "w1"))["documents"]["keys"]

    def await_one_sharing(self):
        wait_for("the old shares' erasure", lambda: len(self.keys()["sharings"]) == 1)

    def assert_that_every_node_returns_all_that_was_served(self):
        final = [it for _, _, it in list(self.served) if it["status"] != "unknown"]
        told = {(it["epoch"], it.get("level_mm")) for it in final}
        epochs = range(min(it["epoch"] for it in final), max(it["epoch"] for it in final) + 1)

        def history(name):
            spans = [f"from={it}&to={min(it + 999, epochs[-1])}" for it in epochs[::1000]]
            urls = [self.basin.url(f"/v1/reaches/r01/epochs?{span}", name) for span in spans]
            held = [it for url in urls for it in get_json(url) if it["status"] != "unknown"]
            return len(held) == len(epochs) and {(it["epoch"], it.get("level_mm")) for it in held}

        for name in self.all:
            assert told <= wait_for(f"the history of {name}", lambda name=name: history(name))
            assert b"basin_blames_total{" not in get(self.basin.url("/metrics", name))


@pytest.fixture(scope="module")
def trial(tmp_path_factory):
    scratch = tmp_path_factory.mktemp("power")
    syncs = Syncs(scratch, SYNC_MS)
    with (
        small_basin(scratch, stations=STATIONS, witnesses=4, period_ms=PERIOD_MS) as basin,
        powered(basin, scratch) as power,
        syncs.for_new_processes(),
    ):
        basin.up()
        trial = Trial(basin, power, syncs)
        trial.await_readings(2)
        yield trial
        trial.is_over = True


def test_an_epoch_costs_a_station_two_syncs_and_a_witness_three(trial):
    """A late message or a page costs more, so this waits for three epochs without one."""

    def takes_no_more(name, most):
        before, began = len(trial.syncs.so_far(name)), time.monotonic()
        time.sleep(3 * PERIOD_MS / 1000)
        signed = len(trial.readings([name])) - len(trial.readings([name], began))
        return signed == 3 and len(trial.syncs.so_far(name)) - before <= 3 * most

    wait_for("a station's six syncs", lambda: takes_no_more("r01-s01", 2))
    wait_for("a witness's nine syncs", lambda: takes_no_more("w1", 3))


@pytest.mark.parametrize(
    ("files", "lost"),
    [
        ("*/r01-s*/state-?.log", {"permits", "saved epochs", "readings of r01-s01"}),
        ("*/w?/data/shared-?.log", {"locks", "readings of w1"}),
        ("*/w?/identity.marks-*", {"marks"}),
        ("*/relay1/*.outcomes", {"readings of relay1"}),
    ],
)
def test_the_check_finds_a_sync_that_is_left_out(trial, files, lost):
    def is_found():
        trial.await_readings(2)
        return lost <= trial.losses_if_cut_now().keys()

    # Now and then the kernel has just written everything out by itself.
    with trial.syncs.left_out(files):
        wait_for(f"the loss of {lost}", is_found)


def test_cuts_during_epochs_lose_nothing(trial):
    key = trial.basin.key_pem()
    for _ in range(ROUNDS):
        for group in trial.groups():
            trial.await_readings(1)
            # An epoch's syncs all fall in its first 300 ms.
            time.sleep(
                (PERIOD_MS - time.time() * 1000 % PERIOD_MS + trial.draw.uniform(0, 300)) / 1000
            )
            trial.cut(group)
    trial.await_readings(1)
    trial.assert_that_every_node_returns_all_that_was_served()
    assert trial.basin.key_pem() == key


def test_cuts_during_resharings_lose_nothing(trial):
    def secret_syncs(name):
        return sum(it.startswith("secret-") for it in trial.syncs.so_far(name))

    key = trial.basin.key_pem()
    for turn in range(4 * ROUNDS - 3):
        swap, watched = trial.swap(), trial.draw.choice(["w1", "r01-s01"])
        awaited = secret_syncs(watched) + trial.draw.choice([1, 2])
        with ThreadPoolExecutor() as threads:
            swapped = threads.submit(swap)
            wait_for("a secret's sync", lambda a=awaited, w=watched: secret_syncs(w) >= a)
            trial.cut(trial.groups()[(turn - 1) % 4])
            swapped.result()
        trial.await_one_sharing()
        trial.await_readings(2)
        assert trial.losses_if_cut_now() == {}
        for name in trial.stations:
            secrets = Saved(trial.power.cards[name].directory).secrets
            assert sum(it.startswith("secret-share-") for it in secrets) == 1
    trial.assert_that_every_node_returns_all_that_was_served()
    assert trial.basin.key_pem() == key


def test_the_check_finds_secrets_that_are_not_synced(trial):
    def is_found():
        trial.swap()()
        trial.await_one_sharing()
        return {"secrets of w1", "secrets of r01-s01"} <= trial.losses_if_cut_now().keys()

    with trial.syncs.left_out("*/secret-*"):
        wait_for("a secret's loss", is_found)
