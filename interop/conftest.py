import os

import pytest


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_auto_num_workers():
    """The tests mostly wait for a tick. There are only 17 blocks of ports to borrow."""
    cores = len(os.sched_getaffinity(0))
    return max(min(cores, 6), min(cores // 3, 10))
