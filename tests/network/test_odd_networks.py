"""Networks that are not one machine behind one router: VPNs, docks, and servers at home."""

import time
from pathlib import Path

import pytest

from harness import Call, Peer, now, wait_until
from harness.homes import add, add_speaker, home, start
from harness.internet import PUBLIC_V4, SERVER_NAME, Internet, Machine, Nat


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


def add_cable(machine: Machine, router: Machine, name: str, network: str, host: int = 2) -> None:
    router.run(f"""ip address replace {network}.1/24 dev switch
        ip link add {name}{host} type veth peer name {name} netns {machine.pid}
        ip link set {name}{host} master switch up""")
    machine.run(f"ip link set {name} up; ip address add {network}.{host}/24 dev {name}")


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


@pytest.mark.parametrize("bridges", [False, True])
def test_a_guest_whose_address_family_cannot_reach_the_rendezvous_is_told_so(
    internet: Internet, call: Call, bridges: bool
) -> None:
    call.invite = start(call, internet.public_machine(), f"{PUBLIC_V4}.1:7100")
    machine = internet.public_machine(ipv4=False, ipv6=True)
    if bridges:
        machine.run("ip -6 route add default dev wan")
        add_bridges(machine)
    wait_to_be_told(add(call, machine), "the rendezvous has only IPv4")


def test_a_talker_whose_vpn_comes_up_beside_her_wifi_is_heard_again(
    internet: Internet, call: Call
) -> None:
    listener = add(call, home(internet))
    add(call, home(internet))
    laptop = home(internet)
    _, floor = add_speaker(call, laptop)
    call.settle()
    call.wait_for_media(floor)
    add_cable(laptop, internet.router(Nat.SEQUENTIAL), "tunnel", "10.8.0")
    laptop.run("ip route replace default via 10.8.0.1")
    time.sleep(1)  # for what is on its way to arrive
    moved_at = now()
    wait_until(lambda: listener.arrivals(floor, moved_at), "her sound", 25)
    assert not listener.events("applied", kind="leave")


@pytest.mark.parametrize("default_route", ["the dock", "a VPN"])
def test_docked_laptops_with_container_bridges_meet_behind_one_router(
    internet: Internet, call: Call, default_route: str
) -> None:
    router = internet.router(Nat.CONE)
    vpn = internet.router(Nat.CONE)
    for host in (2, 3):
        laptop = internet.machine_behind(router)
        laptop.run("ip link delete wan")
        add_bridges(laptop)
        laptop.run("ip link add newest index 500 type bridge")  # so that the dock comes after them
        add_cable(laptop, router, "dock", "192.168.1", 100 + host)
        laptop.run("ip route add default via 192.168.1.1")
        if default_route == "a VPN":  # whose clients cannot reach each other
            add_cable(laptop, vpn, "tunnel", f"10.8.{host}", host)
            laptop.run(f"ip route replace default via 10.8.{host}.1")
            vpn.run("nft add rule ip router through iifname switch oifname switch drop")
        peer = add(call, laptop)
    peer.chat().acked()


def serve_at_home(internet: Internet, call: Call, folder: Path, nat: Nat) -> tuple[Machine, Path]:
    """Runs a rendezvous behind a router that forwards its port, and which SERVER_NAME leads to.

    Gives that router, and a program for those behind it, for whom the name is a local address."""
    router = internet.router(nat)
    router.run(f"""ip address add {PUBLIC_V4}.200/24 dev wan
        ip -4 -o address show wan | grep -v '[.]200/' | while read _ _ _ old _; do
            echo 1 > /proc/sys/net/ipv4/conf/wan/promote_secondaries; ip address del $old dev wan
        done
        nft add chain ip router in '{{ type nat hook prerouting priority -100; }}'
        nft add rule ip router in iifname wan udp dport 7100 dnat to 192.168.1.200
        nft insert rule ip router through ct status dnat accept""")
    server = internet.machine_behind(router)
    server.run("ip address add 192.168.1.200/24 dev wan")
    server.spawn([call.program, "rendezvous", "--listen", "192.168.1.200:7100"])
    (folder / "hosts").write_text(f"{PUBLIC_V4}.200 {SERVER_NAME}\n")
    (folder / "home-hosts").write_text(f"192.168.1.200 {SERVER_NAME}\n")
    program = folder / "at-home"
    program.write_text(f"""#!/bin/sh
        exec unshare -m sh -c 'mount --bind {folder}/home-hosts /etc/hosts; exec "$@"' \\
            sh {call.program} "$@"\n""")
    program.chmod(0o755)
    return router, program


@pytest.mark.parametrize("at_home", ["the organiser", "the guest"])
@pytest.mark.parametrize("nat", [Nat.CONE, Nat.SEQUENTIAL], ids=["cone", "sequential"])
def test_a_rendezvous_in_a_members_home_serves_those_outside(
    internet: Internet, call: Call, tmp_path: Path, nat: Nat, at_home: str
) -> None:
    router, program = serve_at_home(internet, call, tmp_path, nat)
    places = [(program, internet.machine_behind(router)), (call.program, home(internet))]
    for call.program, machine in places if at_home == "the organiser" else places[::-1]:
        add(call, machine).chat().acked(60)


def test_a_rendezvous_behind_a_proxy_is_named_as_the_cause(
    internet: Internet, call: Call, tmp_path: Path
) -> None:
    router, _ = serve_at_home(internet, call, tmp_path, Nat.CONE)
    router.run("nft add rule ip router out oifname switch udp dport 7100 masquerade")
    add(call, home(internet)).wait_for("state", state="connected")
    wait_to_be_told(add(call, home(internet)), "the rendezvous sees private addresses")
