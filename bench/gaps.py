"""The media gap of real processes at each kind of handoff, beside that of an earlier commit."""

import subprocess
import sys
from pathlib import Path

from harness import BUILD, PROGRAM, ROOT

from . import eventful_call
from .eventful_call import LOSS, NO_STRIKE, SIZE, Outcome, strikes
from .trials import ROUND_TRIP_MS, Spread, print_table, run_trials, trial_parser

BASELINE = "ceceed3"  # the tag `baseline`, by its hash, since not every clone has the tags
KINDS = [NO_STRIKE, "move", "host transfer", "relay kill", "host kill"]


def build_revision(revision: str) -> Path | None:
    """Builds another commit's program, or gives None if git does not know that commit."""
    lookup = ["git", "rev-parse", "--quiet", "--verify", f"{revision}^{{commit}}"]
    found = subprocess.run(lookup, cwd=ROOT, capture_output=True, text=True)
    if found.returncode != 0:
        return None
    commit = found.stdout.strip()
    folder = BUILD / "revisions" / commit
    folder.mkdir(parents=True, exist_ok=True)
    archive = subprocess.check_output(["git", "archive", commit], cwd=ROOT)
    subprocess.run(["tar", "--extract", "--directory", folder], input=archive, check=True)
    subprocess.run(["make", "--directory", folder], stdout=sys.stderr, check=True)
    return folder / "build" / "lanternhall"


def gap_spread(outcomes: list[Outcome], kind: str, video: bool = False) -> Spread:
    return Spread.of(gap for gaps in strikes(outcomes, kind, video) for gap in gaps)


def report(name: str, outcomes: list[Outcome]) -> None:
    rows = []
    for kind in KINDS:
        gaps = gap_spread(outcomes, kind)
        video = gap_spread(outcomes, kind, video=True)
        figures = (gaps.p50, gaps.p90, gaps.p99, gaps.max, video.p50, video.p99)
        noticed = [each for outcome in outcomes for each in outcome.noticed if each.kind == kind]
        counts = (sum(each.missed_sound for each in noticed), sum(each.froze for each in noticed))
        rows.append([
            kind, len(strikes(outcomes, kind)), gaps.n, *(f"{ms:.0f}" for ms in figures),
            *(f"{count / max(len(noticed), 1):.1%}" for count in counts),
        ])
    for outcome in outcomes:
        for finding in outcome.findings:
            print(f"{name} BROKE A PROMISE: {finding}")
    columns = ["strikes", "peers", "audio p50", "p90", "p99", "max", "video p50", "p99"]
    print_table([f"{name}, gap in ms", *columns, "missed sound", "froze"], rows)


def main() -> int:
    parser = trial_parser(__doc__, trials=30)
    parser.add_argument("--against", default=BASELINE, help="a git revision, or '' for none")
    options = parser.parse_args()
    earlier = build_revision(options.against) if options.against else None
    if options.against and not earlier:
        print(f"Git does not know '{options.against}' here, so there is no comparison.")

    against = "baseline" if options.against == BASELINE else options.against
    results = run_trials(eventful_call.run, [PROGRAM, *filter(None, [earlier])], options)
    everything = [outcome for outcomes in results.values() for outcome in outcomes]
    print(f"Calls of {SIZE}, {ROUND_TRIP_MS} ms round trips, {LOSS:.0%} loss each way.")
    print(
        f"The test network ran at most {max(o.worst_lag_ms for o in everything):.0f} ms late,",
        f"and lost {sum(o.overflows for o in everything)} packets by overflow.\n",
    )
    if earlier:
        report(against, results[earlier])
    report("this build", results[PROGRAM])
    p99 = {program: gap_spread(results[program], "host kill").p99 for program in results}
    if earlier:
        print(f"{against} takes {p99[earlier] / p99[PROGRAM]:.2f} times as long at p99.")
    print(f"host kill p99: {p99[PROGRAM]:.0f} ms")
    return int(any(outcome.findings for outcome in results[PROGRAM]))


if __name__ == "__main__":
    sys.exit(main())
