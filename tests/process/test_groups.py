"""`lanternhall groups` runs the servers of a file, and `start` draws one of its groups."""

import json
import signal
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from harness import PROGRAM, ROOT, Call, Loopback, wait_until
from harness.groups import Groups
from harness.network import Network
from harness.preload import preload


@pytest.fixture
def groups(tmp_path: Path) -> Iterator[Groups]:
    with Loopback() as network:
        made = Groups(network, tmp_path, network.add_host().ip, ROOT / "meet/page")
        made.start(1, 0)
        yield made
        made.stop()


def servers_of(groups: Groups, folder: str) -> int:
    """Starts a call by the page's URL, and gives the group that stores its first line."""
    def rows() -> list[str]:
        return [groups.records(group) for group in range(groups.count)]

    before = rows()
    run = groups.network.spawn([PROGRAM, "start", "--json", "--rendezvous", groups.url, "--name",
                                "ada", "--state-dir", groups.folder / folder],
                               subprocess.PIPE, subprocess.PIPE)
    assert run.stdout
    assert any(json.loads(line).get("state") == "connected" for line in run.stdout)
    run.terminate()
    run.wait()
    (changed,) = wait_until(lambda: [group for group, now in enumerate(rows())
                                     if now != before[group]], "a group to store it")
    return changed


def test_a_group_is_added_with_no_restart_and_calls_stay_where_they_began(groups: Groups) -> None:
    assert servers_of(groups, "first") == 0
    groups.weigh(0, 0, 1)
    assert servers_of(groups, "second") == 2
    assert servers_of(groups, "first") == 0
    keys = {file.read_text() for file in groups.folder.glob("state/*/keeper.key")}
    assert len(keys) == 3


def test_a_new_call_passes_over_a_group_that_is_down(groups: Groups) -> None:
    groups.dead_ip = groups.network.add_host().ip
    groups.weigh(0, 1)
    assert servers_of(groups, "first") == 1


def test_only_the_group_that_serves_the_page_finalises_itself(groups: Groups) -> None:
    """That page might still be an earlier release's, which must be able to join every call."""
    wait_until(lambda: groups.log.read_text().count("is finalised") >= 3, "the first group")
    time.sleep(2)
    assert groups.log.read_text().count("is finalised") == 3
    second = next(groups.folder.glob("state/*-7103"))
    assert f"lanternhall finalise --state-dir {second}" in groups.log.read_text()
    subprocess.run([PROGRAM, "finalise", "--state-dir", second], check=True)


def test_a_call_that_names_its_servers_is_not_moved(groups: Groups, tmp_path: Path) -> None:
    with Call(tmp_path, groups.network) as call:
        peer = call.add("ada", True, servers=groups.names(1))
        wait_until(lambda: peer.state == "connected", "the call")
        peer.chat().acked()
        assert groups.records(1) and not groups.records(0)


def test_servers_follow_a_line_that_is_mended(groups: Groups) -> None:
    groups.file.write_text(groups.file.read_text().replace(":8085", ":8095"))
    wait_until(lambda: ":8095/" in groups.log.read_text(), "the server at its new URL")


def test_a_wrong_file_is_named_and_leaves_the_last_list(groups: Groups) -> None:
    listed = groups.listed()
    with groups.file.open("a") as file:
        file.write("heavy a:1 http://a\n")
    wait_until(lambda: "line 3 is wrong" in groups.log.read_text()
               and "last good list" in groups.log.read_text(), "the complaint")
    assert groups.listed() == listed


def test_start_says_why_it_has_no_groups(tmp_path: Path) -> None:
    with Loopback() as network:
        url = f"http://{network.add_host().ip}:8080"
        done = subprocess.run([PROGRAM, "start", "--rendezvous", url, "--state-dir", tmp_path],
                              capture_output=True, text=True)
        assert done.returncode == 1
        assert f"cannot get the groups of {url}: Connection refused" in done.stderr


def test_a_new_call_passes_over_a_group_that_has_no_quorum(groups: Groups) -> None:
    lone_survivor = groups.network.add_host().ip
    gone = [groups.network.add_host().ip for _ in range(2)]
    ips = [lone_survivor, *gone]
    with groups.file.open("a") as file:
        print(1_000_000, ",".join(f"{ip}:7100" for ip in ips),
              ",".join(f"http://{ip}:8080" for ip in ips), file=file)
    with run_groups(groups.network, groups.folder, "--host", lone_survivor):
        wait_until(lambda: serves_at(lone_survivor, 8080), "the survivor")
        wait_until(lambda: groups.listed() == groups.file.read_text(), "the list")
        assert servers_of(groups, "first") == 0


