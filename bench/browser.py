"""Real browsers as members: joins, delay, gaps and CPU, beside Janus where that compares."""

import argparse
import os
import sys
import time
from collections.abc import Callable
from multiprocessing import Process, connection

from harness import ImpairedNetwork, now, wait_until
from harness.network import Host, Link

from . import browser_cost, browser_gaps, browser_sound
from .browser_rig import (SETTLE_S, Load, Results, clip, janus, meeting, start_with_a_program,
                          stream, switch_off)
from .trials import CORES, ROUND_TRIP_MS, Spread, print_table

Part = Callable[[argparse.Namespace], Results]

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


# The cores that each part needs, and whether it runs in each browser. The longest come first.
PARTS: dict[Part, tuple[int, bool]] = {
    browser_gaps.host_killed_with_cameras: (15, False),
    browser_gaps.host_killed: (12, False),
    browser_gaps.host_killed_when_starved: (5, False),
    browser_cost.relay: (5, True),
    browser_sound.mouth_to_ear: (3, True),
    glass_to_glass: (3, False),
    browser_cost.leaf: (4, True),
    first_visit: (3, True),
    joins: (4, True),
    browser_gaps.handoffs: (5, False),
    browser_gaps.janus_killed: (2, False),
}
AT_EACH_LOSS = browser_cost.relay, browser_sound.mouth_to_ear


def run(part: Part, options: argparse.Namespace, cores: list[int]) -> None:
    os.sched_setaffinity(0, cores)
    rows: list[list[object]] = []
    load, began = Load(), now()
    for name, values in part(options).items():
        spread = Spread.of(values)
        figures = spread.p50, spread.p99, spread.max
        rows.append([name, spread.n, *(f"{each:.{int(each < 20)}f}" for each in figures)])
    title = f"{now() - began:.0f} s on {len(cores)} cores, {load.percent():.0f}% busy"
    print_table([title, "samples", "median", "p99", "most"], rows)
    sys.stdout.flush()


def run_side_by_side(waiting: list[tuple[Part, argparse.Namespace]]) -> list[str]:
    """Each has cores of its own. Gives the names of those that failed."""
    free = sorted(os.sched_getaffinity(0))
    running: dict[int, tuple[Process, list[int]]] = {}
    failed = []
    while waiting or running:
        for part, options in list(waiting):
            needed = min(PARTS[part][0], CORES)
            if needed > len(free):
                continue
            waiting.remove((part, options))
            cores, free = free[:needed], free[needed:]
            name = f"{part.__name__} in {' and '.join(options.browsers)}"
            process = Process(target=run, args=(part, options, cores), name=name)
            process.start()
            running[process.sentinel] = process, cores
        for ended in set(running).intersection(connection.wait(running)):
            process, cores = running.pop(ended)
            process.join()
            free = sorted(free + cores)
            failed += [process.name] * bool(process.exitcode)
    return failed


def main() -> None:
    names = [part.__name__ for part in PARTS]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trials", type=int, default=1)
    parser.add_argument("--pages", type=int, default=12, help="in the call whose host is killed")
    parser.add_argument("--deaths", type=int, default=20, help="of that call's host")
    parser.add_argument("--loss", type=float, nargs="+", default=[0, 0.1],
                        help="for relay and mouth_to_ear")
    for name, choices in (("browsers", ["chromium", "firefox"]), ("only", names),
                          ("systems", ["Lanternhall", "Janus"])):
        parser.add_argument(f"--{name}", nargs="+", choices=choices, default=choices)
    options = parser.parse_args()
    print(f"Round trips take {ROUND_TRIP_MS} ms, but for glass to glass.", flush=True)
    failed = run_side_by_side([
        (part, argparse.Namespace(**vars(options) | {"browsers": [kind], "loss": [loss]}))
        for part, (_, in_each) in PARTS.items() if part.__name__ in options.only
        for kind in (options.browsers if in_each else ["chromium"])
        for loss in (options.loss if part in AT_EACH_LOSS else [0])])
    if failed:
        raise SystemExit(f"These failed: {', '.join(failed)}.")


if __name__ == "__main__":
    main()
