"""Meetings of tabs at groups of real servers, through TLS, while one is killed and returns.

By default the load shares this machine with the servers. To spread them over a closed network, run
the same command on each of --machines, with one --start-at, and its own --machine and --out. Then
give those files to --report.

If some events were not read back, a run with --keep can be repeated with --again. That starts all
servers on their kept stores, and reads only the calls that failed."""

import argparse
import gzip
import json
import math
import resource
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import randrange
from socket import gethostbyname
from tempfile import TemporaryDirectory

from harness import BUILD, PROGRAM, Loopback

from .servers_parts import Second
from .servers_report import by_part, rate, spread
from .tabs_parts import SERVERS, Plan, play_load, play_servers
from .trials import print_table

STARTING_S = 8
PHASES = "earlier", "arriving", "settling", "calm", "one dead", "returning"


def play(options: argparse.Namespace) -> list[Second]:
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    count = SERVERS * math.ceil(len(options.weights) / options.servers_each)
    with TemporaryDirectory(dir=options.folder) as temporary, Loopback() as network:
        folder = options.keep or Path(temporary)
        folder.mkdir(parents=True, exist_ok=True)
        if options.machines:
            plan = Plan(options, [*map(gethostbyname, options.machines[:count])], folder)
            if options.machine < count:
                return play_servers(plan, options.machine)
            return play_load(plan, options.machine - count, len(options.machines) - count,
                             gethostbyname(options.machines[options.machine]))
        plan = Plan(options, [network.add_host().ip for _ in range(count)], folder)
        with ThreadPoolExecutor(count) as pool:
            servers = [pool.submit(play_servers, plan, each) for each in range(count)]
            return play_load(plan, 0, 1) + [each for part in servers for each in part.result()]


def tabs_row(phase: str, seconds: list[Second]) -> list[object]:
    loads = list(by_part(seconds, "tabs").values())
    all_seconds = [second for load in loads for second in load]

    def times(name: str) -> str:
        return spread([ms for second in all_seconds for ms in second["times_ms"].get(name, [])])

    def count(name: str) -> int:
        return sum(second["counts"].get(name, 0) for second in all_seconds)

    return [phase, *(sum(load[-1][name] for load in loads)
                     for name in ("tabs", "connected", "sockets")),
            count("connections"), count("connections_failed"), count("messages_up"),
            count("joins_failed"),
            times("join"), times("near join"), times("write"), times("recovery"),
            spread([second["lag_ms"] for second in all_seconds]),
            f"{sum(rate(load, 'cpu_s') for load in loads):.2f}"]


def server_rows(phase: str, seconds: list[Second]) -> list[list[object]]:
    rows: list[list[object]] = []
    for name, part in by_part([each for each in seconds if each.get("metrics")], "metrics").items():
        last = part[-1]
        programs = [program for program in ("server", "proxy") if f"{program}_s" in last]
        busiest = max(rate(list(pair), *(f"{each}_s" for each in programs))
                      for pair in zip(part, part[1:]))
        idle = rate(part, "idle_s", "stolen_s") / last["cores"]
        rows.append([phase, name, int(last["keeper_records"]), int(last["pages"]),
                     int(max(second["most_pages"] for second in part)),
                     f"{rate(part, 'page_messages_total'):.0f}",
                     f"{rate(part, 'signals_total'):.0f}",
                     *(f"{rate(part, name):.0f}"
                       for name in ("http_connections_total", "http_shed_total")),
                     " + ".join(f"{1000 * rate(part, f'{each}_s'):.1f}" for each in programs),
                     f"{1000 * busiest:.0f}",
                     f"{rate(part, *(f'{each}_s' for each in programs)) / last['cores']:.1%}",
                     f"{1 - idle:.0%}",
                     " + ".join(f"{last[f'{each}_mib']:.0f}" for each in programs),
                     f"{rate(part, 'stolen_s'):.2f}"])
    return rows


def print_return(calm: list[Second], returning: list[Second]) -> None:
    """A killed server's share of its group's sockets is back once all tabs have moved back."""
    def shares(seconds: list[Second]) -> list[tuple[float, float]]:
        pages: dict[tuple[int, str], float] = {
            (round(each["at"] - began), each["part"]): each["metrics"]["pages"]
            for each in seconds if each.get("metrics")}
        latest = dict.fromkeys((part for _, part in pages), 0.0)
        found = []
        for at in sorted({at for at, _ in pages}):
            latest = {part: pages.get((at, part), last) for part, last in latest.items()}
            own = sum(count for part, count in latest.items() if part.endswith("a"))
            if all(latest.values()):
                found.append((float(at), own / sum(latest.values())))
        return found

    began = min(second["at"] for second in returning if "metrics" in second) - 1
    usual = min((share for _, share in shares(calm)), default=1)
    back = [at for at, share in shares(returning) if share >= 0.99 * usual]
    print("The killed servers had 99% of their share of the sockets again",
          f"after {min(back):.0f} s." if back else "too late.")


