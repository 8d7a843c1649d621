"""Synthetic RTP at real bitrates, and a record of when each packet came out where."""

import enum
import math
import random
import socket
import statistics
import struct
from collections.abc import Collection, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol

from .clock import now
from .network import Network
from .pump import Pump

ON_TIME_S = 0.4
PLAYOUT_BUFFER_S = 0.2
FREEZE_S = 0.183
RECOVERY_LIMIT_S = 6.0
AUDIO_INTERVAL_S = 0.02
MAX_PACKET_BYTES = 1100

_STALL_S = 0.1
_AUDIO_BYTES = 80  # 32 kbit/s
_FRAMES_PER_KEYFRAME = 90
_RTP_HEADER = struct.Struct("!BBHII")
_RTCP_HEADER = struct.Struct("!BBH")
_PAYLOAD_FEEDBACK = 206
_KEYFRAME_REQUESTS = (1, 4)
_SMALLEST_PACKET_BYTES = 32  # the headers, and enough noise to be unique
_SO_TIMESTAMPNS = 35
_TIMESPEC = struct.Struct("ll")

Address = tuple[str, int]
Span = tuple[float, float]


class Kind(enum.Enum):
    """A kind of media, by its RTP payload type."""

    AUDIO = 111
    VIDEO = 96


@dataclass(frozen=True)
class Profile:
    """What a floor sends. The defaults are those of a scenario file."""

    audio: bool = True
    video_kbps: int = 900
    fps: float = 30
    keyframe_weight: int = 5
    obedient: bool = False  # a keyframe also answers a request, and begins a new holder's turn

    def frame_bytes(self, keyframe: bool) -> int:
        mean_weight = 1 + (self.keyframe_weight - 1) / _FRAMES_PER_KEYFRAME
        plain = round(self.video_kbps * 125 / self.fps / mean_weight)
        return plain * self.keyframe_weight if keyframe else plain


class Speaker(Protocol):
    @property
    def name(self) -> str: ...

    def media_input(self, kind: Kind) -> Address: ...


@dataclass(eq=False, slots=True)
class Packet:
    floor: "Floor"
    speaker: str
    kind: Kind
    frame: int  # rises through the floor's life, for each kind
    size: int
    sent_at: float
    keyframe: bool = False
    parts: int = 1  # the packets of its frame


class Arrival(NamedTuple):
    at: float
    packet: Packet

    @property
    def delay_s(self) -> float:
        return self.at - self.packet.sent_at


# Every packet sent, by its bytes: whatever is not found here was altered on its way.
Ledger = dict[bytes, Packet]


@dataclass
class _Stream:
    ssrc: int = field(default_factory=lambda: random.getrandbits(32))
    sequence: int = 0


def asks_for_keyframe(rtcp: bytes) -> bool:
    """Whether a compound packet holds a PLI or a FIR."""
    while len(rtcp) >= _RTCP_HEADER.size:
        first, kind, words = _RTCP_HEADER.unpack_from(rtcp)
        if kind == _PAYLOAD_FEEDBACK and first & 0x1F in _KEYFRAME_REQUESTS:
            return True
        rtcp = rtcp[4 * (words + 1):]
    return False


