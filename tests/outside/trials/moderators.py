"""Who may give orders while the moderators are away, and whom an order finds."""

import time

from tests.outside.trials.peer import Peer, wait
from tests.outside.trials.stage import Stage, assert_heard, assert_unheard, assert_whole

AWAY_S = 10.0  # Until a guest stands in, as docs/chairing.md says.


def _stand_ins(observer: Peer) -> list[str]:
    return [each["name"] for each in observer.stats()["members"] if each.get("stand_in")]


def _assert_refused(peer: Peer, do: str, **fields: str) -> None:
    answer = peer.answer(peer.request(do, **fields))
    assert answer["event"] == "refused", f"{peer.name} was let {do} {fields}"


def stand_in(stage: Stage) -> None:
    """The first guest who is not muted stands in, over guests only, until a moderator is back."""
    stage.rendezvous()
    ada = stage.start("ada")
    troll, di, bo, cy = (stage.join(name).connected() for name in ("troll", "di", "bo", "cy"))
    assert_whole([ada, troll, di, bo, cy])
    ada.do("mute", target="troll")
    ada.leave()
    wait("someone stands in", lambda: _stand_ins(di))
    assert _stand_ins(di) == ["di"], f"{_stand_ins(di)} stand in"
    _assert_refused(bo, "mute", target="cy")
    for do, target in (("mute", "ada"), ("kick", "ada"), ("promote", "bo")):
        _assert_refused(di, do, target=target)
    _assert_refused(di, "replace_invite")
    di.do("mute", target="bo")
    assert_unheard(bo, [cy, di])
    di.do("unmute", target="bo")
    bo.do("devices", microphone=True, camera=True)
    di.do("kick", target="troll")
    assert troll.exit_code() == 3, "a stand-in's kick did nothing"
    di.do("transfer_host", to="cy" if di.stats()["host"] != "cy" else "bo")
    ada = stage.join("ada")
    assert_whole([ada, bo, cy, di])
    assert not _stand_ins(di), "it still stands in"
    _assert_refused(di, "mute", target="bo")
    ada.do("mute", target="di")


def stand_in_for_the_dead(stage: Stage) -> None:
    """A crashed moderator gets a stand-in after 10 s, before its drop. One who leaves lapses."""
    ada, bo, cy, di, ed = stage.call("ada", "bo", "cy", "di", "ed")
    still_there = time.monotonic()
    ada.do("chat", text="the last word")
    ada.kill()
    wait("someone stands in", lambda: _stand_ins(bo))
    assert time.monotonic() - still_there >= AWAY_S, "someone stands in too soon"
    assert not bo.printed("applied", kind="leave"), "nobody stood in until ada was dropped"
    assert_whole([bo, cy, di, ed])
    (first,) = (each for each in (bo, cy, di, ed) if each.name in _stand_ins(bo))
    rest = [each for each in (bo, cy, di, ed) if each is not first]
    first.leave()
    wait("another stands in", lambda: set(_stand_ins(rest[0])) - {first.name})
    first = stage.join(first.name)
    assert_whole([first, *rest])
    _assert_refused(first, "mute", target=rest[0].name)


def leaving_escapes_nothing(stage: Stage) -> None:
    """A mute stays with a leaver's name, under a new identity too, and a kick bans a leaver."""
    ada, bo, loud, troll = stage.call("ada", "bo", "loud", "troll")
    for peer in (loud, troll):
        peer.leave()
    ada.do("mute", target="loud")
    loud = stage.join("loud", state_dir=stage.folder / "namesake").connected()
    assert_unheard(loud, [ada, bo])
    ada.do("unmute", target="loud")
    assert_unheard(loud, [ada, bo])
    loud.do("devices", microphone=True, camera=True)
    assert_heard(loud, [ada, bo])
    ada.do("kick", target="troll")
    troll = stage.join("troll")
    wait("troll is in or out", lambda: troll.ended or troll.printed("parent"))
    assert not troll.printed("parent"), "troll got in"
