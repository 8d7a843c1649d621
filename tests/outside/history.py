"""A record, indexed for the checks. Nothing here decides what is right."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import cached_property
from math import inf
from operator import itemgetter
from typing import NamedTuple

from tests.outside.camera import Numbers, Slice
from tests.outside.record import Json
from tests.outside.spans import Span


class Packet(NamedTuple):
    t: float
    seat: int
    track: str
    length: int = 0
    piece: Slice | None = None  # Of a camera in several sizes.


@dataclass
class Request:
    line: Json
    sent: list[float] = field(default_factory=list)  # More than once if it was retried.
    answers: list[Json] = field(default_factory=list)

    @property
    def fate(self) -> str | None:
        return str(self.answers[0]["event"]) if self.answers else None


@dataclass(eq=False)
class Run:
    number: int
    name: str
    seat: int
    state: str
    max_children: int
    start: float
    release: str
    told_to_stop: float = inf
    signal: str | None = None
    end: float = inf
    exit: Json = field(default_factory=dict)
    events: list[Json] = field(default_factory=list)  # Each with its time as `t`.
    requests: dict[str, Request] = field(default_factory=dict)
    garbage: list[Json] = field(default_factory=list)
    metrics: list[Json] = field(default_factory=list)
    heard: list[tuple[float, str, str]] = field(default_factory=list)  # Time, digest, track.
    pictured: list[tuple[float, str, Numbers]] = field(default_factory=list)  # Its `camera` track.

    def __str__(self) -> str:
        return f"{self.name} (run {self.number})"

    @cached_property
    def _by_kind(self) -> dict[str, list[Json]]:
        kinds = defaultdict(list)
        for event in self.events:
            kinds[event["event"]].append(event)
        return kinds

    @property
    def stop(self) -> float:
        return min(self.told_to_stop, self.end)

    def printed(self, kind: str, before: float = inf) -> list[Json]:
        return [event for event in self._by_kind[kind] if event["t"] <= before]

    def asked(self, *kinds: str) -> list[Request]:
        return [each for each in self.requests.values() if each.line["do"] in kinds]

    def root(self, t: float) -> str | None:
        return next((each["name"] for each in self.printed("root", t)[-1:]), None)

    def had_seat(self, t: float) -> bool:
        return any(stats.get("voter") for stats in self.printed("stats", t)[-1:])

    def in_state(self, *states: str) -> list[Span]:
        changes = [{"t": self.start, "state": "joining"}, *self.printed("state")]
        ends = [change["t"] for change in changes[1:]] + [self.end]
        return [(change["t"], end) for change, end in zip(changes, ends)
                if change["state"] in states]


class History:
    def __init__(self, record: Iterable[Json]) -> None:
        self.entries: dict[str, list[Json]] = defaultdict(list)
        self.sent: dict[str, Packet] = {}
        runs: dict[int, Run] = {}
        for entry in record:
            if entry["type"] == "started":
                runs[entry["run"]] = Run(entry["run"], entry["name"], entry["seat"],
                                         entry["state"], entry["max_children"], entry["t"],
                                         entry.get("release", "this"))
            elif "run" in entry:
                _add_to_run(runs[entry["run"]], entry)
            elif entry["type"] == "sent":
                for t, digest, length, *piece in entry["packets"]:
                    self.sent[digest] = Packet(t, entry["seat"], entry["track"], length,
                                               Slice(*piece) if piece else None)
            else:
                self.entries[entry["type"]].append(entry)
        self.runs = list(runs.values())
        self.call = self.entries["call"][0]
        self.episodes = self.entries["episode"]
        self.end = self.episodes[-1]["until"]
        self.seats: dict[int, list[Run]] = defaultdict(list)
        for run in self.runs:
            self.seats[run.seat].append(run)
        for entry in self.entries.pop("heard", ()):
            for t, digest, *numbers in entry["packets"]:
                run = self.occupant(entry["seat"], t)
                run.heard.append((t, digest, entry["track"]))
                if numbers:
                    run.pictured.append((t, digest, Numbers(*numbers)))

    def occupant(self, seat: int, t: float) -> Run:
        runs = self.seats[seat]
        return next((run for run in reversed(runs) if run.start <= t), runs[0])

    def lives(self, name: str) -> list[Run]:
        return [run for run in self.runs if run.name == name]

    def running(self, t: float) -> list[Run]:
        return [run for run in self.runs if run.start <= t < run.stop]

    def episode_at(self, t: float) -> Json:
        return next((each for each in self.episodes if t <= each["until"]), self.episodes[-1])

    def faults(self, name: str, *kinds: str) -> list[Span]:
        """When this member suffered those kinds of fault, or any kind if none is given."""
        return [(fault["t"], fault["until"]) for fault in self.entries["fault"]
                if name in fault["names"] and (not kinds or fault["kind"] in kinds)]

    @cached_property
    def log(self) -> dict[int, Json]:
        """Each index, as and when anyone first applied it."""
        applied = [event for run in self.runs for event in run.printed("applied")]
        applied.sort(key=itemgetter("t"), reverse=True)
        return {event["index"]: event for event in applied}

    def logged(self, kind: str) -> list[Json]:
        return [event for _, event in sorted(self.log.items()) if event["kind"] == kind]

    @cached_property
    def stalls(self) -> list[Span]:
        return [(stall["t"], stall["until"]) for stall in self.entries["stall"]]


def _add_to_run(run: Run, entry: Json) -> None:
    line = entry.get("line", {})
    match entry["type"]:
        case "request" if "request" in line:
            run.requests.setdefault(line["request"], Request(line)).sent.append(entry["t"])
        case "event":
            run.events.append({**line, "t": entry["t"]})
            if line["event"] in ("acked", "refused") and line["request"] in run.requests:
                run.requests[line["request"]].answers.append(run.events[-1])
        case "signal" if run.signal is None:
            run.told_to_stop, run.signal = entry["t"], entry["signal"]
        case "exited":
            run.end, run.exit = entry["t"], entry
        case "garbage":
            run.garbage.append(entry)
        case "metrics":
            run.metrics.append(entry)
