"""The door, the hands, and what a page shows and plays."""

from math import inf

from tests.outside.history import History
from tests.outside.record import Json
from tests.outside.tally import Tally

TELLS_NOTHING = ("ready", "state", "warning", "error", "link", "stats", "send", "keyframe_wanted")


def tells_of_the_call(event: Json) -> bool:
    if event["event"] == "sends_statistics":  # The server's own notice, which has no fields.
        return event.keys() != {"event", "t"}
    return event["event"] not in TELLS_NOTHING or bool(event.get("people") or event.get("chat"))


def door_holds(history: History, tally: Tally) -> None:
    """Until a moderator admits it, a stranger gets no event, name or media."""
    for visit in history.entries["visit"]:
        admitted = min((each.sent[0] for run in history.runs for each in run.asked("admit")
                        if each.line["target"] == visit["name"] and each.fate != "refused"),
                       default=inf)
        for run in history.lives(visit["name"]):
            told = [each for each in run.events if each["t"] < admitted and tells_of_the_call(each)]
            heard = sum(t < admitted for t, _, _ in run.heard)
            tally.expect(not told and not heard, run.start,
                         f"{run} was outside, and got {heard} packets and {told[:3]}")


def door_answers(history: History, tally: Tally) -> None:
    """One who is admitted gets in, and one who is refused or locked out is told so."""
    for visit in history.entries["visit"]:
        (run,) = history.lives(visit["name"])
        word = "moderator" if visit["answer"] else "locked"
        holds = (run.in_state("connected") if visit["answer"] == "admit"
                 else any(word in each["why"] for each in run.printed("error")))
        tally.expect(holds, visit["t"], f"{run} was due {visit['answer'] or 'a lock'}, and said "
                                        f"{run.printed('state')[-1:]} {run.printed('error')}")


def members_pass_the_door(history: History, tally: Tally) -> None:
    """One who was let in before never waits in the lobby, whatever its disk holds."""
    for run in history.runs:
        if run.state != "new":
            tally.expect(not run.in_state("waiting") and not run.printed("error"), run.start,
                         f"{run}, with {run.state} state, was kept out: {run.printed('error')}")


def _hands_at(history: History, index: int) -> list[str]:
    hands: dict[str, None] = {}
    for event in (history.log[each] for each in sorted(history.log) if each <= index):
        if event.get("begins_meeting"):
            hands.clear()
        if event["kind"] == "hand_raised":
            hands[event["from"]] = None
        elif event["kind"] in ("hand_lowered", "leave", "kick"):
            hands.pop(event.get("target", event["from"]), None)
    return list(hands)


def one_queue_of_hands(history: History, tally: Tally) -> None:
    """Once the call is quiet, everyone has the hands in the order in which the log raised them."""
    for episode in history.episodes:
        t = episode["until"]
        for run in history.running(t) if episode["whole"] else ():
            due = _hands_at(history, run.printed("applied", t)[-1]["index"])
            told = [{"hands": []}, *run.printed("meeting", t)][-1]["hands"]
            tally.expect(told == due, t, f"{run} has the hands {told}, not {due}")


def screen_shows_the_log(history: History, tally: Tally) -> None:
    """Once the call is quiet, a page's screen has the log's hands and its latest chat."""
    for episode in history.episodes:
        t = episode["until"]
        for run in history.running(t) if episode["whole"] else ():
            for screen in run.printed("stats", t)[-1:]:
                index = run.printed("applied", t)[-1]["index"]
                chat = [each["text"] for each in history.logged("chat") if each["index"] <= index]
                tally.expect(screen["hands"] == _hands_at(history, index), t,
                             f"{run} shows the hands {screen['hands']}")
                tally.expect(screen["chat"] == chat[-len(screen["chat"]):], t,
                             f"{run} shows {[text.split()[0] for text in screen['chat']]}")


def pages_play_everyone(history: History, tally: Tally) -> None:
    """After each episode a page plays every other member's sound, and every other page's camera."""
    pages = {each["name"] for each in history.entries["playing"]}
    for playing in history.entries["playing"]:
        others = {run.name for run in history.running(playing["t"])} - {playing["name"]}
        due = {("audio", name) for name in others} | {("camera", name) for name in others & pages}
        missing = due - {(track, name) for track, name in playing["tracks"]}
        tally.expect(not missing, playing["t"], f"{playing['name']} plays no {sorted(missing)}")
