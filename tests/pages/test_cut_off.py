"""What a user presses while the kernel drops all of that user's packets."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from harness.internet import Internet, Machine, Nat
from harness.network import namespace_refusal
from harness.tabs import Tab
from tests.pages.chaired_meeting import all_list, all_see, click, named, say, until
from tests.pages.homes import meeting

pytestmark = pytest.mark.skipif(bool(namespace_refusal()), reason="needs a user namespace")

NOTE_TRACKS = """{
  const real = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices);
  window.tracks = [];
  navigator.mediaDevices.getUserMedia = (wish) => real(wish).then(
    (stream) => (tracks.push(...stream.getTracks()), stream));
}"""


@contextmanager
def cut_off(router: Machine, tab: Tab) -> Iterator[None]:
    router.run("nft add table ip cut; nft add chain ip cut everything"
               " '{ type filter hook forward priority filter; policy drop; }'")
    until(lambda: tab.state != "connected", f"{tab} to notice")
    yield
    router.run("nft delete table ip cut")


def test_an_order_waits_for_the_network_and_leave_does_not(tmp_path: Path) -> None:
    with Internet(tmp_path) as internet, meeting(internet, tmp_path) as call:
        router = internet.router(Nat.CONE)
        ada = call.enter(call.open_browser("chromium", internet.machine_behind(router)))
        bo, cy = (call.add_native(name, internet.public_machine()) for name in ("bo", "cy"))

        with cut_off(router, ada):
            click(ada, named("More for cy"), named("Remove cy"))
            all_see([ada], "#waiting", "Remove cy")
            bo.request("chat", text="is she there?").acked()
            assert cy.state != "kicked"
        cy.wait_for("state", state="kicked", timeout_s=60)
        all_see([ada], "#log .kick", "cy")
        all_list([ada], "#waiting p", [])

        with cut_off(router, ada):
            say(ada, "goodbye")
            click(ada, "#leave")
            all_see([ada], "#ending", "You have left")
            all_see([ada], "#log .unsent", "May not have been sent")
        call.enter(ada)
        all_list([ada], "#log :is(.chat, .unsent) .text", ["is she there?", "goodbye"])
        assert len(bo.events("applied", kind="kick")) == 1
        assert ada.texts("#log .chat .text") == [
            event["text"] for event in bo.events("applied", kind="chat")]


def test_leave_releases_the_devices_and_owns_up_to_an_order_that_waited(tmp_path: Path) -> None:
    with Internet(tmp_path) as internet, meeting(internet, tmp_path) as call:
        router = internet.router(Nat.CONE)
        call.camera = "testsrc2=160x90:5"
        ada = call.open_browser("chromium", internet.machine_behind(router))
        ada.run_in_each_page(NOTE_TRACKS)
        call.enter(ada)
        bo = call.add_native("bo", internet.public_machine(), audio_out=None, video_out=None)

        with cut_off(router, ada):
            click(ada, named("More for bo"), named("Remove bo"))
            all_see([ada], "#waiting", "Remove bo")
            assert ada.evaluate("tracks.some((track) => track.readyState === 'live')")
            click(ada, "#leave")
            all_see([ada], "body", "This order may not have been saved: Remove bo")
            assert ada.evaluate("tracks.every((track) => track.readyState === 'ended')")
        call.enter(ada)
        all_see([ada], "#open-moderating")
        bo.chat().acked()
        assert not bo.events("applied", kind="kick")
