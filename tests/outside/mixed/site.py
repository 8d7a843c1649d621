"""The machines of a mixed call: their addresses, what is lost between them, and what they run."""

import asyncio
import itertools
import shutil
import subprocess
import sys
from collections.abc import Iterable
from dataclasses import dataclass, field
from http.client import HTTPConnection
from pathlib import Path

from tests.outside import media
from tests.outside.process import DIES_WITH_US, PATIENCE_S, Process, until
from tests.outside.record import RecordWriter, now

PROGRAM_SEATS, PAGE_SEATS = (0, 1, 2, 5), (3, 4, 6)
MEMBER_SEATS, VISITOR_SEATS = range(5), (5, 6)
OWNER_SEAT = 7
SEATS_APART = (*PAGE_SEATS, OWNER_SEAT)
FIRST_SERVER_SEAT = 10
LONGEST_LINE = 1 << 24  # Signed minutes come as one.
PAGE_HOST = "meet.test"
ORIGIN = f"http://{PAGE_HOST}:8080"


def address(seat: int) -> str:
    return f"198.51.100.{seat + 1}"


def at(seat: int) -> list[str]:
    """A browser or an owner picks its own address, so each has a namespace with only that one."""
    return ["ip", "netns", "exec", f"seat{seat}"] if seat in SEATS_APART else []


@dataclass(eq=False)
class Node:
    name: str
    seat: int
    release: str = "this"
    process: Process = field(init=False)

    @property
    def is_member(self) -> bool:
        return self.seat < FIRST_SERVER_SEAT


def names(servers: Iterable[Node]) -> str:
    return ",".join(f"{address(each.seat)}:7100" for each in servers)


def urls(servers: Iterable[Node]) -> str:
    return ",".join(f"http://{address(each.seat)}:8080" for each in servers)


def get(server: Node, port: int, target: str) -> str:
    """The body, or nothing if the server does not answer."""
    connection = HTTPConnection(address(server.seat), port, timeout=5)
    try:
        connection.request("GET", target, headers={"Host": f"{PAGE_HOST}:8080"})
        return connection.getresponse().read().decode()
    except OSError:
        return ""
    finally:
        connection.close()


