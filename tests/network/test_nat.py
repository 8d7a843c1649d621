"""Real processes in separate network namespaces, behind the kernel's own NAT."""

import signal

import pytest

from harness import Call, now
from harness.homes import add, add_speaker, home
from harness.internet import Internet, Nat
from harness.meeting import assert_whole


@pytest.mark.council("members")
def test_peers_behind_separate_nats_form_a_call_that_outlives_its_host(
    internet: Internet, call: Call
) -> None:
    for _ in range(4):
        add(call, home(internet))
    speaker, floor = add_speaker(call, home(internet))
    assert_whole(call, floor)
    call.wait_for_voters(3)
    if call.host() is speaker:
        speaker.request("transfer_host").acked()
        call.settle()
    call.rendezvous.kill()
    call.host().kill()
    assert_whole(call, floor)


@pytest.mark.council("members")
def test_peers_behind_routers_without_a_firewall_all_meet_directly(
    internet: Internet, call: Call
) -> None:
    routers = [internet.distance(internet.router(Nat.CONE, firewall=False)) for _ in range(4)]
    *leavers, stayer = [add(call, internet.machine_behind(router)) for router in routers[1:]]
    _, floor = add_speaker(call, internet.machine_behind(routers[0]))
    assert_whole(call, floor)
    # With nobody left to relay, the last two need a path of their own.
    call.rendezvous.kill()
    for peer in leavers:
        peer.stop()
    stayer.chat().acked()
    assert_whole(call, floor)


def test_peers_behind_separate_nats_are_heard_with_neither_host_nor_server(
    internet: Internet, call: Call
) -> None:
    for _ in range(4):
        add(call, home(internet))
    speaker, floor = add_speaker(call, home(internet))
    assert_whole(call, floor)
    if call.host() is speaker:
        speaker.request("transfer_host").acked()
        call.settle()
    assert call.rendezvous.process
    call.rendezvous.process.send_signal(signal.SIGSTOP)
    call.host().kill()
    call.wait_for_media(floor)
    call.rendezvous.process.send_signal(signal.SIGCONT)
    assert_whole(call, floor)


def test_peers_meet_once_a_router_gives_up_the_port_that_a_punch_made_it_take(
    internet: Internet, call: Call
) -> None:
    routers = [internet.router(Nat.CONE, firewall=False) for _ in range(2)]
    _, floor = add_speaker(call, internet.machine_behind(routers[0]))
    call.settle()
    guest = add(call, internet.machine_behind(routers[1]))
    assert "router" in guest.wait_for("state", state="disconnected")["why"]
    guest.wait_for("state", timeout_s=75, state="connected")
    assert_whole(call, floor)


def test_a_newcomer_finds_a_call_whose_rendezvous_has_moved_with_its_name(
    internet: Internet, call: Call
) -> None:
    _, floor = add_speaker(call, home(internet))
    call.settle()
    internet.move_server()
    add(call, home(internet)).wait_for("state", timeout_s=30, state="connected")
    assert_whole(call, floor)


def test_homes_that_share_a_carriers_nat_are_told_so(internet: Internet, call: Call) -> None:
    carrier = internet.router(Nat.CONE)
    homes = [internet.machine_behind(carrier) for _ in range(2)]
    for each in homes:
        each.run("ip rule add to 192.168.1.0/24 ipproto udp prohibit")
    add(call, homes[0])
    call.settle()
    why = add(call, homes[1]).wait_for("state", state="disconnected")["why"]
    assert "same public address" in why


def test_two_peers_in_one_home_meet_though_its_router_has_no_hairpin(
    internet: Internet, call: Call
) -> None:
    router = internet.router(Nat.SYMMETRIC)
    add(call, internet.machine_behind(router))
    _, floor = add_speaker(call, internet.machine_behind(router))
    assert_whole(call, floor)


