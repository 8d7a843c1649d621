"""A meeting that has ended waits for whoever may hold more, and then goes on with every event."""

import time

from tests.outside.trials.histories import chat_of, history_of
from tests.outside.trials.peer import Peer, wait
from tests.outside.trials.stage import Stage, assert_kept_out, assert_whole

UNLISTED_S = 40.0  # Well past the 25 s for which the rendezvous lists the crashed.
TEMPTED_S = 15.0


def _assert_waiting(peers: list[Peer], awaited: str, seconds: float) -> None:
    for peer in peers:
        assert_kept_out(peer)
    time.sleep(seconds)
    for peer in peers:
        assert not peer.printed("host"), f"{peer.name} went on without {awaited}"
        why = peer.last("state").get("why", "")
        assert f"{awaited}, or" in why and "`start`" in why, f"{peer.name} says {why!r}"


def next_meeting(stage: Stage) -> None:
    """Two who return wait for the one who left last."""
    ada, bo, cy = stage.call("ada", "bo", "cy")
    first = history_of([ada, bo, cy])
    ada.leave()
    bo.do("chat", text="after ada left")
    bo.leave()
    cy.do("chat", text="after bo left")
    chat = chat_of(cy)
    cy.leave()
    peers = [stage.join("ada"), stage.join("bo")]
    _assert_waiting(peers, "cy", TEMPTED_S)
    peers.append(stage.join("cy"))
    assert_whole(peers)
    assert history_of(peers) != first, "the history is the old one"
    for peer in peers:
        assert chat.items() <= chat_of(peer).items(), "an event was lost"


def kick_by_the_last_leaver(stage: Stage) -> None:
    """A kick that only an absent moderator holds is not undone by those who come first."""
    ada, bo, troll = stage.call("ada", "bo", "troll")
    ada.do("promote", target="bo")
    for peer in (ada, troll):
        peer.leave()
    bo.do("kick", target="troll")
    bo.leave()
    ada, troll = stage.join("ada"), stage.join("troll")
    _assert_waiting([ada, troll], "bo", TEMPTED_S)
    bo = stage.join("bo").connected()
    ada.do("chat", text="after bo came")
    assert "troll" not in str(ada.stats()["members"]), "the kick was forgotten"
    assert troll.exit_code() == 3, f"troll ended with {troll.process.returncode}"
    bo.do("chat", text="without troll")


def too_few_survivors(stage: Stage) -> None:
    """After a crash of all, two of three begin nothing. With the third they lose nothing."""
    ada, bo, cy = stage.call("ada", "bo", "cy")
    wait("all vote", lambda: all(each.stats()["voter"] for each in (ada, bo, cy)))
    ada.do("chat", text="the last word")
    for peer in (ada, bo, cy):
        peer.process.kill()
    for peer in (ada, bo, cy):
        peer.exit_code()
    peers = [stage.join("bo"), stage.join("cy")]
    _assert_waiting(peers, "ada", UNLISTED_S)
    peers.append(stage.join("ada"))
    assert_whole(peers)
    for peer in peers:
        assert "the last word" in chat_of(peer).values(), "an event was lost"
