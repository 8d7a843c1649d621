"""A small internet of network namespaces, with homes behind the kernel's own NAT. Needs no root."""

import enum
import os
import socket
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from .network import Host, Network

# Ranges set aside for documentation. The namespaces have no route to anywhere else.
PUBLIC_V4 = "198.51.100"
PUBLIC_V6 = "2001:db8:"
SERVER_NAME = "meet.lanternhall.test"

_PASS_SOCKET = (
    "import socket; made = socket.socket(type=%d);"
    "socket.send_fds(socket.socket(fileno=0), [b'.'], [made.fileno()])"
)
# Like a home router, it lets in only answers.
_ROUTER_RULES = """
table ip router {{
    chain out {{ type nat hook postrouting priority srcnat;
        oifname wan meta l4proto udp masquerade {ports}; oifname wan masquerade; }}
    chain own {{ type filter hook input priority filter; iifname wan {unasked}; }}
    chain through {{ type filter hook forward priority filter; iifname wan ct state new drop; }}
}}
"""
_SPLIT_RULES = """
define side = { %s }
table ip split {
    chain cut { ip saddr $side ip daddr != $side drop; ip saddr != $side ip daddr $side drop; }
    chain in { type filter hook prerouting priority filter; jump cut; }
    chain out { type filter hook output priority filter; jump cut; }
}
"""


class Nat(enum.Enum):
    CONE = ""  # keeps the port, and admits only the address and port that were sent to
    SYMMETRIC = "fully-random"
    SEQUENTIAL = "to :numgen inc mod 2000 map {%s}" % ", ".join(
        f"{turn}: {20000 + turn}" for turn in range(2000)
    )


class Machine(Network):
    """One network namespace."""

    def __init__(self, entry: list[str], spaces: list[str], address: str = "") -> None:
        super().__init__("", "")
        self.address = address
        self.port = ""  # of the switch that it is plugged into
        self._entry = entry
        command = ["unshare", *spaces, "sh", "-c", "echo && exec cat"]
        holder = self.spawn(command, subprocess.PIPE, subprocess.PIPE)
        assert holder.stdout and holder.stdout.read(1), "cannot make a namespace"
        self.pid = holder.pid
        self._entry = ["nsenter", f"-t{self.pid}", "-U", "-n", "-m", "--preserve-credentials"]
        self.run("ip link set lo up")

    def run(self, script: str, text: str = "") -> None:
        command = [*self._entry, "sh", "-ec", f"PATH=$PATH:/usr/sbin:/sbin\n{script}"]
        subprocess.run(command, input=text, text=True, check=True)

    def limit_uplink(self, mbps: int) -> None:
        self.run(f"tc qdisc replace dev wan root tbf rate {mbps}mbit burst 6k latency 100ms")

    def bytes_sent(self) -> int:
        lines = Path(f"/proc/{self.pid}/net/dev").read_text().splitlines()
        return next(int(words[9]) for words in map(str.split, lines) if words[0] == "wan:")

    def add_host(self) -> Host:
        self._hosts += 1
        return Host(self._hosts, self.address, f"127.2.0.{self._hosts}")

    def _new_socket(self, kind: socket.SocketKind) -> socket.socket:
        ours, theirs = socket.socketpair()
        with ours, theirs:
            command = [*self._entry, sys.executable, "-ISc", _PASS_SOCKET % kind]
            subprocess.run(command, stdin=theirs.fileno(), check=True)
            _, (descriptor,), _, _ = socket.recv_fds(ours, 1, 1)
        os.set_inheritable(descriptor, False)
        return socket.socket(fileno=descriptor)


