"""The judge of real processes notices each kind of broken promise when one is planted."""

import json
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import cast

import pytest

from harness import Call, Floor, Kind, Loopback, Peer, broken_promises, now
from harness.media import Arrival, Packet, advances, longest_gap_s
from harness.pump import Pump

FLOOR = cast(Floor, "floor")


def says(peer: Peer, event: str, **fields: object) -> None:
    peer.note(peer.run, json.dumps({"event": event, **fields}).encode())


def applies(peer: Peer, index: int, text: object) -> None:
    says(peer, "applied", index=index, kind="chat", text=text, **{"from": "ada"})


def audio(frame: int, sent_at: float) -> Packet:
    return Packet(FLOOR, "cy", Kind.AUDIO, frame, 80, sent_at)


@pytest.fixture
def staged(tmp_path: Path) -> Iterator[Call]:
    """A faultless history, of two peers whose processes do nothing."""
    with Loopback() as network:
        call = Call(tmp_path, network)
        for name in "ada", "bo":
            peer = call.peers[name] = Peer(name, tmp_path, network, Pump(), {})
            peer.launch(["sleep", "60"], read_output=False)
            says(peer, "state", state="connected")
            says(peer, "host", name="ada", term=1)
            says(peer, "parent", name="ada", generation=[2, 5])
            applies(peer, 1, "first")
            peer.heard[Kind.AUDIO].arrivals.append(Arrival(now(), audio(0, now())))
        call.peers["ada"].request("chat", text="first")
        call.peers["ada"].request("chat", text="second")
        says(call.peers["ada"], "acked", request="ada-1", index=1)
        yield call


def hears_twice(ada: Peer, bo: Peer) -> None:
    bo.heard[Kind.AUDIO].arrivals *= 2


def acked_event_is_replaced(ada: Peer, bo: Peer) -> None:
    says(ada, "acked", request="ada-2", index=2)
    applies(bo, 2, "other")


def refused_event_happens(ada: Peer, bo: Peer) -> None:
    says(ada, "refused", request="ada-2")
    applies(bo, 2, "second")


def two_orders(ada: Peer, bo: Peer) -> None:
    applies(ada, 2, "second")
    applies(bo, 2, "other")


def silent_for_10_s(ada: Peer, bo: Peer) -> None:
    bo.run.events[0]["at"] -= 10
    ada.heard[Kind.AUDIO].arrivals[:0] = [Arrival(now() - ago, audio(0, 0)) for ago in (9, 1)]


def crashes(ada: Peer, bo: Peer) -> None:
    bo.run.process.kill()
    bo.run.process.wait()


def fails_while_leaving(ada: Peer, bo: Peer) -> None:
    bo.stop()
    bo.run.process.wait()


FAULTS: dict[str, Callable[[Peer, Peer], None]] = {
    "packets twice": hears_twice,
    "nobody sent": lambda ada, bo: bo.heard[Kind.VIDEO].unknown.append(b"?"),
    "had hosts": lambda ada, bo: says(bo, "host", name="bo", term=1),
    "from generation": lambda ada, bo: says(bo, "parent", name="cy", generation=[2, 5]),
    "index 3 after 1": lambda ada, bo: applies(bo, 3, "second"),
    "index 4 after 1": lambda ada, bo: says(bo, "forgotten", first=4, last=6),
    "where another applied": two_orders,
    "applied twice": lambda ada, bo: applies(bo, 2, "first"),
    "although refused": refused_event_happens,
    "its index holds": acked_event_is_replaced,
    "answered 2 times": lambda ada, bo: says(ada, "refused", request="ada-1"),
    "acknowledged at index 1": lambda ada, bo: says(ada, "acked", request="ada-2", index=1),
    "without saying so": silent_for_10_s,
    "exited by itself": crashes,
    "on its way out": fails_while_leaving,
}


@pytest.mark.parametrize("finding", FAULTS)
def test_a_planted_fault_is_found(staged: Call, finding: str) -> None:
    assert broken_promises(staged) == []
    FAULTS[finding](*staged.peers.values())
    assert finding in "\n".join(broken_promises(staged))


def test_forgotten_events_count_as_exactly_their_indexes(staged: Call) -> None:
    ada, bo = staged.peers.values()
    says(bo, "forgotten", first=2, last=4)
    applies(bo, 5, "second")
    assert broken_promises(staged) == []
    says(ada, "forgotten", first=2, last=3)
    applies(ada, 5, "second")
    assert broken_promises(staged) == [f"{ada} applied index 5 after 3"]


def test_late_and_overtaken_packets_do_not_close_a_gap() -> None:
    arrivals = [
        Arrival(1.0, audio(1, sent_at=0.9)),
        Arrival(1.2, audio(0, sent_at=0.88)),
        Arrival(1.5, audio(2, sent_at=0.92)),
        Arrival(1.75, audio(40, sent_at=1.7)),
    ]
    assert longest_gap_s(advances(arrivals, FLOOR), start=1.1, end=1.7) == 0.75


def test_a_gap_that_never_closes_lasts_until_now() -> None:
    assert longest_gap_s([now() - 7], start=now() - 6, end=now()) >= 7


def test_a_gap_leaves_out_only_the_time_in_which_nothing_was_sent() -> None:
    stalls = [(0.0, 0.5), (1.25, 1.5)]
    assert longest_gap_s([1.0, 2.0], start=1.0, end=1.5, stalls=stalls) == 0.75
