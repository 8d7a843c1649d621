"""The rendezvous's keeper, on real disks and sockets. `keeper_load` plays the calls' hosts."""

import json
import shutil
import sqlite3
import subprocess
import time
from contextlib import closing
from pathlib import Path
from typing import Any

import pytest

from harness import BUILD, PROGRAM, Call, wait_until
from harness.keeper import Hosts, Server


@pytest.fixture
def server(call: Call) -> Server:
    server = Server(call)
    server.start()
    return server


def test_a_lone_server_that_is_killed_loses_nothing(call: Call, server: Server) -> None:
    hosts = Hosts(call, server)
    for _ in range(3):
        hosts.store_more()
        server.kill()
        server.start()
    hosts.store_more()
    assert hosts.lost() == 0
    assert server.log.read_text() == ""


def test_a_backup_is_exposed_by_the_hosts(call: Call, server: Server) -> None:
    hosts = Hosts(call, server)
    hosts.store_more()
    server.kill()
    shutil.copytree(server.folder, call.folder / "backup",
                    ignore=shutil.ignore_patterns("*.socket"))
    server.start()
    hosts.store_more()
    server.kill()
    server.folder = call.folder / "backup"
    assert server.run("--moved")[0] == 0  # wrongly, so only the hosts can tell
    server.start()
    server.wait_until_it_says("its calls must be reopened")
    assert hosts.lost() > 0


def test_three_servers_lose_nothing_as_each_loses_its_disk(call: Call) -> None:
    servers = [Server(call, name) for name in "abc"]
    addresses = ",".join(server.address for server in servers)
    for server in servers:
        server.options = ["--servers", addresses, "--key-file", call.folder / "key"]
        server.start()
    for server in servers:
        server.wait_until_it_says("has caught up")
    hosts = Hosts(call, *servers)
    for server in servers:
        hosts.store_more()
        server.kill()
        shutil.rmtree(server.folder)
        hosts.store_more()
        server.start()
        server.wait_until_it_says("has caught up", times=2)
    servers[0].kill()
    assert hosts.lost() == 0

    servers[0].options = ["--key-file", call.folder / "key"]
    code, words = servers[0].run()
    assert (code, "one of three servers" in words) == (1, True), words


def test_a_server_whose_files_are_moved_confirms_nothing(call: Call, server: Server) -> None:
    hosts = Hosts(call, server)
    hosts.store_more()
    server.folder.rename(call.folder / "moved")
    server.wait_until_it_says("cannot write")
    (call.folder / "moved").rename(server.folder)
    server.wait_until_it_says("can write again")
    hosts.store_more()
    server.kill()
    server.start()
    assert hosts.lost() == 0


def test_a_full_server_refuses_new_calls(call: Call, server: Server) -> None:
    server.kill()
    server.options = ["--max-state-mb", 1]
    server.start()
    pipe = subprocess.PIPE
    call.network.spawn([BUILD / "keeper_load", 50, 2000, server.address], stdin=pipe)
    server.wait_until_it_says("short of room")
    with pytest.raises(AssertionError, match="the server is full"):
        Hosts(call, server).line()


def test_a_creator_is_told_of_expiry_and_of_separate_keepers(call: Call) -> None:
    servers = [Server(call, name) for name in "abc"]
    for server in servers:
        server.options = ["--keep-chat-days", 30]
        server.start()
    creator = call.add(council="servers", servers=",".join(one.address for one in servers))
    for words in ("after 30 days", "separate keepers"):
        wait_until(lambda: words in str(creator.events("warning")), words)


@pytest.mark.parametrize("council", ["servers", "members"])
def test_the_operator_decides_who_starts_a_call_and_when_it_goes(call: Call, council: str) -> None:
    server = Server(call)
    (call.folder / "tokens").write_text("the-first-token\r\nthe-second-token\n")
    server.options = ["--token-file", call.folder / "tokens"]
    server.start()

    def run(*words: object) -> subprocess.CompletedProcess[str]:
        return subprocess.run([PROGRAM, *map(str, words)], stdin=subprocess.DEVNULL,
                              capture_output=True, text=True, timeout=60)

    def records(*words: object) -> list[Any]:
        done = run("records", "--state-dir", server.folder, *words)
        assert done.returncode == 0, done.stderr
        return [json.loads(line) for line in done.stdout.splitlines()]

    start = ["start", "--json", "--rendezvous", server.address, "--council", council,
             "--listen", "127.0.0.1:0", "--state-dir", call.folder / "ada", "--name", "ada"]
    refused = run(*start, "--token", "a-guess")
    assert refused.returncode == 1 and "operator's token" in refused.stdout
    ada = call.network.spawn([PROGRAM, *start, "--token", " the-first-token"])
    wait_until(lambda: [one for one in records() if one["entries"] > 0], "the call to be stored")
    assert records("--idle-days", 1) == []
    ada.kill()
    ada.wait()
    server.kill()
    server.start()
    remove = ["records", "--state-dir", server.folder, "--idle-days", 0, "--remove"]
    while not (removal := run(*remove)).stdout:
        assert "only just started" in removal.stderr or "yet to catch up" in removal.stderr
        time.sleep(1)
    assert json.loads(removal.stdout)["removed"]
    assert records() == []
    refused = run(*start, "--token", "the-first-token")
    assert refused.returncode == 1 and "removed this call" in refused.stdout


