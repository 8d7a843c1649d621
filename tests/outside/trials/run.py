"""Runs one trial, in network and mount namespaces of its own."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

from tests.outside.network import NAMESPACE
from tests.outside.process import DIES_WITH_US
from tests.outside.trials.catalogue import TRIALS, councils_of
from tests.outside.trials.fault import Fault
from tests.outside.trials.stage import Stage

HUNG_S = 900
LAST_EVENTS = 6
LAST_CHILDREN = 12


def run_trial(program: Path, name: str, planted: bool = False) -> str | None:
    """Says what went wrong: the trial failed or, with its fault planted, did not catch it."""
    for council in councils_of(TRIALS[name]):
        if (failure := _run_under(council, program, name, planted)) is not None:
            return f"under --council {council}: {failure}"
    return None


def _run_under(council: str, program: Path, name: str, planted: bool) -> str | None:
    with tempfile.TemporaryDirectory(prefix="outside-") as folder:
        result = subprocess.run(
            [*DIES_WITH_US, *NAMESPACE, "--mount", sys.executable, "-m", __name__,
             program.resolve(), folder, name, council, "planted" * planted],
            cwd=Path(__file__).parents[3], capture_output=True, text=True, timeout=HUNG_S,
            env={**os.environ, "PATH": os.environ["PATH"] + ":/usr/sbin", "XDG_STATE_HOME": folder,
                 "LANTERNHALL_INVITE": ""})
    report = result.stdout + result.stderr
    if not planted:
        return report if result.returncode else None
    failure = result.stderr.partition("\nAssertionError: ")[2]
    caught = failure and TRIALS[name].fault.caught_by in failure
    return None if caught else f"it was not caught\n{report}"


def _play(program: str, folder: str, name: str, council: str, planted: str) -> None:
    stage = Stage(Path(program), Path(folder), TRIALS[name].fault if planted else Fault(""))
    stage.council = council
    try:
        TRIALS[name].play(stage)
        for child in stage.children:
            code = child.process.poll()
            assert code in (None, 0, 1, 2, 3, -9), f"{child.name} crashed with {code}"
            assert "Sanitizer" not in child.stderr, child.stderr
    finally:
        for child in stage.children:
            child.process.kill()
        for child in stage.children[-LAST_CHILDREN:]:
            told = [each for each in child.events if each["event"] != "stats"]
            print(child.name, *told[-LAST_EVENTS:], ascii(child.stderr[-300:]), sep="\n    ")


if __name__ == "__main__":
    _play(*sys.argv[1:])
