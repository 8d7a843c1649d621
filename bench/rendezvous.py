"""Three rendezvous processes under a fleet's refreshes and joins, and with one of them killed."""

import argparse
import json
import math
import subprocess
from collections.abc import Sequence
from tempfile import TemporaryDirectory
from typing import IO

from harness import BUILD, PROGRAM, Loopback, now

from .rtp_load import cpu_seconds, memory_mib
from .trials import Spread, print_table, print_target

SERVERS = 3
LOAD_PROCESSES = 6  # so that the servers are what is measured
TARGET_P99_MS = 20


def measure(
    name: str, loads: Sequence[IO[bytes]], servers: Sequence[subprocess.Popen[bytes]], seconds: int
) -> tuple[Spread, list[object]]:
    began, cpu_before = now(), [cpu_seconds(server.pid) for server in servers]
    lines = [json.loads(load.readline()) for _ in range(seconds) for load in loads]
    took = now() - began
    busiest = max(cpu_seconds(server.pid) - before for server, before in zip(servers, cpu_before))
    assert not any(line["wrong"] for line in lines), "a server gave a wrong answer"
    joins = Spread.of(micros / 1000 for line in lines for micros in line["join_us"])
    return joins, [
        name, round(sum(line["requests"] for line in lines) / took), round(joins.n / took),
        sum(line["failed"] for line in lines),
        *(f"{ms:.2f}" for ms in (joins.p50, joins.p99, joins.max)),
        round(100 * busiest / took), round(max(memory_mib(each.pid)["VmRSS"] for each in servers)),
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--calls", type=int, default=40_000)
    parser.add_argument("--joins", type=int, default=5_000, help="a second")
    parser.add_argument("--seconds", type=int, default=20, help="of each phase")
    options = parser.parse_args()

    with TemporaryDirectory() as folder, Loopback() as network:
        addresses = [f"{network.add_host().ip}:7100" for _ in range(SERVERS)]
        commands = [
            [PROGRAM, "rendezvous", "--listen", address, "--state-dir", f"{folder}/{address}"]
            for address in addresses
        ]
        servers = [network.spawn(command) for command in commands]
        share = [math.ceil(options.calls / LOAD_PROCESSES), options.joins / LOAD_PROCESSES]
        reports: list[IO[bytes]] = []
        for _ in range(LOAD_PROCESSES):
            command = [BUILD / "rendezvous_load", *share, network.add_host().ip, *addresses]
            pipe = network.spawn(command, stdout=subprocess.PIPE).stdout
            assert pipe
            reports.append(open(pipe.fileno(), "rb", closefd=False))
        for report in reports:
            report.readline()  # ends the warm-up

        phases = [measure("all three", reports, servers, options.seconds)]
        servers.pop(0).kill()  # the first of a list holds every call
        phases.append(measure("one killed", reports, servers, options.seconds))
        servers.append(network.spawn(commands[0]))
        phases.append(measure("back, empty", reports, servers, options.seconds))

    header = ["servers", "requests/s", "joins/s", "failed", "p50 ms", "p99 ms", "max ms"]
    print_table([*header, "busiest % of a core", "MiB"], (row for _, row in phases))
    print_target("worst p99 ms", max(joins.p99 for joins, _ in phases), TARGET_P99_MS)


if __name__ == "__main__":
    main()
