"""What the owner's commands do with their key, their machine and their addressee."""

import json
import stat
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Call, wait_until
from harness.owner import Backend, run
from harness.programs import PROGRAM


@pytest.fixture
def backend(call: Call) -> Backend:
    made = Backend(call.network, call.folder, call.rendezvous.address)
    call.invite = made.call["invite"]
    return made


def command_for(call: Call, key: object, *words: str) -> list[object]:
    return [PROGRAM, "order", *words, "--owner", key, "--invite", call.invite]


def test_an_order_that_is_killed_leaves_nothing_of_the_call(call: Call, backend: Backend) -> None:
    ada = call.add("ada")
    line = ada.request("chat", text="members only").acked()["index"]
    (temporary := call.folder / "tmp").mkdir()
    order = call.network.spawn(
        ["env", f"TMPDIR={temporary}", *command_for(call, backend.key, "admit", "nobody")])
    wait_until(lambda: [join for join in ada.events("applied", kind="join")
                        if join.get("service") and join["index"] > line], "the order's join")
    order.kill()
    order.wait()
    assert [file for file in temporary.rglob("*") if file.stat().st_size > 0] == []


def test_a_request_that_takes_no_account_is_refused_with_one(call: Call, backend: Backend) -> None:
    ada, bo = call.add("ada"), call.add("bo")
    bo.chat().acked()
    refusal = (1, "lanternhall: refused: this request takes no account\n")
    for words in ["transfer_host"], ["move"], ["message", "your dues"], ["reopen"]:
        assert backend.order(*words, "--account", "u1") == refusal
    assert ada.request("transfer_host", account="u1").answer()["event"] == "refused"
    assert bo.events("message") == []


def test_the_owner_admits_the_first_to_come(call: Call, backend: Backend) -> None:
    assert backend.order("door", "lobby") == (0, "")
    ada = call.add("ada")
    ada.wait_for("state", state="waiting")
    assert backend.order("admit", "ada") == (0, "")
    ada.wait_for("state", state="connected")
    assert backend.order("admit", "bo") == (
        1, "lanternhall: refused: nobody of that name is waiting\n")


def test_a_key_stays_shared_with_its_group(backend: Backend) -> None:
    backend.key.chmod(0o640)
    assert backend.order("title", "Budget") == (0, "")
    assert stat.S_IMODE(backend.key.stat().st_mode) == 0o640


def test_a_key_may_come_through_a_pipe_in_pieces(call: Call, backend: Backend) -> None:
    order = call.network.spawn(command_for(call, "/dev/stdin", "title", "Budget"), subprocess.PIPE)
    assert order.stdin
    for line in backend.key.read_bytes().splitlines(keepends=True):
        order.stdin.write(line)
        order.stdin.flush()
        time.sleep(0.2)
    order.stdin.close()
    assert order.wait(60) == 0


def test_the_wait_for_an_earlier_order_counts_toward_the_limit(call: Call,
                                                               backend: Backend) -> None:
    call.rendezvous.kill()
    (temporary := call.folder / "tmp").mkdir()
    under = ("env", f"TMPDIR={temporary}")
    with ThreadPoolExecutor() as pool:
        pool.submit(backend.order, "end", under=under)
        wait_until(lambda: any(temporary.iterdir()), "the first order's turn")
        time.sleep(3)
        began = time.monotonic()
        assert backend.order("end", under=under)[0] == 1
        assert time.monotonic() - began < 50  # and not two waits of 30 s


def test_a_mistyped_key_is_noticed(call: Call) -> None:
    key = call.folder / "onwer.pem"
    command = ["create", "--rendezvous", call.rendezvous.address, "--owner", str(key)]
    assert run(*command, "--demand-grants", network=call.network) == (
        1, f"lanternhall: there is no key file {key}\n")
    assert not key.exists()
    made = call.network.spawn([str(PROGRAM), *command], stderr=subprocess.PIPE)
    assert b"the call belongs to a new key" in made.communicate(timeout=60)[1]
    founder = call.add(owner=call.folder / "another.pem")
    assert "the call belongs to a new key" in founder.wait_for("warning")["why"]


def test_the_owner_turns_the_first_to_come_away(call: Call, backend: Backend) -> None:
    assert backend.order("door", "lobby") == (0, "")
    ada = call.add("ada")
    ada.wait_for("state", state="waiting")
    assert backend.order("turn_away", "ada") == (0, "")
    assert ada.run.process.wait(30) == 1


@pytest.mark.parametrize("is_empty", [True, False])
def test_the_owner_learns_the_invite_that_replaces_the_old_one(call: Call, backend: Backend,
                                                               is_empty: bool) -> None:
    if not is_empty:
        call.add("ada").chat().acked()
    code, text = backend.order("replace_invite")
    assert code == 0
    replaced = json.loads(text)
    assert replaced["call"] == backend.call["call"] and replaced["invite"] != call.invite
    call.invite = replaced["invite"]
    call.add("bo").wait_for("state", state="connected")
