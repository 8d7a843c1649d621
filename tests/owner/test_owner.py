"""A backend owns a call of real programs, with no process that stays in it."""

import base64
import hashlib
import subprocess
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest

from harness import Call, Peer, wait_until
from harness.owner import Backend, run


@pytest.fixture
def backend(call: Call) -> Backend:
    made = Backend(call.network, call.folder, call.rendezvous.address, "--demand-grants",
                   "--title", "Budget")
    call.invite = made.call["invite"]
    return made


def sign_in(call: Call, backend: Backend, name: str, account: str, **claims: object) -> Peer:
    device = run("key", call.folder / f"{name}.key")[1].strip()
    return call.add(name, grant=backend.grant(device, account, name, **claims))


def member_id(device: str) -> str:
    """As docs/backend.md tells a backend to find it."""
    key = base64.urlsafe_b64decode(device + "=")
    return hashlib.blake2b(key, key=bytes(32), digest_size=32).digest()[7::-1].hex()


def connected(peer: Peer) -> Peer:
    peer.wait_for("state", state="connected")
    return peer


def why_stopped(peer: Peer) -> str:
    assert peer.run.process.wait(30) == 1
    return peer.log.read_text()


def test_the_owner_bans_demotes_and_ends_from_outside(call: Call, backend: Backend) -> None:
    ada = connected(sign_in(call, backend, "Åda 李", "u1", role="moderator"))
    bo = connected(sign_in(call, backend, "bo", "u2"))
    assert ada.wait_for("ready")["call"] == backend.call["call"]
    ada.wait_for("meeting", title="Budget", who_may_join="granted")
    ada.request("mute", account="u2").acked()
    mute = bo.wait_for("applied", kind="mute", account="u1", target="bo", target_account="u2")
    assert mute["target_id"] == member_id(run("key", bo.identity)[1].strip())

    assert backend.order("demote", "--account", "u1") == (0, "")
    assert ada.request("door", to="locked").answer()["event"] == "refused"
    assert not any(one["moderator"] and not one["stand_in"] for one in ada.stats()["members"])

    bo.stop()
    ada.wait_for("applied", kind="leave", account="u2")
    assert backend.order("kick", "--account", "u2") == (0, "")
    assert "removed this account" in why_stopped(sign_in(call, backend, "bo2", "u2"))
    assert backend.order("unban", "--account", "u2") == (0, "")
    connected(sign_in(call, backend, "bo3", "u2"))
    assert backend.order("kick", "--account", "u7") == (1, "lanternhall: refused: no such member\n")
    assert backend.order("dance")[0] == 2

    assert backend.order("end") == (0, "")
    assert ada.run.process.wait(30) == 0


def test_orders_that_are_given_at_once_all_take_effect_once(call: Call, backend: Backend) -> None:
    bo = connected(sign_in(call, backend, "bo", "u2"))
    titles = [f"Item {number}" for number in range(5)]
    with ThreadPoolExecutor(len(titles)) as pool:
        assert list(pool.map(lambda title: backend.order("title", title), titles)) == [(0, "")] * 5
    bo.wait_for("applied", index=bo.chat().acked()["index"])
    assert sorted(event["text"] for event in bo.events("applied", kind="title")) == titles


def test_orders_from_several_machines_are_told_their_true_fates(call: Call,
                                                                backend: Backend) -> None:
    bo = connected(sign_in(call, backend, "bo", "u2"))

    def from_own_machine(title: str) -> tuple[int, str]:
        (folder := call.folder / title).mkdir()
        return backend.order("title", title, under=("env", f"TMPDIR={folder}"))

    with ThreadPoolExecutor(4) as pool:
        answers = dict(zip("abcd", pool.map(from_own_machine, "abcd")))
    bo.wait_for("applied", index=bo.chat().acked()["index"])
    given = [event["text"] for event in bo.events("applied", kind="title")]
    for title, (code, text) in answers.items():
        counts = [1] if code == 0 else [0, 1] if "it is not known whether" in text else []
        assert given.count(title) in counts, text


def test_orders_that_are_given_ahead_hold_in_the_next_meeting(call: Call, backend: Backend) -> None:
    bo = connected(sign_in(call, backend, "bo", "u2"))
    bo.stop()
    assert backend.order("mute", "--account", "u2") == (0, "")
    assert backend.order("who_may_chat", "moderators") == (0, "")

    phone = connected(sign_in(call, backend, "phone", "u2"))

    assert [one["muted"] for one in phone.stats()["members"]] == [True]
    assert phone.chat().answer()["event"] == "refused"


