"""Calls that go on from their state folders, or wait for the right one."""

import shutil
import signal
import time
from pathlib import Path

import pytest

from harness import Call, ImpairedNetwork
from harness.clock import now, wait_until
from harness.peer import Peer

pytestmark = pytest.mark.council("members")


def history_of(peer: Peer) -> object:
    return peer.events("history")[-1]["id"]


def set_back(call: Call, tmp_path: Path) -> tuple[Peer, Peer]:
    """Gives the dead founder, and a frozen member who holds a line that its folder lacks.

    The folder that was replaced is `intact`.
    """
    (founder,) = call.gather(1)
    founder.chat().acked()
    founder.pause()
    backup = shutil.copytree(founder.state_dir, tmp_path / "backup")
    founder.resume()
    (guest,) = call.gather(1)
    call.wait_for_voters(2)
    guest.chat().acked()
    guest.pause()
    founder.kill()
    founder.state_dir.rename(tmp_path / "intact")
    shutil.copytree(backup, founder.state_dir)
    return founder, guest


def test_a_restored_host_of_two_waits_for_its_guest_and_loses_nothing(
    call: Call, tmp_path: Path
) -> None:
    founder, guest = set_back(call, tmp_path)
    restarted_at = now()
    call.restart(founder)
    wait_until_it_names(founder, guest, restarted_at)
    assert founder.events("host", restarted_at) == []

    guest.resume()
    founder.chat().acked()
    assert len(founder.events("applied", restarted_at, kind="chat")) == 3


def copy_a_founder_to_a_second_machine(
    call: Call, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> tuple[Peer, Path]:
    first, visitor = call.gather(2)  # so the rendezvous is known to list the founder
    leave(visitor)
    first.chat().acked()
    first.pause()
    copy = shutil.copytree(first.state_dir, tmp_path / "copy")
    first.resume()
    call.peers["first machine"] = call.peers.pop(first.name)
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "second machine"))
    return first, copy


def test_a_lone_founder_who_joins_from_a_second_machine_is_in_one_call(
    call: Call, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    first, copy = copy_a_founder_to_a_second_machine(call, tmp_path, monkeypatch)
    second = call.add(first.name, state_dir=copy)
    second.wait_for("state", state="connected")

    wait_until(lambda: not first.alive, "the first run to stop")
    assert "identity" in first.events("error")[-1]["why"]
    second.request("chat", text="from the second machine").acked()
    assert len(second.events("applied", kind="chat")) == 2


def leave(peer: Peer) -> None:
    peer.stop()
    peer.run.process.wait()


def test_a_copy_knows_of_the_last_events_of_a_founder_who_leaves_as_it_starts(
    call: Call, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    first, copy = copy_a_founder_to_a_second_machine(call, tmp_path, monkeypatch)
    first.chat().acked()
    server = call.rendezvous.process
    assert server
    server.send_signal(signal.SIGSTOP)  # so that the two never hear each other
    try:
        second = call.add(first.name, state_dir=copy)
        leave(first)
    finally:
        server.send_signal(signal.SIGCONT)

    second.request("chat", text="from the second machine").acked()
    assert len(second.events("applied", kind="chat")) == 3


def wait_until_it_names(peer: Peer, awaited: Peer, since: float) -> None:
    def names() -> bool:
        whys = [str(state["why"]) for state in peer.events("state", since, state="disconnected")]
        return any(f"waits for {awaited.name}," in why and "`reopen`" in why for why in whys)

    wait_until(names, f"{peer.name} to name {awaited.name}")


def test_a_meeting_has_every_line_without_whoever_left_last(call: Call) -> None:
    ada, bo, cy = call.gather(3)
    for peer in (ada, bo, cy):
        peer.chat().acked()
        leave(peer)
    again = now()
    call.restart(ada)
    call.restart(bo)
    ada.chat().acked()
    assert [line["from"] for line in ada.events("applied", again, kind="chat")] == [
        "ada", "bo", "cy", "ada"]
    assert history_of(cy) == history_of(ada)


def test_a_kick_after_the_organiser_left_holds_at_the_next_meeting(call: Call) -> None:
    def kick_a_newcomer(moderator: Peer) -> None:
        pest = call.add()
        pest.chat().acked()
        asked = now()
        moderator.request("kick", target=pest.name).acked()
        call.invite = wait_until(lambda: moderator.events("invite", asked), "a code")[-1]["invite"]

    ada, bo = call.gather(2)
    ada.request("promote", target=bo.name).acked()
    kick_a_newcomer(ada)
    known_to_the_second_pest = call.invite
    leave(ada)
    kick_a_newcomer(bo)
    newest_invite = call.invite
    leave(bo)

    call.invite = known_to_the_second_pest
    call.restart(ada)
    disguised = call.add("disguised")
    ada.chat().acked()
    ada.wait_for("meeting", waiting=["disguised"])
    assert not disguised.events("applied")

    call.invite = newest_invite
    call.add("guest").chat().acked()


def test_a_pair_goes_on_from_its_own_folders_and_loses_nothing(call: Call) -> None:
    host, guest = call.gather(2)
    call.wait_for_voters(2)
    index = guest.chat().acked()["index"]
    first = history_of(guest)
    host.kill()
    call.restart(host)

    assert guest.chat().acked()["index"] == index + 1
    host.wait_for("applied", index=index + 1)
    assert history_of(host) == history_of(guest) == first


def test_a_host_that_restarts_does_not_wait_for_a_guest_who_left(call: Call) -> None:
    host, guest = call.gather(2)
    call.wait_for_voters(2)
    time.sleep(3)  # a member is listed once it has settled
    guest.stop()
    guest.wait_for("state", state="left")
    host.chat().acked()
    host.kill()
    restarted_at = now()
    call.restart(host)

    host.chat().acked()
    assert now() - restarted_at < 12  # the guest's entry would last at least that long


def test_two_second_devices_do_not_go_on_with_a_host_that_missed_the_meeting(
    call: Call, network: ImpairedNetwork, tmp_path: Path
) -> None:
    ada, bo, cy = call.gather(3)
    call.wait_for_voters(3)
    ada.pause()
    lid = network.partition([ada])
    index = bo.chat().acked()["index"]
    for peer in (bo, cy):
        peer.kill()
        shutil.copytree(peer.state_dir, tmp_path / f"laptop of {peer.name}")
        for file in peer.state_dir.glob("state.db*"):
            file.unlink()
    again = now()
    call.restart(bo)
    call.restart(cy)
    network.heal(lid)
    ada.resume()
    line = ada.chat()

    def names_the_cause() -> bool:
        return any("empty or old" in str(said.get("why")) for said in ada.events("state", again))

    wait_until(names_the_cause, "ada to wait for a folder")
    assert ada.events("host", again) == []

    cy.kill()
    shutil.rmtree(cy.state_dir)
    (tmp_path / "laptop of cy").rename(cy.state_dir)
    call.restart(cy)
    assert line.acked()["index"] > index
    assert ada.wait_for("applied", index=index)["from"] == "bo"
