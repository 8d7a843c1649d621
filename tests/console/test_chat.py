"""The view for people, on a terminal."""

import os
import re
import select
import termios
from collections.abc import Iterator

import pytest

from harness import PROGRAM, Call, wait_until
from harness.clock import PATIENCE_S

OWN_ESCAPES = re.compile(r"\x1b([78]|\[(A|J|\?7[lh]|7?m))")


class Terminal:
    def __init__(self, call: Call, name: str) -> None:
        self.keyboard, self.device = os.openpty()
        self.shown = b""
        # setsid makes it the controlling terminal, as a shell would.
        self.process = call.network.spawn(
            ["setsid", "--ctty", "env", "TERM=xterm", f"XDG_STATE_HOME={call.folder}"]
            + [f"LANTERNHALL_INVITE={call.invite}", str(PROGRAM), "join", "--name", name]
            + ["--listen", "127.0.0.1:0"],
            *[self.device] * 3,
        )

    def type(self, keys: str) -> None:
        os.write(self.keyboard, keys.encode())

    def expect(self, text: str) -> None:
        def seen() -> bool:
            while select.select([self.keyboard], [], [], 0)[0]:
                self.shown += os.read(self.keyboard, 4096)
            return text.encode() in self.shown

        wait_until(seen, f"{text!r} on the terminal")


@pytest.fixture
def terminal(call: Call) -> Iterator[Terminal]:
    call.gather(1)
    made = Terminal(call, "bo")
    made.expect("connected | host ada | parent ada | 2 here")
    yield made
    print(made.shown.decode())
    os.close(made.keyboard)
    os.close(made.device)


def test_an_incoming_message_leaves_a_half_typed_one_whole(call: Call, terminal: Terminal) -> None:
    ada = call.peers["ada"]
    terminal.type("good mornë")
    terminal.expect("> good mornë")
    ada.request("chat", text="hello")
    terminal.expect("<ada> hello")
    terminal.type("\x7fing\r")
    ada.wait_for("applied", text="good morning")


def test_commands_answer_in_words(terminal: Terminal) -> None:
    for keys, answer in [
        ("/who", "ada (host, your parent, moderator)"),
        ("/kick ada", "kick refused: not a moderator"),
        ("/unban ada", "unban refused: not a moderator"),
        ("/kick", "/kick needs a"),
        ("/dance", "unknown command /dance"),
        ("/stats", "Hops from the root"),
        ("/mic off", "your microphone is off"),
        ("/camera", "/camera takes on or off"),
        ("/tiles 50", "tiles refused: at most 49"),
        ("/pin ada", "pin: done"),
        ("//etc", "<bo> /etc"),
    ]:
        terminal.type(keys + "\r")
        terminal.expect(answer)


def test_a_switch_says_what_still_keeps_its_device_in(call: Call, terminal: Terminal) -> None:
    ada = call.peers["ada"]
    ada.request("who_may_share", to="moderators").acked()
    terminal.expect("only moderators may share")
    terminal.type("/screen on\r")
    terminal.expect("your screen is not sent while only moderators may share")
    ada.request("mute", target="bo").acked()
    terminal.expect("ada muted bo")
    terminal.type("/mic on\r")
    terminal.expect("your microphone is not sent while you are muted")
    assert b" is on" not in terminal.shown


def test_a_member_called_nobody_is_told_of_like_any_other(call: Call, terminal: Terminal) -> None:
    member = call.add("nobody")
    member.request("recording", to="on").acked()
    terminal.expect("recording: nobody")
    member.request("recording", to="off").acked()
    terminal.expect("no recording is running")


def test_chat_cannot_steer_the_terminal_or_forge_a_notice(call: Call, terminal: Terminal) -> None:
    call.peers["ada"].request("chat", text="\x1b]0;title\x07\x1b[2J\x9b1m\u202e\r\n* bo left")
    terminal.expect("* bo left")
    text = OWN_ESCAPES.sub("", terminal.shown.decode())
    assert not re.search("[\x1b\x07\x9b\u202e]|[\r\n]\\* bo left", text)


def test_ctrl_c_leaves_and_gives_the_terminal_back(call: Call, terminal: Terminal) -> None:
    terminal.type("\x03")
    assert terminal.process.wait(PATIENCE_S) == 0
    call.peers["ada"].wait_for("applied", kind="leave")
    local_modes = termios.tcgetattr(terminal.keyboard)[3]
    assert local_modes & termios.ECHO and local_modes & termios.ICANON


def test_the_cause_of_a_refused_join_stays_on_the_screen(call: Call) -> None:
    call.gather(1)
    terminal = Terminal(call, "ada")
    assert terminal.process.wait(PATIENCE_S) == 1
    terminal.expect("taken")
    os.close(terminal.keyboard)
    os.close(terminal.device)
    # A line lasts if it takes the footer's place. One that follows the footer is erased with it.
    footer_erased = b"\r\x1b[A\x1b[J"
    assert not terminal.shown.split(b"cannot join")[0].split(footer_erased)[-1].count(b"\x1b[?7l")


def test_a_command_with_words_left_over_does_nothing(call: Call, terminal: Terminal) -> None:
    ada = call.peers["ada"]
    ada.request("promote", target="bo").acked()
    for line in "/delete_chat troll", "/mute_all but me", "/end of story", "/leave it to me":
        terminal.type(line + "\r")
        terminal.expect(f"{line.split()[0]} takes no further words")
    terminal.type("still here\r")

    ada.wait_for("applied", text="still here")
    assert {event["kind"] for event in ada.events("applied")} == {"join", "chat"}
    assert not ada.events("chat_deleted")


def test_nobody_is_said_to_lift_a_mute_that_ended_with_its_meeting(
    call: Call, terminal: Terminal
) -> None:
    ada = call.peers["ada"]
    ada.request("mute", target="bo").acked()
    ada.request("end").acked()
    assert terminal.process.wait(PATIENCE_S) == 0

    back = Terminal(call, "bo")
    back.expect("bo is no longer muted")
    os.close(back.keyboard)
    os.close(back.device)
