"""Plants one breach at a time in a record, to show that the judge can fail."""

from collections.abc import Callable

from .judge import BRACKETED, GOOD, NONE, Judge, Line


def shifted(line: Line, by_mm: int, *fields: str) -> Line:
    return {field: line[field] + by_mm for field in fields}


# The rule that must then break more often, the kind of line, and what becomes of each such line.
PLANTS: list[tuple[str, str, Callable[[Line], Line]]] = [
    (
        "Modbus: quality 1 is within 100 mm",
        "registers",
        lambda it: shifted(it, 200, "level_mm") | {"quality": GOOD},
    ),
    (
        "Modbus: quality 6 is within 500 mm",
        "registers",
        lambda it: shifted(it, 600, "level_mm") | {"quality": BRACKETED},
    ),
    (
        "quality 6 never moves away from the range",
        "registers",
        lambda it: shifted(it, it["at_ms"] % 300, "level_mm") | {"quality": BRACKETED},
    ),
    (
        "each deadline has a bracket inside the range",
        "registers",
        lambda it: shifted(it, -1, "bracket_epoch"),
    ),
    ("each deadline has a level", "registers", lambda _: {"quality": 2}),
    ("the rate of rise is that of the levels shown", "registers", lambda _: {"rise": NONE + 1}),
    ("MQTT has each level of the registers", "mqtt", lambda _: {"kind": "lost"}),
    ("the warning is out", "alert", lambda it: {"at_ms": it["at_ms"] + 20_000}),
]


def overlooked(lines: list[Line]) -> list[str]:
    before, rules = Judge(lines).breaches, []
    for rule, kind, change in PLANTS:
        planted = [it | change(it) if it["kind"] == kind else it for it in lines]
        if len(Judge(planted).breaches[rule]) <= len(before[rule]):
            rules.append(rule)
    return rules
