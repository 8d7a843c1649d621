"""A member whose company has gone."""

from collections.abc import Iterator
from math import inf

from tests.outside.checks.media import RECOVERY_LIMIT_S
from tests.outside.history import History, Run
from tests.outside.silences import AWAY, SILENCING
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


def _could_seat_keeper(history: History, pair: tuple[Run, Run], span: Span) -> bool:
    """Both were well, and reached the servers, for as long as a recovery may take."""
    troubles = [(fault["t"], fault["until"]) for fault in history.entries["fault"]
                if fault["kind"] == "no_rendezvous"]
    for run in pair:
        troubles += [(-inf, run.start), *run.in_state(*AWAY), *history.faults(run.name)]
    return any(end - start >= RECOVERY_LIMIT_S for start, end in without(span, troubles))


def _third_seat_is_held(history: History, gone: Run, survivor: Run) -> bool:
    """A dead voter of three keeps its seat until the keeper takes it, or the call drops it."""
    latest = {run.seat: run for run in history.runs if run.start <= gone.end}
    moves = {event.get("target", event["from"]): event["kind"]
             for _, event in sorted(history.log.items())
             if event["kind"] in ("join", "leave", "kick") and event["t"] <= gone.end}
    return any(run.signal == "KILL" and run.had_seat(gone.end) and moves.get(run.name) == "join"
               and not _could_seat_keeper(history, (gone, survivor), (run.end, gone.end))
               for run in latest.values() if run not in (gone, survivor))


def _without_second_disk(history: History) -> Iterator[tuple[Run, Span]]:
    for gone, survivor, span in _left_behind(history, "KILL"):
        if gone.had_seat(gone.end) and not _third_seat_is_held(history, gone, survivor):
            yield survivor, span
    for fault in history.entries["fault"]:
        pair = history.running(fault["t"])
        if (fault["kind"] in ("pause", "cut_both") and len(pair) == 2
                and all(run.had_seat(fault["t"]) for run in pair)):
            end = min(fault["until"], _next_start(history, fault["t"]))
            yield from ((run, (fault["t"] + SIGNAL_S, end)) for run in pair)


def outlives_its_fellow(history: History, tally: Tally) -> None:
    """While its only fellow voter is dead, frozen or cut off, a member's chat is acked in 6 s."""
    for run, (start, end) in _without_second_disk(history):
        troubles = history.faults(run.name, *SILENCING)
        for request in run.asked("chat"):
            sent = request.sent[0]
            acked = request.answers[0]["t"] if request.fate == "acked" else history.end
            if start < sent < end:
                for wait in without((sent, min(acked, run.stop)), troubles):
                    tally.expect_shorter(wait, RECOVERY_LIMIT_S,
                                         f"{run} had {request.line['request']} waiting for")


def outlives_hosts_disk(history: History, tally: Tally) -> None:
    """Though the host of two comes back with a bad folder, both are connected again."""
    for found in (run for run in history.runs if run.state == "found"):
        bad = [run for run in history.lives(found.name) if run.number < found.number][-1]
        end = bad.stop - SIGNAL_S
        for run in history.running(end):
            goes_on = any(since < end < until for since, until in run.in_state("connected"))
            tally.expect(goes_on, end, f"{run} waited for the folder of {bad}")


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
