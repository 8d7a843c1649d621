"""The same small scenarios in the simulator and on real processes. They should agree within 20%."""

import argparse
import random
import statistics
import sys
import tempfile
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

from harness import PROGRAM, Kind
from harness.call import REGIONS, UPLINK_KBPS

from . import eventful_call, shaped_call
from .eventful_call import LOSS, MAX_CHILDREN, SIZE, STRIKES
from .simulator import simulate
from .trials import ROUND_TRIP_MS, Spread, print_table, run_trials, trial_parser

TOLERANCE = 0.2
SIMULATED_CALLS = 300
STRIKE_INTERVAL_S = 6.2
EVENTS = {
    "move": 'do = "move"\nwho = "any"',
    "relay kill": 'do = "kill"\nwho = "relay"',
    "host kill": 'do = "kill"\nwho = "host"',
    "host transfer": 'do = "transfer_host"',
}

Figure = tuple[str, float, float]  # simulated, then real
Outcome = eventful_call.Outcome | shaped_call.Outcome
Comparison = tuple[list[Figure], Sequence[Outcome]]


def lossy_scenario() -> str:
    """What eventful_call does, as a scenario file. Strike N has the label N."""
    regions = "".join(f'[[regions]]\nname = "r{n}"\nweight = 1\n' for n in range(REGIONS))
    events = "".join(
        f'[[events]]\nlabel = "{n}"\nat_s = {n * STRIKE_INTERVAL_S:.1f}\n{EVENTS[kind]}\n'
        for n, (kind, _) in enumerate(STRIKES)
    )
    # A packet crosses two access links.
    link_loss = 1 - (1 - LOSS) ** 0.5
    return f"""
name = "agreement"
seed = {random.getrandbits(31)}
duration_s = {len(STRIKES) * STRIKE_INTERVAL_S:.0f}
rtt_same_region_ms = {ROUND_TRIP_MS}
rtt_cross_region_ms = {ROUND_TRIP_MS}
{regions}
[[links]]
name = "lossy"
weight = 1
up_kbps = {10 * UPLINK_KBPS}
down_kbps = 1000000
claim = 0.1
loss = {link_loss}

[[calls]]
name = "all"
count = {SIMULATED_CALLS}
size = {SIZE}
home_share = {1 / REGIONS}
max_children = {MAX_CHILDREN}
chat_per_min = 0
orders_per_min = 0
{events}"""


def shaped_scenario() -> str:
    """What shaped_call does. Each bulk flow has its direction for a label."""
    period_s = shaped_call.BULK_S + shaped_call.REST_S
    events = "".join(
        f'[[events]]\nlabel = "{direction}"\nat_s = {n * period_s + 0.2}\ndo = "bulk"\n'
        f'who = "speaker"\ndirection = "{direction}"\nfor_s = {shaped_call.BULK_S}\n'
        for n, direction in enumerate(shaped_call.DIRECTIONS)
    )
    up = shaped_call.UP
    return f"""
name = "shaped"
seed = {random.getrandbits(31)}
duration_s = {len(shaped_call.DIRECTIONS) * period_s}
told = []
rtt_same_region_ms = {ROUND_TRIP_MS}

[[links]]
name = "home"
weight = 1
up_kbps = {up.kbps}
down_kbps = {shaped_call.DOWN.kbps}
queue_ms = {up.queue_ms}
burst_kb = {up.burst_kb}
loss = {up.loss}
burst_ms = {up.burst_ms}

[[calls]]
name = "all"
count = {SIMULATED_CALLS}
size = {shaped_call.SIZE}
chat_per_min = 0
orders_per_min = 0
{events}"""


def simulate_text(text: str, options: argparse.Namespace) -> Any:
    with tempfile.TemporaryDirectory() as folder:
        path = Path(folder) / "agreement.toml"
        path.write_text(text)
        return simulate(path, "--threads", options.parallel)


def spread_figures(name: str, simulated: Any, samples: Iterable[float]) -> list[Figure]:
    real = Spread.of(samples)
    return [
        (f"{name} p50", simulated["p50"], real.p50),
        (f"{name} p99", simulated["p99"], real.p99),
    ]


def media_figures(report: Any, outcomes: Sequence[Outcome]) -> list[Figure]:
    delays = (delay for outcome in outcomes for delay in outcome.delays_ms)
    wire_ratio = statistics.mean(outcome.wire_ratio for outcome in outcomes if outcome.wire_ratio)
    return [
        ("wire ratio", report["wire_ratio"], wire_ratio),
        *spread_figures("media delay", report["media_delay_ms"], delays),
    ]


def gaps_at(number: int, outcomes: Sequence[Outcome]) -> list[float]:
    return [gap for each in outcomes if len(each.gaps_ms) > number for gap in each.gaps_ms[number]]


def compare_lossy(options: argparse.Namespace) -> Comparison:
    report = simulate_text(lossy_scenario(), options)
    outcomes = run_trials(eventful_call.run, [PROGRAM], options)[PROGRAM]
    figures = media_figures(report, outcomes)
    for number, (kind, _) in enumerate(STRIKES):
        simulated = report["events"][str(number)]["gap_ms"]
        name = f"{number + 1}. {kind}, gap"
        figures += spread_figures(name, simulated, gaps_at(number, outcomes))
    return figures, outcomes


def compare_shaped(options: argparse.Namespace) -> Comparison:
    report = simulate_text(shaped_scenario(), options)
    outcomes = run_trials(shaped_call.run, [PROGRAM], options)[PROGRAM]
    whole = [outcome for outcome in outcomes if outcome.on_time]
    figures = media_figures(report, outcomes)
    for kind, key in (Kind.VIDEO, "frames_on_time"), (Kind.AUDIO, "audio_on_time"):
        figures.append((key, report[key], statistics.mean(each.on_time[kind] for each in whole)))
    for number, direction in enumerate(shaped_call.DIRECTIONS):
        event = report["events"][direction]
        share = statistics.mean(each.bulk_shares[number] for each in whole)
        figures.append((f"{direction}load, bulk share", event["bulk_share"], share))
        name = f"{direction}load, gap"
        figures += spread_figures(name, event["gap_ms"], gaps_at(number, outcomes))
    return figures, outcomes


def main() -> int:
    comparisons = {"lossy": compare_lossy, "shaped": compare_shaped}
    # A relay kill touches two or three peers, so with fewer calls its p99 is only the worst sample.
    parser = trial_parser(__doc__, trials=120)
    parser.add_argument("--links", nargs="+", choices=comparisons, default=list(comparisons))
    options = parser.parse_args()
    findings = []
    for links in options.links:
        figures, outcomes = comparisons[links](options)
        rows = [[name, f"{sim:.4g}", f"{real:.4g}", f"{real / sim - 1:+.0%}"]
                for name, sim, real in figures]
        print_table([f"{links} links (times in ms)", "simulator", "processes", "difference"], rows)
        close = sum(abs(real / sim - 1) <= TOLERANCE for _, sim, real in figures)
        print(f"{close} of {len(figures)} figures agree within {TOLERANCE:.0%}.")
        findings += [finding for outcome in outcomes for finding in outcome.findings]
    for finding in findings:
        print(f"BROKEN PROMISE: {finding}")
    return int(bool(findings))


if __name__ == "__main__":
    sys.exit(main())
