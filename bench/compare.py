"""Plays the same calls of every scenario, and of the search, on an older program and on this one.

Run it after each change to the tree, flow or media. The two programs should differ in that change
alone. Calls are played one at a time until a scenario's seconds are spent, and each program's
results are kept, so a second comparison with it costs half. A p99 of a few hundred calls moves by a
third by chance, so try another seed before you believe one.
"""

import argparse
import gzip
import hashlib
import json
import signal
import subprocess
import tempfile
import tomllib
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor, as_completed
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from harness import PROGRAM, ROOT

from .trials import CORES

# It needs recorded links, which do not ship.
SCENARIOS = {path.stem: path for path in sorted((ROOT / "scenarios").glob("*.toml"))
             if path.stem != "cellular"}
SEARCHES = {"search": ["search"], "search-pages": ["search", "--pages"]}
MOST_SEARCHED_CALLS = 10_000
FIGURES = {"audio_on_time": ".4f", "frames_on_time": ".3f", "talker_kbps": ".0f",
           "tiles_seen": ".3f", "wire_ratio": ".2f", "parent_changes_per_peer_hour": ".0f",
           "root_changes_per_call_hour": ".0f", "host_changes_per_call_hour": ".0f", "flaps": "d"}


@dataclass(frozen=True)
class Calls:
    """The calls of one scenario or search. Each is a shard, so that `merge` can add them up."""

    command: tuple[str, ...]
    count: int
    digest: str

    @staticmethod
    def named(name: str, seed: int) -> "Calls":
        if name in SEARCHES:
            text, count = "", MOST_SEARCHED_CALLS
            command = (*SEARCHES[name], "--calls", str(count))
        else:
            text, command = SCENARIOS[name].read_text(), ("sim", str(SCENARIOS[name]))
            count = sum(group["count"] for group in tomllib.loads(text)["calls"])
        digest = hashlib.sha256(f"{name} {seed} {text}".encode()).hexdigest()[:16]
        return Calls((*command, "--seed", str(seed)), count, digest)


class Program:
    def __init__(self, path: Path, kept: Path) -> None:
        self.path = path
        self.folder = kept / hashlib.sha256(path.read_bytes()).hexdigest()[:16]
        self.folder.mkdir(parents=True, exist_ok=True)

    def play(self, calls: Calls, number: int, most_cpu_s: int) -> Path | None:
        """The call's partial result, or None if it takes longer. A violation is part of that."""
        partial = self.folder / f"{calls.digest}-{number}.gz"
        too_long = partial.with_suffix(f".over-{most_cpu_s}")
        if not partial.exists() and not too_long.exists():
            words = ["prlimit", f"--cpu={most_cpu_s}", self.path, *calls.command, "--threads", 1,
                     "--shard", f"{number}/{calls.count}", "--partial", partial]
            run = subprocess.run([str(word) for word in words], capture_output=True, text=True)
            if run.returncode == -signal.SIGKILL:
                too_long.touch()
            elif not partial.exists():
                raise SystemExit(f"{' '.join(run.args)} failed:\n{run.stderr}")
        return partial if partial.exists() else None

    def report(self, partials: Sequence[Path]) -> Any:
        with tempfile.NamedTemporaryFile() as report:
            subprocess.run([self.path, "merge", *partials, "--report", report.name],
                           capture_output=True)
            return json.load(report)


def figures_of(report: Any, is_search: bool) -> dict[str, str]:
    figures = {name: str(count) for name, count in report["violations"].items()}
    if is_search:
        return figures | {"converged": str(report["paths"].get("search.converged", 0)),
                          "flaps": str(report["flaps"])}
    for name, form in FIGURES.items():
        figures[name.split("_")[0]] = format(report[name] or 0, form)
    figures["delay"] = f"{report['media_delay_ms']['p99']:.0f}"
    for label, event in report["events"].items():
        figures[label] = f"{event['gap_ms']['p50']:.0f}/{event['gap_ms']['p99']:.0f}"
    return figures


def compare(name: str, old: Program, new: Program, seed: int, cpu_s: int) -> str:
    calls = Calls.named(name, seed)
    pairs: list[tuple[Path, Path]] = []
    spent_s = 0.0
    too_long = 0
    for number in range(calls.count):
        if spent_s >= cpu_s:
            break
        earlier = old.play(calls, number, cpu_s)
        if earlier is None:
            too_long += 1
            spent_s += cpu_s / 4
            continue
        spent_s += json.loads(gzip.decompress(earlier.read_bytes()))["run"]["cost"]["cpu_s"]
        later = new.play(calls, number, 4 * cpu_s)
        if later is None:
            return f"{name}: call {number} now takes over {4 * cpu_s} s"
        pairs.append((earlier, later))
    played = f"{len(pairs)} calls" + (f", and {too_long} that take too long" if too_long else "")
    if not pairs:
        return f"{name} ({played}): needs more --cpu-s"
    before, after = (figures_of(program.report(partials), name in SEARCHES)
                     for program, partials in zip((old, new), zip(*pairs)))
    changes = [f"{key} {value}>{after[key]}" for key, value in before.items()
               if value != after[key]]
    return f"{name} ({played}): {', '.join(changes) or 'the same'}"


def main() -> None:
    names = [*SCENARIOS, *SEARCHES]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", type=Path, help="the program before the change")
    parser.add_argument("--new", type=Path, default=PROGRAM)
    parser.add_argument("--cpu-s", type=int, default=30,
                        help="for each scenario and program. A call that needs more is left out")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--only", nargs="+", choices=names, default=names, metavar="NAME")
    parser.add_argument("--jobs", type=int, default=CORES, help="scenarios at once")
    parser.add_argument("--keep", type=Path, default=ROOT / "build" / "compared",
                        help="the folder for each program's results")
    options = parser.parse_args()

    old, new = (Program(path, options.keep) for path in (options.old, options.new))
    with ThreadPoolExecutor(options.jobs) as pool:
        running = [pool.submit(compare, name, old, new, options.seed, options.cpu_s)
                   for name in options.only]
        for done in as_completed(running):
            print(done.result(), flush=True)


if __name__ == "__main__":
    main()
