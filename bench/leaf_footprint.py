"""CPU and memory of one leaf that takes a call's audio, video and chat, over a long call."""

import argparse
import tempfile
from contextlib import ExitStack
from pathlib import Path

from harness import Call, Kind, Loopback, Peer, Profile, now, sleep_until

from .rtp_load import Sink, Source, cpu_seconds, memory_mib
from .trials import print_target

OTHERS = 5
CHAT_INTERVAL_S = 2
SAMPLES = 12


def watch(call: Call, leaf: Peer, seconds: float, chat: bool) -> None:
    pid = leaf.run.process.pid
    start, cpu_at_start = now(), cpu_seconds(pid)
    own: list[float] = []
    print("minute  % of a core  resident MiB  own MiB  events")
    for sample in range(1, SAMPLES + 1):
        since, cpu_before = now(), cpu_seconds(pid)
        while now() < start + seconds * sample / SAMPLES:
            if chat:
                call.peers["bo"].chat()
            sleep_until(now() + CHAT_INTERVAL_S)
        share = 100 * (cpu_seconds(pid) - cpu_before) / (now() - since)
        memory = memory_mib(pid)
        own.append(memory["RssAnon"])
        print(
            f"{(now() - start) / 60:6.1f}  {share:11.2f}  {memory['VmRSS']:12.2f}  {own[-1]:7.2f}"
            f"  {len(leaf.events('applied')):6}",
            flush=True,
        )
    print_target("% of a core", 100 * (cpu_seconds(pid) - cpu_at_start) / (now() - start), 2)
    print_target("peak resident MiB", memory_mib(pid)["VmHWM"], 20)
    print(f"Its own memory grew by {1024 * (own[-1] - own[0]):.0f} KiB after the first sample.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--minutes", type=float, default=60)
    parser.add_argument("--no-chat", action="store_true", help="so that the log does not grow")
    options = parser.parse_args()

    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        network = stack.enter_context(Loopback())
        sink = stack.enter_context(Sink(network.add_host().ip))
        call = stack.enter_context(Call(folder, network))
        *_, speaker = call.gather(OTHERS, audio_out=None, video_out=None)
        (leaf,) = call.gather(1, max_children=0, audio_out=sink, video_out=sink)
        inputs = speaker.media_input(Kind.VIDEO), speaker.media_input(Kind.AUDIO)
        with Source(Profile(), *inputs) as source:
            watch(call, leaf, 60 * options.minutes, not options.no_chat)
        voter = "a voter" if leaf.stats()["voter"] else "no voter"
        print(f"The leaf is {voter}, and got {sink.count} of {sum(source.sent.values())} packets.")


if __name__ == "__main__":
    main()
