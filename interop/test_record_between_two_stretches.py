"""A disk returns with a record that lies between two stretches which the witnesses have taken."""


from test_record_after_a_clock_is_set_right import sleep_until_second
from test_record_after_many_outages import pass_outages
from test_record_on_a_disk_that_returns import demand_the_crest
from test_records_and_clocks import CALM_MM, SENDING_EPOCHS, River
from test_records_and_clocks import river as river


def send_an_earlier_record(river: River) -> None:
    """Early in a minute, so that all the rest takes place in that minute and the next."""
    sleep_until_second(2)
    pass_outages(river, 1)
    river.set_level(CALM_MM)
    river.let_pass(SENDING_EPOCHS)


def test_restarted_witnesses_take_a_record_between_two_others(river: River) -> None:
    send_an_earlier_record(river)
    demand_the_crest(river, runs_meanwhile=True, witnesses_restart=True)


def test_witnesses_take_a_record_between_two_others(river: River) -> None:
    send_an_earlier_record(river)
    demand_the_crest(river, runs_meanwhile=True, witnesses_restart=False)
