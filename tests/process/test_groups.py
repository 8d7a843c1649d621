"""`lanternhall groups` runs the servers of a file, and `start` draws one of its groups."""

import json
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import PROGRAM, ROOT, Call, Loopback, wait_until
from harness.groups import Groups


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