class Floor:
    """Opus-like audio and VP8-like video, sent by whoever is `holder` now (None: silence)."""

    def __init__(
        self, network: Network, pump: Pump, ledger: Ledger, holder: Speaker, profile: Profile
    ) -> None:
        self.holder: Speaker | None = holder
        self.sent: list[Packet] = []
        self.stalls: list[Span] = []  # when packets were overdue because this process was stuck
        self._ledger = ledger
        self._socket = network.open_socket()
        self._streams: dict[tuple[str, Kind], _Stream] = {}
        self._profile = profile
        self._started_at = now()
        self._audio_frame = 0
        self._video_frame = 0
        self._last_filmed: Speaker | None = None
        self._keyframe_wanted = False
        pump.add_timer(self._send_due)
        if profile.obedient:
            pump.watch(self._socket.fileno(), self._read_feedback)

    def _read_feedback(self) -> None:
        """A peer sends RTCP to where its packets come from."""
        data, sender = self._socket.recvfrom(2048)
        if self.holder and sender[0] == self.holder.media_input(Kind.VIDEO)[0]:
            self._keyframe_wanted |= asks_for_keyframe(data)

    def _next_due(self) -> float:
        return self._started_at + min(
            self._audio_frame * AUDIO_INTERVAL_S, self._video_frame / self._profile.fps
        )

    def _send_due(self) -> float:
        moment = now()  # read once, or a stall between two readings would go unnoted
        if moment - self._next_due() > _STALL_S:
            self.stalls.append((self._next_due(), moment))
        elapsed = moment - self._started_at
        while self._audio_frame * AUDIO_INTERVAL_S <= elapsed:
            if self._profile.audio:
                self._send(Kind.AUDIO, self._audio_frame, _AUDIO_BYTES, b"\x78", last=False)
            self._audio_frame += 1
        while self._video_frame / self._profile.fps <= elapsed:
            self._send_video_frame(self._video_frame)
            self._video_frame += 1
        return self._next_due()

    def _send_video_frame(self, frame: int) -> None:
        keyframe = frame % _FRAMES_PER_KEYFRAME == 0
        if self._profile.obedient:
            keyframe |= self._keyframe_wanted or self.holder is not self._last_filmed
        self._keyframe_wanted, self._last_filmed = False, self.holder
        total = self._profile.frame_bytes(keyframe)
        opening = b"\x10\x10\x00\x00\x9d\x01\x2a" if keyframe else b"\x10\x11"
        parts = math.ceil(total / MAX_PACKET_BYTES)
        for part in range(parts):
            size = max(_SMALLEST_PACKET_BYTES, (total + part) // parts)
            start = b"\x00" if part else opening
            self._send(Kind.VIDEO, frame, size, start, part == parts - 1, keyframe, parts)

    def _send(
        self,
        kind: Kind,
        frame: int,
        size: int,
        opening: bytes,
        last: bool,
        keyframe: bool = False,
        parts: int = 1,
    ) -> None:
        holder = self.holder
        if holder is None:
            return
        stream = self._streams.setdefault((holder.name, kind), _Stream())
        stream.sequence = (stream.sequence + 1) % (1 << 16)
        ticks_a_frame = 960 if kind is Kind.AUDIO else round(90_000 / self._profile.fps)
        timestamp = frame * ticks_a_frame % (1 << 32)
        header = _RTP_HEADER.pack(
            0x80, last << 7 | kind.value, stream.sequence, timestamp, stream.ssrc
        )
        data = header + opening + random.randbytes(size - len(header) - len(opening))
        packet = Packet(self, holder.name, kind, frame, size, now(), keyframe, parts)
        self._ledger[data] = packet
        self.sent.append(packet)
        self._socket.sendto(data, holder.media_input(kind))


class Recorder:
    """A UDP port that notes what arrives. The kernel stamps the time, so reading late is safe."""

    def __init__(self, network: Network, pump: Pump, ledger: Ledger, address: Address) -> None:
        self.address = address
        self.arrivals: list[Arrival] = []
        self.unknown: list[bytes] = []
        self._ledger = ledger
        self._socket = network.open_socket()
        self._socket.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMPNS, 1)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        self._socket.bind(address)
        pump.watch(self._socket.fileno(), self._read)

    def _read(self) -> None:
        data, ((_, _, stamp),), _, _ = self._socket.recvmsg(2048, socket.CMSG_SPACE(_TIMESPEC.size))
        seconds, nanoseconds = _TIMESPEC.unpack(stamp)
        if packet := self._ledger.get(data):
            self.arrivals.append(Arrival(seconds + nanoseconds / 1e9, packet))
        else:
            self.unknown.append(data)


