"""The test network does what it is told, since every measurement rests on it."""

import socket
import struct
from dataclasses import dataclass

from harness import ImpairedNetwork, now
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


def test_a_one_way_partition_hears_but_is_not_heard_until_healed(network: ImpairedNetwork) -> None:
    inside, outside = station(network), station(network)
    partition = network.partition([inside], one_way=True)
    inside.send(outside)
    outside.send(inside)
    assert (inside.drain(), outside.drain()) == (1, 0)
    network.heal(partition)
    inside.send(outside)
    assert outside.drain() == 1
