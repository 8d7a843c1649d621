"""What the benchmarks of real browsers share."""

import os
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from harness import ImpairedNetwork, broken_promises
from harness.peer import Peer
from harness.tabs import LAN_ADDRESS, Tab, TabCall, with_lan

from .browser_janus import BrowserRoom
from .trials import ROUND_TRIP_MS

Results = dict[str, list[float]]
SETTLE_S, WINDOW_S = 10, 10
# A program that neither plays nor records.
UNATTENDED: dict[str, object] = {"video_out": None, "audio_out": None}
_SPEECH = ("Good evening, everyone. The first item is the roof of the hall, which leaks again."
           " Three builders have sent their prices, and the cheapest can begin in March."
           " Does anybody object? Then we move on to the summer fair, and who will bring tables.")


@contextmanager
def meeting(loss: float | None, round_trip_ms: float = ROUND_TRIP_MS) -> Iterator[TabCall]:
    """With None the network adds nothing. Otherwise the server's TCP is delayed and lost too.

    The page comes from loopback, since a browser takes Brotli only from there or by HTTPS."""
    with (tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder,
          with_lan(ImpairedNetwork()) as network,
          TabCall(Path(folder), network, listen="0.0.0.0", host_name=LAN_ADDRESS,
                  page_name="127.0.0.1") as call):
        rule = "iptables --append INPUT --protocol tcp --match multiport --ports 8080 -j NFQUEUE"
        assert network.spawn(["sh", "-c", f"PATH=$PATH:/usr/sbin; {rule}"]).wait() == 0
        if loss is not None:
            network.impair(loss=loss, delay_ms=round_trip_ms / 2)
        call.camera = "testsrc2=320x180:30"
        yield call
        assert broken_promises(call) == []


def start_with_a_program(call: TabCall, **options: object) -> Peer:
    host = call.add("host", True, listen="0.0.0.0:0", servers=f"{LAN_ADDRESS}:7100",
                    **(UNATTENDED | options))
    host.wait_for("state", state="connected")
    call.invite = f"{call.server.url}#{call.invite}"
    return host


def switch_off(*devices: str) -> str:
    return ", ".join(f"document.querySelector('#{each}[aria-pressed=true]')?.click()"
                     for each in devices)


def janus(call: TabCall, name: str, *tabs: Tab) -> BrowserRoom:
    for tab in tabs:
        tab.visit(f"{call.server.url}healthz")
        # Until then the browser hides its address behind a name that Janus cannot look up here.
        tab.evaluate("window.kept = navigator.mediaDevices.getUserMedia({ audio: true })")
    return BrowserRoom(call.folder / name, call.network)


def speech(file: Path) -> Path:
    """Synthetic, in the format of that file's suffix."""
    subprocess.run(["ffmpeg", "-v", "error", "-f", "lavfi", "-i", f"flite=text='{_SPEECH}'",
                    "-ar", "48000", "-b:a", "32k", file], check=True)
    return file


def clip(folder: Path, size: str, kbps: int) -> Path:
    file = folder / f"{kbps}.ivf"
    subprocess.run([*f"""ffmpeg -v error -f lavfi -i testsrc2={size}:30 -vf noise=alls=6:allf=t -t 3
        -c:v libvpx -deadline realtime -cpu-used 8 -auto-alt-ref 0 -b:v {kbps}k -minrate {kbps}k
        -maxrate {kbps}k""".split(), file], check=True)
    return file


def stream(call: TabCall, file: Path, address: str) -> None:
    """Sends that file as RTP, again and again."""
    call.network.spawn(["ffmpeg", "-nostdin", "-re", "-stream_loop", "-1", "-i", file, "-c", "copy",
                        "-f", "rtp", f"rtp://{address}?pkt_size=1068"])


class Load:
    """How busy this process's cores have been, counting what the machine's host has stolen."""

    def __init__(self) -> None:
        self._ours = {f"cpu{core}" for core in os.sched_getaffinity(0)}
        self._idle, self._total = self._ticks()

    def percent(self) -> float:
        idle, total = self._ticks()
        return 100 - 100 * (idle - self._idle) / max(total - self._total, 1)

    def _ticks(self) -> tuple[int, int]:
        lines = map(str.split, Path("/proc/stat").read_text().splitlines())
        rows = [list(map(int, words[1:9])) for words in lines if words[0] in self._ours]
        return sum(row[3] + row[4] for row in rows), sum(sum(row) for row in rows)
