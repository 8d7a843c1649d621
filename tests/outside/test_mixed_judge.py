"""The checks of a mixed call pass a right record, and each reports a fault planted in it."""

from collections.abc import Iterable

import pytest

from tests.outside.history import History
from tests.outside.judge import judge
from tests.outside.record import Json


def printed(t: float, run: int, event: str, **fields: object) -> Json:
    return {"type": "event", "t": t, "run": run, "line": {"event": event, **fields}}


def applied(t: float, index: int, kind: str, name: str = "ada", **fields: object) -> Json:
    return printed(t, 0, "applied", index=index, kind=kind, **{"from": name}, **fields)


def chat(t: float, text: str) -> Json:
    return {"type": "request", "t": t, "run": 0,
            "line": {"do": "chat", "request": text, "text": text}}


def started(run: int, name: str, state: str) -> Json:
    return {"type": "started", "t": 0, "run": run, "name": name, "seat": run, "state": state,
            "max_children": 8}


def outage(t: float, until: float, quorum: bool) -> Json:
    return {"type": "outage", "t": t, "until": until, "quorum": quorum, "spared": ["ada"]}


# The page ada chats with and without servers, while wes is locked out.
RIGHT: dict[str, Json] = {
    "call": {"type": "call", "t": 0, "mixed": True},
    "ada": started(0, "ada", "old"), "wes": started(1, "wes", "new"),
    "history": printed(1, 0, "history", id="h"), "join": applied(1, 1, "join"),
    "hand": applied(2, 2, "hand_raised"), "second hand": applied(2, 3, "hand_raised", "bo"),
    "hands": printed(2, 0, "meeting", hands=["ada", "bo"]),
    "one server is away": outage(3, 5, quorum=True),
    "a": chat(3, "a"), "a applied": applied(4, 4, "chat", text="a"),
    "a acked": printed(4, 0, "acked", request="a", index=4),
    "all are away": outage(10, 30, quorum=False),
    "b": chat(10, "b"), "alarm": printed(15, 0, "state", state="disconnected"),
    "b applied": applied(31, 5, "chat", text="b"),
    "b acked": printed(31, 0, "acked", request="b", index=5),
    "notice": printed(31, 1, "sends_statistics"),
    "lock": printed(32, 1, "error", why="the meeting is locked"),
    "exit": {"type": "exited", "t": 32, "run": 1},
    "visit": {"type": "visit", "t": 33, "name": "wes", "answer": None},
    "screen": printed(34, 0, "stats", hands=["ada", "bo"], chat=["a", "b"]),
    "playing": {"type": "playing", "t": 34, "name": "ada", "tracks": []},
    "episode": {"type": "episode", "t": 0, "healed": 33, "until": 35, "whole": True},
}
FAULTS: list[tuple[str, Json]] = [
    ("any_survivor_hosts", {"all are away": outage(10, 30, quorum=True)}),
    ("no_ack_without_servers", {"one server is away": outage(3, 5, quorum=False)}),
    ("no_ack_without_servers", {"alarm": printed(17, 0, "state", state="disconnected")}),
    ("history_is_kept", {"more": printed(31, 0, "history", id="other")}),
    ("door_holds", {"more": printed(31, 1, "speakers", names=["ada"])}),
    ("door_holds", {"more": {"type": "heard", "seat": 1, "track": "audio", "packets": [[9, "x"]]}}),
    ("door_holds", {"more": printed(31, 1, "sends_statistics", names=["ada"])}),
    ("door_answers", {"lock": printed(32, 1, "state", state="waiting")}),
    ("members_pass_the_door", {"more": printed(31, 0, "state", state="waiting")}),
    ("one_queue_of_hands", {"hands": printed(2, 0, "meeting", hands=["bo", "ada"])}),
    ("screen_shows_the_log", {"screen": printed(34, 0, "stats", hands=["bo"], chat=["a", "b"])}),
    ("screen_shows_the_log", {"screen": printed(34, 0, "stats", hands=["ada", "bo"], chat=["a"])}),
    ("pages_play_everyone", {"playing": {"type": "playing", "t": 9, "name": "ada", "tracks": []}}),
]


def broken(record: Iterable[Json]) -> list[str]:
    return [name for name, tally in judge(History(record)).items() if tally.broken]


def test_a_right_record_breaks_nothing() -> None:
    assert broken(RIGHT.values()) == []


@pytest.mark.parametrize(("check", "fault"), FAULTS)
def test_a_planted_fault_breaks_its_check(check: str, fault: Json) -> None:
    assert broken((RIGHT | fault).values()) == [check]
