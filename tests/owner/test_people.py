"""One account on several devices, with real programs and their folders."""

import json
import time
from types import SimpleNamespace
from typing import Any

import pytest

from harness import ROOT, Call, Peer, wait_until
from harness.owner import Backend, run


@pytest.fixture
def backend(call: Call) -> Backend:
    made = Backend(call.network, call.folder, call.rendezvous.address, "--demand-grants")
    call.invite = made.call["invite"]
    return made


def start(call: Call, backend: Backend, device: str, account: str, name: str, *options: object,
          **claims: object) -> Peer:
    """Runs that device with its own folder. An empty account means no grant."""
    peer = call.peers.get(device) or call.add_idle(device)
    key = run("key", peer.identity)[1].strip()
    grant = ["--grant", backend.grant(key, account, name, **claims)] if account else []
    peer.launch([call.program, "join", call.invite, "--json", "--name", name, "--state-dir",
                 peer.state_dir, "--identity", peer.identity, "--listen", f"{peer.machine.ip}:0",
                 *grant, *options])
    return peer


def enter(call: Call, backend: Backend, device: str, account: str, name: str, *options: object,
          **claims: object) -> Peer:
    peer = start(call, backend, device, account, name, *options, **claims)
    wait_until(lambda: peer.state == "connected", f"{device} to connect")
    return peer


def leave(peer: Peer) -> None:
    peer.stop()
    peer.run.process.wait(30)


def stored_chat(peer: Peer) -> list[str]:
    events = map(json.loads, run("events", "--state-dir", peer.state_dir)[1].splitlines())
    return [event["text"] for event in events if event.get("kind") == "chat"]


def test_a_promoted_person_changes_device_and_keeps_her_name(call: Call, backend: Backend) -> None:
    laptop = enter(call, backend, "laptop", "u1", "Ada")
    assert backend.order("promote", "--account", "u1") == (0, "")
    leave(laptop)
    leave(enter(call, backend, "phone", "u1", "Ada"))

    assert start(call, backend, "other", "u2", "Ada").run.process.wait(30) == 1
    enter(call, backend, "laptop", "u1", "Ada").request("door", to="locked").acked()


def test_orders_find_a_person_by_account_or_by_the_name_on_her_last_device(
    call: Call, backend: Backend
) -> None:
    laptop = enter(call, backend, "laptop", "u1", "Ada")
    assert backend.order("promote", "--account", "u1") == (0, "")
    leave(laptop)
    phone = enter(call, backend, "phone", "u1", "Ada Lind")
    phone.request("hand", raised=True).acked()

    assert backend.order("lower_hand", "--account", "u1") == (0, "")
    assert backend.order("mute", "Ada") == (0, "")

    phone.wait_for("applied", kind="hand_lowered", target="Ada Lind")
    phone.wait_for("applied", kind="mute", target="Ada Lind")


def test_a_visit_by_phone_takes_no_meeting_from_the_laptop(call: Call, backend: Backend) -> None:
    laptop = enter(call, backend, "laptop", "u1", "Ada")
    laptop.request("chat", text="the annual meeting").acked()
    leave(laptop)
    leave(enter(call, backend, "phone", "u1", "Ada"))

    leave(enter(call, backend, "laptop", "u1", "Ada"))

    assert stored_chat(laptop) == ["the annual meeting"]


@pytest.mark.parametrize("account", ["", "u2"], ids=["no grant", "an expired grant"])
@pytest.mark.parametrize("is_empty", [True, False], ids=["empty", "meeting"])
def test_a_refused_former_member_stores_nothing(call: Call, backend: Backend, account: str,
                                                is_empty: bool) -> None:
    leave(enter(call, backend, "bo", "u2", "Bo"))
    ada = enter(call, backend, "ada", "u1", "Ada")
    ada.request("chat", text="Bo owes 4,000").acked()
    if is_empty:
        leave(ada)

    bo = start(call, backend, "bo", account, "Bo", exp=time.time() - 600)

    assert bo.run.process.wait(30) == 1
    assert stored_chat(bo) == []


def test_an_archiver_on_a_new_machine_is_told_what_it_does_not_get(call: Call,
                                                                   backend: Backend) -> None:
    first = enter(call, backend, "first", "bot", "Archive", "--service", "--after", 0)
    last = first.wait_for("live")["index"]
    leave(first)
    leave(enter(call, backend, "ada", "u1", "Ada"))

    spare = enter(call, backend, "spare", "bot", "Archive", "--service", "--after", last)

    told = [index for event in spare.run.events if event["event"] in ("applied", "forgotten")
            for index in range(event.get("first") or event["index"],
                               (event.get("last") or event["index"]) + 1)]
    assert told == list(range(last + 1, told[-1] + 1))


def test_an_unmute_by_account_frees_nobody_of_that_name(call: Call, backend: Backend) -> None:
    enter(call, backend, "samantha", "sam", "Samantha")
    sam = enter(call, backend, "sam", "sam2", "sam")
    for account in "sam", "sam2":
        assert backend.order("mute", "--account", account) == (0, "")
    leave(sam)

    assert backend.order("unmute", "--account", "sam") == (0, "")

    members = enter(call, backend, "sam", "sam2", "sam").stats()["members"]
    assert {one["name"]: one["muted"] for one in members} == {"Samantha": False, "sam": True}


def test_a_promotion_in_her_absence_gives_nobody_a_present_members_name(call: Call,
                                                                        backend: Backend) -> None:
    leave(enter(call, backend, "first", "u1", "Bo"))
    enter(call, backend, "second", "u2", "bo")
    assert backend.order("promote", "--account", "u1") == (0, "")

    assert start(call, backend, "first", "u1", "Bo").run.process.wait(30) == 1


def test_a_meeting_ends_when_its_last_person_comes_back_as_a_service(call: Call,
                                                                     backend: Backend) -> None:
    bot = enter(call, backend, "bot", "bot", "Bot")
    bot.request("chat", text="of the old meeting").acked()
    bot.kill()
    enter(call, backend, "bot", "bot", "Bot", "--service")

    assert enter(call, backend, "eve", "u9", "Eve").events("applied", kind="chat") == []


def test_the_owners_mute_all_reaches_a_stand_in(call: Call, backend: Backend) -> None:
    bo = enter(call, backend, "bo", "u2", "Bo")
    bo.wait_for("moderators", names=["Bo"])
    bo.request("devices", microphone=True).acked()

    assert backend.order("mute_all") == (0, "")

    bo.wait_for("microphone_off", by="(owner)")


def test_a_name_may_end_in_a_space(call: Call, backend: Backend) -> None:
    for _ in range(2):
        leave(enter(call, backend, "ada", "u1", "Ada Lovelace "))
    assert backend.order("kick", "Ada Lovelace") == (0, "")


def test_the_manuals_grant_admits_a_long_name_in_any_script(
    call: Call, backend: Backend, monkeypatch: pytest.MonkeyPatch
) -> None:
    manual = (ROOT / "docs/backend.md").read_text()
    example: dict[str, Any] = {}
    exec(manual.partition("```python\n")[2].partition("```")[0], example)
    user = SimpleNamespace(id="3f2b8c1e-7a4d-4e9b-b6a1-0c5d9e8f7a21", name=48 * "я")
    device = run("key", call.folder / f"{user.name}.key")[1].strip()
    monkeypatch.chdir(call.folder)

    member = call.add(user.name, grant=example["grant"](backend.call["call"], device, user))

    member.wait_for("state", state="connected")
