"""Whoever opens the link and presses Join is seen and heard."""

from harness import ImpairedNetwork, wait_until
from harness.meet import wait_until_all_meet
from harness.tabs import TabCall
from harness.viewer import PATIENCE_S
from tests.pages.talk import everyone_chats

DROP_COPIES = """{
  const { createEncodedStreams } = RTCRtpSender.prototype;
  window.dropped = 0;
  RTCRtpSender.prototype.createEncodedStreams = function () {
    const { readable } = createEncodedStreams.call(this);
    return { readable, writable: new WritableStream({ write: () => void ++window.dropped }) };
  };
}"""


def test_chromium_and_firefox_see_and_hear_each_other_through_a_killed_host(
    call: TabCall, network: ImpairedNetwork
) -> None:
    network.impair(loss=0.05, delay_ms=20)
    call.camera = "testsrc2=160x90:15"
    tabs = call.meet("chromium", "firefox", "chromium")
    wait_until_all_meet(tabs)
    host = call.host()
    host.kill()
    one, other = (tab for tab in tabs if tab is not host)
    for viewer, sender in (one, other), (other, one):
        viewer.wait_to_get(sender.name, more=30)
        viewer.wait_to_see(sender.name)
        viewer.wait_to_hear(sender.name)

    one.press("#microphone")
    wait_until(lambda: "microphone off" in other.texts(".tile .note"), "the switch", PATIENCE_S)
    sent = one.statistics("audio")["packetsSent"]
    other.wait_to_get(one.name)
    assert one.statistics("audio")["packetsSent"] == sent


def test_a_chromium_that_drops_copied_frames_falls_back_to_blanks(call: TabCall) -> None:
    chair = call.add_native("bo")
    ada = call.open_browser("chromium")
    ada.run_in_each_page(DROP_COPIES)
    everyone_chats([chair, call.enter(ada)])
    assert ada.evaluate("window.dropped") > 0
