"""Rolls the next release through three servers and a live call, by the steps of the manual."""

import re
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import pytest

from harness import PROGRAM, ROOT, Call, ImpairedNetwork, Peer, Request, broken_promises, wait_until
from harness.programs import is_sanitized
from harness.tabs import PAGE, Server, TabCall, with_lan
from tests.operating.manual import steps_in_manual
from tests.upgrade.next_release import (NEW_EVENT, NEXT, SAW_FIELD, SAW_MESSAGE, THIS, next_program,
                                        write_next_page)

pytestmark = pytest.mark.skipif(is_sanitized(), reason="the next release is built only once")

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


def new_events(peer: Peer) -> list[int]:
    return [event["index"] for event in peer.events("applied", kind="other", to=NEW_EVENT)]


def has_said(peer: Peer, words: str) -> bool:
    return words in peer.log.read_text()


def assert_is_told_to_upgrade(call: Call, name: str) -> None:
    """It has no account in the call, so it is left out of the call's promises."""
    call.program = PROGRAM
    peer = call.peers.pop(call.add(name, listen="0.0.0.0:0").name)
    assert peer.run.process.wait(60) == 1
    assert has_said(peer, "needs a later release") and not peer.events("applied")


@pytest.mark.cpu_bound
def test_each_release_gives_its_number() -> None:
    """This also has the next release built while the machine is busy anyway."""
    for program, number in (PROGRAM, THIS), (next_program(), NEXT):
        assert subprocess.check_output([program, "--version"], text=True) == f"{number}\n"
    assert f"\n## {THIS}\n" in (ROOT / "CHANGELOG.md").read_text()


@pytest.fixture
def tab_call(network: ImpairedNetwork, tmp_path: Path) -> Iterator[TabCall]:
    with TabCall(tmp_path, with_lan(network)) as made:
        yield made
        print(made.transcript())  # shown when the test fails


@pytest.mark.cores(5)
def test_the_next_release_rolls_through_a_call(tab_call: TabCall, tmp_path: Path) -> None:
    call = tab_call
    old, new = Package(PROGRAM, PAGE), Package(next_program(), write_next_page(tmp_path / "page"))
    a, b, c = machines = three_machines(call, old)
    old_base, old_format = a.page_base, a.store_format
    old_tab, new_tab = call.open_browser("chromium"), call.open_browser("chromium")
    chair, ed, flo = add(call, "chair", old), add(call, "ed", new), add(call, "flo", new)
    call.invite = f"{call.server.url}#{call.invite.partition('#')[2]}"
    call.enter(old_tab)

    with under_load(call, [old, new]):
        a.change_to(new)
        code, output = a.follow("Finalise")
        assert code == 1 and f"server 2 of --servers still runs {THIS}" in output
        a.change_to(old)
        for machine in machines:
            machine.change_to(new)
            assert (machine.page_base, machine.store_format) == (old_base, old_format)
        c.stop()
        code, output = b.follow("Finalise")
        assert code == 1 and "server 3 of --servers does not answer" in output
        c.start()
        assert c.follow("Wait for a server")[0] == 0
        assert "awaits_finalising 1\n" in c.get("/metrics", 9710)
        assert b.follow("Finalise") == (0, f'{{"finalised":"{NEXT}"}}\n')

    for machine in machines:
        assert machine.page_base != old_base and machine.store_format == old_format + 1
        assert machine.get(f"{old_base}page.js") and machine.get(f"{machine.page_base}page.js")
        metrics = machine.get("/metrics", 9710)
        assert f"version_minor {NEXT.split('.')[1]}\n" in metrics
        assert "awaits_finalising 0\n" in metrics

    # An old host passes the new field on, and old members drop the new message.
    call.enter(new_tab)
    make_host(call, chair)
    new_tab.chat().acked()
    wait_until(lambda: has_said(flo, SAW_FIELD + new_tab.name), "the new page's field")
    assert has_said(flo, f"{SAW_MESSAGE}ed") and chair.stats()["malformedDropped"] > 0

    # A new host keeps to the old rules for as long as even one old member is there.
    make_host(call, ed)
    chair.stop()
    ed.wait_for_member("leave", chair)
    time.sleep(3)
    for member in call.live():
        member.chat().acked()
    assert call.host() is not old_tab and not new_events(ed)
    old_tab.press("#leave")
    old_tab.agree()
    wait_until(lambda: new_tab.chat().acked() and new_events(ed), "the new event")
    wait_until(lambda: new_events(flo) == new_events(new_tab) == new_events(ed), "everyone")

    assert_is_told_to_upgrade(call, "at-the-host")
    assert broken_promises(call) == []
    new_tab.stop()
    for member in ed, flo:
        member.stop()
        member.run.process.wait()
    assert_is_told_to_upgrade(call, "at-the-servers")
    assert_no_way_back(c, old)


def assert_no_way_back(machine: Machine, old: Package) -> None:
    """An earlier release refuses the store, and with an empty one it is stopped by the others."""
    server = machine.server
    machine.stop()
    store = server.log.with_suffix(".state") / "keeper.db"
    before = store.read_bytes()
    for folder, cause in ((store.parent, f"finalised at release {NEXT}"),
                          (server.log.with_suffix(".empty"), "finalised at a later release")):
        command = [old.program, "rendezvous", "--listen", f"{server.listen}:7100", "--state-dir",
                   folder, *server.options[:2], *server.options[6:8]]
        process = server.network.spawn(command, stderr=subprocess.PIPE)
        assert cause in process.communicate(timeout=60)[1].decode() and process.returncode == 1
    assert store.read_bytes() == before


def test_new_members_keep_to_the_rules_of_a_server_that_may_still_go_back(call: Call) -> None:
    """Whoever follows the link is given that release's page, and must be able to join."""
    server = call.rendezvous
    folder = call.folder / "keeper"
    server.options = "--state-dir", folder
    for program in PROGRAM, next_program():
        server.kill()
        server.program = program
        server.launch()
        wait_until(lambda: run(program, "records", "--state-dir", folder).returncode == 0, "it")
    call.program = next_program()
    ada, bo = call.gather(2)
    time.sleep(3)
    bo.chat().acked()
    assert not new_events(bo) and "lanternhall finalise" in server.log.read_text()
    assert "Restart it first" in run(PROGRAM, "finalise", "--state-dir", folder).stderr

    assert run(next_program(), "finalise", "--state-dir", folder).returncode == 0
    wait_until(lambda: bo.chat().acked() and new_events(ada), "the new event")
    ada.kill()
    bo.chat().acked()
    assert broken_promises(call) == []

    # A member cannot go back either, and is told why.
    ada.launch([PROGRAM, "join", call.invite, "--name", "ada", "--state-dir", ada.state_dir,
                "--identity", ada.identity])
    assert ada.run.process.wait(60) == 1 and has_said(ada, "a later release")


def run(*command: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=60)
