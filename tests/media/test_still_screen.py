"""A shared screen that does not change, from an encoder that ignores requests."""

import itertools
import re
import resource
import socket
import struct
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from harness import Call, ImpairedNetwork, Peer, wait_until
from harness.clock import PATIENCE_S
from harness.preload import NO_PROC, PIPES_BEYOND_THE_LIMIT, STOCK_RMEM_MAX, preload

pytestmark = pytest.mark.usefixtures("network")

SCREEN_IN, SCREEN_OUT = 5020, 6020
VP8_KEYFRAME = bytes.fromhex("10" "5042009d012a8002e001")
VP8_DELTA = bytes.fromhex("10" "310200")
H264_PARAMETERS = bytes.fromhex("6742c01eda0280bfe5c044000003000400000300f03c58ba80")
SO_TIMESTAMP = 29
BYE = struct.pack("!BBHIBBHI", 0x80, 201, 1, 77, 0x81, 203, 1, 77)


def frame(number: int, payload: bytes, ssrc: int = 77) -> bytes:
    header = struct.pack("!BBHII", 0x80, 0x80 | 96, number, number * 9000, ssrc)
    return header + payload + bytes(600)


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


def shows_screen(viewer: Peer) -> bool:
    return bool(viewer.run.latest.get("showing", {}).get("tracks"))


class Lecture:
    """Bo presents, and Ada watches by an SDP file and on one port."""

    def __init__(self, call: Call) -> None:
        self._call = call
        self._ip = call.rendezvous.machine.local_ip
        self._encoder = call.network.open_socket()
        self.port = self.listen(self._ip, SCREEN_OUT)
        self.ada = call.add("ada", sdp_dir=call.folder / "sdp",
                            screen_out=f"{self._ip}:{SCREEN_OUT}")
        self.bo = call.add("bo", screen_in=f"{self._ip}:{SCREEN_IN}")
        call.settle()

    def listen(self, ip: str, port: int) -> socket.socket:
        player = self._call.network.open_socket()
        player.bind((ip, port))
        player.settimeout(PATIENCE_S)
        player.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
        return player

    def send(self, packet: bytes, port: int = SCREEN_IN) -> None:
        self._encoder.sendto(packet, (self._ip, port))

    def present(self, frames: int) -> list[bytes]:
        slide = [frame(n, VP8_DELTA if n else VP8_KEYFRAME) for n in range(frames)]
        for packet in slide:
            self.send(packet)
            assert self.port.recv(1500) == packet
        wait_until(lambda: shows_screen(self.ada), "the screen to show")
        return slide

    @contextmanager
    def open_player(self, viewer: Peer | None = None) -> Iterator[socket.socket]:
        text = Path((viewer or self.ada).wait_for("screen_sdp")["path"]).read_text()
        port = int(re.findall(r"m=video (\d+)", text)[0])
        with self.listen("127.0.0.1", port) as rtp, self.listen("127.0.0.1", port + 1):
            yield rtp


def assert_silent(player: socket.socket, seconds: float) -> None:
    player.settimeout(seconds)
    with pytest.raises(TimeoutError):
        player.recv(1500)


def test_each_player_that_opens_gets_it_once_however_soon_after_the_last(call: Call) -> None:
    lecture = Lecture(call)
    slide = lecture.present(300)
    for _ in range(2):
        with lecture.open_player() as player:
            assert [player.recv(1500)[12:] for _ in slide] == [packet[12:] for packet in slide]
            assert_silent(player, 1.5)
    assert_silent(lecture.port, 0.1)


def test_a_late_player_gets_it_once_on_a_machine_with_no_proc(
        call: Call, monkeypatch: pytest.MonkeyPatch, tmp_path: Path) -> None:
    preload(monkeypatch, tmp_path, NO_PROC)
    lecture = Lecture(call)
    slide = lecture.present(3)
    for _ in range(2):
        time.sleep(4)  # until a report has found the port closed
        with lecture.open_player() as player:
            assert [player.recv(1500)[12:] for _ in slide] == [packet[12:] for packet in slide]
            assert_silent(player, 1.5)


