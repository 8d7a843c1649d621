"""The same small scenario in the simulator and on real processes. They should agree within 20%."""

import random
import statistics
import sys
import tempfile
from pathlib import Path

from harness import PROGRAM
from harness.call import REGIONS, UPLINK_KBPS

from . import eventful_call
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


def scenario() -> str:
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


def main() -> int:
    # A relay kill touches two or three peers, so with fewer calls its p99 is only the worst sample.
    options = trial_parser(__doc__, trials=120).parse_args()
    with tempfile.TemporaryDirectory() as folder:
        path = Path(folder) / "agreement.toml"
        path.write_text(scenario())
        report = simulate(path, "--threads", options.parallel)
    outcomes = run_trials(eventful_call.run, [PROGRAM], options)[PROGRAM]

    delay = Spread.of(delay for outcome in outcomes for delay in outcome.delays_ms)
    pairs = [
        ("wire ratio", report["wire_ratio"], statistics.mean(o.wire_ratio for o in outcomes)),
        ("media delay p50", report["media_delay_ms"]["p50"], delay.p50),
        ("media delay p99", report["media_delay_ms"]["p99"], delay.p99),
    ]
    for number, (kind, _) in enumerate(STRIKES):
        simulated = report["events"][str(number)]["gap_ms"]
        reached = [outcome for outcome in outcomes if len(outcome.gaps_ms) > number]
        real = Spread.of(gap for outcome in reached for gap in outcome.gaps_ms[number])
        pairs.append((f"{number + 1}. {kind}, gap p50", simulated["p50"], real.p50))
        pairs.append((f"{number + 1}. {kind}, gap p99", simulated["p99"], real.p99))

    rows = [
        [name, f"{sim:.4g}", f"{real:.4g}", f"{real / sim - 1:+.0%}"] for name, sim, real in pairs
    ]
    print_table(["figure (times in ms)", "simulator", "processes", "difference"], rows)
    close = sum(abs(real / sim - 1) <= TOLERANCE for _, sim, real in pairs)
    print(f"{close} of {len(pairs)} figures agree within {TOLERANCE:.0%}.")
    findings = [finding for outcome in outcomes for finding in outcome.findings]
    for finding in findings:
        print(f"BROKEN PROMISE: {finding}")
    return int(bool(findings))


if __name__ == "__main__":
    sys.exit(main())
