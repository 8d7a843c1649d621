"""Where processes run: plain loopback, or a private namespace with shaped links and faults."""

import errno
import functools
import itertools
import json
import os
import socket
import subprocess
from collections.abc import Iterable, Sequence
from contextlib import ExitStack
from dataclasses import asdict, dataclass
from typing import IO, Any, Protocol, Self

from .programs import BUILD

_EVERY_HOST = range(256)
_HOSTS_IN_A_BLOCK = 254
_NEW_NAMESPACE = ["unshare", "--user", "--map-root-user", "--net"]
# Packets are held on their way in, so that a sender sees neither errors nor a full buffer.
# No ICMP crosses it, because a dead machine would not say that its port is closed.
_SET_UP_NAMESPACE = """
PATH=$PATH:/usr/sbin:/sbin
ip link set lo up mtu 1500
iptables --append OUTPUT --protocol icmp --source 127.1.0.0/24 --jump DROP
iptables --append INPUT --source 127.1.0.0/24 --jump NFQUEUE
iptables --append INPUT --destination 127.1.0.0/24 --jump NFQUEUE
exec "$0"
"""

Stream = int | IO[bytes]


@dataclass(frozen=True)
class Host:
    """One machine: `ip` faces the network, and `local_ip` is its own loopback, never impaired."""

    number: int
    ip: str
    local_ip: str


class OnHost(Protocol):
    @property
    def machine(self) -> Host: ...


class Network:
    """Hands out hosts, sockets and processes, and ends them all when it closes."""

    def __init__(self, subnet: str, local_subnet: str) -> None:
        self._subnet = subnet
        self._local_subnet = local_subnet
        self._hosts = 0
        self._entry: list[str] = []
        self._cleanup = ExitStack()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._cleanup.close()

    @property
    def isolated(self) -> bool:
        """Whether its processes run in namespaces of their own."""
        return bool(self._entry)

    def add_host(self) -> Host:
        (host,) = self.next_hosts(1)
        self._hosts += 1
        return host

    def next_hosts(self, count: int) -> list[Host]:
        """Those that the next peers will run on."""
        numbers = range(self._hosts + 1, self._hosts + 1 + count)
        return [Host(n, f"{self._subnet}.{n}", f"{self._local_subnet}.{n}") for n in numbers]

    def open_socket(self, kind: socket.SocketKind = socket.SOCK_DGRAM) -> socket.socket:
        return self._cleanup.enter_context(self._new_socket(kind))

    def spawn(
        self,
        command: Sequence[object],
        stdin: Stream = subprocess.DEVNULL,
        stdout: Stream = subprocess.DEVNULL,
        stderr: Stream = subprocess.DEVNULL,
    ) -> subprocess.Popen[bytes]:
        """Starts a process that dies with the calling thread, even if that is killed."""
        words = [*self._entry, "setpriv", "--pdeathsig", "KILL", *map(str, command)]
        process = subprocess.Popen(words, stdin=stdin, stdout=stdout, stderr=stderr, bufsize=0)
        self._cleanup.enter_context(process)
        self._cleanup.callback(process.kill)
        return process

    def _new_socket(self, kind: socket.SocketKind) -> socket.socket:
        return socket.socket(socket.AF_INET, kind)


class Loopback(Network):
    """A perfect network, on its own blocks of 127/8 so that parallel tests share no port."""

    def __init__(self) -> None:
        super().__init__("", "")
        self._take_block()

    def add_host(self) -> Host:
        if self._hosts == _HOSTS_IN_A_BLOCK:
            self._take_block()
        return super().add_host()

    def _take_block(self) -> None:
        claim = self._cleanup.enter_context(socket.socket(socket.AF_UNIX))
        blocks = itertools.product(range(16, 255), range(0, 256, 2))
        second, third = next(each for each in blocks if _take_name(claim, f"lanternhall {each}"))
        self._subnet, self._local_subnet = f"127.{second}.{third}", f"127.{second}.{third + 1}"
        self._hosts = 0


def _take_name(claim: socket.socket, name: str) -> bool:
    """An abstract name has one holder in a network namespace, and is freed when that dies."""
    try:
        claim.bind(f"\0{name}")
    except OSError as error:
        if error.errno != errno.EADDRINUSE:
            raise
        return False
    return True


@dataclass(eq=False)
class Rule:
    """Trouble on every packet from one of `sources` to one of `destinations`."""

    sources: list[int]
    destinations: list[int]
    loss: float = 0
    delay_ms: float = 0
    jitter_ms: float = 0


