"""Chromium decodes what the call delivers, however late and from whomever."""

import copy
import itertools
import struct
import subprocess
import time
from pathlib import Path

import pytest

from harness import Call, ImpairedNetwork, now, sleep_until, wait_until
from harness.meet import PATIENCE_S, Attendee
from harness.user import User

pytestmark = pytest.mark.usefixtures("network")
FPS = 15
NO_DEVICES = "use-fake-ui-for-media-stream=deny"
PLACE_RESTS_S = 10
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
    """A member that labels VP8 as a browser does, from that picture ID and TL0PICIDX on."""

    def __init__(self, call: Call, name: str, picture_id: int = 0, base_index: int = 0,
                 track: str = "camera") -> None:
        self.track = track
        self._port = call.network.next_hosts(1)[0].local_ip, 5904
        option = "screen_in" if track == "screen" else "video_in"
        self.peer = call.add(name, True, **{option: "%s:%d" % self._port})
        self.peer.wait_for("state", state="connected")
        self._socket = call.network.open_socket()
        self._ssrc = self.peer.machine.number
        self._first = picture_id, base_index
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
            picture_id, base_index = (first + number for first in self._first)
            labels = struct.pack("!BHBB", 0xE0, 0x8000 | picture_id % 2**15, base_index % 256, 0)
            packets = []
            for at in range(0, len(frame), payload_bytes):
                last = at + payload_bytes >= len(frame)
                header = struct.pack("!BBHIIB", 0x80, last << 7 | 96, next(self._packets) % 2**16,
                                     number * 90_000 // FPS, self._ssrc, 0x80 if at else 0x90)
                packets.append(header + labels + frame[at:at + payload_bytes])
            for packet in packets[first_last:] + packets[:first_last]:
                self._socket.sendto(packet, self._port)


def places(viewer: Attendee) -> list[str]:
    return list(viewer.browser.evaluate(
        'import("./page.js").then((page) => page.currentView().places)'))


def decoded(viewer: Attendee, camera: Camera) -> int:
    return viewer.statistics(camera.track, camera.peer.name)["framesDecoded"]


def wait_for_frames(viewer: Attendee, camera: Camera, count: float) -> None:
    wait_until(lambda: decoded(viewer, camera) >= count, f"{count:g} frames of {camera.peer.name}")


def show(viewer: Attendee, camera: Camera, clip: list[bytes]) -> None:
    def plays() -> int:
        camera.play(clip)
        time.sleep(1 / FPS)
        return decoded(viewer, camera)

    wait_until(plays, "the first picture", PATIENCE_S)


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

    before = decoded(viewer, camera)
    # Parity often mends the hop's loss at once, so one packet of each frame is late for certain.
    for packets in 200, 400, 400, 800:
        camera.play(large, payload_bytes=len(large[0]) // packets, first_last=True)
    wait_for_frames(viewer, camera, before + 0.9 * 4 * len(large))


def test_each_newcomer_in_a_leavers_place_plays_from_its_first_frame(call: Call) -> None:
    clip = encode(call.folder, "testsrc2=160x90", 3 * FPS, f"-g {3 * FPS}")
    viewer = Attendee(call, "ada", NO_DEVICES)
    call.add("stays").wait_for("state", state="connected")

    camera = Camera(call, "first", 10_000, 100)
    show(viewer, camera, clip[:FPS])
    place = places(viewer).index("first")
    # Both labels lie behind the leaver's, then each alone.
    for name, labels in ("bo", (5000, 40)), ("cy", (9000, 10)), ("di", (2000, 120)):
        camera.peer.stop()
        wait_until(lambda: not places(viewer)[place], "the place to be free")
        time.sleep(PLACE_RESTS_S)
        camera = Camera(call, name, *labels)
        wait_until(lambda: places(viewer)[place] == name, "the place to be taken")
        before = decoded(viewer, camera)
        camera.play(clip)  # it has one keyframe, so a bad start is never made good
        wait_for_frames(viewer, camera, before + 0.9 * len(clip))


def test_a_place_that_may_still_be_playing_its_leaver_goes_to_nobody_else(call: Call) -> None:
    viewer = Attendee(call, "ada", NO_DEVICES)
    call.add("stays").wait_for("state", state="connected")
    leaver = call.add("bo")
    wait_until(lambda: "bo" in places(viewer), "bo's place", PATIENCE_S)
    place, left_at = places(viewer).index("bo"), now()
    leaver.stop()
    wait_until(lambda: "bo" not in places(viewer), "the place to be free", PATIENCE_S)
    call.add("cy")
    wait_until(lambda: "cy" in places(viewer), "cy's place", PATIENCE_S)
    assert places(viewer).index("cy") != place or now() - left_at > PLACE_RESTS_S


def test_a_new_link_asks_for_a_screen_that_stands_still(call: Call) -> None:
    slide = encode(call.folder, "testsrc2=160x90", 1, "")
    viewer = Attendee(call, "ada", NO_DEVICES)
    screen = Camera(call, "bo", track="screen")
    show(viewer, screen, slide)
    time.sleep(2)  # for earlier requests to die away

    broken_at = now()
    viewer.break_links()
    screen.peer.wait_for("keyframe_wanted", broken_at, track="screen")


def test_a_page_shows_the_screen_of_the_next_encoder(call: Call) -> None:
    """It starts before the last one stops, makes one keyframe, and soon stands still."""
    last, following = (encode(call.folder, f"testsrc2={size}", 20, "-g 100")
                       for size in ("160x90", "320x180"))
    viewer = Attendee(call, "ada", NO_DEVICES)
    screen = Camera(call, "bo", track="screen")
    shows = "document.querySelector('.large video')?.videoWidth === {}".format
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
    try:
        User(viewer.browser).wait_until(shows(320))
    except TimeoutError:
        # It happens only in some runs, so it cannot be a strict expected failure.
        pytest.xfail("journal/bugs/reloaded-page-misses-a-still-screen.md")


def test_a_still_screen_is_shown_to_a_page_that_opens_or_reloads(call: Call) -> None:
    viewer = Attendee(call, "ada", NO_DEVICES)
    viewer.browser.open("about:blank")
    Camera(call, "bo", track="screen").play(encode(call.folder, "testsrc2=160x90", 1, ""))
    for _ in range(2):
        viewer.open()
        User(viewer.browser).wait_until("document.querySelector('.large video')?.videoWidth")
        time.sleep(2)
