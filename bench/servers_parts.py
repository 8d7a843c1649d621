"""The parts of the servers' benchmark: each server, and each machine of the load.

They exchange no messages. Each starts its clock when the last server's metrics show all calls."""

import argparse
import json
import math
import os
import subprocess
import sys
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any
from urllib.request import ProxyHandler, build_opener

from harness import BUILD, PROGRAM, ROOT, Loopback, now, sleep_until

from .rtp_load import memory_mib

DEPUTIES = 2  # as in real calls
WRITE_EVERY_S = 10
HOST_LIVES_S = 1800
WARM_UP_S = 19  # in which rendezvous_load starts its anchors
PORT, HTTP_PORT, METRICS_PORT = 7100, 8080, 9710

Second = dict[str, Any]  # what one part saw in it


def metrics_of(ip: str, port: int = METRICS_PORT) -> dict[str, float]:
    """Empty while that server is down."""
    try:
        page = build_opener(ProxyHandler({})).open(f"http://{ip}:{port}/metrics", timeout=5)
        lines = [line.split() for line in page.read().decode().splitlines() if line[0] != "#"]
    except OSError:
        return {}
    return {name.removeprefix("lanternhall_rendezvous_"): float(value) for name, value in lines}


def cpu_seconds(pid: int) -> float:
    """Of the threads that have ended, too."""
    return sum(map(int, Path(f"/proc/{pid}/stat").read_text().split()[13:15])) / 100


def machine_seconds() -> dict[str, float]:
    """Of the cores that this process may use."""
    cores = {f"cpu{number}" for number in os.sched_getaffinity(0)}
    lines = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    ticks = [sum(int(words[column]) for words in lines if words[0] in cores) / 100
             for column in range(1, 9)]
    return {"idle_s": ticks[3] + ticks[4], "stolen_s": ticks[7]}


class Plan:
    def __init__(self, options: argparse.Namespace, ips: list[str], folder: str) -> None:
        self.options, self.ips, self.folder = options, ips, folder
        self.fronts: int = options.fronts if options.machines else 0
        self.load_machines = len(options.machines) - len(ips) if options.machines else 1
        self.addresses = [f"{ip}:{PORT}" for ip in ips]
        self.hosts, self.seekers = options.processes
        self.calls_each = math.ceil(options.calls / self.hosts)
        self.stored_each = options.stored // self.hosts
        self.key = Path(folder, "key")
        self.key.touch(0o600)
        self.key.write_text(f"lanternhall-keeper-1 {'5a' * 32}\n")

    def until(self, phase: str, is_over: Callable[[], bool]) -> Iterator[str]:
        """Gives up quietly, so that what was measured is kept. The report then finds no end."""
        given_up = now() + self.options.patience
        while not is_over() and now() < given_up:
            time.sleep(0.5)
            yield phase

    def all_serve(self) -> bool:
        return all(metrics_of(ip).get("keeper_serving") for ip in self.ips)

    def are_open(self) -> bool:
        calls = self.hosts * (self.calls_each + self.stored_each)
        return bool(metrics_of(self.ips[-1]).get("keeper_records", 0) >= calls)

    def seconds(self) -> Iterator[str]:
        """The phase of each second, as it ends."""
        each = self.options.seconds
        phases = ["warm-up"] * WARM_UP_S + ["calm"] * each
        if len(self.ips) > 1:
            phases += ["one dead"] * each + ["returning"] * 2 * each
        began = now()
        for number, phase in enumerate(phases, 1):
            sleep_until(began + number)
            yield phase

    def server_command(self, place: int) -> list[object]:
        ip = "0.0.0.0" if self.fronts and not self.ips[0].startswith("127.") else self.ips[place]
        command = [PROGRAM, "rendezvous", "--listen", f"{ip}:{PORT}", "--http", f"{ip}:{HTTP_PORT}",
                   "--metrics", f"{ip}:{METRICS_PORT}", "--page-dir", ROOT / "meet/page",
                   "--key-file", self.key, "--state-dir", f"{self.folder}/{place}",
                   "--threads", self.options.threads]
        if len(self.ips) > 1:
            command += ["--servers", ",".join(self.addresses), "--position", place + 1,
                        "--urls", ",".join(f"http://{ip}:{HTTP_PORT}" for ip in self.ips),
                        "--page-url", "http://localhost"]
        return command

    def front_commands(self, place: int) -> list[list[object]]:
        ip = self.ips[place]
        inside = ip if ip.startswith("127.") else "127.0.0.1"
        listen = ip if ip == inside else "0.0.0.0"
        return [[BUILD / "load_front", f"{listen}:{PORT + 1 + n}", f"{inside}:{PORT}",
                 f"{inside}:{HTTP_PORT}"] for n in range(self.fronts)]

    def front_of(self, number: int) -> int:
        return 1 + number % self.fronts if self.fronts else 0

    def host_command(self, number: int) -> list[object]:
        calls, front = self.calls_each, self.front_of(number)
        return [BUILD / "keeper_load", calls, calls / WRITE_EVERY_S, *self.addresses,
                "--block", 1 + number, "--front", front, "--deputies", DEPUTIES,
                "--stored", self.stored_each, "--deaths", calls / HOST_LIVES_S,
                "--loss", self.options.loss, "--round-trip-ms", 40,
                "--page-calls", self.options.pages // (1 + DEPUTIES) // self.hosts,
                "--http", *(f"{ip}:{PORT + front if front else HTTP_PORT}" for ip in self.ips)]

    def seeker_command(self, number: int) -> list[object]:
        return [BUILD / "rendezvous_load", math.ceil(self.options.calls / self.seekers),
                self.options.joins / self.seekers, 1 + self.hosts + number, self.front_of(number),
                *self.addresses]


