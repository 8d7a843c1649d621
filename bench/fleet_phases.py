"""Where the time goes when a fleet's hosts die: each phase's tail, and what the machines did."""

import math
from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .fleet_verdict import Call
from .trials import print_table

EVENT = "hosts"
# The brief's limit on a recovery. A later step belongs to something else.
WINDOW_MS = 6000
PHASES = {"root": "a new root has taken over", "stood": "a member stands for host",
          "elected": "it is elected", "hosts": "it can acknowledge events"}
SHARES = {"half": 0.5, "90%": 0.9, "99%": 0.99, "last": 1.0}
# The columns of a machine's load, after the time, as tools/fleet-machine writes them.
ACTIVITIES = ["user", "kernel", "network", "disk", "idle", "stolen"]


@dataclass
class Takeover:
    """One call's way from its host's death to a new host."""

    call: Call
    struck_ms: int
    steps_ms: dict[str, list[int]]  # since the death

    def phase_ms(self, phase: str) -> float:
        return min(self.steps_ms[phase], default=math.inf)

    def gaps_ms(self, key: str) -> list[int]:
        return [gap for event in self.call.event(EVENT) for gap in event[key]]

    def cause(self) -> str:
        """The first of these that holds."""
        if not self.call.kept_up:
            return "a machine of the call fell behind"
        if len(self.steps_ms["root"]) > 1:
            return "the root changed more than once"
        if len(self.steps_ms["stood"]) > 1:
            return "more than one ballot was needed"
        noticing_ms = min(self.phase_ms("root"), self.phase_ms("stood"))
        if 2 * noticing_ms > self.phase_ms("hosts"):
            return "mostly waiting to be sure of the death"
        return "mostly waiting for the servers' answers"


def takeovers(calls: Sequence[Call]) -> list[Takeover]:
    """Leaves out the calls of machines that lost power, and their records with it."""
    found = []
    for call in calls:
        records = call.records.values()
        struck = [one["struck_ms"][EVENT] for one in records if EVENT in one["struck_ms"]]
        if not struck or call.lost_power:
            continue
        steps = {phase: [time - min(struck) for one in records
                         for time in one["milestones_ms"].get(phase, [])
                         if 0 <= time - min(struck) <= WINDOW_MS] for phase in PHASES}
        found.append(Takeover(call, min(struck), steps))
    return found


def at_share(values: Sequence[float], share: float) -> float:
    return sorted(values)[math.ceil(len(values) * share) - 1]


def row(name: str, values: Sequence[float]) -> list[object]:
    figures = [at_share(values, share) for share in SHARES.values()] if values else []
    return [name, len(values), *(f"{one:.0f}" if one < math.inf else "none" for one in figures),
            *"-" * (len(SHARES) - len(figures))]


def print_tails(title: str, struck: Sequence[Takeover]) -> None:
    rows = [row(words, [one.phase_ms(phase) for one in struck]) for phase, words in PHASES.items()]
    rows += [row(f"a listener's gap in {what}", [gap for one in struck for gap in one.gaps_ms(key)])
             for what, key in (("sound", "gap_ms"), ("video", "video_gap_ms"))]
    by_machine: dict[int, float] = defaultdict(float)
    first_death_ms = min((one.struck_ms for one in struck), default=0)
    for one in struck:
        for machine in one.call.machines:
            done_ms = one.struck_ms - first_death_ms + one.phase_ms("hosts")
            by_machine[machine] = max(by_machine[machine], done_ms)
    rows.append(row("all calls of a machine, since the first death", list(by_machine.values())))
    print_table([f"ms since the death, {title}", "count", *SHARES], rows)


def print_causes(struck: Sequence[Takeover]) -> None:
    limit_ms = at_share([one.phase_ms("hosts") for one in struck], SHARES["90%"])
    last = Counter(one.cause() for one in struck if one.phase_ms("hosts") > limit_ms)
    print_table(["why the last tenth had a host last", "calls"], last.most_common())


def load_of(results: Path, machine: int) -> list[tuple[int, list[int]]]:
    """The ticks that went to each activity up to each Unix second, since the reading before."""
    readings = [[int(word) for word in line.split()[:1 + len(ACTIVITIES)]]
                for file in results.rglob(f"{machine}.load")
                for line in file.read_text().splitlines() if line[:1].isdigit()]
    return [(late[0], [after - before for before, after in zip(early[1:], late[1:])])
            for early, late in zip(readings, readings[1:])]


def shares(ticks: Sequence[Sequence[int]]) -> list[float]:
    sums = [sum(each[kind] for each in ticks) for kind in range(len(ACTIVITIES))]
    return [one / max(sum(sums), 1) for one in sums]


def role_of(machine: Any) -> str:
    if not machine["calls"]:
        return "servers"
    return "calls that cross" if len(machine["calls"][0]["machines"]) > 1 else "whole calls"


def print_activities(results: Path, machines: Sequence[Any], struck: Sequence[Takeover]) -> None:
    """From the first death until nine calls in ten had a host again, in whole seconds."""
    done_ms = at_share([one.struck_ms + min(one.phase_ms("hosts"), WINDOW_MS) for one in struck],
                       SHARES["90%"])
    zero = machines[0]["start_unix_ms"]
    begin, end = (zero + min(one.struck_ms for one in struck)) / 1000, (zero + done_ms) / 1000
    ticks: dict[str, list[list[int]]] = defaultdict(list)
    for machine in machines:
        ticks[role_of(machine)] += [spent for second, spent in load_of(results, machine["machine"])
                                    if math.floor(begin) < second <= math.ceil(end)]
    print_table([f"share of the cores, for {end - begin:.1f} s", *ACTIVITIES],
                [[role, *(f"{share:.1%}" for share in shares(each))]
                 for role, each in ticks.items()])


def print_phases(results: Path, machines: Sequence[Any], calls: Sequence[Call]) -> None:
    struck = takeovers(calls)
    if not struck:
        return
    print_tails("all calls", struck)
    print_tails("calls whose machines kept up", [one for one in struck if one.call.kept_up])
    print_causes(struck)
    print_activities(results, machines, struck)
