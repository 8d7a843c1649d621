"""The late audio and frames that a recorded link forces in scenarios/cellular.toml.

A perfect sender reaches each listener in one hop, with no headers, and sends only what will be on
time. No product can do better, so its own share of late media is what it loses beyond this.

    python3 -m bench.trace_floor scenarios/traces/Verizon-LTE-short
"""

import argparse
import bisect
import math
from collections.abc import Iterator
from itertools import product
from pathlib import Path

CHANCE_BYTES = 1500
ON_TIME_MS = 400
BACKBONE_MS = 5
DELAY_MS = {False: 10, True: 20}  # by whether the member is on the recorded link
RECORDED_SHARE = 1 / 3
SPAN_MS = 140_000
OFFSETS_MS = range(0, SPAN_MS, 7_000)


class Link:
    def __init__(self, file: Path) -> None:
        self.times = [int(line) for line in file.read_text().split()]
        self.used = 0  # bytes, counting the chances that went unused

    def finish(self, offered: float, size: int) -> tuple[float, int]:
        """When so many bytes would be through, and what `used` would then be."""
        repeat, within = divmod(offered, self.times[-1])
        first = int(repeat) * len(self.times) + bisect.bisect_left(self.times, within)
        used = max(self.used, first * CHANCE_BYTES) + size
        repeat, last = divmod(math.ceil(used / CHANCE_BYTES) - 1, len(self.times))
        return repeat * self.times[-1] + self.times[last], used


def audio() -> Iterator[tuple[float, int]]:
    return ((number * 20, 80) for number in range(SPAN_MS // 20))


def frames() -> Iterator[tuple[float, int]]:
    return ((number * 1000 / 30, 3590 * (1 if number % 90 else 5))
            for number in range(SPAN_MS * 30 // 1000))


def late_share(media: list[tuple[float, int]], hops: list[tuple[Link, int]], delay: int) -> float:
    for link, _ in hops:
        link.used = 0
    late = 0
    for captured, size in media:
        time = captured
        taken = []
        for link, offset in hops:
            through, used = link.finish(time + offset, size)
            time = through - offset
            taken.append((link, used))
        if time + delay - captured > ON_TIME_MS:
            late += 1
            continue
        for link, used in taken:
            link.used = used
    return late / len(media)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("stem", help="the traces' path, without .up and .down")
    stem = parser.parse_args().stem
    up, down = Link(Path(f"{stem}.up")), Link(Path(f"{stem}.down"))
    for name, media in (("audio", list(audio())), ("frames", list(frames()))):
        late = 0.0
        for speaker, listener, offset in product((False, True), (False, True), OFFSETS_MS):
            weight = math.prod(RECORDED_SHARE if recorded else 1 - RECORDED_SHARE
                               for recorded in (speaker, listener)) / len(OFFSETS_MS)
            hops = [(up, 0)] * speaker + [(down, offset)] * listener
            delay = DELAY_MS[speaker] + BACKBONE_MS + DELAY_MS[listener]
            late += weight * late_share(media, hops, delay)
        print(f"{name}: {late:.4f} late")


if __name__ == "__main__":
    main()
