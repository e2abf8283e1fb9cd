import os

import pytest

MOST_BASINS = 20


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_auto_num_workers() -> int:
    """A basin uses a fifth of a core on average, but needs a whole one when its tick comes."""
    return min(len(os.sched_getaffinity(0)), MOST_BASINS)
