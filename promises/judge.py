"""Judges a record against the numbered promises, twice.

The *plain* verdict goes by the promise's own words. It allows only what the brief allows: a fault
may cost time, so a node that is out may be silent or say `unknown`. The verdict *by the documents*
leaves out each case in which one of their further conditions failed, which is its *excuse*.
"""

import bisect
import collections
import functools
import math
import re
from types import SimpleNamespace

from answers import DUE_MS, HEALED_MS, PAGE_EPOCHS, Answers, brief
from brackets import BRACKETED, GOOD, judge_gate
from changes import judge_closings, judge_resizes, judge_turns
from conditions import ABSENT, GRACE_EPOCHS, Conditions
from fleet import judge_fleet
from notices import judge_notices
from record import is_genuine, outcomes_in, reading_text

PROMISES = range(1, 138)
EXAMPLES = 3
UNVERIFIED, NO_AGE = 4, 2**32 - 1
QUESTION_MS = 250  # A dam's age may be too high by the time that its question took to reach the witnesses.


class Tally:
    def __init__(self):
        self.held, self.held_as_documented = collections.Counter(), collections.Counter()
        self.breaches, self.counts = {}, collections.Counter()

    def add(self, promise, holds, what, evidence, excuse):
        if holds:
            self.held[promise] += 1
            self.held_as_documented[promise] += excuse is None
        else:
            breach = self.breaches.setdefault((promise, what, excuse), SimpleNamespace(count=0, examples=[]))
            breach.count += 1
            if len(breach.examples) < EXAMPLES:
                breach.examples.append(evidence() if callable(evidence) else evidence)

    def broken(self, promise, as_documented=False):
        return sum(it.count for (number, _, excuse), it in self.breaches.items()
                   if number == promise and not (as_documented and excuse))