class Internet(Machine):
    """The switch that joins all public addresses. Its own machine is called SERVER_NAME."""

    def __init__(self, folder: Path) -> None:
        super().__init__([], ["--user", "--map-root-user", "--net", "--mount"], SERVER_NAME)
        self._plugs = 1
        hosts = self._hosts_file = folder / "hosts"
        hosts.write_text(f"{PUBLIC_V4}.1 {SERVER_NAME}\n{PUBLIC_V6}:1 {SERVER_NAME}\n")
        self.run(f"mount --bind {hosts} /etc/hosts")
        self._make_switch(self, f"{PUBLIC_V4}.1")
        self.run(f"ip address add {PUBLIC_V6}:1/64 dev switch nodad")

    def name(self, name: str, *ips: str) -> None:
        with self._hosts_file.open("a") as hosts:
            hosts.writelines(f"{ip} {name}\n" for ip in ips)

    def public_machine(self, ipv4: bool = True, ipv6: bool = False) -> Machine:
        machine = self._machine()
        number = self._plug(machine, self)
        if ipv4:
            machine.run(f"ip address add dev wan {PUBLIC_V4}.{number}/24")
        if ipv6:
            machine.run(f"ip address add dev wan {PUBLIC_V6}:{number}/64 nodad")
        return machine

    def give_ipv6(self, machine: Machine) -> None:
        """A second interface, with a public address."""
        self._plugs += 1
        self.run(
            f"ip link add name port{self._plugs} type veth peer name six netns {machine.pid}\n"
            f"ip link set port{self._plugs} master switch up"
        )
        address = f"{PUBLIC_V6}:{self._plugs}/64"
        machine.run(f"ip link set six up; ip address add dev six {address} nodad")

    def router(self, nat: Nat, firewall: bool = True) -> Machine:
        """Every home uses the same private addresses, as real ones do.

        Without a firewall the router itself takes what comes unasked, as plain Linux does."""
        router = self.public_machine()
        self._make_switch(router, "192.168.1.1")
        router.run("echo 1 > /proc/sys/net/ipv4/ip_forward")
        unasked = "drop" if firewall else "accept"
        router.run("nft --file -", _ROUTER_RULES.format(ports=nat.value, unasked=unasked))
        return router

    def distance(self, router: Machine) -> Machine:
        """Makes its traffic to other homes pass one more router, as on the real internet."""
        self.run("echo 1 > /proc/sys/net/ipv4/ip_forward")
        self.run("echo 0 | tee /proc/sys/net/ipv4/conf/*/send_redirects > /dev/null")
        router.run(f"ip route add {PUBLIC_V4}.1/32 dev wan")
        router.run(f"ip route add {PUBLIC_V4}.0/25 via {PUBLIC_V4}.1")
        return router

    @contextmanager
    def split(self, side: list[Machine]) -> Iterator[None]:
        """Meanwhile these routers and public machines, at a `distance`, reach only each other."""
        ips = ", ".join(f"{PUBLIC_V4}.{each.port.removeprefix('port')}" for each in side)
        self.run("nft --file -", _SPLIT_RULES % ips)
        yield
        # Removing a hook would drop the packets that tools/impair holds.
        self.run("nft flush table ip split")

    def move_server(self) -> None:
        """Gives this machine another address, which SERVER_NAME follows."""
        self.run(f"ip address del {PUBLIC_V4}.1/24 dev switch")
        self.run(f"ip address add {PUBLIC_V4}.254/24 dev switch")
        self._hosts_file.write_text(f"{PUBLIC_V4}.254 {SERVER_NAME}\n")

    def machine_behind(self, router: Machine) -> Machine:
        machine = self._machine()
        self.move(machine, router)
        return machine

    def move(self, machine: Machine, router: Machine) -> None:
        """Unplugs a machine from wherever it is, and gives it a new address behind this router."""
        machine.run("ip link delete wan 2>/dev/null || true")
        number = self._plug(machine, router)
        machine.run(f"ip address add 192.168.1.{number}/24 dev wan")
        machine.run("ip route add default via 192.168.1.1")

    def renumber(self, router: Machine) -> None:
        """Gives a router a new public address, of which the machines behind it hear nothing."""
        self._plugs += 1
        router.run(f"ip -4 address flush wan; ip address add {PUBLIC_V4}.{self._plugs}/24 dev wan")

    def _machine(self) -> Machine:
        machine = self._cleanup.enter_context(Machine(self._entry, ["--net"]))
        # An address that becomes usable two seconds late makes Chromium abort what it is loading.
        machine.run("echo 0 > /proc/sys/net/ipv6/conf/default/accept_dad || true")
        return machine

    def _plug(self, machine: Machine, into: Machine) -> int:
        self._plugs += 1
        port = machine.port = f"port{self._plugs}"
        into.run(
            f"ip link add name {port} type veth peer name wan netns {machine.pid}\n"
            f"ip link set {port} master switch up"
        )
        machine.run("ip link set wan up")
        return self._plugs

    @staticmethod
    def _make_switch(machine: Machine, address: str) -> None:
        machine.run(
            "ip link add name switch address 02:00:00:00:00:01 type bridge\n"
            f"ip address add {address}/24 dev switch\n"
            "ip link set switch up"
        )
