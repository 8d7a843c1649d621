"""What a peer says while it is not in the call."""

import socket

import pytest

from harness import Call, wait_until


@pytest.mark.council("members")
def test_the_reason_for_disconnected_follows_its_cause(call: Call) -> None:
    """Two of three voters die, since whoever is left of two would go on once the server is back."""
    ada, bo, cy = call.gather(3)
    call.wait_for_voters(3)
    call.rendezvous.kill()
    ada.kill()
    cy.kill()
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


@pytest.mark.parametrize("council", ["servers", "members"])
@pytest.mark.parametrize(("version", "words"), [(1, "an older version"), (15, "a newer version")])
def test_a_keeper_of_another_version_is_named_as_such(
    call: Call, council: str, version: int, words: str
) -> None:
    """Since 0.5.0, a server answers this Hello with a Welcome that has its own version."""
    hello, header_bytes = b"\x1f\x10", 10
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind((call.network.add_host().ip, 0))
        server.settimeout(30)
        ada = call.add(servers="%s:%d" % server.getsockname())
        while ada.state != "disconnected":
            datagram, sender = server.recvfrom(1500)
            if datagram.startswith(hello):
                welcome = bytes([hello[0], version << 4 | 1]) + datagram[2:header_bytes]
                server.sendto(welcome + bytes(140), sender)

    assert words in ada.events("state")[-1]["why"]
    wait_until(lambda: words not in ada.events("state")[-1]["why"], "the server to be missed")