class Site:
    """Needs network and mount namespaces of its own."""

    def __init__(self, program: Path, folder: Path, record: RecordWriter, servers: int,
                 other_seats: Iterable[int] = ()) -> None:
        self.servers = [Node(f"server{n}", FIRST_SERVER_SEAT + n) for n in range(servers)]
        self.serves_page = self.servers[0]
        self.invite = ""
        self.seats_without_udp: list[int] = []
        self._program = program
        self._folder = folder
        self._record = record
        self._runs = itertools.count()
        script = ["mount -t tmpfs none /run", "ip link set lo up gso_max_segs 1",
                  "echo 1 > /proc/sys/net/ipv4/ip_forward"]
        script += [f"ip address add {address(seat)} dev lo"
                   for seat in (*PROGRAM_SEATS, *other_seats, *(one.seat for one in self.servers))]
        for seat in SEATS_APART:
            there = f"ip -n seat{seat}"
            script += [f"ip netns add seat{seat}",
                       f"ip link add to{seat} up type veth peer name lan netns seat{seat}",
                       f"{there} link set lan addrgenmode none", f"{there} link set lan up",
                       f"{there} link set lo up", f"{there} address add {address(seat)} dev lan",
                       f"{there} route add default via {address(0)} dev lan onlink",
                       f"ip route add {address(seat)} dev to{seat}"]
        script.append("ffmpeg -nostdin -v error -f lavfi -i testsrc2=160x90:5 -t 2 "
                      "-pix_fmt yuv420p camera.y4m")
        subprocess.run(["sh", "-ec", "\n".join(script)], cwd=folder, check=True)

    def impair(self, loss: int, cut_off: Iterable[Node] = ()) -> None:
        rules = [f"meta l4proto udp ip daddr != 127.0.0.1 numgen random mod 100 < {loss}"]
        rules += [f"ip {end} {address(each.seat)}" for each in cut_off
                  for end in ("saddr", "daddr")]
        rules += [f"meta l4proto udp ip {end} {address(seat)}" for seat in self.seats_without_udp
                  for end in ("saddr", "daddr")]
        script = ["add table outside",
                  "add chain outside input { type filter hook input priority 0; }",
                  "flush chain outside input",
                  *(f"add rule outside input {rule} drop" for rule in rules)]
        for seat in 0, *SEATS_APART:
            subprocess.run([*at(seat), "nft", "-f", "-"], input="\n".join(script), text=True,
                           check=True)

    async def start(self, node: Node, state: str) -> None:
        """With a `new`, `intact`, `old` or `empty` disk. The old one is from its first stop."""
        disk = self._folder / node.name
        old = disk.with_suffix(".old")
        if disk.exists() and not old.exists():
            shutil.copytree(disk, old, ignore=shutil.ignore_patterns("*.socket", "Singleton*"))
        if state in ("old", "empty"):
            shutil.rmtree(disk)
        if state == "old":
            shutil.copytree(old, disk)
        run, record, command = next(self._runs), self._record, self._command(node, disk)
        if node.is_member:
            record.write("started", run=run, name=node.name, seat=node.seat, state=state,
                         max_children=8, release=node.release)
        else:
            record.write("server", name=node.name, state=state, release=node.release)
            record = RecordWriter(disk.with_suffix(".jsonl"))
        stderr = disk.with_suffix(".stderr")
        with stderr.open("wb") as log:
            child = await asyncio.create_subprocess_exec(
                *at(node.seat), *DIES_WITH_US, *command, start_new_session=True, limit=LONGEST_LINE,
                stdin=asyncio.subprocess.PIPE, stdout=asyncio.subprocess.PIPE, stderr=log)
        node.process = Process(record, run, child, stderr)
        if node in self.servers:
            await until(lambda: node.process.latest)

    async def await_servers(self) -> None:
        """As the operator's guide asks, before the next server is stopped."""
        deadline = now() + PATIENCE_S
        for server in self.servers:
            while now() < deadline and "keeper_serving 1\n" not in await asyncio.to_thread(
                    get, server, 9710, "/metrics"):
                await asyncio.sleep(0.2)

    def _command(self, node: Node, disk: Path) -> list[str]:
        if node in self.servers:
            return self._server(node, disk, self.servers)
        if node.seat in PAGE_SEATS:
            return self._page(node, disk, f"{ORIGIN}/#{self.invite}")
        return self._peer(node, disk)

    def _program_of(self, node: Node) -> Path:
        return self._program

    def _server(self, node: Node, disk: Path, group: list[Node]) -> list[str]:
        program = self._program_of(node)
        return [str(program), "rendezvous", "--json", f"--state-dir={disk}", "--threads=2",
                f"--listen={address(node.seat)}:7100", f"--http={address(node.seat)}:8080",
                f"--key-file={self._folder / group[0].name}.key", f"--page-url={ORIGIN}",
                f"--page-dir={program.with_name('page')}", f"--metrics={address(node.seat)}:9710",
                *[f"--servers={names(group)}", f"--urls={urls(group)}"] * (len(group) > 1)]

    def _peer(self, node: Node, disk: Path) -> list[str]:
        how = (["join", self.invite] if self.invite
               else ["start", f"--rendezvous={names(self.servers)}"])
        return [str(self._program_of(node)), *how, "--json", f"--name={node.name}",
                f"--state-dir={disk}", f"--identity={disk}.key",
                f"--listen={address(node.seat)}:7000",
                *(f"--audio-{way}=127.0.0.1:{media.port(node.seat, 'audio', way)}"
                  for way in ("in", "out"))]

    def _page(self, node: Node, disk: Path, link: str) -> list[str]:
        origin = "/".join(link.split("/")[:3])
        return [sys.executable, "-m", "tests.outside.mixed.page", str(disk), node.name, link,
                f"unsafely-treat-insecure-origin-as-secure={origin}",
                f"host-resolver-rules=MAP {PAGE_HOST} {address(self.serves_page.seat)}",
                f"use-file-for-fake-video-capture={self._folder / 'camera.y4m'}"]
