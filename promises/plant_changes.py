"""Planted breaches of the promises on resizing, closing, parking and notices.

Each class plants in the record of one scenario. Each method's name begins with the promise that
must then be broken.
"""

import json
import re
from collections.abc import Callable
from datetime import UTC, datetime

from plant import Planting, sign
from record import outcomes_in, reading_text


class Changing(Planting):
    def __init__(self, lines: list[dict]) -> None:
        super().__init__(lines)
        self.period = self.basin["period_ms"]

    def first(self, kind: str, test: Callable[[dict], object] = lambda it: True) -> dict:
        """A line from anywhere in the run, which may be changed."""
        return self.find(test, kind, back_ms=self.swept)

    def epoch_at(self, t: float, reach: str = "r01") -> int:
        return int((t - self.basin["phases"][reach]) // self.period)

    def outcome(self, epoch: int, reach: str = "r01", **fields: object) -> dict:
        time_ms = epoch * self.period + self.basin["phases"][reach]
        return {"reach": reach, "epoch": epoch, "time_ms": time_ms, **fields}

    def add_reading(self, epoch: int) -> None:
        reading = self.outcome(epoch, status="signed", level_mm=3300)
        reading["signature"] = sign(reading_text(reading))
        self.answer(f"epochs/{epoch}", 200, reading, node="relay1")

    def hide(self, reach: str, epochs: range) -> None:
        """No client gets these epochs' outcomes."""

        def is_of_them(line: dict) -> bool:
            outcomes = outcomes_in(line.get("body"))
            return any(it.get("reach") == reach and it["epoch"] in epochs for it in outcomes)

        self.lines = [it for it in self.lines if not is_of_them(it)]

    def notice(self, kind: str) -> dict:
        return self.first("notice", lambda it: it["notice"]["kind"] == kind)["notice"]

    def drop_notices(self, kind: str) -> None:
        self.lines = [it for it in self.lines if it.get("notice", {}).get("kind") != kind]

    def add_silence(self, t: float) -> None:
        time = datetime.fromtimestamp(t / 1000, UTC).isoformat()
        line = self.first("notice")
        notice = line["notice"] | {"id": "planted", "kind": "silent", "time": time}
        self.lines.append(line | {"notice": notice})


class Resizing(Changing):
    scenario = "resized-thresholds"

    def p124_resize_fails(self) -> None:
        self.first("resize")["status"] = 1

    def p124_a_newcomer_is_not_seated(self) -> None:
        self.first("resize")["added"].append("r01-s20")

    def p124_resize_costs_an_epoch(self) -> None:
        epoch = self.epoch_at(self.first("resize")["t"])
        self.hide("r01", range(epoch, epoch + 1))

    def p125_the_old_threshold_signs(self) -> None:
        self.add_reading(self.epoch_at(self.first("fault")["t"]) + 4)

    def p102_margin_of_the_old_size(self) -> None:
        shown = self.first("fleet", lambda it: len(it["reaches"][0]["stations"]) == 9)
        shown["reaches"][0]["margin"] += 2

    def p102_stations_of_the_old_size(self) -> None:
        shown = self.find(lambda it: True, "fleet")["reaches"][0]
        shown["stations"].append(shown["stations"][0])

    def p131_alert_is_not_posted(self) -> None:
        self.drop_notices("alert")

    def p131_officer_is_not_told(self) -> None:
        self.drop_notices("stage")

    def p131_two_notices_of_one_id(self) -> None:
        self.notice("alert")["stage"] = "Another"

    def p131_forged_alert(self) -> None:
        self.change_alerts(r"(basin:level_mm</valueName><value>)", r"\g<1>1")

    def p131_officers_stage_is_public(self) -> None:
        self.change_alerts("<severity>Severe", "<severity>Extreme")

    def change_alerts(self, old: str, new: str) -> None:
        self.lines = [
            json.loads(re.sub(old, new, json.dumps(it))) if it["kind"] == "notice" else it
            for it in self.lines
        ]

    def p131_false_stage(self) -> None:
        self.notice("stage")["time"] = self.notice("alert")["time"]

    def p132_silence_is_not_told(self) -> None:
        self.drop_notices("silent")

    def p132_its_end_is_not_told(self) -> None:
        self.drop_notices("resumed")

    def p132_false_silence(self) -> None:
        self.add_silence(self.swept)

    def crests(self) -> dict:
        return self.first(
            "answer",
            lambda it: it["path"].endswith("pick=max") and str(it["body"]).count("signed") > 2,
        )

    def p133_crest_is_lost(self) -> None:
        answer = self.crests()
        header, _, *rows = answer["body"].splitlines()
        answer["body"] = "\n".join([header, *rows])

    def p133_step_twice(self) -> None:
        answer = self.crests()
        answer["body"] += answer["body"].splitlines()[-1]

    def p133_wrong_step_start(self) -> None:
        answer = self.crests()
        answer["body"] = re.sub(r"(?m)\.000Z\r?$", ".001Z", answer["body"])

    def p134_list_trails(self) -> None:
        old = self.first("answer", lambda it: it["path"] == "/v1/latest" and "signed" in str(it))
        self.lines.append(old | {"sent": self.swept, "t": self.swept + 1})

    def p134_latest_is_no_reading(self) -> None:
        answer = self.first("answer", lambda it: it["path"] == "/v1/latest" and "signed" in str(it))
        answer["body"][0]["latest"]["status"] = "unknown"


class Closing(Changing):
    scenario = "closing-in-a-flood"

    def __init__(self, lines: list[dict]) -> None:
        super().__init__(lines)
        self.listed = self.find(lambda it: it["path"] == "/v1/reaches" and "closed_from" in str(it))
        self.end = self.listed["body"][0]["closed_from"]

    def swept_at_a_relay(self, what: str) -> dict:
        return self.find(
            lambda it: it.get("is_sweep") and it["node"] == "relay1" and what in it["path"]
        )

    def p127_reading_after_the_end(self) -> None:
        self.add_reading(self.end)

    def p127_missed_after_the_end(self) -> None:
        outcome = self.outcome(self.end, status="missed")
        self.answer(f"epochs?from={self.end}&to={self.end}", 200, [outcome], node="relay1")

    def p127_unknown_after_the_end(self) -> None:
        self.answer(f"epochs/{self.end}", 503, self.outcome(self.end, status="unknown"), "relay1")

    def p127_another_end(self) -> None:
        self.listed["body"][0]["closed_from"] += 72

    def p127_closed_without_an_order(self) -> None:
        self.lines.remove(self.first("closing"))

    def p127_command_returns_before_the_end(self) -> None:
        self.first("closing")["t"] -= 30 * self.period

    def p128_relay_lacks_a_reading(self) -> None:
        answer = self.swept_at_a_relay("r01/epochs")
        answer["body"].remove(next(it for it in answer["body"] if it["status"] == "signed"))

    def p128_no_last_page(self) -> None:
        self.swept_at_a_relay("r01/pages")["body"] = []

    def p128_dam_has_a_level(self) -> None:
        self.find(lambda it: it["reach"] == "r01", "dam")["quality"] = 6

    def p128_fleet_lists_it(self) -> None:
        self.lines.append(self.first("fleet") | {"sent": self.swept, "t": self.swept + 1})

    def p132_closed_reach_is_silent(self) -> None:
        self.add_silence(self.swept)


class Parking(Changing):
    scenario = "parked-during-swaps"

    def __init__(self, lines: list[dict]) -> None:
        super().__init__(lines)
        self.parking = self.first("parking")

    def p129_dams_reach_is_late(self) -> None:
        epoch = self.epoch_at(self.parking["t"], "r02") - 5
        self.hide("r02", range(epoch, epoch + 1))

    def p129_new_flood_is_not_served(self) -> None:
        epoch = self.epoch_at(self.parking["t"], "r03") - 5
        self.hide("r03", range(epoch, epoch + 1))

    def p129_no_turn(self) -> None:
        self.hide("r05", range(self.epoch_at(self.parking["t"], "r05") + 1))

    def p130_parked_epoch_stays_unknown(self) -> None:
        epoch = self.epoch_at(self.parking["since"], "r05") + 3
        self.answer("", 503, self.outcome(epoch, "r05", status="unknown"), node="relay1")
        self.lines[-1]["path"] = f"/v1/reaches/r05/epochs/{epoch}"


class Crowding(Changing):
    scenario = "crowded-servers"

    def p135_crash_makes_a_relay_forget(self) -> None:
        killed = self.first("fault", lambda it: it["node"] == "relay1")["t"]
        epoch = self.epoch_at(killed) - 3
        self.answer(f"epochs/{epoch}", 503, self.outcome(epoch, status="unknown"), node="relay1")
        self.lines[-1] |= {"sent": killed + self.period, "t": killed + self.period + 1}
