"""The encoders, `media speak RECORD SEED`, and the players, `media listen RECORD SIZE`.

Each is a process of its own, which runs until its stdin ends.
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
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from tests.outside.plan import SPEAKERS
from tests.outside.record import RecordWriter, now
from tests.outside.stalls import note_lateness

TRACKS = ("audio", "video")
FLUSH_S = 0.5
READ_EVERY_S = 0.05
SO_TIMESTAMPNS = 35
SO_RXQ_OVFL = 40


def port(seat: int, track: str, direction: str) -> int:
    return 20000 + 10 * seat + 4 * TRACKS.index(track) + 2 * (direction == "out")


class Encoder:
    """Opus-like audio at 32 kbit/s, or VP8-like video at 900 kbit/s with uneven frames."""

    def __init__(self, seat: int, track: str, seed: int) -> None:
        self.seat = seat
        self.track = track
        self.due = now()
        self._draw = random.Random(f"{seed}/{seat}/{track}")
        self._sequence = 65536 - self._draw.randrange(2000)  # Wraps within the run.
        self._frame = 0

    def next_frame(self) -> list[bytes]:
        self._frame += 1
        if self.track == "audio":
            self.due += 0.02
            return [self._packet(111, 960, self._draw.randbytes(80))]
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
        self._pending: dict[tuple[int, str], list[tuple[float, str]]] = defaultdict(list)
        self._flushed = now()
        self.writer = ThreadPoolExecutor(1)

    def add(self, seat: int, track: str, when: float, packet: bytes) -> None:
        digest = hashlib.blake2b(packet, digest_size=8).hexdigest()
        self._pending[seat, track].append((when, digest))
        if when > self._flushed + FLUSH_S:
            self.flush()

    def flush(self) -> None:
        for (seat, track), packets in self._pending.items():
            self.writer.submit(self._record.write, self._type, seat=seat, track=track,
                               packets=packets)
        self._pending.clear()
        self._flushed = now()


def speak(record: RecordWriter, seed: int) -> None:
    notes = PacketNotes(record, "sent")
    encoders = [Encoder(seat, "audio", seed) for seat in range(SPEAKERS)]
    encoders.append(Encoder(0, "video", seed))
    sender = socket.socket(type=socket.SOCK_DGRAM)
    while True:
        encoder = min(encoders, key=lambda each: each.due)
        if select.select([sys.stdin], [], [], max(encoder.due - now(), 0))[0]:
            return notes.flush()
        notes.writer.submit(note_lateness, record, encoder.due, now())
        encoder.due = max(encoder.due, now() - 0.1)  # A stalled camera drops frames.
        for packet in encoder.next_frame():
            notes.add(encoder.seat, encoder.track, now(), packet)
            sender.sendto(packet, ("127.0.0.1", port(encoder.seat, encoder.track, "in")))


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
                    notes.add(seat, track, round(seconds + nanoseconds / 1e9 + offset, 5), packet)
                    if dropped:
                        record.write("overflow", seat=seat)
    notes.flush()


if __name__ == "__main__":
    job = speak if sys.argv[1] == "speak" else listen
    job(RecordWriter(Path(sys.argv[2])), int(sys.argv[3]))
