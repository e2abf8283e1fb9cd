"""A dam's time, which is the witnesses' word whatever its own clock and its sources say."""

import contextlib
import time

import pytest

from support.basin import small_basin
from support.clock import Clock
from support.dam import GOOD, MISSED, NO_READING, TIME_UNVERIFIED, run_dam
from support.source import KEY_PEM, PERIOD_MS, SECRET, WITNESSES, ScriptedSource, epoch_now, reading
from support.system import get_json, wait_for
from support.witnesses import Witness, challenge_answer, voucher

HOUR_S = 3600
HOUR_EPOCHS = HOUR_S * 1000 // PERIOD_MS


def qualities(dam, seconds: float) -> set[int]:
    until = time.monotonic() + seconds
    return {dam.block().quality for _ in iter(lambda: time.monotonic() < until, False)}


def assert_good_with_its_true_age(dam, source):
    # The reading is then at least half a period old, and has a whole one to live.
    time.sleep((PERIOD_MS / 2 - time.time() * 1000) % PERIOD_MS / 1000)
    sent = reading(epoch_now(), 3412)
    source.send(sent)
    dam.wait_until(quality=GOOD, epoch=sent["epoch"])
    least_ms = time.time() * 1000 - sent["time_ms"]
    age_ms = dam.block().age_ms
    assert least_ms - 2 <= age_ms <= time.time() * 1000 - sent["time_ms"] + PERIOD_MS / 4


def replay_an_hour_late(source):
    source.send(*(reading(epoch_now() - HOUR_EPOCHS + later, 1) for later in range(2)))


@pytest.mark.parametrize("errors_s", [(-HOUR_S, -1, HOUR_S), (HOUR_S, 0, -HOUR_S)])
def test_the_age_is_true_whatever_the_dams_clock_shows(tmp_path, errors_s):
    clock = Clock(tmp_path, errors_s[0])
    with ScriptedSource() as source, contextlib.ExitStack() as stack:
        with clock.for_new_processes():
            dam = stack.enter_context(run_dam(tmp_path, KEY_PEM, None, [source.address]))
        replay_an_hour_late(source)
        assert qualities(dam, 1) <= {TIME_UNVERIFIED, NO_READING}
        for error_s in errors_s:
            clock.set(error_s)
            assert_good_with_its_true_age(dam, source)


def test_a_jump_of_the_clock_leaves_the_time_unverified_until_two_witnesses_answer(tmp_path):
    clock = Clock(tmp_path)
    with ScriptedSource() as source, contextlib.ExitStack() as stack:
        with clock.for_new_processes():
            dam = stack.enter_context(run_dam(tmp_path, KEY_PEM, PERIOD_MS, [source.address]))
        assert_good_with_its_true_age(dam, source)
        source.witnesses = [WITNESSES[0], WITNESSES[0], Witness(), Witness()]
        clock.set(60)
        assert qualities(dam, 2) == {TIME_UNVERIFIED}
        assert dam.block().age_ms == 2**32 - 1
        source.witnesses = WITNESSES[:2]
        assert_good_with_its_true_age(dam, source)


@pytest.mark.parametrize("offset", [16, 104])
def test_a_machine_that_is_restored_or_moved_shows_no_level_until_it_has_asked_again(
    tmp_path, monkeypatch, offset
):
    device = tmp_path / "vmclock"
    device.write_bytes(bytes(4096))
    monkeypatch.setenv("BASIN_VMCLOCK", str(device))
    with ScriptedSource() as source, run_dam(tmp_path, KEY_PEM, PERIOD_MS, [source.address]) as dam:
        assert_good_with_its_true_age(dam, source)
        source.witnesses = []
        with device.open("r+b") as file:
            file.write(bytes(offset) + b"\x01")
        time.sleep(0.02)
        assert qualities(dam, 1) == {TIME_UNVERIFIED}
        source.witnesses = WITNESSES
        assert_good_with_its_true_age(dam, source)


def test_answers_to_another_nonce_do_not_tell_the_time(tmp_path):
    with ScriptedSource() as source:
        recorded = source.answers("ab" * 32)
        source.answers = lambda *_: recorded
        with run_dam(tmp_path, KEY_PEM, PERIOD_MS, [source.address]) as dam:
            source.send(reading(epoch_now() + 1, 3412))
            assert qualities(dam, 2) == {TIME_UNVERIFIED}


