"""Each promise with a planted breach, on both sides of each condition under which it is made."""

import base64
from dataclasses import replace

import pytest
from model import EPOCH, HIGHEST_MM, HONEST, ROOT, STATIONS, WITNESSES, Model, encode

from basincheck.history import Calibration, Fault
from basincheck.judge import Rule, promises
from basincheck.traces import Trace


def model_with(directory, out=0, **options) -> Model:
    """`out` honest stations are cut off, but from nobody in particular: they may have reported."""
    model = Model(directory, **options)
    model.fault("cut", STATIONS[-1 - out : -1])
    return model


def with_a_fifth_witness(model: Model) -> Model:
    model.cluster.processes["w5"] = replace(model.cluster.processes["w4"], name="w5")
    return model


def only(rule: Rule, is_broken: bool) -> set[Rule]:
    return {rule} if is_broken else set()


def test_a_faithful_history_is_clean_and_was_really_checked(tmp_path):
    model = Model(tmp_path, liars=14)
    model.stream(model.three_readings())
    model.serve("relay1", model.signed())
    model.serve(HONEST, model.signed())
    model.answer(HONEST, "/v1/reaches", model.at(EPOCH), 200, [vars(model.reach)])
    verdict = model.judge()
    assert verdict.breaches == []
    expected = Rule.UNIQUE, Rule.IN_RANGE, Rule.SAVED, Rule.IN_ORDER, Rule.ONE_KEY, Rule.ON_TIME
    assert all(verdict.checked[rule] for rule in (*expected, Rule.FINAL, Rule.STREAM_PROMPT))


@pytest.mark.parametrize(
    ("conditions", "promised"),
    [
        ({"liars": 14, "lying_witnesses": 3}, True),
        ({"liars": 14, "lying_witnesses": 4}, False),
        ({"liars": 14, "out": 1, "witnesses": 3}, True),
        ({"liars": 14, "out": 1, "witnesses": 3, "lying_witnesses": 1}, False),
        ({"liars": 14, "out": 8, "lying_witnesses": 1}, True),
        ({"liars": 14, "out": 1, "lying_witnesses": 2}, False),
    ],
)
def test_a_second_reading_that_only_a_liar_serves(tmp_path, conditions, promised):
    model = model_with(tmp_path, **conditions)
    model.serve(HONEST, model.signed(3020))
    model.serve(STATIONS[0], model.signed(3021))
    assert model.broken() == only(Rule.UNIQUE, promised)


def test_a_liars_forgery_and_rubbish_prove_nothing_but_an_honest_servers_do(tmp_path):
    model = Model(tmp_path, liars=1)
    forgery = model.signed() | {"level_mm": 9999}
    model.serve(HONEST, model.signed())
    model.serve(STATIONS[0], forgery)
    model.serve(STATIONS[0], model.outcome("missed"))
    model.answer(STATIONS[0], f"{ROOT}/latest", model.at(EPOCH), 200, "[[[")
    assert model.broken() == set()
    model.serve("relay1", forgery)
    assert model.broken() == {Rule.AUTHENTIC}


@pytest.mark.parametrize(
    ("conditions", "excess_mm", "broken"),
    [
        ({"liars": 14}, 0, set()),
        ({"liars": 14}, 1, {Rule.IN_RANGE}),
        ({"liars": 14, "lying_witnesses": 2}, 1, {Rule.IN_RANGE}),
        ({"liars": 14, "lying_witnesses": 3}, 500, set()),
        ({"liars": 14, "lying_witnesses": 3}, 501, {Rule.IN_TOLERANCE}),
        ({"liars": 14, "lying_witnesses": 4}, 500, set()),
        ({"liars": 14, "lying_witnesses": 4}, 501, {Rule.IN_TOLERANCE}),
        ({"liars": 7, "lying_witnesses": 4}, 1, {Rule.IN_RANGE}),
        ({"liars": 7, "out": 10}, 1, {Rule.IN_RANGE}),
        ({"liars": 8, "out": 10}, 500, set()),
        ({"liars": 8, "out": 10}, 501, {Rule.IN_TOLERANCE}),
    ],
)
def test_a_level_above_the_honest_range(tmp_path, conditions, excess_mm, broken):
    model = model_with(tmp_path, **conditions)
    model.serve(HONEST, model.signed(HIGHEST_MM + excess_mm))
    assert model.broken() == broken


