"""Rolls the next release through three servers and a live call, by the steps of the manual."""

import subprocess
import time
from pathlib import Path

import pytest

from harness import PROGRAM, ROOT, Call, Peer, broken_promises, wait_until
from harness.programs import is_sanitized
from harness.tabs import PAGE, TabCall
from tests.upgrade.machines import (Package, add, assert_is_told_to_upgrade, assert_no_way_back,
                                    has_said, make_host, three_machines, under_load)
from tests.upgrade.next_release import (NEW_EVENT, NEXT, SAW_FIELD, SAW_MESSAGE, THIS, next_program,
                                        write_next_page)

pytestmark = pytest.mark.skipif(is_sanitized(), reason="the next release is built only once")


def new_events(peer: Peer) -> list[int]:
    return [event["index"] for event in peer.events("applied", kind="other", to=NEW_EVENT)]


@pytest.mark.cpu_bound
def test_each_release_gives_its_number() -> None:
    """This also has the next release built while the machine is busy anyway."""
    for program, number in (PROGRAM, THIS), (next_program(), NEXT):
        assert subprocess.check_output([program, "--version"], text=True) == f"{number}\n"
    assert f"\n## {THIS}\n" in (ROOT / "CHANGELOG.md").read_text()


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

    assert_is_told_to_upgrade(call, "at-the-host", old)
    assert broken_promises(call) == []
    new_tab.stop()
    for member in ed, flo:
        member.stop()
        member.run.process.wait()
    assert_is_told_to_upgrade(call, "at-the-servers", old)
    assert_no_way_back(c, old, NEXT)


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
