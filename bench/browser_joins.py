"""How long real browsers take to join from a link, and to chat again without their host."""

import argparse
import gzip
import statistics
import tempfile
import time
from pathlib import Path

from harness import ImpairedNetwork, broken_promises
from harness.tabs import LAN_ADDRESS, PAGE, Tab, TabCall, with_lan

from .trials import ROUND_TRIP_MS, print_table

MEMBERS = 4
SETTLE_S = 5


def join_ms(tab: Tab) -> float:
    pressed = tab.run.latest["join_pressed"]["at"]
    return 1000 * float(tab.wait_for("state", pressed, state="connected")["at"] - pressed)


def trial(kind: str, loss: float) -> tuple[list[float], float]:
    """Each guest's time to join, and how long a line waits that is sent as the host dies."""
    with (tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder,
          with_lan(ImpairedNetwork()) as network,
          TabCall(Path(folder), network, listen=LAN_ADDRESS, host_name=LAN_ADDRESS) as call):
        # The server's TCP is delayed and lost too.
        rule = f"iptables --append INPUT --protocol tcp --destination {LAN_ADDRESS} --jump NFQUEUE"
        assert network.spawn(["sh", "-c", f"PATH=$PATH:/usr/sbin; {rule}"]).wait() == 0
        network.impair(loss=loss, delay_ms=ROUND_TRIP_MS / 2)
        tabs = call.meet(*[kind] * MEMBERS)
        time.sleep(SETTLE_S)
        host = call.host()
        struck_at = host.kill()
        acked_at = next(tab for tab in tabs if tab is not host).chat().acked()["at"]
        assert broken_promises(call) == []
        return [join_ms(tab) for tab in tabs[1:]], 1000 * (acked_at - struck_at)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trials", type=int, default=3, help="meetings for each row")
    parser.add_argument("--loss", type=float, nargs="+", default=[0, 0.1])
    options = parser.parse_args()
    files = [file for file in PAGE.rglob("*.*") if file.suffix != ".txt"]
    size = sum(len(gzip.compress(file.read_bytes(), 6)) for file in files)
    print(f"The page is {size / 1e6:.2f} MB gzipped. Meetings of {MEMBERS},",
          f"at {ROUND_TRIP_MS} ms round trips. Times are in ms, from Join to `connected`.")
    rows: list[list[object]] = []
    for kind in "chromium", "firefox":
        for loss in options.loss:
            results = [trial(kind, loss) for _ in range(options.trials)]
            joins = [ms for each, _ in results for ms in each]
            waits = [wait for _, wait in results]
            figures = statistics.median(joins), max(joins), statistics.median(waits), max(waits)
            rows.append([kind, f"{loss:.0%}", len(joins), *(f"{ms:.0f}" for ms in figures)])
    print_table(["browser", "loss", "joins", "median", "longest",
                 "chat after the host is killed, median", "longest"], rows)


if __name__ == "__main__":
    main()
