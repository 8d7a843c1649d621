"""One real call of six through a few faults, against every check."""

import os
import warnings
from pathlib import Path

import pytest

from tests.outside.history import History
from tests.outside.judge import findings, judge
from tests.outside.network import namespaces_allowed
from tests.outside.plan import short_plan
from tests.outside.record import read_record
from tests.outside.recorder import record_call

SEED = 1


@pytest.mark.skipif(not namespaces_allowed(), reason="user namespaces are forbidden here")
def test_every_promise_holds(tmp_path: Path) -> None:
    program = Path(os.environ.get("LANTERNHALL_BUILD", "build")) / "lanternhall"
    record = tmp_path / "record.jsonl"
    record_call(program, short_plan(SEED), record)
    history = History(read_record(record))
    tallies = judge(history)
    found = "\n".join(findings(history, tallies))
    assert not any(tally.broken for tally in tallies.values()), f"{record}\n{found}"
    assert not [name for name, tally in tallies.items() if not (tally.cases or tally.unjudged)]
    if found:
        warnings.warn(f"The machine was too busy to judge these:\n{found}")
