"""Bad input names its cause, and harms no call."""

import json
import os
import shutil

from tests.outside.network import RENDEZVOUS
from tests.outside.record import Json
from tests.outside.trials.peer import Child, drain, wait
from tests.outside.trials.stage import Stage, assert_whole, audio_packet

START = ("start", f"--rendezvous={RENDEZVOUS}")
# The exit code, a word of the message, and the command.
WRONG_COMMANDS = (
    (2, "--colour", (*START, "--colour=red")),
    (2, "rendezvous", ("start",)),
    (2, "invite", ("join",)),
    (2, "--name", (*START, "--name", "")),
    (2, "--max-children", (*START, "--max-children=many")),
    (2, "--uplink-kbps", (*START, "--uplink-kbps=-1")),
    (1, "name", (*START, "--name=" + "n" * 97)),
    (1, "name", (*START, "--name=" + os.fsdecode(b"\xff"))),
    (1, "in use", (*START, f"--listen={RENDEZVOUS}")),
    (1, "in use", (*START, f"--video-in={RENDEZVOUS}")),
    (1, "in use", ("rendezvous", f"--listen={RENDEZVOUS}")),
    (1, "/dev/null", (*START, "--state-dir=/dev/null/folder")),
)
NOT_REQUESTS = (b"hello", b"[]", b"7", b'{"do":', b'{"do":"dance"}', b"\xff\xfe", b"\0",
                b"[" * 60_000, b'{"do":"chat","text":"' + b"x" * 65_536 + b'"}',
                b'{"do":"chat","text":"x","request":"' + b"x" * 257 + b'"}')
WRONG_REQUESTS: tuple[Json, ...] = (
    {"do": "dance"}, {}, {"do": "chat"}, {"do": "chat", "text": 7},
    {"do": "chat", "text": "x" * 901}, {"do": "mute", "target": "nobody"}, {"do": "kick"},
    {"do": "move", "to": "nobody"}, {"do": "transfer_host", "to": "nobody"},
    {"do": "impair", "loss_percent": 101})
ODD_REQUESTS = (b'\xef\xbb\xbf{"do":"chat","text":"x","request":"%s"}',
                b'\n\r\n{"do":"chat","text":"x","request":"%s"}\r',
                b'{"do":"chat","text":"x","request":"%s","colour":[]}',
                b'{"do":"chat","text":"' + b"x" * 900 + b'","request":"%s"}')


def _assert_stops(child: Child, code: int, word: str) -> None:
    wait(f"{child.name} ends", lambda: child.ended or child.printed("state", state="connected"))
    assert child.ended, f"{child.name} was not stopped"
    assert child.exit_code() == code and word in child.stderr, (
        f"{child.name} ended with {child.exit_code()} and {child.stderr!r}")


def bad_options(stage: Stage) -> None:
    """Each gets the documented exit code, and a message that names the cause."""
    stage.rendezvous()
    for code, word, command in WRONG_COMMANDS:
        _assert_stops(stage.run(ascii(command[-1]), *command), code, word)


def bad_lines(stage: Stage) -> None:
    """A wrong request with an id is refused, another wrong line is an error, and neither acts."""
    ada, bo = stage.call("ada", "bo")
    chats = len(ada.printed("applied", kind="chat"))
    for number, line in enumerate(NOT_REQUESTS, 1):
        ada.write(line + b"\n")
        ada.stats()
        assert len(ada.printed("error")) == number, f"not one error for {line[:40]!r}"
    for number, request in enumerate(WRONG_REQUESTS):
        ada.write(json.dumps({**request, "request": number}).encode() + b"\n")
        assert ada.answer(number).get("why"), f"{request} was not refused"
    for number, line in enumerate(ODD_REQUESTS):
        name = f"odd {number}".ljust(256)
        ada.write(line % name.encode() + b"\n")
        assert ada.answer(name)["event"] == "acked", f"{line[:40]!r} was refused"
    assert len(ada.printed("error")) == len(NOT_REQUESTS), "a sound line got an error"
    assert_whole([ada, bo])
    assert len(ada.printed("applied", kind="chat")) == chats + len(ODD_REQUESTS) + 2, (
        "a wrong line took effect")


def bad_packets(stage: Stage) -> None:
    """1,500 bytes and what is not RTP are carried. RTCP and 1,501 bytes are not."""
    ada, bo = stage.call("ada", "bo")
    dropped = {audio_packet(size=1501), b"\x80\xc8\x00\x06" + bytes(24)}
    carried = {audio_packet(size=1500), b"not RTP", b"\x80"}
    heard: set[bytes] = set()

    def all_carried() -> bool:
        for packet in (*dropped, *carried):
            ada.speak(packet)
        heard.update(drain(bo.player))
        return carried <= heard

    wait("all that fits is carried", all_carried)
    assert not dropped & heard, "RTCP or an oversized packet was carried"
    assert ada.stats()["oversizedDropped"], "the oversized packet was not counted"
    assert any("1500" in each["why"].replace(",", "") for each in ada.printed("warning")), (
        "no warning names the limit")


def bad_folders(stage: Stage) -> None:
    """A folder that cannot be used, or a name that is taken, is refused with its cause."""
    ada, bo, cy = stage.call("ada", "bo", "cy")
    invite, folder = stage.invite, stage.folder / "cy"
    for file in folder.iterdir():
        assert not file.stat().st_mode & 0o077, f"others may read {file.name}"
    _assert_stops(stage.join("cy"), 1, "in use")
    _assert_stops(stage.join("bo", state_dir=stage.folder / "namesake"), 1, "name")
    cy.process.terminate()
    assert cy.exit_code() == 0, "it did not leave"
    _assert_stops(stage.join("cy", identity=stage.folder / "other.key"), 1, "identity")
    stage.start("elsewhere")
    _assert_stops(stage.join("cy"), 1, "another call")
    damaged = shutil.copytree(folder, stage.folder / "damaged")
    (damaged / "state.db-wal").unlink(missing_ok=True)
    (damaged / "state.db").write_bytes(b"junk" * 4096)
    _assert_stops(stage.join("cy", invite, state_dir=damaged), 1, "damaged")
    for file in damaged.glob("state.db*"):
        file.unlink()
    assert_whole([ada, bo, stage.join("cy", invite, state_dir=damaged)])
