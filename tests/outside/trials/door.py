"""Strangers wait in the lobby and learn nothing, whatever becomes of the host."""

import time

from tests.outside.trials.peer import Peer, drain, wait
from tests.outside.trials.stage import Stage, assert_whole

MEETING_OVER_S = 35.0


def _assert_listed(name: str, moderator: Peer) -> None:
    wait(f"{name} is in the lobby", lambda: name in moderator.last("meeting").get("waiting", []))


def _knock(stage: Stage, name: str) -> Peer:
    stranger = stage.join(name)
    wait(f"{name} waits or gets in", lambda: stranger.last("state").get("state") in (
        "waiting", "connected"))
    return stranger


def _assert_told_nothing(stranger: Peer) -> None:
    told = {each["event"] for each in stranger.events} - {"ready", "state", "warning", "error"}
    assert not told and not drain(stranger.player), f"{stranger.name} got past the door: {told}"


def lobby_outlasts_its_host(stage: Stage) -> None:
    """Another moderator admits who waited, and that member later passes a lock."""
    ada, *rest = stage.call("ada", "bo", "cy", "di")
    bo = rest[0]
    ada.do("promote", target="bo")
    ada.do("door", to="lobby")
    wes = _knock(stage, "wes")
    ada.kill()
    assert_whole(rest + [wes] * bool(wes.printed("host")))
    _assert_told_nothing(wes)
    _assert_listed("wes", bo)
    bo.do("admit", target="wes")
    assert_whole([*rest, wes])
    bo.do("door", to="locked")
    wes.leave()
    assert_whole([*rest, stage.join("wes")])
    late = stage.join("late")
    assert late.exit_code() == 1 and "locked" in late.stderr, f"late says {late.stderr!r}"
    _assert_told_nothing(late)


def stranger_comes_first(stage: Stage) -> None:
    """One who is early for the next meeting does not host it, and is admitted later."""
    ada, bo = stage.call("ada", "bo")
    ada.do("door", to="lobby")
    ada.do("chat", text="among ourselves")
    for peer in (bo, ada):
        peer.leave()
    wes = _knock(stage, "wes")
    time.sleep(MEETING_OVER_S)
    _assert_told_nothing(wes)
    ada = stage.join("ada")
    _assert_listed("wes", ada)
    ada.do("admit", target="wes")
    assert_whole([ada, wes])
    assert "among ourselves" not in str(wes.events), "wes was shown the last meeting's chat"
