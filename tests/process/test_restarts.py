"""Peers come back from intact, old and empty state folders, and whole calls from a power cut."""

import shutil
from pathlib import Path

import pytest

from harness import Call, broken_promises
from harness.meeting import Meeting


@pytest.mark.parametrize("disk", ["intact", "old", "empty"])
def test_the_moderator_comes_back_as_itself(call: Call, tmp_path: Path, disk: str) -> None:
    meeting = Meeting(call, size=5)
    moderator = meeting.moderator
    moderator.pause()
    backup = shutil.copytree(moderator.state_dir, tmp_path / "backup")
    moderator.resume()
    moderator.chat().acked()

    moderator.kill()
    meeting.speaker.chat().acked()
    if disk != "intact":
        shutil.rmtree(moderator.state_dir)
    if disk == "old":
        shutil.copytree(backup, moderator.state_dir)
    call.restart(moderator)

    meeting.assert_whole()
    moderator.request("mute", target=meeting.bystander().name).acked()


@pytest.mark.council("members")
def test_an_event_outlives_its_host_and_one_voters_disk(call: Call) -> None:
    meeting = Meeting(call)
    call.wait_for_voters(5)
    host = call.host()
    voter = next(peer for peer in call.voters() if peer not in (host, meeting.speaker))
    index = host.chat().acked()["index"]
    host.kill()
    voter.kill()

    shutil.rmtree(voter.state_dir)
    call.restart(voter)
    meeting.assert_whole()
    assert meeting.speaker.events("applied", index=index, kind="chat")


def test_a_whole_call_comes_back_from_a_power_cut(call: Call) -> None:
    meeting = Meeting(call, size=6)
    muted = meeting.bystander()
    meeting.moderator.request("mute", target=muted.name).acked()
    last_acked = max(peer.chat().acked()["index"] for peer in meeting.peers)
    for peer in meeting.peers:
        peer.pause()
    for peer in meeting.peers:
        peer.kill()
    call.rendezvous.kill()

    call.rendezvous.launch()
    for peer in meeting.peers:
        call.restart(peer)
    muted.switch_on()  # so that only the mute holds its media back
    silenced = call.speak(muted)
    meeting.assert_whole()
    for peer in meeting.peers:
        assert peer.events("applied", index=last_acked, kind="chat")
        assert not peer.arrivals(silenced)


def test_a_newcomer_starts_from_a_snapshot_and_a_member_who_returns_skips_nothing(
    call: Call,
) -> None:
    ada, bo = call.gather(2, uplink_kbps=100_000)
    bo.stop()
    bo.run.process.wait()
    lines = [ada.request("chat", text=f"{number}".ljust(850, ".")) for number in range(400)]
    newest = lines[-1].acked(timeout_s=60)["index"]

    cy = call.add()
    assert cy.wait_for("applied")["index"] > newest - 50
    call.restart(bo)
    index = bo.chat().acked()["index"]
    assert {event["index"] for event in bo.events("applied")} >= set(range(1, index + 1))

    cy.wait_for("applied", index=index)
    cy.kill()
    call.restart(cy)
    cy.chat().acked()
    assert broken_promises(call) == []