def test_a_wrong_grant_is_told_what_is_wrong(call: Call, backend: Backend) -> None:
    assert "needs a grant" in why_stopped(call.add("none"))
    faults: list[tuple[dict[str, Any], str]] = [
        ({"exp": 1_000_000}, "has expired"), ({"exp": 2e12}, "`exp` must be a Unix time"),
        ({"aud": 32 * "0"}, "for another call"), ({"role": "admin"}, "`role` must be"),
        ({"sub": 7}, "`sub` must be"), ({"padding": 500 * "x"}, "longer than 720 bytes")]
    for number, (claims, why) in enumerate(faults):
        assert why in why_stopped(sign_in(call, backend, f"p{number}", "u1", **claims))
    assert "another device" in why_stopped(
        call.add("thief", grant=backend.grant(43 * "A", "u1", "thief")))
    subprocess.run(["openssl", "genpkey", "-algorithm", "ed25519", "-out", backend.key], check=True)
    assert "not signed by this call's owner" in why_stopped(sign_in(call, backend, "eve", "u1"))
    assert backend.order("end")[0] == 1


def test_the_longest_grant_joins_and_votes(call: Call, backend: Backend) -> None:
    name = 96 * "n"
    device = run("key", call.folder / f"{name}.key")[1].strip()
    grants = (backend.grant(device, "u1", name, role="moderator", x=count * "x", iat=1)
              for count in range(300, 0, -1))
    ada = connected(call.add(name, grant=next(one for one in grants if len(one) <= 720)))
    vote = ada.request("open_vote", question=580 * "?").acked()["index"]
    ada.request("vote", vote=vote, choice="Yes").acked()


def test_the_owner_reopens_a_call_after_a_restore(call: Call, backend: Backend) -> None:
    ada = connected(sign_in(call, backend, "ada", "u1", role="moderator"))
    call.rendezvous.kill()
    [folder] = [file.parent for file in call.folder.rglob("keeper.db")]
    assert run("rendezvous", "--listen=127.0.0.1:0", "--state-dir", folder, "--restore")[0] == 0
    call.rendezvous.launch()
    ada.wait_for("state", needs_reopening=True)

    assert backend.order("reopen", "force") == (0, "")

    ada.request("chat", text="we are back").acked()
    for door in "locked", "open":  # the server's new list still takes her word on that
        ada.request("door", to=door).acked()
    ada.stop()
    ada.run.process.wait()
    connected(sign_in(call, backend, "bo", "u2"))


@pytest.mark.parametrize("is_empty", [False, True], ids=["meeting", "empty"])
def test_an_owner_who_has_never_joined_passes_any_door(call: Call, is_empty: bool) -> None:
    key = call.folder / "owner.key"
    founder = connected(call.add(owner=key))
    assert "the name is kept" in why_stopped(call.add("(owner)"))
    founder.request("replace_invite").acked()
    founder.request("door", to="locked").acked()
    if is_empty:
        founder.stop()
        founder.run.process.wait()

    assert run("order", "door", "open", "--owner", key, "--invite", call.invite,
               network=call.network) == (0, "")


def test_an_owner_who_has_never_joined_reopens_from_a_backup(call: Call) -> None:
    key = call.folder / "owner.key"
    connected(call.add(owner=key)).run.process.kill()
    call.rendezvous.kill()
    [folder] = [file.parent for file in call.folder.rglob("keeper.db")]
    assert run("rendezvous", "--listen=127.0.0.1:0", "--state-dir", folder, "--restore")[0] == 0
    call.rendezvous.launch()

    assert run("order", "reopen", "force", "--owner", key, "--invite", call.invite,
               network=call.network) == (0, "")

    connected(call.add())


def test_a_service_resumes_after_an_index_and_marks_where_live_begins(call: Call) -> None:
    [ada] = call.gather(1)
    bot = connected(call.add("bot", service=True))
    first = ada.request("chat", text="one").acked()["index"]
    bot.wait_for("applied", index=ada.request("chat", text="two").acked()["index"])
    assert ada.wait_for("applied", kind="join", service=True)["from"] == "bot"
    bot.stop()
    bot.run.process.wait()
    ada.request("chat", text="three").acked()

    bot.launch([call.program, "join", call.invite, "--json", "--service", "--after", first,
                "--state-dir", bot.state_dir, "--identity", bot.identity])

    wait_until(lambda: bot.run.latest.get("live"), "the mark")
    bot.wait_for("applied", index=ada.request("chat", text="four").acked()["index"])
    lines = [one for one in bot.run.events if one["event"] in ("applied", "live")]
    indexes = [one["index"] for one in lines if one["event"] == "applied"]
    assert indexes == list(range(first + 1, indexes[-1] + 1))
    assert [one.get("text", "live") for one in lines if "text" in one or "kind" not in one] == [
        "two", "three", "live", "four"]


def test_a_private_message_is_never_sent_to_everyone_by_a_slip(call: Call) -> None:
    ada, bo, cy = call.gather(3)
    slips: list[dict[str, Any]] = [{"to": "bo"}, {"target": " "}, {"target": None},
                                   {"account": "u2"}]
    for slip in slips:
        assert ada.request("message", body="psst", **slip).answer()["event"] == "refused"
    ada.request("message", body="psst", target="bo").acked()
    ada.request("message", body="hello").acked()
    bo.wait_for("message", body="psst", private=True)
    assert cy.wait_for("message")["body"] == "hello"
