"""docs/promises.md names only checks that exist, and every check of a record."""

import re
from importlib import import_module
from pathlib import Path

from tests.outside.judge import CHECKS, SERVICE_CHECKS

TESTS = Path(__file__).parents[1]
ROWS = [line for line in (TESTS.parent / "docs/promises.md").read_text().splitlines()
        if line.startswith("| ") and not line.startswith(("| promise ", "| ---"))]
NAMES = {name for row in ROWS for name in re.findall("`(.+?)`", row.split(" | ")[-1])}


def exists(name: str) -> bool:
    if "/" in name:
        return (TESTS / name).is_file()
    module, _, function = name.rpartition(".")
    package = "tests.outside" if module.startswith("trials.") else "tests.outside.checks"
    return hasattr(import_module(f"{package}.{module}"), function)


def test_every_promise_names_a_check_that_exists() -> None:
    assert [row for row in ROWS if not row.endswith("` |")] == []
    assert [name for name in NAMES if not exists(name)] == []


def test_every_check_has_a_promise() -> None:
    checks = {f"{check.__module__.rpartition('.')[2]}.{check.__name__}"
              for check in CHECKS + SERVICE_CHECKS}
    assert checks - NAMES == set()
