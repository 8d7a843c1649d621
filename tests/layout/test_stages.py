"""The order in which tools/stages.py runs a Makefile's targets."""

from pathlib import Path

import pytest

from stages import Lane, Run, Stage, phases

MAKEFILE = """
package:
\tsleep 1 && touch package.tgz
broken:
\tsleep 1 && false
user:
\ttest -e package.tgz && touch used
"""


@pytest.mark.parametrize("need, passes", [("package", True), ("broken", False)])
def test_a_stage_waits_for_what_it_needs_from_another_lane(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, need: str, passes: bool
) -> None:
    monkeypatch.chdir(tmp_path)
    Path("Makefile").write_text(MAKEFILE)
    Path("build-logs").mkdir()
    run = Run(["test"])
    run.run_phase([Lane([Stage("test", "user", (need,))]), Lane([Stage("test", need)])])

    assert run.report() == passes
    assert Path("used").exists() == Path("build-logs/user.log").exists() == passes


@pytest.mark.parametrize("goals", [["test"], ["sanitize"], ["test", "sanitize"]])
def test_the_tests_in_python_need_the_programs_and_get_them(goals: list[str]) -> None:
    stages = [stage for lanes in phases(goals, ["sdk"], []) for lane in lanes
              for stage in lane.stages if stage.goal in goals]
    in_python = [stage for stage in stages if stage.target.startswith(("process-", "cpu-bound-"))]

    assert in_python and all("sdk" in stage.needs for stage in in_python)
    assert {need for stage in stages for need in stage.needs} <= {stage.target for stage in stages}
