"""State folders and invites that each release made open whole.

Each archive has a folder for each story of record_calls.py. Their invites name a fixed address,
so these tests need a network of their own.
"""

import shutil
import sqlite3
import time
import zlib
from contextlib import closing
from pathlib import Path
from typing import Any

import pytest

from harness import Call, ImpairedNetwork, Peer, wait_until
from tests.upgrade.archives import applied, resume, unpack

RELEASES = {
    "724afe6": ["three_without_a_moderator"],
    "fedd233": ["three_with_a_snapshot", "three_with_a_successor", "pair_in_a_later_history"],
    "91dfc48": ["three_with_a_snapshot", "three_with_a_successor", "pair_in_a_later_history",
                "meetings_without_the_last_leaver", "three_with_a_log_set_aside",
                "second_call_in_one_folder"],
    "4cbda33": ["three_with_a_snapshot", "three_with_a_successor", "pair_in_a_later_history"],
}
CUT_OFF_CALLS = [
    (release, story) for release, own in RELEASES.items()
    for story in ("alone", "pair", "three_with_a_long_chat", "five_with_orders", *own)
]
each_release = pytest.mark.parametrize("release", RELEASES)


def is_appointed(member: dict[str, Any]) -> bool:
    return member["moderator"] and not member.get("stand_in")


@pytest.mark.parametrize(("release", "story"), CUT_OFF_CALLS)
def test_a_call_goes_on_with_all_its_events_and_verdicts(
    call: Call, network: ImpairedNetwork, release: str, story: str
) -> None:
    notes = unpack(release, story, call)
    peers = resume(call, notes)
    index = peers[-1].request("chat", text="after the upgrade").acked()["index"]

    # No server has timed the break, so a new meeting begins, and it chooses its own stand-in.
    stored = len(notes["events"])
    before = {member["name"]: member for member in notes["members"]}
    boundary = [("join", peer.name) for peer in peers] + [("leave", name) for name in before]
    assert index == stored + len(boundary) + 1
    for peer in peers:
        peer.wait_for("applied", index=index)
        first = applied(peer)[0]["index"]
        assert first == 1 or story.endswith("a_snapshot")
        assert applied(peer)[:stored - first + 1] == notes["events"][first - 1:]
        between = applied(peer)[stored - first + 1:index - first]
        assert sorted((event["kind"], event["from"]) for event in between) == sorted(boundary)
        members = peer.stats()["members"]
        assert sorted(member["name"] for member in members) == sorted(each.name for each in peers)
        for member in members:
            assert member["muted"] == before[member["name"]]["muted"]
            assert (is_appointed(member) == is_appointed(before[member["name"]])
                    or story.endswith("a_moderator"))


def test_members_who_join_bring_their_call_to_a_server_that_asks_for_a_token(
    call: Call, network: ImpairedNetwork
) -> None:
    notes = unpack("4cbda33", "pair", call)
    (call.folder / "tokens").write_text("the-operators-token\n")
    call.rendezvous.kill()
    call.rendezvous.options = ("--token-file", call.folder / "tokens")
    call.rendezvous.launch()
    ada, bo = (call.add(name, token="the-operators-token") for name in ("ada", "bo"))
    call.settle()
    ada.wait_for("applied", index=bo.chat().acked()["index"])

    assert applied(ada)[:len(notes["events"])] == notes["events"]


def test_a_missing_token_is_not_taken_for_a_lost_disk(call: Call, network: ImpairedNetwork) -> None:
    unpack("4cbda33", "alone", call)
    (call.folder / "tokens").write_text("the-operators-token\n")
    call.rendezvous.kill()
    call.rendezvous.options = ("--token-file", call.folder / "tokens")
    call.rendezvous.launch()
    ada = call.add("ada")
    wait_until(lambda: "token" in str(ada.events("state")), "ada to hear of the token")

    assert not ada.events("state", needs_reopening=True)


def test_a_line_that_was_deleted_since_is_no_fork(call: Call, network: ImpairedNetwork) -> None:
    notes = unpack("4cbda33", "alone", call)
    before = shutil.copytree(call.folder / "ada", call.folder / "before")
    (ada,) = resume(call, notes)
    ada.request("set_council", council="servers").acked()
    ada.request("delete_chat").acked()
    chat_and_leave(ada, 1)

    call.add("ada", state_dir=before).chat().acked()


