"""The parts of the tabs' benchmark: each server with its front, and each machine of the load.

They exchange no messages, and keep step by the date."""

import argparse
import json
import os
import subprocess
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

from harness import ROOT, Loopback

from .rtp_load import memory_mib
from .servers_parts import (HTTP_PORT, METRICS_PORT, PORT, Second, machine_seconds, metrics_of)

HTTPS_PORT = 8443
PAGE_URL = f"https://localhost:{HTTPS_PORT}"
SAMPLES = ROOT / "packaging/samples"
SETTLING_S = 45  # in which tabs close the sockets that they needed only to join
SERVERS = 3  # of a group
ENDING_S = 12  # in which the last lines are answered
READERS_PAUSE_S = 40  # the longest time in which one who is still to read may hold no socket
# Nothing here may ask a certificate authority, or open a port for administration.
CADDYFILE = """{{
    auto_https off
    admin off
    log {{
        output discard
    }}
}}
https://:{port} {{
    bind {ip}
    tls {certificate} {certificate}
    reverse_proxy {upstream}
}}
"""


def cpu_seconds(pid: int) -> float:
    """By the clock that clock_getcpuclockid(3) names, which is finer than /proc's ticks."""
    return time.clock_gettime(~pid << 3 | 2)


def make_certificate() -> bytes:
    return subprocess.run(
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout - "
        "-subj /CN=localhost -addext subjectAltName=DNS:localhost".split(),
        capture_output=True, check=True).stdout