class Judge(Answers):
    def __init__(self, lines):
        self.world = world = Conditions(lines)
        self.lines, self.nodes, self.period, self.tally = world.lines, world.nodes, world.period, Tally()
        self.reaches, self.pages, self.alerts, self.roster_given = {}, {}, {}, {}
        self.newest, self.healthy = collections.defaultdict(list), collections.defaultdict(list)
        for it in self.lines["answer"]:
            if it["path"] == "/v1/reaches" and it["status"] == 200 and not self.nodes[it["node"]].liar:
                for reach in it["body"]:
                    self.reaches.setdefault(reach["reach"], reach)
                    if "closed_from" in reach:
                        world.closed_from.setdefault(reach["reach"], reach["closed_from"])
            if it["path"].endswith("/roster") and it["status"] == 200 and not self.nodes[it["node"]].liar:
                self.roster_given.setdefault((it["body"]["reach"], it["body"]["generation"]), it["t"])
        self.streams = {it["stream"]: SimpleNamespace(**it, events=[], closed=world.end) for it in self.lines["open"]}
        for it in self.lines["event"]:
            self.streams[it["stream"]].events.append(it)
        for it in self.lines["close"]:
            if it["stream"] in self.streams:
                self.streams[it["stream"]].closed = min(it["t"], world.end)
        self.gather()
        pages = [page["page"] for it in self.lines["answer"] if "/pages?" in it["path"] and it["status"] == 200
                 and not self.nodes[it["node"]].liar for page in it["body"]]
        self.undecided = {(page["reach"], epoch) for page in pages for epoch in page.get("undecided", [])}

    def check(self, promise, holds, what, evidence, excuse=None):
        self.tally.add(promise, holds, what, evidence, excuse)

    def when(self, t):
        """Seconds into the run, and any stall of the recorder just before."""
        stall = max((it["ms"] for it in self.lines["stall"] if t - self.period < it["t"] < t + 100), default=0)
        return f"{(t - self.world.basin.t) / 1000:.3f} s" + (f" (recorder stalled {stall} ms)" if stall > 150 else "")

    def epochs(self, reach):
        """Those that had ended well before the record did."""
        ended = self.world.epoch_at(reach, self.world.end - DUE_MS)
        return range(self.reaches[reach]["first_epoch"], min(ended, self.world.closed_from[reach]))

    def gather(self):
        """Notes who first showed each reading and each `missed`. Liars' answers count if they verify."""
        self.readings = collections.defaultdict(dict)  # By reach and epoch, then by level.
        self.saved, self.published, self.missed, self.served = {}, {}, {}, {}
        self.nonces = collections.defaultdict(set)
        sightings = [(it["t"], it["sent"], it["node"], it["body"]) for it in self.lines["answer"]]
        streams = [self.streams[it["stream"]] for it in self.lines["event"]]
        sightings += [(it["t"], of.sent, of.node, it["body"]) for it, of in zip(self.lines["event"], streams)]
        for t, sent, name, body in sorted(sightings, key=lambda it: it[0]):
            is_honest, is_of_lost_disk = not self.nodes[name].liar, any(sent < it < t for it in self.world.disks[name])
            for it in outcomes_in(body):
                if it.get("reach") not in self.reaches:
                    continue
                place, seen = (it["reach"], it["epoch"]), SimpleNamespace(t=t, node=name, outcome=it)
                if is_genuine(self.reaches[it["reach"]]["public_key"], it):
                    self.readings[place].setdefault(it["level_mm"], seen)
                    self.saved.setdefault(place, seen)
                    self.nonces[it["signature"][:42]].add(reading_text(it))
                    if is_honest:
                        self.published.setdefault(place, seen)
                elif it["status"] == "missed" and is_honest:
                    self.missed.setdefault(place, seen)
                else:
                    continue
                if is_honest:
                    self.world.settled_at.setdefault(place, t)
                if is_honest and not is_of_lost_disk:
                    times = self.served.setdefault((name, *place), [])
                    if not times or any(times[-1] < lost < t for lost in self.world.disks[name]):
                        times.append(t)
        self.due = {}  # For each reach, times in order, and the newest reading that was due by each.
        for reach in self.reaches:
            due = sorted((max(it.t, self.world.tick(reach, epoch + 1) + DUE_MS), epoch)
                         for (of, epoch), it in self.saved.items() if of == reach)
            newest = [max(epoch for _, epoch in due[:place + 1]) for place in range(len(due))]
            self.due[reach] = [t for t, _ in due], newest

    def newest_due(self, reach, t):
        times, newest = self.due[reach]
        place = bisect.bisect_left(times, t)
        return newest[place - 1] if place else -1

    def run(self):
        for reach in self.reaches:
            for epoch in self.epochs(reach):
                self.judge_epoch(reach, epoch)
            self.judge_order(reach)
            self.judge_end(reach)
        for (reach, epoch), seen in (self.missed | self.saved).items():
            self.check(93, seen.t > self.world.tick(reach, epoch - GRACE_EPOCHS), "an epoch of the future has an outcome",
                       lambda: f"{seen.node} at {self.when(seen.t)}: {brief(seen.outcome)}")
        for nonce, texts in self.nonces.items():
            self.check(8, len(texts) == 1, "one R signed two readings", nonce)
        for it in self.lines["answer"]:
            if not self.nodes[it["node"]].liar and it["t"] < self.world.end:
                self.judge_answer(it)
        for it in self.streams.values():
            for reach in [it.path.split("/")[3]] if "reaches" in it.path else self.reaches:
                if self.nodes[it.node].liar or reach not in self.reaches:
                    continue
                if it.status == 200:
                    self.judge_stream(it, reach)
                elif self.is_fit(it.node, reach, it.sent, it.t) and not self.world.is_starting(it.node, reach, it.sent):
                    self.check(18, False, "a server that is in refused a stream", f"{it.node} at {self.when(it.t)}: {it.status}")
        self.judge_processes()
        self.judge_swaps()
        self.judge_dam()
        self.judge_exports()
        for judge_part in (judge_resizes, judge_closings, judge_turns, judge_notices):
            judge_part(self)
        for it in self.lines["fleet"]:
            judge_fleet(self, it)
        for it in self.lines["crests"]:
            for name, levels in it["kept"].items():
                crest = max(self.traced(name, it["reach"], epoch) for epoch in it["epochs"])
                self.check(123, crest in levels, "a cut-off station's crest is lost", f"{name}: {crest} mm, and kept {levels}")
        for it in self.lines["check"]:
            self.check(it["promise"], it["holds"], it["what"], it["evidence"], it["excuse"])
        self.count()
        return self.tally

    # Epochs

    def traced(self, name, reach, epoch):
        """What a station's gauge showed at the tick, through its table, or None."""
        trace, second = self.world.basin.traces[name], (self.world.tick(reach, epoch) - self.world.basin.trace_start_ms) // 1000
        stage, scale = trace[min(max(0, second), len(trace) - 1)], self.world.scale(reach, epoch)
        return stage and stage + (scale["zeros_mm"][name] if scale else 0)

    @functools.cache
    def honest_range(self, reach, epoch):
        """Of the honest stations that ran at some time in the epoch, and so may have reported."""
        world = self.world
        span = world.tick(reach, epoch), world.tick(reach, epoch + 1)
        levels = [level for name in world.standing(reach, epoch).honest
                  if not world.was_all_along(name, ("dead", "paused"), *span) and (level := self.traced(name, reach, epoch))]
        return min(levels, default=math.inf), max(levels, default=-math.inf)

    def judge_epoch(self, reach, epoch):
        world, place = self.world, (reach, epoch)
        standing, readings = world.standing(*place), self.readings.get(place, {})
        label = f"{reach} epoch {epoch} ({standing.liars} liars, {standing.out} out)"

        def shown():
            return "; ".join(f"{mm} mm from {it.node} at {self.when(it.t)}" for mm, it in readings.items())

        if readings:
            self.check(1, len(readings) == 1, "two readings were signed", lambda: f"{label}: {shown()}",
                       world.excuse_unique(*place))
        if len(standing.lying_witnesses) == 2 and len(standing.witnesses) >= 5:
            self.check(119, len(readings) + (place in self.missed) <= 1, "two lying witnesses got two outcomes",
                       lambda: f"{label}: {shown()}")
        low, high = self.honest_range(*place)
        for level in readings:
            off = max(low - level, level - high, 0)
            evidence = f"{label}: signed {level} mm, honest {low} to {high}"
            self.check(2, off == 0, "a reading is outside the honest range", evidence, world.excuse_range(*place))
            if not standing.liars:
                self.check(79, off == 0, "a reading is not of its tick's rows", evidence)
            if not standing.is_within or world.excuse_range(*place):
                self.check(34, off <= world.basin.tolerance_mm, "a reading is beyond the tolerance", evidence)
        if standing.honest_reached < standing.quorum:
            excuse = "liars made up the quorum" if standing.reached >= standing.quorum else None
            self.check(5, not readings, "signed though too few honest stations could be reached",
                       lambda: f"{label}, {standing.honest_reached} honest in reach: {shown()}", excuse)
        if standing.reached < standing.quorum:
            for promise in (9, 125) if self.lines["resize"] else (9,):
                self.check(promise, not readings, "signed by fewer than a quorum", lambda: f"{label}: {shown()}")
        if readings or place in self.missed:
            denial = self.missed.get(place)
            for promise in (15, 11):
                self.check(promise, not (readings and denial), "a signed epoch was called missed",
                           lambda: f"{label}: {shown()}; missed from {denial.node} at {self.when(denial.t)}",
                           world.excuse_final(*place))
        if standing.is_within:
            self.judge_punctuality(reach, epoch, label)

    def judge_punctuality(self, reach, epoch, label):
        world, tick = self.world, self.world.tick(reach, epoch)
        standing, seen = world.standing(reach, epoch), self.published.get((reach, epoch))
        low, high = self.honest_range(reach, epoch)
        is_steep = high - low > world.basin.tolerance_mm
        excuse = world.excuse_live(reach, epoch) or ("honest gauges differ by more than the tolerance" if is_steep else None)
        is_on_time = bool(seen) and seen.t < tick + self.period
        fate = f"signed after {seen.t - tick:.0f} ms" if seen else "missed" if (reach, epoch) in self.missed else "unknown"
        promises = [7, *next((it["promises"] for it in reversed(self.lines["tests"]) if it["t"] < tick), [])]
        if standing.liars + standing.out == standing.most_faulty and world.standing(reach, epoch - 1).out > standing.out:
            promises.append(32)
        if any(it["sent"] < tick < it["t"] for it in self.lines["swap"]):
            promises.append(38)
        if any(it["reach"] == reach and it["sent"] < tick < it["t"] for it in self.lines["resize"]):
            promises.append(124)
        if any(reach in it["served"] and it["since"] < tick < it["t"] for it in self.lines["parking"]):
            promises.append(129)
        for promise in promises if standing.has_witnesses else [7]:
            self.check(promise, is_on_time, "an epoch was not signed by its deadline",
                       lambda: f"{label}, deadline at {self.when(tick + self.period)}: {fate}", excuse)

    def judge_order(self, reach):
        """A reading is out of order if no client could get it until well after a later one."""
        later = None
        for epoch in reversed(self.epochs(reach)):
            seen = self.published.get((reach, epoch))
            if seen and later:
                for promise in (4, 117):
                    self.check(promise, seen.t < later.t + 500, "a reading was first published after a later one",
                               lambda: f"{reach} epoch {epoch} at {self.when(seen.t)}, but "
                                       f"{later.outcome['epoch']} at {self.when(later.t)}",
                               self.world.excuse_order(reach, epoch))
            later = seen if seen and (not later or seen.t < later.t) else later

    def judge_end(self, reach):
        world = self.world
        first = min((it.t for (of, _), it in self.published.items() if of == reach), default=math.inf)
        began = max([world.basin.t, *(it["t"] for it in self.lines["founding"])])
        self.check(33, first - began < 90_000, "the basin was slow to start", self.when(first))
        if not self.lines["sweep"]:
            return
        swept, last = self.lines["sweep"][0]["t"], self.epochs(reach)[-1]
        excuse = world.excuse_signing(reach, last)
        for promise in (11, 13):
            self.check(promise, any((reach, it) in self.published for it in range(last - 3, last + 1)),
                       "the reach does not sign, 30 s after the last fault", f"{reach} epochs {last - 3} to {last}", excuse)
        answers = [it for it in self.lines["answer"] if it.get("is_sweep") and not self.nodes[it["node"]].liar]
        kept = {(it["reach"], it["epoch"], it.get("level_mm")) for answer in answers for it in outcomes_in(answer["body"])}
        for (of, epoch), readings in self.readings.items():
            for level, seen in readings.items():
                if of == reach and seen.t < swept - HEALED_MS:
                    self.check(13, (reach, epoch, level) in kept, "no honest server has a reading that was saved",
                               f"{reach} epoch {epoch}, from {seen.node} at {self.when(seen.t)}",
                               world.excuse_final(reach, epoch))
        owed = (min(world.epoch_at(reach, swept - HEALED_MS), world.closed_from[reach]) - self.reaches[reach]["first_epoch"]) // PAGE_EPOCHS
        held = collections.defaultdict(set)
        for it in answers:
            if owed and f"{reach}/pages?" in it["path"] and world.is_member(it["node"], reach, last):
                held[it["node"]] |= {page["page"]["first_epoch"] for page in it["body"] if it["status"] == 200}
        for name, pages in held.items():
            self.check(49, len(pages) >= owed, "a page is overdue", f"{name} has {len(pages)} of {owed} at {self.when(swept)}", excuse)

    # Streams

    def judge_stream(self, stream, reach):
        world, name, is_merged = self.world, stream.node, "reaches" not in stream.path
        events = [it for it in stream.events if not is_merged or it["body"]["reach"] == reach]
        first, label = self.reaches[reach]["first_epoch"], f"{name} {stream.path}, opened at {self.when(stream.sent)}"
        for before, it in zip([None, *events], events):
            def evidence():
                return f"{label}: {it['id']} after {before and before['id']}, at {self.when(it['t'])}: {brief(it['body'])}"

            self.judge_outcome(name, reach, it["body"], evidence, it["t"])
            if it["body"]["status"] == "unknown":  # It stands for a question that was asked at the deadline, or on opening.
                sent = max(stream.sent, min(world.tick(reach, it["id"] + 1), it["t"]))
                self.judge_saved({"node": name, "sent": sent, "t": it["t"]}, reach, it["id"], "unknown")
            is_next = it["id"] == it["body"]["epoch"] and (not before or it["id"] == before["id"] + 1)
            for promise in (21,) if is_merged else (18, 4):
                self.check(promise, is_next, "a stream skipped or repeated an epoch", evidence)
        if events and stream.after is not None and stream.after <= world.epoch_at(reach, stream.t):
            self.check(20, events[0]["id"] == max(stream.after + 1, first), "a stream resumed at the wrong epoch",
                       f"{label} after {stream.after}: began with {events[0]['id']}")
        elif events and self.is_fit(name, reach, stream.sent, stream.t):
            earliest, latest = (world.epoch_at(reach, it) for it in (stream.sent - DUE_MS, stream.t + self.period))
            self.check(20, earliest <= events[0]["id"] <= max(latest, first), "a new stream began at the wrong epoch",
                       f"{label} in epoch {world.epoch_at(reach, stream.sent)}: began with {events[0]['id']}")
        arrivals = {it["id"]: it for it in events}
        start = max(first, world.epoch_at(reach, stream.t) + 1)
        for epoch in range(start, min(world.epoch_at(reach, stream.closed - DUE_MS - 50), world.closed_from[reach])):
            tick, event = world.tick(reach, epoch), arrivals.get(epoch)
            due = tick + self.period + DUE_MS
            if not self.is_fit(name, reach, tick, due):
                continue
            is_spent = event["t"] < tick - self.period if event else (stream.after or 0) >= epoch or (
                is_merged and bool(world.was(name, ("clock",), 0, tick)))
            if world.was(name, ("clock",), 0, tick):
                self.check(73, not is_spent, "a stream stays silent after its server's clock is right again",
                           f"{label}: {reach} epoch {epoch}, due at {self.when(due)}, "
                           + (f"was sent as {event['body']['status']} at {self.when(event['t'])}" if event else "never came"))
            if is_spent:
                self.check(19, False, "a stream stays silent after a clock, or an id, from the future",
                           f"{label}: nothing for {reach} epoch {epoch} by {self.when(due)}")
                continue
            self.check(21 if is_merged else 19, bool(event) and event["t"] <= due, "an event came late",
                       lambda: f"{label}: {reach} epoch {epoch}, due at {self.when(due)}, "
                               f"came {'at ' + self.when(event['t']) if event else 'never'}")

    # Processes, swaps, the dam and exports

    def judge_processes(self):
        exits = {it["node"]: it for it in self.lines["exit"] if not self.world.was(it["node"], ("full",), it["t"], it["t"])}
        for name, node in self.nodes.items():
            if not node.liar:
                for promise in (72, 71) if self.world.disks[name] else (72,):
                    self.check(promise, name not in exits, "a node ended by itself", lambda: (
                        f"{name} at {self.when(exits[name]['t'])}, with wait status {exits[name]['status']}: {exits[name]['log']!r}"))
        for it in self.lines["silence"]:
            node = self.nodes[it["node"]]
            if not node.liar and it["t"] < self.world.end and not self.world.was(
                    node.name, ("dead", "paused", "full", "starved"), it["sent"] - 2000, it["t"] + 100):
                self.check(72, False, "a running node did not answer",
                           f"{node.name} at {self.when(it['sent'])}: {it['path']}: {it['error']}")

    def judge_swaps(self):
        world = self.world
        for it in self.lines["swap"]:
            leaver, took_s = self.nodes[it["leaver"]], (it["t"] - it["sent"]) / 1000
            reach = next(of for of in leaver.reaches if world.epoch_at(of, it["sent"]) < world.closed_from[of])
            epochs = range(world.epoch_at(reach, it["sent"]), world.epoch_at(reach, it["t"]) + 1)
            trouble = next(filter(None, (world.excuse_live(reach, epoch) for epoch in epochs)), None)
            evidence = f"{leaver.name} for {it['newcomer']} at {self.when(it['sent'])}: {took_s:.1f} s, {it['errors']!r}"
            promise = 40 if leaver.role == "witness" else 38
            if it["newcomer"] not in self.nodes:
                self.check(39 if it["was_killed"] else promise, False, "a swap started no newcomer", evidence)
                continue
            if trouble or it["was_killed"] or world.was(it["newcomer"], ABSENT, self.nodes[it["newcomer"]].t + 1, it["t"]):
                self.check(39, it["status"] == 0, "a swap never finished", evidence, world.excuse_final(reach, epochs[-1]))
            else:
                self.check(promise, it["status"] == 0 and took_s <= 60, "a swap failed, or took over 60 s", evidence)
            if it["status"] == 0:
                self.check(promise, world.is_member(it["newcomer"], reach, epochs[-1])
                           and not world.is_member(leaver.name, reach, epochs[-1]), "a swap returned too soon", evidence)

    def conflicts(self, sources):
        """For each reach, when the live streams of a running dam's sources first carried two readings of an epoch."""
        levels, found = collections.defaultdict(set), {}
        for it in self.lines["event"]:
            body, reach = it["body"], it["body"].get("reach")
            if self.streams[it["stream"]].node in sources and body.get("status") == "signed" and it["t"] < body["time_ms"] + self.period:
                levels[reach, body["epoch"]].add(body["level_mm"])
                if len(levels[reach, body["epoch"]]) > 1 and not self.world.is_out("dam", reach, body["epoch"]):
                    found.setdefault(reach, it["t"])
        return found

    def judge_dam(self):
        world, last, good, beats = self.world, {}, {}, {}
        for start in self.lines["dam-start"]:
            sources = [it for it in start["sources"] if not self.nodes[it].liar]
        conflicts = self.conflicts(sources) if self.lines["dam"] else {}
        for it in self.lines["dam"]:
            reach, before = it["reach"], last.get(it["reach"], it)
            if world.was("dam", ("dead",), before["sent"], it["t"]):
                before = it
                good.pop(reach, None)
            last[reach] = it

            def evidence():
                shown = " ".join(f"{name}={it[name]}" for name in (
                    "quality", "level_mm", "epoch", "age_ms", "heartbeat", "low_mm", "high_mm", "bracket_epoch"))
                return f"at {self.when(it['t'])} the dam showed {shown}"

            beat = beats[reach] = beats[reach] if reach in beats and beats[reach]["heartbeat"] == it["heartbeat"] else it
            is_beating = it["sent"] - beat["t"] < 2000 or world.was("dam", ABSENT, it["sent"] - 2000, it["t"])
            self.check(59, it["number"] == int(reach[1:]) and is_beating, "the heartbeat stopped", evidence)
            readings, tick = self.readings.get((reach, it["epoch"]), {}), world.tick(reach, it["epoch"])
            if it["quality"] and it["t"] < world.end - self.period and it["epoch"]:
                self.check(56, (it["level_mm"] in readings or it["quality"] != GOOD) and it["epoch"] >= before["epoch"],
                           "the dam calls a level good that was not signed, or went back", evidence)
                self.check(58, it["quality"] not in (GOOD, BRACKETED) or it["sent"] < tick + 2 * self.period + 5, "an old level is good", evidence)
                self.check(59, it["sent"] - 5 <= tick + it["age_ms"], "the age is too low", evidence)
                is_unverified = it["quality"] in (3, UNVERIFIED) and it["age_ms"] == NO_AGE
                self.check(59, is_unverified or tick + it["age_ms"] <= it["t"] + QUESTION_MS, "the age is too high", evidence)
                self.check(56, it["epoch"] == before["epoch"] or before["sent"] < tick + 2 * self.period + 5,
                           "the dam took a reading that was not fresh", evidence)
            if it["t"] < world.end - self.period:
                judge_gate(self, before, it, sources, evidence)
            if it["quality"] == GOOD and it["t"] < world.end - self.period:
                earlier, good[reach] = good.get(reach, it), it
                between = range(earlier["epoch"] + 1, it["epoch"])
                least = sum((reach, epoch) not in self.saved for epoch in between)
                self.check(86, least <= it["skipped"] - earlier["skipped"] <= len(between), "the dam miscounts", evidence)
            if it["sent"] > conflicts.get(reach, math.inf) + DUE_MS:
                self.check(60, it["alarm"] and it["quality"] == 3, "two readings raised no alarm, or it did not last", evidence)
            if it["alarm"]:
                self.check(60, any(len(both) > 1 for both in self.readings.values()), "a false alarm", evidence)
            epoch = world.epoch_at(reach, it["sent"] - DUE_MS) - 1
            tick = world.tick(reach, epoch)
            carriers = [name for name in sources if self.is_fit(name, reach, tick, it["t"])
                        and self.served.get((name, reach, epoch), [math.inf])[0] < tick + self.period]
            if carriers and tick > start["t"] + self.period and it["quality"] != 3 \
                    and not world.was("dam", ABSENT, world.tick(reach, epoch - GRACE_EPOCHS), it["t"]):
                is_too_wide = it["bracket_epoch"] >= epoch and it["high_mm"] - it["low_mm"] > world.basin.tolerance_mm
                self.check(57, it["epoch"] >= epoch or is_too_wide, "the dam lacks a reading that an honest source had in time",
                           lambda: f"{carriers[0]} had epoch {epoch}; {evidence()}")

    def judge_exports(self):
        for it in self.lines["export"]:
            reach, outcomes = it["reach"], outcomes_in(it["lines"])
            excuse = self.world.excuse_signing(reach, self.world.epoch_at(reach, it["t"]))
            epochs = [outcome["epoch"] for outcome in outcomes]
            owed = list(range(self.reaches[reach]["first_epoch"],
                              min(self.world.epoch_at(reach, it["sent"]), self.world.closed_from[reach])))
            self.check(51, it["status"] == 0 and epochs[:len(owed)] == owed, "an export failed, or lacks epochs",
                       f"{reach}: status {it['status']}, {len(epochs)} of {len(owed)} epochs, {it['errors']!r}", excuse)
            for outcome in outcomes:
                saved = self.saved.get((reach, outcome["epoch"]))
                if it["status"] == 0 and saved and saved.t < it["sent"] - DUE_MS - self.period:
                    self.check(51, is_genuine(self.reaches[reach]["public_key"], outcome), "an export lacks a saved reading",
                               f"{outcome}", excuse)

    def count(self):
        counts, places = self.tally.counts, [(reach, it) for reach in self.reaches for it in self.epochs(reach)]
        counts["epochs"], counts["signed"] = len(places), sum(it in self.saved for it in places)
        counts["missed"] = sum(it in self.missed and it not in self.saved for it in places)
        counts["answers"], counts["events"] = len(self.lines["answer"]), len(self.lines["event"])
        counts["swaps"], counts["disks lost"] = len(self.lines["swap"]), len(self.lines["disk"])
        attacks = collections.Counter()
        for it in (it for it in self.lines["answer"] if it["path"] == "/metrics"):
            counted = sum(map(int, re.findall(r"^basin_liar_\S+ (\d+)$", it["body"], re.MULTILINE)))
            attacks[it["node"]] = max(attacks[it["node"]], counted)
        counts["attacks by liars"] = attacks.total()
        names = {"dead": "kills", "paused": "pauses", "cut": "cuts", "clock": "clock steps", "slow": "slow links"}
        counts["resizes"], counts["notices"] = len(self.lines["resize"]), len(self.lines["notice"])
        counts["vouches"] = len(self.lines["vouch"])
        counts["stalls"] = len(self.lines["radio-stall"])
        counts["recorder stalls over 250 ms"] = sum(it["ms"] > 250 for it in self.lines["stall"])
        counts.update(names[it["what"]] for it in self.lines["fault"] if it["on"] and it["what"] in names)
