"""Requests and words as real clients and people produce them."""

import base64
import os
import subprocess
import textwrap

from harness import PROGRAM, Call, now
from harness.clock import PATIENCE_S


def test_a_null_switches_no_device_on(call: Call) -> None:
    ada, bo = call.gather(2)
    bo.request("devices", microphone=False).acked()
    bo.request("devices", microphone=None, camera=False, screen=None).acked()
    assert ada.wait_for("devices", name="bo", camera=False)["microphone"] is False
    assert bo.request("devices", microphone=None).answer()["event"] == "refused"


def test_a_request_that_cannot_be_read_whole_is_refused_under_its_id(call: Call) -> None:
    (ada,) = call.gather(1)
    for number, text in enumerate(
        [rb'"half \ud83d"', rb'"\ude00 half"', rb'"\ud83d\ud83d\ude00"', b'"caf\xe9"']
        + [b"[" * 99 + b"]" * 99]
    ):
        ada.write(b'{"do":"chat","text":%s,"request":%d}\n' % (text, number))
        ada.wait_for("refused", request=number)
    ada.write(rb'{"do":"chat","text":"\\ud83d \ud83d\ude00","request":"whole"}' + b"\n")
    ada.wait_for("acked", request="whole")
    assert [event["text"] for event in ada.events("applied", kind="chat")] == ["\\ud83d 😀"]


def test_no_id_comes_back_altered(call: Call) -> None:
    (ada,) = call.gather(1)
    for identifier in rb'"\ud83d"', b"9007199254740993.0":
        since = now()
        ada.write(b'{"do":"chat","text":"hi","request":%s}\n' % identifier)
        ada.wait_for("error", since)
    assert not ada.events("refused") and not ada.events("acked")


def test_a_stray_word_is_named_when_the_invite_is_in_the_environment(call: Call) -> None:
    call.gather(1)
    done = subprocess.run(
        [PROGRAM, "join", "--state-dir", call.folder / "guest", "--name", "Wil", "Wilhelm"],
        env=os.environ | {"LANTERNHALL_INVITE": call.invite},
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=PATIENCE_S,
    )
    assert (done.returncode, "'Wilhelm'" in done.stderr) == (2, True), done.stderr


def test_join_takes_a_link_that_a_mail_has_wrapped(call: Call) -> None:
    ada, bo = call.gather(2)
    bo.stop()
    bo.run.process.wait(PATIENCE_S)
    fields = base64.urlsafe_b64decode(call.invite.removeprefix("lh3-") + "==")
    fragment = "lh3b" + base64.b32encode(fields).decode().lower().rstrip("=")
    pieces = ["<https://meet.exam", f"ple/#{fragment[:40]}", f"{fragment[40:]}>."]
    bo.launch([call.program, "join", *pieces, "--json", "--state-dir", bo.state_dir,
               "--identity", bo.identity, "--listen", f"{bo.machine.ip}:0"])
    bo.request("chat", text="from a link").acked()
    ada.wait_for("applied", text="from a link")


def test_an_order_for_everyone_is_refused_if_it_names_someone(call: Call) -> None:
    ada, _ = call.gather(2)
    for order in "delete_chat", "mute_all", "replace_invite", "end":
        assert "takes no target" in ada.request(order, target="bo").answer().get("why", "")
        assert "takes no 'to'" in ada.request(order, to="bo").answer().get("why", "")
    ada.request("mute_all", target=None).acked()
    ada.request("door", to="lobby", target=None).acked()


def test_a_wrapped_moderators_link_opens_and_no_part_of_a_damaged_one_is_shown(call: Call) -> None:
    (ada,) = call.gather(1)
    ada.request("moderator_link").acked()
    pieces = textwrap.wrap(ada.wait_for("moderator_link")["link"], 30)
    ada.stop()
    ada.run.process.wait(PATIENCE_S)
    options = ["--json", "--name", "ada", "--state-dir", str(call.folder / "laptop")]

    cut = subprocess.run([PROGRAM, "join", *pieces[:-1], *options], stdin=subprocess.DEVNULL,
                         capture_output=True, text=True, timeout=PATIENCE_S)
    assert "damaged" in cut.stderr and not any(piece in cut.stderr for piece in pieces[:-1])
    ada.launch([PROGRAM, "join", *pieces, *options, "--listen", f"{ada.machine.ip}:0"])
    ada.request("door", to="lobby").acked()
