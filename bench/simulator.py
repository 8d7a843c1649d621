"""Runs `lanternhall sim` for its report."""

import json
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from harness import PROGRAM


def simulate(scenario: Path, *options: object) -> Any:
    """Raises if the simulator finds a violation."""
    with tempfile.NamedTemporaryFile(suffix=".json") as report:
        command = [PROGRAM, "sim", scenario, "--report", report.name, *options]
        subprocess.run(list(map(str, command)), stdout=subprocess.DEVNULL, check=True)
        return json.loads(Path(report.name).read_text())
