"""check.html leads a volunteer through a phone's trials, and says what happened in each."""

import json
import signal
import time

import pytest

from harness.internet import Internet, Nat
from harness.network import Network
from harness.sound_server import SoundServer
from harness.tabs import Tab, TabCall
from tests.pages.chaired_meeting import saved, until
from tests.pages.test_networks import call, internet, pytestmark  # noqa: F401


def volunteer(call: TabCall, phone: Network) -> Tab:  # noqa: F811
    call.camera = "testsrc2=160x90:15"
    tab = call.open_browser("chromium", phone)
    tab.visit(call.server.url + "check.html")
    until(lambda: tab.evaluate("document.readyState") == "complete", "the page")
    return tab


def test_the_trials_tell_a_page_that_stopped_from_one_that_went_on(
    call: TabCall, internet: Internet  # noqa: F811
) -> None:
    phone = internet.machine_behind(internet.router(Nat.CONE))
    call.sound = SoundServer(phone)
    ada = volunteer(call, phone)

    def is_asked(words: str) -> None:
        until(lambda: words in "".join(ada.texts("#step:not([hidden]) #instruction")), words)

    ada.press("#phone")
    is_asked("five minutes")
    ada.press("#done")
    is_asked("Lock your screen")
    ada.signal(signal.SIGSTOP)
    time.sleep(10)  # the page has measured a stop as up to 2 s shorter than it was
    ada.signal(signal.SIGCONT)
    ada.press("#done")
    is_asked("Switch to an app")
    ada.evaluate("void (window.app = open('about:blank'))")
    until(lambda: ada.evaluate("document.hidden"), "the page to be hidden")
    time.sleep(3)
    ada.evaluate("app.close()")
    until(lambda: not ada.evaluate("document.hidden"), "the page to be back")
    ada.press("#done")
    is_asked("mobile data")
    internet.move(phone, internet.router(Nat.CONE))
    ada.press("#done")
    is_asked("headphones")
    ada.press("#done")
    until(lambda: len(ada.texts("#results li")) == 4, "the verdict on echo")
    ada.press("#save")

    text = saved(ada, "lanternhall-check.json").read_text()
    locked, other_app, network, echo = json.loads(text)["results"]
    assert locked["outcome"] == "failed" and locked["chat_s"] is not None
    for device in "microphone", "loudspeaker":
        assert locked[f"{device}_stopped_s"] >= 7 > other_app[f"{device}_stopped_s"]
    # So short an absence proves nothing about a phone.
    assert other_app["outcome"] != "passed" and other_app["away_s"] >= 3
    assert network["chat_s"] is not None
    assert echo["outcome"] == "passed" and "cancels" in echo["text"]
    assert json.loads(text)["hardware"] == {"encodes": [], "decodes": []}
    assert "lh3" not in text.lower() and call.server.host_name not in text


@pytest.mark.parametrize("loops", [True, False])
def test_the_check_for_echo_tries_what_a_meeting_would(
    call: TabCall, internet: Internet, loops: bool  # noqa: F811
) -> None:
    phone = internet.public_machine()
    call.sound = SoundServer(phone)
    call.chromium_flags = ["disable-features=ChromeWideEchoCancellation"]  # as on Android
    ada = volunteer(call, phone)
    if not loops:
        ada.evaluate("delete window.RTCPeerConnection")
    ada.press("#echo")
    until(lambda: ada.texts("#results li"), "a verdict")
    assert ("then the page cancels it" if loops else "headphones") in ada.texts("#results li")[0]
