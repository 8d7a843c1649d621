"""A founder comes back on a disk that cannot prove that it is the newest."""

import shutil
import signal
import time

from tests.outside.trials.peer import Peer, wait
from tests.outside.trials.stage import Stage, assert_kept_out, assert_whole

LONG_LOG = 400  # Lines: more than a peer keeps in memory.
TEMPTED_S = 8.0  # Twice as long as a restarted keeper holds back its vote.


def chat_of(peer: Peer) -> dict[int, str]:
    return {each["index"]: each["text"] for each in peer.printed("applied", kind="chat")}


def history_of(peers: list[Peer]) -> str:
    ids = {str(peer.last("history").get("id")) for peer in peers}
    assert len(ids) == 1, f"the members are in the histories {ids}"
    return ids.pop()


def _call_with_old_copy(stage: Stage, *names: str) -> list[Peer]:
    """The folder `old` is the founder's from when it was alone."""
    stage.rendezvous()
    ada = stage.start("ada")
    ada.do("chat", text="alone")
    ada.process.send_signal(signal.SIGSTOP)
    time.sleep(0.1)
    shutil.copytree(stage.folder / "ada", stage.folder / "old")
    ada.process.send_signal(signal.SIGCONT)
    peers = [ada, *(stage.join(name) for name in names)]
    assert_whole(peers)
    if stage.council == "members":
        wait("all vote", lambda: all(each.stats()["voter"] for each in peers))
    ada.do("chat", text="in company")
    for peer in peers:
        peer.expect("applied", text="in company")
    return peers


def right_disk(stage: Stage) -> None:
    """The host of two restarts on its own folder, and goes on with every event at its index."""
    ada, bo = _call_with_old_copy(stage, "bo")
    first, chat = history_of([ada, bo]), chat_of(ada)
    ada.kill()
    ada = stage.join("ada")
    _assert_goes_on_from(chat, ada, ada.request("chat", text="back again"))
    assert_whole([ada, bo])
    assert history_of([ada, bo]) == first, "a new history began"


def empty_companion(stage: Stage) -> None:
    """Two resume after each of two power cuts, although the second empties the companion's disk."""
    ada, bo = _call_with_old_copy(stage, "bo")
    for _ in range(LONG_LOG):
        ada.request("chat", text="x" * 900)
    ada.do("chat", text="the last word")
    for emptied in (False, True):
        wait("both vote", lambda: ada.stats()["voter"] and bo.stats()["voter"])
        companion = "bo" if ada.stats()["host"] == "ada" else "ada"
        for peer in (ada, bo):
            peer.process.kill()
        for peer in (ada, bo):
            peer.exit_code()
        for file in (stage.folder / companion).glob("state.db*") if emptied else ():
            file.unlink()
        ada, bo = stage.join("ada"), stage.join("bo")
        assert_whole([ada, bo])
    host = bo if companion == "ada" else ada
    assert "the last word" in chat_of(host).values(), "an event was lost"


def _assert_goes_on_from(chat: dict[int, str], peer: Peer, request: str) -> None:
    answer = peer.answer(request)
    assert answer.get("index", 0) > max(chat), f"after index {max(chat)} came {answer}"
    peer.expect("applied", index=answer["index"])
    assert chat.items() <= chat_of(peer).items(), "an event was lost"


def old_disk_in_company(stage: Stage) -> None:
    """An old disk catches up. It waits for a frozen companion only if that holds a seat."""
    ada, bo = _call_with_old_copy(stage, "bo")
    chat = chat_of(ada)
    bo.process.send_signal(signal.SIGSTOP)
    ada.kill()
    stale = stage.join("ada", state_dir=stage.folder / "old")
    request = stale.request("chat", text="on the old disk")
    if stage.council == "members":
        time.sleep(TEMPTED_S)
        assert not stale.answers(request) and not stale.printed("host"), "the old disk went on"
    else:
        stale.answer(request)
    bo.process.send_signal(signal.SIGCONT)
    _assert_goes_on_from(chat, stale, request)
    assert_whole([stale, bo])


def old_disk_alone(stage: Stage) -> None:
    """With everyone else gone, an old disk gets what it lacks from the keeper."""
    ada, bo = _call_with_old_copy(stage, "bo")
    chat = chat_of(ada)
    bo.leave()
    ada.leave()
    stale = stage.join("ada", state_dir=stage.folder / "old")
    _assert_goes_on_from(chat, stale, stale.request("chat", text="on the old disk"))
    assert_whole([stale, stage.join("bo")])


def forked_call(stage: Stage) -> None:
    """Once the keeper has lost the call, only `reopen` goes on. Those who hold more then stop."""
    ada, bo, cy = _call_with_old_copy(stage, "bo", "cy")
    first = history_of([ada, bo, cy])
    wait("all have stored it", lambda: all(_holds(stage, each, "in company") for each in (bo, cy)))
    for child in stage.children:
        child.process.kill()
    for child in stage.children:
        child.exit_code()
    stores = list(stage.folder.rglob("keeper*.db*"))
    assert stores, "the keeper's store is elsewhere"
    for file in stores:
        file.unlink()
    stage.rendezvous()
    stale = stage.join("ada", state_dir=stage.folder / "old")
    assert_kept_out(stale)
    time.sleep(TEMPTED_S)
    assert not stale.printed("host"), "the old disk went on"
    assert "`reopen`" in stale.last("state").get("why", ""), "it names no way on"
    stale.do("reopen", force=True)
    stale.do("chat", text="on the old disk")
    peers = [stale, stage.join("di")]
    assert_whole(peers)
    assert history_of(peers) != first, "the fork kept the old history's id"
    for peer in (stage.join("bo"), stage.join("cy")):
        assert peer.exit_code() == 1 and "fork" in peer.stderr, f"{peer.name}: {peer.stderr!r}"
        assert _holds(stage, peer, "in company"), "the stopped branch lost a line"
        assert "on the old disk" not in chat_of(peer).values(), f"{peer.name} mixed the two"
    assert_whole(peers)
    for peer in peers:
        assert "in company" not in chat_of(peer).values(), f"{peer.name} mixed the two"


def _holds(stage: Stage, peer: Peer, text: str) -> bool:
    files = (stage.folder / peer.name).glob("state.db*")
    return any(text.encode() in file.read_bytes() for file in files)
