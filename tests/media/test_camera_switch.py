"""What a camera films while it is switched off."""

import itertools
import struct
import time
from contextlib import suppress

import pytest

from harness import Call, wait_until

pytestmark = pytest.mark.usefixtures("network")

VP8_KEYFRAME = bytes.fromhex("10" "5042009d012a8002e001")
VP8_DELTA = bytes.fromhex("10" "310200")


def test_a_frame_that_waits_behind_a_gap_stays_behind_the_switch(call: Call) -> None:
    """Of a camera in two sizes, whose packets are put in order before they are sent."""
    ip = call.rendezvous.machine.local_ip
    encoder, player = call.network.open_socket(), call.network.open_socket()
    player.bind((ip, 6004))
    player.setblocking(False)
    call.add("ada", video_out=f"{ip}:6004")
    bo = call.add("bo", video_in=[f"{ip}:5004", f"{ip}:5006"])
    call.settle()
    numbers = itertools.count(1)
    came: set[bytes] = set()

    def film(frames: int, scene: bytes) -> None:
        for n in range(frames):
            number = next(numbers)
            for port in 5004, 5006:
                header = struct.pack("!BBHII", 0x80, 0x80 | 96, number, number * 3000, port)
                picture = (VP8_DELTA if n % 15 else VP8_KEYFRAME) + bytes(500) + scene
                encoder.sendto(header + picture, (ip, port))
            time.sleep(0.033)
            with suppress(BlockingIOError):
                while True:
                    came.add(player.recv(1500)[-6:])

    def film_until_seen(scene: bytes) -> None:
        def seen() -> bool:
            film(15, scene)
            return scene in came
        wait_until(seen, "the picture")

    film(90, b"before")
    film_until_seen(b"before")
    bo.request("devices", camera=False).acked()
    film(30, b"hidden")
    next(numbers)
    film(2, b"hidden")
    bo.request("devices", camera=True).acked()
    film_until_seen(b"public")
    assert b"hidden" not in came
