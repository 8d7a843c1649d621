"""Judges a swarm of several machines against the simulator's run of the same calls.

The machines are processes on loopback, unless --results names what real ones left.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from harness import PROGRAM, ROOT, Loopback

from .simulator import simulate
from .trials import print_table

TOLERANCE = 0.2
LAUNCH_S = 10
# A percentile is judged only where so many samples lie beyond it.
TAIL_SAMPLES = 20
TAILS = {"p50": 0.5, "p99": 0.01}


def play_here(options: argparse.Namespace, results: Path) -> None:
    with Loopback() as network:
        machines = results / "machines.txt"
        machines.write_text(
            "".join(f"{network.add_host().ip}:31000\n" for _ in range(options.machines)))
        common = [results, options.scenario, "--machines", machines, "--scale", options.scale,
                  "--start", time.time() + LAUNCH_S, "--threads", options.threads,
                  "--state-dir", options.state_dir]
        processes = [
            subprocess.Popen([str(word) for word in
                              (ROOT / "tools" / "fleet-machine", PROGRAM, index, *common)])
            for index in range(options.machines)
        ]
        for process in processes:
            process.wait()


def merge(results: Path) -> Any:
    parts = sorted(results.rglob("*.part"))
    if not parts:
        sys.exit("\n".join([f"{results} holds no partial result",
                            *{log.read_text() for log in results.rglob("*.log")}]))
    report = results / "swarm.json"
    report.unlink(missing_ok=True)
    subprocess.run([PROGRAM, "merge", *parts, "--report", report])
    return json.loads(report.read_text())


def misses(real: Any, simulated: Any) -> list[str]:
    """Why the run does not pass."""
    found = [f"{count} {name}" for name, count in real["violations"].items() if count]
    found += [f"machines {key.replace('_', ' ')}: {real['machines'][key]}"
              for key in ("lost", "began_late", "unheard", "fell_behind") if real["machines"][key]]
    for label, event in simulated["events"].items():
        ours, theirs = real["events"][label]["gap_ms"], event["gap_ms"]
        if theirs["n"] and not ours["n"]:
            found.append(f"{label}: no gap was measured")
        for key, tail in TAILS.items():
            if min(ours["n"], theirs["n"]) * tail < TAIL_SAMPLES:
                continue
            if abs(ours[key] - theirs[key]) > TOLERANCE * theirs[key]:
                found.append(f"{label}: gap {key} {ours[key]:.0f} against {theirs[key]:.0f} ms")
    return found


def print_stolen(results: Path, machines: list[int]) -> None:
    """A virtual machine also falls behind when its host takes its cores away."""
    for index in machines:
        for load in results.rglob(f"{index}.load"):
            ticks = [[int(word) for word in line.split()[1:4]]
                     for line in load.read_text().splitlines() if line[:1].isdigit()]
            stolen = max(((after[2] - before[2]) / max(sum(after) - sum(before), 1)
                          for before, after in zip(ticks, ticks[1:])), default=0)
            print(f"Machine {index} lost up to {stolen:.0%} of its cores to its host.")


def spread(figures: Any) -> str:
    return "{p50:.0f} / {p99:.0f}".format(**figures) if figures["n"] else "-"


def print_both(real: Any, simulated: Any) -> None:
    pairs = [(key, real[key], simulated[key]) for key in ("media_delay_ms", "ack_ms", "join_ms")]
    for key in "gap_ms", "video_gap_ms", "hostless_ms":
        pairs += [(f"{label} {key}", real["events"][label][key], event[key])
                  for label, event in simulated["events"].items() if event[key]["n"]]
    print()
    print_table(["p50 / p99", "samples", "swarm", "simulator"],
                [[name, ours["n"], spread(ours), spread(theirs)] for name, ours, theirs in pairs])
    print(f"{real['peers']} peers, at {real['machines']['cpu_ms_per_peer_s']:.2f} ms of CPU a "
          f"peer-second. The simulator has {sum(simulated['violations'].values())} violations.")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--scenario", type=Path, default=ROOT / "bench/swarm/full-size.toml",
                        help="the file that is or was played")
    parser.add_argument("--results", type=Path, help="a folder with .part files, at any depth")
    parser.add_argument("--simulated", type=Path, help="a report of `sim`, if it has already run")
    parser.add_argument("--scale", type=float, default=0.005, help="of a run on loopback")
    parser.add_argument("--machines", type=int, default=10, help="on loopback")
    parser.add_argument("--threads", type=int, default=1, help="of each of those")
    parser.add_argument("--state-dir", default=tempfile.gettempdir(), help="for their disks")
    options = parser.parse_args()

    with tempfile.TemporaryDirectory() as folder:
        if not options.results:
            play_here(options, Path(folder))
        real = merge(options.results or Path(folder))
        print_stolen(options.results or Path(folder), real["machines"]["fell_behind"])
    simulated = (json.loads(options.simulated.read_text()) if options.simulated else simulate(
        options.scenario, "--scale", real["scale"], "--seed", real["seed"], check=False))
    if any(real[key] != simulated[key] for key in ("scenario", "seed")):
        sys.exit("the swarm and the simulator played different scenarios or seeds")
    print_both(real, simulated)
    if real["calls"] != simulated["calls"]:
        print(f"The swarm has {real['calls']} calls, and the simulator {simulated['calls']}.")
    sys.stdout.flush()
    sys.exit("\n".join(f"MISSED: {miss}" for miss in misses(real, simulated)) or 0)


if __name__ == "__main__":
    main()
