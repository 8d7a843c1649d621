"""How the simulator's time and memory grow with calls, and how its time falls with threads."""

import argparse
from pathlib import Path

from harness import ROOT

from .simulator import simulate
from .trials import CORES, print_table

CALLS_A_THREAD_SCALE = 0.001  # of the scenario's size; enough calls to keep a thread busy


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scenario", type=Path, default=ROOT / "scenarios" / "host-loss.toml")
    parser.add_argument("--threads", type=int, default=CORES)
    parser.add_argument("--full", action="store_true", help="end with a run at full size")
    options = parser.parse_args()

    small = CALLS_A_THREAD_SCALE * options.threads
    runs = [(CALLS_A_THREAD_SCALE, 1), *((small * factor, options.threads) for factor in (1, 2, 4))]
    rows = []
    for scale, threads in runs + [(1, options.threads)] * options.full:
        report = simulate(options.scenario, "--scale", scale, "--threads", threads)
        rows.append([
            report["calls"], report["peers"], threads, f"{report['wall_s']:.1f}",
            f"{report['peak_rss_mb']:.0f}", f"{1000 * report['cpu_s'] / report['peers']:.2f}",
            f"{report['cpu_s'] / report['wall_s']:.1f}", f"{report['wall_s'] / scale:.0f}",
        ])
    header = ["calls", "peers", "threads", "wall s", "MiB", "CPU ms a peer", "cores busy"]
    print_table([*header, "wall s scaled to full size"], rows)


if __name__ == "__main__":
    main()