@pytest.mark.parametrize(("leaver", "is_exact"), [("w1", True), ("w4", False)])
def test_a_swap_of_witnesses_widens_the_range_only_if_a_roster_lacks_two_honest_ones(
    tmp_path, leaver, is_exact
):
    model = with_a_fifth_witness(Model(tmp_path, liars=14, lying_witnesses=2))
    model.fault("kill", ["w5"])
    model.records.append(Fault("swap", [leaver, "w5"], model.at(EPOCH - 1), model.at(EPOCH + 2)))
    model.serve(HONEST, model.signed(HIGHEST_MM + 1))
    assert model.broken() == only(Rule.IN_RANGE, is_exact)


def test_neither_a_liars_gauge_nor_a_dead_stations_widens_the_range(tmp_path):
    model = Model(tmp_path, liars=1)
    model.serve(HONEST, model.signed(3002))
    assert model.broken() == set()
    model.fault("kill", [STATIONS[1]])
    assert model.broken() == {Rule.IN_RANGE}


@pytest.mark.parametrize(
    ("epoch", "level_mm", "is_in_range"),
    [
        (EPOCH - 1, 3020, True),
        (EPOCH - 1, 7020, False),
        (EPOCH, 3020, False),
        (EPOCH, 7020, True),
        (EPOCH, 7000 + 2 * (HIGHEST_MM - 3000), True),
        (EPOCH, 7001 + 2 * (HIGHEST_MM - 3000), False),
    ],
)
def test_the_range_goes_through_the_tables_from_their_date(tmp_path, epoch, level_mm, is_in_range):
    model = Model(tmp_path)
    table = [(0, 0), (1000, 3000), (2000, 5000)]
    model.records.append(Calibration("r01", EPOCH, dict.fromkeys(STATIONS, table)))
    model.serve(HONEST, model.signed(level_mm, epoch))
    assert model.broken() == (set() if is_in_range else {Rule.IN_RANGE})


def test_the_range_is_that_of_the_readings_own_tick(tmp_path):
    model = Model(tmp_path)
    for name in STATIONS:
        model.set_trace(name, Trace([0, model.at(EPOCH) / 1000], [3020, 4000]))
    model.serve(HONEST, model.signed(3020, EPOCH - 1))
    assert model.broken() == set()
    model.serve(HONEST, model.signed(3020))
    assert model.broken() == {Rule.IN_RANGE}


@pytest.mark.parametrize(
    ("conditions", "after_ms", "promised"),
    [
        ({"liars": 14, "lying_witnesses": 1}, 6000, True),
        ({"liars": 14}, 5999, False),
        ({"liars": 14, "lying_witnesses": 2}, 6000, False),
        ({"liars": 14, "out": 1}, 6000, False),
    ],
)
def test_a_hoarded_reading_that_an_honest_station_lacks(tmp_path, conditions, after_ms, promised):
    model = model_with(tmp_path, **conditions)
    model.serve(STATIONS[0], model.signed(), after_ms=200)
    model.serve(HONEST, model.outcome("unknown"), after_ms)
    assert model.broken() == only(Rule.SAVED, promised)


@pytest.mark.parametrize(("after_ms", "promised"), [(9_900, False), (10_100, True)])
def test_a_restarted_station_has_two_epochs_to_find_its_readings(tmp_path, after_ms, promised):
    model = Model(tmp_path)
    model.serve(HONEST, model.signed())
    for order, action in enumerate(("kill", "damage", "start")):
        model.fault(action, [HONEST], EPOCH + 2, order)
    model.serve(HONEST, model.outcome("unknown"), 10_000 + after_ms)
    assert model.broken() == only(Rule.SAVED, promised)