# The file NAMES has a line with a name and its address for each name that resolves.
NAMES_FROM_A_FILE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
int getaddrinfo(const char *name, const char *port, const void *hints, void *found) {
  __typeof__(getaddrinfo) *real = dlsym(RTLD_NEXT, "getaddrinfo");
  if (!name || !strstr(name, ".example")) return real(name, port, hints, found);
  FILE *names = fopen(getenv("NAMES"), "re");
  char listed[100], address[100];
  int result = -2;
  while (fscanf(names, "%99s %99s", listed, address) == 2)
    if (strcmp(listed, name) == 0) result = real(address, port, hints, found);
  fclose(names);
  return result;
}
"""


@pytest.fixture
def names(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    (tmp_path / "names").touch()
    preload(monkeypatch, tmp_path, NAMES_FROM_A_FILE, NAMES=tmp_path / "names")
    return tmp_path / "names"


@contextmanager
def run_groups(network: Network, folder: Path, *words: object) -> Iterator[subprocess.Popen[bytes]]:
    """With no terminal, on the file `groups` of that folder."""
    with (folder / "log").open("ab") as log:
        process = network.spawn([
            "setsid", "--wait", PROGRAM, "groups", "--groups-file", folder / "groups",
            "--state-dir", folder / "state", "--key-file", folder / "key",
            "--page-url", "http://localhost", *words, "--", "--page-dir", ROOT / "meet/page",
            "--threads", 1], stdout=log, stderr=log)
    try:
        yield process
    finally:
        process.terminate()
        process.wait()
        print((folder / "log").read_text())


def serves_at(ip: str, port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex((ip, port)) == 0


def write_two_groups(folder: Path, first: str, second: str) -> None:
    """A lone server, and three of which two have names that do not resolve."""
    three = second, "gone.example", "lost.example"
    (folder / "groups").write_text(
        f"1 {first}:7100 http://{first}:8080\n1 " + ",".join(f"{host}:7101" for host in three)
        + " " + ",".join(f"http://{host}:8081" for host in three) + "\n")


def test_a_damaged_store_and_a_name_that_is_gone_hold_up_no_other_server(
    call: Call, names: Path
) -> None:
    ip = call.network.add_host().ip
    write_two_groups(call.folder, ip, ip)
    store = call.folder / f"state/{ip}-7101/keeper.db"
    store.parent.mkdir(parents=True)
    store.write_text("damaged" * 1000)
    with run_groups(call.network, call.folder) as process:
        wait_until(lambda: (call.folder / "log").read_text().count("7101 has ended") >= 3, "tries")
        assert process.poll() is None
        call.add(servers=f"{ip}:7100").chat().acked()
        store.unlink()
        wait_until(lambda: serves_at(ip, 8081), "the mended server", 60)


def test_a_server_starts_once_its_name_leads_here_and_a_hangup_stops_none(
    call: Call, network: Network, names: Path
) -> None:
    # In the test's own network namespace, where the other machines' addresses lead nowhere.
    ip, log = "127.2.0.1", call.folder / "log"
    write_two_groups(call.folder, ip, "late.example")
    others = "gone.example 203.0.113.2\nlost.example 203.0.113.3\n"
    names.write_text(f"late.example 203.0.113.1\n{others}")
    with run_groups(network, call.folder) as process:
        wait_until(lambda: f"listening on {ip}:7100" in log.read_text(), "the first server")
        process.send_signal(signal.SIGHUP)
        time.sleep(1)
        names.write_text(f"late.example {ip}\n{others}")
        wait_until(lambda: f"listening on {ip}:7101" in log.read_text(), "the second server", 60)
        assert process.poll() is None and "has ended" not in log.read_text()
        assert "keeper.key is derived from --key-file and the name late.example" in log.read_text()


def test_a_name_that_the_installer_put_on_loopback_is_served_on_every_address(
    call: Call, network: Network, names: Path
) -> None:
    names.write_text("a.example 127.0.1.1\n")
    (call.folder / "groups").write_text("1 a.example:7190 http://a.example:8090\n")
    with run_groups(network, call.folder):
        wait_until(lambda: "listening" in (call.folder / "log").read_text(), "the server")
        assert "[::]:7190" in (call.folder / "log").read_text()


def test_groups_ends_if_no_server_can_start(call: Call) -> None:
    ip = call.network.add_host().ip
    (call.folder / "groups").write_text(f"1 {ip}:7100 https://{ip}:8443\n")
    with run_groups(call.network, call.folder) as process:
        assert process.wait(60) == 1 and "needs --certificate" in (call.folder / "log").read_text()


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a group's key is derived from the name of its first server")
def test_a_first_server_that_is_replaced_under_a_new_name_gets_its_groups_key(call: Call) -> None:
    first, second, third, new = (call.network.add_host().ip for _ in range(4))

    def key_at(ip: str, *group: str) -> str:
        (call.folder / "groups").write_text("1 " + ",".join(f"{one}:7100" for one in group) + " "
                                            + ",".join(f"http://{one}:8080" for one in group))
        with run_groups(call.network, call.folder, "--host", ip):
            wait_until(lambda: serves_at(ip, 8080), "the server")
        return (call.folder / f"state/{ip}-7100/keeper.key").read_text()

    key = key_at(second, first, second, third)
    with run_groups(call.network, call.folder, "--host", second):
        wait_until(lambda: serves_at(second, 8080), "a partner")
        assert key_at(new, new, second, third) == key
