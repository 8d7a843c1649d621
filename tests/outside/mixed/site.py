"""The machines of a mixed call: their addresses, what is lost between them, and what they run."""

import asyncio
import itertools
import shutil
import subprocess
import sys
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path

from tests.outside import media
from tests.outside.process import DIES_WITH_US, Process, until
from tests.outside.record import RecordWriter

PROGRAM_SEATS, PAGE_SEATS = (0, 1, 2, 5), (3, 4, 6)
MEMBER_SEATS, VISITOR_SEATS = range(5), (5, 6)
FIRST_SERVER_SEAT = 10
PAGE_HOST = "meet.test"
ORIGIN = f"http://{PAGE_HOST}:8080"


def address(seat: int) -> str:
    return f"198.51.100.{seat + 1}"


def _at(seat: int) -> list[str]:
    """A browser picks its own address, so each has a network namespace with only that one."""
    return ["ip", "netns", "exec", f"seat{seat}"] if seat in PAGE_SEATS else []


@dataclass(eq=False)
class Node:
    name: str
    seat: int
    process: Process = field(init=False)


class Site:
    """Needs network and mount namespaces of its own."""

    def __init__(self, program: Path, folder: Path, record: RecordWriter, servers: int) -> None:
        self.servers = [Node(f"server{n}", FIRST_SERVER_SEAT + n) for n in range(servers)]
        self.serves_page = self.servers[0]
        self.invite = ""
        self._program = program
        self._folder = folder
        self._record = record
        self._runs = itertools.count()
        self._listed = ",".join(f"{address(each.seat)}:7100" for each in self.servers)
        script = ["mount -t tmpfs none /run", "ip link set lo up gso_max_segs 1",
                  "echo 1 > /proc/sys/net/ipv4/ip_forward"]
        script += [f"ip address add {address(seat)} dev lo"
                   for seat in (*PROGRAM_SEATS, *(each.seat for each in self.servers))]
        for seat in PAGE_SEATS:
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
        script = ["add table outside",
                  "add chain outside input { type filter hook input priority 0; }",
                  "flush chain outside input",
                  *(f"add rule outside input {rule} drop" for rule in rules)]
        for seat in 0, *PAGE_SEATS:
            subprocess.run([*_at(seat), "nft", "-f", "-"], input="\n".join(script), text=True,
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
        run, record = next(self._runs), self._record
        if node in self.servers:
            record.write("server", name=node.name, state=state)
            record = RecordWriter(disk.with_suffix(".jsonl"))
            command = self._server(node, disk)
        else:
            record.write("started", run=run, name=node.name, seat=node.seat, state=state,
                         max_children=8)
            command = (self._page if node.seat in PAGE_SEATS else self._peer)(node, disk)
        stderr = disk.with_suffix(".stderr")
        with stderr.open("wb") as log:
            child = await asyncio.create_subprocess_exec(
                *_at(node.seat), *DIES_WITH_US, *command, start_new_session=True,
                stdin=asyncio.subprocess.PIPE, stdout=asyncio.subprocess.PIPE, stderr=log)
        node.process = Process(record, run, child, stderr)
        if node in self.servers:
            await until(lambda: node.process.latest)

    def servers_are_ready(self) -> bool:
        return len(self.servers) == 1 or all(
            "has caught up" in (self._folder / f"{each.name}.stderr").read_text()
            for each in self.servers)

    def _server(self, node: Node, disk: Path) -> list[str]:
        urls = ",".join(f"http://{address(each.seat)}:8080" for each in self.servers)
        return [str(self._program), "rendezvous", "--json", f"--state-dir={disk}",
                f"--listen={address(node.seat)}:7100", f"--http={address(node.seat)}:8080",
                f"--key-file={self._folder / 'servers.key'}", f"--page-url={ORIGIN}",
                f"--page-dir={self._program.with_name('page')}",
                *[f"--servers={self._listed}", f"--urls={urls}"] * (len(self.servers) > 1)]

    def _peer(self, node: Node, disk: Path) -> list[str]:
        how = ["join", self.invite] if self.invite else ["start", f"--rendezvous={self._listed}"]
        return [str(self._program), *how, "--json", f"--name={node.name}", f"--state-dir={disk}",
                f"--identity={disk}.key", f"--listen={address(node.seat)}:7000",
                *(f"--audio-{way}=127.0.0.1:{media.port(node.seat, 'audio', way)}"
                  for way in ("in", "out"))]

    def _page(self, node: Node, disk: Path) -> list[str]:
        return [sys.executable, "-m", "tests.outside.mixed.page", str(disk), node.name,
                f"{ORIGIN}/#{self.invite}", f"unsafely-treat-insecure-origin-as-secure={ORIGIN}",
                f"host-resolver-rules=MAP {PAGE_HOST} {address(self.serves_page.seat)}",
                f"use-file-for-fake-video-capture={self._folder / 'camera.y4m'}"]
