"""Runs real Lanternhall processes, and judges them only through their public interface.

    with ImpairedNetwork() as network, Call(folder, network) as call:
        network.impair(loss=0.1, delay_ms=20)
        ada, bo, cy = call.gather(3)
        floor = call.speak(bo)
        struck_at = ada.kill()
        print(call.gaps_ms(floor, [cy], struck_at))
        assert broken_promises(call) == []
"""

from .call import Call
from .clock import now, sleep_until, wait_until
from .media import Floor, Kind, Profile
from .network import ImpairedNetwork, Link, Loopback, Network
from .peer import Event, Peer, Request
from .programs import BUILD, PROGRAM, ROOT
from .promises import broken_promises

__all__ = [
    "BUILD", "PROGRAM", "ROOT", "Call", "Event", "Floor", "ImpairedNetwork", "Kind", "Link",
    "Loopback", "Network", "Peer", "Profile", "Request", "broken_promises", "now", "sleep_until",
    "wait_until",
]