def test_latest_must_not_lag(tmp_path):
    model = Model(tmp_path)
    model.serve("relay1", model.signed())
    model.answer(HONEST, f"{ROOT}/latest", model.at(EPOCH + 2), 200, model.signed(epoch=EPOCH - 1))
    assert model.broken() == {Rule.SAVED}


@pytest.mark.parametrize(
    ("conditions", "promised"),
    [
        ({"liars": 14, "lying_witnesses": 1}, True),
        ({"liars": 14, "out": 8}, True),
        ({"liars": 14, "out": 8, "lying_witnesses": 1}, True),
        ({"liars": 14, "out": 8, "lying_witnesses": 2}, False),
    ],
)
def test_missed_is_said_of_a_reading_that_surfaces_later(tmp_path, conditions, promised):
    model = model_with(tmp_path, **conditions)
    model.serve(HONEST, model.outcome("missed"))
    model.serve(STATIONS[0], model.signed(), after_ms=60_000)
    assert (Rule.NO_FALSE_MISS in model.broken()) == promised


@pytest.mark.parametrize(
    ("lost_in", "was_away", "promised"),
    [(-3, False, True), (0, False, False), (2, False, True), (2, True, False)],
)
def test_an_emptied_witness_is_faulty_only_for_what_was_unsettled(
    tmp_path, lost_in, was_away, promised
):
    model = Model(tmp_path, lying_witnesses=1)
    if was_away:
        model.fault("pause", ["w3"])
    for order, action in enumerate(("kill", "damage", "start")):
        model.fault(action, ["w2"], EPOCH + lost_in, 10 + 2 * order)
    model.serve(HONEST, model.outcome("missed"))
    model.serve("relay1", model.signed(), after_ms=60_000)
    assert (Rule.NO_FALSE_MISS in model.broken()) == promised


@pytest.mark.parametrize(
    ("dead", "restarts", "promised"),
    [(STATIONS[:20], True, True), (WITNESSES, False, True), (WITNESSES[:2], True, False)],
)
def test_an_old_reading_is_owed_by_all_that_are_not_cut_off_from_it(
    tmp_path, dead, restarts, promised
):
    model = Model(tmp_path)
    model.serve("relay1", model.signed())
    model.fault("kill", dead, EPOCH + 3)
    for order, action in enumerate(("kill", "damage", "start") if restarts else ()):
        model.fault(action, [HONEST], EPOCH + 4, order)
    model.serve(HONEST, model.outcome("unknown"), 40_000)
    assert model.broken() == only(Rule.SAVED, promised)


@pytest.mark.parametrize(
    ("quorum_lost_in", "is_sound", "promised"),
    [(8, True, False), (9, True, True), (9, False, False)],
)
def test_an_old_fault_is_no_excuse_once_there_was_time_to_catch_up(
    tmp_path, quorum_lost_in, is_sound, promised
):
    model = Model(tmp_path)
    model.serve("relay1", model.signed())
    model.fault("pause", [HONEST], EPOCH, 10)
    model.fault("resume", [HONEST], EPOCH + 2, 10)
    if not is_sound:
        model.fault("kill", STATIONS[:15], EPOCH + 5)
    model.fault("kill", WITNESSES[:2], EPOCH + quorum_lost_in, 10)
    model.serve(HONEST, model.outcome("unknown"), 100_000)
    assert model.broken() == only(Rule.SAVED, promised)


def test_being_cut_off_is_no_reason_to_take_an_outcome_back(tmp_path):
    model = Model(tmp_path)
    model.serve(HONEST, model.signed())
    model.fault("cut", [HONEST], EPOCH + 2)
    model.serve(HONEST, model.outcome("unknown"), after_ms=12_000)
    assert model.broken() == {Rule.FINAL}


@pytest.mark.parametrize(("after_ms", "promised"), [(34_000, False), (36_000, True)])
def test_unknown_long_after_healing(tmp_path, after_ms, promised):
    model = model_with(tmp_path, out=15)
    model.fault("heal", STATIONS, EPOCH + 1)
    model.serve(HONEST, model.outcome("unknown"), after_ms)
    assert model.broken() == only(Rule.SETTLED, promised)


