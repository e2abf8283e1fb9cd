"""Runs the tests side by side. They mostly wait for a tick, and use a fifth of a core each."""

import os
import re
import shlex
import sys
from pathlib import Path

import pytest
from basincheck.rig import sandbox
from xdist.scheduler import LoadScopeScheduling

ISOLATED = Path(__file__).resolve().parents[1] / "scripts" / "isolated"
MOST_WORKERS = 16
MOST_WORKERS_ON_ONE_NETWORK = 10
"""One network has only 17 blocks of ports to borrow, and some tests need two."""
SHARED_FIXTURE = re.compile(r'scope="module"(?!\)\ndef browser\b)')
"""A browser is quick to start, and carries nothing from one test to the next."""


def pytest_xdist_auto_num_workers() -> int:
    is_isolated = os.geteuid() == 0 and sandbox.is_available()
    most = MOST_WORKERS if is_isolated else MOST_WORKERS_ON_ONE_NETWORK
    return min(len(os.sched_getaffinity(0)), most)


def pytest_configure(config: pytest.Config) -> None:
    """Gives each worker a network of its own."""
    python = shlex.join([str(ISOLATED), sys.executable])
    config.option.tx = [f"popen//python={python}" for _ in config.option.tx]


class ByTestOrSharedFixture(LoadScopeScheduling):
    """Deals out single tests, but keeps a file whole if its tests may share a fixture."""

    def _split_scope(self, nodeid: str) -> str:
        file = nodeid.partition("::")[0]
        return file if SHARED_FIXTURE.search((self.config.rootpath / file).read_text()) else nodeid


def pytest_xdist_make_scheduler(config: pytest.Config, log: object) -> LoadScopeScheduling:
    return ByTestOrSharedFixture(config, log)
