"""Real browsers as members: joins, delay, gaps and CPU, beside Janus where that compares."""

import argparse
import gzip
import os
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from harness import ImpairedNetwork, broken_promises, now, wait_until
from harness.tabs import LAN_ADDRESS, PAGE, Tab, TabCall, family_of, with_lan

from .browser_janus import RECEIVES, BrowserRoom
from .trials import ROUND_TRIP_MS, print_table

Results = dict[str, list[float]]
SETTLE_S, WINDOW_S = 10, 10
NOTE_FIRST_PICTURE = """addEventListener("submit", () => {
  const pressed = performance.now();
  const timer = setInterval(() => {
    if (![...document.querySelectorAll(".tile canvas")].some(({ width }) => width)) return;
    window.firstPictureMs = performance.now() - pressed;
    clearInterval(timer);
  }, 5);
}, { capture: true, once: true })"""
# A camera that shows the time in 16 bars, and a viewer that reads them in each frame of its screen.
CLOCK_CAMERA = """{
  const canvas = Object.assign(document.createElement("canvas"), { width: 640, height: 360 });
  const pen = canvas.getContext("2d", { alpha: false });
  let frames = 0;
  (function draw() {
    requestAnimationFrame(draw);
    if (++frames % 2) return;
    for (let bit = 0, time = Date.now(); bit < 16; ++bit) {
      pen.fillStyle = (time >> bit) & 1 ? "white" : "black";
      pen.fillRect(40 * bit, 0, 40, 360);
    }
  })();
  const real = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices);
  navigator.mediaDevices.getUserMedia = async ({ audio, video }) => new MediaStream([
    ...(audio ? (await real({ audio })).getTracks() : []),
    ...(video ? canvas.captureStream().getTracks() : [])]);
}"""
READ_CLOCK = """new Promise((resolve) => {
  const pen = new OffscreenCanvas(16, 1).getContext("2d", { willReadFrequently: true });
  pen.imageSmoothingEnabled = false;
  const delays = [];
  const end = Date.now() + 10000;
  let last;
  (function read() {
    if (Date.now() > end) return resolve(delays.slice(1));
    requestAnimationFrame(read);
    pen.drawImage(document.querySelector(".tile canvas, #janus"), 0, 0, 16, 1);
    const { data } = pen.getImageData(0, 0, 16, 1);
    let time = 0;
    for (let bit = 0; bit < 16; ++bit) time |= (data[4 * bit] > 127) << bit;
    if (last !== (last = time)) delays.push((Date.now() - time) & 0xffff);
  })();
})"""


@contextmanager
def meeting(loss: float | None) -> Iterator[TabCall]:
    """With None the network adds nothing. Otherwise the server's TCP is delayed and lost too."""
    with (tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder,
          with_lan(ImpairedNetwork()) as network,
          TabCall(Path(folder), network, listen=LAN_ADDRESS, host_name=LAN_ADDRESS) as call):
        rule = f"iptables --append INPUT --protocol tcp --destination {LAN_ADDRESS} --jump NFQUEUE"
        assert network.spawn(["sh", "-c", f"PATH=$PATH:/usr/sbin; {rule}"]).wait() == 0
        if loss is not None:
            network.impair(loss=loss, delay_ms=ROUND_TRIP_MS / 2)
        call.camera = "testsrc2=320x180:30"
        yield call
        assert broken_promises(call) == []


def switch_off(*devices: str) -> str:
    return "".join(f"document.querySelector('#{each}[aria-pressed=true]')?.click();"
                   for each in devices)


def joins(options: argparse.Namespace) -> Results:
    """Each guest is a new browser, which looks at the preview for 2 s, and finds two others."""
    results: Results = {}
    for kind in "chromium", "firefox":
        times = results[f"Join to the first picture in {kind}, ms"] = []
        with meeting(0) as call:
            call.meet("chromium", "chromium")
            for _ in range(3 * options.trials):
                guest = call.open_browser(kind)
                guest.preview_s, guest.in_preview = 2, NOTE_FIRST_PICTURE
                call.enter(guest)
                times.append(wait_until(lambda: float(guest.evaluate("window.firstPictureMs ?? 0")),
                                        "a picture"))
                guest.press("#leave")
                guest.wait_for("state", state="left")
                guest.stop()
    return results


