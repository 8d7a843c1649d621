"""The encoders, `media speak RECORD SEED CAMERAS`, and the players, `media listen RECORD SIZE`.

`media speak_opus` sends only audio, which a page can decode. Each is a process of its own, which
runs until its stdin ends.
"""

import hashlib
import itertools
import random
import select
import socket
import struct
import sys
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from tests.outside import camera
from tests.outside.plan import SPEAKERS
from tests.outside.record import RecordWriter, now
from tests.outside.stalls import note_lateness

TRACKS = ("audio", "video")
FLUSH_S = 0.5
READ_EVERY_S = 0.05
SO_TIMESTAMPNS = 35
SO_RXQ_OVFL = 40
PLI, FIR = 1, 4
OPUS_HEADER = b"\xf8"  # One CELT frame of 20 ms, as which any bytes decode.


def port(seat: int, track: str, direction: str) -> int:
    return 20000 + 10 * seat + 4 * TRACKS.index(track) + 2 * (direction == "out")


class Encoder:
    """Opus-like audio at 32 kbit/s, or VP8-like video at 900 kbit/s with uneven frames."""

    def __init__(self, seat: int, track: str, seed: int, header: bytes = b"") -> None:
        self.seat = seat
        self.track = track
        self.due = now()
        self._draw = random.Random(f"{seed}/{seat}/{track}")
        self._sequence = 65536 - self._draw.randrange(2000)  # Wraps within the run.
        self._frame = 0
        self._header = header

    def next_frame(self) -> list[bytes]:
        self._frame += 1
        if self.track == "audio":
            self.due += 0.02
            return [self._packet(111, 960, self._header + self._draw.randbytes(80))]
        self.due += 1 / 30
        key = self._frame % 60 == 1
        count = 12 if key else self._draw.randint(2, 5)
        first = b"\x10\x10\x00\x00\x9d\x01\x2a" if key else b"\x10\x11"
        return [self._packet(96 | 0x80 * (part == count - 1), 3000,
                             (b"\x00" if part else first)
                             + self._draw.randbytes(self._draw.randint(950, 1080)))
                for part in range(count)]

    def _packet(self, marker_and_type: int, ticks: int, payload: bytes) -> bytes:
        self._sequence += 1
        return struct.pack("!BBHII", 0x80, marker_and_type, self._sequence % 65536,
                           self._frame * ticks, port(self.seat, self.track, "in")) + payload


class PacketNotes:
    """Writes from a thread, so that a slow disk holds up no packet."""

    def __init__(self, record: RecordWriter, type_: str) -> None:
        self._record = record
        self._type = type_
        self._pending: dict[tuple[int, str], list[tuple[object, ...]]] = defaultdict(list)
        self._flushed = now()
        self.writer = ThreadPoolExecutor(1)

    def add(self, seat: int, track: str, when: float, packet: bytes, *details: object) -> None:
        unchanging = packet[camera.HEADER_BYTES:] if track == "camera" else packet
        digest = hashlib.blake2b(unchanging, digest_size=8).hexdigest()
        self._pending[seat, track].append((when, digest, *details))
        if when > self._flushed + FLUSH_S:
            self.flush()

    def flush(self) -> None:
        for (seat, track), packets in self._pending.items():
            self.writer.submit(self._record.write, self._type, seat=seat, track=track,
                               packets=packets)
        self._pending.clear()
        self._flushed = now()


class Camera:
    """Sends each size from a socket of its own, and makes a keyframe when asked there."""

    def __init__(self, seat: int, seed: int) -> None:
        self.due = now()
        self._seat = seat
        self._sizes = [(camera.SizeEncoder(seat, size, seed), socket.socket(type=socket.SOCK_DGRAM))
                       for size in range(len(camera.SIZES_KBPS))]

    def send(self, notes: PacketNotes) -> None:
        self.due += 1 / camera.FRAMES_A_SECOND
        for encoder, sender in self._sizes:
            with suppress(BlockingIOError):
                while True:
                    asked = feedback(sender.recv(2048, socket.MSG_DONTWAIT))
                    encoder.keyframe_wanted |= PLI in asked
            for packet, piece in encoder.next_frame():
                notes.add(self._seat, "camera", now(), packet, len(packet), *piece)
                sender.sendto(packet, ("127.0.0.1", camera.port(self._seat, piece.size)))


