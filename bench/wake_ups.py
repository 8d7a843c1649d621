"""How often a leaf wakes in a call where little happens, which is what drains a phone's battery."""

import argparse
import socket
import struct
import tempfile
from contextlib import ExitStack
from pathlib import Path

from harness import PROGRAM, Call, Kind, Loopback, Peer, now, sleep_until
from harness.media import AUDIO_INTERVAL_S

from .rtp_load import Sink, cpu_seconds
from .trials import print_table

# Each microphone's level in -dBov, and the most wake-ups a second that are aimed at.
CALLS: dict[str, tuple[list[int], str]] = {
    "nobody sends": ([], "20"),
    "eight quiet microphones": ([70] * 8, "80"),
    "one talker": ([25], ""),
    "a talker and eight quiet microphones": ([25] + [70] * 8, "80"),
}
SENDERS = 9
SETTLE_S = 12
# RTP with one header extension, the audio level of RFC 6464.
_HEADER = struct.Struct("!BBHII HH BBxx")


def wake_ups(pid: int) -> int:
    """The times that any of a process's threads has gone to sleep."""
    statuses = (path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/status"))
    return sum(int(text.split("\nvoluntary_ctxt_switches:")[1].split()[0]) for text in statuses)


def send(microphones: list[tuple[Peer, int]], frames: range) -> None:
    """The microphones' clocks are spread evenly, so no two packets share a wake-up."""
    start = now() - frames.start * AUDIO_INTERVAL_S
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
        for frame in frames:
            for index, (peer, level) in enumerate(microphones):
                sleep_until(start + (frame + index / len(microphones)) * AUDIO_INTERVAL_S)
                header = _HEADER.pack(0x90, Kind.AUDIO.value, frame % (1 << 16), frame * 960,
                                      index + 1, 0xBEDE, 1, 0x10, level)
                sender.sendto(header + b"\x78" + bytes(67), peer.media_input(Kind.AUDIO))
    sleep_until(start + frames.stop * AUDIO_INTERVAL_S)


def measure(program: Path, levels: list[int], seconds: float) -> list[str]:
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        network = stack.enter_context(Loopback())
        sink = stack.enter_context(Sink(network.add_host().ip))
        call = stack.enter_context(Call(folder, network, program))
        microphones = list(zip(call.gather(SENDERS, audio_out=None, video_out=None)[::-1], levels))
        (leaf,) = call.gather(1, max_children=0, audio_out=sink, video_out=sink)
        pid = leaf.run.process.pid
        settled = round(SETTLE_S / AUDIO_INTERVAL_S)
        send(microphones, range(settled))
        start, woken, cpu = now(), wake_ups(pid), cpu_seconds(pid)
        send(microphones, range(settled, settled + round(seconds / AUDIO_INTERVAL_S)))
        span, woken, cpu = now() - start, wake_ups(pid) - woken, cpu_seconds(pid) - cpu
    return [f"{woken / span:.0f}", f"{cpu / span:.2%}"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=15)
    parser.add_argument("--program", type=Path, default=PROGRAM)
    options = parser.parse_args()
    print_table(
        ["a leaf in a call of ten", "wake-ups a second", "of a core", "target"],
        [[name, *measure(options.program, levels, options.seconds), target]
         for name, (levels, target) in CALLS.items()],
    )


if __name__ == "__main__":
    main()
