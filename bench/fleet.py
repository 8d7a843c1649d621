"""Plays a scenario on a fleet, and judges each call against terms that were fixed beforehand.

With --hosts it plays on those machines, over ssh. With --results it only judges what a run left.
Otherwise the machines are processes on loopback. Words after `--` go to each `lanternhall swarm`.
"""

import argparse
import gzip
import json
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

from harness import PROGRAM, ROOT

from . import fleet_machines
from . import fleet_phases as phases
from . import fleet_verdict as verdict
from .simulator import simulate
from .trials import print_table


def merge(results: Path) -> Any:
    parts = sorted(results.rglob("*.part"))
    if not parts:
        sys.exit("\n".join([f"{results} holds no partial result",
                            *{log.read_text() for log in results.rglob("*.log")}]))
    report = results / "swarm.json"
    report.unlink(missing_ok=True)
    subprocess.run([PROGRAM, "merge", *parts, "--report", report])
    return json.loads(report.read_text())


def read_machines(results: Path) -> list[Any]:
    machines = [json.loads(gzip.decompress(file.read_bytes()))
                for file in results.rglob("*.calls.gz")]
    if not machines:
        sys.exit(f"{results} holds no record of calls")
    return sorted(machines, key=lambda machine: int(machine["machine"]))


def worst_load(results: Path, index: int) -> list[str]:
    """The most of its cores that a machine used, and that its host took, in any one second."""
    seconds = [dict(zip(phases.ACTIVITIES, phases.shares([ticks])))
               for _, ticks in phases.load_of(results, index) if sum(ticks) > 0]
    used = [one["user"] + one["kernel"] + one["network"] for one in seconds]
    return [f"{max(each, default=0.0):.0%}" for each in (used, [one["stolen"] for one in seconds])]


def print_machines(results: Path, machines: list[Any]) -> None:
    behind = verdict.machines_behind(machines)
    print()
    print_table(
        ["machine", "peers", "busy", "stolen", "lag p99", "lag", "disk wait", "overdue p99", ""],
        [[one["machine"], one["peers"], *worst_load(results, one["machine"]),
          *(round(one[f"{key}_ms"]) for key in ("lag_p99", "lag", "disk_wait", "overdue_p99")),
          "behind" * (one["machine"] in behind) + " restarted" * one["began_late"]]
         for one in machines])


def spread(figures: Any) -> str:
    return "{p50:.0f} / {p99:.0f}".format(**figures) if figures["n"] else "-"


def print_calls(calls: list[verdict.Call], real: Any, simulated: Any) -> None:
    timed = [call for call in calls if call.is_timed]
    rows = [(f"{key}, all calls", real[key], simulated[key])
            for key in ("media_delay_ms", "ack_ms", "join_ms")]
    for key in "gap_ms", "hostless_ms":
        ours = verdict.spreads((call for call in calls if call.kept_up), key)
        rows += [(f"{label} {key}", ours.get(label, {"n": 0}), event[key])
                 for label, event in simulated["events"].items() if event[key]["n"]]
    print_table(["p50 / p99", "samples", "swarm", "simulator"],
                [[name, ours["n"], spread(ours), spread(theirs)] for name, ours, theirs in rows])
    sizes = [call.members for call in calls]
    print(f"{len(calls)} calls had {sum(sizes) / len(calls):.1f} members on average and at most "
          f"{max(sizes)}, of whom none was a tab.",
          f"{sum(len(call.machines) > 1 for call in calls)} crossed machines, and "
          f"{sum(call.lost_power for call in calls)} lost power on one.",
          f"{len(timed)} were timed, with {verdict.killed_hosts(timed)} killed hosts.",
          f"The simulator has {sum(simulated['violations'].values())} violations in "
          f"{simulated['calls']} calls.", sep="\n")
    for line in verdict.violations(calls, counted=False):
        print(f"Not counted, since a machine fell behind: {line}")


def judge(options: argparse.Namespace, results: Path) -> list[str]:
    real = merge(results)
    machines = read_machines(results)
    print_machines(results, machines)
    simulated = (json.loads(options.simulated.read_text()) if options.simulated else simulate(
        options.scenario, "--scale", real["scale"], "--seed", real["seed"], check=False))
    if any(real[key] != simulated[key] for key in ("scenario", "seed")):
        sys.exit("the swarm and the simulator played different scenarios or seeds")
    calls = list(verdict.gather(machines).values())
    phases.print_phases(results, machines, calls)
    print_calls(calls, real, simulated)
    terms = verdict.TERMS.get(real["scenario"], verdict.Terms())
    return verdict.misses(machines, simulated, terms, real["scale"])


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--scenario", type=Path, default=ROOT / "bench/swarm/full-size.toml",
                        help="the file that is or was played")
    parser.add_argument("--results", type=Path,
                        help="a folder for what the machines leave, at any depth")
    parser.add_argument("--simulated", type=Path, help="a report of `sim`, if it has already run")
    fleet_machines.declare(parser)
    options = parser.parse_args()

    with tempfile.TemporaryDirectory() as folder:
        results = options.results or Path(folder)
        if options.hosts or not options.results:
            fleet_machines.play(options, results)
        found = judge(options, results)
    print("\n".join(f"MISSED: {miss}" for miss in found) or "The run passes.")
    sys.exit(1 if found else 0)


if __name__ == "__main__":
    main()
