"""Roots and their epochs, and the parts of a call that is split or has lost its majority."""

from collections.abc import Iterator
from itertools import pairwise, product
from typing import NamedTuple

from tests.outside.checks.alone import SIGNAL_S
from tests.outside.checks.events import ORDERED
from tests.outside.checks.media import RECOVERY_LIMIT_S
from tests.outside.history import History, Run
from tests.outside.plan import DIVIDES, SPEAKERS
from tests.outside.silences import waits
from tests.outside.spans import Span, without
from tests.outside.tally import Tally

IN_FLIGHT_S = 1.0  # For what was on its way when a fault began.
BLINK_S = 0.5
NOTICE_S = 1.0  # Twice the silence after which a peer is `recovering`.


class Part(NamedTuple):
    """Members who can reach each other, and nobody else both ways, while nothing else fails."""

    runs: list[Run]
    span: Span
    has_majority: bool
    overhears: bool = False  # The other part's packets still reach it.
    is_heard: bool = False  # Its own still reach the other part.

    def can_be_a_tree(self) -> bool:
        return 0 < len(self.runs) - 1 <= sum(run.max_children for run in self.runs)


def _parts(history: History) -> Iterator[Part]:
    for fault in history.entries["fault"]:
        kind, span = fault["kind"], (fault["t"], fault["until"])
        everyone = history.running(fault["t"])
        if kind == "most_disks":
            yield Part(everyone, span, has_majority=False)
        elif kind in (*DIVIDES, "lose_majority"):
            voters = {run.name for run in everyone if run.had_seat(fault["t"])}
            struck = [run for run in everyone if run.name in fault["names"]]
            rest = [run for run in everyone if run not in struck]
            for runs in (rest, struck) if kind in DIVIDES else (rest,):
                yield Part(runs, span, 2 * sum(run.name in voters for run in runs) > len(voters),
                           overhears=kind == ("divide_out" if runs is struck else "divide_in"),
                           is_heard=kind == ("divide_in" if runs is struck else "divide_out"))


def _lasting_root(run: Run, t: float) -> str | None:
    """A burst of loss can leave a peer rootless for a moment, after which it has the same one."""
    events = run.printed("root")
    for before, lost, back in zip(events, events[1:], events[2:]):
        if (lost["name"] is None and before["name"] == back["name"]
                and lost["t"] <= t < back["t"] < lost["t"] + BLINK_S):
            return str(back["name"])
    return run.root(t)


def _expect_one_root(runs: list[Run], t: float, tally: Tally) -> None:
    roots = {run.name: _lasting_root(run, t) for run in runs}
    named = set(roots.values())
    tally.expect(len(named) == 1 and named <= roots.keys(), t, f"the roots are {roots}")


def _expect_heard(history: History, runs: list[Run], span: Span, tally: Tally) -> None:
    """Unlike `recovers_or_says_so`, this takes `disconnected` for no excuse."""
    for listener, speaker in product(runs, runs):
        if speaker is not listener and speaker.seat < SPEAKERS:
            longest = max(waits(history, listener, speaker.seat, span),
                          key=lambda wait: wait[1] - wait[0])
            tally.expect_shorter(longest, RECOVERY_LIMIT_S,
                                 f"{listener} did not hear {speaker} for")


def one_root_an_epoch(history: History, tally: Tally) -> None:
    """An epoch names one root everywhere, and only one run of it ever reigns under that epoch."""
    names: dict[tuple[int, ...], str] = {}
    reigns: dict[tuple[int, ...], Run] = {}
    for run in history.runs:
        for event in run.printed("root"):
            epoch, name = tuple(event["epoch"]), event["name"]
            if name is not None:
                tally.expect(names.setdefault(epoch, name) == name, event["t"],
                             f"epoch {epoch} has the roots {names[epoch]} and {name}")
            if name == run.name:
                tally.expect(reigns.setdefault(epoch, run) is run, event["t"],
                             f"{run} took the epoch {epoch} of {reigns[epoch]}")


def epochs_rise(history: History, tally: Tally) -> None:
    """A peer never goes back to an older epoch."""
    for run in history.runs:
        for before, event in pairwise(run.printed("root")):
            tally.expect(before["epoch"] <= event["epoch"], event["t"],
                         f"{run} went from epoch {before['epoch']} to {event['epoch']}")


def one_root_in_the_end(history: History, tally: Tally) -> None:
    """Once a call is whole, all take their media from one of them."""
    for episode in history.episodes:
        runs = history.running(episode["until"])
        # A planned change of root may begin at any time, so all need only agree at one moment.
        moments = [episode["healed"], *(
            each["t"] for run in runs for each in run.printed("root", episode["until"])
            if each["t"] > episode["healed"])]
        agreed = [t for t in moments if len({run.root(t) for run in runs}) == 1]
        _expect_one_root(runs, max(agreed, default=episode["until"]), tally)


