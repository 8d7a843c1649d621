"""A moderator who runs the last release reopens a call of this one."""

import pytest

from harness import PROGRAM, Call, ImpairedNetwork, wait_until
from harness.programs import is_sanitized
from tests.process.test_kept_calls import lose_logs
from tests.upgrade.test_last_release import OLD

pytestmark = pytest.mark.skipif(is_sanitized(), reason="the last release is built only once")


def test_a_moderator_who_cannot_read_what_those_present_hold_is_told_to_upgrade(
    call: Call, network: ImpairedNetwork
) -> None:
    call.program = OLD.program
    chair = call.add("chair")
    chair.chat().acked()
    call.program = PROGRAM
    guest = call.add("guest")
    guest.chat().acked()
    chair.stop()
    chair.run.process.wait()

    def is_shut_out() -> bool:
        call.program = OLD.program
        visitor = call.add(f"visitor{len(call.peers)}")
        wait_until(lambda: not visitor.alive or visitor.state == "connected", "the visitor's fate")
        if not visitor.alive:
            return True
        visitor.stop()
        visitor.run.process.wait()
        return False

    wait_until(lambda: guest.chat().acked() and is_shut_out(), "the new rules")
    guest.stop()
    guest.run.process.wait()
    lose_logs(call)
    call.restart(chair)
    chair.wait_for("state", needs_reopening=True)
    chair.request("reopen")
    wait_until(lambda: "reopening_waits_for" in str(chair.events("state")), "the chair to wait")
    call.program = PROGRAM
    call.restart(guest)

    wait_until(lambda: not chair.alive, "the chair to stop")
    assert "needs a later release" in chair.log.read_text()
    assert guest.alive
