"""The verdict on a fleet's run, from each machine's record of each call.

A lost event or a broken fence fails the run wherever it is found, and so does a call of which no
whole record is left. Timings count only for calls whose machines all kept up, since a machine that
falls behind delays its peers by itself. So that this cannot excuse a bad run, those calls must be
most of all, and the run must have held the faults that its terms name.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from typing import Any

# Every other kind of violation counts on any machine, however far behind it was.
TIMING_VIOLATIONS = {"orphaned", "silent_failure"}
# `two_hosts` is a broken fence if a term or an epoch has two. With these words it is a timing: two
# roots of different epochs took too long to find each other.
SLOW_MERGER = "still originates beside"
TOLERANCE = 0.2
# A percentile is judged only where so many samples lie beyond it.
TAIL_SAMPLES = 20
TAILS = {"p50": 0.5, "p99": 0.01}
LARGEST_SMALL_CALL = 12


@dataclass(frozen=True)
class Terms:
    timed_share: float = 0.7
    crossing_share: float = 0  # above 0, every large call must cross machines too
    killed_hosts: int = 0  # by the event "hosts", in timed calls, at scale 1
    contenders: int = 0  # for one parent, in some call
    power_cuts: bool = False  # under whole calls, and under calls that cross machines


TERMS = {"full-size": Terms(crossing_share=0.1, killed_hosts=2000, contenders=30, power_cuts=True)}


@dataclass
class Call:
    """All machines' records of one call."""

    machines: list[int]
    records: dict[int, Any] = field(default_factory=dict)
    kept_up: bool = False
    lost_power: bool = False
    has_whole_record: bool = False

    @property
    def members(self) -> int:
        return int(max(record["members"] for record in self.records.values()))

    @property
    def is_timed(self) -> bool:
        """A power cut erases the gaps that its machine had measured."""
        return self.kept_up and not self.lost_power

    def event(self, label: str) -> list[Any]:
        return [one["events"][label] for one in self.records.values() if label in one["events"]]


def machines_behind(machines: Sequence[Any]) -> set[int]:
    """A machine that was silent for a second fell behind too, unless it had lost power."""
    restarted = {machine["machine"] for machine in machines if machine["began_late"]}
    unheard = {other for machine in machines for other in machine["unheard"]}
    return {one["machine"] for one in machines if one["fell_behind"]} | (unheard - restarted)


def gather(machines: Sequence[Any]) -> dict[int, Call]:
    calls: dict[int, Call] = {}
    for machine in machines:
        for record in machine["calls"]:
            call = calls.setdefault(record["call"], Call(record["machines"]))
            call.records[machine["machine"]] = record
    behind = machines_behind(machines)
    restarted = {machine["machine"] for machine in machines if machine["began_late"]}
    for call in calls.values():
        own = set(call.machines)
        call.kept_up = own == call.records.keys() and not own & behind
        call.lost_power = bool(own & restarted)
        # A machine keeps the notes of its whole calls on disk, and those of others only in memory.
        call.has_whole_record = own == call.records.keys() and (
            len(own) == 1 or bool(own - restarted))
    return calls


def is_timing(kind: str, tally: Any) -> bool:
    slow_mergers = sum(SLOW_MERGER in reason for reason in tally["reasons"])
    return kind in TIMING_VIOLATIONS or (kind == "two_hosts" and slow_mergers == tally["count"])


def violations(calls: Iterable[Call], *, counted: bool) -> list[str]:
    """A line for each kind that counts, or for each kind that a slow machine excuses."""
    struck: Counter[str] = Counter()
    examples: dict[str, str] = {}
    for call in calls:
        found = {kind: tally["reasons"][0] for record in call.records.values()
                 for kind, tally in record["violations"].items()
                 if (call.kept_up or not is_timing(kind, tally)) == counted}
        struck.update(found.keys())
        examples = found | examples
    return [f"{kind} in {count} calls, such as {examples[kind]}" for kind, count in struck.items()]


def spreads(calls: Iterable[Call], key: str) -> dict[str, Any]:
    """By event, in the form that a report has."""
    samples: dict[str, list[int]] = defaultdict(list)
    for call in calls:
        for record in call.records.values():
            for label, event in record["events"].items():
                samples[label] += event[key]
    return {label: {"n": len(each), "max": max(each)}
            | {name: sorted(each)[math.ceil(len(each) * (1 - tail)) - 1]
               for name, tail in TAILS.items()}
            for label, each in samples.items() if each}


def killed_hosts(calls: Iterable[Call]) -> int:
    return sum(event["victims"] for call in calls for event in call.event("hosts"))


def missing_records(calls: dict[int, Call], expected: int) -> list[str]:
    found = []
    if lacking := expected - sum(call.has_whole_record for call in calls.values()):
        found.append(f"{lacking} of {expected} calls have no whole record")
    short = [number for number, call in calls.items()
             if any(one["log_after_restart"] < one["log_before_restart"]
                    for one in call.records.values())]
    if short:
        found.append(f"{len(short)} calls did not get their whole log back after a power cut, "
                     f"such as call {short[0]}")
    return found


def unmet_terms(calls: Sequence[Call], expected: int, terms: Terms, scale: float) -> list[str]:
    timed = [call for call in calls if call.is_timed]
    crossing = [call for call in calls if len(call.machines) > 1]
    whole = [call for call in calls if len(call.machines) == 1]
    contenders = max((event["contenders"] for call in calls for one in call.records.values()
                      for event in one["events"].values()), default=0)
    counts = [("calls were timed", len(timed), terms.timed_share * expected),
              ("calls crossed machines", len(crossing), terms.crossing_share * expected),
              ("hosts were killed in timed calls", killed_hosts(timed), terms.killed_hosts * scale),
              ("children contended for one parent", contenders, terms.contenders)]
    if terms.power_cuts:
        counts += [("whole calls lost power", sum(call.lost_power for call in whole), 1),
                   ("crossing calls lost power", sum(call.lost_power for call in crossing), 1)]
    found = [f"{count} {what}, and {math.ceil(round(least, 6))} must"
             for what, count, least in counts if count < round(least, 6)]
    large = sum(call.members > LARGEST_SMALL_CALL for call in whole)
    if terms.crossing_share and large:
        found.append(f"{large} large calls stayed on one machine")
    return found


def gaps_unlike(calls: Iterable[Call], simulated: Any) -> list[str]:
    found = []
    real = spreads(calls, "gap_ms")
    for label, event in simulated["events"].items():
        ours, theirs = real.get(label, {"n": 0}), event["gap_ms"]
        if theirs["n"] and not ours["n"]:
            found.append(f"{label}: no gap was measured")
        for key, tail in TAILS.items():
            if min(ours["n"], theirs["n"]) * tail < TAIL_SAMPLES:
                continue
            if abs(ours[key] - theirs[key]) > TOLERANCE * theirs[key]:
                found.append(f"{label}: gap {key} {ours[key]:.0f} against {theirs[key]:.0f} ms")
    return found


def misses(machines: Sequence[Any], simulated: Any, terms: Terms, scale: float = 1) -> list[str]:
    """Why the run does not pass. `machines` are the files that `swarm --calls` wrote."""
    calls = gather(machines)
    expected = machines[0]["calls_in_run"]
    return (violations(calls.values(), counted=True)
            + missing_records(calls, expected)
            + unmet_terms(list(calls.values()), expected, terms, scale)
            + gaps_unlike((call for call in calls.values() if call.kept_up), simulated))
