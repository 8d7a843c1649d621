"""Runs the steps of docs/operating.md that add a group and move a server, as they are written,
while meetings of tabs go on and begin.

Machines are namespaces, so that it can be timed. Only systemctl and ssh are stand-ins."""

import json
import math
import os
import re
import signal
import subprocess
import sys
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

import pytest

from harness import BUILD, PROGRAM, ROOT, wait_until
from harness.internet import PUBLIC_V4, Internet, Machine
from harness.network import namespace_refusal
from tests.operating.manual import GROWING, steps_in_manual
from tests.web.test_entrances import issue

pytestmark = pytest.mark.skipif(bool(namespace_refusal()), reason="needs a user namespace")
PAGE = "meet.example.org"
STEPS = steps_in_manual()
PROGRAMS = {
    "lanternhall": f'exec {PROGRAM} "$@"',
    "systemctl": f'exec {sys.executable} -I {ROOT}/tests/operating/systemctl.py "$@"',
    "ssh": 'set -- $(getent hosts "$1" | cut -d" " -f1) "$2"\n'
           'exec nsenter --target $(cat "$SITE/$1") --net --mount sh -ec "$2"'}


class Site(Internet):
    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self.folder = folder
        self.names: dict[str, str] = {}
        (folder / "bin").mkdir()
        for name, script in PROGRAMS.items():
            (folder / "bin" / name).write_text(f"#!/bin/sh\n{script}\n")
            (folder / "bin" / name).chmod(0o755)
        issue(folder / "certificate.pem")
        self._cleanup.callback(self._stop_servers)

    def _machine(self) -> Machine:
        return self._cleanup.enter_context(Machine(self._entry, ["--net", "--mount"]))

    def _stop_servers(self) -> None:
        for file in self.folder.glob("*.disk/tmp/pid"):
            print(file.with_name("log").read_text())
            with suppress(ProcessLookupError):
                os.kill(int(file.read_text()), signal.SIGKILL)

    def point(self, letter: str, machine: Machine) -> None:
        self.names[letter] = machine.address
        text = "".join(f"{ip} {name}.{PAGE}\n" + (f"{ip} {PAGE}\n" if name in "abc" else "")
                       for name, ip in self.names.items())
        # A file that is emptied first would hide every name for a moment.
        with self._hosts_file.open("r+") as hosts:
            hosts.write(text.ljust(1000))

    def install(self) -> Machine:
        """Leaves a machine as the sections "Install" and "Get a certificate" do."""
        machine = self.public_machine()
        machine.address = f"{PUBLIC_V4}.{machine.port.removeprefix('port')}"
        (self.folder / machine.address).write_text(str(machine.pid))
        machine.run(f"""
            mkdir {self.disk_of(machine)} && cd {self.disk_of(machine)}
            mkdir -p etc/lanternhall lib tmp shm
            ln -s {self._hosts_file} etc/hosts
            cp /etc/ld.so.cache etc/
            echo 'hosts: files' >etc/nsswitch.conf
            echo lanternhall:x:0:0::/:/bin/sh >etc/passwd
            echo lanternhall:x:0: >etc/group
            cp ../certificate.pem etc/lanternhall/
            cp {ROOT}/packaging/samples/https.conf etc/lanternhall/rendezvous.conf
            echo OPTIONS=--page-dir {ROOT}/meet/page --threads 1 >>etc/lanternhall/rendezvous.conf
            mount --bind lib /var/lib; mount --bind tmp /var/tmp; mount --bind shm /dev/shm
            mount --bind etc /etc""")
        return machine

    def disk_of(self, machine: Machine) -> Path:
        return self.folder / f"{machine.address}.disk"

    def operate(self, machine: Machine, script: str) -> None:
        machine.run(f"export SITE={self.folder} PATH={self.folder}/bin:$PATH\n{script}")

    def figure(self, machine: Machine, name: str) -> float:
        curl = machine.spawn(["curl", "--noproxy", "*", "http://127.0.0.1:9710/metrics"],
                             stdout=subprocess.PIPE)
        found = re.search(rf"\nlanternhall_rendezvous_{name} (\S+)", curl.communicate()[0].decode())
        return float(found[1]) if found else 0

    def set_up_group(self, letters: str) -> list[Machine]:
        """The first group is set up by the same steps, under its own names."""
        machines = [self.install() for _ in letters]
        for letter, machine in zip(letters, machines):
            self.point(letter, machine)
        renaming = dict(zip("def", letters))
        for machine in machines:
            steps = ["Copy the settings"] * (letters != "abc")
            steps += ["Copy the group's key"] * (machine != machines[0]) + ["Start the new servers"]
            for step in steps:
                self.operate(machine, re.sub(r"\b([def])(?=\.meet)", lambda name: renaming[name[1]],
                                             STEPS[step]))
            wait_until((self.disk_of(machine) / "lib/lanternhall/keeper.key").exists, "its key")
        wait_until(lambda: all(self.figure(one, "keeper_serving") for one in machines), "the group")
        return machines


