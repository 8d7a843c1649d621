"""Runs the stages of `make test`, `sanitize`, `fuzz`, `lint` and `soak`, side by side if it can.

Each stage is a target of the Makefile. It waits for all the stages whose results it needs, in
whichever lane they are. A stage that fails stops only those that need it.
"""

import argparse
import os
import re
import subprocess
import sys
import threading
import time
from concurrent.futures import Future
from dataclasses import dataclass
from pathlib import Path

LOGS = Path("build-logs")
CLOSING_LINES = 12
REPEATED_LINES = 60
CTEST_PROGRESS = re.compile(r"\s*Start +\d+: |\s*\d+/\d+ Test +#\d+: .* Passed ")


@dataclass(frozen=True)
class Stage:
    goal: str
    target: str
    needs: tuple[str, ...] = ()

    @property
    def log(self) -> Path:
        return LOGS / (re.sub(r" \w+=-*", "-", self.target) + ".log")


@dataclass(frozen=True)
class Outcome:
    passed: bool
    began_s: float
    wall_s: float
    cpu_s: float


@dataclass(frozen=True)
class Lane:
    """Stages that run one after another, each on every core."""

    stages: list[Stage]
    niceness: int = 0


def phases(goals: list[str], programs: list[str], checks: list[str]) -> list[list[Lane]]:
    """The lanes of a phase run together, and the kernel shares the cores among them."""

    def release(target: str, *needs: str) -> Stage:
        return Stage("test", target, ("everything", *needs))

    def sanitized(target: str, *needs: str) -> Stage:
        return Stage("sanitize", f"{target} BUILD=build-sanitize", ("sanitized", *needs))

    # The sanitized tests are the longest, so they come first. clang-tidy has short jobs and no
    # timeouts, so it takes whatever the others leave.
    left_out = " LEAVE_OUT=volume" if "test" in goals else ""
    added = [Stage("test" if "test" in goals else "sanitize", target) for target in programs]
    added += [Stage("test", target) for target in checks]
    cpu_bound = [
        Lane([Stage("sanitize", "sanitized"), sanitized(f"virtual-time-tests{left_out}")]),
        Lane([Stage("test", "everything"), release("cpu-bound-tests", *programs),
              release("virtual-time-tests")], niceness=5),
        Lane(added, niceness=5),
        Lane([Stage("fuzz", "fuzzers"), Stage("fuzz", "fuzz-runs", ("fuzzers",)),
              Stage("lint", "lint-cpp")], niceness=19),
        Lane([Stage("lint", "lint-format"), Stage("lint", "lint-python")]),  # one core each
    ]
    shared = " ARGS=--beside-sanitized" if "sanitize" in goals else ""
    real_time = [
        [Lane([release("real-time-tests")]), Lane([sanitized("real-time-tests")])],
        [Lane([release("lengthy-tests")]), Lane([sanitized("lengthy-tests")]),
         Lane([release(f"process-tests{shared}", *programs)]),
         Lane([sanitized("process-tests", *programs)])],
    ]
    soak = [Lane([Stage("soak", "planted-bugs"), Stage("soak", "long-search"),
                  Stage("soak", "fresh-seeds"), Stage("soak", "fuzz-search"),
                  Stage("soak", "outside"), Stage("soak", "soak-pages"),
                  Stage("soak", "operating-test")])]
    return [cpu_bound, *real_time, soak]


class Run:
    def __init__(self, goals: list[str]) -> None:
        self._goals = goals
        self._began = time.monotonic()
        self._outcomes: dict[Stage, Outcome | None] = {}  # None if it could not run
        self._ends: dict[str, Future[bool]] = {}  # whether each target has passed

    def run_phase(self, lanes: list[Lane]) -> None:
        self._ends |= {stage.target: Future() for lane in lanes for stage in lane.stages
                       if stage.goal in self._goals}
        threads = [threading.Thread(target=self._run_lane, args=[lane], daemon=True)
                   for lane in lanes]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()

    def report(self) -> bool:
        """Failures are repeated last, where a reader of a long log looks first."""
        print(f"\n{'stage':44}{'began':>7}{'wall s':>8}{'CPU s':>8}")
        for stage, outcome in self._outcomes.items():
            result = "  not run" if outcome is None else (
                f"{outcome.began_s:7.0f}{outcome.wall_s:8.0f}{outcome.cpu_s:8.0f}"
                f"  {'ok' if outcome.passed else 'FAILED'}")
            print(f"{stage.target:44}{result}")
        cpu_s = sum(outcome.cpu_s for outcome in self._outcomes.values() if outcome)
        print(f"{'all':51}{self._elapsed_s():8.0f}{cpu_s:8.0f}")
        for stage, outcome in self._outcomes.items():
            if outcome and not outcome.passed:
                print(f"\n== make {stage.target} failed. {stage.log} ends with:")
                print("".join(output_of(stage)[-REPEATED_LINES:]), end="")
        return all(outcome and outcome.passed for outcome in self._outcomes.values())

    def _run_lane(self, lane: Lane) -> None:
        for stage in lane.stages:
            if stage.goal in self._goals:
                self._outcomes[stage] = None
                try:
                    if all(self._ends[need].result() for need in stage.needs):
                        self._outcomes[stage] = self._run_stage(stage, lane.niceness)
                finally:
                    outcome = self._outcomes[stage]
                    self._ends[stage.target].set_result(outcome is not None and outcome.passed)

    def _run_stage(self, stage: Stage, niceness: int) -> Outcome:
        say(f"== make {stage.target} > {stage.log}\n")
        began_s = self._elapsed_s()
        command = ["nice", f"-{niceness}", "make", "--no-print-directory", *stage.target.split()]
        with stage.log.open("w") as log:
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        _, process.returncode, usage = os.wait4(process.pid, 0)
        outcome = Outcome(process.returncode == 0, began_s, self._elapsed_s() - began_s,
                          usage.ru_utime + usage.ru_stime)
        lines = output_of(stage)[-CLOSING_LINES:] if outcome.passed else output_of(stage)
        say(f"== make {stage.target} {'passed' if outcome.passed else 'FAILED'}"
            f" in {outcome.wall_s:.0f} s, with {outcome.cpu_s:.0f} s of CPU\n{''.join(lines)}")
        return outcome

    def _elapsed_s(self) -> float:
        return time.monotonic() - self._began


def output_of(stage: Stage) -> list[str]:
    lines = stage.log.read_text(errors="replace").splitlines(keepends=True)
    return [line for line in lines if not CTEST_PROGRESS.match(line)]


def say(text: str) -> None:
    """One write, so that two lanes' lines do not mix."""
    print(text, end="", flush=True)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("goals", nargs="+", choices=["test", "sanitize", "fuzz", "lint", "soak"])
    parser.add_argument("--programs", nargs="*", default=[], metavar="TARGET",
                        help="what the tests in Python need, beside a build")
    parser.add_argument("--checks", nargs="*", default=[], metavar="TARGET",
                        help="further stages of `test` that are bound by the CPU")
    options = parser.parse_args()
    LOGS.mkdir(exist_ok=True)
    run = Run(options.goals)
    for lanes in phases(options.goals, options.programs, options.checks):
        run.run_phase(lanes)
    return 0 if run.report() else 1


if __name__ == "__main__":
    sys.exit(main())