@pytest.mark.parametrize("lie_s", [-HOUR_S, HOUR_S])
def test_one_lying_witness_changes_nothing(tmp_path, lie_s):
    with (
        ScriptedSource([Witness(lie_s * 1000), *WITNESSES[:3]]) as source,
        run_dam(tmp_path, KEY_PEM, PERIOD_MS, [source.address]) as dam,
    ):
        replay_an_hour_late(source)
        assert qualities(dam, 1) <= {TIME_UNVERIFIED, NO_READING}
        assert_good_with_its_true_age(dam, source)


class BusySource(ScriptedSource):
    def process_request_thread(self, *arguments):
        time.sleep(PERIOD_MS / 3000)
        super().process_request_thread(*arguments)


def test_the_age_does_not_depend_on_how_soon_this_process_runs(tmp_path):
    with BusySource() as source, run_dam(tmp_path, KEY_PEM, PERIOD_MS, [source.address]) as dam:
        dam.wait_until(quality=NO_READING)
        assert_good_with_its_true_age(dam, source)


@contextlib.contextmanager
def thief_and_honest_source():
    """The thief holds an old voucher and its witnesses' keys, and passes challenges on."""
    former = [Witness(-HOUR_S * 1000) for _ in range(4)]
    with ScriptedSource(former) as thief, ScriptedSource() as honest:
        honest.voucher = voucher(SECRET, PERIOD_MS, 8, WITNESSES, "generation 8\n")
        roster = honest.voucher["roster"]
        thief.challenge_answer = lambda nonce: challenge_answer(SECRET, nonce, epoch_now(), roster)
        yield thief, honest


def test_a_thief_of_former_witnesses_keys_passes_off_no_old_level(tmp_path):
    with thief_and_honest_source() as (thief, honest):
        honest.voucher_delay_s = 0.7
        for sources in [thief.address, honest.address], [thief.address]:
            replay_an_hour_late(thief)
            with run_dam(tmp_path, KEY_PEM, PERIOD_MS, sources) as dam:
                assert qualities(dam, 2) <= {TIME_UNVERIFIED, NO_READING}
                if honest.address in sources:
                    assert_good_with_its_true_age(dam, honest)


def test_a_dam_that_has_only_ever_heard_the_thief_is_not_misled(tmp_path):
    with thief_and_honest_source() as (thief, honest):
        current, honest.voucher = honest.voucher, {}
        with run_dam(tmp_path, KEY_PEM, PERIOD_MS, [thief.address, honest.address]) as dam:
            replay_an_hour_late(thief)
            assert qualities(dam, 3) == {TIME_UNVERIFIED}
            honest.voucher = current
            assert_good_with_its_true_age(dam, honest)


def test_a_dam_stays_good_while_every_witness_that_it_knew_is_replaced(tmp_path, capfd):
    with small_basin(tmp_path, period_ms=2500) as basin, contextlib.ExitStack() as stack:
        basin.up()
        key, processes = basin.key_pem(), basin.cluster.processes
        sources = {name: [processes[name].http] for name in ("relay1", "r01-s01")}
        dams = [
            stack.enter_context(run_dam(tmp_path / n, key, None, s)) for n, s in sources.items()
        ]
        for dam in dams:
            dam.wait_until(quality=GOOD)
        # A dam that is starting may get its first reading before the witnesses' first answer.
        capfd.readouterr()
        basin.command("swap", "--out", "w1", "--in", "w2")

        def have_dropped_it() -> bool:
            saved = [
                (tmp_path / name / "r01.dam.toml.voucher.json").read_text() for name in sources
            ]
            blocks = [dam.block() for dam in dams]
            assert {(block.quality, block.skipped_epochs) for block in blocks} == {(GOOD, 0)}
            return '"w1"' not in "".join(saved)

        wait_for("the new voucher", have_dropped_it)
        assert [qualities(dam, 3) for dam in dams] == [{GOOD}, {GOOD}]
        assert "unverified" not in capfd.readouterr().err

        vouched = get_json(basin.url("/v1/reaches/r01/voucher"))["witnesses"]
        basin.command("down")
        for name, dam in zip(sources, dams, strict=True):
            dam.wait_until(quality=MISSED)
            basin.start(name)
            url = basin.url("/v1/reaches/r01/voucher", name)
            assert (
                wait_for("its saved voucher", lambda it=url: get_json(it))["witnesses"] == vouched
            )
