"""The tables that show where the time goes when a fleet's hosts die."""

import math
from pathlib import Path
from typing import Any

from bench.fleet_phases import load_of, shares, takeovers
from bench.fleet_verdict import Call


def call(*records: Any, kept_up: bool = True, lost_power: bool = False) -> Call:
    return Call(list(range(len(records))), dict(enumerate(records)), kept_up, lost_power)


def record(struck_ms: int | None = None, **milestones_ms: list[int]) -> Any:
    return {"struck_ms": {} if struck_ms is None else {"hosts": struck_ms},
            "milestones_ms": milestones_ms}


def test_phases_count_from_the_death_whichever_machine_saw_them() -> None:
    [takeover] = takeovers([call(record(9000, hosts=[100], root=[100]),
                                 record(root=[9090], stood=[9100], hosts=[9450, 20000]))])
    assert [takeover.phase_ms(phase) for phase in ("root", "stood", "elected", "hosts")] == [
        90, 100, math.inf, 450]
    assert takeover.cause() == "mostly waiting for the servers' answers"


def test_calls_that_were_not_struck_or_lost_their_record_are_left_out() -> None:
    assert takeovers([call(record(hosts=[100])), call(record(9000), lost_power=True)]) == []


def test_a_slow_machine_is_blamed_before_the_protocol() -> None:
    twice = record(0, stood=[100, 600], hosts=[900])
    assert [one.cause() for one in takeovers([call(twice), call(twice, kept_up=False)])] == [
        "more than one ballot was needed", "a machine of the call fell behind"]


def test_load_is_the_difference_between_readings(tmp_path: Path) -> None:
    (tmp_path / "7.load").write_text("time user kernel network disk idle stolen free_mb\n"
                                     "50 100 0 0 0 900 0 1\n51 150 10 0 0 930 10 1\n")
    [(second, ticks)] = load_of(tmp_path, 7)
    assert second == 51
    assert shares([ticks]) == [0.5, 0.1, 0, 0, 0.3, 0.1]
