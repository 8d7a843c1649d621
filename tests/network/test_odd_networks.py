"""Networks that are not one machine behind one router: VPNs, docks, and servers at home."""

import pytest

from harness import Call, Peer, wait_until
from harness.homes import add, start
from harness.internet import PUBLIC_V4, Internet, Machine


def wait_to_be_told(peer: Peer, cause: str) -> None:
    def told() -> bool:
        return any(cause in event.get("why", "") for event in peer.events("state"))

    wait_until(told, f"{cause!r} at {peer}", 30)


def add_bridges(machine: Machine) -> None:
    """As containers and virtual machines make them. They are up, and lead nowhere."""
    for number in (17, 18, 19):
        machine.run(f"""ip link add bridge{number} type bridge
            ip link add in{number} type veth peer name out{number}
            ip link set in{number} master bridge{number} up; ip link set out{number} up
            ip address add 172.{number}.0.1/16 dev bridge{number}; ip link set bridge{number} up""")


@pytest.mark.parametrize("guest_has", ["IPv4", "IPv6", "IPv6 and bridges"])
def test_a_guest_of_the_other_address_family_is_told_so(
    internet: Internet, call: Call, guest_has: str
) -> None:
    ipv4 = guest_has == "IPv4"
    add(call, internet.public_machine(not ipv4, ipv4)).wait_for("state", state="connected")
    machine = internet.public_machine(ipv4, not ipv4)
    if "bridges" in guest_has:
        add_bridges(machine)
    wait_to_be_told(add(call, machine), f"this peer has only {guest_has[:4]}")


def test_so_is_one_that_cannot_reach_the_rendezvous(internet: Internet, call: Call) -> None:
    call.invite = start(call, internet.public_machine(), f"{PUBLIC_V4}.1:7100")
    guest = add(call, internet.public_machine(ipv4=False, ipv6=True))
    wait_to_be_told(guest, "the rendezvous has only IPv4")
