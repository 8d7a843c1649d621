"""What the records of a large call of real browsers show: broken promises, gaps, joins and CPU."""

import gzip
import json
from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import pairwise
from pathlib import Path
from typing import Any, cast

from harness.media import RECOVERY_LIMIT_S
from harness.peer import Peer, Request, Run
from harness.promises import broken_by_events, claims_of_service

from . import hall_plan as timetable
from .fleet_phases import at_share
from .hall_plan import Fault, Plan, name_of
from .trials import print_table

SAMPLES_A_SECOND = 48_000
# A listener has missed sound if this much of a talker's is concealed.
MISSED_S = 0.06
# A member that has only just come back is not yet a listener or a talker.
SETTLES_IN_S = 2
MOST_STOLEN = 0.2
Figures = dict[str, list[float]]


class Recorded(Peer):
    """A member as its machine recorded it. It has no process."""

    def __init__(self, record: Any) -> None:
        self.name = record["name"]
        self.record = record
        self.runs = [Run(cast(Any, None), **run) for run in record["runs"]]
        self.requests = {key: Request(**one) for key, one in record["requests"].items()}
        for run in self.runs:
            run.stopped_at = run.stopped_at or record["ended_at"]

    def stays(self, begin: float, end: float) -> bool:
        """Whether one run had joined well before that time, and lasted until its end."""
        return any(event.get("state") == "connected" and event["at"] < begin - SETTLES_IN_S
                   for run in self.runs if (run.stopped_at or 0) > end for event in run.events)

    def latest(self, kind: str, before: float) -> Any:
        return next((one for one in reversed(self.events(kind)) if one["at"] < before), {})

    def steps(self, begin: float, end: float) -> Iterator[tuple[Any, Any]]:
        """Successive samples of one run, of which the later falls in that time."""
        return ((early, late) for early, late in pairwise(self.record.get("samples", []))
                if early["run"] == late["run"] and begin < late["at"] <= end)


def read_records(results: Path) -> list[Recorded]:
    records = [json.loads(gzip.decompress(file.read_bytes()))
               for file in results.rglob("*.hall.gz")]
    return sorted(map(Recorded, records), key=lambda member: member.name)


def growth(steps: Sequence[tuple[Any, Any]], track: str, key: str, name: str = "") -> float:
    """Of that member's figure, or of everyone's. A figure starts again when its member returns."""
    total = 0.0
    for early, late in steps:
        before = {row["name"]: row.get(key, 0) for row in early["rows"] if row["track"] == track}
        total += sum(max(row.get(key, 0) - before.get(row["name"], 0), 0) for row in late["rows"]
                     if row["track"] == track and name in ("", row["name"]))
    return total


def silences(member: Recorded) -> Iterator[str]:
    """Someone talks throughout, so a member that hears nothing for 6 s must say so."""
    heard = [step[1]["at"] for step in member.steps(0, float("inf"))
             if growth([step], "audio", "packetsReceived")]
    listens_from = member.record["start"] + timetable.ARRIVALS_S + RECOVERY_LIMIT_S
    for run in member.runs:
        for begin, end in claims_of_service(run):
            begin = max(begin, listens_from)
            for earlier, later in pairwise([begin, *(at for at in heard if begin < at < end), end]):
                # A sample dates the sound only to the second.
                if later - earlier > RECOVERY_LIMIT_S + 1:
                    yield f"{member} heard nothing for {later - earlier:.0f} s without saying so"


def broken_promises(members: list[Recorded], plan: Plan) -> list[str]:
    found = broken_by_events(list(members))
    names = {member.name for member in members}
    found += [f"{name} left no record" for name in (*map(name_of, range(plan.tabs)),
                                                    timetable.BETTER_PEER) if name not in names]
    acked = [answer["index"] for member in members for answer in member.events("acked")
             if "index" in answer]
    for member in members:
        if member.record["failure"]:
            found.append(f"{member} could not go on: {member.record['failure']}")
        applied = max((event["index"] for event in member.events("applied")), default=0)
        if applied < max(acked, default=1):
            found.append(f"{member} ended at index {applied}, before an acknowledged event")
        if member.record.get("most_booked", 0) > timetable.ITS_SLOTS:
            found.append(f"{member} booked {member.record['most_booked']} children")
        if "samples" in member.record and not plan.talks(int(member.name.removeprefix("tab"))):
            found += silences(member)
    return found


def way_to_root(name: str, parents: dict[str, str]) -> list[str]:
    way = [name]
    while parents.get(way[-1]) and len(way) <= len(parents):
        way.append(parents[way[-1]])
    return way


def was_robbed(member: Recorded, begin: float, end: float) -> bool:
    """Whether its virtual machine's host took much of its cores in any second of that time."""
    return any(late["cpu"]["stolen"] - early["cpu"]["stolen"]
               > MOST_STOLEN * (late["cpu"]["all"] - early["cpu"]["all"])
               for early, late in member.steps(begin, end))


