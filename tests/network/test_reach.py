"""Members whose reach differs by address family, or changes during the call."""

import socket
import time
from pathlib import Path

import pytest

from harness import Call, now
from harness.homes import add, add_speaker, home, start
from harness.internet import PUBLIC_V4, PUBLIC_V6, SERVER_NAME, Internet, Nat


def test_a_second_way_out_that_becomes_the_default_costs_no_disconnection(
    internet: Internet, call: Call
) -> None:
    listener = add(call, home(internet))
    add(call, home(internet))
    laptop = home(internet)
    _, floor = add_speaker(call, laptop)
    call.settle()
    call.wait_for_media(floor)
    dock = internet.router(Nat.CONE)
    dock.run(f"""ip address add 192.168.9.1/24 dev switch
        ip link add dock type veth peer name cable netns {laptop.pid}
        ip link set dock master switch up""")
    laptop.run("ip link set cable up; ip address add 192.168.9.2/24 dev cable")
    time.sleep(4)  # until the notices of the address have had their effect
    moved_at = now()
    laptop.run("ip route replace default via 192.168.9.1")
    assert call.gaps_ms(floor, [listener], moved_at)[listener] < 3000


def test_an_address_that_goes_away_does_not_end_a_sleep(internet: Internet, call: Call) -> None:
    laptop = home(internet)
    laptop.run("ip address add 10.9.9.9/24 dev wan")
    sleeper = add(call, laptop)
    others = [add(call, home(internet)) for _ in range(2)]
    call.settle()
    for peer in others:
        peer.pause()  # so that the handover is still under way
    sleeper.write(b'{"do":"sleep"}\n')
    sleeper.stats()
    laptop.run("ip address del 10.9.9.9/24 dev wan")
    time.sleep(0.1)
    for peer in others:
        peer.resume()
    sleeper.wait_for("ready_to_sleep")


def test_a_phone_that_leaves_its_wifi_for_a_symmetric_nat_returns(
    internet: Internet, call: Call
) -> None:
    for _ in range(2):
        add(call, home(internet))
    phone = home(internet)
    mover = add(call, phone)
    call.settle()
    time.sleep(2)  # for its kind of NAT to be known
    internet.move(phone, internet.router(Nat.SYMMETRIC))
    mover.chat().acked(60)


@pytest.mark.parametrize("address", ["on its interface", "mapped to it"])
def test_a_host_on_the_rendezvous_machine_can_be_joined(
    internet: Internet, call: Call, tmp_path: Path, address: str
) -> None:
    guests = home(internet)
    (tmp_path / "own-hosts").write_text(f"127.0.1.1 {SERVER_NAME}\n")
    program = call.program
    call.program = tmp_path / "on-the-server"
    call.program.write_text(f"""#!/bin/sh
        exec unshare -m sh -c 'mount --bind {tmp_path}/own-hosts /etc/hosts; exec "$@"' \\
            sh {program} "$@"\n""")
    call.program.chmod(0o755)
    if address == "mapped to it":  # so its card does not have it
        internet.run(f"""ip address add {PUBLIC_V4}.1/32 dev lo
            ip address del {PUBLIC_V4}.1/24 dev switch
            ip route add {PUBLIC_V4}.0/24 dev switch src {PUBLIC_V4}.1""")
    add(call, internet).wait_for("state", state="connected")
    call.program = program
    add(call, guests).chat().acked()


def test_a_newcomer_with_only_ipv6_finds_the_one_member_that_has_it(
    internet: Internet, call: Call
) -> None:
    for _ in range(3):
        add(call, internet.public_machine())
    both = home(internet)
    internet.give_ipv6(both)
    add(call, both)
    call.settle()
    time.sleep(8)  # by then the rendezvous lists only anchors
    add(call, internet.public_machine(ipv4=False, ipv6=True)).chat().acked()


def test_a_private_ipv6_prefix_does_not_hide_the_public_one(internet: Internet, call: Call) -> None:
    laptop = home(internet)
    internet.give_ipv6(laptop)
    laptop.run("for n in 1 2 3; do ip address add fd00:$n::2/64 dev wan nodad; done")
    # Like a home's firewall, so that the guest must know where to call.
    phone = internet.public_machine(ipv4=False, ipv6=True)
    phone.run("""nft add table ip6 f
        nft add chain ip6 f in '{ type filter hook input priority 0; }'
        nft add rule ip6 f in iifname wan meta l4proto udp ct state new drop""")
    add(call, laptop).wait_for("state", state="connected")
    add(call, phone).chat().acked()


