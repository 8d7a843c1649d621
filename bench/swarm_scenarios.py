"""Each public scenario in the swarm at so many peers a thread, beside the simulator's run."""

import argparse
import sys
import tomllib
from pathlib import Path
from statistics import mean
from typing import Any

from harness import ROOT

from .simulator import simulate
from .swarm_run import play
from .trials import CORES, print_table

SCENARIOS = {path.stem: path for path in sorted((ROOT / "scenarios").glob("*.toml"))}
NEEDS_TRACES = "cellular"


def full_size(scenario: Path) -> float:
    """The members that its calls have at --scale 1, once the scenario's crowds have joined."""
    file = tomllib.loads(scenario.read_text())
    joining = sum(event.get("count", 1) * event.get("share", 1)
                  for event in file.get("events", []) if event["do"] == "join")
    members = 0.0
    for group in file["calls"]:
        size = group["size"]
        members += group["count"] * (joining + (mean(size) if isinstance(size, list) else size))
    return members


def gap(event: Any) -> str:
    return "{p50:.0f} / {p99:.0f}".format(**event["gap_ms"]) if event["gap_ms"]["n"] else "-"


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--peers", type=int, default=40, help="for each thread")
    parser.add_argument("--threads", type=int, default=CORES, help="that play peers")
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS,
                        default=[name for name in SCENARIOS if name != NEEDS_TRACES],
                        help="which to play")
    options = parser.parse_args()

    peers = options.peers * options.threads
    runs, gaps, examples = [], [], []
    for name in options.scenarios:
        scale = float(f"{peers / full_size(SCENARIOS[name]):.3g}")
        real = play(SCENARIOS[name], scale, options.threads, peers)
        simulated = simulate(SCENARIOS[name], "--scale", scale)
        machine = real["machines"]
        runs.append([
            name, scale, real["peers"], f"{machine['udp_gbit_s']:.1f}",
            f"{machine['busiest_thread']:.2f}",
            f"{machine['worst_lag_p99_ms']:.0f} / {machine['worst_lag_ms']:.0f}",
            "yes" if machine["fell_behind"] else "no", f"{real['frames_on_time']:.4f}",
            f"{simulated['frames_on_time']:.4f}", sum(real["violations"].values()),
        ])
        gaps += [[name, label, event["gap_ms"]["n"], gap(event), gap(simulated["events"][label])]
                 for label, event in real["events"].items() if event["gap_ms"]["n"]]
        if any(real["violations"].values()):
            examples.append(f"{name}: {real['examples']}")
    print_table(["scenario", "scale", "peers", "Gbit/s", "busy", "lag p99 / max", "behind",
                 "on time", "simulated", "violations"], runs)
    print_table(["scenario", "event", "samples", "gap p50 / p99", "simulated"], gaps)
    sys.exit("\n".join(examples) or 0)


if __name__ == "__main__":
    main()
