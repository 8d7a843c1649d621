"""The host's role goes to the tab with the best line and a steady processor.

A tab whose cores are taken rightly offers less than its line, so these need a quiet machine.
`make soak-pages` runs them."""

import signal
import time
from pathlib import Path

import pytest

from harness import now, wait_until
from harness.internet import Internet, Nat
from harness.tabs import TabCall
from tests.pages.homes import meeting
from tests.pages.talk import everyone_chats


# Firefox cannot pad fast enough to prove more than 5 Mbit/s.
@pytest.mark.parametrize(("kind", "hosts_mbps"), [("chromium", 8), ("firefox", 1)])
def test_a_tab_on_fibre_outclasses_the_host_and_then_pads_no_more(
    tmp_path: Path, kind: str, hosts_mbps: int
) -> None:
    with Internet(tmp_path) as internet, meeting(internet, tmp_path) as call:
        routers = [internet.router(Nat.CONE) for _ in range(3)]
        for router, mbps in zip(routers, (hosts_mbps, hosts_mbps, 300)):
            router.limit_uplink(mbps)
        tabs = [call.open_browser(each, internet.machine_behind(router))
                for each, router in zip(("chromium", "chromium", kind), routers)]
        for tab in tabs:
            call.enter(tab)
        wait_until(lambda: call.host() is tabs[-1], "the tab on fibre to host", 60)
        everyone_chats(tabs)
        time.sleep(60)
        before = routers[-1].bytes_sent()
        time.sleep(120)
        assert routers[-1].bytes_sent() - before < 2_000_000
        assert call.host() is tabs[-1]


def test_a_host_that_keeps_stalling_hands_over(call: TabCall) -> None:
    call.camera = "testsrc2=320x180:30"
    tabs = call.meet("chromium", "chromium", "chromium")
    time.sleep(20)
    host = next(tab for tab in tabs if tab is call.host())
    deadline = now() + 15
    while call.host() is host:
        assert now() < deadline
        host.signal(signal.SIGSTOP)
        time.sleep(0.06)
        host.signal(signal.SIGCONT)
        time.sleep(0.7)
    assert host.events("processor", stalls=True)
    everyone_chats(tabs)
