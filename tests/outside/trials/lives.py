"""How a member stops, and what it is when it comes back."""

import signal

from tests.outside.trials.peer import Peer, wait
from tests.outside.trials.stage import Stage, assert_heard, assert_unheard, assert_whole


def _comings_and_goings(observer: Peer, name: str) -> list[str]:
    return [each["kind"] for each in observer.printed("applied")
            if each["from"] == name and each["kind"] in ("join", "leave")]


def ways_to_stop(stage: Stage) -> None:
    """Three signals and a request each leave with exit code 0. The end of stdin does not."""
    signals = (signal.SIGTERM, signal.SIGINT, signal.SIGHUP)
    for number in signals:  # A peer inherits it if our own shell ignores one.
        signal.signal(number, signal.SIG_DFL)
    ada, mute, asker, *signalled = stage.call("ada", "mute", "asker",
                                              *(each.name for each in signals))
    assert mute.process.stdin
    mute.process.stdin.close()
    asker.write(b'{"do":"leave"}\n')
    for peer, number in zip(signalled, signals):
        peer.process.send_signal(number)
    for peer in (asker, *signalled):
        assert peer.exit_code() == 0 and peer.last("state")["state"] == "left", (
            f"{peer.name} did not leave in good order")
    ada.do("chat", text="still there?")
    mute.expect("applied", text="still there?")
    assert_heard(ada, [mute])


def returning_members(stage: Stage) -> None:
    """A folder brings back its call, its member under any name, and that member's mute."""
    ada, bo, cy = stage.call("ada", "bo", "cy")
    invite = stage.invite
    ada.do("promote", target="cy")
    ada.do("mute", target="bo")
    cy.process.terminate()
    ada.expect("applied", 0, **{"kind": "leave", "from": "cy"})
    cy.exit_code()
    cyril = stage.join("cyril", state_dir=stage.folder / "cy").connected()
    bo.kill()
    bo = stage.join("bo").connected()
    assert_unheard(bo, [ada], "a restart ended the mute")
    cyril.do("unmute", target="bo")
    bo.do("devices", microphone=True, camera=True)
    assert_whole([ada, cyril, bo])
    assert _comings_and_goings(ada, "bo") == ["join"], "a quick restart was logged"
    ada.kill()
    ada = stage.start("ada")
    assert stage.invite == invite, "the folder of a crashed run began a new call"
    assert_whole([ada, cyril, bo])
    ada.leave()
    ada = stage.start("ada")
    assert stage.invite == invite, "it did not return to those who stayed"
    assert_whole([ada, cyril, bo])
    for peer in (cyril, bo, ada):
        peer.leave()
    stage.start("ada").leave()
    assert stage.invite == invite, "it did not return to a call that everyone had left"
    stage.start("ada", state_dir=stage.folder / "new")
    assert stage.invite != invite, "a new folder did not begin a new call"


def switched_off(stage: Stage) -> None:
    """A microphone stays off over a restart, with a warning, and the others see a crash."""
    ada, bo, cy = stage.call("ada", "bo", "cy")
    cy.do("devices", microphone=False)
    ada.expect("devices", name="cy", microphone=False)
    cy.leave()
    cy = stage.join("cy").connected()
    assert_unheard(cy, [ada, bo], "a restart switched it on")
    assert any("microphone" in each["why"] for each in cy.printed("warning")), "no warning"
    cy.do("devices", microphone=True)
    assert_heard(cy, [ada, bo])
    cy.kill()
    for peer in (ada, bo):
        peer.expect("presence", name="cy", silent=True)


def silent_member(stage: Stage) -> None:
    """A frozen member gets a `leave`, and a new `join` once it wakes, with its devices off."""
    ada, bo, cy = stage.call("ada", "bo", "cy")
    cy.process.send_signal(signal.SIGSTOP)
    wait("cy is dropped", lambda: "leave" in _comings_and_goings(ada, "cy"))
    cy.process.send_signal(signal.SIGCONT)
    cy.expect("microphone_off")
    wait("cy is back", lambda: _comings_and_goings(cy, "cy")[-2:] == ["leave", "join"]
         and cy.last("state")["state"] == "connected")
    assert_unheard(cy, [ada, bo], "it was heard unasked after an absence")
    cy.do("devices", microphone=True)
    assert_whole([ada, bo, cy])
    assert _comings_and_goings(ada, "cy") == ["join", "leave", "join"], "cy did not join again"
