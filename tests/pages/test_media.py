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
LINES_SHOWN = 'document.querySelector(".tile video:not(.own)")?.videoHeight ?? 0'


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


def test_the_data_saver_and_sound_alone_take_less_and_a_relay_has_no_tile(call: TabCall) -> None:
    call.camera = "testsrc2=640x360:15"
    ada, bo = call.meet("chromium", "chromium")
    no_media = dict.fromkeys(["audio_in", "video_in", "screen_in", "audio_out", "video_out"])
    relay = call.add_native("box", relay_only=True, **no_media)
    wait_until(lambda: "only relays" in bo.texts("#roster .note"), "the relay", PATIENCE_S)
    assert relay.name not in bo.texts(".tile .name")

    def choose(data: str, lines: int) -> None:
        bo.evaluate(f"""{{ const choice = document.getElementById("data-use");
          choice.value = "{data}"; choice.dispatchEvent(new Event("change")); }}""")
        wait_until(lambda: int(bo.evaluate(LINES_SHOWN)) == lines, f"{lines} lines", PATIENCE_S)
        bo.wait_to_hear(ada.name)

    bo.resize(1280, 900)
    choose("normal", 360)
    choose("saver", 180)
    choose("sound", 0)
    bo.wait_to_get(ada.name, "audio", more=50)  # pictures that were on their way still come
    frames = bo.statistics("camera", ada.name)["framesDecoded"]
    bo.wait_to_get(ada.name, "audio", more=50)
    assert bo.statistics("camera", ada.name)["framesDecoded"] <= frames
    choose("normal", 360)
