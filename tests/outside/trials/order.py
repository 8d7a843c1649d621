"""A chair keeps order, while hosts die and members miss what was ordered."""

import itertools
import signal

from tests.outside.record import Json
from tests.outside.trials.peer import Peer, wait
from tests.outside.trials.stage import (Stage, assert_heard, assert_one_log, assert_unheard,
                                        assert_whole)

GUESTS = ("bo", "cy", "di", "eve", "flo")
FORBIDDEN: dict[str, Json] = {"chat": {"text": "heckle"}, "who_may_chat": {"to": "everyone"},
                              "mute_all": {}, "end": {}}


def _replace_host(stage: Stage, peers: dict[str, Peer], victim: str) -> None:
    """That member is made the host, and is then killed and started again."""
    ada = peers["ada"]

    def hosts() -> bool:
        ada.answer(ada.request("transfer_host", to=victim))
        return bool(ada.stats()["host"] == victim)

    wait(f"{victim} hosts", hosts)
    peers[victim].kill()
    peers[victim] = stage.join(victim)


def _queue_after(log: list[Json]) -> list[str]:
    hands: list[str] = []
    for event in log:
        if event["kind"] == "hand_raised" and event["from"] not in hands:
            hands.append(event["from"])
        elif event["kind"] in ("hand_lowered", "leave"):
            hands = [each for each in hands if each != event.get("target", event["from"])]
    return hands


def one_queue_of_hands(stage: Stage) -> None:
    """Hands that go up and down as two hosts die are in the log's order for all, newcomers too."""
    peers = {each.name: each for each in stage.call("ada", *GUESTS)}
    raised = itertools.cycle((True, True, False, True))
    for victim in ("bo", "cy"):
        _replace_host(stage, peers, victim)
        asked = [(each, each.request("hand", raised=next(raised))) for each in peers.values()]
        for peer, request in asked:
            peer.answer(request)
    peers["late"] = stage.join("late")
    assert_whole(list(peers.values()))
    log = peers["ada"].printed("applied")
    assert len(queue := _queue_after(log)) >= 3, f"only {queue} have their hands up"
    for peer in peers.values():
        assert peer.last("meeting").get("hands") == queue, f"{peer.name} has another queue"
    times = [each["time_ms"] for each in log]
    assert times == sorted(times), "an event is dated before an earlier one"


def missed_mute_of_all(stage: Stage) -> None:
    """Those who were frozen or dead when all were muted are off, until each says otherwise."""
    ada, bo, cy, di = stage.call("ada", "bo", "cy", "di")
    bo.process.send_signal(signal.SIGSTOP)
    cy.kill()
    ada.do("mute_all")
    bo.process.send_signal(signal.SIGCONT)
    cy = stage.join("cy").connected()
    for peer in (bo, cy, di):
        peer.expect("applied", index=peer.do("chat", text="am I off?")["index"])
        assert_unheard(peer, [ada], f"{peer.name} escaped the mute")
    assert_heard(ada, [bo, cy, di])
    di.request("devices", microphone=True)
    assert_heard(di, [ada, bo, cy])
    for peer in (cy, di):
        peer.leave()
    cy, di = stage.join("cy").connected(), stage.join("di").connected()
    assert_heard(di, [ada])
    assert_unheard(cy, [ada], "leaving switched cy on")
    assert_heard(stage.join("late").connected(), [ada])


def limits_outlast_hosts(stage: Stage) -> None:
    """Guests may not chat under any later host, nor while the server is down."""
    peers = {each.name: each for each in stage.call("ada", *GUESTS[:3])}
    ada = peers["ada"]
    ada.do("who_may_chat", to="moderators")
    _replace_host(stage, peers, "bo")
    for name in GUESTS[:3]:
        guest = peers[name]
        for do, fields in FORBIDDEN.items():
            answer = guest.answer(guest.request(do, **fields))
            assert answer["event"] == "refused", f"{name} was let {do}"
    stage.children[0].kill()
    heckle = peers["di"].request("chat", text="heckle")
    ada.request("chat", text="the server is down")
    for peer in peers.values():
        peer.expect("unsaved", text="the server is down")
    stage.rendezvous()
    assert peers["di"].answer(heckle)["event"] == "refused", "di was let chat"
    ada.do("chat", text="it is back")
    for peer in (ada, peers["bo"], peers["cy"]):
        assert "heckle" not in str(peer.events), f"{peer.name} was shown a guest's line"
    ada.do("who_may_chat", to="everyone")
    assert_whole(list(peers.values()))


def end_for_all(stage: Stage) -> None:
    """The end reaches one who was frozen. The next meeting keeps moderators and bans, no more."""
    ada, bo, cy, di, troll = stage.call("ada", "bo", "cy", "di", "troll")
    for do, target in (("promote", "bo"), ("mute", "cy"), ("kick", "troll")):
        ada.do(do, target=target)
    di.do("hand")
    di.do("recording", to="on")
    ada.do("who_may_chat", to="moderators")
    di.process.send_signal(signal.SIGSTOP)
    ada.do("end")
    for peer in (ada, bo, cy):
        assert peer.exit_code() == 0 and peer.printed("applied", kind="end"), peer.name
    di.process.send_signal(signal.SIGCONT)
    assert di.exit_code() == 0 and di.printed("applied", kind="end"), "di was not told"
    assert_one_log([ada, bo, cy, di])
    peers = [stage.join(name) for name in ("cy", "di", "bo")]
    for peer in peers:
        peer.connected()
    assert_unheard(peers[0], peers[1:], "the next meeting switched a muted microphone on")
    peers[0].do("devices", microphone=True)
    assert_whole(peers)
    for peer in peers:
        meeting = peer.last("meeting")
        assert not meeting.get("hands") and not meeting.get("recording"), f"left over: {meeting}"
    troll = stage.join("troll")
    wait("troll gets in or ends", lambda: troll.ended or troll.printed("state", state="connected"))
    assert not troll.printed("state", state="connected"), "the ban was forgotten"
    peers[2].do("mute_all")
