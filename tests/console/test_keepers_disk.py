"""A keeper whose disk is damaged, copied, full or hung, and whose clock is set."""

import json
import shutil
import sqlite3
import subprocess
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

import pytest

from harness import PROGRAM, Call, wait_until
from harness.keeper import Hosts, Server
from harness.preload import HANGING_SYNC, YEAR_BEHIND, preload


class Watched(Server):
    def __init__(self, call: Call, name: str = "keeper") -> None:
        super().__init__(call, name)
        page = call.folder / "page"
        page.mkdir(exist_ok=True)
        (page / "index.html").write_text("")
        self.ip = self.address.split(":")[0]
        self.options = ["--http", f"{self.ip}:8080", "--metrics", f"{self.ip}:9710",
                        "--page-dir", page]

    def fetch(self, target: str) -> tuple[int, str]:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            response = opener.open(f"http://{self.ip}:{target}", timeout=30)
        except urllib.error.HTTPError as error:
            response = error
        with response:
            return response.status, response.read().decode()

    def is_healthy(self) -> bool:
        return self.fetch("8080/healthz")[0] == 200

    def shows(self, metric: str) -> bool:
        return f"\nlanternhall_rendezvous_keeper_{metric}\n" in self.fetch("9710/metrics")[1]

    def records(self, *words: object) -> subprocess.CompletedProcess[str]:
        folder = f"/proc/{self.process.pid}/root{self.folder}"
        return subprocess.run([PROGRAM, "records", "--state-dir", folder, *map(str, words)],
                              capture_output=True, text=True, timeout=100)

    def start_on_a_small_disk(self, prepare: str = "true") -> Path:
        disk = self.folder.parent
        disk.mkdir()
        script = f'mount -t tmpfs -o size=8m none "$0" && {{ {prepare}; exec "$@"; }}'
        private = ["unshare", "--user", "--map-root-user", "--mount", "sh", "-c", script, str(disk)]
        if subprocess.run([*private, "true"], capture_output=True).returncode != 0:
            pytest.skip("a small file system cannot be mounted here")
        self.start(under=private)
        return Path(f"/proc/{self.process.pid}/root{disk}")


@pytest.mark.parametrize("word", ["--moved", "--restore"])
def test_a_copy_waits_for_the_operators_word(call: Call, word: str) -> None:
    server = Watched(call)
    server.start()
    hosts = Hosts(call, server)
    hosts.store_more()
    server.kill()
    server.folder = shutil.copytree(server.folder, call.folder / "copy",
                                    ignore=shutil.ignore_patterns("*.socket"))
    for times in 1, 2:
        server.start()
        server.wait_until_it_says("it is a copy", times)
        assert not server.is_healthy() and server.shows("serving 0")
        server.kill()
    assert server.run(word)[0] == 0
    server.start()
    wait_until(lambda: server.shows("serving 1"), "the keeper to serve")
    if word == "--moved":
        hosts.store_more()
        assert hosts.lost() == 0


def kill_after_commits(call: Call, server: Server) -> tuple[bytearray, list[int]]:
    """Gives SQLite's journal, and where the frames that end its commits begin."""
    server.start()
    hosts = Hosts(call, server)
    journal = server.folder / "keeper.db-wal"
    while True:  # SQLite begins its journal anew now and then
        hosts.store_more()
        server.kill()
        content = bytearray(journal.read_bytes())
        frames = [at for at in range(32, len(content), 4120)
                  if content[at + 8:at + 16] == content[16:24]]
        commits = [at for at in frames if any(content[at + 4:at + 8])]
        if len(commits) > 3:
            return content, commits
        server.start()


def test_a_bad_bit_before_synced_commits_stops_the_server(call: Call) -> None:
    server = Server(call)
    content, _ = kill_after_commits(call, server)
    content[2000] ^= 1
    (server.folder / "keeper.db-wal").write_bytes(content)
    code, words = server.run()
    assert (code, "keeper.db-wal fails its checksums" in words) == (1, True), words
    assert server.run("--restore")[0] == 0
    server.start()


DAMAGES: dict[str, Callable[[bytearray, list[int]], bytes]] = {
    "emptied": lambda wal, commits: b"",
    "cut at a commit": lambda wal, commits: wal[:commits[-3] + 4120],
    "zeroed to its end": lambda wal, commits: wal[:commits[-2]].ljust(len(wal), b"\0"),
    "zeroed before the last commit":
        lambda wal, commits: wal[:commits[-2]] + bytes(4096) + wal[commits[-2] + 4096:],
}


@pytest.mark.parametrize("damage", DAMAGES)
def test_a_journal_that_looks_like_a_power_cut_stops_the_server(call: Call, damage: str) -> None:
    server = Server(call)
    content, commits = kill_after_commits(call, server)
    (server.folder / "keeper.db-wal").write_bytes(DAMAGES[damage](content, commits))
    for _ in range(2):
        code, words = server.run()
        assert (code, "it is damaged" in words) == (1, True), words
    assert server.run("--restore")[0] == 0
    server.start()


