"""What a peer says while it is not in the call."""

from harness import Call, wait_until


def test_the_reason_for_disconnected_follows_its_cause(call: Call) -> None:
    ada, bo = call.gather(2)
    call.rendezvous.kill()
    ada.kill()
    assert "nor the rendezvous" in bo.wait_for("state", state="disconnected")["why"]

    call.rendezvous.launch()
    wait_until(lambda: "knows no other member" in bo.events("state")[-1]["why"], "a new reason")
    assert bo.state == "disconnected"
