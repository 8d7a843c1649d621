"""Calls in which the search shows an open bug that has no story of its own.

A change of timing can make one pass without mending it. Search for another call then.
"""

import subprocess

import pytest

from harness import PROGRAM

pytestmark = pytest.mark.cpu_bound


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see docs/known-issues.md")
@pytest.mark.parametrize(("call", "violation"), [
    ("--pages --council servers --seed 615207 --call 691", "silent_failure"),
    ("--seed 730102 --call 874", "outsider"),
    ("--seed 88003 --call 2448", "two_hosts"),
    ("--meetings --seed 99108 --call 922", "gap"),
    ("--meetings --seed 99104 --call 1003", "wrong_media"),
    ("--meetings --seed 99102 --call 1243", "is not shown an unsaved line"),
])
def test_a_searched_call_keeps_its_promise(call: str, violation: str) -> None:
    search = subprocess.run([PROGRAM, "search", *call.split()], capture_output=True, text=True)
    assert not (search.returncode and violation in search.stdout + search.stderr)
