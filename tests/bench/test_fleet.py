"""The verdict on a fleet's run, and each way in which it fails."""

from typing import Any

import pytest

from bench.fleet_verdict import Terms, misses

TERMS = Terms(crossing_share=0.1, killed_hosts=70, contenders=30, power_cuts=True)
CROSSING = [[0, 1]] * 9 + [[1, 2]]
WHOLE = [[3]] * 25 + [[4]] * 10 + [[5]] * 54 + [[6]]


def simulated(p50: float = 100, p99: float = 100, samples: int = 5000) -> Any:
    return {"events": {"hosts": {"gap_ms": {"n": samples, "p50": p50, "p99": p99}}}}


def record(call: int, machines: list[int], machine: int) -> Any:
    counts = machine == machines[0]
    hosts = {"victims": int(counts), "gap_ms": [100] * 30, "hostless_ms": [], "contenders": 30}
    return {"call": call, "machines": machines, "members": counts * (60 if call == 0 else 6),
            "log_before_restart": 0, "log_after_restart": 0, "violations": {},
            "events": {"hosts": hosts}}


@pytest.fixture
def fleet() -> Any:
    """A run of 100 calls that passes. Machines 2 and 6 lost power, and 7 is a server."""
    return [{"machine": machine, "calls_in_run": 100, "fell_behind": False,
             "began_late": machine in (2, 6), "unheard": [2] if machine == 1 else [],
             "calls": [record(call, machines, machine)
                       for call, machines in enumerate(CROSSING + WHOLE) if machine in machines]}
            for machine in range(8)]


def violate(fleet: Any, machine: int, kind: str) -> None:
    fleet[machine]["calls"][0]["violations"][kind] = {"count": 1, "reasons": ["this"]}


def test_a_run_that_meets_its_terms_passes(fleet: Any) -> None:
    assert misses(fleet, simulated(), TERMS) == []


@pytest.mark.parametrize("kind", ["acked_lost", "order", "gap", "duplicate", "two_parents",
                                  "stale_forward", "loop", "overbooked", "revived", "two_hosts"])
@pytest.mark.parametrize("machine", [4, 6])
def test_a_lost_event_or_a_broken_fence_counts_on_any_machine(
        fleet: Any, machine: int, kind: str) -> None:
    fleet[machine]["fell_behind"] = True
    violate(fleet, machine, kind)
    assert misses(fleet, simulated(), TERMS) == [f"{kind} in 1 calls, such as this"]


@pytest.mark.parametrize("kind", ["orphaned", "silent_failure"])
def test_a_late_recovery_is_excused_only_by_one_of_the_calls_own_machines(
        fleet: Any, kind: str) -> None:
    violate(fleet, 0, kind)
    fleet[4]["fell_behind"] = fleet[7]["fell_behind"] = True
    assert misses(fleet, simulated(), TERMS) == [f"{kind} in 1 calls, such as this"]
    fleet[0]["unheard"] = [1]
    assert misses(fleet, simulated(), TERMS) == []


def test_two_roots_that_are_slow_to_merge_are_a_timing_but_hide_no_other_two_hosts(
        fleet: Any) -> None:
    slow = "p0 still originates beside p1"
    tally = fleet[4]["calls"][0]["violations"]["two_hosts"] = {"count": 1, "reasons": [slow]}
    assert misses(fleet, simulated(), TERMS) == [f"two_hosts in 1 calls, such as {slow}"]
    fleet[4]["fell_behind"] = True
    assert misses(fleet, simulated(), TERMS) == []
    tally["count"] = 2
    assert misses(fleet, simulated(), TERMS) == [f"two_hosts in 1 calls, such as {slow}"]


@pytest.mark.parametrize("machine", [2, 6])
def test_a_power_cut_excuses_no_late_recovery(fleet: Any, machine: int) -> None:
    violate(fleet, machine, "orphaned")
    assert misses(fleet, simulated(), TERMS) == ["orphaned in 1 calls, such as this"]


def test_most_calls_and_enough_killed_hosts_must_be_timed(fleet: Any) -> None:
    fleet[3]["fell_behind"] = True
    assert misses(fleet, simulated(), TERMS) == []
    fleet[4]["fell_behind"] = True
    assert misses(fleet, simulated(), TERMS) == [
        "63 calls were timed, and 70 must", "63 hosts were killed in timed calls, and 70 must"]


@pytest.mark.parametrize("machine, calls", [(4, 10), (0, 9)])
def test_a_machine_that_never_reports_fails_the_run(fleet: Any, machine: int, calls: int) -> None:
    del fleet[machine]
    assert misses(fleet, simulated(), TERMS) == [f"{calls} of 100 calls have no whole record"]


def test_a_call_whose_every_machine_lost_power_has_no_whole_record(fleet: Any) -> None:
    fleet[1]["began_late"] = True
    assert misses(fleet, simulated(), TERMS) == ["1 of 100 calls have no whole record"]


def test_a_call_that_does_not_come_back_after_a_power_cut_fails_the_run(fleet: Any) -> None:
    fleet[6]["fell_behind"] = True
    fleet[6]["calls"][0] |= {"log_before_restart": 9, "log_after_restart": 8}
    assert misses(fleet, simulated(), TERMS) == [
        "1 calls did not get their whole log back after a power cut, such as call 99"]


def test_a_run_without_the_faults_that_its_terms_name_fails(fleet: Any) -> None:
    fleet[3]["calls"][0]["members"] = 13
    fleet[1]["calls"].pop()
    fleet[2]["calls"][0]["machines"] = [2]
    for machine in fleet:
        machine |= {"began_late": False, "unheard": []}
        for call in machine["calls"]:
            call["events"]["hosts"]["contenders"] = 29
    assert misses(fleet, simulated(), TERMS) == [
        "9 calls crossed machines, and 10 must",
        "29 children contended for one parent, and 30 must",
        "0 whole calls lost power, and 1 must", "0 crossing calls lost power, and 1 must",
        "1 large calls stayed on one machine"]


def test_gaps_must_be_within_a_fifth_either_way_where_there_are_samples_enough(fleet: Any) -> None:
    assert misses(fleet, simulated(84, 124), TERMS) == []
    assert len(misses(fleet, simulated(83, 126), TERMS)) == 2
    assert misses(fleet, simulated(p99=900, samples=100), TERMS) == []
    for machine in fleet:
        for call in machine["calls"]:
            call["events"]["hosts"]["gap_ms"] = []
    assert misses(fleet, simulated(), TERMS) == ["hosts: no gap was measured"]


def test_the_gaps_of_a_machine_that_fell_behind_are_left_out(fleet: Any) -> None:
    for call in fleet[4]["calls"]:
        call["events"]["hosts"]["gap_ms"] = [5000] * 30
    assert misses(fleet, simulated(), TERMS) == ["hosts: gap p99 5000 against 100 ms"]
    fleet[4]["fell_behind"] = True
    assert misses(fleet, simulated(), TERMS) == []