def test_the_largest_keyframe_waits_whole_in_a_stock_kernels_buffers(
        call: Call, monkeypatch: pytest.MonkeyPatch, tmp_path: Path) -> None:
    preload(monkeypatch, tmp_path, STOCK_RMEM_MAX)
    lecture = Lecture(call)
    lecture.present(1)
    parts = 450
    slide = [struct.pack("!BBHII", 0x80, 96 | 0x80 * (n == parts), n, 9000, 77)
             + (b"\0" if n > 1 else VP8_KEYFRAME) + n.to_bytes(1100) for n in range(1, parts + 1)]
    lecture.bo.pause()
    for packet in slide:
        lecture.send(packet)
    lecture.bo.resume()
    wait_until(lambda: int(lecture.ada.stats()["packetsDelivered"]) == 1 + parts,
               "the whole keyframe")


def test_a_long_h264_unit_reaches_a_player_whole_and_in_no_single_burst(call: Call) -> None:
    lecture = Lecture(call)
    parts = 400
    payloads = [H264_PARAMETERS, b"\x68\xce\x3c\x80"] + [
        bytes([0x7c, 0x05 | 0x80 * (n == 0) | 0x40 * (n == parts - 1)]) + b"\x88" + bytes(1000)
        for n in range(parts)]
    for number, payload in enumerate(payloads):
        marker = 0x80 * (number == len(payloads) - 1)
        lecture.send(struct.pack("!BBHII", 0x80, 96 | marker, number, 9000, 77) + payload)
        lecture.port.recv(1500)
    time.sleep(3)  # so that the player gets the replay, and no rest of the first showing
    with lecture.open_player() as player:
        player.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMP, 1)
        arrivals = [player.recvmsg(1500, 64)[:2] for _ in payloads]
    assert [packet[12:] for packet, _ in arrivals] == payloads
    times = [struct.unpack("qq", notes[0][2]) for _, notes in (arrivals[2], arrivals[-1])]
    first, last = (seconds + micros / 1e6 for seconds, micros in times)
    assert last - first > 0.1


def test_a_player_gets_it_after_a_glance_away_just_after_a_slide(call: Call) -> None:
    lecture = Lecture(call)
    viewer = call.add("cy", sdp_dir=call.folder / "glancing")
    call.settle()
    lecture.present(1)
    time.sleep(3)
    slide = frame(1, VP8_KEYFRAME + b"next")
    lecture.send(slide)
    time.sleep(0.3)
    viewer.request("watch", tiles=0).acked()
    time.sleep(0.5)
    viewer.request("watch", tiles=9).acked()
    time.sleep(4)  # until the repeat has passed
    with lecture.open_player(viewer) as player:
        assert player.recv(1500)[12:] == slide[12:]


def test_whoever_joins_while_it_moves_ends_on_its_last_frame(call: Call) -> None:
    lecture = Lecture(call)
    slide = [frame(n, (VP8_DELTA if n else VP8_KEYFRAME) + bytes([n])) for n in range(100)]
    for n, packet in enumerate(slide):
        if n == 60:  # no relay holds the keyframe any more
            newcomer = call.add("cy", sdp_dir=call.folder / "late")
        lecture.send(packet)
        time.sleep(0.1)
    newcomer.wait_for("screen_sdp")
    time.sleep(4)  # until the repeat has passed
    with lecture.open_player(newcomer) as player:
        assert [player.recv(1500)[12:] for _ in slide] == [packet[12:] for packet in slide]


@pytest.mark.parametrize("ended, other, rest_s", [(77, 78, 0), (78, 77, 0), (78, 77, 2)],
                         ids=["first", "second", "second_after_a_rest"])
