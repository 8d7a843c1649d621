"""A member whose company has gone."""

from collections.abc import Iterator
from math import inf

from tests.outside.checks.events import ORDERED
from tests.outside.checks.media import RECOVERY_LIMIT_S
from tests.outside.history import History, Run
from tests.outside.spans import Span, without
from tests.outside.tally import Tally

AT_ONCE_S = 1.0
SIGNAL_S = 0.05  # For a signal to stop every thread of a process.


def _next_start(history: History, t: float) -> float:
    return min((run.start for run in history.runs if run.start > t), default=history.end)


def _left_behind(history: History, signal: str) -> Iterator[tuple[Run, Run, Span]]:
    """Each run that the signal ended, the only one that remained, and how long that one did."""
    for gone in history.runs:
        rest = [run for run in history.runs if run.start <= gone.end < run.end]
        if gone.signal == signal and len(rest) == 1:
            yield gone, rest[0], (gone.end, min(rest[0].stop, _next_start(history, gone.end)))


def _without_second_disk(history: History) -> Iterator[tuple[Run, Span]]:
    for gone, survivor, span in _left_behind(history, "KILL"):
        if gone.had_seat(gone.end):
            yield survivor, span
    for fault in history.entries["fault"]:
        pair = history.running(fault["t"])
        if (fault["kind"] in ("pause", "cut_both") and len(pair) == 2
                and all(run.had_seat(fault["t"]) for run in pair)):
            end = min(fault["until"], _next_start(history, fault["t"]))
            yield from ((run, (fault["t"] + SIGNAL_S, end)) for run in pair)


def waits_for_second_disk(history: History, tally: Tally) -> None:
    """While its only fellow voter is dead, frozen or cut off, nothing new is applied or acked."""
    for run, (start, end) in _without_second_disk(history):
        applied = {event.get("text") for event in run.printed("applied", end)
                   if event["kind"] == "chat"}
        for request in run.asked(*ORDERED):
            if start < request.sent[0] < end:
                acked = request.fate == "acked" and request.answers[0]["t"] < end
                tally.expect(not acked and request.line.get("text") not in applied, request.sent[0],
                             f"{run} settled {request.line['request']} on its own disk alone")


def waits_for_hosts_disk(history: History, tally: Tally) -> None:
    """While the host of two runs on a bad folder, all say `disconnected` and nothing goes on."""
    for found in (run for run in history.runs if run.state == "found"):
        bad = [run for run in history.lives(found.name) if run.number < found.number][-1]
        end = bad.stop - SIGNAL_S
        for run in history.running(end):
            news = [event for kind in ("host", "applied", "acked")
                    for event in run.printed(kind, end) if event["t"] > bad.start + AT_ONCE_S]
            tally.expect(not news, end, f"{run} went on without the folder of {bad}: {news[:1]}")
            said = any(since < end < until for since, until in run.in_state("disconnected"))
            tally.expect(said, end, f"{run} did not say that it was disconnected")


def alone_by_right(history: History, tally: Tally) -> None:
    """A member whose last companion left in good order has its chat acknowledged at once."""
    for gone, survivor, (start, end) in _left_behind(history, "TERM"):
        if history.episode_at(gone.stop)["kind"] == "planned":
            for request in survivor.asked("chat"):
                if start < request.sent[0] < end - AT_ONCE_S:
                    acked = request.answers[0]["t"] if request.fate == "acked" else history.end
                    tally.expect_shorter((request.sent[0], acked), AT_ONCE_S,
                                         f"{survivor} had {request.line['request']} waiting for")


def admits_hostless(history: History, tally: Tally) -> None:
    """Within 6 s of its host's death, a peer names another host or says `disconnected`.

    Unlike a gap in the media, this shows even when the host was the only other speaker.
    """
    for dead in history.runs:
        for run in history.running(dead.end) if dead.end < history.end else ():
            named = run.printed("host", dead.end)
            if named and named[-1]["name"] == dead.name:
                replaced = min((event["t"] for event in run.printed("host")[len(named):]),
                               default=inf)
                excused = (run.in_state("joining", "disconnected")
                           + history.faults(run.name, "pause"))
                for span in without((dead.end, min(replaced, run.stop, history.end)), excused):
                    tally.expect_shorter(span, RECOVERY_LIMIT_S, f"{run} kept its dead host for")