class Plan:
    """A server's place counts through the groups. `ips` are those of the servers' machines."""

    def __init__(self, options: argparse.Namespace, ips: list[str], folder: Path) -> None:
        self.options, self.ips, self.folder = options, ips, folder
        self.places = range(SERVERS * len(options.weights))
        self.certificate = options.certificate or folder / "certificate.pem"
        if not options.certificate:
            self.certificate.write_bytes(make_certificate())
        self.groups_file = folder / "groups"
        self.groups_file.write_text("".join(
            f"{weight} {self.names(group)} {self.urls(group)}\n"
            for group, weight in enumerate(options.weights)))
        self.phases = (["earlier"] * options.earlier_s + ["arriving"] * options.arrive_s
                       + ["settling"] * SETTLING_S
                       + ["calm"] * options.seconds + ["one dead"] * options.dead_s
                       + ["returning"] * (options.return_s if options.dead_s else 0))
        if options.again:
            self.phases = []

    def machine_of(self, place: int) -> int:
        group, position = divmod(place, SERVERS)
        return int(group // self.options.servers_each * SERVERS + position)

    def places_on(self, machine: int) -> list[int]:
        return [place for place in self.places if self.machine_of(place) == machine]

    def ip(self, place: int) -> str:
        return self.ips[self.machine_of(place)]

    def port(self, place: int, first: int) -> int:
        return int(first + place // SERVERS % self.options.servers_each)

    def address(self, place: int, first_port: int) -> str:
        return f"{self.ip(place)}:{self.port(place, first_port)}"

    def names(self, group: int, scheme: str = "", first_port: int = PORT) -> str:
        return ",".join(scheme + self.address(place, first_port)
                        for place in self.places[SERVERS * group:][:SERVERS])

    def urls(self, group: int) -> str:
        return self.names(group, "https://", HTTPS_PORT)

    def key_for(self, place: int) -> Path:
        file = self.folder / f"{place}.key"
        file.touch(0o600)
        file.write_text(f"lanternhall-keeper-1 {place // SERVERS + 1:064x}\n")
        return file

    def seconds(self) -> Iterator[tuple[int, str]]:
        """The phase of each second, as it ends."""
        for number, phase in enumerate(self.phases):
            time.sleep(max(0, self.options.start_at + number + 1 - time.time()))
            yield number, phase

    def socket_of(self, place: int) -> str:
        return f"{self.folder}/{place}.socket"

    def server_command(self, place: int) -> list[object]:
        options = self.options
        ip = self.ip(place) if self.ip(place).startswith("127.") else "0.0.0.0"
        udp, http, https, metrics = (self.port(place, first)
                                     for first in (PORT, HTTP_PORT, HTTPS_PORT, METRICS_PORT))
        ways_in: dict[str, list[object]] = {
            "gateway": ["--https", f"{ip}:{https}", "--certificate", self.certificate],
            "caddy-by-tcp": []}
        way_in = ways_in.get(options.front, ["--http-socket", self.socket_of(place)])
        return [options.program, "rendezvous", "--listen", f"{ip}:{udp}",
                "--http", f"{self.local_ip(place)}:{http}", *way_in,
                "--metrics", f"{ip}:{metrics}", "--page-dir", options.page,
                "--key-file", self.key_for(place), "--state-dir", self.folder / str(place),
                "--servers", self.names(place // SERVERS),
                "--position", place % SERVERS + 1, "--page-url", PAGE_URL,
                "--urls", self.urls(place // SERVERS),
                *(["--groups-file", self.groups_file] if len(options.weights) > 1 else []),
                # A machine of the load is one address with thousands of homes.
                "--new-calls-per-hour", 1_000_000,
                *(["--max-connections-per-address", 100_000] if options.machines else []),
                *(["--threads", options.threads] if options.threads else [])]

    def local_ip(self, place: int) -> str:
        return self.ip(place) if self.ip(place).startswith("127.") else "127.0.0.1"

    def proxy_command(self, place: int) -> list[object]:
        file, ip = self.folder / f"proxy-{place}", self.ip(place)
        port = self.port(place, HTTPS_PORT)
        if self.options.front == "haproxy":
            text = (SAMPLES / "haproxy.cfg").read_text()
            for sample, own in {":::443 v4v6": f"{ip}:{port}",
                                "/etc/haproxy/certificate.pem": self.certificate,
                                "/run/lanternhall/http.socket": self.socket_of(place),
                                "user haproxy": "", "group haproxy": ""}.items():
                text = text.replace(sample, str(own))
            file.write_text(text)
            return ["haproxy", "-f", file]
        upstream = (f"unix/{self.socket_of(place)}" if self.options.front == "caddy"
                    else f"{self.local_ip(place)}:{self.port(place, HTTP_PORT)}")
        file.write_text(CADDYFILE.format(port=port, ip=ip, certificate=self.certificate,
                                         upstream=upstream))
        return ["env", f"HOME={self.folder}", "caddy", "run", "--adapter", "caddyfile",
                "--config", file]

    def load_command(self, number: int, ip: str | None) -> list[object]:
        options = self.options
        page_places = self.places if options.page_everywhere else self.places[:SERVERS]
        homes = ["--first-home", f"127.{3 + number}.0.1", "--homes", "60000"]
        if ip:  # a machine has one address
            homes = ["--first-home", ip] if ip.startswith("127.") else []
        return [options.load, PAGE_URL, "--page-dir", options.page,
                "--page-addresses", *(self.address(place, HTTPS_PORT) for place in page_places),
                *(["--read-again", self.folder / f"load-{number}"] if options.again else
                  ["--calls", len(range(number, options.calls, options.processes)),
                   "--waiting", options.waiting // options.processes]),
                "--earlier-s", options.earlier_s, "--patience-s", options.patience,
                "--arrive-s", options.arrive_s, "--seconds", len(self.phases),
                "--seed", options.seed + number, *homes,
                # Through a proxy a browser uses HTTP/2, and so one connection.
                *(["--page-connections", 6] if options.front == "gateway" else []),
                *(["--round-trip-ms", 0] if number < options.near else []),
                *options.load_options.split()]


def play_servers(plan: Plan, machine: int) -> list[Second]:
    """The first server of each group dies and returns. The third is then stopped, so that the logs
    are read back with the one that returned."""
    seconds: list[Second] = []
    places = plan.places_on(machine)
    position = machine % SERVERS
    with Loopback() as network:
        def start() -> list[tuple[str, subprocess.Popen[bytes]]]:
            commands = [("server", plan.server_command(place)) for place in places]
            if plan.options.front != "gateway":
                commands += [("proxy", plan.proxy_command(place)) for place in places]
            return [(name, network.spawn(command, stderr=sys.stderr.buffer))
                    for name, command in commands]

        def metrics() -> dict[str, float]:
            """Their sums, unless one does not answer."""
            each = [metrics_of(plan.ip(place), plan.port(place, METRICS_PORT)) for place in places]
            if not all(each):
                return {}
            return {name: sum(one[name] for one in each) for name in each[0]} | {
                "most_pages": max(one["pages"] for one in each)}

        def note(phase: str) -> None:
            used: dict[str, float] = defaultdict(float)
            for name, process in running:
                used[f"{name}_s"] += cpu_seconds(process.pid)
                used[f"{name}_mib"] += memory_mib(process.pid)["VmRSS"]
            seconds.append({"part": f"server {machine // SERVERS + 1:2}{'abc'[position]}",
                            "phase": phase, "at": time.time(),
                            "cores": len(os.sched_getaffinity(0)),
                            **machine_seconds(), **used, "metrics": metrics()})

        running = start()
        time.sleep(max(0, plan.options.start_at - time.time()))
        note("empty")
        for number, phase in plan.seconds():
            if running:
                note(phase)
            is_dead = position == 0 and plan.phases[number + 1:][:1] == ["one dead"]
            while is_dead and running:
                running.pop()[1].kill()
            if not is_dead and not running:
                running = start()
        time.sleep(ENDING_S)
        reading_ends = time.time() + plan.options.patience
        empty_for = 0
        while time.time() < reading_ends and not (position == 2 and "one dead" in plan.phases):
            # A server that is too busy to answer is not empty.
            if (empty_for := empty_for + 1 if metrics().get("pages") == 0 else 0) > READERS_PAUSE_S:
                break
            time.sleep(1)
    return seconds


def merged(lines: list[Second]) -> Second:
    """What a machine's processes said of one second."""
    counts: Counter[str] = Counter()
    times: dict[str, list[int]] = {}
    for line in lines:
        counts.update(line["counts"])
        for name, values in line["times_ms"].items():
            times.setdefault(name, []).extend(values)
    return {"counts": counts, "times_ms": times, "at": max(line["at"] for line in lines),
            "lag_ms": max(line["lag_ms"] for line in lines), "processes": len(lines),
            **{name: sum(line[name] for line in lines)
               for name in ("tabs", "connected", "sockets", "cpu_s")}}


def play_load(plan: Plan, place: int, machines: int, ip: str | None = None) -> list[Second]:
    time.sleep(max(0, plan.options.start_at - time.time()))
    numbers = range(place, plan.options.processes, machines)
    files = [plan.folder / f"{'again' if plan.options.again else 'load'}-{number}"
             for number in numbers]
    with Loopback() as network:
        loads = []
        for number, file in zip(numbers, files):
            with file.open("wb") as output:
                loads.append(network.spawn(plan.load_command(number, ip), stdout=output,
                                           stderr=sys.stderr.buffer))
        for load in loads:
            load.wait()
    outputs = [[json.loads(line) for line in file.read_text().splitlines()] for file in files]
    for number, lines in zip(numbers, outputs):
        for line in lines if number < plan.options.near else []:
            line["times_ms"] = {f"near {name}": ms for name, ms in line.get("times_ms", {}).items()}
    part = {"part": f"load {place + 1}"}
    seconds = [merged(list(lines)) | part | {"phase": phase}
               for phase, *lines in zip(plan.phases, *outputs) if all("tabs" in x for x in lines)]
    verdicts = [line | part | {"phase": "read"} for lines in outputs for line in lines
                if "lost" in line or "outcome" in line]
    return [*seconds, *verdicts, part | {"phase": "read", "expected": plan.options.processes}]