def test_a_peer_behind_a_symmetric_nat_finds_the_parent_that_it_can_reach(
    internet: Internet, call: Call
) -> None:
    _, floor = add_speaker(call, home(internet))
    add(call, home(internet))
    public = [add(call, internet.public_machine()).name for _ in range(2)]
    add(call, home(internet))
    call.settle()
    hidden, its_floor = add_speaker(call, home(internet, Nat.SYMMETRIC))
    assert_whole(call, floor)
    call.wait_for_media(its_floor)
    assert hidden.parent_name in public
    hidden.chat().acked()


@pytest.mark.parametrize("nat", [Nat.SYMMETRIC, Nat.SEQUENTIAL], ids=["random", "sequential"])
@pytest.mark.parametrize("founder_is_hidden", [False, True])
def test_a_peer_behind_a_symmetric_nat_meets_a_call_of_homes(
    internet: Internet, call: Call, nat: Nat, founder_is_hidden: bool
) -> None:
    nats = [nat, Nat.CONE, Nat.CONE, Nat.CONE]
    first, *others = nats if founder_is_hidden else reversed(nats)
    _, floor = add_speaker(call, home(internet, first))
    guests = [add(call, home(internet, kind)) for kind in others]
    assert_whole(call, floor)
    guests[-1].chat().acked()


@pytest.mark.parametrize("change", ["new network", "new public address"])
def test_a_peer_changes_address_without_rejoining(
    internet: Internet, call: Call, change: str
) -> None:
    first, floor = add_speaker(call, home(internet))
    add(call, home(internet))
    add(call, home(internet))
    router, elsewhere = internet.router(Nat.CONE), internet.router(Nat.CONE)
    laptop = internet.machine_behind(router)
    mover = add(call, laptop)
    assert_whole(call, floor)

    moved_at = now()
    if change == "new network":
        internet.move(laptop, elsewhere)
    else:
        internet.renumber(router)
    call.wait_for_media(floor, [mover])
    print(f"media was back after {now() - moved_at:.2f} s")
    assert_whole(call, floor)
    assert not mover.events("state", moved_at, state="disconnected")
    assert not first.events("applied", moved_at, kind="join")


def test_a_call_runs_on_ipv6_alone(internet: Internet, call: Call) -> None:
    for _ in range(2):
        add(call, internet.public_machine(ipv4=False, ipv6=True))
    _, floor = add_speaker(call, internet.public_machine(ipv4=False, ipv6=True))
    assert_whole(call, floor)


def test_a_member_with_both_kinds_of_address_joins_those_with_one(
    internet: Internet, call: Call
) -> None:
    _, floor = add_speaker(call, home(internet))
    add(call, internet.public_machine(ipv6=True))
    add(call, home(internet))
    _, other_floor = add_speaker(call, internet.public_machine(ipv4=False, ipv6=True))
    assert_whole(call, floor)
    call.wait_for_media(other_floor)


def test_a_peer_with_no_possible_path_is_told_why_and_gets_in_once_there_is_one(
    internet: Internet, call: Call
) -> None:
    _, floor = add_speaker(call, home(internet, Nat.SYMMETRIC))
    hidden = add(call, home(internet, Nat.SYMMETRIC))
    walled_in = home(internet)
    walled_in.run("ip route delete default")
    offline = add(call, walled_in)
    assert "symmetric NAT" in hidden.wait_for("state", state="disconnected")["why"]
    assert "the network is down" in offline.wait_for("state", state="disconnected")["why"]

    add(call, internet.public_machine())
    walled_in.run("ip route add default via 192.168.1.1")
    assert_whole(call, floor)


def test_a_kicked_member_gets_nothing_more_and_cannot_return(
    internet: Internet, call: Call
) -> None:
    moderator, floor = add_speaker(call, home(internet))
    add(call, home(internet))
    machine = home(internet)
    kicked = add(call, machine)
    assert_whole(call, floor)
    moderator.request("kick", target=kicked.name).acked()
    kicked.wait_for("state", state="kicked")
    kicked.run.process.wait()

    kicked_at = now()
    kicked.state_dir.rename(kicked.state_dir.with_suffix(".old"))
    call.restart(kicked)
    moderator.chat().acked()
    kicked.wait_for("state", kicked_at, state="kicked")
    assert not kicked.arrivals(floor, kicked_at)
    assert not kicked.events("applied", kicked_at)