def test_a_newcomer_gets_nothing_of_an_encoder_that_said_bye_beside_another(
        call: Call, ended: int, other: int, rest_s: int) -> None:
    lecture = Lecture(call)
    slides = {ssrc: [frame(n, VP8_DELTA if n else VP8_KEYFRAME, ssrc) for n in range(5)]
              for ssrc in (77, 78)}
    for pair in zip(*slides.values()):
        for packet in pair:
            lecture.send(packet)
    for _ in range(10 * rest_s):
        time.sleep(0.1)
        slides[other].append(frame(len(slides[other]), VP8_DELTA, other))
        lecture.send(slides[other][-1])
    lecture.send(struct.pack("!BBHIBBHI", 0x80, 201, 1, ended, 0x81, 203, 1, ended))
    time.sleep(6)  # until no relay holds them any more
    port = lecture.listen(call.rendezvous.machine.local_ip, SCREEN_OUT + 2)
    newcomer = call.add("cy", screen_out="%s:%d" % port.getsockname())
    assert [port.recv(1500) for _ in slides[other]] == slides[other]
    wait_until(lambda: shows_screen(newcomer), "the screen to show")
    assert_silent(port, 1)


@pytest.mark.parametrize("overlap, rest_s", [(0, 1), (5, 1), (22, 4)],
                         ids=["after", "beside", "nearly_to_the_end"])
def test_a_player_gets_the_screen_of_the_next_encoder(
        call: Call, overlap: int, rest_s: int) -> None:
    """The last encoder sends `overlap` more frames once the next has begun."""
    lecture = Lecture(call)
    last_ssrc, sent = 77, len(lecture.present(2))
    for ssrc in 78, 79:  # twice, since a stall just before the keyframe hides the overlap
        slide = [frame(n, (VP8_DELTA if n else VP8_KEYFRAME) + bytes([ssrc]), ssrc)
                 for n in range(25)]
        time.sleep(1)
        for n, packet in enumerate(slide):
            if n < overlap:
                lecture.send(frame(sent + n, VP8_DELTA, last_ssrc))
            lecture.send(packet)
            time.sleep(0.1)
        last_ssrc, sent = ssrc, len(slide)
        time.sleep(rest_s)
        assert shows_screen(lecture.ada)

        came: list[bytes] = []
        with lecture.open_player() as player, suppress(TimeoutError):
            player.settimeout(8)
            while len(came) < len(slide):
                came.append(player.recv(1500)[12:])
        if came != [packet[12:] for packet in slide]:
            pytest.fail(f"the player got {len(came)} packets, and not the present screen")


@pytest.mark.parametrize("by", ["devices", "mute", "bye"])
def test_no_player_gets_it_after_it_was_withdrawn(call: Call, by: str) -> None:
    lecture = Lecture(call)
    lecture.present(2)
    if by == "devices":
        lecture.bo.request("devices", screen=False).acked()
    elif by == "mute":
        lecture.ada.request("mute", target="bo").acked()
    else:
        lecture.send(BYE, SCREEN_IN + 1)
    wait_until(lambda: not shows_screen(lecture.ada), "the screen to go")
    with lecture.open_player() as player:
        assert_silent(player, 3)


def test_a_player_that_has_had_only_the_picture_is_kept_waiting(call: Call) -> None:
    lecture = Lecture(call)
    slide = lecture.present(2)
    with lecture.open_player() as player:
        assert [player.recv(1500)[12:] for _ in slide] == [packet[12:] for packet in slide]
        assert player.recv(1500) == bytes(12), "ffmpeg blocks after an empty datagram"


@contextmanager
def directory_as_lock(path: Path) -> Iterator[None]:
    def taken() -> bool:
        with suppress(FileExistsError):
            path.mkdir()
            return True
        return False

    wait_until(taken, "the lock")
    yield
    path.rmdir()


