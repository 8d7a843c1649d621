"""One call of real processes that goes through every kind of handoff and death."""

import shutil
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

from harness import Call, Floor, ImpairedNetwork, broken_promises, now
from harness.media import ON_TIME_S, RECOVERY_LIMIT_S, Kind, Playout, Profile
from harness.strikes import Strike, kill, move_someone, some_relay, transfer_host

from .trials import ROUND_TRIP_MS

SIZE = 12
MAX_CHILDREN = 3
LOSS = 0.1
WARM_UP_S = 10
NO_STRIKE = "undisturbed"


def _kill_host(call: Call, floor: Floor) -> Strike:
    return kill(call, floor, call.host())


# The first host is the speaker, so the first host kill also takes the floor. The second mostly not.
STRIKES: list[tuple[str, Callable[[Call, Floor], Strike]]] = [
    ("move", move_someone),
    ("relay kill", lambda call, floor: kill(call, floor, some_relay(call, floor))),
    ("host kill", _kill_host),
    ("host transfer", lambda call, _: transfer_host(call)),
    ("host kill", _kill_host),
]


@dataclass(frozen=True)
class Noticed:
    """By one listener, at one kind of strike."""

    kind: str
    missed_sound: bool
    froze: bool


@dataclass
class Outcome:
    gaps_ms: list[list[float]] = field(default_factory=list)  # for each strike, of each peer
    calm_gaps_ms: list[float] = field(default_factory=list)  # what the loss alone does
    video_gaps_ms: list[list[float]] = field(default_factory=list)  # between decodable frames
    calm_video_gaps_ms: list[float] = field(default_factory=list)
    noticed: list[Noticed] = field(default_factory=list)
    delays_ms: list[float] = field(default_factory=list)
    wire_ratio: float = 0
    overflows: int = 0
    worst_lag_ms: float = 0
    findings: list[str] = field(default_factory=list)


def run(program: Path) -> Outcome:
    """The call's folder, with a transcript, is kept if anything went wrong."""
    outcome = Outcome()
    folder = Path(tempfile.mkdtemp(prefix="lanternhall-bench-"))
    with ImpairedNetwork() as network, Call(folder, network, program) as call:
        network.impair(loss=LOSS, delay_ms=ROUND_TRIP_MS / 2)
        try:
            _play(call, network, outcome)
        except (TimeoutError, AssertionError) as failure:
            outcome.findings.append(str(failure))
        outcome.findings += broken_promises(call)
        (folder / "transcript.txt").write_text(call.transcript())
    if not outcome.findings:
        shutil.rmtree(folder)
    outcome.findings = [f"{finding} (see {folder})" for finding in outcome.findings]
    return outcome


def _video_gaps_ms(call: Call, floor: Floor, strike: Strike) -> list[float]:
    return list(call.gaps_ms(floor, strike.affected, strike.at, kind=Kind.VIDEO).values())


def _noticed(call: Call, floor: Floor, strike: Strike, kind: str) -> list[Noticed]:
    # What was sent at the very end may still be on its way.
    window = (strike.at, strike.at + RECOVERY_LIMIT_S - ON_TIME_S)
    survivors = [peer.name for peer in call.live()]
    noticed = []
    for peer in strike.affected:
        if peer is not floor.holder:
            playout = Playout(floor, peer.heard[Kind.AUDIO].arrivals, window)
            froze = playout.freezes(peer.heard[Kind.VIDEO].arrivals)
            noticed.append(Noticed(kind, playout.misses_sound(survivors), froze))
    return noticed


def _play(call: Call, network: ImpairedNetwork, outcome: Outcome) -> None:
    call.gather(SIZE, max_children=MAX_CHILDREN)
    floor = call.speak(call.host(), Profile(obedient=True))
    time.sleep(WARM_UP_S)
    calm = Strike(now() - RECOVERY_LIMIT_S, call.live())
    outcome.calm_gaps_ms = list(calm.gaps_ms(call, floor).values())
    outcome.calm_video_gaps_ms = _video_gaps_ms(call, floor, calm)
    outcome.noticed += _noticed(call, floor, calm, NO_STRIKE)

    began_at, payload_before = now(), network.traffic().udp_payload_bytes
    for kind, make_strike in STRIKES:
        call.settle()
        strike = make_strike(call, floor)
        gaps = strike.gaps_ms(call, floor)
        outcome.gaps_ms.append(list(gaps.values()))
        outcome.video_gaps_ms.append(_video_gaps_ms(call, floor, strike))
        outcome.noticed += _noticed(call, floor, strike, kind)
        limit_ms = 6000 if "kill" in kind else 300
        if late := {peer: round(gap) for peer, gap in gaps.items() if gap >= limit_ms}:
            outcome.findings.append(f"a {kind} left gaps of {late} ms")

    traffic = network.traffic()
    outcome.overflows, outcome.worst_lag_ms = traffic.overflows, traffic.worst_lag_ms
    payload = traffic.udp_payload_bytes - payload_before
    arrivals = [a for peer in call.peers.values() for a in peer.arrivals(floor, since=began_at)]
    outcome.delays_ms = [1000 * arrival.delay_s for arrival in arrivals]
    outcome.wire_ratio = payload / sum(arrival.packet.size for arrival in arrivals)


def strikes(outcomes: list[Outcome], kind: str, video: bool = False) -> list[list[float]]:
    """The gaps at each strike of this kind."""
    if kind == NO_STRIKE:
        return [each.calm_video_gaps_ms if video else each.calm_gaps_ms for each in outcomes]
    return [
        gaps
        for outcome in outcomes
        for (name, _), gaps in zip(STRIKES, outcome.video_gaps_ms if video else outcome.gaps_ms)
        if name == kind
    ]