def advances(arrivals: list[Arrival], floor: Floor) -> list[float]:
    """When audio arrived that was on time and newer than all of this floor's before it."""
    moments = []
    newest = -1
    for arrival in arrivals:
        packet = arrival.packet
        if packet.floor is floor and packet.frame > newest and arrival.delay_s <= ON_TIME_S:
            newest = packet.frame
            moments.append(arrival.at)
    return moments


def pictures(arrivals: list[Arrival], floor: Floor) -> list[float]:
    """When a frame became decodable that was on time and newer than all of this floor's before it.
    That takes all of its packets, and every frame of its speaker's back to a keyframe."""
    return [frame.at for frame in _decoded_frames(arrivals, floor)]


def _decoded_frames(arrivals: list[Arrival], floor: Floor) -> list[Arrival]:
    frames: dict[int, list[Arrival]] = {}
    for arrival in arrivals:
        if arrival.packet.floor is floor:
            frames.setdefault(arrival.packet.frame, []).append(arrival)
    decoded: dict[tuple[str, int], float] = {}
    on_time = []
    for frame, parts in sorted(frames.items()):
        packet = parts[0].packet
        before = -math.inf if packet.keyframe else decoded.get((packet.speaker, frame - 1))
        if before is None or len({part.packet for part in parts}) < packet.parts:
            continue
        at = decoded[packet.speaker, frame] = max(before, *(part.at for part in parts))
        if at - packet.sent_at <= ON_TIME_S:
            on_time.append(Arrival(at, packet))
    advancing: list[Arrival] = []
    for each in sorted(on_time, key=lambda each: each.at):
        if not advancing or each.packet.frame > advancing[-1].packet.frame:
            advancing.append(each)
    return advancing


class Playout:
    """What one listener notices of what was sent on a floor in a window. Its player holds each
    speaker back by the median delay of that speaker's audio, and a buffer."""

    def __init__(self, floor: Floor, audio: list[Arrival], window: Span) -> None:
        self._floor = floor
        self._sent = [packet for packet in floor.sent if window[0] <= packet.sent_at < window[1]]
        self._delays = {arrival.packet: arrival.delay_s for arrival in audio}
        self._holds = {}
        for speaker in {packet.speaker for packet in self._sent}:
            heard = [p for p in self._sent if p.speaker == speaker and p in self._delays]
            usual = statistics.median([self._delays[packet] for packet in heard] or [0])
            self._holds[speaker] = usual + PLAYOUT_BUFFER_S

    def misses_sound(self, speakers: Collection[str]) -> bool:
        """Whether any audio of these speakers came too late to be played, or never."""
        return any(
            self._delays.get(packet, math.inf) > self._holds[packet.speaker]
            for packet in self._sent
            if packet.kind is Kind.AUDIO and packet.speaker in speakers
        )

    def freezes(self, video: list[Arrival]) -> bool:
        """Whether the picture stood still for too long. A late frame is shown as it comes."""
        decoded = {each.packet.frame: each.at for each in _decoded_frames(video, self._floor)}
        shown = math.inf
        for packet in (packet for packet in self._sent if packet.kind is Kind.VIDEO):
            due = max(packet.sent_at + self._holds[packet.speaker], decoded.get(packet.frame, 0))
            if due - shown > FREEZE_S:
                return True
            if packet.frame in decoded or shown == math.inf:
                shown = due
        return False


def longest_gap_s(
    moments: list[float], start: float, end: float, stalls: Sequence[Span] = ()
) -> float:
    """The longest interval that overlaps start..end. One that never closed runs until now.
    Time in which the harness itself sent nothing is not held against the call."""
    edges = [*moments, now()]
    if edges[0] > start:
        edges.insert(0, start)
    return max(
        later - earlier - sum(max(0, min(later, b) - max(earlier, a)) for a, b in stalls)
        for earlier, later in zip(edges, edges[1:])
        if later >= start and earlier <= end
    )
