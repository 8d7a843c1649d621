"""How three servers find each other, and what one says when it cannot."""

import shutil
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import PROGRAM, wait_until
from harness.internet import PUBLIC_V4, Internet
from harness.network import namespace_refusal

pytestmark = pytest.mark.skipif(bool(namespace_refusal()), reason="needs a user namespace")

HERE = f"{PUBLIC_V4}.1"
PORTS = {"a.test": 7101, "b.test": 7102, "c.test": 7103}


class Three:
    """They share a machine, and differ in their ports."""

    def __init__(self, internet: Internet, folder: Path) -> None:
        self.internet = internet
        self.folder = folder

    def start(self, name: str, listen: str = "0.0.0.0") -> subprocess.Popen[bytes]:
        command = [PROGRAM, "rendezvous", "--threads", 2, "--listen", f"{listen}:{PORTS[name]}",
                   "--state-dir", self.folder / name, "--key-file", self.folder / "key",
                   "--position", list(PORTS).index(name) + 1,
                   "--servers", ",".join(f"{host}:{port}" for host, port in PORTS.items())]
        with (self.folder / f"{name}.log").open("wb") as log:
            process = self.internet.spawn(command, stdout=subprocess.PIPE, stderr=log)
        assert process.stdout and process.stdout.readline(), self.words(name)
        return process

    def words(self, name: str) -> str:
        return (self.folder / f"{name}.log").read_text()

    def await_words(self, words: str, *names: str) -> None:
        wait_until(lambda: all(words in self.words(name) for name in names), words)


@pytest.fixture
def three(tmp_path: Path) -> Iterator[Three]:
    with Internet(tmp_path) as internet:
        for name in "a.test", "b.test":
            internet.name(name, HERE)
        yield Three(internet, tmp_path)


def test_a_server_is_found_once_its_name_resolves(three: Three) -> None:
    three.start("a.test")
    three.start("b.test")
    three.internet.name("c.test", HERE)
    three.start("c.test")
    three.await_words("has caught up", *PORTS)


def test_an_address_that_leads_nowhere_is_passed_over(three: Three) -> None:
    three.internet.name("c.test", "2001:db8::dead", HERE)
    for name in PORTS:
        three.start(name, "[::]")
    three.await_words("has caught up", *PORTS)


def test_a_server_that_is_stopped_just_after_another_died_starts_again(three: Three) -> None:
    three.internet.name("c.test", HERE)
    _, b, c = map(three.start, PORTS)
    three.await_words("has caught up", *PORTS)
    c.kill()
    c.wait()
    b.terminate()
    assert b.wait() == 0
    three.start("b.test")
    three.await_words("has caught up", "b.test")


def test_after_a_power_cut_an_empty_server_makes_up_for_one_that_is_lost(three: Three) -> None:
    three.internet.name("c.test", HERE)
    servers = list(map(three.start, PORTS))
    three.await_words("has caught up", *PORTS)
    for server in servers:
        server.kill()
        server.wait()
    shutil.rmtree(three.folder / "c.test")
    for name in PORTS:
        three.start(name)
    three.await_words("has caught up", *PORTS)


def test_all_restart_with_one_copy_from_before_the_other_disks_were_replaced(three: Three) -> None:
    three.internet.name("c.test", HERE)
    servers = {name: three.start(name) for name in PORTS}
    three.await_words("has caught up", *PORTS)
    key = three.folder / "owner.key"
    subprocess.run([PROGRAM, "key", key], check=True)
    assert three.internet.spawn(
        [PROGRAM, "create", f"--rendezvous={HERE}:7101", f"--owner={key}"]).wait() == 0
    time.sleep(2)  # A server saves what it has seen of its partners within a second.

    def kill(*names: str) -> None:
        for name in names:
            servers[name].kill()
            servers[name].wait()

    for name in PORTS:
        kill(name)
        (three.folder / name).rename(three.folder / f"{name}.old")
        servers[name] = three.start(name)
        three.await_words("has caught up", name)
    kill(*PORTS)
    shutil.rmtree(three.folder / "a.test")
    shutil.copytree(three.folder / "a.test.old", three.folder / "a.test",
                    ignore=shutil.ignore_patterns("*.socket"))
    for name in PORTS:
        three.start(name)
    three.await_words("has caught up", *PORTS)


@pytest.mark.parametrize("is_old", [False, True])
def test_a_crashed_server_goes_on_beside_a_dead_one_unless_its_disk_is_old(
        three: Three, is_old: bool) -> None:
    three.internet.name("c.test", HERE)
    a, b, c = map(three.start, PORTS)
    three.await_words("has caught up", *PORTS)
    for server in c, a, b:
        server.kill()
        server.wait()
    if is_old:
        copy = {file: file.read_bytes() for file in three.folder.glob("b.test/keeper.db*")}
        b = three.start("b.test")
        three.await_words("waiting to catch up", "b.test")
        b.kill()
        b.wait()
        for file, content in copy.items():
            file.write_bytes(content)
    three.start("a.test")
    three.start("b.test")
    three.await_words("waiting to catch up" if is_old else "has caught up", "a.test", "b.test")
    assert ("has caught up" in three.words("b.test")) != is_old


def test_a_partner_of_another_release_is_named(three: Three) -> None:
    partner = three.internet.open_socket()
    partner.settimeout(30)
    partner.bind((HERE, PORTS["b.test"]))
    three.start("a.test")
    datagram, sender = partner.recvfrom(2000)
    partner.sendto(datagram[:1] + b"\x16" + datagram[2:], sender)  # its type in release 0.5.0
    three.await_words("runs another release", "a.test")