def connected_has_a_root(history: History, tally: Tally) -> None:
    """No peer goes on saying `connected` while it has no root."""
    for run in history.runs:
        roots = [*run.printed("root"), {"t": run.end, "name": None}]
        fed = [(each["t"], then["t"]) for each, then in pairwise(roots) if each["name"]]
        excused = fed + history.faults(run.name, "pause") + [(run.stop, run.end)]
        for connected in run.in_state("connected"):
            for span in without(connected, excused) or [(connected[0], connected[0])]:
                tally.expect_shorter(span, NOTICE_S, f"{run} was `connected` with no root for")


def no_root_alone(history: History, tally: Tally) -> None:
    """A peer that is only cut off does not make itself the root."""
    for run in history.runs:
        for start, end in history.faults(run.name, "cut_both", "cut_in"):
            if run.start < start < run.stop and run.root(start + IN_FLIGHT_S) != run.name:
                crowned = [each for each in run.printed("root", end)
                           if each["name"] == run.name and each["t"] > start + IN_FLIGHT_S]
                tally.expect(not crowned, start, f"{run} heard nobody, and printed {crowned[:1]}")


def each_part_has_media(history: History, tally: Tally) -> None:
    """With or without a majority, each part gets one root and hears its own speakers in 6 s."""
    for part in _parts(history):
        if part.can_be_a_tree():
            _expect_one_root(part.runs, part.span[1] - SIGNAL_S, tally)
            _expect_heard(history, part.runs, part.span, tally)


def parts_meet_again(history: History, tally: Tally) -> None:
    """Within 6 s of the end of a split, everyone hears the speakers of both parts."""
    for fault in history.entries["fault"]:
        if fault["kind"] in DIVIDES:
            span = fault["until"], history.episode_at(fault["until"])["until"]
            _expect_heard(history, history.running(fault["until"]), span, tally)


def minority_says_so(history: History, tally: Tally) -> None:
    """Without a majority, a peer says `disconnected` within 6 s and until that ends."""
    for part in _parts(history):
        for run in part.runs if not part.has_majority else ():
            start, end = part.span
            claims = without((start, end - SIGNAL_S), run.in_state("disconnected"))
            tally.expect_shorter((start, claims[-1][1] if claims else start), RECOVERY_LIMIT_S,
                                 f"{run} had no majority, and did not say so for")


def _first_applied(runs: list[Run], until: float) -> dict[str, float]:
    """When any of them first applied each line."""
    lines = [(event["t"], event["text"]) for run in runs
             for event in run.printed("applied", until) if "text" in event]
    return {text: t for t, text in sorted(lines, reverse=True)}


def minority_settles_nothing(history: History, tally: Tally) -> None:
    """Without a majority, nothing new is acknowledged or applied, and nobody becomes host.

    A deaf part is still heard, and may read from the keeper that the majority has settled its line.
    """
    for part in _parts(history):
        start, end = part.span[0] + SIGNAL_S, part.span[1] - SIGNAL_S
        rest = [run for run in history.running(start) if part.is_heard and run not in part.runs]
        applied, elsewhere = _first_applied(part.runs, end), _first_applied(rest, end)
        for run in part.runs if not part.has_majority else ():
            hosts = [each for each in run.printed("host", end) if each["t"] > start + IN_FLIGHT_S]
            if part.overhears:
                hosts = [each for each in hosts
                         if any(each["name"] == own.name for own in part.runs)]
            tally.expect(not hosts, start, f"{run} had no majority, and printed {hosts[:1]}")
            for request in run.asked(*ORDERED):
                if start < request.sent[0] < end:
                    text = request.line.get("text", "")
                    due = elsewhere.get(text, part.span[1]) - SIGNAL_S
                    acked = request.fate == "acked" and request.answers[0]["t"] < due
                    tally.expect(not acked and applied.get(text, due) >= due,
                                 request.sent[0], f"{run} settled {request.line['request']}")


def outlives_a_disk(history: History, tally: Tally) -> None:
    """If one disk of three or more hangs or is full, and nothing else fails, events go on."""
    for fault in history.entries["fault"]:
        start, end = fault["t"], fault["until"]
        if fault["kind"] == "disk" and "+" not in history.episode_at(start)["label"]:
            times = sorted(each["t"] for each in history.log.values() if start < each["t"] < end)
            pauses: list[Span] = list(pairwise([start, *times, end]))
            longest = max(pauses, key=lambda pause: pause[1] - pause[0])
            tally.expect_shorter(longest, RECOVERY_LIMIT_S,
                                 f"the disk of {fault['names'][0]} held up all events for")
