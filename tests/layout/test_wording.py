"""The page words a reason by its cause, so each cause must reach it under its own name."""

import re
from pathlib import Path

from harness import ROOT


def members_of(enum: str, header: Path) -> list[str]:
    body = header.read_text().split(f"enum class {enum} ")[1].split("};")[0]
    return re.findall(r"^ +(k\w+),", body, re.MULTILINE)


CAUSES = members_of("Cause", ROOT / "src/core/boundary/reason.h")


def test_the_librarys_causes_are_the_cores_in_the_same_order() -> None:
    assert members_of("CallCause", ROOT / "include/lanternhall/call.h") == CAUSES


def test_every_cause_is_still_given_with_some_reason() -> None:
    sources = "".join(file.read_text() for file in ROOT.glob("src/**/*.[ch]*"))
    given = set(re.findall(r"(?:[{(]\s*|cause = )Cause::(k\w+)[,;]", sources))
    assert given == set(CAUSES)
