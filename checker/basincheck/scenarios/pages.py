"""The proof that a history is complete, as an auditor uses it."""

import json
import subprocess
from collections.abc import Iterator

from ..history import sleep_until
from ..reading import MISSED, SIGNED, Outcome, verify
from .stage import Stage, require

PAGE_EPOCHS = 72
PATIENCE_EPOCHS = 20
"""For a page to be settled and signed, once its last epoch is over."""


def export_and_audit(stage: Stage) -> None:
    """The first page has missed epochs. The export passes, and no doctored copy of it does."""
    stage.hold(3, expect=SIGNED)
    with stage.faults.killed(stage.honest()[: stage.quorum.max_faulty + 1]):
        outage = stage.hold(3, expect=MISSED)
    last = stage.reach.first_epoch + PAGE_EPOCHS - 1
    sleep_until(stage.reach.deadline_ms(last + PATIENCE_EPOCHS))

    argv = [stage.basin.program, "export", stage.basin.directory, f"--reach={stage.reach.reach}"]
    lines = [json.loads(line) for line in subprocess.check_output(argv, text=True).splitlines()]
    outcomes = {line["epoch"]: line for line in lines if "page" not in line}
    require(len(outcomes) < len(lines), "the export has no page")
    for epoch in range(stage.reach.first_epoch, last + 1):
        require(epoch in outcomes, f"the export lacks epoch {epoch}")
        exported, served = (
            Outcome.parse(outcomes[epoch]),
            stage.final_outcome(stage.relays()[0], epoch),
        )
        is_same = served and (exported.status, exported.level_mm) == (
            served.status,
            served.level_mm,
        )
        is_genuine = exported.status == MISSED or verify(exported, stage.reach.public_key)
        require(is_same and is_genuine, f"exported as {exported}, but served as {served}")

    require(_passes_audit(stage, lines), "the genuine export fails its audit")
    for what, forgery in _forgeries(lines, outcomes[last], outcomes[outage.start]):
        require(not _passes_audit(stage, forgery), f"an export {what} passes its audit")


def _forgeries(lines: list[dict], signed: dict, missed: dict) -> Iterator[tuple[str, list[dict]]]:
    def replacing(old: dict, *new: dict) -> list[dict]:
        return [each for line in lines for each in (new if line is old else [line])]

    require(signed["status"] == SIGNED, f"the page's last epoch is {signed}")
    written_off = missed | {field: signed[field] for field in ("epoch", "time_ms")}
    invented = signed | {field: missed[field] for field in ("epoch", "time_ms")}
    yield "without a reading", replacing(signed)
    yield "without a missed epoch", replacing(missed)
    yield "with a reading marked missed", replacing(signed, written_off)
    yield "with a missed epoch marked signed", replacing(missed, invented)
    yield "with another level", replacing(signed, signed | {"level_mm": signed["level_mm"] + 1})
    yield "without its page", [line for line in lines if "page" not in line]


def _passes_audit(stage: Stage, lines: list[dict]) -> bool:
    key, export = (stage.basin.directory.with_name(name) for name in ("key.pem", "export.jsonl"))
    key.write_text(stage.ask(stage.relays()[0], "key.pem").body)
    export.write_text("".join(json.dumps(line) + "\n" for line in lines))
    return subprocess.run([stage.basin.program, "audit", f"--key={key}", export]).returncode == 0
