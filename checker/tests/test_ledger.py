"""The judge that knows no excuses, with each kind of fault planted while everybody is cut off."""

import pytest
from model import EPOCH, HIGHEST_MM, HONEST, ROOT, STATIONS, Model

from basincheck.judge import ledger

LIAR = STATIONS[0]
LEFT = [HONEST, "relay1"]


def faults(model: Model) -> set[str]:
    model.fault("cut", STATIONS)
    roster = {"generation": 1, "from_epoch": model.reach.first_epoch, "stations": STATIONS}
    model.answer(HONEST, f"{ROOT}/roster", model.at(EPOCH), 200, roster)
    found = ledger.audit(model.judge().evidence, model.reach, LEFT, EPOCH + 1)
    return {kind for kind, epochs in found.items() if EPOCH in epochs}


@pytest.mark.parametrize(
    ("earlier", "last_of_relay", "expected"),
    [
        ((HONEST, "unknown"), 3020, set()),
        ((LIAR, "missed"), 3020, set()),
        (("relay1", 3020), "unknown", {ledger.LOST, ledger.UNSETTLED}),
        ((LIAR, 3020), "missed", {ledger.LOST, ledger.FALSELY_MISSED}),
        ((HONEST, "missed"), 3020, {ledger.FALSELY_MISSED}),
        ((LIAR, HIGHEST_MM), 3020, {ledger.DOUBLED}),
        ((LIAR, HIGHEST_MM + 1), 3020, {ledger.DOUBLED, ledger.OUT_OF_RANGE}),
        ((LIAR, 3014), 3020, {ledger.DOUBLED, ledger.OUT_OF_RANGE}),
    ],
)
def test_each_fault_is_found(tmp_path, earlier, last_of_relay, expected):
    model = Model(tmp_path, liars=14)
    for after_ms, (server, word) in enumerate([earlier, (HONEST, 3020), ("relay1", last_of_relay)]):
        outcome = model.outcome(word) if isinstance(word, str) else model.signed(word)
        model.serve(server, outcome, 6000 + after_ms)
    assert faults(model) == expected


def test_a_server_that_never_gave_a_reading_has_lost_it(tmp_path):
    model = Model(tmp_path, liars=14)
    model.serve(LIAR, model.signed())
    model.serve(HONEST, model.signed())
    assert faults(model) == {ledger.LOST, ledger.UNSETTLED}
