"""Ordered events and requests."""

from collections import Counter
from itertools import pairwise
from math import inf

from tests.outside.history import History, Run
from tests.outside.plan import EXPIRY_S
from tests.outside.record import Json
from tests.outside.spans import Span
from tests.outside.tally import Tally

ORDERED = ("chat", "mute", "unmute", "kick")
OWNER = "(owner)"  # The name under which a backend's orders are logged.
RETURN_S = 5.0  # From the end of a fault until the call has heard the member again.
BURST_S = 1.0  # To print and record the events that were held.


def _content(event: Json) -> tuple[object, ...]:
    return event["kind"], event["from"], event.get("text", event.get("target"))


def _wanted(run: Run, line: Json) -> tuple[object, ...]:
    return _content({**line, "kind": line["do"], "from": run.name})


def one_order(history: History, tally: Tally) -> None:
    """An index names the same event, in every field, at every peer."""
    for run in history.runs:
        for event in run.printed("applied"):
            first = history.log[event["index"]]
            tally.expect({**event, "t": first["t"]} == first, event["t"],
                         f"{run} and another differ at index {event['index']}")


def _rejoined_by(history: History, run: Run) -> int:
    """An empty folder starts as a newcomer does. A quick return has no `join` to show where."""
    first = run.printed("applied")[0]["t"]
    joins: list[int] = [each["index"] for each in history.logged("join")
                        if each["from"] == run.name and run.start <= each["t"] < run.stop]
    known = max((index for index, each in history.log.items() if each["t"] < first), default=0)
    return min([*joins, known + 1])


def _steps(run: Run, joined: int) -> list[tuple[int, int, float]]:
    """First index, last index and time. Only what came before its join may be `forgotten`."""
    return [(each.get("first", each.get("index")), each.get("last", each.get("index")), each["t"])
            for each in run.events if each["event"] == "applied"
            or (each["event"] == "forgotten" and each["last"] < joined)]


def no_gaps(history: History, tally: Tally) -> None:
    """Indexes rise by 1, from a newcomer's join or from where its state folder had got to."""
    for run in history.runs:
        applied = run.printed("applied")
        joins = [event["index"] for event in history.logged("join") if event["from"] == run.name]
        for (_, before, _), (first, _, t) in pairwise(_steps(run, min(joins, default=0))):
            tally.expect(first == before + 1, t, f"{run} went from index {before} to {first}")
        if not applied:
            continue
        earlier = [event["index"] + 1 for life in history.lives(run.name)
                   if life.number < run.number for event in life.printed("applied")]
        due = max(earlier + joins[:1], default=0)
        if run.state == "empty":
            due = _rejoined_by(history, run)
        tally.expect(applied[0]["index"] <= due, applied[0]["t"],
                     f"{run}, with {run.state} state, began at {applied[0]['index']}, after {due}")


def acked_survives(history: History, tally: Tally) -> None:
    """An acknowledged request is the event at its index, and every member comes to apply it."""
    acks = []
    for run in history.runs:
        for request in run.asked(*ORDERED):
            if request.fate == "acked" and request.answers[0]["t"] < history.episodes[-1]["healed"]:
                acks.append(ack := request.answers[0])
                event = history.log.get(ack["index"])
                tally.expect(event and _content(event) == _wanted(run, request.line), ack["t"],
                             f"{run} had {ack['request']} acked, but its index holds {event}")
    for episode in history.episodes:
        due = max((ack["index"] for ack in acks if ack["t"] < episode["healed"]), default=0)
        for run in history.running(episode["until"]):
            reached = max((each["index"] for each in run.printed("applied", episode["until"])),
                          default=0)
            tally.expect(reached >= due, episode["until"], f"{run} is at {reached}, not {due}")


def at_most_once(history: History, tally: Tally) -> None:
    """Each chat or order that is applied was asked for, was not refused, and is applied once."""
    allowed = Counter(_wanted(run, request.line) for run in history.runs
                      for request in run.asked(*ORDERED) if request.fate != "refused")
    allowed.update(("kick", OWNER, order["target"]) for order in history.entries["order"]
                   if order["words"][0] == "kick")
    for kind in ORDERED:
        for event in history.logged(kind):
            allowed[_content(event)] -= 1
            tally.expect(allowed[_content(event)] >= 0, event["t"],
                         f"index {event['index']} was refused, repeated or never asked for")


def one_answer(history: History, tally: Tally) -> None:
    """A request gets one answer by the time that the call is whole, and a retry the same one."""
    for run in history.runs:
        due = max((each["healed"] for each in history.episodes if each["until"] < run.stop),
                  default=0)
        for request in run.requests.values():
            fates = {(each["event"], each.get("index")) for each in request.answers}
            if fates or request.sent[0] < due:
                tally.expect(len(fates) == 1 and len(request.answers) <= len(request.sent),
                             request.sent[0], f"{run} got {request.answers} for {request.line}")


def senders_order(history: History, tally: Tally) -> None:
    """A peer's requests apply in the order read, but an order may pass chat that still waits."""
    for run in history.runs:
        acked = [each for each in run.asked(*ORDERED) if each.fate == "acked"]
        chats = [each for each in acked if "text" in each.line]
        last_chat = last_order = 0
        for request in acked:
            ack, asked = request.answers[0], request.sent[0]
            due = max(last_chat, last_order)
            if "text" in request.line:
                last_chat = ack["index"]
            else:
                due = max([last_order, *(each.answers[0]["index"] for each in chats
                                         if each.answers[0]["t"] < asked)])
                last_order = ack["index"]
            tally.expect(due < ack["index"], ack["t"],
                         f"{run} had {ack['request']} applied before its index {due}")


