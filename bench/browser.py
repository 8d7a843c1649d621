"""Real browsers as members: joins, delay, gaps and CPU, beside Janus where that compares."""

import argparse
import os
import statistics
import time

from harness import ImpairedNetwork, wait_until
from harness.network import Host, Link

from . import browser_cost, browser_gaps, browser_sound
from .browser_rig import (SETTLE_S, Load, Results, clip, janus, meeting, start_with_a_program,
                          stream, switch_off)
from .trials import ROUND_TRIP_MS, print_table

NOTE_FIRST_PICTURE = """addEventListener("submit", () => {
  const pressed = performance.now();
  const timer = setInterval(() => {
    if (![...document.querySelectorAll(".tile:not(.mirrored) :is(canvas, video)")].some(
      (one) => one.videoWidth ?? one.width)) return;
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
    pen.drawImage(document.querySelector(".tile.large :is(canvas, video), #janus"), 0, 0, 16, 1);
    const { data } = pen.getImageData(0, 0, 16, 1);
    let time = 0;
    for (let bit = 0; bit < 16; ++bit) time |= (data[4 * bit] > 127) << bit;
    if (last !== (last = time)) delays.push((Date.now() - time) & 0xffff);
  })();
})"""


def joins(options: argparse.Namespace) -> Results:
    """Each guest is a new browser, which looks at the preview for 2 s, and finds two others."""
    results: Results = {}
    for kind in options.browsers:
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


def first_visit(options: argparse.Namespace) -> Results:
    """From opening the link with an empty cache to the first picture. Join is pressed at once."""
    results: Results = {}
    for kind in options.browsers:
        for kbps, round_trip_ms in (1600, 150), (10_000, ROUND_TRIP_MS):
            line = f"{kbps} kbit/s with round trips of {round_trip_ms} ms"
            times = results[f"First picture in {kind} at {line}, ms"] = []
            with meeting(0, round_trip_ms) as call:
                start_with_a_program(call, video_in="127.2.0.99:5004")
                stream(call, clip(call.folder, "320x180", 140), "127.2.0.99:5004")
                assert isinstance(call.network, ImpairedNetwork)
                call.network.shape([Host(0, "", "")], down=Link(kbps=kbps, lan=False, queue_ms=200))
                for _ in range(options.trials):
                    guest = call.open_browser(kind)
                    guest.in_preview = switch_off("microphone", "camera")
                    call.enter(guest)
                    seen_ms = 1000 * guest.wait_for("first_picture")["at"]
                    times.append(seen_ms - guest.evaluate("performance.timeOrigin"))
                    guest.press("#leave")
                    guest.wait_for("state", state="left")
                    guest.stop()
    return results


def glass_to_glass(options: argparse.Namespace) -> Results:
    results: Results = {}
    for _ in range(options.trials):
        for sound in False, True:
            for system in options.systems:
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


def main() -> None:
    parts = {part.__name__: part for part in (
        browser_cost.relay, browser_cost.leaf, browser_sound.mouth_to_ear, glass_to_glass,
        browser_gaps.host_killed, browser_gaps.host_killed_with_cameras,
        browser_gaps.host_killed_when_starved, browser_gaps.janus_killed, browser_gaps.handoffs,
        first_visit, joins)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trials", type=int, default=3)
    parser.add_argument("--pages", type=int, default=12, help="in the call whose host is killed")
    parser.add_argument("--deaths", type=int, default=20, help="of that call's host")
    parser.add_argument("--loss", type=float, nargs="+", default=[0, 0.1],
                        help="for relay and mouth_to_ear")
    for name, choices in (("browsers", ["chromium", "firefox"]),
                          ("systems", ["Lanternhall", "Janus"])):
        parser.add_argument(f"--{name}", nargs="+", choices=choices, default=choices)
    parser.add_argument("--only", nargs="+", choices=parts, default=list(parts))
    options = parser.parse_args()
    print(f"Round trips take {ROUND_TRIP_MS} ms, but for",
          f"glass to glass. All browsers share {len(os.sched_getaffinity(0))} cores.")
    for part in options.only:
        rows: list[list[object]] = []
        load = Load()
        for name, values in parts[part](options).items():
            p99 = sorted(values)[len(values) * 99 // 100]
            figures = statistics.median(values), p99, max(values)
            rows.append([name, len(values), *(f"{each:.{int(each < 10)}f}" for each in figures)])
        print_table(["", "samples", "median", "p99", "most"], rows)
        print(f"The cores were {load.percent():.0f}% busy.", flush=True)


if __name__ == "__main__":
    main()
