"""What one browser's processes cost among programs, as a leaf and as a relay."""

import argparse
import os
import re
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

from harness import now, wait_until
from harness.peer import Peer
from harness.tabs import Tab, TabCall, family_of

from .browser_rig import (SETTLE_S, UNATTENDED, WINDOW_S, Results, clip, meeting, speech,
                          start_with_a_program, stream, switch_off)

CAMERAS, CHILDREN = 9, 8
# Newcomers measure their uplinks with megabytes of padding, which their parent has to receive.
MEASURED_WITHIN_S = 30
_SHOWN = """[...document.querySelectorAll(".tile :is(canvas, video)")].filter(
  (one) => one.videoWidth ?? one.width).length"""
_STOP_PLAYING = 'import("./bundle/page.js").then(({ media }) => media.close())'


def thread_seconds(tab: Tab) -> dict[str, float]:
    """By name and id."""
    seconds = {}
    for pid in family_of(tab.browser.process.pid):
        with suppress(OSError):
            for thread in Path(f"/proc/{pid}/task").iterdir():
                with suppress(OSError):
                    name = f"{(thread / 'comm').read_text().strip()} {thread.name}"
                    seconds[name] = int((thread / "schedstat").read_text().split()[0]) / 1e9
    return seconds


def cpu_percent(tab: Tab) -> float:
    """Of a core, for the whole browser. THREADS=1 prints each thread's."""
    with tab.undisturbed():
        before, began = thread_seconds(tab), now()
        time.sleep(WINDOW_S)
        spent = {name: 100 * (seconds - before.get(name, 0)) / (now() - began)
                 for name, seconds in thread_seconds(tab).items()}
    if os.environ.get("THREADS"):
        print(", ".join(f"{re.sub(r' [0-9]+$', '', name)} {percent:.1f}" for name, percent
                        in Counter(spent).most_common() if percent >= 0.5), flush=True)
    return sum(spent.values())


def gather(call: TabCall, kind: str, places: int) -> Tab:
    """One program talks at 720 lines and 1,400 kbit/s, and eight send 180 lines at 140."""
    tab = call.open_browser(kind)
    small, large = clip(call.folder, "320x180", 140), clip(call.folder, "1280x720", 1400)
    fibre = UNATTENDED | {"uplink_kbps": 200_000, "max_children": CAMERAS + places}
    start_with_a_program(call, **fibre)
    if places > 1:  # or the tab would be the backup
        call.add_native("backup", None, **fibre).request("watch", tiles=0).acked()
    for number in range(CAMERAS):
        video, audio = (f"127.2.0.{host}:{5004 + 2 * number}" for host in (99, 98))
        peer = call.add_native(f"camera{number}", None, video_in=video, audio_in=audio,
                               max_children=0, **UNATTENDED)
        peer.request("watch", tiles=0).acked()
        stream(call, small if number else large, video)
        if number == 0:
            stream(call, speech(call.folder / "speech.opus"), audio)
    tab.in_preview = switch_off("microphone", "camera")
    tab.resize(1920, 1080)
    return call.enter(tab)


def frames_a_second(tab: Tab) -> float:
    def frames() -> int:
        return sum(row["framesDecoded"] for row in tab.all_statistics().values())

    before, began = frames(), now()
    time.sleep(3)
    return (frames() - before) / (now() - began)


def leaf(options: argparse.Namespace) -> Results:
    results: Results = {}
    for kind in options.browsers:
        with meeting(0) as call:
            tab = gather(call, kind, places=2)
            wait_until(lambda: bool(tab.evaluate(_SHOWN) == CAMERAS), "nine pictures")
            time.sleep(2 * SETTLE_S)
            name = f"A leaf in {kind} that watches nine"
            results[f"{name}, % of a core"] = [cpu_percent(tab) for _ in range(options.trials)]
            results[f"{name}, frames a second"] = [frames_a_second(tab)]
            assert not call.children(tab)
    return results


def adopt(call: TabCall, tab: Tab, children: list[Peer]) -> bool:
    for child in children:
        if child.parent_name != tab.name:
            child.request("move", to=tab.name)
    time.sleep(2)
    return len(call.children(tab)) == len(children)


def relay_figures(call: TabCall, tab: Tab, children: list[Peer]) -> dict[str, float]:
    def frames() -> int:
        return sum(child.stats()["framesReceived"] for child in children)

    before, began = frames(), now()
    return {"% of a core": cpu_percent(tab),
            "each child's frames a second": (frames() - before) / CHILDREN / (now() - began),
            "children": len(call.children(tab))}


def relay(options: argparse.Namespace) -> Results:
    """It plays nothing. Each of its children watches all nine cameras."""
    results: Results = {}
    for kind in options.browsers:
        for loss in options.loss:
            with meeting(loss) as call:
                tab = gather(call, kind, places=1)
                time.sleep(SETTLE_S)
                children = [call.add_native(f"child{number}", None, max_children=0, **UNATTENDED)
                            for number in range(CHILDREN)]
                tab.evaluate(_STOP_PLAYING)
                wait_until(lambda: adopt(call, tab, children), "eight children", 60)
                for when, wait_s in ("at first", SETTLE_S), ("later", MEASURED_WITHIN_S):
                    time.sleep(wait_s)
                    name = f"A relay of eight in {kind} at {loss:.0%} loss, {when}"
                    for _ in range(options.trials):
                        for figure, value in relay_figures(call, tab, children).items():
                            results.setdefault(f"{name}, {figure}", []).append(value)
    return results