def _muted_by_another(history: History, name: str) -> set[int]:
    """The indexes after which another moderator's mute of that member stands."""
    indexes, stands = set(), False
    for index, event in sorted(history.log.items()):
        if event["kind"] in ("mute", "unmute") and event["target"] == name:
            stands = event["kind"] == "mute" and (stands or event["from"] != name)
        if stands:
            indexes.add(index)
    return indexes


def _own_unmute_is_wrong(history: History, run: Run, sent: float, answer: Json) -> bool:
    bound = _muted_by_another(history, run.name)
    if answer["event"] == "acked":
        return answer["index"] - 1 in bound
    if "only another moderator" not in answer["why"]:
        return "moderator" in answer["why"]
    known = max((event["index"] for event in run.printed("applied", sent)), default=0)
    return not any(index >= known and history.log[index]["t"] <= answer["t"] for index in bound)


def moderators_only(history: History, tally: Tally) -> None:
    """Moderators alone give orders, also after restarts, and none lifts another's mute of it."""
    moderators = {history.runs[0].name} | {request.line["target"] for run in history.runs
                                           for request in run.asked("promote")}
    for run in history.runs:
        for request in run.asked("mute", "unmute", "kick"):
            for answer in request.answers:
                wrong = ("moderator" in answer.get("why", "") if run.name in moderators
                         else answer["event"] == "acked")
                if (run.name in moderators and request.line["do"] == "unmute"
                        and request.line["target"] == run.name):
                    wrong = _own_unmute_is_wrong(history, run, request.sent[0], answer)
                tally.expect(not wrong, answer["t"], f"{run} got {answer} for {request.line}")


def membership(history: History, tally: Tally) -> None:
    """Joins and leaves alternate, and a member leaves only by choice or after 30 s of silence."""
    present: set[str] = set()
    for _, event in sorted(history.log.items()):
        name, t = event["from"], event["t"]
        if event["kind"] == "join":
            tally.expect(name not in present, t, f"{name} joined twice, at {event['index']}")
            present.add(name)
            continue
        tally.expect(name in present, t, f"{name} is absent at its index {event['index']}")
        if event["kind"] == "kick":
            present.discard(event["target"])
        elif event["kind"] == "leave":
            present.discard(name)
            tally.expect(_had_cause_to_leave(history, event), t,
                         f"{name} was dropped at index {event['index']}")


def leave_is_logged(history: History, tally: Tally) -> None:
    """While nothing fails, a member who leaves gets a `leave` event, with no wait for expiry."""
    for run in history.runs:
        episode = history.episode_at(run.stop)
        if run.signal == "TERM" and episode["kind"] == "planned":
            tally.expect(any(event["from"] == run.name and run.stop < event["t"] < episode["until"]
                             for event in history.logged("leave")), run.stop,
                         f"{run} left, and no event says so")


def _asked_ahead_of(history: History, index: int) -> float:
    """When the newest request below that index was made. The index was filled no sooner."""
    first_asked: dict[tuple[object, ...], float] = {}
    for run in history.runs:
        for request in run.asked(*ORDERED):
            wanted = _wanted(run, request.line)
            first_asked[wanted] = min(request.sent[0], first_asked.get(wanted, inf))
    return max((first_asked.get(_content(event), -inf) for event in history.log.values()
                if event["index"] < index), default=-inf)


def _was_held(history: History, leave: Json, silence: Span) -> bool:
    """A host left alone logs the `leave` on time, but applies it only once another has a seat.

    No event marks that moment, so the leave is dated by its place in the log: it is the first of
    that silence, ahead of all that was asked after the return, and applied when the call is whole,
    together with all else that was held.
    """
    name, (start, end) = leave["from"], silence
    expired = start + EXPIRY_S - 1
    alone = sum(run.name != name for run in history.running(expired)) <= 1
    first = not any(each["from"] == name and each["t"] >= expired and each["index"] < leave["index"]
                    for each in history.logged("leave"))
    back = min((since for run in history.lives(name) for since, until in run.in_state("connected")
                if until > end), default=end)
    released = min((each["t"] for each in history.log.values() if each["t"] >= end), default=inf)
    together = leave["t"] <= max(back, min(released + BURST_S, back + RETURN_S))
    return (alone and first and together and leave["t"] <= history.episode_at(end)["until"]
            and _asked_ahead_of(history, leave["index"]) < max(end + RETURN_S, back))


def _ends_a_hostless_meeting(history: History, leave: Json) -> bool:
    """A meeting that has had no host for 30 s is over, so all who were in it leave."""
    later = (event for index, event in sorted(history.log.items()) if index > leave["index"])
    following: Json = next((event for event in later if event["kind"] != "leave"), {})
    return following.get("begins_meeting", False) and not any(
        start < leave["t"] - 1 and end > leave["t"] - EXPIRY_S + RETURN_S
        for run in history.runs for start, end in run.in_state("connected"))


def _had_cause_to_leave(history: History, leave: Json) -> bool:
    name, t = leave["from"], leave["t"]
    lives = history.lives(name)
    chose = any(run.signal == "TERM" and run.stop <= t < run.end + 2 * EXPIRY_S for run in lives)
    splits = [(fault["t"], fault["until"]) for fault in history.entries["fault"]
              if fault["kind"].startswith(("split", "divide"))]  # Either side may carry on.
    silent = any(start + EXPIRY_S - 1 <= t and end > start + EXPIRY_S - RETURN_S
                 and (t < end + RETURN_S or _was_held(history, leave, (start, end)))
                 for start, end in history.faults(name) + splits)
    return (chose or silent or lives[-1].stop + EXPIRY_S - 1 <= t
            or _ends_a_hostless_meeting(history, leave))
