"""The quick half of `make planted-bugs`: a patch must follow the code that it breaks."""

import pytest

from tests.planted.bugs import ROOT, Bug, all_bugs


@pytest.mark.parametrize("bug", all_bugs(), ids=[bug.name for bug in all_bugs()])
def test_the_patch_still_applies(bug: Bug) -> None:
    assert bug.apply(ROOT, "--dry-run")