def test_a_pair_goes_on_although_its_host_had_sent_more_than_it_wrote(
    call: Call, network: ImpairedNetwork
) -> None:
    notes = unpack("91dfc48", "pair_cut_short_in_a_write", call)
    ada, bo = call.add("ada"), call.add("bo")
    ada.wait_for("applied", index=bo.chat().acked()["index"])

    assert applied(ada)[:len(notes["events"])] == notes["events"]
    assert applied(ada)[len(notes["events"])]["text"] == "on the companion's disk alone"


def test_a_last_leaver_whom_the_call_went_on_without_stops_nobody(
    call: Call, network: ImpairedNetwork
) -> None:
    peers = resume(call, unpack("91dfc48", "meetings_without_the_last_leaver", call))
    stranded = call.add("cy")
    wait_until(lambda: not stranded.alive, "the last leaver to stop")
    assert "forked" in stranded.events("error")[-1]["why"]

    fresh = call.add("cy", state_dir=call.folder / "new")
    index = fresh.chat().acked()["index"]
    for peer in peers:
        peer.wait_for("applied", index=index)


def test_a_brief_visit_that_began_a_later_history_stops_nobody(
    call: Call, network: ImpairedNetwork
) -> None:
    """cy's branch has no history of its own, and it is the one that holds a meeting."""
    unpack("91dfc48", "meetings_without_the_last_leaver", call)
    live = [call.add("cy"), call.add("di")]
    call.settle()
    call.wait_for_voters(2)
    stray = call.add("bo")
    wait_until(lambda: not stray.alive, "the member of the other branch to stop")

    for peer in live:
        peer.chat().acked()


def test_a_moderator_reopens_the_call_from_a_branch_that_came_second(
    call: Call, network: ImpairedNetwork
) -> None:
    """The same folders, as they were recorded: ada's branch held the later meetings."""
    notes = unpack("91dfc48", "meetings_without_the_last_leaver", call)
    chat_and_leave(call.add("cy"), 1)
    ada = call.add("ada")
    wait_until(lambda: "forked" in str(ada.events("state")), "ada to hear of the other branch")
    ada.reopen_without("bo", "cy")

    ada.chat().acked()
    assert applied(ada)[:len(notes["events"])] == notes["events"]


@each_release
def test_a_moderator_whose_companion_never_returns_is_told_so_and_reopens(
    call: Call, network: ImpairedNetwork, release: str
) -> None:
    notes = unpack(release, "pair", call)
    ada = call.add("ada")
    wait_until(lambda: "waits for bo" in str(ada.events("state")), "ada to name bo")
    ada.reopen_without("bo")
    bo = call.add("bo")
    bo.chat().acked()

    for peer in ada, bo:
        assert applied(peer)[:len(notes["events"])] == notes["events"]


def chat_and_leave(peer: Peer, lines: int) -> None:
    for _ in range(lines):
        peer.chat().acked()
    peer.stop()
    peer.run.process.wait()


@pytest.mark.parametrize("has_gone_on", [False, True])
def test_a_lone_voters_copy_cannot_tell_whether_the_original_has_gone_on(
    call: Call, network: ImpairedNetwork, has_gone_on: bool
) -> None:
    """No server held that release's log. A folder that was moved must resume, so a copy does."""
    notes = unpack("4cbda33", "alone", call)
    copy, original = call.folder / "ada", call.folder / "elsewhere"
    if has_gone_on:
        shutil.copytree(copy, original)
    with closing(sqlite3.connect(copy / "state.db")) as database, database:
        database.execute("DELETE FROM entries WHERE rowid = (SELECT max(rowid) FROM entries)")
    ada = call.add("ada")
    ada.chat().acked()
    assert ada.events("applied", index=notes["events"][-1]["index"], kind="leave")
    if not has_gone_on:
        return

    chat_and_leave(ada, 0)
    ada = call.add("ada", state_dir=original)
    wait_until(lambda: "forked" in str(ada.events("state")), "ada to be told of the fork")
    ada.reopen_without()
    assert applied(ada)[:len(notes["events"])] == notes["events"]