def test_ports_that_could_not_be_opened_are_tried_again(
        call: Call, monkeypatch: pytest.MonkeyPatch, tmp_path: Path) -> None:
    preload(monkeypatch, tmp_path, PIPES_BEYOND_THE_LIMIT, LIMIT_LOCK=tmp_path / "lock")
    lecture = Lecture(call)
    pid = lecture.ada.run.process.pid
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    with directory_as_lock(tmp_path / "lock"):
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, limits[1]))
    slide = lecture.present(2)
    time.sleep(1)
    assert not lecture.ada.events("screen_sdp")
    with directory_as_lock(tmp_path / "lock"):
        resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
    with lecture.open_player() as player:
        assert [player.recv(1500)[12:] for _ in slide] == [packet[12:] for packet in slide]


def test_packets_that_are_read_after_their_bye_begin_no_new_share(call: Call) -> None:
    lecture = Lecture(call)
    lecture.present(2)
    lecture.bo.pause()
    lecture.send(BYE, SCREEN_IN + 1)
    lecture.send(frame(2, VP8_KEYFRAME))
    lecture.bo.resume()
    wait_until(lambda: not shows_screen(lecture.ada), "the screen to go")


def expect_a_slide_from_a_stall(lecture: Lecture) -> None:
    lecture.bo.pause()
    slide = [frame(2, VP8_KEYFRAME), frame(3, VP8_DELTA), frame(4, VP8_DELTA)]
    for packet in slide:
        lecture.send(packet)
    time.sleep(1)
    lecture.bo.resume()
    assert [lecture.port.recv(1500) for _ in slide] == slide


def test_a_second_share_that_begins_during_a_stall_is_seen(call: Call) -> None:
    lecture = Lecture(call)
    lecture.present(2)
    lecture.send(BYE, SCREEN_IN + 1)
    wait_until(lambda: not shows_screen(lecture.ada), "the screen to go")
    expect_a_slide_from_a_stall(lecture)


def test_a_share_that_follows_a_bye_and_a_switch_off_and_on_is_seen(call: Call) -> None:
    lecture = Lecture(call)
    lecture.present(2)
    lecture.send(BYE, SCREEN_IN + 1)
    wait_until(lambda: not shows_screen(lecture.ada), "the screen to go")
    for on in False, True:
        lecture.bo.request("devices", screen=on).acked()
    time.sleep(1)
    expect_a_slide_from_a_stall(lecture)


@pytest.mark.parametrize("lines_while_away", [0, 550])
def test_it_has_its_file_though_it_overtook_its_presenters_earlier_leave(
        call: Call, network: ImpairedNetwork, lines_while_away: int) -> None:
    lecture = Lecture(call)
    camera = call.add("cy", video_in=f"{call.rendezvous.machine.local_ip}:{SCREEN_IN + 2}")
    others = [lecture.ada, camera, *call.gather(3)]
    viewers = [call.add(name, sdp_dir=call.folder / f"{name}-sdp") for name in ("x", "y", "z")]
    call.settle()

    def chat(lines: int) -> None:
        for line in [others[n % 5].request("chat", text="x" * 800) for n in range(lines)]:
            line.acked()

    for viewer in viewers:
        viewer.pause()
    chat(550)
    lecture.bo.stop()
    lecture.bo.run.process.wait()
    chat(lines_while_away)
    call.restart(lecture.bo)
    call.settle([*others, lecture.bo])
    slide = lecture.present(1)
    network.impair(delay_ms=80)
    for viewer in viewers:
        viewer.resume()

    def applied(viewer: Peer, kind: str) -> int:
        return sum(one["from"] == "bo" for one in viewer.events("applied", kind=kind))

    if lines_while_away:  # a camera's start has `showing` announced while Bo has no name
        wait_until(lambda: any(applied(viewer, "leave") for viewer in viewers), "the leave")
        lecture.send(frame(0, VP8_KEYFRAME, 90), SCREEN_IN + 2)
    for viewer in viewers:
        wait_until(lambda: applied(viewer, "join") == 2, "the presenter's return")
    for viewer in viewers:
        wait_until((call.folder / f"{viewer.name}-sdp/bo.screen.sdp").exists, "the screen's file")
        with lecture.open_player(viewer) as player:
            assert player.recv(1500)[12:] == slide[0][12:]


