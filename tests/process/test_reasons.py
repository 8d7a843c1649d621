"""What a peer says while it is not in the call."""

import pytest

from harness import Call, wait_until


@pytest.mark.council("members")
def test_the_reason_for_disconnected_follows_its_cause(call: Call) -> None:
    ada, bo = call.gather(2)
    call.rendezvous.kill()
    ada.kill()
    assert "nor the rendezvous" in bo.wait_for("state", state="disconnected")["why"]

    call.rendezvous.launch()
    wait_until(lambda: "knows no other member" in bo.events("state")[-1]["why"], "a new reason")
    assert bo.state == "disconnected"


@pytest.mark.council("members")
def test_whoever_is_left_of_two_goes_on_and_sees_the_other_return(call: Call) -> None:
    ada, bo = call.gather(2)
    call.wait_for_voters(2)
    ada.kill()
    bo.wait_for("presence", name="ada", silent=True)
    bo.chat().acked()

    call.restart(ada)
    bo.wait_for("presence", name="ada", silent=False)
    bo.chat().acked()
