"""Real servers under a fleet's writes, joins and deaths of hosts, while one is killed and returns.

By default the load shares this machine with the servers, and takes about as many cores as they do.
To spread them over a closed network, run the same command on each of --machines, each with its own
--machine and --out. Then give those files to --report."""

import argparse
import json
import os
import resource
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

from harness import BUILD, Loopback

from .servers_parts import Plan, Second, play_load, play_server
from .servers_report import report


def play(options: argparse.Namespace) -> list[Second]:
    os.environ.setdefault("GLIBC_TUNABLES", "glibc.malloc.hugetlb=1")  # as the service has it
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with TemporaryDirectory(dir=options.folder) as folder, Loopback() as network:
        ips = options.machines or [network.add_host().ip for _ in range(options.servers)]
        plan = Plan(options, ips[:options.servers], folder)
        if options.machines and options.machine < options.servers:
            return play_server(plan, options.machine)
        if options.machines:
            return play_load(plan, options.machine - options.servers)
        with ThreadPoolExecutor(options.servers) as pool:
            servers = [pool.submit(play_server, plan, n) for n in range(options.servers)]
            return play_load(plan, 0) + [each for part in servers for each in part.result()]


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
                        help="that load the keeper, and that load the rendezvous; 63 at most")
    parser.add_argument("--seconds", type=int, default=20, help="of each phase")
    parser.add_argument("--patience", type=int, default=300,
                        help="seconds for the calls to open, and for them to be read back")
    parser.add_argument("--folder", default=str(BUILD), help="on the disk to be measured")
    parser.add_argument("--machines", nargs="+", help="their names or addresses, servers first")
    parser.add_argument("--machine", type=int, default=0, help="this one's place there, from 0")
    parser.add_argument("--fronts", type=int, default=4,
                        help="processes that unpack other machines' load for each server")
    parser.add_argument("--out", type=Path, help="a file for the figures of each second")
    parser.add_argument("--report", type=Path, nargs="+", help="only sum up these files")
    options = parser.parse_args()
    if options.machines and not options.out:
        parser.error("--machines needs --out")
    if options.machines and len(options.machines) <= max(options.servers, options.machine):
        parser.error("--machines must name the servers, this machine, and one or more for the load")
    if options.report:
        return report([each for file in options.report for each in json.loads(file.read_text())])
    seconds = play(options)
    if options.out:
        options.out.write_text(json.dumps(seconds))
    if not options.machines:
        report(seconds)


if __name__ == "__main__":
    main()
