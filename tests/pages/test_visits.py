"""What a visit to the page asks of its server."""

import re
import socket

import pytest

from harness.tabs import TabCall

METRICS = "127.0.0.1:9710"


def requests_so_far(call: TabCall) -> int:
    with call.network.open_socket(socket.SOCK_STREAM) as connection:
        connection.connect(("127.0.0.1", 9710))
        connection.sendall(b"GET /metrics HTTP/1.1\r\n\r\n")
        (count,) = re.findall(rb"\n\w+_http_requests_total (\d+)", connection.makefile("rb").read())
    return int(count)


@pytest.mark.parametrize("kind", ["chromium", "firefox"])
def test_a_second_visit_takes_at_most_three_requests(call: TabCall, kind: str) -> None:
    call.server.kill()
    call.server.options += ("--metrics", METRICS)
    call.server.launch()
    (ada,) = call.meet(kind)
    ada.chat().acked()
    first = requests_so_far(call)
    call.enter(ada).chat().acked()
    assert 0 < requests_so_far(call) - first <= 3 < first
