"""What the servers and members of a release stored opens whole, and replays to the same indexes.

The archive has a folder for each story of record_kept_calls.py.
"""

import re
import shutil
import time
from typing import Any

import pytest

from harness import Call, ImpairedNetwork, Peer, wait_until
from harness.preload import DATE_AHEAD, preload
from tests.process.test_kept_calls import lose_logs
from tests.upgrade.archives import applied, resume, unpack
from tests.upgrade.record_calls import leave

UNDER_SERVERS = ["orders", "long_chat", "deleted_chat", "reopened", "chat_after_the_end",
                 "second_meeting", "orders_on_three", "deleted_chat_on_three"]
UNDER_MEMBERS = ["orders_under_members", "chat_after_the_end_under_members"]
REOPENINGS = "a5fcafb5-reopenings"
RELEASES = ["a5fcafb5", "6a65ae84", "87c52bc2"]  # 0.5.0, 0.5.1 and 0.6.0


def mark_as_moved(server: Any) -> None:
    """A store can tell that it has been copied, as it is here by the archive."""
    options, server.options = server.options, (*server.options, "--moved")
    server.launch()
    assert server.process and server.process.wait(10) == 0
    server.options = options


def upgrade(story: str, call: Call, archive: str = "a5fcafb5") -> dict[str, Any]:
    servers = call.use_three_servers() if story.endswith("three") else [call.rendezvous]
    for server in servers:
        server.kill()
    for folder in call.folder.glob("*.state"):
        shutil.rmtree(folder)
    notes = unpack(archive, story, call)
    for server in servers:
        mark_as_moved(server)
    for server in servers:
        server.launch()
    return notes


@pytest.mark.parametrize("release", RELEASES)
@pytest.mark.parametrize("story", UNDER_SERVERS + UNDER_MEMBERS)
def test_members_go_on_with_every_event_at_its_index(
    call: Call, network: ImpairedNetwork, story: str, release: str
) -> None:
    notes = upgrade(story, call, release)
    peers = resume(call, notes)
    index = peers[0].request("chat", text="after the upgrade").acked()["index"]

    stored = len(notes["events"])
    assert index > stored
    for peer in peers:
        peer.wait_for("applied", index=index, text="after the upgrade")
        first = applied(peer)[0]["index"]
        assert first == 1 or story == "long_chat"
        assert applied(peer)[:stored - first + 1] == notes["events"][first - 1:]
        for old, new in zip(notes["printed"][first - 1:], peer.events("applied")):
            assert old.items() <= new.items()  # with the members' ids, if that release had them
        assert peer.events("history")[-1]["id"] == notes["history"]


@pytest.mark.parametrize("release", RELEASES)
@pytest.mark.parametrize("story", UNDER_SERVERS)
def test_the_servers_alone_give_an_absent_member_all_that_it_missed(
    call: Call, network: ImpairedNetwork, story: str, release: str
) -> None:
    notes = upgrade(story, call, release)
    clerk = call.add("clerk")
    clerk.wait_for("applied", index=clerk.chat().acked()["index"])

    left_at = next(event["index"] for event in notes["events"] if event["kind"] == "leave")
    for event in notes["events"][left_at:]:
        is_deleted = event["kind"] == "chat" and event["index"] <= notes["deleted_through"]
        assert (event in applied(clerk)) != is_deleted, event


def test_a_guest_whom_an_opening_of_0_5_0_left_out_gets_his_chat(
    call: Call, network: ImpairedNetwork
) -> None:
    notes = upgrade("reopened_with_a_new_invite", call, "a5fcafb5-lapsed")
    founder = call.add(notes["events"][0]["from"])
    founder.chat().acked()
    leave(founder)
    clerk = call.add("clerk")
    clerk.wait_for("applied", index=clerk.chat().acked()["index"])

    assert not clerk.events("forgotten")
    assert notes["events"][-1] in applied(clerk)


