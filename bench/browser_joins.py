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

SETTLE_S = 5
PREVIEW_S = 3  # a person takes longer to give a name


def join_ms(tab: Tab) -> float:
    pressed = tab.run.latest["join_pressed"]["at"]
    return 1000 * float(tab.wait_for("state", pressed, state="connected")["at"] - pressed)


def picture_ms(tab: Tab) -> float:
    return 1000 * float(tab.wait_for("first_picture")["at"] - tab.run.latest["join_pressed"]["at"])


def trial(kind: str, loss: float, members: int) -> tuple[list[float], list[float], float]:
    """Each guest's times, and how long a line waits that is sent as the host dies."""
    with (tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder,
          with_lan(ImpairedNetwork()) as network,
          TabCall(Path(folder), network, listen=LAN_ADDRESS, host_name=LAN_ADDRESS) as call):
        # The server's TCP is delayed and lost too.
        rule = f"iptables --append INPUT --protocol tcp --destination {LAN_ADDRESS} --jump NFQUEUE"
        assert network.spawn(["sh", "-c", f"PATH=$PATH:/usr/sbin; {rule}"]).wait() == 0
        network.impair(loss=loss, delay_ms=ROUND_TRIP_MS / 2)
        call.camera = "testsrc2=320x180:30"
        tabs = [call.open_browser(kind) for _ in range(members)]
        for tab in tabs:
            tab.preview_s = PREVIEW_S
            call.enter(tab)
        pictures = [picture_ms(tab) for tab in tabs[1:]]
        time.sleep(SETTLE_S)
        host = call.host()
        struck_at = host.kill()
        acked_at = next(tab for tab in tabs if tab is not host).chat().acked()["at"]
        assert broken_promises(call) == []
        return [join_ms(tab) for tab in tabs[1:]], pictures, 1000 * (acked_at - struck_at)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trials", type=int, default=3, help="meetings for each row")
    parser.add_argument("--loss", type=float, nargs="+", default=[0, 0.1])
    parser.add_argument("--members", type=int, default=3)
    options = parser.parse_args()
    files = [file for file in PAGE.rglob("*.*") if file.suffix != ".txt"]
    size = sum(len(gzip.compress(file.read_bytes(), 6)) for file in files)
    print(f"The page is {size / 1e6:.2f} MB gzipped. Meetings of {options.members},",
          f"at {ROUND_TRIP_MS} ms round trips. Times are in ms, from the press of Join.")
    rows: list[list[object]] = []
    for kind in "chromium", "firefox":
        for loss in options.loss:
            results = [trial(kind, loss, options.members) for _ in range(options.trials)]
            joins = [ms for each, _, _ in results for ms in each]
            pictures = [ms for _, each, _ in results for ms in each]
            waits = [wait for _, _, wait in results]
            figures = [ms for each in (joins, pictures, waits)
                       for ms in (statistics.median(each), max(each))]
            rows.append([kind, f"{loss:.0%}", len(joins), *(f"{ms:.0f}" for ms in figures)])
    print_table(["browser", "loss", "joins", "connected, median", "longest",
                 "first picture, median", "longest",
                 "chat after the host is killed, median", "longest"], rows)


if __name__ == "__main__":
    main()