def add_fault(kinds: dict[str, Figures], fault: Fault, members: list[Recorded], plan: Plan) -> None:
    """After a cull, only those count whose way to the root led through a victim.

    A listener counts again as undisturbed if no machine between it and the talkers was robbed.
    """
    begin = members[0].record["start"] + fault.at_s
    end = begin + timetable.WINDOW_S
    victims = {member.name for member in members for death in member.record.get("deaths", [])
               if (death["kind"], death["number"]) == (fault.kind, fault.number)}
    if fault.kind in ("host", "cull") and not victims:
        return
    staying = [member for member in members if member.stays(begin, end)]
    talkers = {name_of(tab) for tab in range(plan.tabs) if plan.talks(tab)}
    robbed = {member.name for member in members if was_robbed(member, begin - SETTLES_IN_S, end)}
    before, after = ({one.name: one.latest("parent", at).get("name") for one in members}
                     for at in (begin, end))
    for member in staying:
        steps = list(member.steps(begin, end))
        heard = [one.name for one in staying if one.name in talkers and one is not member]
        old_way = way_to_root(member.name, before)
        if not steps or not heard or (fault.kind == "cull" and not victims & {*old_way}):
            continue
        concealed = max(growth(steps, "audio", "concealedSamples", name) for name in heard)
        term = member.latest("host", begin).get("term", 0)
        new_hosts = [one["at"] for one in member.events("host", begin) if one["term"] > term]
        measured = {
            "fault": fault.number,
            "gap": 1000 * max(
                (row.get("longestPacketGap", 0) for _, sample in steps for row in sample["rows"]
                 if row["track"] == "audio" and row["name"] in heard), default=timetable.WINDOW_S),
            "missed": concealed >= MISSED_S * SAMPLES_A_SECOND,
            "froze": any(growth(steps, "camera", "freezeCount", name) for name in heard)}
        if fault.kind == "host":
            measured["hostless"] = 1000 * (min(new_hosts, default=end) - begin)
        is_disturbed = robbed & {*heard, *old_way, *way_to_root(member.name, after)}
        for kind in [fault.kind] + [f"{fault.kind}, undisturbed"] * (not is_disturbed):
            for key, value in measured.items():
                kinds[kind][key].append(value)


def spread(values: Sequence[float]) -> str:
    return " / ".join(f"{at_share(values, share):.0f}" for share in (0.5, 0.9, 0.99, 1)
                      ) if values else "-"


def mean(values: Sequence[float]) -> str:
    return f"{sum(values) / len(values):.1%}" if values else "-"


def print_faults(members: list[Recorded], plan: Plan) -> None:
    kinds: dict[str, Figures] = defaultdict(lambda: defaultdict(list))
    for fault in plan.faults():
        add_fault(kinds, fault, members, plan)
    print_table(["p50 / p90 / p99 / most", "faults", "listeners", "gap in sound, ms",
                 "missed sound", "froze", "knew a new host, ms"],
                [[kind, len({*each["fault"]}), len(each["gap"]),
                  spread(each["gap"]), mean(each["missed"]), mean(each["froze"]),
                  spread(each["hostless"])] for kind, each in sorted(kinds.items())])


def join_ms(run: Run, **until: str) -> float:
    """From pressing Join. A run that never came so far counts for as long as it lasted."""
    times = [next((event["at"] for event in run.events if fields.items() <= event.items()),
                  run.stopped_at or 0) for fields in ({"event": "join_pressed"}, until)]
    return float(1000 * (times[1] - times[0]))


def print_members(members: list[Recorded]) -> None:
    tabs = [member for member in members if "samples" in member.record]
    start = members[0].record["start"]
    figures: Figures = defaultdict(list)
    for tab in tabs:
        for run in tab.runs:
            if run.started_at > start:
                who = "A return" if run.had_state else "A first join"
                loaded_ms = join_ms(run, state="joining")
                figures[f"{who}, until its member has loaded, ms"].append(loaded_ms)
                figures[f"{who}, from then until connected, ms"].append(
                    join_ms(run, state="connected") - loaded_ms)
                figures[f"{who}, until a picture, ms"].append(join_ms(run, event="first_picture"))
        figures["A line's acknowledgement, ms"] += [
            1000 * (request.answers[0]["at"] - request.sent_at) for request in tab.requests.values()
            if request.line["do"] == "chat" and request.answers]
        for early, late in tab.steps(start + timetable.SETTLED_S, float("inf")):
            spent = {key: late["cpu"][key] - early["cpu"][key] for key in late["cpu"]}
            parent = tab.latest("parent", late["at"])
            relays = any(one.latest("parent", late["at"]).get("name") == tab.name for one in tabs)
            role = "the root" if not parent.get("name") else "a relay" if relays else "a leaf"
            figures[f"The browser of {role}, % of a core"].append(
                spent["browser"] / (late["at"] - early["at"]))
            figures["A machine's cores that were stolen, %"].append(
                100 * spent["stolen"] / max(spent["all"], 1))
            figures["A machine's cores that were not idle, %"].append(
                100 - 100 * spent["idle"] / max(spent["all"], 1))
    print_table(["", "samples", "p50 / p90 / p99 / most"],
                [[name, len(values), spread(values)] for name, values in sorted(figures.items())])
    moves = [request for tab in tabs for request in tab.requests.values()
             if request.line["do"] == "move"]
    fates = [move.answers[0]["event"] if move.answers else "unanswered" for move in moves]
    print(f"Of {len(moves)} moves to the better peer:",
          ", ".join(f"{fates.count(fate)} {fate}" for fate in sorted(set(fates))))
    print(sum(len(member.events("acked")) for member in members), "requests were acknowledged.",
          sum(len(tab.events("state", start, state="disconnected")) for tab in tabs),
          "times a page said that it was disconnected.")


def judge(results: Path) -> list[str]:
    members = read_records(results)
    if not members:
        return [f"{results} holds no record"]
    plan = Plan(**members[0].record["plan"])
    print_faults(members, plan)
    print_members(members)
    return broken_promises(members, plan)
