"""Runs the commands of docs/operating.md as they are written, while one meeting goes on.

`make operating-test` runs it. It takes too long for CI, so pytest does not find it by its name.
"""

import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import BUILD, broken_promises
from harness.tabs import TabCall
from tests.operating.authority import SETTINGS, start_authority
from tests.operating.machines import DOMAIN, Machine, Site
from tests.operating.manual import GROWING, steps_in_manual
from tests.upgrade.next_release import NEXT, THIS, next_program, write_next_page

STEPS = {heading: commands.replace("meet.example.org", DOMAIN)
         for heading, commands in steps_in_manual().items()}
SERVICE = "lanternhall-rendezvous"


class Operator:
    def __init__(self) -> None:
        self.untried = set(STEPS) - GROWING

    def follow(self, machine: Machine, *headings: str, link: str = "") -> str:
        self.untried -= set(headings)
        print(time.strftime("%X"), machine.host_name, *headings, sep=", ", flush=True)
        return "".join(machine.run(STEPS[heading].replace(f"https://{DOMAIN}/#LINK", link))
                       for heading in headings)

    def install(self, machine: Machine) -> None:
        machine.wait_for_boot()
        (package,) = BUILD.glob("lanternhall_*.deb")
        machine.run(f"cat >{package.name}", package.read_bytes())
        self.follow(machine, "Install")
        machine.run("cat >>/etc/letsencrypt/cli.ini", f"\n{SETTINGS}".encode())


def next_package(folder: Path) -> Path:
    (package,) = BUILD.glob("lanternhall_*.deb")
    files, made = folder / "package", folder / f"lanternhall_{NEXT}.deb"
    subprocess.run(["dpkg-deb", "--raw-extract", package, files], check=True)
    subprocess.run(["strip", "-o", files / "usr/bin/lanternhall", next_program()], check=True)
    write_next_page(files / "usr/share/lanternhall/page")
    control = files / "DEBIAN/control"
    control.write_text(control.read_text().replace(f"Version: {THIS}", f"Version: {NEXT}"))
    (files / "DEBIAN/md5sums").unlink()
    subprocess.run(["dpkg-deb", "--root-owner-group", "-Zgzip", "--build", files, made], check=True)
    return made


def assert_serves_the_page(site: Site, authority: Path) -> None:
    page = site.run("curl", "--fail", "--noproxy", "*", "--cacert", authority,
                    f"https://{DOMAIN}/")
    assert b"Start a meeting" in page.stdout, page.stderr


def assert_confined(machine: Machine) -> None:
    pid = machine.run(f"systemctl show --property MainPID --value {SERVICE}").strip()
    status = machine.run(f"cat /proc/{pid}/status")
    for line in "NoNewPrivs:\t1", "Seccomp:\t2", "CapBnd:\t0000000000000400":  # low ports
        assert line in status
    threads = machine.run(f"cat /proc/{pid}/task/*/status")
    assert set(re.findall(r"^Cap(?:Prm|Eff|Amb):\t(\w+)", threads, re.M)) == {"0" * 16}
    assert "Uid:\t0" not in status
    machine.run("install -d -o lanternhall /srv/own")
    refusal = machine.run(f"! nsenter --target {pid} --mount touch /srv/own/file 2>&1")
    assert "Read-only file system" in refusal
    print(machine.run(f"systemd-analyze security --threshold 15 {SERVICE} >score; tail -1 score"))
    assert machine.run(f"systemctl show --property NRestarts --value {SERVICE}") == "0\n"


def assert_goes_on(call: TabCall) -> None:
    """Everyone's line is saved, and a newcomer gets in."""
    for peer in call.live():
        peer.chat().acked()
    call.add_native(f"guest{len(call.peers)}")


def test_from_an_empty_machine_to_three_servers(tmp_path: Path) -> None:
    operator = Operator()
    with Site(tmp_path) as site, TabCall(tmp_path, site) as call:
        authority = start_authority(site)
        a, b, c = servers = [Machine(site, name) for name in "abc"]
        with ThreadPoolExecutor() as pool:
            list(pool.map(operator.install, servers))
        operator.follow(a, "Start", "Get a certificate", "Add TURN")
        assert a.run("systemctl is-active coturn") == "active\n"
        assert_serves_the_page(site, authority)
        call.add_native("organiser", servers=f"{a.host_name}:7100")
        assert call.invite.startswith(f"https://{DOMAIN}/#")
        call.meet("chromium")
        assert_goes_on(call)
        assert_confined(a)

        for step in "Back up", "Restore":
            operator.follow(a, step)
            assert_goes_on(call)

        for server in b, c:
            operator.follow(server, "Copy the key", "Name the servers")
        operator.follow(a, "Name the servers")
        for server in b, c:
            operator.follow(server, "Get a certificate")
        for server in servers:
            operator.follow(server, "Wait for a server")
        assert_goes_on(call)

        b.destroy()
        assert_goes_on(call)
        b = Machine(site, "b")
        operator.install(b)
        operator.follow(b, "Copy the key", "Name the servers", "Get a certificate",
                        "Wait for a server")

        package = next_package(tmp_path)
        for server in a, b, c:
            server.run(f"rm lanternhall_*.deb; cat >{package.name}", package.read_bytes())
            lines = [peer.chat() for peer in call.live()]
            operator.follow(server, "Upgrade one server", "Wait for a server")
            for line in lines:
                line.acked()
        assert NEXT in operator.follow(c, "Finalise")
        assert f"version_minor {NEXT.split('.')[1]}\n" in operator.follow(a, "Watch it")
        assert_serves_the_page(site, authority)
        assert_goes_on(call)
        operator.follow(c, "Decide who may start meetings", "Wait for a server")
        assert_confined(c)

        # The first server now needs the replacement for a majority.
        c.destroy()
        assert_goes_on(call)
        assert broken_promises(call) == []
        operator.follow(b, "Suspend an abusive call", link=call.invite)
        assert call.peers["organiser"].run.process.wait(60) == 1
    assert not operator.untried
