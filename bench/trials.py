"""Running independent trials side by side, and summing them up."""

import argparse
import math
import os
import sys
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ProcessPoolExecutor, as_completed
from dataclasses import dataclass
from typing import TypeVar

CORES = len(os.sched_getaffinity(0))
ROUND_TRIP_MS = 40

Subject = TypeVar("Subject")
Result = TypeVar("Result")


def trial_parser(description: str | None, trials: int) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--trials", type=int, default=trials, help="for each contestant")
    parser.add_argument("--parallel", type=int, default=CORES, help="trials at once")
    return parser


def run_trials(
    trial: Callable[[Subject], Result], subjects: Sequence[Subject], options: argparse.Namespace
) -> dict[Subject, list[Result]]:
    """Subjects take turns, so that whatever else the machine does falls on all of them alike."""
    results: dict[Subject, list[Result]] = {subject: [] for subject in subjects}
    turns = [subject for _ in range(options.trials) for subject in subjects]
    with ProcessPoolExecutor(options.parallel) as pool:
        running = {pool.submit(trial, subject): subject for subject in turns}
        try:
            for done, future in enumerate(as_completed(running), 1):
                results[running[future]].append(future.result())
                if sys.stderr.isatty():
                    print(f"\r{done} of {len(turns)} trials", end="", file=sys.stderr, flush=True)
        finally:
            print(file=sys.stderr)
            pool.shutdown(cancel_futures=True)
    return results


@dataclass(frozen=True)
class Spread:
    n: int
    p50: float
    p90: float
    p99: float
    max: float

    @staticmethod
    def of(samples: Iterable[float]) -> "Spread":
        """By nearest rank, so each figure is a sample."""
        ordered = sorted(samples)
        if not ordered:
            return Spread(0, math.nan, math.nan, math.nan, math.nan)
        ranks = (math.ceil(share * len(ordered)) for share in (0.5, 0.9, 0.99, 1))
        return Spread(len(ordered), *(ordered[rank - 1] for rank in ranks))


def print_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    cells = [[str(cell) for cell in row] for row in (header, *rows)]
    widths = [max(map(len, column)) for column in zip(*cells)]
    for first, *rest in cells:
        print(first.ljust(widths[0]), *map(str.rjust, rest, widths[1:]), sep="  ")
    print()


def print_target(name: str, ours: float, limit: float) -> None:
    verdict = "met" if ours <= limit else "MISSED"
    print(f"{name}: {ours:.4g} against a target of at most {limit:.4g}: {verdict}")
