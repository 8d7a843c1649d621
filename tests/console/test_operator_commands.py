"""`lanternhall backup` and `lanternhall stops`, and one of three servers that goes on alone."""

import json
import os
import re
import shlex
import shutil
import sqlite3
import subprocess
from contextlib import closing
from pathlib import Path
from typing import Any

import pytest

from harness import PROGRAM, ROOT, Call, wait_until
from harness.keeper import Hosts, Server
from harness.peer import Peer
from harness.preload import DATE_AHEAD, preload

DAY = 86400


def run(*words: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([PROGRAM, *map(str, words)], capture_output=True, text=True, timeout=100)


def lines_of(command: str, server: Server, *words: object) -> list[Any]:
    done = run(command, "--state-dir", server.folder, *words)
    assert done.returncode == 0, done.stderr
    return [json.loads(line) for line in done.stdout.splitlines()]


def back_up(server: Server, to: Path, *words: object) -> Path:
    done = run("backup", "--state-dir", server.folder, "--to", to, *words)
    assert done.returncode == 0, done.stderr
    return to


def entries_at(server: Server) -> dict[str, int]:
    wait_until(lambda: run("records", "--state-dir", server.folder).returncode == 0, "it to serve")
    return {one["record"]: one["entries"] for one in lines_of("records", server)}


def reopen(moderator: Peer) -> None:
    wait_until(lambda: any(one.get("needs_reopening") for one in moderator.events("state")),
               "the advice to reopen", 60)
    moderator.request("reopen", force=True).acked()


@pytest.fixture
def server(call: Call) -> Server:
    server = Server(call)
    server.start()
    return server


@pytest.fixture
def three(call: Call) -> list[Server]:
    servers = [Server(call, name) for name in "abc"]
    for server in servers:
        server.folder.mkdir()
        (server.folder / "keeper.key").write_text("lanternhall-keeper-1 " + "7" * 64)
        server.options = ["--servers", ",".join(one.address for one in servers)]
        server.start()
    for server in servers:
        server.wait_until_it_says("has caught up")
    return servers


@pytest.mark.parametrize("is_copied_over_the_store", [False, True])
def test_a_backup_of_a_busy_server_has_all_until_then_and_starts_as_restored(
    call: Call, server: Server, is_copied_over_the_store: bool
) -> None:
    hosts = Hosts(call, server)
    hosts.store_more()
    before = entries_at(server)
    backup = back_up(server, call.folder / "backups" / "monday")
    after = entries_at(server)
    hosts.store_more()
    assert hosts.lost() == 0 and server.log.read_text() == ""
    assert {path.name for path in backup.iterdir()} == {
        "keeper.db", "keeper.db-wal", "keeper.key", "keeper.lock"}
    assert not any(path.stat().st_mode & 0o077 for path in [backup, *backup.iterdir()])

    server.kill()
    if is_copied_over_the_store:
        shutil.copytree(backup, server.folder, dirs_exist_ok=True)
    else:
        server.folder = backup
        assert "it is a backup" in server.run("--moved")[1]
    server.start()
    server.wait_until_it_says("has started on a backup")
    restored = entries_at(server)
    assert restored.keys() == before.keys()
    assert all(before[record] <= restored[record] <= after[record] for record in before)


def test_a_call_is_reopened_once_on_a_backup_and_keeps_its_later_lines(
    call: Call, server: Server
) -> None:
    ada = call.add(servers=server.address)
    ada.chat().acked()
    backup = back_up(server, call.folder / "backup")
    lost = ada.request("chat", text="after the backup").acked()["index"]
    ada.kill()
    server.kill()
    server.folder = backup
    server.start()
    call.restart(ada)
    reopen(ada)
    assert ada.chat().acked()["index"] > lost
    histories = len(ada.events("history"))

    server.kill()
    server.start()
    ada.chat().acked()
    assert len(ada.events("history")) == histories
    assert server.log.read_text().count("has started on a backup") == 1


def test_a_backup_takes_a_key_from_outside_the_folder(call: Call) -> None:
    server, key = Server(call), call.folder / "key"
    server.options = ["--key-file", key]
    server.start()
    Hosts(call, server).store_more()
    assert (back_up(server, call.folder / "running") / "keeper.key").read_text() == key.read_text()

    server.kill()
    stopped = call.folder / "stopped"
    (call.folder / "wrong").write_text("lanternhall-keeper-1 " + "0" * 64)
    for words, cause in ((), "is missing"), (("--key-file", call.folder / "wrong"), "another"):
        done = run("backup", "--state-dir", server.folder, "--to", stopped, *words)
        assert (done.returncode, cause in done.stderr) == (1, True), done.stderr
        assert not (stopped / "keeper.db").exists()
    server.folder, server.options = back_up(server, stopped, "--key-file", key), []
    server.start()
    assert len(entries_at(server)) == 10


def test_a_backup_overwrites_nothing(call: Call, server: Server) -> None:
    first = back_up(server, call.folder / "first")
    content = (first / "keeper.db").read_bytes()
    for folder, to, cause in [(server.folder, first, "not empty"),
                              (server.folder, server.folder, "not empty"),
                              (server.folder, first / "keeper.db", "names a file"),
                              (call.folder / "mistyped", call.folder / "new", "no server's store")]:
        done = run("backup", "--state-dir", folder, "--to", to)
        assert (done.returncode, cause in done.stderr) == (1, True), done.stderr
    assert (first / "keeper.db").read_bytes() == content
    assert not (call.folder / "mistyped").exists() and not (call.folder / "new").exists()


@pytest.mark.parametrize("damage", [
    "UPDATE journal SET body = zeroblob(length(body)) WHERE row = (SELECT max(row) FROM journal)",
    "DELETE FROM journal WHERE row = (SELECT min(row) FROM journal)",
    "UPDATE facts SET body = zeroblob(length(body)) WHERE fact = 0",
    "INSERT INTO heads VALUES(zeroblob(16), zeroblob(40))",
], ids=["changed row", "lost row", "changed counts", "changed head"])
def test_no_backup_is_made_of_a_damaged_store(call: Call, server: Server, damage: str) -> None:
    Hosts(call, server).store_more()
    server.kill()
    with closing(sqlite3.connect(server.folder / "keeper.db")) as store, store:
        assert store.execute(damage).rowcount == 1
    done = run("backup", "--state-dir", server.folder, "--to", call.folder / "backup")
    assert (done.returncode, "is damaged" in done.stderr) == (1, True), done.stderr
    assert not (call.folder / "backup" / "keeper.db").exists()


def test_no_backup_is_made_of_a_store_that_has_lost_the_way_to_a_call(
    call: Call, server: Server
) -> None:
    server.kill()
    with closing(sqlite3.connect(server.folder / "keeper.db")) as store:
        store.executescript("INSERT INTO heads VALUES(zeroblob(16), zeroblob(40))")
        heads = store.execute("SELECT rootpage FROM sqlite_schema WHERE name = 'heads'")
        (page,) = heads.fetchone()
        (page_size,) = store.execute("PRAGMA page_size").fetchone()
    with (server.folder / "keeper.db").open("r+b") as file:
        file.seek((page - 1) * page_size + 4)  # the low byte of the page's count of rows
        file.write(b"\0")
    done = run("backup", "--state-dir", server.folder, "--to", call.folder / "backup")
    assert (done.returncode, "does not match" in done.stderr) == (1, True), done.stderr
    assert not (call.folder / "backup" / "keeper.db").exists()


def test_no_backup_is_made_of_a_store_that_has_lost_its_last_commits(
    call: Call, server: Server
) -> None:
    Hosts(call, server).store_more()
    server.kill()
    earlier = {file: file.read_bytes() for file in server.folder.glob("keeper.db*")}
    server.start()
    entries_at(server)
    server.kill()
    for file, content in earlier.items():
        if file.name != "keeper.db-mark":
            file.write_bytes(content)
    done = run("backup", "--state-dir", server.folder, "--to", call.folder / "backup")
    assert (done.returncode, "lacks commits" in done.stderr) == (1, True), done.stderr


@pytest.mark.parametrize("is_emptied", [False, True])
def test_no_backup_is_made_of_one_of_three_until_it_has_caught_up(
    call: Call, three: list[Server], is_emptied: bool
) -> None:
    Hosts(call, *three).store_more()
    for server in three:
        server.kill()
    for file in three[0].folder.glob("keeper.db*") if is_emptied else []:
        file.unlink()
    three[0].start()
    three[0].wait_until_it_says("is waiting to catch up")
    words = "backup", "--state-dir", three[0].folder, "--to", call.folder / "backup"
    done = run(*words)
    assert (done.returncode, "yet to catch up" in done.stderr) == (1, True), done.stderr
    for server in three[1:]:
        server.start()
    wait_until(lambda: run(*words).returncode == 0, "a backup", 60)


@pytest.mark.parametrize("has_backups", [False, True])
def test_the_manuals_restore_takes_the_latest_backup_or_changes_nothing(
    tmp_path: Path, has_backups: bool
) -> None:
    section = (ROOT / "docs/operating.md").read_text().partition("## Restore")[2]
    commands = section.split("```")[1].removeprefix("sh").replace("/var/", f"{tmp_path}/")
    names = ["monday", "1970-01-03T000000", "a day later"] if has_backups else []
    folders = ["lib/lanternhall", *(f"backups/lanternhall/{name}" for name in names)]
    for day, name in enumerate(folders):
        (tmp_path / name).mkdir(parents=True)
        (tmp_path / name / "keeper.db").write_text(name)
        os.utime(tmp_path / name / "keeper.db", (day * DAY, day * DAY))
    if has_backups:
        (tmp_path / folders[2] / "keeper.db").touch()  # as when it is copied back from elsewhere
    # As when they are pasted, a command that fails does not stop the next.
    stand_ins = 'systemctl() { echo "$1"; }; chown() { :; }'
    done = subprocess.run(["bash", "-c", stand_ins + commands], capture_output=True, text=True)
    assert done.stdout.split() == (["stop", "start"] if has_backups else [])
    assert (tmp_path / "lib/lanternhall/keeper.db").read_text() == folders[-1]
    assert folders[0] in [file.read_text() for file in tmp_path.glob("lib/*/keeper.db")]


def test_one_of_three_that_starts_on_its_backup_catches_up_and_no_call_notices(
    call: Call, three: list[Server]
) -> None:
    hosts = Hosts(call, *three)
    hosts.store_more()
    backup = back_up(three[0], call.folder / "backup")
    hosts.store_more()
    three[0].kill()
    three[0].folder = backup
    three[0].start()
    three[0].wait_until_it_says("has caught up", times=2)
    three[1].kill()
    hosts.store_more()
    assert hosts.lost() == 0
    assert not any("must be reopened" in server.log.read_text() for server in three)


@pytest.mark.parametrize("is_restored_again", [False, True])
def test_one_of_three_goes_on_alone_only_under_a_new_key(
    call: Call, three: list[Server], is_restored_again: bool
) -> None:
    ada = call.add(servers=",".join(one.address for one in three))
    ada.chat().acked()
    for server in three:
        server.kill()
    alone, key = three[0], three[0].folder / "keeper.key"
    alone.options = []
    assert alone.run("--restore")[0] == 0
    code, words = alone.run()
    assert (code, f"rename {key} to {key}.former" in words) == (1, True), words

    former = key.rename(f"{key}.former")
    alone.start()
    assert key.read_text().strip() != former.read_text()
    line = ada.chat()
    with pytest.raises(TimeoutError):  # the other two may be serving this call elsewhere
        line.answer(20)
    reopen(ada)
    ada.chat().acked()
    if is_restored_again:
        backup = back_up(alone, call.folder / "backup")
        alone.kill()
        alone.folder = backup
        alone.start()
    for server in three[1:]:
        server.start()
        server.wait_until_it_says("calls have gone on there")


def test_only_the_operators_word_lets_a_stop_that_the_date_claims_age_chat(
    call: Call, monkeypatch: pytest.MonkeyPatch
) -> None:
    server = Server(call, "the keeper's folder")
    server.options = ["--keep-chat-days", 30]
    server.start()
    ada = call.add(servers=server.address)
    ada.request("chat", text="." * 900).acked()
    ada.kill()
    server.kill()
    with monkeypatch.context() as patch:
        preload(patch, call.folder, DATE_AHEAD % (40 * DAY))
        server.start()
    server.wait_until_it_says("the keeper was stopped for 40d")
    entries_at(server)
    (before,) = lines_of("records", server)
    (stop,) = lines_of("stops", server)
    assert (before["idle_days"], stop["seems"], stop["lasted"]) == (0, "40d", None)

    advice = re.search("run: lanternhall (.*)", server.log.read_text())
    assert advice and run(*shlex.split(advice[1])).returncode == 0
    left = int(before["bytes"]) - 800
    wait_until(lambda: int(lines_of("records", server)[0]["bytes"]) < left, "the line's erasure")
    server.kill()
    server.start()
    entries_at(server)
    assert lines_of("records", server)[0]["idle_days"] == 40
    assert lines_of("stops", server)[0] == stop | {"lasted": "40d"}
    corrected = lines_of("stops", server, "--stop", stop["stop"], "--lasted", "2d 30h5m")
    assert corrected == [stop | {"lasted": "3d6h5m"}]


@pytest.mark.parametrize("words, cause", [
    (["--stop", 7, "--lasted", "1d"], "knows of no stop 7"),
    (["--stop", 7], "requires --lasted"),
    (["--lasted", "1d"], "requires --stop"),
    (["--stop", 7, "--lasted", "40"], "such as 40d"),
    (["--stop", 7, "--lasted", "1.5d"], "such as 40d"),
    (["--stop", 7, "--lasted", "2months"], "such as 40d"),
    (["--stop", 7, "--lasted", "4000000000d"], "longer than a hundred years"),
])
def test_a_faulty_statement_of_a_stop_is_refused(server: Server, words: Any, cause: str) -> None:
    done = run("stops", "--state-dir", server.folder, *words)
    assert done.returncode != 0 and cause in done.stderr, done.stderr
