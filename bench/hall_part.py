"""One machine's part in a large call of real browsers. It takes no commands from the others.

Machine 0 runs the server, and later the better peer. Each other machine runs one Chromium. The
first of those starts the meeting, and serves its link to the rest.
"""

import argparse
import gzip
import json
import shutil
import tempfile
import threading
import urllib.request
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any, Self

from harness import Loopback, Peer, now, sleep_until, wait_until
from harness.tabs import LOADS_WITHIN_S, Tab, TabCall, family_of

from . import hall_plan as timetable
from .browser_rig import UNATTENDED, switch_off
from .hall_plan import Fault, Plan, name_of

CAMERA = "testsrc2=640x360:30"
SPEECH = "speech.wav"
LINK_PORT = 8081
STEP_S = 1
KEPT_FIGURES = {"packetsReceived", "totalSamplesReceived", "concealedSamples", "longestPacketGap",
                "framesDecoded", "freezeCount", "totalFreezesDuration"}


class CallElsewhere(TabCall):
    """Another machine runs its server."""

    def __enter__(self) -> Self:
        self._pump.__enter__()
        return self


def serve_link(link: str, folder: Path) -> None:
    folder.mkdir()
    (folder / "link").write_text(link)
    handler = partial(SimpleHTTPRequestHandler, directory=folder)
    server = ThreadingHTTPServer(("", LINK_PORT), handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()


def fetch_link(host: str) -> str:
    def attempt() -> str:
        with suppress(OSError), urllib.request.urlopen(f"http://{host}:{LINK_PORT}/link") as answer:
            return str(answer.read().decode())
        sleep_until(now() + STEP_S)
        return ""

    return wait_until(attempt, "the meeting's link", LOADS_WITHIN_S)


def cpu_ticks(tab: Tab) -> dict[str, int]:
    """Of the browser's live processes, and of the whole machine."""
    browser = 0
    for pid in family_of(tab.browser.process.pid):
        with suppress(OSError):
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
            browser += int(fields[11]) + int(fields[12])
    machine = [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
    return {"browser": browser, "idle": machine[3] + machine[4], "stolen": machine[7],
            "all": sum(machine)}


def record_of(peer: Peer) -> dict[str, Any]:
    return {"name": peer.name,
            "runs": [{"started_at": run.started_at, "stopped_at": run.stopped_at,
                      "had_state": run.had_state, "events": run.events} for run in peer.runs],
            "requests": {key: vars(request) for key, request in peer.requests.items()}}


class Guest:
    """One browser, which follows the timetable and notes its page's figures every second."""

    def __init__(self, call: TabCall, plan: Plan, number: int, media: Path) -> None:
        self.plan, self.number = plan, number
        self.link = ""
        self.samples: list[Any] = []
        self.deaths: list[dict[str, Any]] = []
        for picture in media.glob("*.y4m"):
            (call.folder / picture.name).symlink_to(picture.resolve())
        call.camera = CAMERA
        call.chromium_flags = [f"use-file-for-fake-audio-capture={(media / SPEECH).resolve()}"]
        self.tab = call.open_browser("chromium", name=name_of(number))
        self.tab.in_preview = "" if plan.talks(number) else switch_off("microphone")

    def play(self, start: float) -> None:
        steps: list[tuple[float, Callable[[], object]]] = [
            *((fault.at_s, partial(self._meet, fault)) for fault in self.plan.faults()),
            *((at_s, self._chat) for at_s in self.plan.chat_times_s(self.number)),
            *((at_s - 0.1, self._sample) for at_s in range(STEP_S, int(self.plan.end_s), STEP_S))]
        if not self.tab.runs:
            sleep_until(start + self.plan.arrival_s(self.number))
            self.tab.join(self.link)
        for at_s, step in sorted(steps, key=lambda step: step[0]):
            # What fell due while the browser was dead or loading is left out.
            if start + at_s > now() - STEP_S:
                sleep_until(start + at_s)
                step()
        sleep_until(start + self.plan.end_s)

    def _sample(self) -> None:
        rows = [{"track": track, "name": name} | {key: row[key] for key in KEPT_FIGURES & {*row}}
                for (track, name), row in self.tab.all_statistics().items() if name]
        self.samples.append({"at": now(), "run": len(self.tab.runs), "rows": rows,
                             "cpu": cpu_ticks(self.tab)})

    def _chat(self) -> None:
        if self.tab.state in ("connected", "recovering"):
            self.tab.chat()

    def _meet(self, fault: Fault) -> None:
        hosts = self.tab.host_name == self.tab.name
        is_chosen = self.number in self.plan.chosen(fault)
        if fault.kind == "crowd" and is_chosen:
            self.tab.request("move", to=timetable.BETTER_PEER)
        elif hosts if fault.kind == "host" else fault.kind == "cull" and is_chosen and not hosts:
            died_at = self.tab.kill()
            self.deaths.append({"kind": fault.kind, "number": fault.number, "at": died_at})
            sleep_until(died_at + timetable.DEAD_FOR_S)
            self.tab.start_browser()
            self.tab.join(self.link)


def play_guest(call: TabCall, plan: Plan, options: argparse.Namespace) -> dict[str, Any]:
    guest = Guest(call, plan, options.index - 1, options.media)
    if guest.number == 0:
        wait_until(partial(is_serving, call.server.url), "the server", LOADS_WITHIN_S)
        guest.link = call.enter(guest.tab).link
        serve_link(guest.link, call.folder / "served")
    else:
        guest.link = fetch_link(options.hosts[1])
    failure = ""
    try:
        guest.play(options.start)
    except (AssertionError, OSError) as error:  # the verdict reports it, with the record so far
        failure = repr(error)
    return record_of(guest.tab) | {"samples": guest.samples, "deaths": guest.deaths,
                                   "failure": failure}


def is_serving(url: str) -> bool:
    with suppress(OSError), urllib.request.urlopen(f"{url}healthz"):
        return True
    return False


def play_server(call: TabCall, plan: Plan, options: argparse.Namespace) -> dict[str, Any]:
    call.invite = fetch_link(options.hosts[1])
    joins = next(fault for fault in plan.faults() if fault.kind == "better peer")
    sleep_until(options.start + joins.at_s)
    peer = call.add_native(timetable.BETTER_PEER, None, max_children=timetable.ITS_SLOTS,
                           region=None, uplink_kbps=None, **UNATTENDED)
    most_booked = 0
    while now() < options.start + plan.end_s:
        stats = peer.stats()
        most_booked = max(most_booked, len(stats["children"]) + stats["reserved"])
        sleep_until(now() + 0.1)
    record = record_of(peer)
    for run in record["runs"]:
        run["events"] = [event for event in run["events"] if event["event"] != "stats"]
    return record | {"most_booked": most_booked, "failure": ""}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--machines", type=Path, required=True, help="one host on each line")
    parser.add_argument("--index", type=int, required=True, help="this machine's line, from 0")
    parser.add_argument("--start", type=float, required=True, help="Unix time of the first arrival")
    parser.add_argument("--media", type=Path, default=Path("media"))
    parser.add_argument("--results", type=Path, default=Path("results"))
    Plan.declare(parser)
    options = parser.parse_args()
    options.hosts = options.machines.read_text().split()
    plan = Plan.of(options, len(options.hosts) - 1)
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder, Loopback() as network:
        kind = CallElsewhere if options.index else TabCall
        with kind(Path(folder), network, listen="0.0.0.0", host_name=options.hosts[0]) as call:
            record = (play_guest if options.index else play_server)(call, plan, options)
            record |= {"start": options.start, "ended_at": now(), "plan": vars(plan)}
            options.results.mkdir(parents=True, exist_ok=True)
            (options.results / f"{options.index}.hall.gz").write_bytes(
                gzip.compress(json.dumps(record).encode()))
            if options.index == 0:
                shutil.copy(call.server.log, options.results / "server.log")
            sleep_until(now() + STEP_S)  # so that nobody's record shows the others' ending


if __name__ == "__main__":
    main()
