"""Cameras that come in several sizes, and what each listener asked to see."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise
from statistics import median
from typing import NamedTuple

from tests.outside.camera import SIZES_KBPS, Numbers, Slice
from tests.outside.history import History, Run
from tests.outside.plan import SPEAKERS, THIN_KBPS
from tests.outside.record import Json
from tests.outside.spans import Span
from tests.outside.tally import Tally

USUAL_TILES = 9
STEP_BACK = 1  # Frames. A change of size may repeat up to 50 ms.
MOMENT_S = 0.2
VIEWED_S = 2.0  # The end of a `watch` step, by which the pictures have settled.
# A stall looks like a full uplink, and a pin that has lost quality waits 15 s.
STALL_HURTS_S = 15.0


class Shown(NamedTuple):
    t: float
    piece: Slice
    numbers: Numbers


def _pictures(history: History, run: Run) -> dict[int, list[Shown]]:
    """What this listener got of each run of each sender."""
    pictures = defaultdict(list)
    for t, digest, numbers in run.pictured:
        if (packet := history.sent.get(digest)) and packet.piece:
            sender = history.occupant(packet.seat, packet.t)
            pictures[sender.number].append(Shown(t, packet.piece, numbers))
    return pictures


def _streams(history: History) -> Iterator[tuple[str, list[Shown]]]:
    overflowed = {entry["seat"] for entry in history.entries["overflow"]}
    for run in history.runs:
        for sender, shown in _pictures(history, run).items() if run.seat not in overflowed else ():
            yield f"{run}, watching {history.runs[sender]},", shown


def pictures_decode(history: History, tally: Tally) -> None:
    """A camera comes as whole frames in order, each after the frame that it is predicted from."""
    for who, shown in _streams(history):
        last: Slice | None = None
        decoded: set[int] = set()
        for t, piece, _ in shown:
            if last and last.part < last.parts - 1:
                fits = piece == last._replace(part=last.part + 1)
            elif piece.needs is None:
                fits = piece.part == 0 and (not last or last.frame - piece.frame <= STEP_BACK)
                decoded.clear()
            else:
                fits = bool(last and piece.part == 0 and piece.size == last.size
                            and piece.frame > last.frame and piece.needs in decoded)
            tally.expect(fits, t, f"{who} got {piece} after {last}")
            decoded.add(piece.frame)
            last = piece


def pictures_run_on(history: History, tally: Tally) -> None:
    """Whatever is left out or changes size, a camera keeps one SSRC and its numbers run on."""
    for who, shown in _streams(history):
        for (_, _, old), (t, piece, new) in pairwise(shown):
            begins = piece.part == 0
            later = (new.timestamp - old.timestamp) % 2**32
            tally.expect(new.ssrc == old.ssrc and (new.sequence - old.sequence) % 2**16 == 1
                         and (new.picture - old.picture) % 2**15 == begins
                         and (0 < later < 2**31 if begins else later == 0), t,
                         f"{who} got {new} after {old}")


def _wish(run: Run, t: float) -> Json:
    wish: Json = {}
    for request in run.asked("watch"):
        if request.fate == "acked" and request.sent[0] < t:
            wish.update(request.line)
    return {key: value for key, value in wish.items() if value is not None}


def _views(history: History) -> Iterator[tuple[Run, Span, dict[str, set[int]]]]:
    """The sizes of each camera that each listener got at the end of each `watch` step."""
    for run in history.runs:
        pictures = _pictures(history, run)
        for view in history.entries["view"]:
            start, end = view["t"] - VIEWED_S, view["t"]
            if run.start < start and end < run.stop:
                sizes = {history.runs[sender].name: got for sender, shown in pictures.items()
                         if (got := {each.piece.size for each in shown if start < each.t < end})}
                yield run, (start, end), sizes


def _tiles_at_once(history: History, run: Run, span: Span) -> float:
    """A tile may pass from one talker to another, so this is the median over short moments."""
    moments = defaultdict(set)
    for t, digest, _ in run.pictured:
        if span[0] < t < span[1] and digest in history.sent:
            moments[int(t / MOMENT_S)].add(history.sent[digest].seat)
    return median([len(seats) for seats in moments.values()] or [0])


def watch_is_obeyed(history: History, tally: Tally) -> None:
    """A listener gets no more than its tiles and its cap.

    On ample links it gets them all, with its pins large. On thin ones it gets the talkers.
    """
    for run, (start, end), sizes in _views(history):
        wish = _wish(run, start)
        cameras = [each for each in history.running(end)
                   if each.seat < history.call["cameras"] and each is not run]
        tiles = min(wish.get("tiles", USUAL_TILES), len(cameras))
        found = f"{run} asked for {wish}, and got {sizes}"
        tally.expect(_tiles_at_once(history, run, (start, end)) <= tiles, end, found)
        if cap := wish.get("max_kbps"):
            kbps = sum(history.sent[digest].length for t, digest, _ in run.heard
                       if start < t < end and digest in history.sent) / 125 / VIEWED_S
            tally.expect(kbps <= cap, end, f"{found} at {kbps:.0f} kbit/s")
            enough = bool(sizes)
        elif history.call["uplink_kbps"] > THIN_KBPS:
            enough = len(sizes) >= tiles and all(len(SIZES_KBPS) - 1 in sizes.get(name, ())
                                                 for name in wish.get("pin", ()))
        elif tiles == len(cameras):
            enough = all(each.name in sizes for each in cameras if each.seat < SPEAKERS)
        else:
            enough = bool(sizes) or not tiles
        tally.expect_unless_stalled(enough, (start - STALL_HURTS_S, end), found)


def showing_is_true(history: History, tally: Tally) -> None:
    """`showing` names the cameras and sizes that really arrive."""
    for run, (start, end), sizes in _views(history):
        settled = len(run.printed("showing", start - 1))
        said = [{(each["name"], each["layer"]) for each in event["tracks"]}
                for event in run.printed("showing", end + 1)[max(settled - 1, 0):]] or [set()]
        got = {(name, size) for name in sizes for size in sizes[name]}
        tally.expect(set.intersection(*said) <= got <= set.union(*said), end,
                     f"{run} said {said}, and got {sizes}")
