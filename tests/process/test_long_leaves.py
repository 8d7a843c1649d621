"""A leave outlasts its 3 s while those who stay still need the leaver."""

import pytest

from harness import Call, ImpairedNetwork
from harness.clock import PATIENCE_S


@pytest.mark.council("members")
def test_voters_who_leave_together_on_long_paths(call: Call, network: ImpairedNetwork) -> None:
    network.impair(delay_ms=250)
    peers = call.gather(6)
    call.wait_for_voters(5)
    leavers = call.voters()
    stayer = next(peer for peer in peers if peer not in leavers)

    for peer in leavers:
        peer.stop()
    for peer in leavers:
        peer.wait_for("state", state="left", timeout_s=25)
        stayer.wait_for_member("leave", peer)
    stayer.chat().acked()
    assert [peer.run.process.wait(PATIENCE_S) for peer in leavers] == [0] * len(leavers)
