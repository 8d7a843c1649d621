"""Chromium decodes what the call delivers, however late and from whomever."""

import copy
import itertools
import struct
import subprocess
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

import pytest

from harness import Call, ImpairedNetwork, now, sleep_until, wait_until
from harness.meet import PATIENCE_S, Attendee
from harness.user import User

pytestmark = pytest.mark.usefixtures("network")
FPS = 15
NO_DEVICES = "use-fake-ui-for-media-stream=deny"
_IVF_HEADER_BYTES = 32


def encode(folder: Path, picture: str, frames: int, options: str) -> list[bytes]:
    """VP8 frames, made beforehand so that sending them costs a busy machine nothing."""
    path = folder / "clip.ivf"
    subprocess.run([*f"""ffmpeg -v error -y -f lavfi -i {picture} -frames:v {frames} -c:v libvpx
        -deadline realtime -cpu-used 8 -auto-alt-ref 0 {options}""".split(), path], check=True)
    clip, rest = [], path.read_bytes()[_IVF_HEADER_BYTES:]
    while rest:
        end = 12 + int.from_bytes(rest[:4], "little")
        clip.append(rest[12:end])
        rest = rest[end:]
    return clip


class Camera:
    """A member that labels VP8 as a browser does."""

    def __init__(self, call: Call, name: str, track: str = "camera") -> None:
        self.track = track
        self._port = call.network.next_hosts(1)[0].local_ip, 5904
        option = "screen_in" if track == "screen" else "video_in"
        self.peer = call.add(name, True, **{option: "%s:%d" % self._port})
        self.peer.wait_for("state", state="connected")
        self._socket = call.network.open_socket()
        self._ssrc = self.peer.machine.number
        self._frames, self._packets = itertools.count(), itertools.count()

    def another_encoder(self) -> "Camera":
        other = copy.copy(self)
        other._ssrc += 1000
        other._frames, other._packets = itertools.count(), itertools.count()
        return other

    def play(self, clip: list[bytes], payload_bytes: int = 1000, first_last: bool = False) -> None:
        began = now()
        for index, frame in enumerate(clip):
            sleep_until(began + index / FPS)
            number = next(self._frames)
            labels = struct.pack("!BHBB", 0xE0, 0x8000 | number % 2**15, number % 256, 0)
            packets = []
            for at in range(0, len(frame), payload_bytes):
                last = at + payload_bytes >= len(frame)
                header = struct.pack("!BBHIIB", 0x80, last << 7 | 96, next(self._packets) % 2**16,
                                     number * 90_000 // FPS, self._ssrc, 0x80 if at else 0x90)
                packets.append(header + labels + frame[at:at + payload_bytes])
            for packet in packets[first_last:] + packets[:first_last]:
                self._socket.sendto(packet, self._port)


def decoded(viewer: Attendee, camera: Camera) -> int:
    return viewer.statistics(camera.track, camera.peer.name)["framesDecoded"]


def show(viewer: Attendee, camera: Camera, clip: list[bytes], **how: Any) -> None:
    """Plays it until one playing is decoded whole. The call drops what a stall makes late."""

    def plays() -> bool:
        before = decoded(viewer, camera)
        camera.play(clip, **how)
        with suppress(TimeoutError):
            return wait_until(lambda: decoded(viewer, camera) >= before + len(clip), "the clip", 3)
        return False

    wait_until(plays, "the whole clip", PATIENCE_S)


def test_keyframes_decode_though_their_repairs_come_hundreds_of_packets_late(
    call: Call, network: ImpairedNetwork
) -> None:
    small = encode(call.folder, "testsrc2=160x90", FPS, f"-g {FPS}")
    still = "-vf trim=end_frame=1,noise=alls=20,loop=-1:1,setpts=N/25/TB -qmin 10 -qmax 10 -crf 10"
    large = encode(call.folder, "testsrc2=640x360", 2 * FPS, f"-g {2 * FPS} {still}")
    viewer = Attendee(call, "ada", NO_DEVICES)
    camera = Camera(call, "bo")
    show(viewer, camera, small)
    network.impair(loss=0.05, delay_ms=20)

    # Parity often mends the hop's loss at once, so one packet of each frame is late for certain.
    for packets in 200, 400, 400, 800:
        show(viewer, camera, large, payload_bytes=len(large[0]) // packets, first_last=True)


def test_a_new_socket_gets_a_screen_that_stands_still(call: Call) -> None:
    slide = encode(call.folder, "testsrc2=160x90", 1, "")
    viewer = Attendee(call, "ada", NO_DEVICES)
    screen = Camera(call, "bo", track="screen")
    show(viewer, screen, slide)
    before = decoded(viewer, screen)
    viewer.break_socket()
    wait_until(lambda: decoded(viewer, screen) > before, "the screen again", PATIENCE_S)


def test_a_page_shows_the_screen_of_the_next_encoder(call: Call) -> None:
    """It starts before the last one stops, makes one keyframe, and soon stands still."""
    last, following = (encode(call.folder, f"testsrc2={size}", 20, "-g 100")
                       for size in ("160x90", "320x180"))
    viewer = Attendee(call, "ada", NO_DEVICES)
    screen = Camera(call, "bo", track="screen")
    shows = "document.querySelector('.large canvas')?.width === {}".format
    screen.play(last[:10])
    User(viewer.browser).wait_until(shows(160))
    second = screen.another_encoder()
    for old, new in zip(last[10:], following):
        screen.play([old])
        second.play([new])
        time.sleep(1 / FPS)
    second.play(following[10:])
    User(viewer.browser).wait_until(shows(320))
    viewer.open()
    User(viewer.browser).wait_until(shows(320))


def test_a_still_screen_is_shown_to_a_page_that_opens_or_reloads(call: Call) -> None:
    viewer = Attendee(call, "ada", NO_DEVICES)
    viewer.browser.open("about:blank")
    Camera(call, "bo", track="screen").play(encode(call.folder, "testsrc2=160x90", 1, ""))
    for _ in range(2):
        viewer.open()
        User(viewer.browser).wait_until("document.querySelector('.large canvas')?.width")
        time.sleep(2)
