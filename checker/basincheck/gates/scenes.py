"""The river, the liars and the faults of each scene. Times are in epochs from the traces' start."""

import bisect
import random
from collections.abc import Sequence
from dataclasses import dataclass

# The Guadalupe at Kerrville, Texas, on 4 July 2025, from 04:45 CDT, every 15 minutes.
# U.S. Geological Survey, site 08166200.
FLOOD_MM = [543, 555, 555, 1573, 2795, 4453, 7952, 9815, 10452, 10388, 9696, 8458, 7099, 5831]
FLOOD_MM += [4599, 4188, 3801, 3606]
FLOOD_STEP_S = 900
RIVER_S_PER_EPOCH = 240
FLOOD_BEGINS, LAST_EPOCH = 10, 76
STAGES_MM = {"Minor": 3000, "Severe": 6000, "Extreme": 9000}
DATUM, DATUM_MM = "NAVD88", 480_000

STATIONS = [f"r01-s{number:02}" for number in range(1, 31)]
HONEST, LIARS = STATIONS[:16], STATIONS[16:]
LEAVER, NEWCOMER = "r01-s16", "r01-s31"
WITNESSES = [f"w{number}" for number in range(1, 6)]
LIES_MM = {"none": [0], "high": [9000], "low": [-9000], "near": [450], "turns": [-450, 450, 90]}

DAMS = {
    "relays": ["relay2", "relay1"],
    "witnesses": WITNESSES,
    "stations": ["r01-s30", "r01-s01", "r01-s02"],
    "restarts": ["relay2", "relay1", "w1"],
    "restarts-on-stations": ["r01-s01"],
    "relay2": ["relay2"],
}
RESTARTED_DAMS = ["restarts", "restarts-on-stations"]

Step = tuple[float, str, list[str]]
ORDINARY_DAY: list[Step] = [
    *[(at, "restart-dams", []) for at in (14.1, 28.5, 33.95, 38.02, 42.7, 50.3, 70.4)],
    (30.9, "restart", ["w2"]),
    (35.05, "restart", ["w3"]),
]
DISASTER: list[Step] = [
    (26.5, "kill", HONEST[14:15]),
    (46.02, "cut", HONEST[12:14]),
    (52.5, "kill", HONEST[7:12]),
    (56.5, "cut", HONEST[1:7]),
    (59.5, "cut", [HONEST[0], NEWCOMER]),
    (63.5, "mend", []),
    (63.5, "start", HONEST[7:12]),
    (71.5, "start", HONEST[14:15]),
]
OUTAGE_AT_THE_CREST: list[Step] = [
    (30.5, "cut", [*HONEST[:15], NEWCOMER]),
    (36.5, "restart", HONEST[:5]),
    (37.5, "calibrate", []),
    (44.5, "restart", HONEST[3:10]),
    (54.5, "mend", []),
    (56.6, "restart", HONEST[8:13]),
    (57.6, "restart", ["relay1", "w1"]),
]


@dataclass(frozen=True)
class Scene:
    lie: str
    strategy: str | None = None
    """Of the 14 liars. Without one they run the ordinary program on false traces."""
    lying_witness: str | None = None
    is_calibrated: bool = False
    crossing_s: int = 20
    """The river's time from the first gauge to the last. Each second is up to 4 mm."""
    swap_at: float = 12.3
    disaster: Sequence[Step] = tuple(DISASTER)
    more_steps: Sequence[Step] = ()

    @property
    def is_healthy(self) -> bool:
        return self.lie == "none"

    def strategies(self) -> dict[str, str]:
        named = dict.fromkeys(LIARS, self.strategy) | {"w5": self.lying_witness}
        named["relay2"] = None if self.is_healthy else "false-history"
        return {name: strategy for name, strategy in named.items() if strategy}

    def steps(self) -> list[Step]:
        return sorted([*ORDINARY_DAY, (self.swap_at, "swap", []), *self.disaster, *self.more_steps])

    def zero_mm(self, station: str) -> int:
        """What the station's table adds to its trace."""
        return DATUM_MM + 13 * int(station[-2:]) if self.is_calibrated else 0

    def trace_mm(self, station: str) -> list[int]:
        """One row for each epoch."""
        chance = random.Random(station)
        lag_s = chance.uniform(0, self.crossing_s)
        lies_mm = LIES_MM[self.lie if station in LIARS else "none"]
        base_mm = DATUM_MM * self.is_calibrated - self.zero_mm(station)
        return [
            river_mm((epoch - FLOOD_BEGINS) * RIVER_S_PER_EPOCH - lag_s)
            + (base_mm + chance.randint(-8, 8) + lies_mm[epoch % len(lies_mm)])
            for epoch in range(LAST_EPOCH + 1)
        ]


def river_mm(at_s: float) -> int:
    times_s = range(0, len(FLOOD_MM) * FLOOD_STEP_S, FLOOD_STEP_S)
    row = min(max(bisect.bisect(times_s, at_s), 1), len(FLOOD_MM) - 1)
    part = min(max((at_s - times_s[row - 1]) / FLOOD_STEP_S, 0), 1)
    return round(FLOOD_MM[row - 1] + part * (FLOOD_MM[row] - FLOOD_MM[row - 1]))


SCENES = {
    "healthy": Scene("none", is_calibrated=True, disaster=(), more_steps=[(32.4, "calibrate", [])]),
    "far": Scene("high", is_calibrated=True, more_steps=((22.4, "calibrate", []),)),
    "near": Scene("near", more_steps=((20.5, "kill", ["w5"]),)),
    "silent": Scene(
        "high", "silent", "silent", crossing_s=200, more_steps=((39.5, "restart", WITNESSES[:4]),)
    ),
    "equivocating": Scene("near", "equivocate", "equivocate", is_calibrated=True),
    "alternating": Scene("turns", "mixed", "mixed", crossing_s=80),
    "two-witnesses-dead": Scene(
        "low", "selective", more_steps=[(37.5, "kill", ["w4", "w5"]), (67.5, "start", ["w4", "w5"])]
    ),
    "restarts-beside-two-dead": Scene("low", more_steps=[(27.5, "kill", ["w4", "w5"])]),
    "unsigned-calibration": Scene(
        "high", "silent", is_calibrated=True, more_steps=[(31.4, "calibrate", [])]
    ),
    "unsigned-swap": Scene("high", "silent", swap_at=25.3),
    "outage": Scene("low", "equivocate", is_calibrated=True, disaster=OUTAGE_AT_THE_CREST),
}
