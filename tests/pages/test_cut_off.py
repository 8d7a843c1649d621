"""A chair gives an order, or presses Leave, while the kernel drops all of her home's packets."""

from collections.abc import Iterator
from contextlib import AbstractContextManager
from dataclasses import dataclass
from pathlib import Path

import pytest

from harness import Peer
from harness.internet import Internet, Machine, Nat
from harness.network import namespace_refusal
from harness.tabs import Tab, TabCall
from tests.pages.chaired_meeting import all_list, all_see, click, named, say, until
from tests.pages.homes import meeting

pytestmark = pytest.mark.skipif(bool(namespace_refusal()), reason="needs a user namespace")

NOTE_TRACKS = """{
  const real = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices);
  window.tracks = [];
  navigator.mediaDevices.getUserMedia = (wish) => real(wish).then(
    (stream) => (tracks.push(...stream.getTracks()), stream));
}"""


@dataclass
class Meeting:
    call: TabCall
    internet: Internet
    router: Machine
    chair: Tab
    bo: Peer
    cy: Peer

    def cut(self) -> AbstractContextManager[None]:
        return self.internet.split([self.router])

    def order_unheard(self, label: str) -> None:
        """The page shows that it waits, and the others go on without it."""
        click(self.chair, named("More for bo"), named(f"{label} bo"))
        all_see([self.chair], ".waiting-order", "Not yet saved")
        self.bo.chat().acked()
        assert not self.bo.events("unsaved_mutes") and not self.cy.events("unsaved_mutes")


@pytest.fixture
def held(tmp_path: Path) -> Iterator[Meeting]:
    with Internet(tmp_path) as internet, meeting(internet, tmp_path) as call:
        router = internet.distance(internet.router(Nat.CONE))
        call.camera = "testsrc2=160x90:5"
        chair = call.open_browser("chromium", internet.machine_behind(router))
        chair.run_in_each_page(NOTE_TRACKS)
        call.enter(chair)
        bo, cy = (call.add_native(name, internet.distance(internet.public_machine()),
                                  audio_out=None, video_out=None)
                  for name in ("bo", "cy"))
        all_see([chair], "#people", "(3)")
        yield Meeting(call, internet, router, chair, bo, cy)


def test_an_order_waits_for_the_network_and_takes_effect_once(held: Meeting) -> None:
    with held.cut():
        held.order_unheard("Mute")
        until(lambda: held.chair.state == "disconnected", "the chair to miss the others")

    all_see([held.chair], "#log .mute", "bo")
    all_list([held.chair], ".waiting-order", [])
    index = held.bo.chat().acked()["index"]
    for guest in held.bo, held.cy:
        guest.wait_for("applied", index=index)
        assert len(guest.events("applied", kind="mute", target="bo")) == 1
    assert held.bo.events("microphone_off", by=held.chair.name)


def test_leave_needs_no_network_and_owns_up_to_what_was_not_saved(held: Meeting) -> None:
    chair = held.chair
    with held.cut():
        held.order_unheard("Remove")
        say(chair, "last words")
        assert chair.evaluate("tracks.some((track) => track.readyState === 'live')")
        click(chair, "#leave")
        all_see([chair], "#ending")
        assert chair.evaluate("tracks.every((track) => track.readyState === 'ended')")
        all_see([chair], "#log .unsent", "last words")
        all_see([chair], "body", "This order may not have been saved: Remove bo")

    held.call.enter(chair)
    all_see([chair], "#open-moderating")
    index = held.bo.chat().acked()["index"]
    held.cy.wait_for("applied", index=index)
    assert not held.cy.events("applied", kind="kick")
    assert not held.cy.events("applied", text="last words")
