"""Judges a record by the honest gauges' traces and the times of the faults, and by nothing else.

An epoch's honest range is that of the honest stations that can have reported it. A bracket is owed
if 15 of them, three honest witnesses and one of the dam's honest sources were not out.
"""

import bisect
import itertools
import math
from collections import Counter, defaultdict
from typing import Any

from .scenes import LEAVER, NEWCOMER, SCENES, WITNESSES

Line = dict[str, Any]
GOOD, BRACKETED, NONE = 1, 6, -(2**31)
MAX_BOUND_MM, TOLERANCE_MM = 100, 500
ENOUGH_REPORTS, ENOUGH_WITNESSES = 15, 3
FEED_MS, FEED_PATIENCE_MS = 1200, 4000
"""A warning follows the deadline by the first, and may wait the second if a witness is out."""
OUT_EPOCHS = 2
"""So long a process counts as out after it has come back."""
MINUTE_MS, HOUR_MS = 60_000, 3_600_000


class Judge:
    def __init__(self, lines: list[Line]):
        self.lines: dict[str, list[Line]] = defaultdict(list)
        for line in lines:
            self.lines[line["kind"]].append(line)
        self.scene = self.lines["scene"][0]
        self.period_ms, self.first_epoch = self.scene["period_ms"], self.scene["first_epoch"]
        self.checked: Counter[str] = Counter()
        self.notes: Counter[str] = Counter()
        self.breaches: dict[str, list[str]] = defaultdict(list)
        self.demand("the scene ran to its end", bool(self.lines["end"]), lines[-1])
        self.end_ms = self.lines["end"][0]["at_ms"] if self.lines["end"] else lines[-1]["at_ms"]
        self.epochs = range(self.first_epoch, self.end_ms // self.period_ms - 1)
        self.dead, self.absent = self.spans(lines, ["kill"]), self.spans(lines, ["kill", "cut"])
        self.swap_ms = [math.inf, math.inf]
        for line in self.lines["order"] + self.lines["ordered"]:
            if line["what"] == "swap":
                self.swap_ms[line["kind"] == "ordered"] = line["at_ms"]
        for line in self.lines["ordered"]:
            self.demand("orders are carried out", line["code"] == 0, line)
        for dam in self.scene["dams"]:
            self.judge_dam(dam)
        self.judge_warnings()
        self.judge_views()
        self.judge_kept_reports()

    def demand(self, rule: str, holds: bool, line: Line) -> None:
        self.checked[rule] += 1
        if not holds:
            at = line["at_ms"] / self.period_ms - self.first_epoch
            self.breaches[rule].append(f"at {at:.2f}: {line}"[:600])

    def report(self) -> str:
        rows = []
        for rule, count in sorted(self.checked.items()):
            found = self.breaches.get(rule, [])
            rows.append(f"  {'BROKEN' if found else 'held':6} {len(found):4} of {count:5}  {rule}")
            rows += [f"         {it}" for it in found[:3]]
        return "\n".join(rows + [f"  {note}: {it}" for note, it in sorted(self.notes.items())])

    @staticmethod
    def spans(lines: list[Line], faults: list[str]) -> dict[str, list[list[float]]]:
        spans: dict[str, list[list[float]]] = defaultdict(list)
        cut: list[list[float]] = []
        for line in lines:
            if line["kind"] in faults:
                for name in line["names"]:
                    spans[name].append([line["at_ms"], math.inf])
                    cut += spans[name][-1:] * (line["kind"] == "cut")
            elif line["kind"] in ("start", "mend"):
                ended = [spans[name][-1] for name in line["names"]] if "names" in line else cut
                for span in ended:
                    span[1] = line["at_ms"]
        return spans

    def is_in(self, name: str, epoch: int) -> bool:
        tick_ms, slack_ms = epoch * self.period_ms, OUT_EPOCHS * self.period_ms
        return name not in self.scene["lying"] and not any(
            begin < tick_ms + self.period_ms and tick_ms < end + slack_ms
            for begin, end in self.absent.get(name, [])
        )

    def honest_range(self, epoch: int) -> tuple[float, float]:
        """Without any honest report, every level is infinitely far from it."""
        tick_ms, levels_mm = epoch * self.period_ms, []
        for name, trace in self.scene["honest_mm"].items():
            is_dead = any(a < tick_ms < b - self.period_ms for a, b in self.dead.get(name, []))
            has_left = name == LEAVER and tick_ms > self.swap_ms[1] + self.period_ms
            is_to_come = name == NEWCOMER and tick_ms < self.swap_ms[0]
            if not (is_dead or has_left or is_to_come):
                levels_mm.append(trace[max(0, min(epoch - self.first_epoch, len(trace) - 1))])
        return min(levels_mm, default=math.inf), max(levels_mm, default=-math.inf)

    def is_owed(self, epoch: int, sources: list[str]) -> bool:
        """The swapped seat counts once. A swap excuses nothing."""
        seats = [name for name in self.scene["honest_mm"] if name != LEAVER]
        return (
            sum(self.is_in(it, epoch) for it in seats) >= ENOUGH_REPORTS
            and sum(self.is_in(it, epoch) for it in WITNESSES) >= ENOUGH_WITNESSES
            and any(self.is_in(it, epoch) for it in sources)
        )

    def is_narrow(self, epoch: int) -> bool:
        low_mm, high_mm = self.honest_range(epoch)
        return high_mm - low_mm <= TOLERANCE_MM

    def judge_level(self, via: str, quality: int, level: Line, line: Line) -> None:
        low_mm, high_mm = self.honest_range(level["epoch"])
        off_mm = max(0, low_mm - level["level_mm"], level["level_mm"] - high_mm)
        limit_mm = MAX_BOUND_MM if quality == GOOD else TOLERANCE_MM
        self.demand(f"{via}: quality {quality} is within {limit_mm} mm", off_mm <= limit_mm, line)
        self.demand(f"{via}: a level is within its bound", off_mm <= level["bound_mm"], line)
        worst = f"worst error in mm at quality {quality}"
        self.notes[worst] = max(self.notes[worst], int(min(off_mm, -NONE)))

    def judge_bracket(self, via: str, epoch: int, bracket: Line, line: Line) -> None:
        low_mm, high_mm = self.honest_range(epoch)
        meets = bracket["low_mm"] <= high_mm and low_mm <= bracket["high_mm"]
        self.demand(f"{via}: a bracket meets the honest range", meets, line)

    def judge_dam(self, dam: str) -> None:
        starts = [it["at_ms"] for it in self.lines["dam-started"] if it["dam"] == dam]
        ends = [it["at_ms"] for it in self.lines["dam-killed"] if it["dam"] == dam]
        polls = [it for it in self.lines["registers"] if it["dam"] == dam]
        messages = [it for it in self.lines["mqtt"] if it["dam"] == dam]
        self.demand("every dam was polled", bool(polls), self.scene)
        # A level that came and went between two polls is still in the messages.
        told = [it["message"][key] for it in messages for key in ("reading", "bracketed")]
        course = defaultdict(set)
        for level in filter(None, polls + told):
            course[level["epoch"]].add(level["level_mm"])
        for begin_ms, end_ms in zip(starts, [*ends, self.end_ms], strict=False):
            life = [it for it in polls if begin_ms <= it["at_ms"] and it["done_ms"] < end_ms]
            self.judge_levels(life, course)
            self.judge_deadlines(dam, life, begin_ms, end_ms)
        self.judge_messages(messages, polls, ends)

    def judge_levels(self, life: list[Line], course: dict[int, set[int]]) -> None:
        for last, poll in zip([None, *life], life, strict=False):
            quality = poll["quality"]
            self.notes[f"polls at quality {quality}"] += 1
            self.demand("no conflict or other datum shows", quality not in (3, 5), poll)
            if self.scene["is_healthy"]:
                self.demand("a healthy reach never shows 6", quality != BRACKETED, poll)
            if poll["low_mm"] != NONE:
                self.judge_bracket("Modbus", poll["bracket_epoch"], poll, poll)
                self.judge_age(poll["bracket_epoch"], poll)
            if quality in (GOOD, BRACKETED):
                self.judge_level("Modbus", quality, poll, poll)
                self.judge_age(poll["epoch"], poll)
            if quality == BRACKETED:
                self.judge_move(last, poll)
            if last:
                self.demand("the epoch never goes back", last["epoch"] <= poll["epoch"], poll)
            if poll["is_steady"]:
                self.judge_rise(course, last, poll)
                self.judge_metrics(poll)

    def judge_age(self, epoch: int, poll: Line) -> None:
        is_fresh = poll["at_ms"] <= (epoch + 2) * self.period_ms
        self.demand("nothing shown is over two periods old", is_fresh, poll)

    def judge_move(self, last: Line | None, poll: Line) -> None:
        level_mm, (low_mm, high_mm) = poll["level_mm"], self.honest_range(poll["epoch"])
        if poll["is_steady"]:
            is_inside = poll["low_mm"] <= level_mm <= poll["high_mm"]
            is_narrow = poll["high_mm"] - poll["low_mm"] <= TOLERANCE_MM
            self.demand("quality 6 is in a narrow bracket", is_inside and is_narrow, poll)
        if last and last["level_mm"] not in (NONE, level_mm):
            is_towards = level_mm <= high_mm if level_mm > last["level_mm"] else level_mm >= low_mm
            self.demand("quality 6 never moves away from the range", is_towards, poll)

    def judge_rise(self, course: dict[int, set[int]], last: Line | None, poll: Line) -> None:
        """It is the slope from a level that this dam showed 6 to 60 epochs before."""
        if poll["rise"] == NONE:
            return
        has_expired = last and (last["quality"], poll["quality"]) == (GOOD, BRACKETED)
        if last and has_expired and last["rise"] == poll["rise"]:
            self.notes["rates that were still those of a level that had just expired"] += 1
            return
        slopes = (
            (poll["level_mm"] - mm) * HOUR_MS / (epochs * self.period_ms)
            for epochs in range(6, 61)
            for mm in course.get(poll["epoch"] - epochs, ())
        )
        is_right = any(abs(it - poll["rise"]) <= 1 for it in slopes)
        self.demand("the rate of rise is that of the levels shown", is_right, poll)

    def judge_metrics(self, poll: Line) -> None:
        if metrics := poll["metrics"]:
            names = {name: name for name in ("quality", "level_mm")}
            names |= {"bracket_low_mm": "low_mm", "bracket_high_mm": "high_mm"}
            names |= {"rise_mm_per_hour": "rise"}
            agree = all(metrics.get(name, NONE) == poll[it] for name, it in names.items())
            self.demand("the metrics agree with the registers", agree, poll)

    def judge_deadlines(self, dam: str, life: list[Line], begin_ms: int, end_ms: int) -> None:
        """A dam owes each epoch that begins after its start, at the deadline's first poll."""
        times_ms, sources = [it["at_ms"] for it in life], self.scene["dams"][dam]
        for epoch in self.epochs:
            deadline_ms = (epoch + 1) * self.period_ms
            if not (
                begin_ms <= epoch * self.period_ms
                and deadline_ms + self.period_ms // 4 < end_ms
                and self.is_owed(epoch, sources)
            ):
                continue
            index = bisect.bisect_left(times_ms, deadline_ms)
            is_answered = index < len(life) and times_ms[index] < deadline_ms + self.period_ms // 4
            self.demand("a dam answers", is_answered, {"at_ms": deadline_ms, "dam": dam})
            if not is_answered:
                continue
            poll, (low_mm, high_mm) = life[index], self.honest_range(epoch)
            is_true = low_mm <= poll["low_mm"] and poll["high_mm"] <= high_mm
            has_bracket = poll["bracket_epoch"] > epoch or (
                poll["bracket_epoch"] == epoch and is_true
            )
            self.demand("each deadline has a bracket inside the range", has_bracket, poll)
            if self.is_narrow(epoch):
                has_level = poll["quality"] in (GOOD, BRACKETED) and poll["epoch"] >= epoch
                self.demand("each deadline has a level", has_level, poll)
                self.notes["deadlines judged of restarted dams"] += dam.startswith("restarts")
                until = bisect.bisect_left(times_ms, deadline_ms + self.period_ms * 9 // 10)
                for later in life[index:until] if self.is_owed(epoch + 1, sources) else []:
                    is_shown = later["quality"] in (GOOD, BRACKETED)
                    if self.is_narrow(epoch + 1):
                        self.demand("no gap between two such deadlines", is_shown, later)

    def judge_messages(self, messages: list[Line], polls: list[Line], kills_ms: list[int]) -> None:
        told = set()
        for line in messages:
            message = line["message"]
            good = message["good_until_ms"] and message | message["reading"]
            for quality, level in ((GOOD, good), (BRACKETED, message["bracketed"])):
                if level:
                    self.judge_level("MQTT", quality, level, line)
                    is_timely = level["good_until_ms"] <= (level["epoch"] + 2) * self.period_ms
                    self.demand("MQTT: a level is good for two periods", is_timely, line)
                    told.add((quality, level["epoch"], level["level_mm"]))
            if bracket := message["bracket"]:
                self.judge_bracket("MQTT", bracket["epoch"], bracket, line)
        shown = {(it["quality"], it["epoch"], it["level_mm"]): it for it in reversed(polls)}
        for level, poll in shown.items():
            is_cut_short = any(0 < it - poll["at_ms"] < 1000 for it in [*kills_ms, self.end_ms])
            if level[0] in (GOOD, BRACKETED) and not is_cut_short and poll["at_ms"] < self.end_ms:
                self.demand("MQTT has each level of the registers", level in told, poll)

    def judge_warnings(self) -> None:
        """The feed is read four times a period."""
        stages_mm, alerts = self.scene["stages_mm"], self.lines["alert"]
        for alert in alerts:
            low_mm, high_mm = self.honest_range(int(alert["values"]["epoch"]))
            self.notes["alerts that rest on a bracket"] += "low_mm" in alert["values"]
            stage_mm = stages_mm.get(alert["severity"], NONE)
            self.demand("no warning is false", stage_mm <= high_mm + MAX_BOUND_MM, alert)
            reached = [mm for mm in stages_mm.values() if stage_mm < mm <= low_mm]
            self.notes["alerts below the stage that all honest gauges had"] += bool(reached)
        for epoch in self.epochs:
            due_ms = (epoch + 1) * self.period_ms + FEED_MS + self.period_ms // 4
            if sum(self.is_in(it, epoch) for it in WITNESSES) < len(WITNESSES):
                due_ms += FEED_PATIENCE_MS
            since = range(epoch, due_ms // self.period_ms + 1)
            low_mm = min(self.honest_range(it)[0] for it in since)
            reached_mm = max((mm for mm in stages_mm.values() if mm <= low_mm), default=None)
            if reached_mm and due_ms < self.end_ms and self.is_owed(epoch, ["relay1"]):
                standing = [it["severity"] for it in alerts if it["at_ms"] <= due_ms][-1:]
                is_out = any(stages_mm.get(it, NONE) >= reached_mm for it in standing)
                self.demand("the warning is out", is_out, {"at_ms": due_ms, "standing": standing})

    def may_equivocate(self) -> bool:
        """Two servers may then hold different reports of one liar."""
        return SCENES[self.scene["name"]].strategy in ("equivocate", "mixed")

    def judge_views(self) -> None:
        registers = defaultdict(set)
        for poll in self.lines["registers"]:
            key = poll["bracket_epoch"], poll["bracket_reports"]
            registers[key].add((poll["low_mm"], poll["high_mm"]))
        for line in self.lines["view"]:
            view = line["view"]
            self.notes[f"{view}: unconfirmed"] += bool(line["unconfirmed"])
            if bracket := line["bracket"]:
                self.judge_bracket(view, bracket["epoch"], bracket, line)
                ends = registers.get((bracket["epoch"], bracket["reports"]))
                if ends and not self.may_equivocate():
                    agree = (bracket["low_mm"], bracket["high_mm"]) in ends
                    self.demand(f"{view}: it agrees with the registers", agree, line)

    def judge_kept_reports(self) -> None:
        """At the end, the relay has each minute's crest of each station that was cut off."""
        traces, served = self.scene["honest_mm"], defaultdict(list)
        # Until then a reach may lack its tables.
        watched_from_ms = min((it["at_ms"] for it in self.lines["dam-started"]), default=0)
        for line in self.lines["reports"]:
            epoch = line["epoch"]
            for name, level_mm in line["levels_mm"]:
                if name in traces and epoch * self.period_ms > watched_from_ms:
                    is_true = level_mm == traces[name][epoch - self.first_epoch]
                    self.demand("an honest report is its gauge's level", is_true, line)
                    served[name, epoch * self.period_ms // MINUTE_MS].append(level_mm)
        crests: dict[tuple[str, int], int] = defaultdict(lambda: NONE)
        for cut in self.lines["cut"] if self.lines["mend"] else []:
            for name, epoch in itertools.product(cut["names"], self.epochs):
                tick_ms, dead = epoch * self.period_ms, self.dead.get(name, [])
                if cut["at_ms"] < tick_ms < self.lines["mend"][0]["at_ms"] and not any(
                    a - self.period_ms < tick_ms < b + self.period_ms for a, b in dead
                ):
                    key = name, tick_ms // MINUTE_MS
                    crests[key] = max(crests[key], traces[name][epoch - self.first_epoch])
        for (name, minute), crest_mm in crests.items():
            line = {"at_ms": minute * MINUTE_MS, name: served[name, minute], "crest": crest_mm}
            is_kept = max(served[name, minute], default=NONE) >= crest_mm
            self.demand("a cut-off station's crest comes back", is_kept, line)