@pytest.mark.parametrize(("dead", "guessed"), [(14, False), (15, True)])
def test_a_reading_signed_with_too_few_stations_alive(tmp_path, dead, guessed):
    model = Model(tmp_path)
    model.fault("kill", STATIONS[:dead])
    model.serve(HONEST, model.signed())
    assert model.broken() == only(Rule.NEVER_GUESSED, guessed)


@pytest.mark.parametrize("bridge", [None, HONEST, "w4"])
def test_a_reading_signed_across_an_even_split(tmp_path, bridge):
    model = Model(tmp_path)
    others = [name for name in STATIONS[15:] + WITNESSES[2:] if name != bridge]
    model.fault("cut", STATIONS[:15] + WITNESSES[:2], others=others)
    model.serve(HONEST, model.signed())
    assert model.broken() == only(Rule.NEVER_GUESSED, bridge is None)


def test_a_cut_among_stations_excuses_nothing(tmp_path):
    model = Model(tmp_path)
    model.fault("cut", STATIONS[:15], others=STATIONS[15:])
    model.serve(HONEST, model.outcome("missed"))
    assert model.broken() == {Rule.ON_TIME}


def test_a_reading_from_the_future(tmp_path):
    model = Model(tmp_path)
    model.serve(HONEST, model.signed(), after_ms=-100)
    assert model.broken() == {Rule.NEVER_GUESSED}


def test_a_second_key(tmp_path):
    model = Model(tmp_path)
    other = replace(model.reach, public_key=Model(tmp_path).reach.public_key)
    model.answer(HONEST, "/v1/reaches", model.at(EPOCH), 200, [vars(other)])
    assert model.broken() == {Rule.ONE_KEY}


def test_two_rosters_for_one_generation(tmp_path):
    model = Model(tmp_path)
    for server, from_epoch in ((HONEST, 100), ("relay1", 101)):
        roster = {"generation": 1, "from_epoch": from_epoch, "stations": STATIONS}
        model.answer(server, f"{ROOT}/roster", model.at(EPOCH), 200, roster)
    assert model.broken() == {Rule.ONE_KEY}


def test_one_nonce_under_two_readings(tmp_path, monkeypatch):
    """No library will sign twice with one nonce, so here every signature is taken as valid."""
    monkeypatch.setattr("basincheck.judge.evidence.verify", lambda *_: True)
    model = Model(tmp_path)
    first, second = model.signed(), model.signed(epoch=EPOCH + 1)
    nonce = base64.b64decode(first["signature"])[: promises.NONCE_BYTES]
    model.serve(HONEST, first)
    model.serve(HONEST, second | {"signature": encode(nonce + bytes(32))})
    assert model.broken() == {Rule.FRESH_NONCE}


@pytest.mark.parametrize(
    ("conditions", "promised"),
    [
        ({"liars": 14, "lying_witnesses": 1}, True),
        ({"liars": 7, "out": 7}, True),
        ({"liars": 14, "out": 1}, False),
        ({"lying_witnesses": 2}, False),
    ],
)
def test_a_missed_epoch(tmp_path, conditions, promised):
    model = model_with(tmp_path, **conditions)
    model.serve(HONEST, model.outcome("missed"))
    assert model.broken() == only(Rule.ON_TIME, promised)


@pytest.mark.parametrize(("after_ms", "late"), [(4999, False), (5000, True)])
def test_a_reading_that_comes_after_its_deadline(tmp_path, after_ms, late):
    model = Model(tmp_path)
    model.stream(model.three_readings(), after_ms)
    assert model.broken() == only(Rule.ON_TIME, late)


@pytest.mark.parametrize("trace", [Trace([0], [None]), Trace([0], [3600])], ids=["dead", "apart"])
@pytest.mark.parametrize(("liars", "promised"), [(0, True), (14, False)])
def test_an_odd_gauge_excuses_a_miss_only_with_no_slack_left(tmp_path, trace, liars, promised):
    model = Model(tmp_path, liars=liars)
    model.set_trace(HONEST, trace)
    model.serve("relay1", model.outcome("missed"))
    assert model.broken() == only(Rule.ON_TIME, promised)


