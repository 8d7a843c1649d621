"""A real keeper under many calls' writes: how long each waits to be stored, and what that costs."""

import argparse
import json
import subprocess
from tempfile import TemporaryDirectory

from harness import BUILD, PROGRAM, Loopback, now

from .rtp_load import cpu_seconds, memory_mib
from .trials import print_table


def measure(folder: str, servers: int, calls: int, writes: int, seconds: int) -> list[object]:
    with TemporaryDirectory(dir=folder) as state, Loopback() as network:
        addresses = [f"{network.add_host().ip}:7100" for _ in range(servers)]
        together = ["--servers", ",".join(addresses)] if servers > 1 else []
        processes = []
        for address in addresses:
            command = [PROGRAM, "rendezvous", "--listen", address, "--key-file", f"{state}/key"]
            command += ["--state-dir", f"{state}/{address}", *together]
            processes.append(network.spawn(command, stdout=subprocess.PIPE))
            assert processes[-1].stdout and processes[-1].stdout.readline()
        began = now()
        load = network.spawn([BUILD / "keeper_load", calls, writes, *addresses],
                             stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert load.stdin and load.stdout
        lines = open(load.stdout.fileno(), "rb", closefd=False)
        lines.readline()
        opened, busy = now(), cpu_seconds(processes[0].pid)
        waits: list[float] = []
        while now() < opened + seconds:
            waits += json.loads(lines.readline())["waits_ms"]
        took, busy = now() - opened, cpu_seconds(processes[0].pid) - busy
        memory = memory_mib(processes[0].pid)["VmRSS"]
        load.stdin.close()
        lost = json.loads(lines.readlines()[-1])["lost"]
    waits.sort()
    return [servers, calls, round(calls / (opened - began)), round(len(waits) / took),
            waits[len(waits) // 2], waits[len(waits) * 99 // 100], waits[-1],
            round(100 * busy / took), round(memory), lost]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, choices=(1, 3), nargs="+", default=[1, 3])
    parser.add_argument("--calls", type=int, default=10_000)
    parser.add_argument("--writes", type=int, nargs="+", default=[1000, 4000], help="a second")
    parser.add_argument("--seconds", type=int, default=15)
    parser.add_argument("--folder", default=str(BUILD), help="on the disk to be measured")
    options = parser.parse_args()
    header = ["servers", "calls", "opened/s", "writes/s", "p50 ms", "p99 ms", "max ms"]
    print_table([*header, "% of a core", "MiB", "lost"], [
        measure(options.folder, servers, options.calls, writes, options.seconds)
        for servers in options.servers for writes in options.writes])


if __name__ == "__main__":
    main()
