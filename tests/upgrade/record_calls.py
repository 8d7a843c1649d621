"""Records the state folders and invites of a released program, for test_released_folders.py.

    PYTHONPATH=tools python3 tests/upgrade/record_calls.py PROGRAM RELEASE.tar.xz
"""

import json
import resource
import sys
import tarfile
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from harness import Call, Event, ImpairedNetwork, Peer


def alone(call: Call) -> None:
    call.gather(1)[0].request("chat", text="a note to myself: naïve 日本語").acked()


def alone_and_left(call: Call) -> None:
    alone(call)
    leave(call.peers["ada"])


def pair(call: Call) -> None:
    ada, bo = call.gather(2)
    call.wait_for_voters(2)
    bo.chat().acked()
    ada.request("mute", target=bo.name).acked()


def three_with_a_long_chat(call: Call) -> None:
    peers = call.gather(3)
    call.wait_for_voters(3)
    peers[0].request("mute", target="cy").acked()
    for number in range(300):
        peers[number % 3].request("chat", text=f"line {number} ".ljust(400, ".")).acked()


def five_with_orders(call: Call) -> None:
    ada, bo, cy, di, ed, flo, gus = call.gather(7)
    for do, target in ("mute", cy), ("mute", di), ("unmute", cy), ("promote", bo), ("kick", flo):
        ada.request(do, target=target.name).acked()
        ed.chat().acked()
    flo.run.process.wait()
    bo.request("replace_invite").acked()
    gus.wait_for("invite")
    leave(gus)
    call.wait_for_voters(5)


def three_without_a_moderator(call: Call) -> None:
    """Holds an order that was refused, and two names that differ only invisibly."""
    ada, bo = call.gather(2)
    call.add("b\u200bo")
    cy = call.add("cy")
    call.settle()
    ada.request("mute", target=cy.name).acked()
    leave(ada)
    for peer in call.live():
        assert peer.request("unmute", target=cy.name).answer()["event"] == "refused"
    call.wait_for_voters(3)


def three_with_a_snapshot(call: Call) -> None:
    peers = call.gather(3)
    call.wait_for_voters(3)
    peers[0].request("mute", target="cy").acked()
    for number in range(500):
        peers[number % 3].request("chat", text=f"line {number} ".ljust(800, ".")).acked()


def latecomer_leaves_last(call: Call) -> None:
    """The folder that resumes the call begins at a snapshot, and bo's ends before that."""
    ada, bo, *regulars = call.gather(4)
    bo.chat().acked()
    leave(bo)
    for number in range(250):
        ada.request("chat", text=f"line {number} ".ljust(900, ".")).acked()
    late = call.add("late")
    call.settle()
    for peer in ada, *regulars, late:
        leave(peer)
    assert not any(b"line 0 " in file.read_bytes() for file in late.state_dir.glob("state.db*"))


def three_with_a_successor(call: Call) -> None:
    ada, *_ = call.gather(4)
    ada.request("mute", target="cy").acked()
    leave(ada)
    call.wait_for_voters(3)


def pair_in_a_later_history(call: Call) -> None:
    pair(call)
    call.peers["ada"].kill()
    call.restart(call.peers["ada"])
    call.settle()
    call.peers["bo"].chat().acked()


def pair_cut_short_in_a_write(call: Call) -> None:
    """The host has sent a line that its own disk lacks."""
    pair(call)
    time.sleep(1)
    ada = call.peers["ada"]
    resource.prlimit(ada.run.process.pid, resource.RLIMIT_FSIZE, (0, 0))
    ada.request("chat", text="on the companion's disk alone")
    ada.wait_for("warning")


def meetings_without_the_last_leaver(call: Call) -> None:
    """Two more meetings go on without cy, who alone holds the end of the first."""
    ada, bo, cy = call.gather(3)
    for peer in ada, bo, cy:
        peer.chat().acked()
        leave(peer)
    for last in False, True:
        call.restart(ada)
        call.restart(bo)
        bo.chat().acked()
        call.wait_for_voters(2)
        for peer in () if last else (bo, ada):
            leave(peer)


def three_with_a_log_set_aside(call: Call) -> None:
    meetings_without_the_last_leaver(call)
    call.restart(call.peers["cy"])
    call.peers["cy"].chat().acked()
    call.wait_for_voters(3)
    assert list(call.peers["cy"].state_dir.glob("set-aside-*"))


def three_with_a_carried_kick(call: Call) -> None:
    """The second meeting learns of dee's kick from bo, and logs it with no author."""
    ada, bo, cy = call.gather(3)
    dee = call.add("dee")
    call.settle()
    ada.request("promote", target=bo.name).acked()
    for peer in dee, cy, ada:
        leave(peer)
    bo.request("kick", target=dee.name).acked()
    leave(bo)
    call.restart(ada)
    call.restart(cy)
    cy.chat().acked()
    call.restart(bo)
    bo.chat().acked()
    call.wait_for_voters(3)


def second_call_in_one_folder(call: Call) -> None:
    alone_and_left(call)
    (call.folder / "earlier.invite").write_text(call.invite)
    call.invite = ""
    ada = call.add("ada")
    ada.request("chat", text="in the second call").acked()
    assert list(ada.state_dir.glob("call-*"))


def leave(peer: Peer) -> None:
    peer.stop()
    peer.run.process.wait()


def applied_in_last_run(peer: Peer) -> list[Event]:
    return peer.events("applied", peer.events("ready")[-1]["at"])


def record(story: Callable[[Call], None], program: Path, folder: Path) -> None:
    """Whoever still runs at the end of the story is killed, as in a power cut."""
    folder.mkdir()
    with ImpairedNetwork() as network, Call(folder, network, program) as call:
        story(call)
        time.sleep(4)  # members without a seat write at leisure
        live = call.live()
        witness = (live or [call.peers["ada"]])[-1]
        notes = {
            "first_invite": call.invite,
            "last_invite": witness.run.latest.get("invite", {"invite": call.invite})["invite"],
            "ends": {name: peer.state for name, peer in call.peers.items()},
            "members": witness.stats()["members"] if live else [],
            "events": [{k: e[k] for k in e if k != "at"} for e in applied_in_last_run(witness)],
        }
        for fault in Peer.pause, Peer.kill:
            for peer in live:
                fault(peer)
    for log in folder.glob("*.log"):
        log.unlink()
    (folder / "call.json").write_text(json.dumps(notes))


def main() -> None:
    stories = [alone, alone_and_left, pair, three_with_a_long_chat, five_with_orders]
    if Path(sys.argv[2]).name.startswith("724afe6"):
        stories.append(three_without_a_moderator)
    else:
        stories += [three_with_a_snapshot, three_with_a_successor, pair_in_a_later_history]
    if Path(sys.argv[2]).name.startswith("91dfc48"):
        stories += [pair_cut_short_in_a_write, meetings_without_the_last_leaver,
                    three_with_a_log_set_aside, three_with_a_carried_kick,
                    second_call_in_one_folder]
    if Path(sys.argv[2]).name.startswith("4cbda33-latecomer"):
        stories = [latecomer_leaves_last]
    with tempfile.TemporaryDirectory() as scratch, tarfile.open(sys.argv[2], "w:xz") as archive:
        for story in stories:
            record(story, Path(sys.argv[1]), Path(scratch, story.__name__))
            archive.add(Path(scratch, story.__name__), story.__name__)


if __name__ == "__main__":
    main()
