"""A camera in three sizes of VP8-like RTP, each with two temporal layers (RFC 7741)."""

import random
import struct
from typing import NamedTuple

PAYLOAD_TYPE = 97
SIZES_KBPS = (120, 350, 900)
FRAMES_A_SECOND = 30
KEYFRAME_EVERY = 120
HEADER_BYTES = 18  # RTP's and VP8's, which a peer may renumber. The rest must arrive as it is.
MOST_BYTES = 1080


class Slice(NamedTuple):
    """What one packet is a piece of."""

    size: int
    frame: int
    part: int
    parts: int
    needs: int | None  # The frame that it is predicted from. A keyframe needs none.


class Numbers(NamedTuple):
    """What a player orders packets by."""

    ssrc: int
    sequence: int
    timestamp: int
    picture: int

    @staticmethod
    def of(packet: bytes) -> "Numbers":
        sequence, timestamp, ssrc, picture = struct.unpack_from("!2xHII2xH", packet)
        return Numbers(ssrc, sequence, timestamp, picture & 0x7FFF)


def port(seat: int, size: int) -> int:
    return 30000 + 10 * seat + 2 * size


class SizeEncoder:
    """One size. Its numbers have nothing to do with those of the others."""

    def __init__(self, seat: int, size: int, seed: int) -> None:
        self.keyframe_wanted = True
        self._size = size
        self._draw = random.Random(f"{seed}/{seat}/{size}")
        self._ssrc = port(seat, size)
        self._sequence, self._clock, self._picture = (
            self._draw.getrandbits(bits) for bits in (16, 32, 15))
        self._frame = self._keyframe = self._base = self._bases = 0

    def next_frame(self) -> list[tuple[bytes, Slice]]:
        self._frame += 1
        key = self.keyframe_wanted or self._frame - self._keyframe == KEYFRAME_EVERY
        needs = None if key else self._base
        if key:
            self._keyframe, self.keyframe_wanted = self._frame, False
        droppable = (self._frame - self._keyframe) % 2
        if not droppable:
            self._base, self._bases = self._frame, self._bases + 1
        mean = SIZES_KBPS[self._size] * 125 / FRAMES_A_SECOND
        length = int(mean * (4 if key else self._draw.uniform(0.75, 1.2)))
        parts = -(-length // MOST_BYTES)
        slices = [Slice(self._size, self._frame, part, parts, needs) for part in range(parts)]
        return [(self._packet(each, droppable, length // parts), each) for each in slices]

    def _packet(self, piece: Slice, droppable: int, length: int) -> bytes:
        self._sequence += 1
        rtp = struct.pack("!BBHII", 0x80, PAYLOAD_TYPE | 0x80 * (piece.part == piece.parts - 1),
                          self._sequence % 2**16, (self._clock + 3000 * self._frame) % 2**32,
                          self._ssrc)
        descriptor = struct.pack("!BBHBB", 0x80 | 0x20 * droppable | 0x10 * (piece.part == 0), 0xE0,
                                 0x8000 | (self._picture + self._frame) % 2**15, self._bases % 256,
                                 0x60 * droppable)
        start = b"\x11" if piece.needs else b"\x10\x00\x00\x9d\x01\x2a" + struct.pack(
            "<HH", 320 << piece.size, 180 << piece.size)
        return rtp + descriptor + (start + self._draw.randbytes(length))[:length]
