"""CPU for each forwarded copy of a video packet, with 8 children on loopback, beside Janus."""

import argparse
import statistics
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from harness import Call, Kind, Loopback, Peer, Profile
from harness.media import MAX_PACKET_BYTES, Address

from .janus_room import JanusRoom
from .rtp_load import Sink, Source, cpu_seconds
from .trials import print_table, print_target

CHILDREN = 8
WARM_UP_S = 3
UPLINK_KBPS = 1_000_000
LOADS = {
    "0.9 Mbit/s": Profile(audio=False, video_kbps=900),
    "2.5 Mbit/s": Profile(audio=False, video_kbps=2500),
    "20 Mbit/s": Profile(audio=False, video_kbps=20_000, keyframe_weight=1),
    # No frame has a second packet, so nothing can be batched.
    "150 lone packets/s": Profile(
        audio=False, video_kbps=150 * MAX_PACKET_BYTES // 125, fps=150, keyframe_weight=1
    ),
}
JANUS, RELAY, HOST = "Janus", "relay", "host"


def build_tree(call: Call, role: str, sinks: list[Sink]) -> tuple[Peer, Address]:
    """The peer that feeds a child for each sink, and where the video goes in."""
    centre = host = call.add(uplink_kbps=UPLINK_KBPS, video_out=None)
    if role == RELAY:  # the host is filled first, so that the rest can only go under the relay
        call.gather(CHILDREN - 1, max_children=0, video_out=None)
        (centre,) = call.gather(1, uplink_kbps=UPLINK_KBPS, video_out=None)
    for sink in sinks:
        call.add(max_children=0, video_out=sink)
    call.settle()
    return centre, host.media_input(Kind.VIDEO)


def measure(pid: int, source: Source, sinks: list[Sink], seconds: float) -> float:
    """Microseconds for each copy that reached a sink. All that the process does is counted."""
    time.sleep(WARM_UP_S)
    before = cpu_seconds(pid), source.sent[Kind.VIDEO], sum(sink.count for sink in sinks)
    time.sleep(seconds)
    after = cpu_seconds(pid), source.sent[Kind.VIDEO], sum(sink.count for sink in sinks)
    cpu, sent, copies = (later - earlier for earlier, later in zip(before, after))
    assert copies > 0.98 * CHILDREN * sent, f"only {copies} copies of {sent} packets arrived"
    return 1e6 * cpu / copies


def trial(contestant: str, load: Profile, seconds: float) -> float:
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        network = stack.enter_context(Loopback())
        sinks = [stack.enter_context(Sink(network.add_host().ip)) for _ in range(CHILDREN)]
        if contestant == JANUS:
            janus = JanusRoom(folder, network, [sink.address for sink in sinks])
            with Source(load, janus.inputs[0]) as source:
                return measure(janus.process.pid, source, sinks, seconds)
        call = stack.enter_context(Call(folder, network))
        centre, video_in = build_tree(call, contestant, sinks)
        with Source(load, video_in) as source:
            cost = measure(centre.run.process.pid, source, sinks, seconds)
        assert len(call.children(centre)) == CHILDREN, "the tree changed"
        assert (call.host() is centre) == (contestant == HOST), "the host changed"
    return cost


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trials", type=int, default=3, help="for each contestant and load")
    parser.add_argument("--seconds", type=float, default=9, help="measured in each trial")
    parser.add_argument("--loads", nargs="+", choices=LOADS, default=list(LOADS))
    options = parser.parse_args()

    contestants = [JANUS, RELAY, HOST]
    costs: dict[tuple[str, str], list[float]] = {}
    for _ in range(options.trials):  # in turns, so that the machine's moods fall on all alike
        for load in options.loads:
            for name in contestants:
                costs.setdefault((load, name), []).append(trial(name, LOADS[load], options.seconds))

    print(f"Microseconds of CPU for each copy, fan-out {CHILDREN}: median (least to most).")
    cells = {
        key: f"{statistics.median(each):.2f} ({min(each):.2f} to {max(each):.2f})"
        for key, each in costs.items()
    }
    print_table(
        ["video", *contestants],
        ([load, *(cells[load, name] for name in contestants)] for load in options.loads),
    )
    for load in options.loads:
        janus, *ours = (statistics.median(costs[load, name]) for name in contestants)
        print_target(f"{load}, the dearer of relay and host over Janus", max(ours) / janus, 0.5)


if __name__ == "__main__":
    main()
