"""A founder comes back on a disk that cannot prove that it is the newest."""

import shutil
import signal
import time

from tests.outside.trials.peer import Peer, wait
from tests.outside.trials.stage import Stage, assert_whole

LONG_LOG = 400  # Lines: more than a peer keeps in memory.
LISTED_S = 4.0  # Only members that the rendezvous lists are waited for.
TEMPTED_S = 8.0  # Twice as long as a lone disk waits for the rendezvous.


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
    wait("all vote", lambda: all(each.stats()["voter"] for each in peers))
    ada.do("chat", text="in company")
    for peer in peers:
        peer.expect("applied", text="in company")
    return peers


def right_disk(stage: Stage) -> None:
    """The host of two restarts on its own folder: a new history, with every event at its index."""
    ada, bo = _call_with_old_copy(stage, "bo")
    first, chat = history_of([ada, bo]), chat_of(ada)
    ada.kill()
    ada = stage.join("ada")
    assert_whole([ada, bo])
    assert history_of([ada, bo]) != first, "the history is the old one"
    assert chat.items() <= chat_of(ada).items(), "an event was lost"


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


def old_disk_in_company(stage: Stage) -> None:
    """While a frozen member may hold more, an old disk starts nothing. Nor once that wakes."""
    ada, bo = _call_with_old_copy(stage, "bo")
    chat = chat_of(ada)
    time.sleep(LISTED_S)
    bo.process.send_signal(signal.SIGSTOP)
    ada.kill()
    shutil.rmtree(stage.folder / "lanternhall-marks")  # They alone would hold it back.
    stale = stage.join("ada", state_dir=stage.folder / "old")
    request = stale.request("chat", text="on the old disk")
    time.sleep(TEMPTED_S)
    bo.process.send_signal(signal.SIGCONT)
    time.sleep(TEMPTED_S)
    assert not stale.answers(request) and not stale.printed("host"), "the old disk went on"
    for peer in (stale, bo):
        assert "folder" in peer.last("state").get("why", ""), f"{peer.name} names no cause"
    stale.kill()
    ada = stage.join("ada")
    assert_whole([ada, bo])
    assert chat.items() <= chat_of(ada).items(), "an event was lost"


def old_disk_alone(stage: Stage) -> None:
    """With everyone else gone, only its machine can tell that the founder's folder is old."""
    ada, bo = _call_with_old_copy(stage, "bo")
    chat = chat_of(ada)
    bo.leave()
    ada.leave()
    stale = stage.join("ada", state_dir=stage.folder / "old")
    request = stale.request("chat", text="on the old disk")
    time.sleep(TEMPTED_S)
    assert not stale.answers(request) and not stale.printed("host"), "the old disk went on"
    assert "folder" in stale.last("state").get("why", ""), "it names no cause"
    stale.kill()
    ada = stage.join("ada")
    assert_whole([ada, stage.join("bo")])
    assert chat.items() <= chat_of(ada).items(), "an event was lost"


def forked_call(stage: Stage) -> None:
    """A restored machine goes on once all are gone. When they return, its branch stops."""
    ada, bo, cy = _call_with_old_copy(stage, "bo", "cy")
    first, chat = history_of([ada, bo, cy]), chat_of(ada)
    for peer in (ada, bo, cy):
        peer.kill()
    shutil.rmtree(stage.folder / "lanternhall-marks")
    stale = stage.join("ada", state_dir=stage.folder / "old")
    stale.do("chat", text="on the old disk")
    newcomer = stage.join("di")
    assert_whole([stale, newcomer])
    assert history_of([stale, newcomer]) != first, "the fork kept the old history's id"
    peers = [stage.join("bo"), stage.join("cy")]
    for peer in (stale, newcomer):
        assert peer.exit_code() == 1 and "fork" in peer.stderr, f"{peer.name}: {peer.stderr!r}"
    kept = b"".join(file.read_bytes() for file in (stage.folder / "old").glob("state.db*"))
    assert b"on the old disk" in kept, "the stopped branch lost a line"
    peers.append(stage.join("ada"))
    assert_whole(peers)
    assert history_of(peers) == first, "the first history did not go on"
    for peer in peers:
        assert chat.items() <= chat_of(peer).items(), "an event was lost"
        assert "on the old disk" not in chat_of(peer).values(), f"{peer.name} mixed the two"
