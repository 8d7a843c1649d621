"""Planned handoffs and deaths, aimed by what the peers say of their tree at that moment."""

import random
from dataclasses import dataclass

from .call import Call
from .clock import now, wait_until
from .media import RECOVERY_LIMIT_S, Floor
from .peer import Peer


@dataclass
class Strike:
    at: float
    affected: list[Peer]  # the live peers whose media it could interrupt

    def gaps_ms(
        self, call: Call, floor: Floor, window_s: float = RECOVERY_LIMIT_S
    ) -> dict[Peer, float]:
        return call.gaps_ms(floor, self.affected, self.at, window_s)


def has_room(peer: Peer) -> bool:
    stats = peer.stats()
    return bool(len(stats["children"]) + stats["reserved"] < stats["capacity"])


def possible_moves(call: Call) -> list[tuple[Peer, Peer]]:
    """Pairs of a peer and another parent that could take it."""
    roomy = [peer for peer in call.live() if has_room(peer)]
    return [
        (mover, target)
        for mover in call.live()
        for target in roomy
        if mover.parent_name not in (None, target.name) and target not in call.subtree(mover)
    ]


def move_someone(call: Call, floor: Floor) -> Strike:
    """A planned move of a random listener, carried through."""
    moves = wait_until(
        lambda: [move for move in possible_moves(call) if move[0] is not floor.holder], "a move"
    )
    mover, target = random.choice(moves)
    strike = Strike(now(), call.subtree(mover))
    request = mover.request("move", to=target.name)
    if "below this peer" in str(request.answer().get("why")):
        # An advised move may have ended just before the request was read, and made that true.
        assert target in call.subtree(mover), f"{request.line} got {request.answer()}"
        return move_someone(call, floor)
    request.acked()
    mover.wait_for("parent", since=strike.at, name=target.name)
    return strike


def transfer_host(call: Call) -> Strike:
    """A planned transfer of the host role to a random voter, carried through."""
    host = call.host()
    successor = random.choice([peer for peer in call.voters() if peer is not host])
    strike = Strike(now(), call.live())
    host.request("transfer_host", to=successor.name).acked()
    successor.wait_for("host", since=strike.at, name=successor.name)
    return strike


def some_relay(call: Call, floor: Floor) -> Peer:
    """One that is not speaking, and feeds someone who is not speaking either. With at most three
    children each, any tree of nine has one."""
    return random.choice(wait_until(
        lambda: [
            relay for relay in call.relays()
            if relay is not floor.holder and call.children(relay) != [floor.holder]
        ],
        "a relay",
    ))


def kill(call: Call, floor: Floor, victim: Peer) -> Strike:
    """SIGKILL. If the victim was speaking, the floor passes at once to a random survivor."""
    below = call.live() if victim is floor.holder else call.subtree(victim)
    strike = Strike(victim.kill(), [peer for peer in below if peer is not victim])
    if victim is floor.holder:
        floor.holder = random.choice(strike.affected)
    return strike
