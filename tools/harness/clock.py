"""The harness's one clock, in seconds."""

import time
from collections.abc import Callable
from typing import TypeVar

# Long, because it only costs time when a test fails, and machines may be small and busy.
PATIENCE_S = 30.0
_POLL_S = 0.01

T = TypeVar("T")


def now() -> float:
    """Wall time, since that is what the kernel stamps on arriving packets."""
    return time.time()


def sleep_until(moment: float) -> None:
    time.sleep(max(0.0, moment - now()))


def wait_until(probe: Callable[[], T], what: str, timeout_s: float = PATIENCE_S) -> T:
    """Returns the probe's first truthy result, or raises TimeoutError."""
    deadline = now() + timeout_s
    while not (result := probe()):
        if now() > deadline:
            raise TimeoutError(f"waited {timeout_s:g} s for {what}")
        time.sleep(_POLL_S)
    return result