@pytest.mark.parametrize("text, cause", [
    (b"\xef\xbb\xbf\r\nthe-first-token\r\nshort\r\n", "line 3 of"),
    (b"the-first-token administration\n", "no space"),  # or the label would be a token too
    ("the-first-token".encode("utf-16"), "UTF-8"),
])
def test_a_faulty_token_file_is_refused(tmp_path: Path, text: bytes, cause: str) -> None:
    (tmp_path / "tokens").write_bytes(text)
    done = subprocess.run([PROGRAM, "rendezvous", "--listen", "127.0.0.1:0", "--state-dir",
                           tmp_path / "state", "--token-file", tmp_path / "tokens"],
                          capture_output=True, text=True, timeout=60)
    assert done.returncode == 1 and cause in done.stderr


def change_database(folder: Path, statement: str) -> None:
    with closing(sqlite3.connect(folder / "keeper.db")) as database:
        database.executescript(statement)


@pytest.mark.parametrize(
    "spoil, cause",
    [
        (lambda folder: (folder / "keeper.key").unlink(), "keeper.key is missing"),
        (lambda folder: (folder / "keeper.key").write_text("x"), "holds no key"),
        (lambda folder: (folder / "keeper.key").write_text("lanternhall-keeper-1 " + "0" * 64),
         "another keeper's"),
        (lambda folder: change_database(folder, "PRAGMA user_version = 9"), "it has format 9"),
        (lambda folder: change_database(folder, "PRAGMA application_id = 2"), "not a keeper's"),
        (lambda folder: change_database(folder, "UPDATE journal SET body = zeroblob(40)"),
         "it is damaged"),
        (lambda folder: change_database(folder, "DROP TABLE heads"), "it is damaged"),
    ],
)
def test_a_bad_folder_is_refused(call: Call, server: Server, spoil: Any, cause: str) -> None:
    Hosts(call, server).line()
    server.kill()
    spoil(server.folder)
    code, words = server.run()
    assert (code, cause in words, str(server.folder) in words) == (1, True, True), words


def test_a_folder_serves_one_process(call: Call, server: Server) -> None:
    code, words = Server(call).run()
    assert (code, "in use by another process" in words) == (1, True), words


def test_restoring_is_obeyed_once_and_allows_a_new_key(call: Call, server: Server) -> None:
    Hosts(call, server).line()
    server.kill()
    (server.folder / "keeper.key").unlink()
    assert server.run("--restore")[0] == 0
    server.start()
    wait_until(lambda: not (server.folder / "restore").exists(), "the mark to go")
    assert "nothing to restore" in Server(call, "empty").run("--restore")[1]


@pytest.mark.parametrize("home", ["", "/dev/null"])
def test_with_no_home_it_asks_for_a_folder(call: Call, home: str) -> None:
    command = ["env", "-i", f"HOME={home}", PROGRAM, "rendezvous", "--json", "--listen=127.0.0.1:0"]
    process = call.network.spawn(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    output, log = process.communicate()
    assert (process.returncode, output) == (1, b"")
    assert b"Give one with --state-dir" in log


def test_a_server_on_a_full_disk_starts_and_waits_for_room(call: Call) -> None:
    server = Server(call, "small/keeper")
    disk = server.folder.parent
    disk.mkdir()
    script = 'mount -t tmpfs -o size=8m none "$0" && { cat /dev/zero >"$0/fill"; exec "$@"; }'
    private = ["unshare", "--user", "--map-root-user", "--mount", "sh", "-c", script, str(disk)]
    if subprocess.run([*private, "true"], capture_output=True).returncode != 0:
        pytest.skip("a small file system cannot be mounted here")
    with server.log.open("ab") as log:
        process = call.network.spawn(private + server.command(), stdout=subprocess.PIPE, stderr=log)
    assert process.stdout and process.stdout.readline(), server.log.read_text()
    server.wait_until_it_says("is full")
    Path(f"/proc/{process.pid}/root{disk}/fill").unlink()
    Hosts(call, server).store_more()


def test_a_server_on_any_free_port_takes_over_an_idle_folder(call: Call) -> None:
    def start() -> tuple[subprocess.Popen[bytes], Path, str]:
        command = [PROGRAM, "rendezvous", "--json", "--listen", "127.0.0.1:0"]
        process = call.network.spawn(command, stdout=subprocess.PIPE)
        assert process.stdout
        folder = Path(json.loads(process.stdout.readline())["state_dir"])
        return process, folder, (folder / "keeper.key").read_text()

    first, folder, key = start()
    assert start()[2] != key
    first.kill()
    first.wait()
    assert start()[2] == key
    assert len(list(folder.parent.iterdir())) == 2


def test_a_server_on_any_free_port_leaves_no_empty_folder(call: Call) -> None:
    command = [PROGRAM, "rendezvous", "--json", "--listen", "127.0.0.1:0"]
    process = call.network.spawn(command, stdout=subprocess.PIPE)
    assert process.stdout
    folder = Path(json.loads(process.stdout.readline())["state_dir"])
    assert (folder / "keeper.key").stat().st_mode & 0o077 == 0
    process.terminate()
    assert process.wait() == 0
    assert not folder.exists()
