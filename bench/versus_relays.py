"""Three lossy hops through Lanternhall, SRT and RIST: late packets, wire bytes and delay."""

import statistics
import tempfile
import time
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from harness import Call, Floor, ImpairedNetwork, Kind, Profile, now, wait_until
from harness.media import MAX_PACKET_BYTES, ON_TIME_S, Address, Ledger, Recorder
from harness.network import Host
from harness.pump import Pump

from .trials import ROUND_TRIP_MS, Spread, print_table, print_target, run_trials, trial_parser

HOPS = 3
LOSS = 0.2
WARM_UP_S = 10
MEASURED_S = 40
ONE_MEGABIT = Profile(
    audio=False, video_kbps=1000, fps=125_000 / MAX_PACKET_BYTES, keyframe_weight=1
)

OURS = "Lanternhall"
# Each hop buffers for as long as the 400 ms allow. The tuned ones are the best settings known.
RIVALS = {
    "SRT": "latency=102&payloadsize=1100",
    "SRT, tuned": "latency=102&retransmitalgo=0&packetfilter=fec,cols:4,rows:1,arq:always"
    "&payloadsize=1100",
    "RIST": "buffer=107",
    "RIST, tuned": "buffer=107&rtt-min=5&rtt-max=10&reorder-buffer=5&congestion-control=0",
}
_LOCAL_PORT = 5004
_HOP_PORT = 9000


@dataclass
class Outcome:
    sent: int
    delays_ms: list[float]
    wire_ratio: float  # every IP byte on the network, over the payload of each hop


@dataclass
class Inlet:
    """A rival's first relay, as something to speak into."""

    machine: Host
    name: str = "source"

    def media_input(self, kind: Kind) -> Address:
        return self.machine.local_ip, _LOCAL_PORT


def start_hop(network: ImpairedNetwork, rival: str, sender: Host, receiver: Host) -> None:
    """Carries what arrives at the sender's local port to the receiver's."""
    hop = f"{receiver.ip}:{_HOP_PORT}?{RIVALS[rival]}"
    inlet, outlet = (f"{host.local_ip}:{_LOCAL_PORT}" for host in (sender, receiver))
    if rival.startswith("SRT"):
        transmit = ["srt-live-transmit", "-q", f"-chunk:{MAX_PACKET_BYTES}"]
        network.spawn([*transmit, f"srt://{hop}&mode=listener", f"udp://{outlet}"])
        network.spawn([*transmit, f"udp://{inlet}", f"srt://{hop}&mode=caller"])
    else:
        network.spawn(["ristreceiver", "-i", f"rist://@{hop}", "-o", f"udp://{outlet}"])
        network.spawn(["ristsender", "-i", f"udp://@{inlet}", "-o", f"rist://{hop}"])


def rival_chain(network: ImpairedNetwork, rival: str, pump: Pump) -> tuple[Floor, Recorder]:
    hosts = [network.add_host() for _ in range(HOPS + 1)]
    for sender, receiver in zip(hosts, hosts[1:]):
        start_hop(network, rival, sender, receiver)
    ledger: Ledger = {}
    recorder = Recorder(network, pump, ledger, (hosts[-1].local_ip, _LOCAL_PORT))
    return Floor(network, pump, ledger, Inlet(hosts[0]), ONE_MEGABIT), recorder


def own_chain(call: Call) -> tuple[Floor, Recorder]:
    """With one slot each, four peers can only form a chain. The last has none, so it is the end."""
    call.gather(HOPS, max_children=1)
    (last,) = call.gather(1, max_children=0)
    return call.speak(call.host(), ONE_MEGABIT), last.heard[Kind.VIDEO]


def measure(network: ImpairedNetwork, floor: Floor, recorder: Recorder) -> Outcome:
    wait_until(lambda: recorder.arrivals, "media at the far end")
    network.impair(loss=LOSS)
    time.sleep(WARM_UP_S)

    start, bytes_before = now(), sum(flow.size for flow in network.traffic().flows)
    time.sleep(MEASURED_S)
    end, bytes_after = now(), sum(flow.size for flow in network.traffic().flows)
    time.sleep(1)

    sent = {packet for packet in floor.sent if start <= packet.sent_at < end}
    first_arrivals = {a.packet: a for a in reversed(recorder.arrivals) if a.packet in sent}
    assert not recorder.unknown, "packets were altered"
    return Outcome(
        len(sent),
        [1000 * arrival.delay_s for arrival in first_arrivals.values()],
        (bytes_after - bytes_before) / (HOPS * sum(packet.size for packet in sent)),
    )


def trial(contestant: str) -> Outcome:
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        network = stack.enter_context(ImpairedNetwork())
        network.impair(delay_ms=ROUND_TRIP_MS / 2)
        if contestant != OURS:
            return measure(network, *rival_chain(network, contestant, stack.enter_context(Pump())))
        call = stack.enter_context(Call(folder, network))
        floor, recorder = own_chain(call)
        outcome = measure(network, floor, recorder)
        assert call.host() is floor.holder, "the host changed, and with it the number of hops"
    return outcome


@dataclass
class Summary:
    late_percent: float  # lost packets included
    lost_percent: float
    wire_ratio: float
    delay_ms: Spread

    @staticmethod
    def of(outcomes: list[Outcome]) -> "Summary":
        delays = [delay for outcome in outcomes for delay in outcome.delays_ms]
        on_time = sum(delay <= 1000 * ON_TIME_S for delay in delays)
        sent = sum(outcome.sent for outcome in outcomes)
        return Summary(
            100 * (1 - on_time / sent),
            100 * (1 - len(delays) / sent),
            statistics.mean(outcome.wire_ratio for outcome in outcomes),
            Spread.of(delays),
        )


def main() -> None:
    options = trial_parser(__doc__, trials=3).parse_args()
    results = run_trials(trial, [*RIVALS, OURS], options)
    summaries = {name: Summary.of(outcomes) for name, outcomes in results.items()}

    print(f"1 Mbit/s over {HOPS} hops, each of {ROUND_TRIP_MS} ms round trip and {LOSS:.0%} loss.")
    print_table(
        ["relay", "% late or lost", "% lost", "wire bytes / payload", "delay p50 ms", "p99"],
        (
            [name, f"{s.late_percent:.2f}", f"{s.lost_percent:.2f}", f"{s.wire_ratio:.2f}",
             f"{s.delay_ms.p50:.0f}", f"{s.delay_ms.p99:.0f}"]
            for name, s in summaries.items()
        ),
    )
    ours = summaries.pop(OURS)
    # The rivals' buffers end just short of the deadline, where a busy machine would make them late
    # through no fault of theirs. So only their lost packets count, and each target is set by
    # whichever tuned rival makes it harder.
    tuned = [summary for name, summary in summaries.items() if "tuned" in name]
    print_target("% late or lost", ours.late_percent, min(s.lost_percent for s in tuned) / 2)
    print_target("wire bytes / payload", ours.wire_ratio, min(s.wire_ratio for s in tuned))
    print_target("median delay in ms", ours.delay_ms.p50, min(s.delay_ms.p50 for s in tuned) / 3)


if __name__ == "__main__":
    main()
