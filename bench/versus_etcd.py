"""Leader killed to next acknowledged write, and needless leader changes: Lanternhall and etcd."""

import functools
import itertools
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Protocol

from harness import Call, ImpairedNetwork, now, sleep_until

from .etcd_cluster import EtcdCluster
from .trials import ROUND_TRIP_MS, Spread, print_table, print_target, run_trials, trial_parser

MEMBERS = 5
LOSS = 0.2
WRITE_INTERVAL_S = 0.025
GIVE_UP_S = 30
TMPFS = "/dev/shm"

OURS = "Lanternhall"
_TUNED = ["--heartbeat-interval=50", "--election-timeout=250"]
RIVALS: dict[str, list[str]] = {
    "etcd": [],
    "etcd, pre-vote": ["--pre-vote"],
    "etcd, tuned": _TUNED,
    "etcd, tuned, pre-vote": [*_TUNED, "--pre-vote"],
}


class Cluster(Protocol):
    def leaders(self) -> dict[int, int]:
        """The member that led each term so far."""

    def kill(self, member: int) -> None: ...

    def write(self, member: int) -> None:
        """Asks this member for a write, and does not wait."""

    def listen_until(self, deadline: float) -> None: ...

    def acks(self) -> list[tuple[float, float]]:
        """When each acknowledged write was asked for, and when it was answered."""


class CallCluster:
    """A call that takes chat as its writes. It carries a speaker's media as well."""

    def __init__(self, call: Call) -> None:
        self._peers = call.gather(MEMBERS)
        call.speak(self._peers[-1])
        call.wait_for_council()

    def leaders(self) -> dict[int, int]:
        return {
            event["term"]: member
            for member, peer in enumerate(self._peers)
            for event in peer.events("host", name=peer.name)
        }

    def kill(self, member: int) -> None:
        self._peers[member].kill()

    def write(self, member: int) -> None:
        self._peers[member].chat()

    def listen_until(self, deadline: float) -> None:
        sleep_until(deadline)

    def acks(self) -> list[tuple[float, float]]:
        return [
            (request.sent_at, answer["at"])
            for peer in self._peers
            for request in peer.requests.values()
            for answer in request.answers
            if answer["event"] == "acked"
        ]


@dataclass
class Outcome:
    needless_changes: int
    acked_share: float
    ack_ms: list[float]
    failover_ms: float


def keep_writing(cluster: Cluster, members: list[int], for_s: float) -> Iterator[None]:
    """Writes through each member in turn, and yields after each interval."""
    start = now()
    for count, member in zip(range(round(for_s / WRITE_INTERVAL_S)), itertools.cycle(members)):
        cluster.write(member)
        cluster.listen_until(start + (count + 1) * WRITE_INTERVAL_S)
        yield


def measure(cluster: Cluster, calm_s: float) -> Outcome:
    terms_before = len(cluster.leaders())
    writes = sum(1 for _ in keep_writing(cluster, [*range(MEMBERS)], calm_s))
    leaders = cluster.leaders()
    calm_acks = [1000 * (answered - sent) for sent, answered in cluster.acks()]

    leader = leaders[max(leaders)]
    killed_at = now()
    cluster.kill(leader)
    recovered_at = killed_at + GIVE_UP_S
    for _ in keep_writing(cluster, [m for m in range(MEMBERS) if m != leader], GIVE_UP_S):
        if answers := [answered for sent, answered in cluster.acks() if sent > killed_at]:
            recovered_at = min(answers)
            break
    return Outcome(
        len(leaders) - terms_before, len(calm_acks) / writes, calm_acks,
        1000 * (recovered_at - killed_at),
    )


def trial(contestant: str, calm_s: float) -> Outcome:
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=TMPFS)))
        network = stack.enter_context(ImpairedNetwork())
        network.impair(delay_ms=ROUND_TRIP_MS / 2)
        cluster: Cluster
        if contestant == OURS:
            cluster = CallCluster(stack.enter_context(Call(folder, network)))
        else:
            cluster = EtcdCluster(network, folder, MEMBERS, RIVALS[contestant])
        network.impair(loss=LOSS)
        outcome = measure(cluster, calm_s)
    return outcome


def main() -> None:
    parser = trial_parser(__doc__, trials=20)
    parser.add_argument("--calm", type=float, default=20, help="seconds of writes before the kill")
    options = parser.parse_args()
    results = run_trials(functools.partial(trial, calm_s=options.calm), [*RIVALS, OURS], options)

    calm_minutes = options.trials * options.calm / 60
    failover = {name: Spread.of(o.failover_ms for o in results[name]) for name in results}
    changes = {name: sum(o.needless_changes for o in results[name]) for name in results}
    print(f"{MEMBERS} members, {ROUND_TRIP_MS} ms round trips, {LOSS:.0%} loss each way;", end=" ")
    print(f"{options.trials} kills and {calm_minutes:.0f} calm minutes each. Times are in ms.")
    print_table(
        ["", "failover p50", "p90", "max", "needless changes", "calm: acked", "ack p50"],
        (
            [name, f"{spread.p50:.0f}", f"{spread.p90:.0f}", f"{spread.max:.0f}", changes[name],
             f"{sum(o.acked_share for o in results[name]) / options.trials:.0%}",
             f"{Spread.of(ms for o in results[name] for ms in o.ack_ms).p50:.0f}"]
            for name, spread in failover.items()
        ),
    )
    print_target("median failover", failover[OURS].p50, min(failover[n].p50 for n in RIVALS) / 2)
    print_target("needless changes", changes[OURS], min(changes[n] for n in RIVALS) / 10)


if __name__ == "__main__":
    main()
