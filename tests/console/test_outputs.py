"""Every event reaches the reader of stdout in some run, or the peer says that it did not."""

import json
import time
from pathlib import Path

import pytest

from harness import Call, Peer, wait_until
from harness.clock import PATIENCE_S
from harness.network import namespace_refusal
from harness.preload import preload

KICK = {"do": "kick", "target": "busy"}
FULL_OUTPUT = """
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t write(int fd, const void* bytes, size_t count) {
  if (fd != STDOUT_FILENO || access(getenv("FULL_WHILE"), F_OK) != 0)
    return syscall(SYS_write, fd, bytes, count);
  errno = ENOSPC;
  return -1;
}
"""


def talk(author: Peer, lines: int) -> int:
    asked = [author.request("chat", text=f"{number}".ljust(850, ".")) for number in range(lines)]
    return int(asked[-1].acked(timeout_s=120)["index"])


def indexes_in(output: bytes) -> set[int]:
    events = map(json.loads, output.splitlines())
    return {event["index"] for event in events if event["event"] == "applied"}


def test_what_one_run_could_not_print_the_next_prints(call: Call) -> None:
    (ada,) = call.gather(1, uplink_kbps=100_000)
    archiver = call.add("archiver", read_output=False)
    ada.wait_for_member("join", archiver)
    last = talk(ada, 480)
    archiver.stop()
    assert archiver.run.process.wait(PATIENCE_S) == 0
    assert archiver.run.process.stdout
    printed = indexes_in(archiver.run.process.stdout.read())
    assert max(printed) < 100

    call.restart(archiver)
    archiver.wait_for("applied", index=last)
    printed |= {event["index"] for event in archiver.events("applied")}
    assert printed >= set(range(1, last + 1))


def test_a_full_disk_under_stdout_is_reported_and_loses_nothing(
    call: Call, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    (ada,) = call.gather(1)
    full = tmp_path / "full"
    preload(monkeypatch, tmp_path, FULL_OUTPUT, FULL_WHILE=full)
    recorder = call.add("recorder")
    call.settle()
    full.touch()
    first = ada.chat().acked()["index"]
    wait_until(lambda: "No space left" in recorder.log.read_text(), "a word on stderr")
    full.unlink()

    recorder.wait_for("applied", index=ada.chat().acked()["index"])
    assert recorder.events("applied", index=first)


def test_a_peer_whose_reader_has_gone_leaves_and_says_why(call: Call) -> None:
    (ada,) = call.gather(1)
    orphan = call.add("orphan", read_output=False)
    ada.wait_for_member("join", orphan)
    assert orphan.run.process.stdout
    orphan.run.process.stdout.close()
    ada.chat()

    assert orphan.run.process.wait(PATIENCE_S) == 1
    assert "cannot write to stdout" in orphan.log.read_text()
    ada.wait_for_member("leave", orphan)


def test_a_reader_that_pauses_at_a_leave_gets_the_rest_or_stderr_says_not(call: Call) -> None:
    (ada,) = call.gather(1, uplink_kbps=100_000)
    slow = call.add("slow", read_output=False)
    ada.wait_for_member("join", slow)
    talk(ada, 100)
    slow.stop()
    time.sleep(1.5)

    assert slow.run.process.stdout
    rest = slow.run.process.stdout.read()
    assert slow.run.process.wait(PATIENCE_S) == 0
    assert b'"left"' in rest or "reader" in slow.log.read_text()


@pytest.mark.parametrize(("order", "code"), [({"do": "end"}, 0), (KICK, 3)])
def test_a_busy_reader_gets_everything_after_an_end_or_a_kick(
    call: Call, order: dict[str, str], code: int
) -> None:
    (ada,) = call.gather(1, uplink_kbps=100_000)
    busy = call.add("busy", read_output=False)
    ada.wait_for_member("join", busy)
    for number in range(300):
        busy.request("chat", text=f"{number}".ljust(850, "."))
    # An author sends only a few lines beyond those that it has applied.
    last = ada.wait_for("applied", timeout_s=120, text="299".ljust(850, "."))["index"] - 20
    ada.request(**order).acked()
    time.sleep(6)

    assert busy.run.process.stdout
    assert indexes_in(busy.run.process.stdout.read()) >= set(range(1, last + 1))
    assert busy.run.process.wait(PATIENCE_S) == code


@pytest.mark.parametrize("by_signal", [True, False])
def test_a_kicked_peer_that_is_told_to_leave_says_that_its_reader_was_not_waited_for(
    call: Call, by_signal: bool
) -> None:
    (ada,) = call.gather(1, uplink_kbps=100_000)
    stuck = call.add("stuck", read_output=False)
    ada.wait_for_member("join", stuck)
    talk(ada, 100)
    ada.request("kick", target=stuck.name).acked()
    time.sleep(3)
    stuck.stop() if by_signal else stuck.write(b'{"do":"leave"}\n')

    assert stuck.run.process.wait(PATIENCE_S) == 3
    assert "reader" in stuck.log.read_text()


def test_a_file_on_a_full_disk_holds_whole_lines_and_never_shrinks(
    call: Call, tmp_path: Path
) -> None:
    if refusal := namespace_refusal():
        pytest.skip(f"needs a user namespace: {refusal}")
    (ada,) = call.gather(1)
    disk = tmp_path / "disk"
    disk.mkdir()
    script = f"""mount -t tmpfs -o size=72k none {disk} && head -c 65536 /dev/zero > {disk}/other &&
        exec "$@" >> {disk}/events"""
    join: list[object] = [call.program, "join", call.invite, "--json", "--name", "archiver"]
    join += ["--state-dir", tmp_path / "archiver", "--listen", "127.0.0.1:0"]
    with (tmp_path / "archiver.log").open("wb") as log:
        archiver = call.network.spawn(["unshare", "-Urm", "sh", "-c", script, "sh", *join],
                                      stderr=log)
    ada.wait_for("applied", 0, PATIENCE_S, kind="join", **{"from": "archiver"})
    last = talk(ada, 12)
    wait_until(lambda: "No space left" in (tmp_path / "archiver.log").read_text(), "a full disk")

    events = Path(f"/proc/{archiver.pid}/root{disk}/events")
    written_at = events.stat().st_mtime_ns
    time.sleep(0.5)
    assert indexes_in(events.read_bytes()) and events.stat().st_mtime_ns == written_at

    events.with_name("other").unlink()
    wait_until(lambda: b'"index":%d,' % last in events.read_bytes(), "the rest")
    lines = map(json.loads, events.read_bytes().splitlines())
    printed = [event["index"] for event in lines if event["event"] == "applied"]
    assert printed == list(range(1, last + 1))
