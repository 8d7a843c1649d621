"""Records and judges real calls under faults, and runs the trials. See docs/testing.md."""

import argparse
import random
import sys
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path
from typing import NamedTuple

from tests.outside.history import History
from tests.outside.judge import findings, judge
from tests.outside.mixed.recorder import record_mixed_call
from tests.outside.plan import (Plan, aftermath_plan, disk_plan, failing_disk_plan, full_plan,
                                gallery_plan, majority_plan, one_way_plan, shaped_plan,
                                thin_gallery_plan, thin_plan, tiny_plan)
from tests.outside.record import read_record
from tests.outside.recorder import record_call
from tests.outside.service.next_release import make_up_next_release
from tests.outside.service.recorder import record_service_call
from tests.outside.summary import Summary
from tests.outside.trials.catalogue import TRIALS
from tests.outside.trials.run import run_trial


class Kind(NamedTuple):
    plan: Callable[[int, int], Plan] | None  # A call with pages draws as it goes.
    size: int
    usual: int
    owned: bool = False


KINDS = {"large": Kind(full_plan, 60, 2), "small": Kind(full_plan, 6, 6),
         "pairs": Kind(tiny_plan, 2, 2), "trios": Kind(tiny_plan, 3, 2),
         "thin": Kind(thin_plan, 8, 2),
         "pair-disks": Kind(disk_plan, 2, 2), "trio-disks": Kind(disk_plan, 3, 2),
         "huge": Kind(full_plan, 128, 0),
         "aftermath": Kind(aftermath_plan, 6, 2), "trio-aftermath": Kind(aftermath_plan, 3, 2),
         "large-aftermath": Kind(aftermath_plan, 20, 2),
         "majority": Kind(majority_plan, 6, 2), "trio-majority": Kind(majority_plan, 3, 2),
         "large-majority": Kind(majority_plan, 20, 2),
         "one-way": Kind(one_way_plan, 6, 2), "large-one-way": Kind(one_way_plan, 20, 2),
         "failing-disks": Kind(failing_disk_plan, 6, 2),
         "trio-failing-disks": Kind(failing_disk_plan, 3, 1),
         "pair-failing-disks": Kind(failing_disk_plan, 2, 1),
         "shaped": Kind(shaped_plan, 6, 2), "large-shaped": Kind(shaped_plan, 20, 2),
         "gallery": Kind(gallery_plan, 6, 2), "large-gallery": Kind(gallery_plan, 20, 1),
         "thin-gallery": Kind(thin_gallery_plan, 6, 2), "mixed": Kind(None, 5, 3),
         "service": Kind(None, 5, 4, owned=True)}


def judge_file(path: Path) -> Summary:
    history = History(read_record(path))
    tallies = judge(history)
    heading = f"{path}: {len(history.episodes) - 1} episodes"
    print("\n  ".join([heading, *findings(history, tallies)]), flush=True)
    return Summary.of(history, tallies)


def record_and_judge(options: argparse.Namespace, kind: Kind, seed: int) -> Summary:
    program, path = options.program, options.folder / f"seed-{seed}-size-{kind.size}.jsonl"
    if kind.plan:
        record_call(program, kind.plan(seed, kind.size), path)
    elif kind.owned:
        record_service_call(program, options.next, seed, path)
    else:
        record_mixed_call(program, seed, path)
    return judge_file(path)


def try_out(program: Path, name: str) -> Summary:
    """Two cases: the trial holds, and it catches its planted fault."""
    summary = Summary()
    for planted in (False, True):
        failure = run_trial(program, name, planted)
        summary.counts.update({(name, "cases"): 1, (name, "broken"): failure is not None})
        if failure is not None:
            print(f"BROKEN {name}{', with its planted fault' * planted}: {failure}", flush=True)
            break
    return summary


def main() -> int:
    parser = argparse.ArgumentParser(prog="tests.outside", description=__doc__)
    parser.add_argument("records", nargs="*", type=Path, help="judge these, and record nothing")
    parser.add_argument("--program", type=Path, default=Path("build/lanternhall"))
    parser.add_argument("--next", type=Path, metavar="PROGRAM",
                        help="a later release, with its page beside it; by default one is made up")
    parser.add_argument("--folder", type=Path, default=Path("build/outside"), help="for records")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="the first one")
    for name, kind in KINDS.items():
        parser.add_argument(f"--{name}", dest=name, type=int, default=0, metavar="N",
                            help=f"calls of {kind.size}; {kind.usual} if no kind is named")
    parser.add_argument("--trials", nargs="*", choices=TRIALS, metavar="NAME",
                        help="these trials, or all; all if no kind is named")
    parser.add_argument("--jobs", type=int, default=2, help="calls at once")
    options = parser.parse_args()
    total = Summary()
    with ProcessPoolExecutor(options.jobs) as pool:
        jobs = [pool.submit(judge_file, path) for path in options.records]
        if not jobs:
            options.folder.mkdir(parents=True, exist_ok=True)
            calls = [kind for name, kind in KINDS.items() for _ in range(getattr(options, name))]
            if not calls and options.trials is None:
                calls = [kind for kind in KINDS.values() for _ in range(kind.usual)]
                options.trials = []
            if not options.next and any(kind.owned for kind in calls):
                options.next = make_up_next_release(options.program)
            jobs = [pool.submit(record_and_judge, options, kind, seed)
                    for seed, kind in enumerate(calls, options.seed)]
            if options.trials is not None:
                jobs += [pool.submit(try_out, options.program, name)
                         for name in options.trials or TRIALS]
        for job in as_completed(jobs):
            total.add(job.result())
    print(total)
    return total.broken()


if __name__ == "__main__":
    sys.exit(main())