def test_so_has_one_that_was_still_moving_at_that_leave(
        call: Call, network: ImpairedNetwork) -> None:
    lecture = Lecture(call)
    others = [lecture.ada, *call.gather(4)]
    viewers = [call.add(name, sdp_dir=call.folder / f"{name}-sdp") for name in ("x", "y", "z")]
    call.settle()
    for viewer in viewers:
        viewer.pause()
    for line in [others[n % 5].request("chat", text="x" * 800) for n in range(550)]:
        line.acked()
    lecture.bo.stop()
    lecture.bo.run.process.wait()
    call.restart(lecture.bo)
    call.settle([*others, lecture.bo])
    network.impair(delay_ms=80)
    for viewer in viewers:
        viewer.resume()
    numbers = itertools.count()

    def move_until_the_return() -> bool:
        back = all(sum(join["from"] == "bo" for join in one.events("applied", kind="join")) == 2
                   for one in viewers)
        number = next(numbers)
        lecture.send(frame(number, VP8_DELTA if number else VP8_KEYFRAME))
        time.sleep(0.1)
        return back

    wait_until(move_until_the_return, "the presenter's return")
    for viewer in viewers:
        wait_until((call.folder / f"{viewer.name}-sdp/bo.screen.sdp").exists, "the screen's file")


@pytest.mark.parametrize("stall_s", [0.1, 1])
def test_what_waits_in_the_socket_stays_behind_the_switch(call: Call, stall_s: float) -> None:
    lecture = Lecture(call)
    lecture.present(2)
    lecture.bo.request("devices", screen=False).acked()
    lecture.bo.pause()
    time.sleep(stall_s / 2)
    for number in range(2, 100):  # more than is read in one turn
        lecture.send(frame(number, VP8_DELTA if number > 2 else VP8_KEYFRAME))
    switch = lecture.bo.request("devices", screen=True)
    time.sleep(stall_s / 2)
    lecture.bo.resume()
    switch.acked()
    assert_silent(lecture.port, 3)
    present = frame(100, VP8_KEYFRAME)
    lecture.send(present)
    lecture.port.settimeout(PATIENCE_S)
    assert lecture.port.recv(1500) == present


def test_after_an_outage_only_what_was_missed_comes(call: Call, network: ImpairedNetwork) -> None:
    lecture = Lecture(call)
    lecture.present(2)
    cut = network.partition([lecture.bo])
    missed = frame(2, VP8_DELTA)
    lecture.send(missed)
    time.sleep(2)
    network.heal(cut)
    assert lecture.port.recv(1500) == missed
    assert_silent(lecture.port, 1)


@pytest.mark.parametrize("by", ["partition", "mute"])
def test_one_that_returns_goes_only_to_a_player_that_opened_meanwhile(
    call: Call, network: ImpairedNetwork, by: str,
) -> None:
    lecture = Lecture(call)
    slide = [packet[12:] for packet in lecture.present(3 if by == "partition" else 1)]
    if by == "partition":
        cut = network.partition([lecture.bo])
    else:  # which withdraws the slide, so the presenter shares it again
        lecture.ada.request("mute", target="bo").acked()
        lecture.bo.wait_for("microphone_off")
        lecture.bo.switch_on()
        lecture.send(frame(1, VP8_KEYFRAME))
    wait_until(lambda: not shows_screen(lecture.ada), "the screen to go")
    with lecture.open_player() as player:
        assert_silent(player, 1)
        player.settimeout(PATIENCE_S)
        if by == "partition":
            network.heal(cut)
        else:
            lecture.ada.request("unmute", target="bo").acked()
            assert lecture.port.recv(1500)[12:] == slide[0]  # once, as it was shared anew
        assert [player.recv(1500)[12:] for _ in slide] == slide
    wait_until(lambda: shows_screen(lecture.ada), "the screen to return")
    with lecture.open_player() as player:
        assert [player.recv(1500)[12:] for _ in slide] == slide
    assert_silent(lecture.port, 0.1)
