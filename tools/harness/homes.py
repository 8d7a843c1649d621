"""Members of a call on the machines of an Internet."""

from .call import Call
from .internet import Internet, Machine, Nat
from .media import Floor
from .peer import Peer


def add(call: Call, machine: Machine) -> Peer:
    """With no word of its address or region, as a user would start it."""
    call.network = machine
    return call.add(listen=None, region=None)


def add_speaker(call: Call, machine: Machine) -> tuple[Peer, Floor]:
    peer = add(call, machine)
    return peer, call.speak(peer)


def home(internet: Internet, nat: Nat = Nat.CONE) -> Machine:
    return internet.machine_behind(internet.router(nat))


def start(call: Call, machine: Machine, servers: str) -> str:
    """Makes a further call, with these rendezvous, and gives its invite."""
    call.invite = ""
    call.network = machine
    call.add(listen=None, region=None, servers=servers)
    return call.invite
