"""Plays the same calls of every scenario, and of the search, on an older program and on this one.

Run it after each change to the tree, flow or media. The two programs should differ in that change
alone. A p99 of a few hundred calls moves by a third by chance, so try another seed before you
believe one.
"""

import argparse
import json
import subprocess
import tempfile
import tomllib
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path
from statistics import mean
from typing import Any

from harness import PROGRAM, ROOT

from .trials import CORES

# It needs recorded links, which do not ship.
SCENARIOS = {path.stem: path for path in sorted((ROOT / "scenarios").glob("*.toml"))
             if path.stem != "cellular"}
SEARCHES = {"search": ["search"], "search-pages": ["search", "--pages"]}
# Roughly what a core plays in a second.
PEER_SECONDS = 1500
PEER_SECONDS_WITH_CAMERAS = 400
SEARCHED_CALLS = 6
FIGURES = {"audio_on_time": ".4f", "frames_on_time": ".3f", "talker_kbps": ".0f",
           "tiles_seen": ".3f", "wire_ratio": ".2f", "parent_changes_per_peer_hour": ".0f",
           "root_changes_per_call_hour": ".0f"}
THREADS_EACH = 3


def scale_for(scenario: Path, cpu_s: float) -> float:
    keys = tomllib.loads(scenario.read_text())
    length_s = keys.get("warm_up_s", 20) + keys["duration_s"]
    cost_s = 0.0
    for group in keys["calls"]:
        size = mean(group["size"]) if isinstance(group["size"], list) else group["size"]
        size += sum(event.get("count", 1) for event in keys.get("events", [])
                    if event["do"] == "join" and event.get("group") == group["name"])
        speed = PEER_SECONDS_WITH_CAMERAS if "cameras" in group else PEER_SECONDS
        cost_s += group["count"] * size * length_s / speed
    return min(cpu_s / cost_s, 1)


def play(program: Path, command: Sequence[object]) -> Any:
    """Violations are part of the result, so the exit code is ignored."""
    with tempfile.NamedTemporaryFile() as report:
        words = [program, *command, "--threads", THREADS_EACH, "--report", report.name]
        run = subprocess.run([str(word) for word in words], capture_output=True, text=True)
        if not (text := report.read()):
            raise SystemExit(f"{program} wrote no report:\n{run.stderr}")
        return json.loads(text)


def figures_of(report: Any, is_search: bool) -> dict[str, str]:
    figures = {name: str(count) for name, count in report["violations"].items()}
    if is_search:
        return figures | {"converged": str(report["paths"].get("search.converged", 0))}
    for name, form in FIGURES.items():
        figures[name.split("_")[0]] = format(report[name] or 0, form)
    figures["delay"] = f"{report['media_delay_ms']['p99']:.0f}"
    for label, event in report["events"].items():
        figures[label] = f"{event['gap_ms']['p50']:.0f}/{event['gap_ms']['p99']:.0f}"
    return figures


def main() -> None:
    names = [*SCENARIOS, *SEARCHES]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", type=Path, help="the program before the change")
    parser.add_argument("--new", type=Path, default=PROGRAM)
    parser.add_argument("--cpu-s", type=float, default=30,
                        help="for each scenario and program; some take several times as long")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--only", nargs="+", choices=names, default=names, metavar="NAME")
    options = parser.parse_args()

    def command_for(name: str) -> list[object]:
        if name in SEARCHES:
            return [*SEARCHES[name], "--calls", round(SEARCHED_CALLS * options.cpu_s)]
        return ["sim", SCENARIOS[name], "--scale", scale_for(SCENARIOS[name], options.cpu_s)]

    def compare(name: str) -> str:
        command = [*command_for(name), "--seed", options.seed]
        old, new = (play(program, command) for program in (options.old, options.new))
        before, after = (figures_of(report, name in SEARCHES) for report in (old, new))
        changes = [f"{key} {value}>{after[key]}" for key, value in before.items()
                   if value != after[key]]
        return f"{name} ({new['calls']} calls): {', '.join(changes) or 'the same'}"

    with ThreadPoolExecutor(max(CORES // 2, 1)) as pool:
        for done in as_completed([pool.submit(compare, name) for name in options.only]):
            print(done.result(), flush=True)


if __name__ == "__main__":
    main()
