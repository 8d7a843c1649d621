"""A command succeeds only on fresh answers, waits for no other, and ends with its caller."""

import json
import signal
import subprocess
import time

import pytest

from harness import BUILD, PROGRAM, Call, wait_until
from harness.keeper import Server
from harness.network import ImpairedNetwork
from harness.preload import DATE_AHEAD, HANGING_SYNC, preload
from tests.console.test_keepers_disk import Watched
from tests.console.test_operator_commands import DAY, back_up, entries_at, lines_of, run
from tests.upgrade.next_release import next_program


def start_three(call: Call) -> list[Server]:
    servers = [Server(call, name) for name in "abc"]
    for server in servers:
        server.folder.mkdir()
        (server.folder / "keeper.key").write_text("lanternhall-keeper-1 " + "7" * 64)
        server.options = ["--servers", names_of(servers)]
        server.start()
    for server in servers:
        server.wait_until_it_says("has caught up")
    return servers


def names_of(servers: list[Server]) -> str:
    return ",".join(server.address for server in servers)


def is_suspended(server: Server) -> bool:
    return bool(lines_of("records", server)[0]["suspended"])


@pytest.mark.parametrize("was_suspended", [False, True])
def test_a_server_that_is_cut_off_suspends_nothing(
    call: Call, network: ImpairedNetwork, was_suspended: bool
) -> None:
    a, _, c = servers = start_three(call)
    call.add(servers=names_of(servers)).chat().acked()
    if was_suspended:
        lines_of("suspend", a, call.invite)
        wait_until(lambda: is_suspended(c), "the third server to follow")
    cut = network.partition([c])
    for words in [call.invite], ["--lift", call.invite]:
        lines_of("suspend", a, *words)
    done = run("suspend", "--state-dir", c.folder, call.invite)
    assert (done.returncode, "nothing has changed" in done.stderr) == (1, True), done.stderr
    assert is_suspended(c) == was_suspended

    network.heal(cut)
    wait_until(lambda: run("suspend", "--state-dir", c.folder, call.invite).returncode == 0, "it")
    wait_until(lambda: all(map(is_suspended, servers)), "all to follow")


def test_a_call_whose_member_reaches_only_the_other_servers_is_not_removed(
    call: Call, network: ImpairedNetwork, monkeypatch: pytest.MonkeyPatch
) -> None:
    a, b, c = servers = start_three(call)
    gone = call.add(servers=names_of(servers))
    gone.chat().acked()
    (idle,) = wait_until(lambda: entries_at(a), "the first call")
    gone.kill()
    call.invite = ""
    ada = call.add(servers=names_of(servers))
    ada.chat().acked()
    for server in b, c:  # which forget the connection of the member that has gone
        server.kill()
        server.start()
        server.wait_until_it_says("has caught up", times=2)
    ada.chat().acked()
    wait_until(lambda: entries_at(a) == entries_at(b) == entries_at(c), "equal logs")
    network.cut(ada, a)
    a.kill()
    with monkeypatch.context() as patch:
        preload(patch, call.folder, DATE_AHEAD % (2 * DAY))
        a.start()
    (stop,) = lines_of("stops", a)
    lines_of("stops", a, "--stop", stop["stop"], "--lasted", "2d")

    words = "records", "--state-dir", a.folder, "--idle-days", 1, "--remove"
    printed: list[str] = []

    def removes() -> bool:
        done = run(*words)
        printed.extend(done.stdout.splitlines())
        return done.returncode == 0

    wait_until(removes, "the removal", 60)
    assert [json.loads(line)["record"] for line in printed] == [idle]
    ada.chat().acked()
    c.kill()
    done = run(*words)
    assert (done.returncode, "server 3 of --servers" in done.stderr) == (1, True), done.stderr


