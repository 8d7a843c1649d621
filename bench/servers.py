"""Real servers under a fleet's writes, joins and deaths of hosts, while one is killed and returns.

The load shares the machine with the servers, and takes about as many cores as they do."""

import argparse
import json
import math
import os
import subprocess
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from tempfile import TemporaryDirectory
from urllib.request import urlopen

from harness import BUILD, PROGRAM, ROOT, Loopback, now

from .rtp_load import cpu_seconds, memory_mib
from .trials import Spread, print_table

DEPUTIES = 2  # as in real calls
WRITE_EVERY_S = 10
HOST_LIVES_S = 1800
HEADER = ["phase", "s", "writes/s", "wait ms", "takeover ms", "joins/s", "join ms", "over 2 s",
          "shed writes", "server's cores", "MiB", "load's cores"]


class Server:
    def __init__(self, network: Loopback, folder: str) -> None:
        ip = network.add_host().ip
        self.address, self.http, self._metrics = (f"{ip}:{port}" for port in (7100, 8080, 9710))
        self._network = network
        self.command: list[object] = [
            PROGRAM, "rendezvous", "--listen", self.address, "--http", self.http,
            "--metrics", self._metrics, "--page-dir", ROOT / "meet/page",
            "--key-file", f"{folder}/key", "--state-dir", f"{folder}/{ip}"]

    def start(self) -> None:
        self.process = self._network.spawn(self.command, stdout=subprocess.PIPE)
        assert self.process.stdout and self.process.stdout.readline()

    def metric(self, name: str) -> float:
        lines = urlopen(f"http://{self._metrics}/metrics").read().decode().splitlines()
        figures = dict(line.split(maxsplit=1) for line in lines)
        return float(figures[f"lanternhall_rendezvous_{name}"])


