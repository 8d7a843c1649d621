"""lanternhall-meet as a command: its port, its output and its signals."""

import json
import os
import re
import signal
import socket
import subprocess
import time
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from harness import BUILD, Call, ImpairedNetwork
from harness.meet import PATIENCE_S, Attendee
from harness.sitting import guest, send_picture, wait_for_entry
from harness.programs import is_sanitized

pytestmark = pytest.mark.usefixtures("network")


def run_meet(call: Call, folder: Path, *words: object) -> subprocess.Popen[bytes]:
    command = ["env", f"XDG_STATE_HOME={folder}", BUILD / "lanternhall-meet", *words]
    return call.network.spawn(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE)


def invite_printed(process: subprocess.Popen[bytes]) -> str:
    assert process.stdout
    return next(line for line in process.stdout if b" join " in line).split()[-1].decode()


def test_the_documented_start_returns_to_its_call_and_a_refusal_offers_nothing(call: Call) -> None:
    start = "start", "--rendezvous", call.rendezvous.address, "--name", "ada"
    first = run_meet(call, call.folder, *start)
    call.invite = invite_printed(first)
    bo = guest(call, "bo")
    first.send_signal(signal.SIGINT)
    assert first.wait(PATIENCE_S) == 0
    assert invite_printed(run_meet(call, call.folder, *start)) == call.invite
    wait_for_entry(bo, "ada", moderator=True)

    twin = run_meet(call, call.folder / "twin", "join", call.invite, "--name", "bo")
    printed, complaint = twin.communicate(timeout=PATIENCE_S)
    assert (twin.returncode, b"name" in complaint) == (1, True)
    assert b"http" not in printed and call.invite.encode() not in printed


def join_command(call: Call) -> list[object]:
    return [BUILD / "lanternhall-meet", "join", call.invite, "--name", "bo",
            "--state-dir", call.folder / "bo"]


def test_a_start_that_fails_on_its_port_leaves_the_call_to_come_back_to(call: Call) -> None:
    start = ("start", "--rendezvous", call.rendezvous.address, "--state-dir", call.folder / "ada",
             "--port", 8000)
    first = run_meet(call, call.folder, *start)
    invite = invite_printed(first)
    first.kill()
    first.wait()
    before = {path: path.read_bytes() for path in (call.folder / "ada").iterdir()}
    with call.network.open_socket(socket.SOCK_STREAM) as squatter:
        squatter.bind(("127.0.0.1", 8000))
        squatter.listen()
        assert run_meet(call, call.folder, *start).wait(PATIENCE_S) == 1
    assert {path: path.read_bytes() for path in before} == before
    assert invite_printed(run_meet(call, call.folder, *start)) == invite


def test_a_port_with_a_leading_zero_is_decimal(call: Call) -> None:
    process = run_meet(call, call.folder, "start", "--rendezvous", call.rendezvous.address,
                       "--json", "--port", "017777")
    assert process.stdout and b"127.0.0.1:17777/" in process.stdout.readline()


def test_on_port_80_it_answers_a_browser_that_names_no_port(call: Call) -> None:
    process = run_meet(call, call.folder, "start", "--rendezvous", call.rendezvous.address,
                       "--json", "--port", "80")
    assert process.stdout
    path = urlsplit(json.loads(process.stdout.readline())["url"]).path

    def status(host: str) -> int:
        with call.network.open_socket(socket.SOCK_STREAM) as connection:
            connection.connect(("127.0.0.1", 80))
            connection.sendall(f"POST {path}open HTTP/1.1\r\nHost: {host}\r\nContent-Length: 0\r\n"
                               f"Origin: http://{host}\r\n\r\n".encode())
            return int(connection.recv(100).split()[1])

    assert [status(host) for host in ("127.0.0.1", "localhost", "127.0.0.1:80")] == [200] * 3
    assert [status(host) for host in ("rebound.test", "127.0.0.1:81")] == [403] * 2


@pytest.mark.parametrize("words", [
    ["--rendezvous", "nowhere"], ["--rendezvous", "127.0.0.1:7100,::1:7100"], ["--rendezvous", ""],
    ["--rendezvous", "127.0.0.1:7100", "--listen", "127.0.0.1:70000"]])
