"""A shared screen that does not change, from an encoder that ignores requests."""

import struct
import time

import pytest

from harness import Call, wait_until

pytestmark = pytest.mark.usefixtures("network")

SCREEN_IN, SCREEN_OUT = 5020, 6020
VP8_KEYFRAME = bytes.fromhex("10" "5042009d012a8002e001")
VP8_DELTA = bytes.fromhex("10" "310200")


def frame(number: int, payload: bytes) -> bytes:
    return struct.pack("!BBHII", 0x80, 0x80 | 96, number, number * 9000, 77) + payload + bytes(600)


def test_a_newcomer_gets_it_and_nobody_gets_it_twice(call: Call) -> None:
    ip = call.rendezvous.machine.local_ip
    early, late, encoder = (call.network.open_socket() for _ in range(3))
    for offset, player in enumerate([early, late]):
        player.bind((ip, SCREEN_OUT + 2 * offset))
        player.settimeout(5)
    call.add("ada", screen_out="%s:%d" % early.getsockname())
    call.add("bo", screen_in=f"{ip}:{SCREEN_IN}")
    call.settle()
    slide = [frame(1, VP8_KEYFRAME), frame(2, VP8_DELTA)]
    for packet in slide:
        encoder.sendto(packet, (ip, SCREEN_IN))
    assert [early.recv(1500) for _ in slide] == slide
    time.sleep(6)  # until no relay holds it any more

    newcomer = call.add("cy", screen_out="%s:%d" % late.getsockname())
    assert [late.recv(1500) for _ in slide] == slide
    wait_until(lambda: newcomer.run.latest.get("showing", {}).get("tracks"), "the screen to show")
    for player in (early, late):
        player.settimeout(1)
        with pytest.raises(TimeoutError):
            player.recv(1500)
