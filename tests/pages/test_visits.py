"""What a visit to the page asks of its server."""

import random
import re
import socket

import pytest

from harness.tabs import TabCall
from tests.pages.chaired_meeting import all_see, until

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


def test_a_tab_comes_back_after_a_long_chat(call: TabCall) -> None:
    """Chromium keeps a stored value of over 64 kB in a file of its own."""
    largest = """new Promise((give) => (indexedDB.open("lanternhall").onsuccess = ({ target }) =>
        (target.result.transaction("entries").objectStore("entries").getAll().onsuccess =
            ({ target }) => give(Math.max(...target.result.map(({ length }) => length))))))"""
    (ada,) = call.meet("chromium")
    bo = call.add_native("bo")

    def has_stored_a_large_entry() -> bool:
        [bo.request("chat", text=random.randbytes(440).hex()) for _ in range(50)][-1].acked()
        return bool(ada.evaluate(largest) > 80_000)

    until(has_stored_a_large_entry, "a large entry")
    bo.request("chat", text="the last line").acked()
    all_see([call.enter(ada)], "#log .chat", "the last line")
