"""Checks every Spin model exhaustively, then again with each of its rules taken out."""

import re
import subprocess
from pathlib import Path

import pytest

pytestmark = pytest.mark.cpu_bound

MODELS = sorted((Path(__file__).parents[2] / "models").glob("*.pml"))
RULES = [
    pytest.param(model, switch, id=f"{model.stem}-{switch}")
    for model in MODELS
    for switch in sorted(set(re.findall(r"\bWITHOUT_[A-Z_]+", model.read_text())))
]


def verify(model: Path, folder: Path, *definitions: str, optimise: str) -> str:
    """Returns the verifier's report. It stops at the first broken assertion."""
    for command in (
        ["spin", *definitions, "-a", str(model)],
        ["cc", optimise, "-w", "-DSAFETY", "-DVECTORSZ=4096", "-o", "pan", "pan.c"],
    ):
        subprocess.run(command, cwd=folder, check=True)
    search = ["./pan", "-E", "-n", "-m100000"]
    return subprocess.run(search, cwd=folder, capture_output=True, text=True, check=False).stdout


@pytest.mark.parametrize("model", MODELS, ids=[model.stem for model in MODELS])
def test_every_reachable_state_keeps_the_promises(model: Path, tmp_path: Path) -> None:
    report = verify(model, tmp_path, optimise="-O2")
    assert "errors: 0\n" in report, report
    for sign_of_a_partial_search in ("not completed", "depth too small", "out of memory"):
        assert sign_of_a_partial_search not in report, report


@pytest.mark.parametrize(("model", "switch"), RULES)
def test_the_rule_is_needed(model: Path, switch: str, tmp_path: Path) -> None:
    report = verify(model, tmp_path, f"-D{switch}", optimise="-O1")
    assert "assertion violated" in report and "invalid array index" not in report, report