def play_server(plan: Plan, place: int) -> list[Second]:
    """The first is killed and returns, since it knows the members of every call. The last is then
    killed too, so that the entries are read back with the one that returned."""
    seconds: list[Second] = []
    with Loopback() as network:
        def start(command: list[object]) -> subprocess.Popen[bytes]:
            return network.spawn(command, stderr=sys.stderr.buffer)

        def note(phase: str) -> None:
            second: Second = {"part": f"server {place + 1}", "phase": phase, "at": time.time()}
            if server.poll() is None and (metrics := metrics_of(plan.ips[place])):
                second |= {"metrics": metrics, "cpu_s": cpu_seconds(server.pid),
                           "fronts_s": sum(cpu_seconds(front.pid) for front in fronts),
                           "mib": memory_mib(server.pid)["VmRSS"], **machine_seconds()}
            seconds.append(second)

        def is_left_alone() -> bool:
            votes = [second.get("metrics", {}).get("keeper_votes_total")
                     for second in seconds[-30:]]
            return bool(votes[0] == votes[-1] and seconds[-len(votes)]["phase"] == "reading")

        fronts = [start(command) for command in plan.front_commands(place)]
        server = start(plan.server_command(place))
        for phase in plan.until("opening", plan.are_open):
            note(phase)
        if not plan.are_open():
            return seconds
        dies_at = WARM_UP_S + plan.options.seconds
        for number, phase in enumerate(plan.seconds(), 1):
            note(phase)
            if place == 0 and len(plan.ips) > 1 and number == dies_at:
                server.kill()
                server.wait()
            if place == 0 and number == dies_at + plan.options.seconds:
                server = start(plan.server_command(place))
        for phase in plan.until("reading", lambda: place == 2 or is_left_alone()):
            note(phase)
    return seconds


def play_load(plan: Plan, place: int) -> list[Second]:
    seconds: list[Second] = []
    lines: list[bytes] = []
    readers: list[threading.Thread] = []
    with Loopback() as network:
        def start(command: list[object]) -> subprocess.Popen[bytes]:
            process = network.spawn(command, subprocess.PIPE, subprocess.PIPE, sys.stderr.buffer)
            assert process.stdout
            output = open(process.stdout.fileno(), "rb", closefd=False)
            readers.append(threading.Thread(target=lines.extend, args=(output,), daemon=True))
            readers[-1].start()
            return process

        def note(phase: str, **more: object) -> None:
            counts: dict[str, Counter[int]] = defaultdict(Counter)
            for line in [lines.pop(0) for _ in range(len(lines))]:
                for name, value in (json.loads(line) if line.endswith(b"\n") else {}).items():
                    counts[name].update(map(round, value if isinstance(value, list) else [value]))
            seconds.append({"part": f"load {place + 1}", "phase": phase, "at": time.time(),
                            "samples": {name: list(each.items()) for name, each in counts.items()},
                            **machine_seconds(), **more})

        for phase in plan.until("starting", plan.all_serve):
            note(phase)
        hosts = [start(plan.host_command(n)) for n in range(place, plan.hosts, plan.load_machines)]
        for phase in plan.until("opening", plan.are_open):
            note(phase)
        if not plan.are_open():
            return seconds
        seekers = [start(plan.seeker_command(n))
                   for n in range(place, plan.seekers, plan.load_machines)]
        for phase in plan.seconds():
            note(phase, cpu_s=sum(cpu_seconds(process.pid) for process in hosts + seekers))
        wrong = sum(seeker.poll() is not None for seeker in seekers)
        for seeker in seekers:
            seeker.kill()
        time.sleep(1)  # for the last server's clock
        for host in hosts:
            assert host.stdin
            host.stdin.close()
        for phase in plan.until("reading", lambda: not any(each.is_alive() for each in readers)):
            note(phase)
        note("reading", wrong=wrong, hosts=plan.hosts)
    return seconds
