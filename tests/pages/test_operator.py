"""What a page tells the server's operator, and is told by them."""

import subprocess
from pathlib import Path

import pytest

from harness import PROGRAM, ImpairedNetwork, wait_until
from harness.tabs import TabCall, with_lan


def metrics(call: TabCall) -> str:
    command = ["curl", "-s", "--noproxy", "*", "http://127.0.0.1:9710/metrics"]
    return call.network.spawn(command, stdout=subprocess.PIPE).communicate()[0].decode()


@pytest.mark.parametrize("options", [(), ("--no-statistics",)])
def test_a_page_says_before_the_join_whether_it_is_counted(
        call: TabCall, options: tuple[str, ...]) -> None:
    call.server.kill()
    call.server.options = ("--metrics", "127.0.0.1:9710", *options)
    call.server.launch()
    ada = call.open_browser("chromium")
    if not options:
        ada.visit(call.server.url)
        ada.wait_for_screen("welcome")
        ada.press("#start")
        wait_until(lambda: ada.texts("#statistics:not([hidden])"), "the note in the preview")
    call.enter(ada).chat().acked()
    assert ada.evaluate("document.querySelector('#statistics').hidden") == bool(options)
    wait_until(lambda: ("page_joins_total 1\n" in metrics(call)) != bool(options), "the count")


def test_every_tab_of_a_suspended_call_says_why_it_has_ended(
        network: ImpairedNetwork, tmp_path: Path) -> None:
    with TabCall(tmp_path, with_lan(network)) as call:
        tabs = call.meet("chromium", "chromium")
        subprocess.run([PROGRAM, "suspend", "--state-dir", call.server.log.with_suffix(".state"),
                        call.invite], check=True)
        for tab in tabs:
            wait_until(lambda: "suspended this call" in tab.evaluate("document.body.innerText"),
                       f"{tab}'s notice")