def folder_holds(peer: Peer, text: str) -> bool:
    with closing(sqlite3.connect(peer.state_dir / "state.db")) as database:
        return any(text.encode() in row for row, in database.execute("SELECT bytes FROM entries"))


def test_a_latecomer_who_resumes_the_call_costs_nobody_the_earlier_events(
    call: Call, network: ImpairedNetwork
) -> None:
    notes = unpack("4cbda33-latecomer", "latecomer_leaves_last", call)
    for name in "late", "ada", "bo":
        call.add(name).chat().acked()

    for peer in call.peers["bo"], call.peers["ada"]:
        assert applied(peer)[:len(notes["events"])] == notes["events"]
        chat_and_leave(peer, 0)
        assert folder_holds(peer, "line 0 ")


def test_a_guest_keeps_his_own_events_and_is_told_of_those_that_the_latecomer_lacks(
    call: Call, network: ImpairedNetwork
) -> None:
    notes = unpack("4cbda33-latecomer", "latecomer_leaves_last", call)
    for name in "late", "bo":
        call.add(name).chat().acked()

    bo = call.peers["bo"]
    (gap,) = bo.events("forgotten")
    held = [event for event in applied(bo) if event["index"] < gap["first"]]
    assert held == notes["events"][:gap["first"] - 1] and held[-1]["kind"] == "leave"
    assert applied(bo)[len(held)]["index"] == gap["last"] + 1


def test_a_kick_that_was_carried_over_holds(call: Call, network: ImpairedNetwork) -> None:
    resume(call, unpack("91dfc48", "three_with_a_carried_kick", call))
    kicked = call.add("dee")

    wait_until(lambda: not kicked.alive, "the kicked member to stop")
    assert not kicked.events("state", state="connected")


def test_a_log_that_was_set_aside_opens_whole(call: Call, network: ImpairedNetwork) -> None:
    unpack("91dfc48", "three_with_a_log_set_aside", call)
    (kept,) = (call.folder / "cy").glob("set-aside-*")
    cy = call.add("cy", state_dir=kept)
    cy.chat().acked()

    assert [line["from"] for line in cy.events("applied", kind="chat")] == ["ada", "bo", "cy", "cy"]


def test_reading_a_log_that_was_set_aside_does_not_make_the_real_folder_old(
    call: Call, network: ImpairedNetwork
) -> None:
    ada, bo, cy = resume(call, unpack("91dfc48", "three_with_a_log_set_aside", call))
    for peer in ada, bo, cy:
        chat_and_leave(peer, 1)
    (kept,) = (call.folder / "cy").glob("set-aside-*")
    for folder in f"{kept}/", call.folder / "cy":
        call.rendezvous.kill()  # with the last word of the run before
        call.rendezvous.launch()
        chat_and_leave(call.add("cy", state_dir=folder), 1)


@pytest.mark.parametrize("knows_its_address", [False, True])
def test_a_newcomer_who_waits_does_not_meet_a_log_that_was_set_aside(
    call: Call, network: ImpairedNetwork, knows_its_address: bool
) -> None:
    ada, bo, cy = resume(call, unpack("91dfc48", "three_with_a_log_set_aside", call))
    for peer in ada, bo, cy:
        chat_and_leave(peer, 1)
    early = call.add("early")
    if knows_its_address:
        call.restart(cy)
        early.wait_for("state", state="connected")
        chat_and_leave(cy, 0)
    (kept,) = (call.folder / "cy").glob("set-aside-*")
    reader = call.add("cy", state_dir=kept, listen=cy.events("ready")[-1]["address"])
    reader.request("chat", text="set aside").acked()
    time.sleep(3)  # in which the two would have met
    chat_and_leave(reader, 0)
    assert not early.events("applied", text="set aside")

    cy = call.add("cy", state_dir=call.folder / "cy")
    early.wait_for("applied", index=cy.chat().acked()["index"])


