"""RTP that keeps no record of its packets, sinks that only count, and what a process has used."""

import multiprocessing
import random
import socket
import struct
import threading
from pathlib import Path
from typing import Self

from harness import Profile, now, sleep_until
from harness.media import AUDIO_INTERVAL_S, MAX_PACKET_BYTES, Address, Kind

VIDEO_SSRC = 1000  # what Janus expects of a remote publisher's first stream
_AUDIO_SSRC = 2000
_AUDIO_PAYLOAD_BYTES = 68
_FRAMES_PER_KEYFRAME = 90
_HEADER = struct.Struct("!BBHII")
_NOISE = random.randbytes(MAX_PACKET_BYTES)


class Source:
    """Sends each frame as a burst, as an encoder does, from a thread of its own."""

    def __init__(self, profile: Profile, video: Address, audio: Address | None = None) -> None:
        self.sent = dict.fromkeys(Kind, 0)
        self._profile = profile
        self._socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self._running = True
        self._threads = [threading.Thread(target=self._send_video, args=[video])]
        if audio:
            self._threads.append(threading.Thread(target=self._send_audio, args=[audio]))

    def __enter__(self) -> Self:
        for thread in self._threads:
            thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._running = False
        for thread in self._threads:
            thread.join()
        self._socket.close()

    def _packet(self, kind: Kind, ticks: int, last: bool, payload: bytes) -> bytes:
        self.sent[kind] += 1
        ssrc = VIDEO_SSRC if kind is Kind.VIDEO else _AUDIO_SSRC
        sequence = self.sent[kind] % (1 << 16)
        header = _HEADER.pack(0x80, last << 7 | kind.value, sequence, ticks % (1 << 32), ssrc)
        return header + payload

    def _send_audio(self, to: Address) -> None:
        start, frame = now(), 0
        while self._running:
            payload = b"\x78" + _NOISE[1:_AUDIO_PAYLOAD_BYTES]
            self._socket.sendto(self._packet(Kind.AUDIO, frame * 960, False, payload), to)
            frame += 1
            sleep_until(start + frame * AUDIO_INTERVAL_S)

    def _send_video(self, to: Address) -> None:
        start, frame = now(), 0
        while self._running:
            packets = self._video_frame(frame)
            sleep_until(start + frame / self._profile.fps)
            for packet in packets:
                self._socket.sendto(packet, to)
            frame += 1

    def _video_frame(self, frame: int) -> list[bytes]:
        keyframe = frame % _FRAMES_PER_KEYFRAME == 0
        total = self._profile.frame_bytes(keyframe)
        opening = b"\x10\x10\x00\x00\x9d\x01\x2a" if keyframe else b"\x10\x11"
        ticks = round(frame * 90_000 / self._profile.fps)
        packets = []
        for offset in range(0, total, MAX_PACKET_BYTES):
            size = max(32, min(MAX_PACKET_BYTES, total - offset)) - _HEADER.size
            payload = ((b"\x00" if offset else opening) + _NOISE)[:size]
            last = offset + MAX_PACKET_BYTES >= total
            packets.append(self._packet(Kind.VIDEO, ticks, last, payload))
        return packets


class Sink:
    """A process that sleeps on a UDP port, as a child would, and counts what arrives."""

    def __init__(self, ip: str) -> None:
        self._socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        self._socket.bind((ip, 0))
        self.address: Address = self._socket.getsockname()
        self._count = multiprocessing.Value("q", 0, lock=False)
        self._process = multiprocessing.Process(target=self._drain, daemon=True)

    def __enter__(self) -> Self:
        self._process.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._process.kill()
        self._process.join()
        self._socket.close()

    def __str__(self) -> str:
        return "%s:%d" % self.address

    @property
    def count(self) -> int:
        return int(self._count.value)

    def _drain(self) -> None:
        while self._socket.recv(2048):
            self._count.value += 1


def cpu_seconds(pid: int) -> float:
    """User and kernel time of all of a process's threads, as the scheduler counts it."""
    threads = Path(f"/proc/{pid}/task").glob("*/schedstat")
    return sum(int(thread.read_text().split()[0]) for thread in threads) / 1e9


def memory_mib(pid: int) -> dict[str, float]:
    """VmRSS counts shared libraries in full, and RssAnon is the process's own."""
    lines = map(str.split, Path(f"/proc/{pid}/status").read_text().splitlines())
    return {line[0].rstrip(":"): int(line[1]) / 1024 for line in lines if line[-1] == "kB"}
