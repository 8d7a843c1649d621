"""The test network does what it is told, since every measurement rests on it."""

import socket
import struct
from contextlib import suppress
from dataclasses import dataclass

from harness import ImpairedNetwork, Link, now
from harness.network import Host

_UDP_SEGMENT = 103


@dataclass
class Station:
    machine: Host
    port: socket.socket

    def send(self, to: "Station", data: bytes = b"hello") -> None:
        self.port.sendto(data, to.port.getsockname())

    def drain(self) -> int:
        count = 0
        try:
            while self.port.recv(2048):
                count += 1
        except TimeoutError:
            pass
        return count


def station(network: ImpairedNetwork) -> Station:
    made = Station(network.add_host(), network.open_socket())
    made.port.bind((made.machine.ip, 9000))
    made.port.settimeout(0.3)
    return made


def test_delay_holds_each_packet(network: ImpairedNetwork) -> None:
    left, right = station(network), station(network)
    network.impair(delay_ms=50)
    right.port.settimeout(10)
    sent_at = now()
    left.send(right)
    assert right.port.recv(100) == b"hello"
    assert now() - sent_at >= 0.05


def test_loss_strikes_each_segment_of_a_burst_alone(network: ImpairedNetwork) -> None:
    left, right = station(network), station(network)
    network.impair(loss=0.5)
    segments_of_100 = [(socket.SOL_UDP, _UDP_SEGMENT, struct.pack("H", 100))]
    left.port.sendmsg([bytes(6000)], segments_of_100, 0, right.port.getsockname())
    assert 10 <= right.drain() <= 50
    (flow,) = network.traffic().flows
    assert (flow.packets, flow.size) == (60, 60 * 128)


def test_housemates_share_a_bucket_and_a_queue_but_not_between_them(
    network: ImpairedNetwork,
) -> None:
    first, second, far = station(network), station(network), station(network)
    # So slow that the bucket does not refill, nor the queue drain, however long the sending takes.
    network.shape([first.machine, second.machine], up=Link(kbps=0.1, burst_kb=10.5))
    for sender in [first, second] * 10:
        sender.send(far, bytes(972))
    assert far.drain() == 10
    first.send(second)
    assert second.drain() == 1


def test_a_downlink_keeps_its_rate_and_drops_what_would_queue_too_long(
    network: ImpairedNetwork,
) -> None:
    left, right = station(network), station(network)
    network.shape([right.machine], down=Link(kbps=80, queue_ms=450))
    segments_of_100_ms = [(socket.SOL_UDP, _UDP_SEGMENT, struct.pack("H", 972))]
    sent_at = now()
    left.port.sendmsg([bytes(972 * 40)], segments_of_100_ms, 0, right.port.getsockname())
    right.port.settimeout(10)
    for _ in range(5):
        right.port.recv(2048)
    assert now() - sent_at >= 0.5
    right.port.settimeout(0.3)
    assert right.drain() < 10


def test_a_small_mtu_drops_large_packets_and_fragments(network: ImpairedNetwork) -> None:
    left, right = station(network), station(network)
    network.shape([right.machine], down=Link(mtu=1280))
    for size in 1253, 1600, 1252:
        left.send(right, bytes(size))
    assert len(right.port.recv(2048)) == 1252
    assert right.drain() == 0


def test_a_link_loses_in_bursts(network: ImpairedNetwork) -> None:
    left, right = station(network), station(network)
    network.shape([left.machine], up=Link(loss=0.5, burst=10))
    for number in range(200):
        left.send(right, bytes([number]))
    got = set()
    with suppress(TimeoutError):
        while True:
            got.add(right.port.recv(1)[0])
    changes = sum((number in got) != (number + 1 in got) for number in range(199))
    assert 0 < changes < 60, "about 20 are expected, and 100 of independent losses"


def test_a_one_way_partition_hears_but_is_not_heard_until_healed(network: ImpairedNetwork) -> None:
    inside, outside = station(network), station(network)
    partition = network.partition([inside], one_way=True)
    inside.send(outside)
    outside.send(inside)
    assert (inside.drain(), outside.drain()) == (1, 0)
    network.heal(partition)
    inside.send(outside)
    assert outside.drain() == 1