def report(seconds: list[Second]) -> bool:
    """Whether every acknowledged event was read back."""
    phases = {phase: chosen for phase in PHASES
              if (chosen := [second for second in seconds if second["phase"] == phase])}
    print("Times are the median, p99 and longest, in ms, as tabs see them.")
    print_table(["phase", "tabs", "connected", "sockets", "connections made", "failed",
                 "messages sent", "failed joins", "join", "beside the servers", "write", "recovery",
                 "the load's lag", "its cores"],
                [tabs_row(*each) for each in phases.items()])
    print_table(["phase", "part", "calls", "sockets", "most at one", "messages/s", "signals/s",
                 "handshakes/s", "shed/s",
                 "CPU ms/s, with the proxy", "in the busiest second", "of its machine",
                 "the machine's busy share", "MiB", "cores stolen"],
                [row for each in phases.items() for row in server_rows(*each)])
    if "returning" in phases:
        print_return(phases["calm"], phases["returning"])
    for failure in (second for second in seconds if "outcome" in second):
        print(f"Call {failure['call']} of {failure['part']}: {failure['outcome']}, at the indexes",
              f"{failure['indexes']}. Its reader was {failure['readers_state']}.")
    verdicts = [second for second in seconds if "lost" in second]
    total: dict[str, int] = {
        name: sum(each[name] for each in verdicts)
        for name in ("acknowledged", "lost", "unread", "conflicts", "unanswered")}
    print(", ".join(f"{count} {name}" for name, count in total.items()))
    expected: int = max(second.get("expected", 1) for second in seconds)
    print(f"{len(verdicts)} of the load's {expected} processes gave a verdict.")
    return len(verdicts) == expected and total["lost"] + total["unread"] + total["conflicts"] == 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--front", default="gateway", help="what ends TLS",
                        choices=("gateway", "haproxy", "caddy", "caddy-by-tcp"))
    parser.add_argument("--calls", type=int, default=60, help="of 15 tabs on average")
    parser.add_argument("--weights", type=int, nargs="+", default=[1], help="one for each group")
    parser.add_argument("--servers-each", type=int, default=1,
                        help="on one machine, of as many different groups")
    parser.add_argument("--page-everywhere", action="store_true",
                        help="the page's name leads to every group, and not only to the first")
    parser.add_argument("--near", type=int, default=0,
                        help="so many of the load's processes add no round trip, and so time a "
                        "join at the servers")
    parser.add_argument("--waiting", type=int, default=0, help="further tabs, in the preview")
    parser.add_argument("--processes", type=int, default=2, help="of the load, on all machines")
    parser.add_argument("--threads", type=int, help="of each server, if not one for each core")
    parser.add_argument("--earlier-s", type=int, default=0, help="in which half of the calls come")
    parser.add_argument("--arrive-s", type=int, default=30)
    parser.add_argument("--seconds", type=int, default=30, help="of calm")
    parser.add_argument("--dead-s", type=int, default=30, help="with 0, no server dies")
    parser.add_argument("--return-s", type=int, default=90)
    parser.add_argument("--patience", type=int, default=600,
                        help="seconds after which a call that has not been read back is given up")
    parser.add_argument("--seed", type=int, default=randrange(1, 10**9), help="of the calls")
    parser.add_argument("--load-options", default="", help="further ones for tab_load")
    parser.add_argument("--program", type=Path, default=PROGRAM)
    parser.add_argument("--load", type=Path, default=BUILD / "tab_load")
    parser.add_argument("--page", type=Path, default=BUILD / "page")
    parser.add_argument("--certificate", type=Path, help="with its key, if openssl is not there")
    parser.add_argument("--folder", default=str(BUILD), help="on the disk to be measured")
    parser.add_argument("--keep", type=Path, help="a folder for the stores, which is not removed")
    parser.add_argument("--again", action="store_true", help="read the kept run's failed calls")
    parser.add_argument("--machines", nargs="+", help="their names or addresses, servers first")
    parser.add_argument("--machine", type=int, default=0, help="this one's place there, from 0")
    parser.add_argument("--start-at", type=float, help="the Unix time at which tabs first arrive")
    parser.add_argument("--out", type=Path, help="a gzip file for the figures of each second")
    parser.add_argument("--report", type=Path, nargs="+", help="only sum up these files")
    options = parser.parse_args()
    if options.machines and not (options.out and options.start_at):
        parser.error("--machines needs --out and --start-at")
    if options.again and not options.keep:
        parser.error("--again needs --keep")
    options.start_at = options.start_at or time.time() + STARTING_S
    if options.report:
        seconds = [each for file in options.report
                   for each in json.loads(gzip.decompress(file.read_bytes()))]
    else:
        seconds = play(options)
    if options.out:
        options.out.write_bytes(gzip.compress(json.dumps(seconds).encode()))
    if not options.machines and not report(seconds):
        raise SystemExit("Some acknowledged events were not read back.")


if __name__ == "__main__":
    main()