class Loads:
    """The processes that play members, and what they have reported since the last phase."""

    def __init__(self, network: Loopback) -> None:
        self._network = network
        self.processes: list[subprocess.Popen[bytes]] = []
        self.readers: list[threading.Thread] = []
        self.samples: dict[str, list[float]] = defaultdict(list)

    def start(self, commands: list[list[object]]) -> None:
        """Returns once each has made its first report."""
        ready = threading.Barrier(len(commands) + 1)
        for command in commands:
            process = self._network.spawn(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            self.processes.append(process)
            self.readers.append(threading.Thread(target=self._read, args=(process, ready)))
            self.readers[-1].start()
        ready.wait()

    def _read(self, process: subprocess.Popen[bytes], ready: threading.Barrier) -> None:
        assert process.stdout
        with open(f"/dev/fd/{process.stdout.fileno()}", "rb") as lines:
            if not lines.readline():
                return ready.abort()
            threading.Thread(target=ready.wait, daemon=True).start()
            for line in lines:
                for name, value in (json.loads(line) if line.endswith(b"\n") else {}).items():
                    self.samples[name].extend(value if isinstance(value, list) else [value])


def spread(values: list[float]) -> str:
    if not values:
        return ""
    whole = Spread.of(values)
    return f"{whole.p50:.1f} / {whole.p99:.0f} / {whole.max:.0f}"


def measure(name: str, loads: Loads, server: Server, act: Callable[[], None]) -> list[object]:
    def used() -> tuple[float, ...]:
        return (now(), server.metric("keeper_shed_writes_total"), cpu_seconds(server.process.pid),
                sum(cpu_seconds(load.pid) for load in loads.processes))

    before = used()
    act()
    samples, loads.samples = loads.samples, defaultdict(list)
    took, shed, own, others = (after - earlier for after, earlier in zip(used(), before))
    return [name, round(took), round(len(samples["waits_ms"]) / took), samples["waits_ms"],
            samples["takeovers_ms"], round(len(samples["joins_ms"]) / took), samples["joins_ms"],
            round(sum(samples["failed"])), round(shed), f"{own / took:.1f}",
            round(memory_mib(server.process.pid)["VmRSS"]), f"{others / took:.1f}"]


def bring_back(server: Server, other: Server) -> None:
    began = now()
    server.start()
    steps = [f"listens after {now() - began:.1f} s"]
    for words, name in ("serves", "keeper_serving"), ("has 99% of members", "keeper_connections"):
        while server.metric(name) < 0.99 * other.metric(name):
            time.sleep(0.1)
        steps.append(f"{words} after {now() - began:.1f} s")
    print("The restarted server", ", ".join(steps), flush=True)


def start_servers(network: Loopback, folder: str, options: argparse.Namespace) -> list[Server]:
    servers = [Server(network, folder) for _ in range(options.servers)]
    for server in servers:
        server.command += ["--threads", options.threads]
        if len(servers) > 1:
            server.command += ["--servers", ",".join(one.address for one in servers),
                               "--urls", ",".join(f"http://{one.http}" for one in servers),
                               "--page-url", "http://localhost"]
        server.start()
    return servers


def run(network: Loopback, servers: list[Server], options: argparse.Namespace) -> None:
    loads, began = Loads(network), now()
    addresses = [server.address for server in servers]
    hosts, seekers = options.processes
    calls = math.ceil(options.calls / hosts)
    loads.start([[BUILD / "keeper_load", calls, calls / WRITE_EVERY_S, *addresses,
                  "--block", 1 + n, "--deputies", DEPUTIES, "--stored", options.stored // hosts,
                  "--deaths", calls / HOST_LIVES_S, "--loss", options.loss, "--round-trip-ms", 40,
                  "--page-calls", options.pages // (1 + DEPUTIES) // hosts,
                  "--http", *(server.http for server in servers)] for n in range(hosts)])
    last = servers[-1]
    print(f"After {now() - began:.0f} s a server has", ", ".join(
        f"{last.metric(name):.0f} {name}"
        for name in ("keeper_records", "keeper_connections", "pages")), flush=True)
    loads.start([[BUILD / "rendezvous_load", math.ceil(options.calls / seekers),
                  options.joins / seekers, 1 + hosts + n, *addresses] for n in range(seekers)])

    def wait() -> None:
        time.sleep(options.seconds)

    loads.samples.clear()
    rows = [measure("calm", loads, servers[0], wait)]
    if len(servers) > 1:
        servers[0].process.kill()  # the first of a list knows the members of every call
        servers[0].process.wait()
        rows.append(measure("one dead", loads, servers[1], wait))
        rows.append(measure("returning", loads, servers[1], lambda: bring_back(servers[0], last)))
        last.process.kill()  # so that the entries are read back with the one that returned
    print("Waits are the median, the p99 and the longest. A round trip takes 40 ms.")
    print_table(HEADER, ([spread(cell) if isinstance(cell, list) else cell for cell in row]
                         for row in rows))
    for seeker in loads.processes[hosts:]:
        seeker.kill()
    for process in loads.processes:
        assert process.stdin
        process.stdin.close()
    for reader in loads.readers:
        reader.join()
    print(f"Of {sum(loads.samples['stored'])} entries, {sum(loads.samples['lost'])} were lost")
    assert loads.samples["lost"] == [0] * hosts
    assert all(seeker.wait() < 0 for seeker in loads.processes[hosts:]), "an answer was wrong"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, choices=(1, 3), default=3)
    parser.add_argument("--threads", type=int, default=2, help="of each server")
    parser.add_argument("--calls", type=int, default=40_000, help="live ones")
    parser.add_argument("--stored", type=int, default=0, help="further calls, which have ended")
    parser.add_argument("--pages", type=int, default=3_000, help="members who use WebSockets")
    parser.add_argument("--joins", type=int, default=5_000, help="a second")
    parser.add_argument("--loss", type=float, default=0.01, help="between members and the keeper")
    parser.add_argument("--processes", type=int, nargs=2, default=[2, 2],
                        help="that load the keeper, and that load the rendezvous")
    parser.add_argument("--seconds", type=int, default=20, help="of each phase")
    parser.add_argument("--folder", default=str(BUILD), help="on the disk to be measured")
    options = parser.parse_args()
    os.environ.setdefault("GLIBC_TUNABLES", "glibc.malloc.hugetlb=1")  # as the service has it
    with TemporaryDirectory(dir=options.folder) as folder, Loopback() as network:
        run(network, start_servers(network, folder, options), options)


if __name__ == "__main__":
    main()
