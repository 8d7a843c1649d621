"""Calls whose council is the rendezvous: events outlive every member, and anyone may host."""

import json
import os
import shutil
import subprocess
import time
from pathlib import Path

import pytest

from harness import PROGRAM, Call, Peer, wait_until
from harness.meeting import Meeting
from harness.preload import YEAR_BEHIND, preload


def texts(peer: Peer) -> list[tuple[int, str]]:
    return sorted({(line["index"], line["text"]) for line in peer.events("applied", kind="chat")})


def test_a_member_with_no_folder_resumes_after_everyone_has_died(call: Call) -> None:
    host = call.add()
    guests = call.gather(2)
    assert host.events("ready")[0]["council"] == guests[0].stats()["council"] == "servers"
    host.request("chat", text="before").acked()
    before = texts(host)
    for peer in (host, *guests):
        peer.kill()
    call.rendezvous.kill()
    call.rendezvous.launch()

    newcomer = call.add()
    index = newcomer.request("chat", text="after").acked()["index"]
    call.restart(guests[0])
    guests[0].wait_for("applied", text="after")
    assert texts(guests[0]) == [*before, (index, "after")]


def test_media_outlives_the_server_and_the_host_while_events_wait_and_members_say_why(
    call: Call,
) -> None:
    meeting = Meeting(call)
    call.rendezvous.kill()
    call.host().kill()
    line = meeting.speaker.chat()
    for peer in call.live():
        wait_until(lambda: "rendezvous" in peer.events("state")[-1].get("why", ""), "the cause")
    call.wait_for_media(meeting.floor)
    assert not line.answers

    call.rendezvous.launch()
    line.acked()
    call.add()
    meeting.assert_whole()


def test_a_call_recovers_and_admits_with_one_server_of_three_dead(call: Call) -> None:
    call.use_three_servers()
    meeting = Meeting(call)
    call.rendezvous.kill()
    call.host().kill()
    meeting.assert_whole()

    call.add()
    meeting.assert_whole()


@pytest.mark.parametrize("database", ["kept", "deleted"])
def test_the_same_start_command_returns_to_the_call(call: Call, database: str) -> None:
    host = call.add(state_dir=None)
    host.request("chat", text="before").acked()
    stopped = host.stop()
    if database == "deleted":
        files = list(Path(os.environ["XDG_STATE_HOME"]).glob("lanternhall/*/state.db*"))
        assert files
        for file in files:
            file.unlink()
    time.sleep(5)  # after which the rendezvous would show a call of members to be over

    again = ["start", "--rendezvous", call.rendezvous.address, "--name", host.name, "--json"]
    host.launch([call.program, *again, "--identity", host.identity])
    host.wait_for("state", since=stopped, state="connected")
    assert [ready["invite"] for ready in host.events("ready")] == [call.invite] * 2


def test_a_moderator_reopens_a_call_whose_server_lost_its_folder(call: Call) -> None:
    host = call.add()
    guest = call.add()
    call.settle()
    guest.request("chat", text="before").acked()
    call.rendezvous.kill()
    shutil.rmtree(call.folder / "rendezvous.state")
    call.rendezvous.launch()

    waiting = guest.request("chat", text="after")
    host.wait_for("state", state="disconnected")
    assert guest.request("reopen").answer()["why"] == "not a moderator"
    host.request("reopen").acked()
    waiting.acked()
    assert [text for _, text in texts(guest)] == ["before", "after"]
    assert len({history["id"] for history in guest.events("history")}) == 2


def lose_logs(call: Call) -> None:
    call.rendezvous.kill()
    for file in (call.folder / "rendezvous.state").rglob("keeper.db*"):
        file.unlink()
    call.rendezvous.launch()


def test_a_moderator_takes_a_call_back_from_one_who_was_kicked(call: Call) -> None:
    def leave(peer: Peer) -> None:
        peer.stop()
        peer.run.process.wait()

    def reopen(peer: Peer, *absent: Peer) -> None:
        call.restart(peer)
        wait_until(lambda: peer.state == "disconnected", f"{peer} to miss the call")
        peer.wait_for("state", peer.run.started_at, needs_reopening=True)
        peer.reopen_without(*(each.name for each in absent))

    creator = call.add()
    host, other = call.gather(2)
    for peer in (host, other):
        creator.request("promote", target=peer.name).acked()
    other.chat().acked()
    leave(other)
    leave(creator)
    host.request("kick", target=other.name).acked()
    leave(host)
    lose_logs(call)
    reopen(other, creator, host)
    leave(other)

    reopen(host, creator)
    host.chat().acked()


def test_a_call_is_taken_back_at_once_though_the_kicked_one_hosts_it(call: Call) -> None:
    chair = call.add()
    (other,) = call.gather(1)
    chair.request("promote", target=other.name).acked()
    other.stop()
    other.run.process.wait()
    chair.request("kick", target=other.name).acked()
    chair.stop()
    chair.run.process.wait()
    lose_logs(call)
    call.restart(other)
    other.reopen_without(chair.name)
    call.restart(chair)
    chair.reopen_without()

    chair.chat().acked()


