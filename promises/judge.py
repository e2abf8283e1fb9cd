"""Judges a record against the numbered promises, twice.

The *plain* verdict goes by the promise's own words. It allows only what the brief allows: a fault
may cost time, so a node that is out may be silent or say `unknown`. The verdict *by the documents*
leaves out each case in which one of their further conditions failed, which is its *excuse*.
"""

import bisect
import collections
import hashlib
import math
import re
from types import SimpleNamespace
from urllib.parse import parse_qsl, urlsplit

from conditions import ABSENT, Conditions
from record import is_genuine, outcomes_in, page_text, reading_text, verifies

PROMISES = range(1, 93)
PAGE_EPOCHS = 72
DUE_MS, HEALED_MS = 1000, 30_000
EXAMPLES = 3


def brief(body):
    """An answer, cut down to what a person needs."""
    if isinstance(body, list):
        return f"{len(body)} items" + (f", from {brief(body[0])} to {brief(body[-1])}" if body else "")
    names = ("epoch", "status", "level_mm", "generation", "error")
    return " ".join(f"{it}={body[it]}" for it in names if it in body) if isinstance(body, dict) else str(body)[:80]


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


class Judge:
    def __init__(self, lines):
        self.world = world = Conditions(lines)
        self.lines, self.nodes, self.period, self.tally = world.lines, world.nodes, world.period, Tally()
        self.reaches, self.pages, self.newest = {}, {}, collections.defaultdict(list)
        for it in self.lines["answer"]:
            if it["path"] == "/v1/reaches" and it["status"] == 200 and not self.nodes[it["node"]].liar:
                for reach in it["body"]:
                    self.reaches.setdefault(reach["reach"], reach)
        self.streams = {it["stream"]: SimpleNamespace(**it, events=[], closed=world.end) for it in self.lines["open"]}
        for it in self.lines["event"]:
            self.streams[it["stream"]].events.append(it)
        for it in self.lines["close"]:
            if it["stream"] in self.streams:
                self.streams[it["stream"]].closed = min(it["t"], world.end)
        self.gather()

    def check(self, promise, holds, what, evidence, excuse=None):
        self.tally.add(promise, holds, what, evidence, excuse)

    def when(self, t):
        """Seconds into the run, and any stall of the recorder just before."""
        stall = max((it["ms"] for it in self.lines["stall"] if t - self.period < it["t"] < t + 100), default=0)
        return f"{(t - self.world.basin.t) / 1000:.3f} s" + (f" (recorder stalled {stall} ms)" if stall else "")

    def epochs(self, reach):
        """Those that had ended well before the record did."""
        return range(self.reaches[reach]["first_epoch"], self.world.epoch_at(reach, self.world.end - DUE_MS))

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
        for nonce, texts in self.nonces.items():
            self.check(8, len(texts) == 1, "one R signed two readings", nonce)
        for it in self.lines["answer"]:
            if not self.nodes[it["node"]].liar and it["t"] < self.world.end:
                self.judge_answer(it)
        for it in self.streams.values():
            if not self.nodes[it.node].liar and it.status == 200:
                for reach in [it.path.split("/")[3]] if "reaches" in it.path else self.reaches:
                    self.judge_stream(it, reach)
        self.judge_processes()
        self.judge_swaps()
        self.judge_dam()
        self.judge_exports()
        for it in self.lines["check"]:
            self.check(it["promise"], it["holds"], it["what"], it["evidence"], it["excuse"])
        self.count()
        return self.tally

    # Epochs

    def honest_range(self, reach, epoch):
        """Of the honest stations that ran at some time in the epoch, and so may have reported."""
        world = self.world
        span = world.tick(reach, epoch), world.tick(reach, epoch + 1)
        second = max(0, (span[0] - world.basin.trace_start_ms) // 1000)
        traces = [world.basin.traces[name] for name in world.standing(reach, epoch).honest
                  if not world.was_all_along(name, ("dead", "paused"), *span)]
        levels = [trace[min(second, len(trace) - 1)] for trace in traces]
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
        low, high = self.honest_range(*place)
        for level in readings:
            off = max(low - level, level - high, 0)
            evidence = f"{label}: signed {level} mm, honest {low} to {high}"
            self.check(2, off == 0, "a reading is outside the honest range", evidence, world.excuse_range(*place))
            if not standing.is_within:
                self.check(34, off <= world.basin.tolerance_mm, "a reading is beyond the tolerance", evidence)
        if standing.honest_reached < world.quorum:
            excuse = "liars made up the quorum" if standing.reached >= world.quorum else None
            self.check(5, not readings, "signed though too few honest stations could be reached",
                       lambda: f"{label}, {standing.honest_reached} honest in reach: {shown()}", excuse)
        if standing.reached < world.quorum:
            self.check(9, not readings, "signed by fewer than a quorum", lambda: f"{label}: {shown()}")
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
        if not standing.has_witnesses:
            return  # Faults may cost time.
        is_on_time = bool(seen) and seen.t < tick + self.period
        fate = f"signed after {seen.t - tick:.0f} ms" if seen else "missed" if (reach, epoch) in self.missed else "unknown"
        promises = [7, *next((it["promises"] for it in reversed(self.lines["tests"]) if it["t"] < tick), [])]
        if standing.liars + standing.out == world.most_faulty and world.standing(reach, epoch - 1).out > standing.out:
            promises.append(32)
        if any(it["sent"] < tick < it["t"] for it in self.lines["swap"]):
            promises.append(38)
        for promise in promises:
            self.check(promise, is_on_time, "an epoch was not signed by its deadline",
                       lambda: f"{label}, deadline at {self.when(tick + self.period)}: {fate}",
                       world.excuse_live(reach, epoch))

    def judge_order(self, reach):
        """A reading is out of order if no client could get it until well after a later one."""
        later = None
        for epoch in reversed(self.epochs(reach)):
            seen = self.published.get((reach, epoch))
            if seen and later:
                self.check(4, seen.t < later.t + 500, "a reading was first published after a later one",
                           lambda: f"{reach} epoch {epoch} at {self.when(seen.t)}, but "
                                   f"{later.outcome['epoch']} at {self.when(later.t)}", "streams say unknown in its place")
            later = seen if seen and (not later or seen.t < later.t) else later

    def judge_end(self, reach):
        world = self.world
        first = min(it.t for (of, _), it in self.published.items() if of == reach)
        self.check(33, first - world.basin.t < 90_000, "the basin was slow to start", self.when(first))
        if not self.lines["sweep"]:
            return
        swept, last = self.lines["sweep"][0]["t"], self.epochs(reach)[-1]
        excuse = world.excuse_final(reach, last)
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
        owed = (world.epoch_at(reach, swept - HEALED_MS) - self.reaches[reach]["first_epoch"]) // PAGE_EPOCHS
        for it in answers:
            if owed and f"{reach}/pages?" in it["path"] and world.is_member(it["node"], reach, last):
                self.check(49, len(it["body"]) >= owed, "a page is overdue",
                           f"{it['node']} has {len(it['body'])} of {owed} at {self.when(it['t'])}",
                           world.excuse_final(reach, last))

    # Answers

    def is_fit(self, name, reach, since, until):
        """Whether a server was a member, and not out, all that time."""
        world = self.world
        epochs = range(world.epoch_at(reach, since), world.epoch_at(reach, until) + 1)
        return all(world.is_member(name, reach, it) and not world.is_out(name, reach, it) for it in epochs)

    def is_renewed(self, name, reach, t):
        """Whether a server is still out after it lost its disk."""
        world = self.world
        lost = max((it for it in world.disks[name] if it < t), default=None)
        epochs = range(world.epoch_at(reach, lost), world.epoch_at(reach, t) + 1) if lost else None
        return bool(lost) and all(world.is_out(name, reach, it) for it in epochs)

    def describe(self, answer, more=""):
        return lambda: (f"{answer['node']} at {self.when(answer['sent'])}: {answer['path']} gave "
                        f"{answer['status']} {brief(answer['body'])} {more}")

    def judge_answer(self, answer):
        url, body, status, evidence = urlsplit(answer["path"]), answer["body"], answer["status"], self.describe(answer)
        if answer.get("is_bad"):
            is_refusal = 400 <= status < 500 and isinstance(body, dict) and "error" in body
            return self.check(27, is_refusal, "a bad request was not refused as it should be", evidence)
        is_final = status == 200 and all(it["status"] != "unknown" for it in outcomes_in(body))
        if url.path.startswith("/v1/"):
            self.check(28, is_final or answer["cache"] == "no-store", "a refusal or `unknown` may be cached", evidence)
        if url.path == "/healthz":
            return self.judge_health(answer)
        if url.path == "/v1/reaches":
            for it in body:
                first = self.reaches[it["reach"]]
                self.check(6, it["public_key"] == first["public_key"], "the key changed", evidence)
                self.check(25, it == first, "servers disagree about a reach", evidence)
            return
        reach, rest = (re.findall(r"^/v1/reaches/(r\d+)/(.*)", url.path) or [(None, None)])[0]
        if reach not in self.reaches:
            return
        for it in outcomes_in(body):
            self.judge_outcome(answer["node"], reach, it, evidence)
        if rest == "key.pem" and status == 200:
            self.check(6, self.reaches[reach]["public_key"] in body.replace("\n", ""), "the key changed", evidence)
        elif rest == "latest":
            self.judge_latest(answer, reach)
        elif rest == "roster" and status == 200:
            self.judge_roster(answer, reach)
        elif rest.startswith("epochs/"):
            self.judge_one(answer, reach, int(rest.split("/")[1]))
        elif rest == "epochs":
            self.judge_range(answer, reach, {name: int(it) for name, it in parse_qsl(url.query)})
        elif rest.startswith("pages") and status == 200:
            self.judge_pages(answer, reach, body if isinstance(body, list) else [body])

    def judge_outcome(self, name, reach, it, evidence):
        is_sound = it["reach"] == reach and it["time_ms"] == self.world.tick(reach, it["epoch"])
        if it["status"] == "signed":
            is_sound = is_sound and is_genuine(self.reaches[reach]["public_key"], it)
        self.check(10, is_sound, "an honest server gave an outcome that does not verify", evidence)
        if self.nodes[name].role == "relay" and self.world.standing(reach, it["epoch"]).lying_witnesses:
            is_true = is_sound and not (it["status"] == "missed" and (reach, it["epoch"]) in self.saved)
            self.check(30, is_true, "a relay passed on a lie", evidence, self.world.excuse_final(reach, it["epoch"]))

    def judge_one(self, answer, reach, epoch):
        world, status, body = self.world, answer["status"], answer["body"]
        said = body.get("status", "404") if isinstance(body, dict) else None
        is_formed = (status, said) in ((200, "signed"), (200, "missed"), (503, "unknown"), (404, "404"))
        self.check(22, is_formed and body.get("epoch", epoch) == epoch, "an outcome is ill-formed", self.describe(answer))
        has_ended = answer["sent"] > world.tick(reach, epoch + 1) + 5
        is_early = answer["t"] < world.tick(reach, epoch + 1) - 5 and not any(
            self.world.settled_at.get((reach, it), math.inf) < answer["t"] + 500 for it in (epoch + 1, epoch + 2))
        clock = "its clock was wrong" if world.was(answer["node"], ("clock",), answer["sent"], answer["t"]) else None
        if epoch < self.reaches[reach]["first_epoch"]:
            self.check(22, status == 404, "an epoch before the first was not a 404", self.describe(answer),
                       None if self.is_fit(answer["node"], reach, answer["sent"], answer["t"]) else "never in touch")
        elif has_ended and answer["sent"] > self.nodes[answer["node"]].t:
            self.check(22, status != 404, "an epoch that had ended was a 404", self.describe(answer), clock)
        elif is_early:
            self.check(22, said != "unknown", "an epoch that was open was `unknown`", self.describe(answer), clock)
        self.judge_saved(answer, reach, epoch, said)

    def judge_range(self, answer, reach, asked):
        world, epochs = self.world, [it["epoch"] for it in outcomes_in(answer["body"])]
        first = max(asked["from"], self.reaches[reach]["first_epoch"])
        least = min(asked["to"], world.epoch_at(reach, answer["sent"] - 5) - 1, first + 999)
        is_whole = epochs == list(range(first, first + len(epochs))) and least < first + len(epochs) <= max(asked["to"] + 1, first)
        is_fit = self.is_fit(answer["node"], reach, answer["sent"], answer["t"])
        clock = world.was(answer["node"], ("clock",), answer["sent"], answer["t"])
        self.check(23, answer["status"] == 200 and is_whole, "a range has the wrong epochs", self.describe(answer),
                   "its clock was wrong" if clock else None if is_fit or not epochs or epochs[0] >= first else "never in touch")
        for it in outcomes_in(answer["body"]):
            self.judge_saved(answer, reach, it["epoch"], it["status"])

    def judge_saved(self, answer, reach, epoch, said):
        """One server's word on one epoch: `signed`, `missed`, `unknown` or `404`."""
        world, name, sent = self.world, answer["node"], answer["sent"]
        role, saved, asked_in = self.nodes[name].role, self.saved.get((reach, epoch)), world.epoch_at(reach, sent)
        is_fit, has_left = self.is_fit(name, reach, sent, answer["t"]), world.has_left(name, reach, asked_in)
        is_due, excuse = sent > world.tick(reach, epoch + 1) + DUE_MS, world.excuse_final(reach, epoch)

        def evidence():
            origin = f", which {saved.node} gave signed at {self.when(saved.t)}" if saved else ""
            return f"{name} at {self.when(sent)}: {said} for {reach} epoch {epoch}{origin}"

        served = [it for it in self.served.get((name, reach, epoch), []) if it < sent]
        if served and not any(served[-1] < it < answer["t"] for it in world.disks[name]):
            if world.was(name, ("dead",), served[-1], sent):
                alone = role == "relay" and not world.standing(reach, asked_in).witnesses_up
                self.check(31 if alone else 13, said in ("signed", "missed"), "a crash made a server forget", evidence)
        if sent > world.tick(reach, epoch + 1) + 5000 and world.quiet_for(sent) > HEALED_MS:
            if (is_fit or has_left and role == "station") and epoch >= self.reaches[reach]["first_epoch"]:
                self.check(16, said in ("signed", "missed"), "no outcome 30 s after the last fault", evidence,
                           world.excuse_final(reach, epoch) if is_fit else "it has left")
        if not saved or saved.t > sent:
            return
        if self.is_renewed(name, reach, sent):
            self.check(12, said in ("signed", "unknown"), "a server that lost its disk denied a reading", evidence,
                       "the epoch was still open" if said == "404" and sent < world.tick(reach, epoch + 1) else excuse)
        if is_fit and is_due:
            self.check(17, said == "signed", f"a saved reading was {said} after it was due", evidence,
                       excuse or (None if said == "missed" else world.excuse_live(reach, asked_in)))
        if role == "station" and (is_fit or has_left or said != "unknown"):
            if has_left:
                excuse = "it has left"
            elif not is_fit and said == "404":
                excuse = "it was out"
            elif not is_due and said != "missed":
                excuse = "less than 1 s after the deadline"
            elif said != "missed":
                excuse = excuse or world.excuse_live(reach, asked_in)
            self.check(3, said == "signed", f"an honest station said {said} of a saved reading", evidence, excuse)

    def judge_latest(self, answer, reach):
        name, sent = answer["node"], answer["sent"]
        given, due = answer["body"].get("epoch") if answer["status"] == 200 else None, self.newest_due(reach, sent)
        if self.is_fit(name, reach, sent, answer["t"]) and due > 0:
            self.check(24, (given or 0) >= due, "`latest` is not the newest", self.describe(answer, f"though {due} was due"),
                       self.world.excuse_live(reach, self.world.epoch_at(reach, sent)))
        newest = self.newest[name, reach]
        _, since, before = next((it for it in reversed(newest) if it[0] < sent), (0, 0, 0))
        if given and given >= (newest[-1][2] if newest else 0):
            newest.append((answer["t"], answer["sent"], given))
        if any(since < it < answer["t"] for it in self.world.disks[name]):
            excuse = self.world.excuse_live(reach, self.world.epoch_at(reach, sent))
            self.check(12, not given or given >= before, "a server that lost its disk gave an old `latest`",
                       self.describe(answer, f"though it had given {before} itself"),
                       "it was out" if self.is_renewed(name, reach, sent) else excuse)
        elif given:
            self.check(4, given >= before, "`latest` went back", self.describe(answer, f"after {before}"))

    def judge_roster(self, answer, reach):
        world, name, roster = self.world, answer["node"], answer["body"]
        self.check(46, roster == world.rosters[reach][roster["generation"]], "two rosters of one generation",
                   self.describe(answer))
        earliest = world.roster(reach, world.epoch_at(reach, answer["sent"] - 5))["generation"]
        latest = world.roster(reach, world.epoch_at(reach, answer["t"] + 5))["generation"]
        evidence = self.describe(answer, f"though generation {earliest} was in force")
        if self.is_fit(name, reach, answer["sent"], answer["t"]):
            self.check(26, earliest <= roster["generation"] <= latest, "a roster that is not in force", evidence,
                       world.excuse_live(reach, world.epoch_at(reach, answer["sent"])))
        elif self.is_renewed(name, reach, answer["sent"]):
            self.check(12, roster["generation"] >= earliest, "a server that lost its disk gave an old roster", evidence,
                       "it was out")

    def judge_health(self, answer):
        world, node, sent = self.world, self.nodes[answer["node"]], answer["sent"]
        reach = node.reaches[0]
        if reach not in self.reaches or world.quiet_for(sent) < HEALED_MS:
            return
        epoch = world.epoch_at(reach, sent)
        if self.is_fit(node.name, reach, sent, answer["t"] + 3 * self.period):
            self.check(29, answer["status"] == 200, "a server is unhealthy 30 s after the last fault",
                       self.describe(answer), world.excuse_final(reach, epoch))
        elif node.role == "station" and world.has_left(node.name, reach, epoch - 2):
            self.check(29, answer["status"] == 503, "a station that has left is healthy", self.describe(answer))

    def judge_pages(self, answer, reach, pages):
        known = self.pages
        for signed in pages:
            page, text = signed["page"], page_text(signed["page"])
            if known.get((reach, page["first_epoch"]), (None,))[0] == signed:
                self.tally.add(50, True, "", "", None)
                continue
            epochs = range(page["first_epoch"], page["last_epoch"] + 1)
            signed_in = [it for it in epochs if (reach, it) in self.saved]
            texts = b"".join(reading_text(self.saved[reach, it].outcome) for it in signed_in)
            before = known.get((reach, page["first_epoch"] - PAGE_EPOCHS))
            previous = "0" * 64 if page["first_epoch"] == self.reaches[reach]["first_epoch"] else before and before[1]
            is_genuine_page = verifies(self.reaches[reach]["public_key"], text, signed["signature"])
            self.check(50, is_genuine_page and len(epochs) == PAGE_EPOCHS and page["previous"] == (previous or page["previous"]),
                       "a page is forged, or not of the chain", self.describe(answer))
            self.check(50, page["missed"] == [it for it in epochs if it not in signed_in]
                       and page["readings"] == hashlib.sha256(texts).hexdigest(), "a page is not true of its epochs",
                       f"{answer['node']}: {reach} page {epochs[0]} calls {page['missed'][:9]} missed, of which "
                       f"{[it for it in page['missed'] if it in signed_in][:9]} were signed",
                       self.world.excuse_final(reach, epochs[-1]))
            if (reach, epochs[0]) not in known:
                self.judge_scores(reach, page, epochs)
            known[reach, epochs[0]] = signed, hashlib.sha256(text).hexdigest()

    def judge_scores(self, reach, page, epochs):
        world = self.world
        span = world.tick(reach, epochs[0]), world.tick(reach, epochs[-1] + 1)
        excuse = next(filter(None, (world.excuse_live(reach, it) for it in epochs)), None)
        for grade in page["stations"]:
            name, evidence = grade["name"], f"{reach} page {epochs[0]}: {grade}"
            if self.nodes[name].liar or page["opinions"] < world.quorum:
                continue
            if world.was_all_along(name, ABSENT, span[0] + 10 * self.period, span[1]) and self.nodes[name].t < span[0]:
                self.check(55, grade["verdict"] == "silent", "a dead station was not flagged", evidence, excuse)
            elif sum(world.is_out(name, reach, it) for it in epochs) < PAGE_EPOCHS // 3:
                self.check(54, grade["verdict"] == "sound", "a sound gauge was flagged", evidence, excuse)

    # Streams

    def judge_stream(self, stream, reach):
        world, name, is_merged = self.world, stream.node, "reaches" not in stream.path
        events = [it for it in stream.events if not is_merged or it["body"]["reach"] == reach]
        first, label = self.reaches[reach]["first_epoch"], f"{name} {stream.path}, opened at {self.when(stream.sent)}"
        for before, it in zip([None, *events], events):
            def evidence():
                return f"{label}: {it['id']} after {before and before['id']}, at {self.when(it['t'])}: {brief(it['body'])}"

            self.judge_outcome(name, reach, it["body"], evidence)
            is_next = it["id"] == it["body"]["epoch"] and (not before or it["id"] == before["id"] + 1)
            for promise in (21,) if is_merged else (18, 4):
                self.check(promise, is_next, "a stream skipped or repeated an epoch", evidence)
        if events and stream.after is not None:
            self.check(20, events[0]["id"] == max(stream.after + 1, first), "a stream resumed at the wrong epoch",
                       f"{label} after {stream.after}: began with {events[0]['id']}")
        elif events and self.is_fit(name, reach, stream.sent, stream.t):
            earliest, latest = (world.epoch_at(reach, it) for it in (stream.sent - DUE_MS, stream.t + self.period))
            self.check(20, earliest <= events[0]["id"] <= max(latest, first), "a new stream began at the wrong epoch",
                       f"{label} in epoch {world.epoch_at(reach, stream.sent)}: began with {events[0]['id']}")
        arrivals = {it["id"]: it for it in events}
        start = max(first, world.epoch_at(reach, stream.t) + 1)
        for epoch in range(start, world.epoch_at(reach, stream.closed - DUE_MS - 50)):
            tick, event = world.tick(reach, epoch), arrivals.get(epoch)
            due = tick + self.period + DUE_MS
            if not self.is_fit(name, reach, tick, due):
                continue
            is_spent = event["t"] < tick - self.period if event else (stream.after or 0) >= epoch or (
                is_merged and bool(world.was(name, ("clock",), 0, tick)))
            if world.was(name, ("clock",), 0, tick):
                self.check(73, not is_spent, "a stream stays silent after its server's clock is right again",
                           f"{label}: {reach} epoch {epoch}, due at {self.when(due)}, "
                           + (f"was sent as {event['body']['status']} at {self.when(event['t'])}" if event else "never came"),
                           "its clock had run ahead")
            if is_spent:
                self.check(19, False, "a stream stays silent after its server's clock is right again",
                           f"{label}: nothing for {reach} epoch {epoch} by {self.when(due)}", "its clock had run ahead")
                continue
            self.check(21 if is_merged else 19, bool(event) and event["t"] <= due, "an event came late",
                       lambda: f"{label}: {reach} epoch {epoch}, due at {self.when(due)}, "
                               f"came {'at ' + self.when(event['t']) if event else 'never'}")

    # Processes, swaps, the dam and exports

    def judge_processes(self):
        exits = {it["node"]: it for it in self.lines["exit"]}
        for name, node in self.nodes.items():
            if not node.liar:
                for promise in (72, 71) if self.world.disks[name] else (72,):
                    self.check(promise, name not in exits, "a node ended by itself", lambda: (
                        f"{name} at {self.when(exits[name]['t'])}, with wait status {exits[name]['status']}: {exits[name]['log']!r}"))
        for it in self.lines["silence"]:
            node = self.nodes[it["node"]]
            if not node.liar and it["t"] < self.world.end and not self.world.was(
                    node.name, ("dead", "paused"), it["sent"] - 2000, it["t"] + 100):
                self.check(72, False, "a running node did not answer",
                           f"{node.name} at {self.when(it['sent'])}: {it['path']}: {it['error']}")

    def judge_swaps(self):
        world = self.world
        for it in self.lines["swap"]:
            leaver, took_s = self.nodes[it["leaver"]], (it["t"] - it["sent"]) / 1000
            reach = leaver.reaches[0]
            epochs = range(world.epoch_at(reach, it["sent"]), world.epoch_at(reach, it["t"]) + 1)
            trouble = next(filter(None, (world.excuse_live(reach, epoch) for epoch in epochs)), None)
            evidence = f"{leaver.name} for {it['newcomer']} at {self.when(it['sent'])}: {took_s:.1f} s, {it['errors']!r}"
            promise = 40 if leaver.role == "witness" else 38
            if trouble or world.was(it["newcomer"], ABSENT, self.nodes[it["newcomer"]].t + 1, it["t"]):
                self.check(39, it["status"] == 0, "a swap never finished", evidence, world.excuse_final(reach, epochs[-1]))
            else:
                self.check(promise, it["status"] == 0 and took_s <= 60, "a swap failed, or took over 60 s", evidence)
            if it["status"] == 0:
                self.check(promise, world.is_member(it["newcomer"], reach, epochs[-1])
                           and not world.is_member(leaver.name, reach, epochs[-1]), "a swap returned too soon", evidence)

    def judge_dam(self):
        world, last, beats = self.world, {}, {}
        for start in self.lines["dam-start"]:
            sources = [it for it in start["sources"] if not self.nodes[it].liar]
        for it in self.lines["dam"]:
            reach, before = it["reach"], last.get(it["reach"], it)
            last[reach] = it

            def evidence():
                shown = " ".join(f"{name}={it[name]}" for name in ("quality", "level_mm", "epoch", "age_ms", "heartbeat"))
                return f"at {self.when(it['t'])} the dam showed {shown}"

            beat = beats[reach] = beats[reach] if reach in beats and beats[reach]["heartbeat"] == it["heartbeat"] else it
            self.check(59, it["number"] == int(reach[1:]) and it["sent"] - beat["t"] < 2000, "the heartbeat stopped", evidence)
            readings, tick = self.readings.get((reach, it["epoch"]), {}), world.tick(reach, it["epoch"])
            if it["quality"] and it["t"] < world.end - self.period and it["epoch"]:
                self.check(56, it["level_mm"] in readings and it["epoch"] >= before["epoch"],
                           "the dam holds a level that was not signed, or went back", evidence)
                self.check(58, it["quality"] != 1 or it["sent"] < tick + 2 * self.period + 5, "an old level is good", evidence)
            if it["alarm"]:
                self.check(60, any(len(both) > 1 for both in self.readings.values()), "a false alarm", evidence)
            epoch = world.epoch_at(reach, it["sent"] - DUE_MS) - 1
            tick = world.tick(reach, epoch)
            carriers = [name for name in sources if self.is_fit(name, reach, tick, it["t"])
                        and self.served.get((name, reach, epoch), [math.inf])[0] < tick + self.period]
            if carriers and tick > start["t"] + self.period and it["quality"] != 3:
                self.check(57, it["epoch"] >= epoch, "the dam lacks a reading that an honest source had in time",
                           lambda: f"{carriers[0]} had epoch {epoch}; {evidence()}")

    def judge_exports(self):
        for it in self.lines["export"]:
            reach, outcomes = it["reach"], outcomes_in(it["lines"])
            excuse = self.world.excuse_final(reach, self.world.epoch_at(reach, it["t"]))
            epochs = [outcome["epoch"] for outcome in outcomes]
            owed = list(range(self.reaches[reach]["first_epoch"], self.world.epoch_at(reach, it["sent"])))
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
        names = {"dead": "kills", "paused": "pauses", "cut": "cuts", "clock": "clock steps"}
        counts.update(names[it["what"]] for it in self.lines["fault"] if it["on"])