def test_an_earlier_call_inside_a_folder_goes_on(call: Call, network: ImpairedNetwork) -> None:
    unpack("91dfc48", "second_call_in_one_folder", call)
    call.invite = (call.folder / "earlier.invite").read_text()
    ada = call.add("ada")
    ada.chat().acked()

    assert ada.events("applied", kind="chat")[0]["text"].startswith("a note to myself")


def test_the_events_before_a_snapshot_are_still_there(call: Call, network: ImpairedNetwork) -> None:
    notes = unpack("fedd233", "three_with_a_snapshot", call)
    for file in (call.folder / "cy").glob("state.db*"):
        file.unlink()
    emptied = resume(call, notes)[-1]

    emptied.wait_for("applied", index=len(notes["events"]))
    assert applied(emptied)[:len(notes["events"])] == notes["events"]


@each_release
def test_an_invite_lets_in_a_newcomer_and_a_member_who_left_but_not_one_who_was_kicked(
    call: Call, network: ImpairedNetwork, release: str
) -> None:
    notes = unpack(release, "five_with_orders", call)
    resume(call, notes)
    returned = call.add("gus")
    call.invite = notes["last_invite"]
    newcomer = call.add("hal")
    call.settle()
    kicked = call.add("flo")
    wait_until(lambda: not kicked.alive, "the kicked member to stop")
    index = newcomer.chat().acked()["index"]

    returned.wait_for("applied", index=index)
    assert applied(returned)[:len(notes["events"])] == notes["events"]
    assert not kicked.events("state", state="connected")


def test_a_moderator_is_found_with_a_first_invite_that_was_replaced_before_the_upgrade(
    call: Call, network: ImpairedNetwork
) -> None:
    """That release did not log the first secret, so only the members' profiles hold it."""
    ada, bo, *guests = resume(call, unpack("91dfc48", "five_with_orders", call))
    chat_and_leave(ada, 0)
    for file in (call.folder / "ada").glob("state.db*"):
        file.unlink()
    bo.request("replace_invite").acked()
    index = bo.chat().acked()["index"]
    for peer in bo, *guests:
        peer.wait_for("applied", index=index)
        chat_and_leave(peer, 0)
    for peer in bo, *guests:
        call.restart(peer)
    bo.chat().acked()

    call.restart(ada)
    bo.wait_for("applied", index=ada.chat().acked()["index"])


@each_release
def test_start_resumes_a_call_that_crashed(
    call: Call, network: ImpairedNetwork, release: str
) -> None:
    notes = unpack(release, "alone", call)
    call.invite = ""
    ada = call.add("ada")
    ada.chat().acked()

    assert call.invite == notes["first_invite"]
    assert applied(ada)[:len(notes["events"])] == notes["events"]


@each_release
def test_start_returns_to_a_call_that_was_left(
    call: Call, network: ImpairedNetwork, release: str
) -> None:
    notes = unpack(release, "alone_and_left", call)
    call.invite = ""
    ada = call.add("ada")
    ada.chat().acked()

    assert call.invite == notes["first_invite"]
    assert applied(ada)[:len(notes["events"])] == notes["events"]


def switch_microphone_off_as_release_3_did(database: Path) -> None:
    """Its profile ends in a byte for the microphone and one for the camera."""
    position = -2
    with closing(sqlite3.connect(database)) as connection, connection:
        query = "SELECT bytes FROM entries WHERE position = ?"
        profile = connection.execute(query, [position]).fetchone()[0][:-2] + bytes([False, True])
        row = position, profile, zlib.crc32(profile, position % 2**32)
        connection.execute("REPLACE INTO entries VALUES (?, ?, ?)", row)


def test_what_either_release_switched_off_stays_off_through_going_back_and_forth(
    call: Call, network: ImpairedNetwork
) -> None:
    unpack("91dfc48", "alone_and_left", call)
    database = call.folder / "ada" / "state.db"
    from_before = database.read_bytes()
    ada = call.add("ada")
    ada.request("devices", camera=False).acked()
    chat_and_leave(ada, 0)
    database.write_bytes(from_before)
    switch_microphone_off_as_release_3_did(database)
    call.restart(ada)

    for device in "camera", "microphone":
        ada.wait_for("warning", ada.run.started_at, why=f"your {device} is still switched off")
