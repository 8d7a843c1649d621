"""Planned handoffs and deaths, aimed by what the peers say of their tree at that moment."""

import random
from dataclasses import dataclass

from .call import Call
from .clock import now, wait_until
from .media import RECOVERY_LIMIT_S, Floor
from .peer import Peer

COMMIT_S = 0.3  # From a planned move's last probe to its swap.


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


def move_someone(call: Call, floor: Floor, earlier: Strike | None = None) -> Strike:
    """A planned move of a random listener, carried through."""
    moves = wait_until(
        lambda: [move for move in possible_moves(call) if move[0] is not floor.holder], "a move"
    )
    mover, target = random.choice(moves)
    strike = Strike(now(), call.subtree(mover))
    request = mover.request("move", to=target.name)
    if earlier is None and "below this peer" in str(request.answer().get("why")):
        # That is right only if an advised move, already being committed, had just made it true.
        way_down = [peer for peer in call.subtree(mover)[1:] if target in call.subtree(peer)]
        late = [peer.events("parent", since=strike.at + COMMIT_S) for peer in way_down]
        assert way_down and not any(late), f"{request.line} got {request.answer()}"
        return move_someone(call, floor, strike)
    request.acked()
    mover.wait_for("parent", since=strike.at, name=target.name)
    if earlier is None:
        return strike
    return Strike(earlier.at, [peer for peer in call.live()
                               if peer in earlier.affected or peer in strike.affected])


def transfer_host(call: Call) -> Strike:
    """A planned transfer of the host role to a random voter, or to anyone if none votes."""
    host = call.host()
    successor = random.choice([peer for peer in call.voters() or call.live() if peer is not host])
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