def test_a_moderator_needs_no_token_to_reopen_at_a_new_key(call: Call) -> None:
    (call.folder / "tokens").write_text("the-operators-token\n")
    call.rendezvous.options = ("--token-file", call.folder / "tokens")
    lose_logs(call)
    founder = call.add(council="servers", token="the-operators-token")
    (heir,) = call.gather(1)
    founder.request("promote", target=heir.name).acked()
    founder.stop()
    founder.run.process.wait()
    call.rendezvous.kill()
    shutil.rmtree(call.folder / "rendezvous.state")
    call.rendezvous.launch()

    heir.wait_for("state", needs_reopening=True)
    heir.reopen_without(founder.name)


def test_a_member_with_later_events_sets_them_aside_and_joins_again(call: Call) -> None:
    chair = call.add()
    (guest,) = call.gather(1)
    for peer in chair, guest:
        peer.request("chat", text=f"good night from {peer.name}").acked()
        peer.stop()
        peer.run.process.wait()
    lose_logs(call)
    call.restart(chair)
    asked = chair.request("reopen")
    chair.wait_for("state", reopening_waits_for=[guest.name])
    assert chair.request("reopen", force="yes").answer()["event"] == "refused"
    chair.request("reopen", force=True).acked()
    asked.acked()
    call.restart(guest)
    wait_until(lambda: not guest.alive, "the guest to hear of the fork")

    call.restart(guest)
    chair.wait_for("applied", index=guest.chat().acked()["index"])
    (kept,) = call.folder.rglob("forked-1/state.db")
    saved = subprocess.run([PROGRAM, "events", "--state-dir", kept.parent], text=True,
                           capture_output=True, check=True).stdout
    lines = [event for event in map(json.loads, saved.splitlines()) if event.get("kind") == "chat"]
    assert [line["text"] for line in lines] == [f"good night from {p.name}" for p in (chair, guest)]
    assert not chair.events("applied", index=lines[-1]["index"])


def test_a_guest_comes_first_to_a_call_that_was_reopened_under_a_new_key(call: Call) -> None:
    host = call.add(council="servers")
    (guest,) = call.gather(1)
    guest.chat().acked()
    guest.stop()
    guest.run.process.wait()
    call.rendezvous.kill()
    shutil.rmtree(call.folder / "rendezvous.state")
    call.rendezvous.launch()
    host.wait_for("state", needs_reopening=True)
    asked = host.request("reopen")
    # A server with a new key cannot say whether the guest came back and hosted.
    host.wait_for("state", reopening_waits_for=[guest.name])
    host.request("reopen", force=True).acked()
    asked.acked()
    host.request("chat", text="missed").acked()
    host.stop()
    host.run.process.wait()

    call.restart(guest)
    guest.chat().acked()
    guest.wait_for("applied", text="missed")


def test_a_moderators_link_moves_her_to_a_second_device_while_she_hosts_alone(call: Call) -> None:
    first = call.add(council="servers")
    first.request("chat", text="before").acked()
    first.request("moderator_link").acked()
    link = first.wait_for("moderator_link")["link"]

    def join(text: str) -> list[object]:
        return [call.program, "join", text, "--name", first.name, "--json"]

    cut = subprocess.run([str(word) for word in join(link[:-3])], capture_output=True, text=True)
    assert (cut.returncode, "link is damaged" in cut.stderr) == (1, True)
    second = call.network.spawn(join(link), stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert second.stdin and second.stdout
    second.stdin.write(b'{"do":"replace_invite","request":1}\n')
    second.stdin.flush()
    events = (json.loads(line) for line in second.stdout)
    assert next(event for event in events if "request" in event)["event"] == "acked"
    assert "took its place" in first.wait_for("error")["why"]


def test_events_follow_the_hosts_clock_when_it_is_set(
    call: Call, monkeypatch: pytest.MonkeyPatch
) -> None:
    wrong = call.folder / "wrong"
    wrong.touch()
    preload(monkeypatch, call.folder, YEAR_BEHIND, WRONG_WHILE=wrong)
    host = call.add()

    def days_behind() -> int:
        line = host.wait_for("applied", index=host.chat().acked()["index"])
        return int(round((time.time() - line["time_ms"] / 1000) / 86400))

    assert days_behind() == 365
    wrong.unlink()
    assert days_behind() == 0


def test_a_new_device_reads_no_earlier_visits_chat(call: Call) -> None:
    ada, bo = call.gather(2)
    ada.request("moderator_link").acked()
    call.invite = ada.wait_for("moderator_link")["link"]
    lines = [bo.request("chat", text=f"{number}".ljust(850, ".")) for number in range(100)]
    lines[-1].acked(timeout_s=120)
    ada.stop()
    ada.run.process.wait()

    laptop = call.add("ada", state_dir=call.folder / "laptop", identity=None)
    laptop.request("door", to="lobby").acked()
    assert laptop.events("applied")[0]["index"] > 50


def test_a_call_can_be_given_an_owner_who_cannot_be_kicked(call: Call) -> None:
    key = call.folder / "owner.key"
    founder = call.add(owner=key)
    founder.chat().acked()
    owner = call.add(identity=key)
    owner.chat().acked()

    assert "owner" in founder.request("kick", target=owner.name).answer()["why"]
    owner.request("kick", target=founder.name).acked()