def glass_to_glass(options: argparse.Namespace) -> Results:
    results: Results = {}
    for _ in range(options.trials):
        for sound in False, True:
            for system in "Lanternhall", "Janus":
                with meeting(None) as call:
                    sender, viewer = (call.open_browser("chromium") for _ in range(2))
                    sender.run_in_each_page(CLOCK_CAMERA)
                    if system == "Janus":
                        room = janus(call, "janus", sender, viewer)
                        room.connect(sender, viewer, audio=sound, video=True)
                    else:
                        sender.in_preview = switch_off(*["microphone"] * (not sound))
                        viewer.in_preview = switch_off("microphone", "camera")
                        call.enter(sender)
                        call.enter(viewer)
                    time.sleep(SETTLE_S)
                    name = f"Glass to glass {'with' if sound else 'without'} sound, {system}, ms"
                    results.setdefault(name, []).extend(viewer.evaluate(READ_CLOCK))
    return results


def janus(call: TabCall, name: str, *tabs: Tab) -> BrowserRoom:
    for tab in tabs:
        tab.visit(f"{call.server.url}healthz")
        # Until then the browser hides its address behind a name that Janus cannot look up here.
        tab.evaluate("window.kept = navigator.mediaDevices.getUserMedia({ audio: true })")
    return BrowserRoom(call.folder / name, call.network)


def gather(call: TabCall, pages: int) -> list[Tab]:
    """The last two talk, so that one goes on whoever is struck. No camera is on."""
    tabs = [call.open_browser("chromium") for _ in range(pages)]
    for tab in tabs:
        tab.in_preview = switch_off("camera", *["microphone"] * (tab not in tabs[-2:]))
        call.enter(tab)
    time.sleep(SETTLE_S)
    return tabs


def audio_gaps_ms(tabs: list[Tab]) -> list[float]:
    """The longest of each listener and talker among them, since the last call."""
    names = {tab.name for tab in tabs}
    return [1000 * row["longestPacketGap"] for tab in tabs
            for (track, name), row in tab.all_statistics().items()
            if track == "audio" and name in names and row["packetsReceived"]]


def host_killed(options: argparse.Namespace) -> Results:
    calm: list[float] = []
    struck: list[float] = []
    reconnections = []
    for _ in range(options.trials):
        with meeting(0.1) as call:
            tabs = gather(call, options.pages)
            host = call.host()
            others = [tab for tab in tabs if tab is not host]
            audio_gaps_ms(others)
            time.sleep(WINDOW_S)
            calm += audio_gaps_ms(others)
            host.kill()
            time.sleep(WINDOW_S)
            struck += audio_gaps_ms(others)
        reconnections.append(janus_reconnection_ms())
    gap = f"Audio gap of {options.pages} pages at 10% loss"
    return {f"{gap}, with no fault, ms": calm, f"{gap}, the host killed, ms": struck,
            "The same for 2 pages that move to a spare Janus, ms": reconnections}


def janus_reconnection_ms() -> float:
    """They move as soon as a browser says that it is disconnected. Signalling takes no time."""
    with meeting(0.1) as call:
        talker, listener = (call.open_browser("chromium") for _ in range(2))
        first, spare = janus(call, "first", talker, listener), janus(call, "spare")
        first.connect(talker, listener, audio=True)
        time.sleep(SETTLE_S)
        first.process.kill()
        struck_at = now()
        wait_until(lambda: {talker.evaluate("sending.connectionState"),
                            listener.evaluate("receiving.connectionState")} != {"connected"}, "it")
        spare.connect(talker, listener, audio=True)
        wait_until(lambda: bool(listener.evaluate(RECEIVES)), "sound")
        return 1000 * (now() - struck_at)