@pytest.mark.parametrize("host", ["ada", "bo"])
def test_the_shortest_visit_of_any_member_recalls_all_such_guests(
    call: Call, network: ImpairedNetwork, host: str
) -> None:
    notes = upgrade("reopened_without_many_guests", call, REOPENINGS)
    for name in host, "guest0", "guest1", "guest2":
        peer = call.add(name)
        peer.wait_for("applied", index=peer.chat().acked()["index"])
        leave(peer)

        assert not peer.events("forgotten")
        assert notes["events"][-1] in applied(peer)


def test_such_a_guest_who_comes_first_waits_for_its_chat(
    call: Call, network: ImpairedNetwork
) -> None:
    notes = upgrade("reopened_without_many_guests", call, REOPENINGS)
    guest = call.add("guest0")
    wait_until(lambda: "cannot give this peer" in str(guest.events("state")), "the guest to wait")
    call.add("ada").chat().acked()
    guest.wait_for("applied", index=guest.chat().acked()["index"])

    assert not guest.events("forgotten")
    assert notes["events"][-1] in applied(guest)


def test_a_reopening_takes_in_a_folder_that_missed_one_under_0_5_0(
    call: Call, network: ImpairedNetwork
) -> None:
    upgrade("reopened_before_a_new_moderator", call, REOPENINGS)
    lose_logs(call)
    guest, chair = call.add("cy"), call.add("di")
    chair.wait_for("state", needs_reopening=True)
    chair.reopen_without("ada", "bo", "clerk")
    for peer in guest, chair:
        peer.chat().acked()
        leave(peer)
    clerk = call.add("clerk")
    clerk.wait_for("applied", index=clerk.chat().acked()["index"])

    assert clerk.events("applied", text="carried")


def test_a_moderator_reopens_a_backup_that_lacks_orders_of_0_5_0(
    call: Call, network: ImpairedNetwork
) -> None:
    upgrade("orders_after_a_backup", call, REOPENINGS)
    host = call.add("bo")
    host.chat().acked()
    founder = call.add("ada")
    founder.chat().acked()
    call.rendezvous.kill()
    shutil.rmtree(call.folder / "rendezvous.state")
    (call.folder / "backup").rename(call.folder / "rendezvous.state")
    call.rendezvous.options = ("--restore",)
    call.rendezvous.launch()
    assert call.rendezvous.process and call.rendezvous.process.wait() == 0
    call.rendezvous.options = ()
    call.rendezvous.launch()

    founder.wait_for("state", needs_reopening=True)
    founder.reopen_without("cy")  # a moderator, who has left
    host.chat().acked()


def test_a_backup_of_0_5_0_in_an_empty_folder_waits_for_the_operators_word(
    call: Call, network: ImpairedNetwork
) -> None:
    server = call.rendezvous
    server.kill()
    shutil.rmtree(call.folder / "rendezvous.state", ignore_errors=True)
    unpack("a5fcafb5", "orders", call)
    for times in 1, 2:
        server.launch()
        wait_until(lambda: server.log.read_text().count("it is a copy") == times, "the refusal")
        server.kill()


def test_a_backup_of_0_5_0_that_is_copied_over_the_store_must_be_marked(
    call: Call, network: ImpairedNetwork
) -> None:
    server = call.rendezvous
    server.kill()
    shutil.rmtree(call.folder / "rendezvous.state", ignore_errors=True)
    notes = unpack("a5fcafb5", "orders", call)
    backup = shutil.copytree(call.folder / "rendezvous.state", call.folder / "backup")
    mark_as_moved(server)
    server.launch()
    resume(call, notes)[0].chat().acked()
    server.kill()
    shutil.copytree(backup, call.folder / "rendezvous.state", dirs_exist_ok=True)

    for options, code in ((), 1), ((), 1), (("--restore",), 0):
        server.options = options
        server.launch()
        assert server.process and server.process.wait(10) == code
    assert "lacks commits" in server.log.read_text()
    server.options = ()
    server.launch()
    call.add("clerk").chat().acked()