@pytest.fixture
def site(tmp_path: Path) -> Iterator[Site]:
    with Site(tmp_path) as made:
        yield made


def test_a_server_moves_though_its_old_machine_cannot_be_stopped(site: Site) -> None:
    _, old, _ = site.set_up_group("abc")
    new = site.install()
    site.operate(new, STEPS["Copy the server"])
    site.point("b", new)
    site.operate(new, STEPS["Start the new machine"])
    wait_until(lambda: site.figure(new, "keeper_serving"), "the new machine to serve", 60)
    log = site.disk_of(old) / "tmp/log"
    wait_until(lambda: "has moved to another machine" in log.read_text(), "the old one to give up")


def test_an_added_group_asks_for_the_first_groups_tokens(site: Site) -> None:
    a, _, _ = site.set_up_group("abc")
    wait_until(lambda: not site.figure(a, "keeper_awaits_finalising"), "it to finalise itself")
    site.operate(a, f"""echo the-only-token >/etc/lanternhall/tokens
        echo OPTIONS=--page-dir {ROOT}/meet/page --threads 1 --token-file /etc/lanternhall/tokens \\
          >>/etc/lanternhall/rendezvous.conf""")
    d, _, _ = site.set_up_group("def")
    assert site.figure(d, "keeper_awaits_finalising") == 1
    site.operate(d, STEPS["Finalise the group"])
    assert site.figure(d, "keeper_awaits_finalising") == 0
    start = site.spawn([PROGRAM, "start", "--rendezvous", f"d.{PAGE}:7100", "--name", "ada",
                        "--state-dir", site.folder / "ada"], stderr=subprocess.PIPE)
    assert start.wait(60) == 1 and start.stderr and b"operator's token" in start.stderr.read()


@pytest.mark.cores(3)
@pytest.mark.timeout(400)
def test_a_group_is_added_and_a_server_moves_while_meetings_go_on(site: Site) -> None:
    assert GROWING <= set(STEPS)
    first = a, b, c = site.set_up_group("abc")
    with (site.folder / "load").open("wb") as output:
        load = site.spawn([BUILD / "tab_load", f"https://{PAGE}", "--page-dir", ROOT / "meet/page",
                           "--calls", 40, "--size", 3, "--arrive-s", 120, "--seconds", 100,
                           "--line-every-s", 2, "--stay-s", 300, "--seed", 1], stdout=output)
    wait_until(lambda: site.figure(a, "keeper_records") >= 3, "the first meetings", 60)

    second = site.set_up_group("def")
    for step in "List the group", "Give it new calls":
        for machine in first:
            site.operate(machine, STEPS[step])
    wait_until(lambda: site.figure(second[0], "keeper_records") >= 2, "calls in the new group", 60)

    new = site.install()
    site.operate(new, STEPS["Copy the server"])
    site.point("b", new)
    site.operate(b, STEPS["Stop the old machine"])
    site.operate(new, STEPS["Start the new machine"])
    wait_until(lambda: site.figure(new, "keeper_serving"), "the new machine to serve", 60)

    # The old machine comes back, and the name even leads to it for a moment.
    site.point("b", b)
    site.operate(b, "systemctl enable --now lanternhall-rendezvous")
    log = site.disk_of(b) / "tmp/log"
    wait_until(lambda: "has moved to another machine" in log.read_text(), "the old one to give up")
    site.point("b", new)

    # From here on, the first group needs the new machine for every write.
    wait_until(lambda: site.figure(new, "keeper_connections") >= 0.9 * site.figure(
        a, "keeper_connections"), "hosts to come to the new machine", 70)
    site.operate(c, "kill -KILL $(cat /var/tmp/pid)")
    load.wait()
    *seconds, verdict = map(json.loads, (site.folder / "load").read_text().splitlines())
    assert verdict["acknowledged"] > 500
    assert verdict["lost"] == verdict["unread"] == verdict["conflicts"] == 0
    assert verdict["unanswered"] == 0
    longest = {name: max(ms for second in seconds for ms in second["times_ms"].get(name, []))
               for name in ("write", "join")}
    print(verdict, "the longest waits in ms:", longest)
    assert waits_too_long(seconds) == []


def waits_too_long(seconds: list[dict[str, Any]]) -> list[float]:
    """A machine that holds the load up holds the servers up too, so such a wait says nothing."""
    return [ms for end, second in enumerate(seconds) for name in ("write", "join")
            for ms in second["times_ms"].get(name, []) if ms > 2000
            if all(during["lag_ms"] <= 200
                   for during in seconds[max(0, end - math.ceil(ms / 1000)):end + 2])]


def test_a_stall_of_the_machine_excuses_only_the_waits_that_it_overlaps() -> None:
    seconds: list[dict[str, Any]] = [{"lag_ms": 0, "times_ms": {}} for _ in range(20)]
    seconds[3]["lag_ms"] = 300
    seconds[5]["times_ms"] = {"write": [2100]}
    seconds[15]["times_ms"] = {"write": [1900], "join": [2200]}
    assert waits_too_long(seconds) == [2200]
