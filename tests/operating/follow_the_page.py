"""Runs the commands of docs/operating.md as they are written, while one meeting goes on.

`make operating-test` runs it. It takes too long for CI, so pytest does not find it by its name.
"""

import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import BUILD, ROOT, broken_promises
from harness.tabs import TabCall
from tests.operating.authority import SETTINGS, start_authority
from tests.operating.machines import DOMAIN, Machine, Site
from tests.operating.manual import GROWING

STEPS = {
    section.partition("\n")[0]: "".join(commands).replace("meet.example.org", DOMAIN)
    for section in re.split(r"^##+ ", (ROOT / "docs/operating.md").read_text(), flags=re.M)
    if (commands := re.findall(r"```sh\n(.*?)```", section, re.S))}
SERVICE = "lanternhall-rendezvous"


class Operator:
    def __init__(self) -> None:
        self.untried = set(STEPS) - GROWING

    def follow(self, machine: Machine, *headings: str) -> None:
        for heading in headings:
            machine.run(STEPS[heading])
            self.untried.discard(heading)

    def install(self, machine: Machine) -> None:
        machine.wait_for_boot()
        (package,) = BUILD.glob("lanternhall_*.deb")
        machine.run(f"cat >{package.name}", package.read_bytes())
        self.follow(machine, "Install")
        machine.run("cat >>/etc/letsencrypt/cli.ini", f"\n{SETTINGS}".encode())


def assert_serves_the_page(site: Site, authority: Path) -> None:
    page = site.run("curl", "--fail", "--noproxy", "*", "--cacert", authority,
                    f"https://{DOMAIN}/")
    assert b"Start a meeting" in page.stdout, page.stderr


def assert_confined(machine: Machine) -> None:
    pid = machine.run(f"systemctl show --property MainPID --value {SERVICE}").strip()
    status = machine.run(f"cat /proc/{pid}/status")
    for line in "NoNewPrivs:\t1", "Seccomp:\t2", "CapBnd:\t0000000000000400":  # low ports
        assert line in status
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

        for server in a, b, c:
            lines = [peer.chat() for peer in call.live()]
            operator.follow(server, "Upgrade", "Wait for a server")
            for line in lines:
                line.acked()

        # The first server now needs the replacement for a majority.
        c.destroy()
        assert_goes_on(call)
        assert broken_promises(call) == []
    assert not operator.untried
