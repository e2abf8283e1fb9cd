"""The one demand of the campaign that is expected to fail hides no other."""

import pytest

from basincheck.judge import ledger
from basincheck.scenarios.perform import FAILED_AS_EXPECTED, exit_status, problems_of


@pytest.mark.parametrize(
    ("kind", "epochs", "others", "status"),
    [
        (ledger.OUT_OF_RANGE, [], [], 0),
        (ledger.OUT_OF_RANGE, [10, 15], [], FAILED_AS_EXPECTED),
        (ledger.OUT_OF_RANGE, [10, 16], [], 1),
        (ledger.OUT_OF_RANGE, [10], ["w2 stopped unasked"], 1),
        (ledger.DOUBLED, [10], [], 1),
    ],
)
def test_only_the_range_in_the_partition_may_fail(kind, epochs, others, status):
    assert exit_status([*problems_of(kind, epochs, range(10, 16)), *others]) == status
