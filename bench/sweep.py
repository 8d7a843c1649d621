"""Draws scenarios that nobody wrote, and lists those with violations or the longest gaps."""

import argparse
import json
import random
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from harness import BUILD

from .simulator import simulate
from .trials import CORES, print_table

FOLDER = BUILD / "sweep"
PEERS = 60  # in each scenario
CHOICES: dict[str, list[Any]] = {
    "rtt": [20, 60, 60, 100, 150],
    "queue": [20, 50, 100, 100, 300, 1000],
    "loss": [0, 0, 0.05, 0.1, 0.2],
    "claim": [1, [0.7, 1.5], [1, 4], [0.2, 1]],
    "fibre": [0.02, 0.3, 1],
    "symmetric": [0.001, 0.001, 0.1],
    "size": [6, 6, 10, 20, 30, 60],
    "speakers": [1, 1, 2, 4],
    "video": [0, 300, 900, 900, 2500],
    "children": [2, 3, 8, 8],
    "fsync": [5, 5, 50, 200],
    "joins": [0, 10],
}
STRIKES = {
    "transfer": {"at_s": 5, "do": "transfer_host"},
    "leave": {"at_s": 14, "do": "leave", "who": "relay"},
    "relay": {"at_s": 23, "do": "kill", "who": "relay"},
    "host": {"at_s": 32, "do": "kill", "who": "host"},
}
DURATION_S = 40


def table(header: str, **keys: object) -> str:
    """These values are the same in JSON and in TOML."""
    return "\n".join([header, *(f"{key} = {json.dumps(value)}" for key, value in keys.items()), ""])


def scenario(seed: int, drawn: dict[str, Any]) -> str:
    def link(name: str, weight: float, up_kbps: int, nat: str) -> str:
        return table("[[links]]", name=name, weight=weight, up_kbps=up_kbps, down_kbps=5 * up_kbps,
                     nat=nat, queue_ms=drawn["queue"], claim=drawn["claim"], delay_ms=6,
                     jitter_ms=4)

    return "".join([
        table("", name=f"sweep-{seed}", seed=seed, duration_s=DURATION_S,
              rtt_cross_region_ms=[0.6 * drawn["rtt"], drawn["rtt"]], fsync_ms=[1, drawn["fsync"]]),
        *(table("[[regions]]", name=name, weight=1) for name in "abcd"),
        link("fibre", drawn["fibre"], 100_000, "none"),
        link("cable", 1, 15_000, "cone"),
        link("phone", 0.6, 3_000, "none"),
        link("carrier", drawn["symmetric"], 4_000, "symmetric"),
        table("[[calls]]", name="calls", count=PEERS // drawn["size"], size=[drawn["size"]] * 2,
              speakers=drawn["speakers"], video_kbps=drawn["video"], max_children=drawn["children"],
              joins_per_min=drawn["joins"], speaker_change_s=15, chat_per_min=20),
        table("[[events]]", label="loss", at_s=0, do="impair", who="all", loss=drawn["loss"],
              for_s=DURATION_S),
        *(table("[[events]]", label=label, **keys) for label, keys in STRIKES.items()),
    ])


def play(seed: int) -> dict[str, Any]:
    draw = random.Random(seed)
    drawn = {key: draw.choice(values) for key, values in CHOICES.items()}
    file = FOLDER / f"{seed}.toml"
    file.write_text(scenario(seed, drawn))
    report = simulate(file, "--threads=1", check=False)
    gaps = {label: round(report["events"][label]["gap_ms"]["max"] or 0) for label in STRIKES}
    if report["cut_off"]:  # a member with no path waits for as long as that lasts
        gaps = dict.fromkeys(STRIKES, 0)
    return {"seed": seed, **drawn, **gaps, "violations": failures(report)}


def failures(report: Any) -> int:
    """A peer that breaks its own invariant or spins is no violation to the checker."""
    faults = [count for path, count in report["paths"].items() if path.startswith("failed: ")]
    return int(sum(report["violations"].values()) + sum(faults))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=random.randrange(10**9), help="the first one")
    parser.add_argument("--scenarios", type=int, default=1000)
    parser.add_argument("--threads", type=int, default=CORES)
    parser.add_argument("--list", type=int, default=20, help="how many of the worst to show")
    options = parser.parse_args()

    FOLDER.mkdir(exist_ok=True)
    with ThreadPoolExecutor(options.threads) as pool:
        rows = list(pool.map(play, range(options.seed, options.seed + options.scenarios)))
    rows.sort(key=lambda row: (row["violations"], max(row[label] for label in STRIKES)))
    print_table(list(rows[0]), [list(row.values()) for row in rows[:-options.list - 1:-1]])
    for label, limit_ms in ("transfer", 300), ("leave", 300), ("relay", 1000), ("host", 1000):
        over = sum(row[label] > limit_ms for row in rows)
        print(f"{label}: a gap of over {limit_ms} ms in {over} of {len(rows)} scenarios")
    if failed := sum(row["violations"] > 0 for row in rows):
        raise SystemExit(f"{failed} had violations. Their files are in {FOLDER}")


if __name__ == "__main__":
    main()