def test_finalise_asks_the_other_servers_even_if_this_one_is_finalised(call: Call) -> None:
    a, _, c = start_three(call)
    assert lines_of("finalise", a)
    c.kill()
    done = run("finalise", "--state-dir", a.folder)
    assert (done.returncode, "server 3 of --servers" in done.stderr) == (1, True), done.stderr


def test_finalise_fails_at_the_one_server_that_was_not_upgraded(call: Call) -> None:
    a, *others = start_three(call)
    for server in others:
        server.kill()
        server.program = next_program()
        server.start()
        server.wait_until_it_says("has caught up", times=2)
    done = run("finalise", "--state-dir", a.folder)
    assert (done.returncode, "Upgrade this one first" in done.stderr) == (1, True), done.stderr


def test_a_listing_that_nobody_reads_holds_up_no_other_command(call: Call) -> None:
    server, pipe = Server(call), subprocess.PIPE
    server.options = ["--new-calls-per-hour", 1_000_000]
    server.start()
    load = call.network.spawn([BUILD / "keeper_load", 1, 1, server.address, "--stored", 1500],
                              stdin=pipe, stdout=pipe)
    assert load.stdout and load.stdout.readline()
    pager = call.network.spawn([PROGRAM, "records", "--state-dir", server.folder], stdout=pipe)
    assert pager.stdout
    record = json.loads(pager.stdout.readline())["record"]
    back_up(server, call.folder / "backup")
    assert lines_of("suspend", server, record)[0]["suspended"]
    assert pager.poll() is None
    assert len(pager.stdout.readlines()) == 1500 and pager.wait() == 0


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_a_command_that_ended_while_the_server_hung_does_nothing_later(
    call: Call, is_cancelled: bool
) -> None:
    server = Server(call)
    server.start()
    call.add(servers=server.address).chat().acked()
    server.process.send_signal(signal.SIGSTOP)
    command = call.network.spawn([PROGRAM, "suspend", "--state-dir", server.folder, call.invite],
                                 stderr=subprocess.PIPE)
    if is_cancelled:
        time.sleep(2)
        command.terminate()
    complaint = command.communicate(timeout=100)[1].decode()
    assert is_cancelled or (command.returncode == 1 and "said nothing for 30 s" in complaint)
    server.process.send_signal(signal.SIGCONT)
    time.sleep(1)
    assert not is_suspended(server)


def test_a_command_gives_up_on_a_disk_that_hangs(
    call: Call, monkeypatch: pytest.MonkeyPatch
) -> None:
    server, hangs = Server(call), call.folder / "hangs"
    with monkeypatch.context() as patch:
        preload(patch, call.folder, HANGING_SYNC, HANG_WHILE=hangs)
        server.start()
    ada = call.add(servers=server.address)
    ada.chat().acked()
    hangs.touch()
    done = run("suspend", "--state-dir", server.folder, call.invite)
    assert (done.returncode, done.stdout) == (1, "")
    hangs.unlink()
    ada.chat().acked()
    assert not is_suspended(server)


def test_a_server_that_waits_for_the_others_is_not_healthy(call: Call) -> None:
    server = Watched(call)
    names = names_of([server, Server(call, "b"), Server(call, "c")])
    urls = ",".join(f"http://{name.replace(':7100', ':8080')}" for name in names.split(","))
    server.options += ["--servers", names, "--urls", urls, "--page-url", urls.split(",")[0]]
    server.start()
    assert not server.is_healthy()


def test_a_store_that_was_set_back_in_place_counts_as_lost_writes(call: Call) -> None:
    server = Watched(call)
    server.start()
    ada = call.add(servers=server.address)
    ada.chat().acked()
    server.kill()
    earlier = {file: file.read_bytes() for file in server.folder.glob("keeper.db*")}
    server.start()
    ada.chat().acked()
    assert server.shows("forgotten_total 0")
    server.kill()
    for file, content in earlier.items():
        file.write_bytes(content)
    server.start()
    wait_until(lambda: server.shows("forgotten_total 1"), "the loss to be counted", 20)
