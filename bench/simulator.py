"""Runs `lanternhall sim` for its report."""

import json
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from harness import PROGRAM


def simulate(scenario: Path, *options: object, check: bool = True) -> Any:
    """With `check`, raises if a call fails. A run that wrote no report raises either way."""
    with tempfile.NamedTemporaryFile(suffix=".json") as report:
        command = [PROGRAM, "sim", scenario, "--report", report.name, *options]
        done = subprocess.run(list(map(str, command)), stdout=subprocess.DEVNULL)
        text = Path(report.name).read_text()
    if check or not text:
        done.check_returncode()
    return json.loads(text)
