"""Records real calls under faults, and judges the records. See docs/promises.md."""

import argparse
import random
import sys
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

from tests.outside.history import History
from tests.outside.judge import findings, judge
from tests.outside.plan import full_plan
from tests.outside.record import read_record
from tests.outside.recorder import record_call
from tests.outside.summary import Summary


def judge_file(path: Path) -> Summary:
    history = History(read_record(path))
    tallies = judge(history)
    heading = f"{path}: {len(history.episodes) - 1} episodes"
    print("\n  ".join([heading, *findings(history, tallies)]), flush=True)
    return Summary.of(history, tallies)


def record_and_judge(program: Path, folder: Path, seed: int, size: int) -> Summary:
    path = folder / f"seed-{seed}-size-{size}.jsonl"
    record_call(program, full_plan(seed, size), path)
    return judge_file(path)


def main() -> int:
    parser = argparse.ArgumentParser(prog="tests.outside", description=__doc__)
    parser.add_argument("records", nargs="*", type=Path, help="judge these, and record nothing")
    parser.add_argument("--program", type=Path, default=Path("build/lanternhall"))
    parser.add_argument("--folder", type=Path, default=Path("build/outside"), help="for records")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="the first one")
    parser.add_argument("--small", type=int, default=6, help="how many calls of 6")
    parser.add_argument("--large", type=int, default=2, help="how many calls of 60")
    parser.add_argument("--jobs", type=int, default=2, help="calls at once")
    options = parser.parse_args()
    total = Summary()
    with ProcessPoolExecutor(options.jobs) as pool:
        jobs = [pool.submit(judge_file, path) for path in options.records]
        if not jobs:
            options.folder.mkdir(parents=True, exist_ok=True)
            sizes = [60] * options.large + [6] * options.small
            jobs = [pool.submit(record_and_judge, options.program, options.folder, seed, size)
                    for seed, size in enumerate(sizes, options.seed)]
        for job in as_completed(jobs):
            total.add(job.result())
    print(total)
    return total.broken()


if __name__ == "__main__":
    sys.exit(main())
