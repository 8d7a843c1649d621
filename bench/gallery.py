"""Nine cameras, one of them large: CPU for each copy at a relay with 8 children, beside Janus, and
what a leaf that watches them all takes."""

import argparse
import random
import statistics
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from harness import Call, Kind, Loopback, Peer, Profile
from harness.media import Address

from .janus_room import JanusRoom
from .rtp_load import Sink, Source, cpu_seconds, memory_mib
from .trials import print_table, print_target

CAMERAS, CHILDREN = 9, 8
SMALL, MEDIUM, LARGE = (Profile(audio=False, video_kbps=kbps) for kbps in (120, 450, 1400))
FIRST_PORT = 5010
UPLINK_KBPS = 1_000_000
WARM_UP_S = 5


def film(stack: ExitStack, profile: Profile, port: Address) -> Source:
    time.sleep(random.random() / profile.fps)  # cameras do not tick together
    return stack.enter_context(Source(profile, port))


def measure(
    pids: list[int], shown: list[Source], sinks: list[Sink], seconds: float
) -> tuple[int, list[float]]:
    """The copies that reached the sinks, and each process's CPU seconds meanwhile."""

    def sample() -> list[float]:
        sent = sum(source.sent[Kind.VIDEO] for source in shown)
        return [sent, sum(sink.count for sink in sinks), *map(cpu_seconds, pids)]

    time.sleep(WARM_UP_S)
    before = sample()
    time.sleep(seconds)
    sent, copies, *cpu = (later - earlier for earlier, later in zip(before, sample()))
    assert 0.98 < copies / (CHILDREN * sent) < 1.02, f"{copies} copies of {sent} packets arrived"
    return int(copies), cpu


def add_camera(call: Call, stack: ExitStack, large: bool) -> tuple[Peer, Source]:
    """A member that watches nothing, and the size of its camera that the others are to see."""
    ip = call.network.add_host().ip
    ports = [(ip, FIRST_PORT + 2 * size) for size in range(3)]
    peer = call.add(max_children=0, video_in=["%s:%d" % port for port in ports], video_out=None)
    call.settle()
    peer.request("watch", tiles=0).acked()
    profiles = [SMALL, MEDIUM, LARGE] if large else [SMALL]
    sources = [film(stack, profile, port) for profile, port in zip(profiles, ports)]
    return peer, sources[-1]


def run_janus(
    stack: ExitStack, folder: Path, network: Loopback, sinks: list[Sink], seconds: float
) -> dict[str, float]:
    room = JanusRoom(folder, network, [sink.address for sink in sinks], CAMERAS)
    profiles = [LARGE] + [SMALL] * (CAMERAS - 1)
    shown = [film(stack, profile, port) for profile, port in zip(profiles, room.inputs)]
    copies, (cpu,) = measure([room.process.pid], shown, sinks, seconds)
    return {"Janus, us a copy": 1e6 * cpu / copies}


def run_relay(
    stack: ExitStack, folder: Path, network: Loopback, sinks: list[Sink], seconds: float
) -> dict[str, float]:
    # The host is filled first, so that the viewers can only go under the relay.
    call = stack.enter_context(Call(folder, network))
    call.add(uplink_kbps=UPLINK_KBPS, max_children=CAMERAS + 1, video_out=None)
    cameras = [add_camera(call, stack, large=number == 0) for number in range(CAMERAS)]
    (relay,) = call.gather(1, uplink_kbps=UPLINK_KBPS, video_out=None)
    leaves = [call.add(max_children=0, video_out=sink) for sink in sinks]
    call.settle()
    for viewer in [relay, *leaves]:
        viewer.request("watch", pin=[cameras[0][0].name]).acked()
    pids = [peer.run.process.pid for peer in (relay, leaves[-1])]
    copies, (cpu, leaf_cpu) = measure(pids, [shown for _, shown in cameras], sinks, seconds)
    assert len(call.children(relay)) == CHILDREN, "the tree changed"
    return {
        "relay, us a copy": 1e6 * cpu / copies,
        "leaf, % of a core": 100 * leaf_cpu / seconds,
        "leaf, peak resident MiB": memory_mib(pids[1])["VmHWM"],
    }


def trial(janus: bool, seconds: float) -> dict[str, float]:
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        network = stack.enter_context(Loopback())
        sinks = [stack.enter_context(Sink(network.add_host().ip)) for _ in range(CHILDREN)]
        figures = (run_janus if janus else run_relay)(stack, folder, network, sinks, seconds)
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trials", type=int, default=3, help="for each contestant")
    parser.add_argument("--seconds", type=float, default=9, help="measured in each trial")
    options = parser.parse_args()

    figures: dict[str, list[float]] = {}
    for janus in [True, False] * options.trials:  # in turns, so that both meet the same machine
        for name, figure in trial(janus, options.seconds).items():
            figures.setdefault(name, []).append(figure)
    medians = {name: statistics.median(each) for name, each in figures.items()}
    print_table(
        ["", "median", "least", "most"],
        (
            [name, *(f"{figure:.2f}" for figure in (medians[name], min(each), max(each)))]
            for name, each in figures.items()
        ),
    )
    print_target("relay over Janus", medians["relay, us a copy"] / medians["Janus, us a copy"], 0.5)
    print_target("leaf, % of a core", medians["leaf, % of a core"], 3)
    print_target("leaf, peak resident MiB", medians["leaf, peak resident MiB"], 30)


if __name__ == "__main__":
    main()
