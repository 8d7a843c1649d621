"""The verdict on a large call of real browsers, and each way in which it fails."""

from collections import defaultdict
from typing import Any

import pytest

from bench.hall_plan import BETTER_PEER, Plan, name_of
from bench.hall_verdict import Figures, Recorded, add_fault, broken_promises

PLAN = Plan(tabs=5, deaths=1, culls=1, seed=1)
END = int(PLAN.end_s)
HOST_DIES, CULL = (next(one for one in PLAN.faults() if one.kind == kind)
                   for kind in ("host", "cull"))


def member(name: str, parent: str | None) -> Any:
    events = [{"event": "state", "state": "connected", "at": 5},
              {"event": "host", "name": "tab00", "term": 2, "at": 5},
              {"event": "parent", "name": parent, "generation": [1, 1], "at": 5},
              {"event": "applied", "index": 1, "kind": "join", "from": "tab00", "at": 5}]
    samples = [{"at": second, "run": 1, "cpu": {"stolen": 0, "all": 100 * second}, "rows": [
        {"track": "audio", "name": "tab04", "packetsReceived": 50 * second,
         "longestPacketGap": 0.02}]} for second in range(5, END)]
    return {"name": name, "start": 0, "ended_at": END, "failure": "", "requests": {}, "deaths": [],
            "runs": [{"started_at": 1, "stopped_at": None, "had_state": False, "events": events}],
            "samples": samples}


@pytest.fixture
def records() -> Any:
    """tab00 feeds tab01, which feeds tab02. The last two talk."""
    parents = [None, "tab00", "tab01", "tab00", "tab00"]
    better = member(BETTER_PEER, "tab00") | {"most_booked": 8}
    del better["samples"]
    return [*(member(name_of(tab), parent) for tab, parent in enumerate(parents)), better]


def broken(records: Any) -> list[str]:
    return broken_promises([Recorded(record) for record in records], PLAN)


def gaps(records: Any) -> dict[str, list[float]]:
    kinds: dict[str, Figures] = defaultdict(lambda: defaultdict(list))
    for fault in HOST_DIES, CULL:
        add_fault(kinds, fault, [Recorded(record) for record in records], PLAN)
    return {kind: figures["gap"] for kind, figures in kinds.items()}


def events_of(record: Any) -> Any:
    return record["runs"][0]["events"]


def test_a_whole_call_breaks_nothing(records: Any) -> None:
    assert broken(records) == []


def test_a_machine_that_left_no_record_fails_the_run(records: Any) -> None:
    assert broken(records[1:]) == ["tab00 left no record"]


def test_members_must_apply_the_same_events(records: Any) -> None:
    events_of(records[2])[-1]["from"] = "tab01"
    assert len(broken(records)) == 1


def test_everyone_must_end_with_each_acknowledged_event(records: Any) -> None:
    events_of(records[0]).append({"event": "acked", "index": 2, "at": 9})
    assert len(broken(records)) == len(records)


def test_the_better_peer_may_not_be_overbooked(records: Any) -> None:
    records[-1]["most_booked"] = 9
    assert broken(records) == ["fibre booked 9 children"]


def test_a_long_silence_must_be_reported(records: Any) -> None:
    for sample in records[1]["samples"][50:60]:
        sample["rows"][0]["packetsReceived"] = 0
    assert broken(records) == ["tab01 heard nothing for 11 s without saying so"]
    events_of(records[1]).extend([{"event": "state", "state": "disconnected", "at": 59},
                                  {"event": "state", "state": "connected", "at": 65}])
    assert broken(records) == []


def test_a_cull_counts_the_gaps_of_only_the_members_below_a_victim(records: Any) -> None:
    records[1]["deaths"] = [{"kind": "cull", "number": 0}]
    records[1]["runs"][0]["stopped_at"] = CULL.at_s
    struck = next(one for one in records[2]["samples"] if one["at"] == CULL.at_s + 1)
    struck["rows"][0]["longestPacketGap"] = 0.25
    assert gaps(records) == {"cull": [250], "cull, undisturbed": [250]}
    for sample in records[0]["samples"]:
        sample["cpu"]["stolen"] = sample["cpu"]["all"] / 2
    assert gaps(records) == {"cull": [250]}
