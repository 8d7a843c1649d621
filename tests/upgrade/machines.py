"""Three servers that an operator upgrades by the steps of the manual, under a call with load."""

import re
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from harness import PROGRAM, Call, Peer, Request
from harness.tabs import Server, TabCall
from tests.operating.manual import steps_in_manual

STEPS = steps_in_manual()
IPS = [f"127.0.0.{number}" for number in (1, 2, 3)]
LONGEST_WAIT_S = 2
# The test stands in for apt and systemd. It also hurries on where an operator would wait a minute.
SHELL = """
apt-get() { echo apt-get "$@" >&3; read -r _; }
systemctl() { echo systemctl "$@" >&3; read -r _; }
lanternhall() { "$0" "$@"; }
sleep() { command sleep $(($1 < 3 ? $1 : 3)); }
exec 3>&1 >&2
"""


@dataclass(frozen=True)
class Package:
    program: Path
    page: Path


@dataclass
class Machine:
    server: Server
    installed: Package

    def follow(self, heading: str, package: Package | None = None) -> tuple[int, str]:
        """With that package in the working folder. Gives the exit code and the output."""
        script = (STEPS[heading].replace("127.0.0.1:9710", f"{self.server.listen}:9710")
                  .replace("/var/lib/lanternhall", str(self.server.log.with_suffix(".state"))))
        pipe = subprocess.PIPE
        shell = self.server.network.spawn(
            ["env", "no_proxy=*", "bash", "-ec", SHELL + script, self.installed.program],
            pipe, pipe, pipe)
        assert shell.stdin and shell.stdout and shell.stderr
        for line in shell.stdout:
            if line.startswith(b"apt-get install"):
                assert package
                self.installed = package
            else:
                assert line == b"systemctl restart lanternhall-rendezvous\n"
                self.stop()
                self.start()
            shell.stdin.write(b"\n")
        return shell.wait(), shell.stderr.read().decode()

    def change_to(self, package: Package) -> None:
        for heading in "Upgrade one server", "Wait for a server":
            code, output = self.follow(heading, package)
            assert code == 0, output

    def start(self) -> None:
        self.server.program, self.server.page = self.installed.program, self.installed.page
        self.server.launch()

    def stop(self) -> None:
        assert self.server.process
        self.server.process.terminate()
        assert self.server.process.wait() == 0

    def get(self, target: str, port: int = 8080) -> str:
        """Under the page's name."""
        command = ["curl", "-sf", "--noproxy", "*", "--header", f"Host: {IPS[0]}:8080",
                   f"http://{self.server.listen}:{port}{target}"]
        body = self.server.network.spawn(command, stdout=subprocess.PIPE).communicate()[0]
        return body.decode(errors="replace")

    @property
    def page_base(self) -> str:
        return str(re.findall('<base href="(.+?)"', self.get("/"))[0])

    @property
    def store_format(self) -> int:
        """The server locks its store, so this is read from the head of a backup."""
        folder = self.server.log.with_suffix(".state")
        copy = folder.with_name(f"backup-{time.monotonic_ns()}")
        subprocess.run([self.installed.program, "backup", "--state-dir", folder, "--to", copy],
                       check=True, capture_output=True)
        return int.from_bytes((copy / "keeper.db").read_bytes()[60:64])


def three_machines(call: TabCall, package: Package) -> list[Machine]:
    first = call.server
    first.kill()
    machines = []
    for ip in IPS:
        options = ("--servers", ",".join(f"{each}:7100" for each in IPS),
                   "--urls", ",".join(f"http://{each}:8080" for each in IPS),
                   "--page-url", first.url, "--key-file", call.folder / "servers.key",
                   "--metrics", f"{ip}:9710", "--threads", 2)
        server = Server(first.machine, call.network, PROGRAM, call.folder / f"{ip}.server.log",
                        None, options, ip, ip)
        machines.append(Machine(server, package))
        machines[-1].start()
    call.rendezvous = call.server = machines[0].server
    assert all(machine.follow("Wait for a server")[0] == 0 for machine in machines)
    return machines


def add(call: TabCall, name: str, package: Package) -> Peer:
    call.program = package.program
    return call.add_native(name, servers=",".join(f"{ip}:7100" for ip in IPS))


@contextmanager
def under_load(call: TabCall, packages: list[Package]) -> Iterator[None]:
    """Everyone keeps chatting, and visitors of each release keep joining. None may wait long."""
    members, is_over = call.live(), threading.Event()

    def chat() -> list[Request]:
        lines = []
        while not is_over.wait(0.2):
            lines += [member.chat() for member in members]
        return lines

    def visit() -> list[float]:
        waits: list[float] = []
        while not is_over.wait(0.5):
            visitor = add(call, f"visitor{len(call.peers)}", packages[len(waits) % len(packages)])
            connected_at = visitor.wait_for("state", state="connected")["at"]
            waits.append(connected_at - visitor.run.started_at)
            visitor.stop()
            visitor.run.process.wait()
        return waits

    with ThreadPoolExecutor() as pool:
        chatting, visiting = pool.submit(chat), pool.submit(visit)
        try:
            yield
        finally:
            is_over.set()
        writes = [line.acked()["at"] - line.sent_at for line in chatting.result()]
        joins = visiting.result()
    print(f"the slowest of {len(writes)} writes took {max(writes):.3f} s, "
          f"and of {len(joins)} joins {max(joins):.3f} s")
    assert max(writes) < LONGEST_WAIT_S and max(joins) < LONGEST_WAIT_S


def make_host(call: Call, member: Peer) -> None:
    if call.host() is not member:
        call.peers["chair"].request("transfer_host", to=member.name).acked()


def has_said(peer: Peer, words: str) -> bool:
    return words in peer.log.read_text()


def assert_is_told_to_upgrade(call: Call, name: str, old: Package) -> None:
    """It has no account in the call, so it is left out of the call's promises."""
    call.program = old.program
    peer = call.peers.pop(call.add(name, listen="0.0.0.0:0").name)
    assert peer.run.process.wait(60) == 1
    assert has_said(peer, "needs a later release") and not peer.events("applied")


def assert_no_way_back(machine: Machine, old: Package, release: str) -> None:
    """An earlier release refuses the store, and with an empty one it is stopped by the others."""
    server = machine.server
    machine.stop()
    store = server.log.with_suffix(".state") / "keeper.db"
    before = store.read_bytes()
    for folder, cause in ((store.parent, f"finalised at release {release}"),
                          (server.log.with_suffix(".empty"), "finalised at a later release")):
        command = [old.program, "rendezvous", "--listen", f"{server.listen}:7100", "--state-dir",
                   folder, *server.options[:2], *server.options[6:8]]
        process = server.network.spawn(command, stderr=subprocess.PIPE)
        assert cause in process.communicate(timeout=60)[1].decode() and process.returncode == 1
    assert store.read_bytes() == before
