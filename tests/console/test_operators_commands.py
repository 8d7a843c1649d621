"""What an operator changes while the server runs: its tokens, and which calls may meet."""

import json
import subprocess

import pytest

from harness import PROGRAM, Call, wait_until
from harness.keeper import Server


def run(*words: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([PROGRAM, *map(str, words)], stdin=subprocess.DEVNULL,
                          capture_output=True, text=True, timeout=60)


def test_tokens_change_with_no_restart(call: Call) -> None:
    server, file = Server(call), call.folder / "tokens"
    file.write_text("the-first-token\n")
    server.options = ["--token-file", file]
    server.start()

    def may_start(token: str) -> bool:
        call.invite = ""
        peer = call.add(servers=server.address, token=token)
        wait_until(lambda: peer.state == "connected" or not peer.alive, "the server's answer")
        return peer.alive

    def replace(text: str, words: str) -> None:
        file.with_suffix(".new").write_text(text)
        file.with_suffix(".new").rename(file)
        server.wait_until_it_says(words)

    assert may_start("the-first-token") and not may_start("the-second-token")
    replace("the-second-token\n", "has 1 token")
    assert may_start("the-second-token") and not may_start("the-first-token")
    replace("the-third-token\nshort\n", "line 2 of --token-file")
    assert may_start("the-second-token") and not may_start("the-third-token")
    replace("################\n", "nobody can start a call")
    assert not may_start("the-second-token") and not may_start("################")
    server.kill()
    server.start()
    server.wait_until_it_says("nobody can start a call", 2)
    assert not may_start("the-second-token") and not may_start("################")
    call.peers["ada"].chat().acked()


@pytest.mark.parametrize("council", ["servers", "members"])
def test_one_command_suspends_a_call_at_three_servers_and_erases_nothing(call: Call) -> None:
    servers = call.use_three_servers()
    first, second = (next(server.log.with_suffix(".state").glob("*/*/keeper.db")).parent
                     for server in servers[:2])
    members = call.gather(5)
    index = members[1].chat().acked()["index"]
    done = run("suspend", "--state-dir", first, f"Look at this: <{call.invite}>.")
    record = json.loads(done.stdout)["record"]
    assert json.loads(run("records", "--state-dir", first).stdout)["suspended"]
    for peer in *members, call.add("latecomer"):
        assert peer.run.process.wait(60) == 1
        assert "suspended this call" in peer.log.read_text()

    assert run("suspend", "--state-dir", second, "--lift", record).returncode == 0
    for peer in members:
        call.restart(peer)
    call.settle(members)
    assert members[2].chat().acked()["index"] > index


def test_a_link_that_names_no_stored_call_suspends_nothing(call: Call) -> None:
    call.add()
    other = Server(call)
    other.start()
    for link, cause in (call.invite, "stores no such call"), (call.invite[:-9], "invite"):
        done = run("suspend", "--state-dir", other.folder, link)
        assert done.returncode == 1 and cause in done.stderr
