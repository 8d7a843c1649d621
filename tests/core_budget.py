"""A pytest plugin that starts a test only when the cores that it needs are free.

A real-time test mostly waits, so many fit on a machine, but a few browsers fill it. The budget is
kept in locked files, so two builds' runs share it, and a worker that dies gives its part back.
A shared machine gives less than its cores promise, so a test also waits until the measured load is
low. On a slow machine the tests then take longer, and fewer of them run at once.
"""

import fcntl
import math
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from typing import IO

import pytest

from harness import ROOT
from tests.machine_load import load_over

LOCKS = ROOT / ".cache" / "core-budget"
SHARES_A_CORE = 3
CALM_LOAD = 0.55
LOAD_WINDOW_S = 0.05
ALWAYS_USED = 0.25  # of the budget, so that the tests end on a machine that others keep busy
# The first entry that a test's id starts with gives its cores: about twice what it uses on
# average, since peers are busy together. Tests start in this order, which has the longest first.
CORES = {
    "tests/swarm/test_swarm.py::test_housemates": 5,
    "tests/meet/test_outages": 3,
    "tests/outside/test_short_run": 2,
    "tests/pages/": 5,
    "tests/meet/test_meeting": 5,
    "tests/meet/test_program": 1,
    "tests/meet/test_playback": 1.5,
    "tests/meet/test_switches": 1.5,
    "tests/meet/": 3,
    "tests/process/test_planned_handoffs.py::test_thirty_peers": 6,
    "tests/swarm/": 1.5,
    "tests/browser/": 2,
    "tests/media/test_lip_sync": 2,
    "tests/media/": 1,
    "tests/network/": 0.6,
    "tests/console/": 0.3,
    "tests/upgrade/": 0.3,
    "": 1,
}


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--cores", type=int, help="run no more tests at once than these cores bear")


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    items.sort(key=lambda item: list(CORES).index(entry_of(item)))


# Outermost, so that the wait does not count against the test's timeout.
@pytest.hookimpl(hookwrapper=True, tryfirst=True)  # type: ignore[misc]
def pytest_runtest_protocol(item: pytest.Item) -> Iterator[None]:
    with ExitStack() as stack:
        if budget := item.config.getoption("cores"):
            stack.enter_context(holding(min(cores_of(item), budget), budget))
        yield


def entry_of(item: pytest.Item) -> str:
    return next(start for start in CORES if item.nodeid.startswith(start))


def cores_of(item: pytest.Item) -> float:
    mark = item.get_closest_marker("cores")
    return float(mark.args[0] if mark else CORES[entry_of(item)])


@contextmanager
def holding(cores: float, budget: int) -> Iterator[None]:
    LOCKS.mkdir(parents=True, exist_ok=True)
    with ExitStack() as files:
        free = [files.enter_context((LOCKS / str(share)).open("w"))
                for share in range(budget * SHARES_A_CORE)]
        left_to_others = len(free) - math.ceil(cores * SHARES_A_CORE)
        # One test gathers at a time, or two could each hold half of what both need.
        with (LOCKS / "turn").open("w") as turn:
            fcntl.flock(turn, fcntl.LOCK_EX)
            while len(free) > left_to_others:
                if taken := next(filter(try_to_lock, free), None):
                    free.remove(taken)
                else:
                    time.sleep(0.02)
            wait_for_calm(free, ALWAYS_USED * budget * SHARES_A_CORE)
        for file in free:
            file.close()
        yield


def wait_for_calm(other_shares: Sequence[IO[str]], few: float) -> None:
    window_s = LOAD_WINDOW_S
    while sum(map(is_held, other_shares)) > few and load_over(window_s) > CALM_LOAD:
        window_s = min(2 * window_s, 1)  # A busy machine has short lulls too.


def is_held(file: IO[str]) -> bool:
    if not try_to_lock(file):
        return True
    fcntl.flock(file, fcntl.LOCK_UN)
    return False


def try_to_lock(file: IO[str]) -> bool:
    try:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True