def test_a_malformed_address_is_a_wrong_command_line(call: Call, words: list[str]) -> None:
    process = run_meet(call, call.folder / "state", "start", *words)
    _, complaint = process.communicate(timeout=PATIENCE_S)
    assert (process.returncode, words[-2].encode() in complaint) == (2, True)
    assert not (call.folder / "state").exists()


@pytest.mark.skipif(is_sanitized(), reason="AddressSanitizer holds on to freed memory")
def test_reloads_leave_little_memory_behind(call: Call) -> None:
    ada = Attendee(call, "ada", "use-fake-ui-for-media-stream=deny")
    guest(call, "bo", video_in="127.2.0.99:5004")
    send_picture(call, 5004)

    def megabytes_after(reloads: int) -> float:
        for _ in range(reloads):
            ada.open()
            ada.wait_to_get("bo", more=1)
        status = Path(f"/proc/{ada.process.pid}/status").read_text()
        return int(re.findall(r"RssAnon:\s+(\d+)", status)[0]) / 1024

    before = megabytes_after(1)
    grown = megabytes_after(15) - before
    assert grown < 10


def test_it_stays_under_nohup(call: Call) -> None:
    ada = guest(call, "ada")
    process = call.network.spawn(["nohup", *join_command(call)], stdout=subprocess.PIPE)
    invite_printed(process)
    process.send_signal(signal.SIGHUP)
    time.sleep(3)  # a leave would be over by then
    assert process.poll() is None and not ada.events("applied", kind="leave")


def test_it_follows_the_call_while_its_output_is_held(call: Call) -> None:
    ada = guest(call, "ada")
    reader, writer = os.pipe()
    os.set_blocking(writer, False)
    with suppress(BlockingIOError):
        while os.write(writer, b"x" * 4096):
            pass
    os.set_blocking(writer, True)
    with open(reader, "rb"), open(writer, "wb") as held:
        process = call.network.spawn(join_command(call), stdout=held, stderr=held)
        wait_for_entry(ada, "bo", moderator=False)
        ada.request("kick", target="bo").acked()
        assert process.wait(PATIENCE_S) == 1


@pytest.mark.parametrize("option", ["--version", "--help"])
def test_an_answer_that_cannot_be_written_is_an_error(option: str) -> None:
    with open("/dev/full", "wb") as full:
        done = subprocess.run([BUILD / "lanternhall-meet", option], stdout=full,
                              stderr=subprocess.PIPE, timeout=PATIENCE_S)
    assert done.returncode == 1
    assert b"cannot write to stdout" in done.stderr


def test_a_warning_to_a_full_disk_does_not_end_it(call: Call) -> None:
    guest(call, "ada")
    bo = guest(call, "bo", identity=None)
    bo.request("devices", microphone=False).acked()  # of which its next run warns
    bo.stop()
    bo.run.process.wait(PATIENCE_S)
    with open("/dev/full", "wb") as full:
        process = call.network.spawn(join_command(call), stdout=subprocess.PIPE, stderr=full)
    assert invite_printed(process) == call.invite


def test_a_signal_waits_for_as_long_as_those_who_stay_need_it(
        call: Call, network: ImpairedNetwork) -> None:
    network.impair(delay_ms=250)
    leavers = []
    for number in range(5):
        verb = ["join", call.invite] if number else [
            "start", "--rendezvous", call.rendezvous.address]
        leavers.append(run_meet(call, call.folder, *verb, "--name", f"m{number}",
                                "--listen", f"{network.add_host().ip}:7000"))
        call.invite = invite_printed(leavers[-1])
    time.sleep(10)  # until all five vote
    stayer = guest(call, "bo")
    time.sleep(6)
    for process in leavers:
        process.send_signal(signal.SIGINT)
    assert [process.wait(PATIENCE_S) for process in leavers] == [0] * len(leavers)
    stayer.chat().acked()


@pytest.mark.parametrize("words", [
    ["--name", "Ada", "Quill"], ["--name", "--json"], ["--name", ""], ["--state-dir", ""]])
def test_a_stray_word_or_a_missing_value_is_a_wrong_command_line(
    call: Call, words: list[str]
) -> None:
    guest(call, "bo")
    assert run_meet(call, call.folder, "join", call.invite, *words).wait(PATIENCE_S) == 2


def test_join_takes_a_token(call: Call) -> None:
    guest(call, "ada")
    joined = run_meet(call, call.folder, "join", call.invite, "--token", "of-the-club")
    assert invite_printed(joined) == call.invite
