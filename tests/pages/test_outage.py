"""A page whose server is down."""

import signal
import socket

import pytest

from harness.tabs import LOADS_WITHIN_S, TabCall
from tests.pages.chaired_meeting import all_see, click, come_without, named, say, until

# What a reverse proxy does meanwhile.
BAD_GATEWAY = b"HTTP/1.1 502 Bad Gateway\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"


def test_firefox_is_given_no_run_of_failed_websockets_to_back_off_from(call: TabCall) -> None:
    (tab,) = call.meet("firefox")
    call.server.kill()
    line = tab.chat()
    requests: list[bytes] = []
    with call.network.open_socket(socket.SOCK_STREAM) as proxy:
        proxy.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        proxy.settimeout(LOADS_WITHIN_S)
        proxy.bind(("127.0.0.1", 8080))
        proxy.listen()
        while len(requests) < 4:
            with proxy.accept()[0] as connection:
                if b" /ws " in (request := connection.recv(8192).lower()):
                    requests.append(request)
                    connection.sendall(BAD_GATEWAY)
    assert sum(b"upgrade: websocket" in request for request in requests) <= 1
    call.server.launch()
    line.acked()


def test_a_line_that_is_stored_after_its_author_left_is_not_back_in_the_box(call: TabCall) -> None:
    (ada,) = call.meet("chromium")
    assert call.server.process
    call.server.process.send_signal(signal.SIGSTOP)  # the line then waits in its socket
    say(ada, "last words")
    all_see([ada], "#waiting", "last words")
    click(ada, "#leave")
    all_see([ada], "#log .unsent", "May not have been sent")
    call.server.process.send_signal(signal.SIGCONT)

    call.enter(ada)

    all_see([ada], "#log .chat", "last words")
    assert ada.evaluate("document.querySelector('#text').value") == ""
    assert ada.texts("#log .unsent") == []


@pytest.mark.parametrize("going", ["leaves", "reloads"])
def test_a_removal_holds_though_the_chair_goes_before_the_server_is_back(
    call: TabCall, going: str,
) -> None:
    chair, bo, cy = tabs = [call.open_browser("chromium") for _ in range(3)]
    for tab in tabs:
        come_without(tab, "#camera")
        call.enter(tab)
    call.server.kill()
    until(lambda: chair.state == "disconnected", "the chair to miss the server")
    click(chair, named(f"More for {bo.name}"), named(f"Remove {bo.name}"))
    until(lambda: any(bo.name in told["names"] for told in cy.events("unsaved_mutes")),
          "the removal to reach Cy")
    say(cy, "good riddance")
    all_see([chair], "#waiting", "good riddance")
    if going == "leaves":
        click(chair, "#leave")
        all_see([chair], "#ending")
    else:
        chair.visit("about:blank")
    call.server.launch()
    if going == "reloads":
        call.enter(chair)

    all_see([bo], "#ending", "removed you")
    all_see([cy], "#log .chat", "good riddance")
    assert "good riddance" not in bo.evaluate("document.body.textContent")