@dataclass(frozen=True)
class Link:
    """One direction of an access link. The fields mean what a scenario file's keys do."""

    kbps: float = 0  # 0 is no limit
    queue_ms: float = 100
    burst_kb: float = 0
    mtu: int = 1500
    loss: float = 0
    burst: float = 1
    burst_ms: float = 0
    lan: bool = True  # hosts that share it reach each other without it


@dataclass(frozen=True)
class Flow:
    """What one host sent to another, lost packets included. `size` counts IP headers."""

    source: int
    destination: int
    packets: int
    size: int


@dataclass(frozen=True)
class Traffic:
    flows: list[Flow]
    udp_payload_bytes: int  # of all those flows
    overflows: int  # packets lost because the impairing process fell behind
    worst_lag_ms: float  # how much longer than asked it held a packet


@functools.cache
def namespace_refusal() -> str:
    """Why this machine cannot make an ImpairedNetwork, or an empty string."""
    return subprocess.run([*_NEW_NAMESPACE, "true"], capture_output=True, text=True).stderr.strip()


class ImpairedNetwork(Network):
    """A network namespace whose packets pass through tools/impair. It needs no root."""

    def __init__(self) -> None:
        super().__init__("127.1.0", "127.2.0")
        self._rules: list[Rule] = []
        self._control, theirs = socket.socketpair()
        with theirs:
            command = [*_NEW_NAMESPACE, "sh", "-ec", _SET_UP_NAMESPACE, str(BUILD / "impair")]
            impair = subprocess.Popen(command, stdin=theirs.fileno(), stdout=theirs.fileno())
        self._cleanup.enter_context(impair)
        self._cleanup.enter_context(self._control)
        self._answers = self._cleanup.enter_context(self._control.makefile("rb"))
        self._entry = ["nsenter", f"--target={impair.pid}", "-U", "-n", "--preserve-credentials"]
        self._apply([])

    def impair(
        self, loss: float = 0, delay_ms: float = 0, jitter_ms: float = 0,
        sparing: Iterable[Host] = (),
    ) -> list[Rule]:
        """Adds loss and delay to every packet, in each direction."""
        hosts = sorted({*_EVERY_HOST} - {host.number for host in sparing})
        return self._apply([Rule(hosts, hosts, loss, delay_ms, jitter_ms)])

    def shape(self, home: Iterable[Host], up: Link = Link(), down: Link = Link()) -> None:
        """Puts these hosts behind one access link, in place of any that they had."""
        hosts = [host.number for host in home]
        for direction, link in ("up", up), ("down", down):
            self._ask({"do": "link", "hosts": hosts, "direction": direction, **asdict(link)})

    def partition(self, side: Iterable[OnHost], one_way: bool = False) -> list[Rule]:
        """Cuts these off from everyone else. With `one_way` they still hear, but are not heard."""
        inside = _numbers(side)
        outside = [number for number in _EVERY_HOST if number not in inside]
        unheard, deaf = Rule(inside, outside, loss=1), Rule(outside, inside, loss=1)
        return self._apply([unheard] if one_way else [unheard, deaf])

    def cut(self, one: OnHost, other: OnHost) -> list[Rule]:
        """Cuts only the path between these two."""
        here, there = _numbers([one]), _numbers([other])
        return self._apply([Rule(here, there, loss=1), Rule(there, here, loss=1)])

    def confine(self, peer: OnHost, to: OnHost) -> list[Rule]:
        """Leaves it a path to that one alone."""
        inside = _numbers([peer])
        others = [number for number in _EVERY_HOST if number not in _numbers([peer, to])]
        return self._apply([Rule(inside, others, loss=1), Rule(others, inside, loss=1)])

    def heal(self, rules: list[Rule]) -> None:
        """Undoes what one of the methods above returned."""
        self._rules = [rule for rule in self._rules if rule not in rules]
        self._apply([])

    def traffic(self) -> Traffic:
        answer = self._ask({"do": "traffic"})
        return Traffic([Flow(**flow) for flow in answer.pop("flows")], **answer)

    def _apply(self, added: list[Rule]) -> list[Rule]:
        self._rules += added
        self._ask({"do": "rules", "rules": [asdict(rule) for rule in self._rules]})
        return added

    def _send(self, request: dict[str, object]) -> None:
        self._control.sendall(json.dumps(request).encode() + b"\n")

    def _ask(self, request: dict[str, object]) -> Any:
        self._send(request)
        return json.loads(self._answers.readline())

    def _new_socket(self, kind: socket.SocketKind) -> socket.socket:
        self._send({"do": "socket", "type": kind})
        _, (descriptor,), _, _ = socket.recv_fds(self._control, 1, 1)
        os.set_inheritable(descriptor, False)
        return socket.socket(fileno=descriptor)


def _numbers(tenants: Iterable[OnHost]) -> list[int]:
    return [tenant.machine.number for tenant in tenants]
