"""Whatever interrupts a meeting, picture and sound come back with no reload."""

import contextlib
import itertools
import math
import os
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import Call, ImpairedNetwork, now, wait_until
from harness.meet import PATIENCE_S, Attendee, host_of, small_camera

pytestmark = pytest.mark.usefixtures("network")
FPS = 15
AUDIO_PACKETS_A_SECOND = 50
STEADY_FRAMES = 2 * FPS


def attend(call: Call, *names: str) -> list[Attendee]:
    camera = small_camera(call.folder, f"testsrc2=160x90:{FPS}")
    return [Attendee(call, name, camera) for name in names]


class Progress:
    """Totals of one view since now."""

    def __init__(self, viewer: Attendee, sender: Attendee) -> None:
        self._ends = viewer, sender
        self._last = self._read()
        self.sent = self.decoded = self.heard = 0

    def _read(self) -> tuple[int, int, int]:
        viewer, sender = self._ends
        audio = viewer.statistics("audio", sender.name)
        return (max(sender.statistics(size)["framesSent"] for size in ("small", "medium", "large")),
                viewer.statistics("camera", sender.name)["framesDecoded"],
                audio["totalSamplesReceived"] - audio["concealedSamples"])

    def __str__(self) -> str:
        viewer, sender = self._ends
        camera = viewer.statistics("camera", sender.name)
        return (f"{viewer.name} decoded {self.decoded} of {sender.name}'s {self.sent} frames; "
                f"{dict(camera)}; {viewer.browser.texts('#state')}")

    def update(self) -> "Progress":
        time.sleep(0.2)
        before, self._last = self._last, self._read()
        sent, decoded, heard = (max(new - old, 0) for old, new in zip(before, self._last))
        self.sent += sent
        self.decoded += decoded
        self.heard += heard
        return self


def assert_all_meet(attendees: list[Attendee], after: str, within_frames: float = math.inf) -> None:
    """Each view comes back in time, and then plays nine frames in ten, with sound."""
    views = {pair: Progress(*pair) for pair in itertools.permutations(attendees, 2)}
    stretch_began = {pair: (0, 0, 0) for pair in views}
    deadline = now() + PATIENCE_S
    while views:
        for pair, view in list(views.items()):
            assert now() < deadline, f"after {after}, {view}"
            sent, decoded, heard = stretch_began[pair]
            if view.update().sent - sent < STEADY_FRAMES:
                continue
            if view.decoded - decoded >= 0.9 * (view.sent - sent) and view.heard > heard:
                del views[pair]
            else:
                assert sent < within_frames, f"after {after}, {view}"
                stretch_began[pair] = view.sent, view.decoded, view.heard
    for viewer, sender in itertools.permutations(attendees, 2):
        viewer.wait_to_see(sender.name)
        viewer.wait_for("#state", "Connected")


def family(pid: int) -> list[int]:
    lists = Path(f"/proc/{pid}/task").glob("*/children")
    children = [int(child) for each in lists for child in each.read_text().split()]
    return [pid, *(member for child in children for member in family(child))]


@contextlib.contextmanager
def stopped(*pids: int) -> Iterator[None]:
    def tell(number: signal.Signals) -> None:
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    tell(signal.SIGSTOP)
    try:
        yield
    finally:
        tell(signal.SIGCONT)


def run(network: ImpairedNetwork, script: str) -> str:
    command = ["sh", "-ec", f"PATH=$PATH:/usr/sbin:/sbin; {script}"]
    process = network.spawn(command, stdout=subprocess.PIPE)
    output = process.communicate()[0].decode()
    assert process.returncode == 0
    return output


def test_cuts_of_3_to_40_s_heal(
    call: Call, network: ImpairedNetwork, within_frames: float = math.inf
) -> None:
    """One loses its network while another's program is stopped, so that they share the wait."""
    _, offline, asleep = everyone = attend(call, "ada", "bo", "cy")
    for name in "di", "ed":  # they keep a majority in the call
        call.add(name).wait_for("state", state="connected")
    assert_all_meet(everyone, "joining")
    for seconds in 3, 10, 40:
        cut = network.partition([offline])
        with stopped(asleep.process.pid):
            time.sleep(seconds)
        network.heal(cut)
        # Whoever has heard nobody for 30 s has its devices off, until it switches them on itself.
        for absent in (offline, asleep) if seconds > 30 else ():
            absent.wait_for("#state", "Connected")
            for switch, off in ("#microphone", "Mic off"), ("#camera", "Camera off"):
                absent.wait_for(switch, off)
                absent.browser.press(switch)
        assert_all_meet(everyone, f"{seconds} s", within_frames)


def test_the_page_finds_its_program_again(
    call: Call, network: ImpairedNetwork, within_frames: float = math.inf
) -> None:
    ada, bo = everyone = attend(call, "ada", "bo")
    assert_all_meet(everyone, "joining")

    def heard() -> int:
        return ada.statistics("audio", "bo")["packetsReceived"]

    # What the page said meanwhile would keep its listeners that far behind.
    with stopped(bo.process.pid):
        time.sleep(3)
        before, woke_at = heard(), now()
    assert_all_meet(everyone, "a stop", within_frames)
    assert heard() - before < (now() - woke_at + 1) * AUDIO_PACKETS_A_SECOND

    with stopped(bo.process.pid, *family(bo.browser.pid)):
        time.sleep(8)
    assert_all_meet(everyone, "a laptop's sleep", within_frames)

    # A browser may drop its connections, even on loopback, when a network comes or goes.
    run(network, "ip link add lan type veth peer name far; ip link set far up")
    run(network, "ip address add 192.0.2.2/24 dev lan; ip link set lan up")
    assert_all_meet(everyone, "a new address", within_frames)

    bo.break_socket()
    assert_all_meet(everyone, "a new socket", within_frames)


def test_no_line_is_lost_when_the_host_is_killed_during_typing(
    call: Call, network: ImpairedNetwork, within_frames: float = math.inf
) -> None:
    everyone = attend(call, "ada", "bo", "cy")
    assert_all_meet(everyone, "joining")
    network.impair(loss=0.05, delay_ms=40)
    host = host_of(everyone)
    others = [each for each in everyone if each is not host]
    lines = {each: [f"{each.name} {number}" for number in range(12)] for each in others}

    for number in range(12):
        for each in others:
            each.browser.press("#text", lines[each][number])
        if number == 4:
            host.signal(signal.SIGKILL)
        time.sleep(0.15)
    for each in others:
        each.browser.command("Input.insertText", text="half a thought")
    host_of(others)

    for reader, writer in itertools.permutations(others):
        reader.wait_for("#log .chat .text", lines[writer][-1])
        shown = reader.browser.texts("#log .chat .text")
        assert [line for line in shown if line.startswith(writer.name)] == lines[writer]
        assert writer.browser.evaluate("document.getElementById('text').value") == "half a thought"
    wait_until(lambda: len({tuple(each.browser.texts("#log .chat .text")) for each in others}) == 1,
               "one order of lines")
    assert_all_meet(others, "the host's death", within_frames)
