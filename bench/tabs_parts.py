"""The parts of the tabs' benchmark: each server with its front, and each machine of the load.

They exchange no messages, and keep step by the date."""

import argparse
import json
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from harness import ROOT, Loopback

from .rtp_load import memory_mib
from .servers_parts import (HTTP_PORT, METRICS_PORT, PORT, Second, machine_seconds, metrics_of)

HTTPS_PORT = 8443
PAGE_URL = f"https://localhost:{HTTPS_PORT}"
SAMPLES = ROOT / "packaging/samples"
SETTLING_S = 45  # in which tabs close the sockets that they needed only to join
ENDING_S = 3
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


class Plan:
    def __init__(self, options: argparse.Namespace, ips: list[str], folder: Path) -> None:
        self.options, self.ips, self.folder = options, ips, folder
        self.key, self.certificate = folder / "key", folder / "certificate.pem"
        self.key.touch(0o600)
        self.key.write_text(f"lanternhall-keeper-1 {'5a' * 32}\n")
        self.certificate.write_bytes(subprocess.run(
            "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout - "
            "-subj /CN=localhost -addext subjectAltName=DNS:localhost".split(),
            capture_output=True, check=True).stdout)
        self.phases = (["arriving"] * options.arrive_s + ["settling"] * SETTLING_S
                       + ["calm"] * options.seconds + ["one dead"] * options.dead_s
                       + ["returning"] * (options.return_s if options.dead_s else 0))

    def seconds(self) -> Iterator[tuple[int, str]]:
        """The phase of each second, as it ends."""
        for number, phase in enumerate(self.phases):
            time.sleep(max(0, self.options.start_at + number + 1 - time.time()))
            yield number, phase

    def socket_of(self, place: int) -> str:
        return f"{self.folder}/{place}.socket"

    def server_command(self, place: int) -> list[object]:
        ip, options = self.ips[place], self.options
        ways_in: dict[str, list[object]] = {
            "gateway": ["--https", f"{ip}:{HTTPS_PORT}", "--certificate", self.certificate],
            "caddy-by-tcp": []}
        way_in = ways_in.get(options.front, ["--http-socket", self.socket_of(place)])
        return [options.program, "rendezvous", "--listen", f"{ip}:{PORT}",
                "--http", f"{self.local_ip(place)}:{HTTP_PORT}", *way_in,
                "--metrics", f"{ip}:{METRICS_PORT}", "--page-dir", options.page,
                "--key-file", self.key, "--state-dir", self.folder / str(place),
                "--servers", ",".join(f"{each}:{PORT}" for each in self.ips),
                "--position", place + 1, "--page-url", PAGE_URL,
                "--urls", ",".join(f"https://{each}:{HTTPS_PORT}" for each in self.ips),
                # A machine of the load is one address with thousands of homes.
                "--new-calls-per-hour", 1_000_000,
                *(["--threads", options.threads] if options.threads else [])]

    def local_ip(self, place: int) -> str:
        return self.ips[place] if self.ips[place].startswith("127.") else "127.0.0.1"

    def proxy_command(self, place: int) -> list[object]:
        file, ip = self.folder / f"proxy-{place}", self.ips[place]
        if self.options.front == "haproxy":
            text = (SAMPLES / "haproxy.cfg").read_text()
            for sample, own in {":::443 v4v6": f"{ip}:{HTTPS_PORT}",
                                "/etc/haproxy/certificate.pem": self.certificate,
                                "/run/lanternhall/http.socket": self.socket_of(place),
                                "user haproxy": "", "group haproxy": ""}.items():
                text = text.replace(sample, str(own))
            file.write_text(text)
            return ["haproxy", "-f", file]
        upstream = (f"unix/{self.socket_of(place)}" if self.options.front == "caddy"
                    else f"{self.local_ip(place)}:{HTTP_PORT}")
        file.write_text(CADDYFILE.format(port=HTTPS_PORT, ip=ip, certificate=self.certificate,
                                         upstream=upstream))
        return ["env", f"HOME={self.folder}", "caddy", "run", "--adapter", "caddyfile",
                "--config", file]

    def load_command(self, number: int) -> list[object]:
        options = self.options
        homes = ["--first-home", f"127.{3 + number}.0.1", "--homes", 60_000]
        return [options.load, PAGE_URL, "--page-dir", options.page,
                "--page-addresses", *(f"{ip}:{HTTPS_PORT}" for ip in self.ips),
                "--calls", options.calls // options.processes,
                "--waiting", options.waiting // options.processes,
                "--arrive-s", options.arrive_s, "--seconds", len(self.phases),
                "--seed", options.seed + number, *([] if options.machines else homes),
                # Through a proxy a browser uses HTTP/2, and so one connection.
                *(["--page-connections", 6] if options.front == "gateway" else []),
                *options.load_options.split()]


def play_server(plan: Plan, place: int) -> list[Second]:
    """The first machine dies and returns. The last is then stopped, so that the logs are read back
    with the one that returned."""
    seconds: list[Second] = []
    with Loopback() as network:
        def start() -> dict[str, subprocess.Popen[bytes]]:
            commands = {"server": plan.server_command(place)}
            if plan.options.front != "gateway":
                commands["proxy"] = plan.proxy_command(place)
            return {name: network.spawn(command, stderr=sys.stderr.buffer)
                    for name, command in commands.items()}

        def note(phase: str) -> None:
            second: Second = {"part": f"server {place + 1}", "phase": phase, "at": time.time(),
                              "metrics": metrics_of(plan.ips[place]), **machine_seconds()}
            for name, process in running.items():
                second |= {f"{name}_s": cpu_seconds(process.pid),
                           f"{name}_mib": memory_mib(process.pid)["VmRSS"]}
            seconds.append(second)

        running = start()
        time.sleep(max(0, plan.options.start_at - time.time()))
        note("empty")
        for number, phase in plan.seconds():
            if running:
                note(phase)
            is_dead = place == 0 and plan.phases[number + 1:][:1] == ["one dead"]
            while is_dead and running:
                running.popitem()[1].kill()
            if not is_dead and not running:
                running = start()
        time.sleep(ENDING_S)
        reading_ends = time.time() + plan.options.patience
        while time.time() < reading_ends and not (place == 2 and plan.options.dead_s):
            if (plan.folder / "read").exists():
                break
            time.sleep(0.5)
    return seconds


def play_load(plan: Plan, place: int, machines: int) -> list[Second]:
    time.sleep(max(0, plan.options.start_at - time.time()))
    numbers = range(place, plan.options.processes, machines)
    files = [plan.folder / f"load-{number}" for number in numbers]
    with Loopback() as network:
        loads = []
        for number, file in zip(numbers, files):
            with file.open("wb") as output:
                loads.append(network.spawn(plan.load_command(number), stdout=output,
                                           stderr=sys.stderr.buffer))
        for load in loads:
            load.wait()
    (plan.folder / "read").touch()  # for servers on this machine
    seconds = []
    for number, file in zip(numbers, files):
        lines = [json.loads(line) for line in file.read_text().splitlines()]
        phases = plan.phases + ["reading"] * len(lines)
        seconds += [line | {"part": f"load {number + 1}", "phase": phase}
                    for line, phase in zip(lines, phases)]
    return seconds
