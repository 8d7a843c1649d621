"""One call of real processes on shaped home links, beside iperf3's download and upload."""

import json
import subprocess
import tempfile
import time
from collections import Counter
from dataclasses import dataclass, field, replace
from pathlib import Path

from harness import Call, Floor, ImpairedNetwork, Kind, Link, Peer, broken_promises, now
from harness.media import ON_TIME_S

from .trials import ROUND_TRIP_MS

SIZE = 8
UP = Link(kbps=10_000, queue_ms=200, burst_kb=64, loss=0.002, burst_ms=15)
DOWN = replace(UP, kbps=20_000, burst_kb=0)
WARM_UP_S = 15
BULK_S = 12
REST_S = 6
DIRECTIONS = ("down", "up")  # both on the link of the speaker, who was the host at first

_BULK_ROUND_TRIP_MS = 30
_TCP_PAYLOAD_SHARE = 1448 / 1500


@dataclass
class Outcome:
    bulk_shares: list[float] = field(default_factory=list)  # for each direction
    gaps_ms: list[list[float]] = field(default_factory=list)  # the same, of each listener
    delays_ms: list[float] = field(default_factory=list)
    on_time: dict[Kind, float] = field(default_factory=dict)
    wire_ratio: float = 0
    findings: list[str] = field(default_factory=list)


def run(program: Path) -> Outcome:
    outcome = Outcome()
    with (
        tempfile.TemporaryDirectory() as folder,
        ImpairedNetwork() as network,
        Call(Path(folder), network, program) as call,
    ):
        try:
            _play(call, network, outcome)
        except (TimeoutError, AssertionError) as failure:
            outcome.findings.append(str(failure))
        outcome.findings += broken_promises(call)
    return outcome


def _play(call: Call, network: ImpairedNetwork, outcome: Outcome) -> None:
    server = network.add_host()
    network.impair(delay_ms=_BULK_ROUND_TRIP_MS / 2)
    network.impair(delay_ms=(ROUND_TRIP_MS - _BULK_ROUND_TRIP_MS) / 2, sparing=[server])
    # Before anyone starts, since a peer measures its link at once.
    for machine in network.next_hosts(SIZE):
        network.shape([machine], UP, DOWN)
    call.gather(SIZE, region=None, uplink_kbps=None)
    floor = call.speak(call.host())
    time.sleep(WARM_UP_S)
    speaker = floor.holder = call.host()
    listeners = [peer for peer in call.live() if peer is not speaker]

    began_at, payload_before = now(), network.traffic().udp_payload_bytes
    for port, direction in enumerate(DIRECTIONS, 5201):
        address = ["--port", port, "--bind"]
        network.spawn(["iperf3", "--server", "--one-off", *address, server.ip])
        time.sleep(0.2)
        struck_at = now()
        client = network.spawn(
            ["iperf3", "--client", server.ip, *address, speaker.machine.ip, "--json",
             "--time", BULK_S, "--congestion", "cubic", *["--reverse"] * (direction == "down")],
            stdout=subprocess.PIPE,
        )
        outcome.gaps_ms.append(list(call.gaps_ms(floor, listeners, struck_at).values()))
        received = json.loads(client.communicate()[0])["end"]["sum_received"]
        kbps = received["bits_per_second"] / _TCP_PAYLOAD_SHARE / 1000
        outcome.bulk_shares.append(kbps / (DOWN if direction == "down" else UP).kbps)
        time.sleep(max(0, struck_at + BULK_S + REST_S - now()))

    payload = network.traffic().udp_payload_bytes - payload_before
    arrivals = [a for peer in listeners for a in peer.arrivals(floor, since=began_at)]
    outcome.delays_ms = [1000 * arrival.delay_s for arrival in arrivals]
    outcome.wire_ratio = payload / sum(arrival.packet.size for arrival in arrivals)
    outcome.on_time = {kind: _on_time(floor, kind, listeners, began_at) for kind in Kind}


def _on_time(floor: Floor, kind: Kind, listeners: list[Peer], since: float) -> float:
    """The share of (frame, listener) pairs that were whole in time."""
    until = now() - ON_TIME_S
    parts = Counter(p.frame for p in floor.sent if p.kind is kind and since < p.sent_at < until)
    whole = 0
    for peer in listeners:
        got = Counter(a.packet.frame for a in peer.heard[kind].arrivals if a.delay_s <= ON_TIME_S)
        whole += sum(got[frame] >= count for frame, count in parts.items())
    return whole / len(parts) / len(listeners)
