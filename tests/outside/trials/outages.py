"""A call outlives what it leans on."""

import errno
import subprocess
import time
from pathlib import Path

from tests.outside.network import RENDEZVOUS
from tests.outside.trials.peer import WATCH_S, Peer, wait
from tests.outside.trials.stage import Stage, assert_heard, assert_whole


def _small_disk(stage: Stage) -> Path:
    disk = stage.folder / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m", "disk", disk], check=True)
    return disk


def _fill(disk: Path, owner: Peer) -> Path:
    """Chats until a write fails, since the owner's files may have room left inside them."""
    try:
        (disk / "filler").write_bytes(bytes(8 << 20))
    except OSError as error:
        assert error.errno == errno.ENOSPC
    wait("a write fails", lambda: owner.request("chat", text="x" * 900)
         and owner.stats()["diskFailures"])
    return disk / "filler"


def full_disk(stage: Stage) -> None:
    """A call of three goes on while its host's disk is full, and the host warns once."""
    disk = _small_disk(stage)
    stage.rendezvous()
    peers = [stage.start("ada", state_dir=disk / "ada"), stage.join("bo"), stage.join("cy")]
    assert_whole(peers)
    wait("all vote", lambda: all(each.stats()["voter"] for each in peers))
    filler = _fill(disk, peers[0])
    assert_whole(peers)
    wait("it tries again", lambda: peers[0].stats()["diskFailures"] > 2)
    warnings = [each for each in peers[0].printed("warning") if "disk" in each["why"]]
    assert len(warnings) == 1, f"it warned {len(warnings)} times"
    filler.unlink()
    wait("it votes again", lambda: peers[0].stats()["voter"])
    assert_whole(peers)


def full_disk_never_counts(stage: Stage) -> None:
    """With no server, a pair acknowledges nothing until the companion's disk has room again."""
    disk = _small_disk(stage)
    server = stage.rendezvous()
    ada, bo = stage.start("ada"), stage.join("bo", state_dir=disk / "bo")
    assert_whole([ada, bo])
    wait("bo votes", lambda: bo.stats()["voter"])
    for text in "seated", "for good":
        ada.do("chat", text=text)
    server.kill()
    filler = _fill(disk, bo)
    request = ada.request("chat", text="on one disk")
    assert_heard(ada, [bo])
    time.sleep(WATCH_S)
    assert not ada.answers(request), "it was answered on one disk"
    filler.unlink()
    assert ada.answer(request)["event"] == "acked", "it was refused"
    assert_whole([ada, bo])


def restarted_rendezvous(stage: Stage) -> None:
    """With no rendezvous a call changes its host. With a fresh one, newcomers get in again."""
    server = stage.rendezvous()
    peers = [stage.start("ada"), stage.join("bo"), stage.join("cy")]
    assert_whole(peers)
    server.kill()
    early = stage.join("early")
    peers[0].do("transfer_host", to="bo")
    assert_whole(peers)
    why = early.expect("state", state="disconnected")["why"]
    assert why.startswith("neither a member nor the rendezvous answers"), why
    stage.rendezvous(RENDEZVOUS, "restarted")
    assert_whole([*peers, early, stage.join("late")])


def spare_rendezvous(stage: Stage) -> None:
    """Whichever one of three servers is left, it admits newcomers."""
    addresses = [f"127.0.0.1:{port}" for port in (7101, 7102, 7103)]
    servers = [stage.rendezvous(each) for each in addresses]
    peers = [stage.start("ada", ",".join(addresses)), stage.join("bo")]
    wait("both vote", lambda: all(each.stats()["voter"] for each in peers))
    assert_whole(peers)
    for number, address in enumerate(addresses):
        for server in servers:
            server.kill()
        servers = [stage.rendezvous(address, f"server{number}")]
        peers.append(stage.join(f"p{number}").connected())
    assert_whole(peers)
