"""A peer that is told to leave ends within 3 s, whatever it is waiting for."""

import os
import select
import threading
import time

import pytest

from harness import Call, Peer, now
from harness.preload import HANGING_SYNC, preload


def assert_ends_in_time(peer: Peer, by_signal: bool) -> None:
    process = os.pidfd_open(peer.run.process.pid)  # Popen's own wait looks only every 50 ms.
    asked = now()
    if not by_signal:
        peer.run.stopped_at = asked
        peer.write(b'{"do":"leave"}\n')
    peer.stop()
    select.select([process], [], [], 20)
    assert now() - asked < 3
    os.close(process)
    assert peer.run.process.wait(20) == 0


@pytest.mark.parametrize("by_signal", [True, False])
def test_a_hung_disk(call: Call, monkeypatch: pytest.MonkeyPatch, by_signal: bool) -> None:
    ada, *_ = call.gather(3)
    hang = call.folder / "hang"
    preload(monkeypatch, call.folder, HANGING_SYNC, HANG_WHILE=hang)
    slow = call.add("slow")
    slow.wait_for("state", state="connected")
    hang.touch()
    ada.chat().acked()

    assert_ends_in_time(slow, by_signal)
    assert slow.state == "left"
    assert "slow disk" in slow.log.read_text()
    ada.wait_for_member("leave", slow)


@pytest.mark.parametrize("by_signal", [True, False])
def test_a_reader_that_is_far_behind(call: Call, by_signal: bool) -> None:
    (ada,) = call.gather(1)
    slow = call.add("slow", read_output=False)
    ada.wait_for_member("join", slow)
    assert slow.run.process.stdout
    output = os.dup(slow.run.process.stdout.fileno())

    def trickle() -> None:
        while os.read(output, 4096):
            time.sleep(0.1)
        os.close(output)

    reader = threading.Thread(target=trickle)
    reader.start()
    slow.write(b'{"do":"stats"}\n' * 1000)
    slow.chat()
    ada.wait_for("applied", kind="chat")

    assert_ends_in_time(slow, by_signal)
    assert "or reader" in slow.log.read_text()
    ada.wait_for_member("leave", slow)
    reader.join()
