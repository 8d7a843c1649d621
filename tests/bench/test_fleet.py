"""The verdict on a fleet's run."""

from typing import Any

from bench.fleet import misses


def report(p50: float = 100, p99: float = 500, samples: int = 5000) -> Any:
    return {"violations": {"orphaned": 0},
            "machines": {"lost": [], "began_late": [], "unheard": [], "fell_behind": []},
            "events": {"hosts": {"gap_ms": {"n": samples, "p50": p50, "p99": p99}}}}


def test_gaps_must_be_within_a_fifth_either_way_where_there_are_samples_enough() -> None:
    assert misses(report(119, 401), report()) == []
    assert len(misses(report(79, 601), report())) == 2
    assert misses(report(p99=900, samples=100), report()) == []
    assert misses(report(samples=0), report()) == ["hosts: no gap was measured"]


def test_a_violation_or_a_machine_that_was_behind_fails_the_run() -> None:
    real = report()
    real["violations"]["orphaned"] = 2
    real["machines"]["fell_behind"] = [7]
    assert misses(real, report()) == ["2 orphaned", "machines fell behind: [7]"]
