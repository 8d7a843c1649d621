"""Rolls this release through the running servers and the live call of the last one.

`make last-release` builds that release from its source, which is archived beside this file.
"""

import subprocess

import pytest

from harness import PROGRAM, ROOT, Call, Peer, broken_promises, wait_until
from harness.programs import is_sanitized
from harness.tabs import PAGE, TabCall
from tests.upgrade.machines import (Package, add, assert_is_told_to_upgrade, assert_no_way_back,
                                    make_host, three_machines, under_load)
from tests.upgrade.next_release import THIS

pytestmark = pytest.mark.skipif(is_sanitized(), reason="the last release is built only once")

LAST = "0.6.0"
_BUILT = ROOT / "build-last-release"
OLD, NEW = Package(_BUILT / "build/lanternhall", _BUILT / "build-wasm/page"), Package(PROGRAM, PAGE)


def use_old_server(call: Call) -> None:
    """A new one would give the call rules that shut old members out."""
    server = call.rendezvous
    server.kill()
    server.program, server.options = OLD.program, ("--state-dir", call.folder / "keeper")
    server.launch()


def hold_a_vote(call: Call, chair: Peer) -> None:
    """Members of both releases must count the same, and show the same fingerprint."""
    voters = [member for member in call.live() if member.state == "connected"]
    vote = chair.request("open_vote", question="Shall we go on?").acked()["index"]
    for voter in voters:
        voter.wait_for("applied", index=vote)
        voter.request("vote", vote=vote, choice="Yes").acked()
    closed = chair.request("close_vote").acked()["index"]
    results = [voter.wait_for("applied", index=closed) for voter in voters]
    assert len({result["fingerprint"] for result in results}) == 1
    assert all(result["totals"] == [len(voters), 0, 0] for result in results)


@pytest.mark.cores(5)
def test_this_release_rolls_through_a_call_and_back_until_it_is_finalised(
    tab_call: TabCall
) -> None:
    assert subprocess.check_output([OLD.program, "--version"], text=True) == f"{LAST}\n"
    call = tab_call
    a, b, c = machines = three_machines(call, OLD)
    old_base = a.page_base
    old_tab, new_tab = call.open_browser("chromium"), call.open_browser("chromium")
    chair, ed, flo = add(call, "chair", OLD), add(call, "ed", NEW), add(call, "flo", NEW)
    call.invite = f"{call.server.url}#{call.invite.partition('#')[2]}"
    call.enter(old_tab)

    with under_load(call, [OLD, NEW]):
        a.change_to(NEW)
        code, output = a.follow("Finalise")
        assert code == 1 and f"server 2 of --servers still runs {LAST}" in output
        for machine in b, c:
            machine.change_to(NEW)
        for package in OLD, NEW:
            for machine in machines:
                machine.change_to(package)
                assert machine.page_base == old_base
        assert b.follow("Finalise") == (0, f'{{"finalised":"{THIS}"}}\n')

    assert all(machine.page_base != old_base for machine in machines)
    call.enter(new_tab)
    for host in chair, ed:
        make_host(call, host)
        hold_a_vote(call, chair)

    # Once the old members have gone, the call gets this release's rules.
    chair.request("promote", target=ed.name).acked()
    chair.stop()
    old_tab.press("#leave")
    old_tab.agree()
    for member in chair, old_tab:
        member.wait_for("state", state="left")
        ed.wait_for_member("leave", member)
    hold_a_vote(call, ed)
    wait_until(lambda: ed.chat().acked() and is_shut_out(call), "the new rules")
    assert broken_promises(call) == []
    new_tab.stop()
    for member in ed, flo:
        member.stop()
        member.run.process.wait()
    assert_is_told_to_upgrade(call, "at-the-servers", OLD)
    assert_no_way_back(c, OLD, THIS)


def is_shut_out(call: TabCall) -> bool:
    """Whether a visitor with the last release is told to upgrade. If it gets in, it leaves."""
    call.program = OLD.program
    visitor = call.add(f"late{len(call.peers)}", listen="0.0.0.0:0")
    wait_until(lambda: not visitor.alive or visitor.state == "connected", "the visitor's fate")
    if visitor.alive:
        visitor.stop()
        visitor.run.process.wait()
        return False
    del call.peers[visitor.name]
    assert "needs a later release" in visitor.log.read_text() and not visitor.events("applied")
    return True


def test_a_limit_that_was_lifted_before_the_upgrade_switches_nothing_off(call: Call) -> None:
    use_old_server(call)
    call.program = OLD.program
    ada, bo = call.gather(2)
    for who in "moderators", "everyone":
        bo.wait_for("applied", index=ada.request("who_may_speak", to=who).acked()["index"])
    bo.switch_on()
    bo.stop()
    bo.run.process.wait()
    call.program = NEW.program
    call.restart(bo)
    bo.chat().acked()

    assert len(bo.events("microphone_off")) == 1