@pytest.mark.parametrize(("restart", "promised"), [(EPOCH - 3, True), (EPOCH - 2, False)])
def test_restarted_witnesses_are_out_for_two_more_epochs(tmp_path, restart, promised):
    model = Model(tmp_path)
    model.fault("kill", WITNESSES[:2], EPOCH - 5)
    model.fault("start", WITNESSES[:2], restart)
    model.serve(HONEST, model.outcome("missed"))
    assert model.broken() == only(Rule.ON_TIME, promised)


@pytest.mark.parametrize("strategy", ["bad-dealer", "hoard"])
@pytest.mark.parametrize("harm", ["kill", "cut", None])
@pytest.mark.parametrize(
    ("lying_witnesses", "emptied_too", "epochs_ago", "promised"),
    [
        (1, [], 2, False),
        (1, [], 3, True),
        (0, ["w4"], 3, True),
        (1, ["w4"], 3, False),
        (1, ["w4"], 13, True),
    ],
)
def test_an_emptied_share_is_owed_in_two_epochs_if_a_quorum_kept_its_parts(
    tmp_path, strategy, harm, lying_witnesses, emptied_too, epochs_ago, promised
):
    model = Model(tmp_path, liars=14, strategy=strategy, lying_witnesses=lying_witnesses)
    for order, action in enumerate(("kill", "damage", "start")):
        model.fault(action, [STATIONS[20], *emptied_too], EPOCH - epochs_ago, 10 + order)
    if harm:
        model.fault(harm, STATIONS[:14])
    model.serve(HONEST, model.outcome("missed"))
    assert model.broken() == only(Rule.ON_TIME, promised)


@pytest.mark.parametrize(("epochs_ago", "promised"), [(-1, True), (0, False), (1, False)])
def test_a_new_tolerance_holds_from_when_it_was_ordered(tmp_path, epochs_ago, promised):
    model = Model(tmp_path, liars=14)
    model.fault("tolerance", [], EPOCH - epochs_ago, note="0")
    model.serve(HONEST, model.outcome("missed"))
    assert model.broken() == only(Rule.ON_TIME, promised)


def test_a_swap_excuses_no_miss_and_may_not_take_for_ever(tmp_path):
    model = Model(tmp_path, liars=14)
    model.records.append(Fault("swap", STATIONS[20:22], model.at(EPOCH - 1), model.at(EPOCH + 12)))
    model.serve(HONEST, model.outcome("missed"))
    assert model.broken() == {Rule.ON_TIME, Rule.TIME_LIMIT}


@pytest.mark.parametrize(
    ("liars", "harm", "undone_by", "allowed_s"),
    [
        (14, ("kill", STATIONS), "start", 80),
        (14, ("kill", [HONEST]), "start", 80),
        (13, ("kill", [HONEST]), "start", 60),
        (14, ("kill", STATIONS[:14]), "start", 60),
        (14, ("kill", [STATIONS[20]]), "start", 60),
        (14, ("kill", [HONEST]), None, 60),
        (0, ("impair", STATIONS), "restore", 60),
        (0, ("pause", WITNESSES[:2]), "resume", 80),
        (0, ("pause", WITNESSES[:1]), "resume", 60),
        (0, ("cut", STATIONS[:15], STATIONS[15:28] + WITNESSES[:1]), "heal", 60),
        (2, ("cut", STATIONS[:16], STATIONS[16:]), "heal", 60),
        (2, ("cut", STATIONS[:16], STATIONS[16:] + WITNESSES), "heal", 80),
        (0, ("cut", STATIONS[:20], STATIONS[20:] + WITNESSES[:1]), "heal", 60),
    ],
)
@pytest.mark.parametrize("over_ms", [0, 1])
def test_a_swaps_clock_stops_only_while_too_few_are_in_reach(
    tmp_path, liars, harm, undone_by, allowed_s, over_ms
):
    """The fault lasts 20 s. It is the 21st station that leaves."""
    model = Model(tmp_path, liars=liars)
    action, names, *others = harm
    began_ms = model.at(EPOCH)
    done_ms = began_ms + allowed_s * 1000 + over_ms
    model.records.append(Fault("swap", STATIONS[20:22], began_ms, done_ms))
    model.records.append(Fault(action, names, began_ms + 5000, began_ms + 5000, *others))
    if undone_by:
        model.records.append(Fault(undone_by, names, began_ms + 25_000, began_ms + 25_000))
    assert model.broken() == only(Rule.TIME_LIMIT, over_ms > 0)


