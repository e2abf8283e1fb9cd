"""The rig's faults of clocks, made with libfaketime."""

import email.utils
import glob

from record import Past, now


def faketime():
    return glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]


def shifted(clock=None):
    """The environment of a process whose clock is this far off, or else is the basin's."""
    clock = clock or Past.seconds and f"-{Past.seconds}"
    return {"LD_PRELOAD": faketime(), "FAKETIME": clock, "DONT_FAKE_MONOTONIC": "1"} if clock else {}


class Clocks:
    def clock_environment(self, node):
        if not node.has_own_clock:
            return shifted()
        return {"LD_PRELOAD": faketime(), "FAKETIME_TIMESTAMP_FILE": str(self.scratch / f"{node.name}.clock"),
                "FAKETIME_NO_CACHE": "1", "DONT_FAKE_MONOTONIC": "1"}

    def give_own_clock(self, *nodes):
        """Restarts them under libfaketime."""
        for node in nodes:
            (self.scratch / f"{node.name}.clock").write_text(f"{-Past.seconds:+}\n")
            node.has_own_clock = True
        self.kill(*nodes)
        self.start(*nodes)

    async def step_clock(self, node, by_s):
        """Sets a node's wall clock this far from the truth, and sees by its Date header that it is."""
        self.fault(node, "clock", by_s != 0, by_s=by_s)
        self.record.add("clock", node=node.name, by_s=by_s)
        (self.scratch / "clock").write_text(f"{by_s - Past.seconds:+}\n")
        (self.scratch / "clock").rename(self.scratch / f"{node.name}.clock")
        if by_s > 2 and node is not self.dam:  # The server keeps its Date until the clock has passed it, so only a step forward shows.
            sent = now()
            _, _, headers = await self.clients.get(node, "/healthz")
            if "date" in headers:
                off_s = email.utils.parsedate_to_datetime(headers["date"]).timestamp() - sent / 1000
                assert off_s > by_s - 2, f"the clock of {node.name} is off by {off_s} s, and not {by_s}"
