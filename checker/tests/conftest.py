import os

import pytest

CORES_PER_BASIN = 2


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_auto_num_workers() -> int:
    """A basin mostly waits for its next tick, but needs its cores at once when that comes."""
    return max(1, len(os.sched_getaffinity(0)) // CORES_PER_BASIN)
