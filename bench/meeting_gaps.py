"""What the pages' statistics show when a meeting's host leaves, freezes or is killed."""

import argparse
import itertools
import signal
import tempfile
import time
from collections import Counter
from pathlib import Path

from harness import Call, ImpairedNetwork
from harness.meet import Attendee, host_of, small_camera, wait_until_all_meet

from .trials import ROUND_TRIP_MS, print_table

LOSS = 0.02
NAMES = "ada", "bo", "cy", "di"
SETTLE_S, WINDOW_S = 10, 6
SAMPLES_A_MS = 48
FATES = {"leaves": signal.SIGTERM, "is killed": signal.SIGKILL, "freezes": signal.SIGSTOP}


def watch(attendees: list[Attendee], host: Attendee, fate: int) -> list[Counter[str]]:
    """For each viewer and sender, what the statistics gain in the window after the strike."""
    pairs = list(itertools.permutations([each for each in attendees if each is not host], 2))

    def read() -> list[Counter[str]]:
        return [viewer.statistics("camera", sender.name) + viewer.statistics("audio", sender.name)
                for viewer, sender in pairs]

    before = read()
    host.process.send_signal(fate)
    time.sleep(WINDOW_S)
    return [after - earlier for earlier, after in zip(before, read())]


def trial(fate: signal.Signals) -> tuple[list[Counter[str]], list[Counter[str]]]:
    with (tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder,
          ImpairedNetwork() as network, Call(Path(folder), network) as call):
        network.impair(loss=LOSS, delay_ms=ROUND_TRIP_MS / 2)
        camera = small_camera(call.folder)
        attendees = [Attendee(call, name, camera) for name in NAMES]
        wait_until_all_meet(attendees)
        time.sleep(SETTLE_S)
        calm = watch(attendees, host_of(attendees), 0)
        return calm, watch(attendees, host_of(attendees), fate)


def row(name: str, views: list[Counter[str]]) -> list[object]:
    concealed = sorted(view["concealedSamples"] // SAMPLES_A_MS for view in views)
    return [name, len(views), min(view["framesDecoded"] for view in views),
            sum(view["freezeCount"] > 0 for view in views),
            max(view["freezeCount"] for view in views),
            f"{1000 * max(view['totalFreezesDuration'] for view in views):.0f}",
            concealed[len(concealed) // 2], concealed[-1]]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trials", type=int, default=3, help="meetings for each fate")
    trials = parser.parse_args().trials
    results: dict[str, list[Counter[str]]] = {name: [] for name in ("stays", *FATES)}
    for _, (name, fate) in itertools.product(range(trials), FATES.items()):
        calm, struck = trial(fate)
        results["stays"] += calm
        results[name] += struck
    print(f"Meetings of {len(NAMES)}, {ROUND_TRIP_MS} ms round trips, {LOSS:.0%} loss each way.",
          f"A view is one viewer's of one sender, over {WINDOW_S} s.")
    print_table(["the host", "views", "fewest frames", "with a freeze", "most freezes",
                 "most ms frozen", "ms concealed, p50", "most"],
                [row(name, views) for name, views in results.items()])


if __name__ == "__main__":
    main()