def test_a_rendezvous_is_tried_at_its_other_address(internet: Internet, call: Call) -> None:
    add(call, internet.public_machine(ipv6=True)).wait_for("state", state="connected")
    guest = internet.public_machine(ipv6=True)
    guest.run("""nft add table ip f
        nft add chain ip f out '{ type filter hook output priority 0; }'
        nft add rule ip f out oifname wan drop""")
    add(call, guest).chat().acked()


def test_a_name_that_gets_no_answer_holds_up_no_join(
    internet: Internet, call: Call, tmp_path: Path
) -> None:
    (tmp_path / "resolv.conf").write_text("nameserver 127.0.0.53\noptions timeout:30 attempts:5\n")
    internet.run(f"mount --bind {tmp_path}/resolv.conf /etc/resolv.conf")
    servers = f"silent.lanternhall.test:7100,{call.rendezvous.address}"
    call.invite = start(call, internet.public_machine(), servers)
    guest = internet.public_machine()
    with guest.open_socket(socket.SOCK_DGRAM) as name_server:
        name_server.bind(("127.0.0.53", 53))
        add(call, guest).chat().acked()


def test_the_invites_only_name_holds_up_no_join_if_the_folder_knows_another_rendezvous(
    internet: Internet, call: Call, tmp_path: Path
) -> None:
    hosts = tmp_path / "own-hosts"
    hosts.write_text(f"{PUBLIC_V4}.1 silent.lanternhall.test\n")
    (tmp_path / "resolv.conf").write_text("nameserver 127.0.0.53\noptions timeout:30 attempts:5\n")
    internet.run(f"""mount --bind {hosts} /etc/hosts
        mount --bind {tmp_path}/resolv.conf /etc/resolv.conf""")
    first = start(call, internet.public_machine(), "silent.lanternhall.test:7100")
    (founder,) = call.peers.values()
    founder.chat().acked()
    founder.kill()
    killed_at = now()
    founder.launch([call.program, "start", "--rendezvous", f"{PUBLIC_V4}.1:7100", "--json"]
                   + ["--state-dir", founder.state_dir, "--identity", founder.identity])
    call.invite = founder.wait_for("ready", killed_at)["invite"]
    machine = internet.public_machine()
    guest = add(call, machine)
    guest.chat().acked()
    guest.stop()
    guest.run.process.wait()

    hosts.write_text("")
    call.invite = first
    with machine.open_socket(socket.SOCK_DGRAM) as name_server:
        name_server.bind(("127.0.0.53", 53))
        call.restart(guest)
        guest.chat().acked()


def test_a_call_is_held_by_a_rendezvous_of_each_family(internet: Internet, call: Call) -> None:
    others = [f"{PUBLIC_V4}.1:{port}" for port in range(7101, 7107)] + [f"[{PUBLIC_V6}:1]:7107"]
    for address in others:
        internet.spawn([call.program, "rendezvous", "--listen", address])
    both = internet.public_machine(ipv6=True)
    invites = [start(call, both, ",".join(others)) for _ in range(3)]
    for call.invite in invites:
        add(call, both).chat().acked()
    time.sleep(30)  # until what they left at every server while they sought each other is gone
    phone = internet.public_machine(ipv4=False, ipv6=True)
    for call.invite in invites:
        add(call, phone).chat().acked()


def test_the_first_invite_still_works_after_rendezvous_are_added(
    internet: Internet, call: Call
) -> None:
    more = [f"{PUBLIC_V4}.1:{port}" for port in range(7101, 7108)]
    for address in more:
        internet.spawn([call.program, "rendezvous", "--listen", address])
    machine = internet.public_machine()
    invites = []
    for _ in range(4):
        invites.append(start(call, machine, call.rendezvous.address))
        founder = list(call.peers.values())[-1]
        founder.chat().acked()
        founder.kill()
        servers = ",".join([call.rendezvous.address, *more])
        killed_at = now()
        founder.launch([call.program, "start", "--rendezvous", servers, "--json"]
                       + ["--state-dir", founder.state_dir, "--identity", founder.identity])
        call.invite = founder.wait_for("ready", killed_at)["invite"]
        add(call, machine).chat().acked()
    time.sleep(30)  # until what they left at every server while they sought each other is gone
    for call.invite in invites:
        add(call, machine).chat().acked()


def test_a_rendezvous_is_asked_over_ipv4_again_once_that_works(
    internet: Internet, call: Call
) -> None:
    router = internet.router(Nat.CONE)
    laptop = internet.machine_behind(router)
    internet.give_ipv6(laptop)
    router.run("echo 0 > /proc/sys/net/ipv4/ip_forward")
    add(call, laptop).wait_for("state", state="connected")
    add(call, internet.public_machine(ipv4=False, ipv6=True)).chat().acked()
    call.live()[-1].stop()
    router.run("echo 1 > /proc/sys/net/ipv4/ip_forward")
    add(call, home(internet)).chat().acked(60)
