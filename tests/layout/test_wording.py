"""The page picks its sentences by words of the call's reasons, so those must not be reworded."""

import re

import pytest

from harness.programs import ROOT


@pytest.mark.cpu_bound
def test_every_reason_that_the_page_looks_for_is_still_given() -> None:
    wording = ROOT / "src/room/wording.cpp"
    table = wording.read_text().split("kSentences =")[1].split("});")[0]
    files = [path for path in (ROOT / "src").rglob("*.*")
             if path.suffix in (".h", ".cpp") and path != wording]
    sources = re.sub(r'"\s+"', "", "".join(path.read_text() for path in files))
    sought = re.findall(r'\{"([^"]+)"', table)
    assert len(sought) > 20
    assert [words for words in sought if words not in sources] == []
