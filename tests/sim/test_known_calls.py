"""Calls in which the search shows an open bug that has no story of its own.

A change of timing can make one pass without mending it. Search for another call then.
"""

import subprocess

import pytest

from harness import PROGRAM

pytestmark = pytest.mark.cpu_bound


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see docs/known-issues.md")
@pytest.mark.parametrize(("call", "violation"), [
    ("--seed 730102 --call 874", "outsider"),
])
def test_a_searched_call_keeps_its_promise(call: str, violation: str) -> None:
    search = subprocess.run([PROGRAM, "search", *call.split()], capture_output=True, text=True)
    assert not (search.returncode and violation in search.stdout + search.stderr)