class PlainSource(Encoder):
    def __init__(self, seat: int, track: str, seed: int, header: bytes = b"") -> None:
        super().__init__(seat, track, seed, header)
        self._sender = socket.socket(type=socket.SOCK_DGRAM)

    def send(self, notes: PacketNotes) -> None:
        for packet in self.next_frame():
            notes.add(self.seat, self.track, now(), packet, len(packet))
            self._sender.sendto(packet, ("127.0.0.1", port(self.seat, self.track, "in")))


def feedback(packet: bytes) -> set[int]:
    """The kinds of payload-specific feedback in a compound RTCP packet."""
    kinds = set()
    while packet:
        first, type_, words = struct.unpack("!BBH", packet[:4])
        if type_ == 206:
            kinds.add(first & 0x1F)
        packet = packet[4 * (words + 1):]
    return kinds


def speak(record: RecordWriter, seed: int, cameras: int) -> None:
    encoders: list[PlainSource | Camera] = [
        PlainSource(seat, "audio", seed) for seat in range(SPEAKERS)]
    encoders += [Camera(seat, seed) for seat in range(cameras)] or [PlainSource(0, "video", seed)]
    _send(record, encoders)


def speak_opus(record: RecordWriter, seed: int) -> None:
    _send(record, [PlainSource(seat, "audio", seed, OPUS_HEADER) for seat in range(SPEAKERS)])


def _send(record: RecordWriter, encoders: list[PlainSource | Camera]) -> None:
    notes = PacketNotes(record, "sent")
    while True:
        encoder = min(encoders, key=lambda each: each.due)
        if select.select([sys.stdin], [], [], max(encoder.due - now(), 0))[0]:
            return notes.flush()
        notes.writer.submit(note_lateness, record, encoder.due, now())
        encoder.due = max(encoder.due, now() - 0.1)  # A stalled camera drops frames.
        encoder.send(notes)


def listen(record: RecordWriter, size: int) -> None:
    notes = PacketNotes(record, "heard")
    players = {}
    for seat, track in itertools.product(range(size), TRACKS):
        player = socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        player.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        player.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        player.setsockopt(socket.SOL_SOCKET, SO_RXQ_OVFL, 1)
        player.bind(("127.0.0.1", port(seat, track, "out")))
        players[seat, track] = player
    ending = False
    while not ending:
        # The kernel's stamp makes arrival times independent of how soon they are read.
        ending = bool(select.select([sys.stdin], [], [], READ_EVERY_S)[0])
        offset = max(time.monotonic() - time.time() for _ in range(3))  # The least delayed.
        for (seat, track), player in players.items():
            with suppress(BlockingIOError):
                while True:
                    packet, (stamp, *dropped), _, _ = player.recvmsg(2048, 128)
                    seconds, nanoseconds = struct.unpack("ll", stamp[2])
                    when = round(seconds + nanoseconds / 1e9 + offset, 5)
                    if packet[1] & 0x7F == camera.PAYLOAD_TYPE and track == "video":
                        notes.add(seat, "camera", when, packet, *camera.Numbers.of(packet))
                    else:
                        notes.add(seat, track, when, packet)
                    if dropped:
                        record.write("overflow", seat=seat)
    notes.flush()


if __name__ == "__main__":
    jobs: dict[str, Callable[..., None]] = {
        "speak": speak, "speak_opus": speak_opus, "listen": listen}
    jobs[sys.argv[1]](RecordWriter(Path(sys.argv[2])), *map(int, sys.argv[3:]))