def test_a_bad_bit_in_the_index_of_calls_stops_the_server(call: Call) -> None:
    server = Server(call)
    server.start()
    server.kill()
    file, record = server.folder / "keeper.db", b"sixteen letters."
    with closing(sqlite3.connect(file)) as database, database:
        database.execute("INSERT INTO heads VALUES (?, x'00')", [record])
    content = bytearray(file.read_bytes())
    content[content.rindex(record) + 5] ^= 1
    file.write_bytes(content)
    code, words = server.run()
    assert (code, "it is damaged" in words) == (1, True), words


def test_setting_the_clock_makes_no_call_idle(call: Call, monkeypatch: pytest.MonkeyPatch) -> None:
    wrong = call.folder / "wrong"
    wrong.touch()
    preload(monkeypatch, call.folder, YEAR_BEHIND, WRONG_WHILE=wrong)
    server = Watched(call)
    server.start()
    hosts = Hosts(call, server)
    hosts.store_more()
    wrong.unlink()
    time.sleep(2)  # it reads the date once a second
    hosts.store_more()
    assert hosts.lost() == 0
    server.kill()
    server.start()
    wait_until(lambda: server.shows("serving 1"), "the keeper to serve")
    assert {json.loads(line)["idle_days"] for line in server.records().stdout.splitlines()} == {0}


def test_a_removal_believes_no_leap(call: Call, monkeypatch: pytest.MonkeyPatch) -> None:
    right = call.folder / "right"
    right.touch()
    preload(monkeypatch, call.folder, YEAR_BEHIND, WRONG_WHILE=right)
    server = Watched(call)
    server.start()
    hosts = Hosts(call, server)
    hosts.store_more()
    assert hosts.lost() == 0
    server.kill()
    right.unlink()
    server.start()
    time.sleep(8)  # after which it knows who is connected
    removal = server.records("--idle-days", 180, "--remove")
    assert (removal.returncode, removal.stdout) == (0, "")


SILENT_NAMES = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>
#include <unistd.h>
int getaddrinfo(const char *name, const char *port, const void *hints, void *found) {
  if (name && strcmp(name, "turn.example") == 0) return sleep(90), -3;
  __typeof__(getaddrinfo) *real = dlsym(RTLD_NEXT, "getaddrinfo");
  return real(name, port, hints, found);
}
"""


def test_a_start_waits_for_no_name_of_turn(call: Call, monkeypatch: pytest.MonkeyPatch) -> None:
    preload(monkeypatch, call.folder, SILENT_NAMES)
    secret = call.folder / "secret"
    secret.write_text("secret")
    server = Watched(call)
    server.options += ["--turn", "turn:turn.example", "--turn-secret-file", secret]
    began = time.monotonic()
    server.start()
    assert server.is_healthy() and time.monotonic() - began < 90


def test_a_disk_that_hangs_is_no_secret(call: Call, monkeypatch: pytest.MonkeyPatch) -> None:
    hangs = call.folder / "hangs"
    preload(monkeypatch, call.folder, HANGING_SYNC, HANG_WHILE=hangs)
    server = Watched(call)
    server.start()
    hosts = Hosts(call, server)
    hosts.store_more()
    assert server.is_healthy()
    hangs.touch()
    server.wait_until_it_says("disk does not answer")
    assert not server.is_healthy() and server.shows("serving 0")
    hangs.unlink()
    server.wait_until_it_says("disk answers again")
    assert server.is_healthy() and server.shows("serving 1")


def test_a_start_on_a_full_disk_shows_in_health_and_metrics(call: Call) -> None:
    server = Watched(call, "small/keeper")
    disk = server.start_on_a_small_disk('cat /dev/zero >"$0/fill"')
    assert not server.is_healthy() and server.shows("serving 0") and server.shows("short_of_room 1")
    (disk / "fill").unlink()
    wait_until(server.is_healthy, "the keeper to open")


def test_a_server_with_its_most_calls_says_that_it_is_short_of_room(call: Call) -> None:
    server = Watched(call)
    server.options += ["--max-stored-calls", 10]
    server.start()
    assert server.shows("short_of_room 0")
    Hosts(call, server).store_more()
    assert server.shows("short_of_room 1")


def test_a_removal_that_a_full_disk_refused_stays_undone(call: Call) -> None:
    server = Watched(call, "small/keeper")
    disk = server.start_on_a_small_disk()
    ada = call.add(council="servers", servers=server.address)
    ada.chat().acked()
    ada.kill()
    wait_until(lambda: server.shows("connections 0"), "the call to be idle", 90)
    subprocess.run(["sh", "-c", 'cat /dev/zero >"$0/fill"', disk], capture_output=True)
    removal = server.records("--idle-days", 0, "--remove")
    assert (removal.returncode, removal.stdout) == (1, "")
    (disk / "fill").unlink()
    server.wait_until_it_says("can write again")
    assert len(server.records().stdout.splitlines()) == 1