@pytest.mark.parametrize(("killed", "allowed_s"), [(14, 60), (15, 80)])
@pytest.mark.parametrize("over_ms", [0, 1])
def test_the_same_goes_for_a_swap_of_witnesses(tmp_path, killed, allowed_s, over_ms):
    model = with_a_fifth_witness(Model(tmp_path))
    began_ms = model.at(EPOCH)
    done_ms = began_ms + allowed_s * 1000 + over_ms
    model.records.append(Fault("swap", ["w4", "w5"], began_ms, done_ms))
    model.records.append(Fault("kill", STATIONS[:killed], began_ms + 5000, began_ms + 5000))
    model.records.append(Fault("start", STATIONS[:killed], began_ms + 25_000, began_ms + 25_000))
    assert model.broken() == only(Rule.TIME_LIMIT, over_ms > 0)


def test_a_swap_is_not_excused_by_a_fault_that_outlasts_it(tmp_path):
    model = Model(tmp_path, liars=14)
    model.fault("kill", [HONEST])
    model.records.append(Fault("swap", STATIONS[20:22], model.at(EPOCH), model.at(EPOCH + 13)))
    model.fault("start", [HONEST], EPOCH + 14)
    assert model.broken() == {Rule.TIME_LIMIT}


def test_a_swap_is_not_excused_by_two_cuts_that_leave_a_quorum_together(tmp_path):
    model = Model(tmp_path)
    model.records.append(Fault("swap", STATIONS[20:22], model.at(EPOCH), model.at(EPOCH + 13)))
    model.fault("cut", STATIONS[:20], EPOCH, others=STATIONS[20:] + WITNESSES[:1])
    model.fault("cut", STATIONS[:1], EPOCH, others=STATIONS[1:] + WITNESSES)
    model.fault("heal", STATIONS, EPOCH + 4)
    assert model.broken() == {Rule.TIME_LIMIT}


@pytest.mark.parametrize(("epochs", "late"), [(16, False), (17, True)])
def test_a_slow_start(tmp_path, epochs, late):
    model = Model(tmp_path)
    model.fault("up", STATIONS, EPOCH - epochs)
    model.serve(HONEST, model.signed())
    assert model.broken() == only(Rule.TIME_LIMIT, late)


def test_the_very_first_readings_are_exactly_in_range_too(tmp_path):
    model = Model(tmp_path, liars=14)
    model.fault("up", STATIONS)
    model.serve(HONEST, model.signed(HIGHEST_MM + 1))
    assert model.broken() == {Rule.IN_RANGE}


@pytest.mark.parametrize(
    ("dead", "lying_witnesses", "is_done", "owed"),
    [
        (["w2"], 0, True, True),
        (["w2", "w5"], 0, True, False),
        (["w1", "w2"], 0, True, True),
        (["w2"], 1, True, True),
        (["w1"], 0, False, True),
        (["w1", "w2"], 0, False, False),
    ],
)
def test_a_new_witness_inherits_no_fault_and_five_need_four(
    tmp_path, dead, lying_witnesses, is_done, owed
):
    model = with_a_fifth_witness(Model(tmp_path, lying_witnesses=lying_witnesses))
    done_ms = model.at(EPOCH - 1 if is_done else EPOCH + 1)
    model.records.append(Fault("swap", ["w1", "w5"], model.at(EPOCH - 5), done_ms))
    model.fault("kill", dead, EPOCH - 6)
    model.serve(HONEST, model.outcome("missed"))
    assert model.broken() == only(Rule.ON_TIME, owed)