def handoffs(options: argparse.Namespace) -> Results:
    gaps: list[float] = []
    with meeting(0.2) as call:
        tabs = gather(call, 5)
        audio_gaps_ms(tabs)
        for _ in range(3 * options.trials):
            host = next(tab for tab in tabs if tab is call.host())
            host.request("transfer_host", to=tabs[tabs.index(host) - 1].name).acked()
            time.sleep(3)
            gaps += audio_gaps_ms(tabs)
    return {"Audio gap of 5 pages at 20% loss, the host's role moved, ms": gaps}


def cpu_percent(tab: Tab) -> float:
    def ticks() -> int:
        total = 0
        for pid in family_of(tab.browser.process.pid):
            with suppress(OSError):
                fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
                total += int(fields[11]) + int(fields[12])
        return total

    before = ticks()
    time.sleep(WINDOW_S)
    return 100 * (ticks() - before) / os.sysconf("SC_CLK_TCK") / WINDOW_S


def leaf(options: argparse.Namespace) -> Results:
    """Nine native members send 180 lines at 140 kbit/s. The CPU is the whole browser's."""
    with meeting(0) as call:
        tab = call.open_browser("chromium")
        clip = call.folder / "clip.ivf"
        subprocess.run([*"""ffmpeg -v error -f lavfi -i testsrc2=320x180:30 -t 3 -c:v libvpx
            -deadline realtime -auto-alt-ref 0 -b:v 140k""".split(), clip], check=True)
        host = call.add("host", True, listen="0.0.0.0:0", servers=f"{LAN_ADDRESS}:7100",
                        video_out=None)
        host.wait_for("state", state="connected")
        call.invite = f"{call.server.url}#{call.invite}"
        for port in range(5004, 5022, 2):
            peer = call.add_native(f"at{port}", video_in=f"127.2.0.99:{port}", video_out=None)
            peer.request("watch", tiles=0).acked()
            call.network.spawn(["ffmpeg", "-nostdin", "-re", "-stream_loop", "-1", "-i", clip, "-c",
                                "copy", "-f", "rtp", f"rtp://127.2.0.99:{port}?pkt_size=1068"])
        tab.in_preview = switch_off("microphone", "camera")
        tab.resize(1920, 1080)
        call.enter(tab)
        shown = "[...document.querySelectorAll('canvas')].filter(({ width }) => width).length"
        wait_until(lambda: bool(tab.evaluate(shown) == 9), "nine pictures")
        time.sleep(SETTLE_S)
        whole = [cpu_percent(tab) for _ in range(options.trials)]
        tab.evaluate('import("./media/media.js").then(({ media }) => media.close())')
        member = [cpu_percent(tab) for _ in range(options.trials)]
        assert not any(peer.events("parent", name=tab.name) for peer in call.peers.values())
    return {"A leaf that watches nine, % of a core": whole,
            "The same without decoding and playing, % of a core": member}


def main() -> None:
    parts = {part.__name__: part for part in (joins, glass_to_glass, host_killed, handoffs, leaf)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trials", type=int, default=3)
    parser.add_argument("--pages", type=int, default=12, help="in the call whose host is killed")
    parser.add_argument("--only", nargs="+", choices=parts, default=list(parts))
    options = parser.parse_args()
    files = [file for file in PAGE.rglob("*.*") if file.suffix != ".txt"]
    size = sum(len(gzip.compress(file.read_bytes(), 6)) for file in files)
    print(f"The page is {size / 1e6:.2f} MB gzipped. Round trips take {ROUND_TRIP_MS} ms, but for",
          f"glass to glass. All browsers share {len(os.sched_getaffinity(0))} cores.")
    for part in options.only:
        rows: list[list[object]] = []
        for name, values in parts[part](options).items():
            p99 = sorted(values)[len(values) * 99 // 100]
            figures = statistics.median(values), p99, max(values)
            rows.append([name, len(values), *(f"{each:.0f}" for each in figures)])
        print_table(["", "samples", "median", "p99", "most"], rows)
        print(f"The machine's load average is {os.getloadavg()[0]:.0f}.", flush=True)


if __name__ == "__main__":
    main()
