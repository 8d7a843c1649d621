"""The next meeting goes on with every event of the last, however that ended."""

import time

from tests.outside.trials.histories import chat_of, history_of
from tests.outside.trials.peer import wait
from tests.outside.trials.stage import Stage, assert_kept_out, assert_whole

UNLISTED_S = 40.0  # Well past the 25 s for which the rendezvous lists the crashed.


def next_meeting(stage: Stage) -> None:
    """Two who return get what was said after they left, without the one who left last."""
    ada, bo, cy = stage.call("ada", "bo", "cy")
    first = history_of([ada, bo, cy])
    ada.leave()
    bo.do("chat", text="after ada left")
    bo.leave()
    cy.do("chat", text="after bo left")
    cy.leave()
    chat = chat_of(cy)
    peers = [stage.join("ada"), stage.join("bo")]
    assert_whole(peers)
    for peer in peers:
        assert chat.items() <= chat_of(peer).items(), "an event was lost"
    peers.append(stage.join("cy"))
    assert_whole(peers)
    assert history_of(peers) == first, "a new history began"


def kick_by_the_last_leaver(stage: Stage) -> None:
    """A kick that is in no folder of those who come first is not undone by them."""
    ada, bo, troll = stage.call("ada", "bo", "troll")
    ada.do("promote", target="bo")
    for peer in (ada, troll):
        peer.leave()
    bo.do("kick", target="troll")
    bo.leave()
    ada, troll = stage.join("ada"), stage.join("troll")
    ada.do("chat", text="before bo came")
    wait("troll gets in or ends", lambda: troll.ended or troll.printed("state", state="connected"))
    assert not troll.printed("state", state="connected"), "the kick was forgotten"
    assert troll.exit_code() == 3, f"troll ended with {troll.process.returncode}"
    assert_whole([ada, stage.join("bo")])


def _crash_of_three(stage: Stage) -> None:
    ada, bo, cy = stage.call("ada", "bo", "cy")
    if stage.council == "members":
        wait("all vote", lambda: all(each.stats()["voter"] for each in (ada, bo, cy)))
    ada.do("chat", text="the last word")
    for peer in (ada, bo, cy):
        peer.process.kill()
    for peer in (ada, bo, cy):
        peer.exit_code()


def any_survivor(stage: Stage) -> None:
    """After a crash of all, one goes on alone with every event, though it has lost its log."""
    _crash_of_three(stage)
    for file in (stage.folder / "cy").glob("state.db*"):
        file.unlink()
    cy = stage.join("cy")
    cy.expect("applied", index=cy.do("chat", text="alone")["index"])
    assert "the last word" in chat_of(cy).values(), "an event was lost"


def too_few_survivors(stage: Stage) -> None:
    """After a crash of all voters, two of three begin nothing. With the third they lose nothing."""
    _crash_of_three(stage)
    peers = [stage.join("bo"), stage.join("cy")]
    for peer in peers:
        assert_kept_out(peer)
    time.sleep(UNLISTED_S)
    for peer in peers:
        assert not peer.printed("host"), f"{peer.name} went on without ada"
        why = peer.last("state").get("why", "")
        assert "ada" in why and "`reopen`" in why, f"{peer.name} says {why!r}"
    peers.append(stage.join("ada"))
    assert_whole(peers)
    for peer in peers:
        assert "the last word" in chat_of(peer).values(), "an event was lost"
