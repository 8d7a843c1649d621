"""A benchmark must not take a failed run of the simulator for a clean one."""

import subprocess
from pathlib import Path

import pytest

from bench.simulator import simulate
from bench.sweep import failures


def test_a_run_with_no_report_raises_even_unchecked(tmp_path: Path) -> None:
    with pytest.raises(subprocess.CalledProcessError):
        simulate(tmp_path / "missing.toml", check=False)


def test_the_sweep_counts_a_peer_that_failed_by_itself() -> None:
    report = {"violations": {"loop": 1}, "paths": {"failed: busy loop": 2, "swapped": 9}}
    assert failures(report) == 3