@pytest.mark.parametrize("release", RELEASES)
@pytest.mark.parametrize("story", ["orders", "orders_on_three", "orders_under_members"])
def test_a_kick_holds(call: Call, network: ImpairedNetwork, story: str, release: str) -> None:
    resume(call, upgrade(story, call, release))
    shutil.rmtree(call.folder / "flo")
    kicked = call.add("flo")

    wait_until(lambda: not kicked.alive, "the kicked member to stop")
    assert not kicked.events("state", state="connected")


def date_members(
    seconds_later: int, notes: dict[str, Any], call: Call, monkeypatch: pytest.MonkeyPatch
) -> None:
    ahead = notes["events"][-1]["time_ms"] / 1000 + seconds_later - time.time()
    preload(monkeypatch, call.folder, DATE_AHEAD % ahead)


@pytest.mark.parametrize("story", ["orders", "orders_on_three"])
@pytest.mark.parametrize("seconds_later", [10, 7 * 86400])
def test_the_upgrade_lifts_no_mute_whatever_the_date(
    call: Call, network: ImpairedNetwork, monkeypatch: pytest.MonkeyPatch,
    story: str, seconds_later: int
) -> None:
    notes = upgrade(story, call)
    date_members(seconds_later, notes, call, monkeypatch)
    peer = resume(call, notes)[0]
    peer.wait_for("applied", index=peer.chat().acked()["index"])

    assert peer.events("applied", kind="mute")
    assert not peer.events("applied", kind="unmute")


def add_stranger(call: Call) -> Peer:
    """With the invite that followed the story's kick."""
    call.invite = re.findall(r"lh2-\S+", (call.folder / "cy/state.call").read_text())[0]
    return call.add("stranger")


def lines_at(peer: Peer) -> int:
    peer.wait_for("applied", index=peer.chat().acked()["index"])
    return len(peer.events("applied", kind="chat"))


@pytest.mark.parametrize("story", ["orders", "orders_on_three", "orders_under_members"])
def test_a_latecomer_gets_no_chat_from_before_the_upgrade_whatever_the_date(
    call: Call, network: ImpairedNetwork, monkeypatch: pytest.MonkeyPatch, story: str
) -> None:
    notes = upgrade(story, call)
    date_members(5, notes, call, monkeypatch)
    resume(call, notes)
    stranger = add_stranger(call)

    assert lines_at(stranger) == 1
    assert not stranger.events("forgotten")


@pytest.mark.parametrize("story", ["orders", "orders_on_three"])
def test_a_newcomer_who_is_first_after_the_upgrade_gets_no_chat_and_lifts_no_mute(
    call: Call, network: ImpairedNetwork, monkeypatch: pytest.MonkeyPatch, story: str
) -> None:
    notes = upgrade(story, call)
    date_members(60, notes, call, monkeypatch)
    assert lines_at(add_stranger(call)) == 1
    peer = resume(call, notes)[0]
    lines_at(peer)

    assert peer.events("applied", kind="mute")
    assert not peer.events("applied", kind="unmute")


def test_a_reopening_after_the_upgrade_begins_a_meeting_and_lifts_no_mute(
    call: Call, network: ImpairedNetwork, monkeypatch: pytest.MonkeyPatch
) -> None:
    notes = upgrade("orders", call)
    call.rendezvous.kill()
    for file in call.folder.glob("*.state/**/keeper.db*"):
        file.unlink()
    call.rendezvous.launch()
    date_members(60, notes, call, monkeypatch)
    chair = call.add("ada")
    chair.wait_for("state", needs_reopening=True)
    chair.reopen_without("bo", "clerk", "cy")
    chair.chat().acked()

    assert chair.events("applied", kind="join")[-1]["begins_meeting"]
    assert not chair.events("applied", kind="unmute")
