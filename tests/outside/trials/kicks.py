"""Whom a kick keeps out, and whose name is kept."""

import shutil

from tests.outside.trials.peer import Peer, wait
from tests.outside.trials.stage import Stage, assert_whole


def _assert_refused(peer: Peer, cause: str) -> None:
    wait(f"{peer.name} is in or out", lambda: peer.ended or peer.printed("applied"))
    assert not peer.printed("applied") and not peer.printed("parent"), f"{peer.name} got in"
    assert peer.exit_code() == 1 and cause in peer.stderr, f"{peer.name} was told {peer.stderr!r}"


def _assert_waits(peer: Peer) -> None:
    wait(f"{peer.name} is in or waits",
         lambda: peer.printed("state", state="waiting") or peer.printed("applied"))
    assert not peer.printed("applied") and not peer.printed("parent"), f"{peer.name} got in"


def kick_keeps_out(stage: Stage) -> None:
    """A new identity is no way back. Members who missed two kicks get in on the first invite."""
    keys = stage.folder / "wiped.key"
    ada, bo, cy, troll, other, left, crashed = stage.call(
        "ada", "bo", "cy", "troll", "other", "left", "crashed")
    wiped = stage.join("wiped", identity=keys).connected()
    for peer in (left, wiped):
        peer.process.terminate()
        peer.exit_code()
    shutil.rmtree(stage.folder / "wiped")
    crashed.kill()
    ada.do("kick", target="troll")
    second = other.expect("invite")["invite"]
    ada.do("kick", target="other")
    newest = ada.expect("invite", 1)["invite"]
    assert troll.exit_code() == other.exit_code() == 3, "the kicked were not told"
    _assert_waits(stage.join("masked"))
    _assert_waits(stage.join("disguised", second))
    ada.do("transfer_host", to="bo")  # The next host must know whom to admit too.
    back = [stage.join("left"), stage.join("crashed"), stage.join("wiped", identity=keys)]
    assert_whole([ada, bo, cy, *back, stage.join("invited", newest)])
    _assert_waits(stage.join("persistent", second))
    for name in ("masked", "disguised", "persistent"):
        assert not ada.printed("applied", **{"from": name}), f"{name} got in"
    for peer in back:
        wait(f"{peer.name} has the new invite", lambda: newest in str(peer.events))


def host_dies_after_kicks(stage: Stage) -> None:
    """Kicked voters' seats may go to a member that has just died. All the disks still resume."""
    ada, *rest = stage.call("ada", *(f"p{number}" for number in range(5)))
    wait("three vote", lambda: sum(each.stats()["voter"] for each in rest) >= 2)
    rest.sort(key=lambda each: not each.stats()["voter"])
    kicked, *stayers, crashed = rest
    crashed.kill()
    for peer in (kicked, stayers.pop()):
        ada.do("kick", target=peer.name)
    ada.kill()
    assert_whole([*stayers, stage.join(crashed.name), stage.join("ada")])


def kept_names(stage: Stage) -> None:
    """A newcomer gets neither a dead member's name, nor one that only looks like a member's."""
    ada, bo, cy, di = stage.call("ada", "bo", "cy", "di")
    di.kill()
    for number, name in enumerate(("di", "\u0430da", "b\u200bo", "Ada")):
        _assert_refused(stage.join(name, state_dir=stage.folder / f"namesake{number}"), "name")
    assert_whole([ada, bo, cy, stage.join("di")])
