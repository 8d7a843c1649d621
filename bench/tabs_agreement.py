"""What one call asks of three servers, when its tabs are Chromiums and when they are tab_load's.

Both speak plain HTTP in a network namespace with no delay. The figures are the servers' own."""

import argparse
import re
import socket
import subprocess
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from tempfile import TemporaryDirectory

from harness import BUILD, ImpairedNetwork, Network, wait_until
from harness.tabs import LAN_ADDRESS, PAGE, Server, TabCall, with_lan

from .trials import print_table

IPS = [LAN_ADDRESS, "192.0.2.2", "192.0.2.3"]
SETTLING_S = 60
IDLE_S = 45
FIGURES = {"pages": "sockets", "http_connections_total": "connections",
           "page_messages_total": "messages", "signals_total": "signals",
           "requests_total": "for the rendezvous", "page_received_bytes_total": "bytes up",
           "page_sent_bytes_total": "bytes down"}


def totals(network: Network) -> Counter[str]:
    total: Counter[str] = Counter()
    for ip in IPS:
        with network.open_socket(socket.SOCK_STREAM) as connection:
            connection.connect((ip, 9710))
            connection.sendall(b"GET /metrics HTTP/1.1\r\n\r\n")
            text = connection.makefile().read()
        total.update({name: int(float(value))
                      for name, value in re.findall(r"\nlanternhall_rendezvous_(\w+) (\S+)", text)})
    return total


def measure(kind: str, gather: Callable[[TabCall], None]) -> list[list[object]]:
    with TemporaryDirectory() as name, ImpairedNetwork() as network:
        folder = Path(name)
        with_lan(network)
        (folder / "key").touch(0o600)
        (folder / "key").write_text(f"lanternhall-keeper-1 {'5a' * 32}\n")

        def options(ip: str) -> tuple[object, ...]:
            return ("--metrics", f"{ip}:9710", "--key-file", folder / "key",
                    "--servers", ",".join(f"{each}:7100" for each in IPS),
                    "--urls", ",".join(f"http://{each}:8080" for each in IPS),
                    "--page-url", f"http://{LAN_ADDRESS}:8080")

        with TabCall(folder, network, listen=LAN_ADDRESS, host_name=LAN_ADDRESS,
                     options=options(LAN_ADDRESS)) as call:
            for ip in IPS[1:]:
                network.spawn(["/usr/sbin/ip", "address", "add", f"{ip}/24", "dev", "lan"]).wait()
                Server(call.server.machine, network, call.server.program, folder / f"{ip}-log.txt",
                       None, options(ip), ip, ip).launch()
            wait_until(lambda: totals(network)["keeper_serving"] == len(IPS), "the keeper")
            gather(call)
            time.sleep(SETTLING_S)
            joined = totals(network)
            time.sleep(IDLE_S)
            idle = totals(network)
    return [[f"joining, and {SETTLING_S} s", kind, *(joined[name] for name in FIGURES)],
            [f"{IDLE_S} s idle", kind,
             *(idle[name] - (name != "pages") * joined[name] for name in FIGURES)]]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=6)
    parser.add_argument("--load", type=Path, default=BUILD / "tab_load")
    options = parser.parse_args()
    took_s = 0

    def gather_chromiums(call: TabCall) -> None:
        nonlocal took_s
        tabs = [call.open_browser("chromium") for _ in range(options.members)]
        began = time.time()
        for tab in tabs:
            call.enter(tab)
        took_s = round(time.time() - began)

    def gather_load(call: TabCall) -> None:
        call.network.spawn([
            options.load, call.server.url.rstrip("/"), "--page-dir", PAGE, "--calls", 1,
            "--size", options.members, "--round-trip-ms", 0, "--arrive-s", 2 * took_s,
            "--first-visits", 1, "--page-connections", 6, "--line-every-s", 10**6,
            "--stay-s", 10**8, "--seconds", 600], stdout=subprocess.DEVNULL)
        wait_until(lambda: totals(call.network)["pages"], "the founder", 2 * took_s + 10)
        time.sleep(took_s)

    rows = measure("Chromium", gather_chromiums) + measure("tab_load", gather_load)
    print_table(["phase", "tabs", *FIGURES.values()], sorted(rows, key=lambda row: str(row[0])))


if __name__ == "__main__":
    main()
