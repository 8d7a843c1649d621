"""Every seat's encoder and player, in a process of its own: `media RECORD SIZE SEED`."""

import hashlib
import random
import selectors
import socket
import struct
import sys
import time
from collections import defaultdict
from pathlib import Path

from tests.outside.plan import SPEAKERS
from tests.outside.record import RecordWriter, now
from tests.outside.stalls import note_lateness

TRACKS = ("audio", "video")
FLUSH_S = 0.5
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


class Studio:
    def __init__(self, record: RecordWriter, size: int, seed: int) -> None:
        self._record = record
        self._encoders = [Encoder(seat, "audio", seed) for seat in range(SPEAKERS)]
        self._encoders.append(Encoder(0, "video", seed))
        self._sender = socket.socket(type=socket.SOCK_DGRAM)
        self._pending: dict[tuple[str, int, str], list[tuple[float, str]]] = defaultdict(list)
        self._selector = selectors.DefaultSelector()
        for seat in range(size):
            for track in TRACKS:
                player = socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
                player.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
                player.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
                player.setsockopt(socket.SOL_SOCKET, SO_RXQ_OVFL, 1)
                player.bind(("127.0.0.1", port(seat, track, "out")))
                self._selector.register(player, selectors.EVENT_READ, (player, seat, track))

    def run_until_stdin_ends(self) -> None:
        self._selector.register(sys.stdin, selectors.EVENT_READ)
        flush_due = now()
        while True:
            encoder = min(self._encoders, key=lambda each: each.due)
            if encoder.due <= now():
                self._send(encoder)
                continue
            if flush_due <= now():
                flush_due = now() + FLUSH_S
                self._flush()
            for key, _ in self._selector.select(encoder.due - now()):
                if key.data is None:
                    return self._flush()
                self._receive(*key.data)

    def _send(self, encoder: Encoder) -> None:
        note_lateness(self._record, encoder.due)
        encoder.due = max(encoder.due, now() - 0.1)  # A stalled camera drops frames.
        for packet in encoder.next_frame():
            self._note("sent", encoder.seat, encoder.track, now(), packet)
            self._sender.sendto(packet, ("127.0.0.1", port(encoder.seat, encoder.track, "in")))

    def _receive(self, player: socket.socket, seat: int, track: str) -> None:
        # The kernel's stamp makes arrival times independent of how soon they are read.
        offset = time.clock_gettime(time.CLOCK_MONOTONIC) - time.time()
        while True:
            try:
                packet, notes, _, _ = player.recvmsg(2048, 128)
            except BlockingIOError:
                return
            seconds, nanoseconds = struct.unpack("ll", notes[0][2])
            self._note("heard", seat, track, round(seconds + nanoseconds / 1e9 + offset, 5), packet)
            if len(notes) > 1:
                self._record.write("overflow", seat=seat)

    def _note(self, type_: str, seat: int, track: str, when: float, packet: bytes) -> None:
        digest = hashlib.blake2b(packet, digest_size=8).hexdigest()
        self._pending[type_, seat, track].append((when, digest))

    def _flush(self) -> None:
        for (type_, seat, track), packets in self._pending.items():
            self._record.write(type_, seat=seat, track=track, packets=packets)
        self._pending.clear()


if __name__ == "__main__":
    Studio(RecordWriter(Path(sys.argv[1])), *map(int, sys.argv[2:])).run_until_stdin_ends()
