"""How a process starts, speaks and ends."""

from itertools import pairwise

from tests.outside.history import History
from tests.outside.tally import Tally

LEAVE_LIMIT_S = 3.0
EXIT_CODES: dict[str | None, int] = {"KILL": -9, "TERM": 0}


def no_crash(history: History, tally: Tally) -> None:
    """A peer prints `ready` and then only ASCII JSON, and ends only when told to or kicked."""
    kicked = {event["target"] for event in history.logged("kick")}
    for run in history.runs:
        tally.expect(not run.garbage, run.start, f"{run} printed {run.garbage[:1]}")
        tally.expect(not run.events or run.events[0]["event"] == "ready", run.start,
                     f"{run} began with {run.events[:1]}")
        codes = [EXIT_CODES.get(run.signal)] + [1, 3] * (run.name in kicked)
        tally.expect(run.exit["code"] in codes and "Sanitizer" not in run.exit["stderr"], run.end,
                     f"{run} ended with {run.exit['code']}: {run.exit['stderr']!r}")


def leaves_in_time(history: History, tally: Tally) -> None:
    """SIGTERM ends a peer within 3 s, with the state `left`."""
    for run in history.runs:
        if run.signal == "TERM":
            tally.expect_shorter((run.stop, run.end), LEAVE_LIMIT_S, f"{run} left in")
            tally.expect(run.in_state("left"), run.end, f"{run} never said that it had left")


def counters_rise(history: History, tally: Tally) -> None:
    """A metric that ends in `_total` never falls."""
    for run in history.runs:
        for before, scrape in pairwise(run.metrics):
            fallen = [name for name, value in before["values"].items()
                      if name.endswith("_total") and scrape["values"].get(name, -1) < value]
            tally.expect(not fallen, scrape["t"], f"at {run}, {fallen} fell")
