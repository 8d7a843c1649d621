"""Tabs meet ffmpeg and GStreamer, and share a real screen. `make soak-pages` runs these."""

import re
import subprocess

import pytest

from harness import wait_until
from harness.browser import SHARES_SLIDE, Browser
from harness.sitting import send
from harness.tabs import Tab, TabCall
from harness.viewer import PATIENCE_S

SINE_POWER = 1 / 8**2 / 2  # of ffmpeg's test tone
COLOUR = """(() => {
  const shown = document.querySelector(".tile.large :is(canvas, video)");
  if (!(shown?.videoWidth ?? shown?.width)) return [];
  const pen = new OffscreenCanvas(9, 9).getContext("2d");
  pen.drawImage(shown, 0, 0, 9, 9);
  return [...pen.getImageData(4, 4, 1, 1).data];
})()"""


def wait_for_colour(tab: Tab, *wanted: int) -> None:
    wait_until(lambda: bool(tab.evaluate(COLOUR)[:3] == pytest.approx(wanted, abs=45)),
               f"the colour {wanted} at {tab}", PATIENCE_S)


@pytest.mark.parametrize("kind", ["chromium", "firefox"])
def test_a_tab_plays_each_codec_of_a_native_member_in_turn(call: TabCall, kind: str) -> None:
    (tab,) = call.meet(kind)
    call.add_native("nat", audio_in="127.2.0.99:5002", video_in="127.2.0.99:5004")
    for pattern, colour, picture, sound in (
        ("red", (255, 0, 0), "vp8enc deadline=1 ! rtpvp8pay", "libopus"),
        ("green", (0, 255, 0), "x264enc tune=zerolatency ! rtph264pay config-interval=-1", "g722"),
        ("blue", (0, 0, 255), "vp8enc deadline=1 ! rtpvp8pay picture-id-mode=1", "pcm_mulaw"),
        ("white", (255, 255, 255), "x264enc bframes=2 ! rtph264pay config-interval=-1", "pcm_alaw"),
    ):
        hz = {"libopus": 48000, "g722": 16000}.get(sound, 8000)
        encoders = [call.network.spawn(command.split()) for command in (
            f"""gst-launch-1.0 videotestsrc is-live=true pattern={pattern} ! video/x-raw,format=I420
                ! {picture} ! udpsink host=127.2.0.99 port=5004""",
            f"ffmpeg -nostdin -re -f lavfi -i sine=r={hz} -c {sound} -f rtp rtp://127.2.0.99:5002")]
        wait_for_colour(tab, *colour)
        tab.wait_to_get("nat", "audio", 100)
        before = tab.statistics("audio", "nat")
        tab.wait_to_get("nat", "audio", 50)
        heard = tab.statistics("audio", "nat") - before
        seconds = (heard["totalSamplesReceived"] - heard["concealedSamples"]) / 48_000
        assert heard["totalAudioEnergy"] / seconds == pytest.approx(SINE_POWER, rel=0.3)
        for encoder in encoders:
            encoder.kill()


@pytest.mark.parametrize("kind", ["chromium", "firefox"])
def test_ffmpeg_and_gstreamer_play_a_tab(call: TabCall, kind: str) -> None:
    call.camera = "testsrc2=320x180:30"
    (tab,) = call.meet(kind)
    call.add_native("nat", sdp_dir=call.folder / "sdp", audio_out=None, video_out=None)
    sdp = call.folder / "sdp" / f"{tab.name}.sdp"
    wait_until(lambda: sdp.exists() and {"VP8", "opus"} <= set(re.findall(r"\w+", sdp.read_text())),
               "both streams", PATIENCE_S)
    decoded = call.folder / "decoded"
    for command in (
        f"""ffmpeg -nostdin -v error -protocol_whitelist file,udp,rtp -i {sdp} -t 4
            -fps_mode passthrough -enc_time_base:v 1:90000 -f framecrc {decoded}""",
        f"""gst-launch-1.0 filesrc location={sdp} ! sdpdemux latency=400 name=call
            call. ! application/x-rtp,media=video ! decodebin ! identity eos-after=60 ! fakesink
            call. ! application/x-rtp,media=audio ! decodebin ! identity eos-after=60 ! fakesink""",
    ):
        player = call.network.spawn(command.split(), stderr=subprocess.PIPE)
        complaint = player.communicate(timeout=PATIENCE_S)[1]
        assert player.returncode == 0 and not re.search(rb"vp8|opus|decod", complaint), complaint
    streams = [line[0] for line in decoded.read_text().splitlines()]
    assert streams.count("0") > 10 < streams.count("1")


def test_a_shared_tab_is_shown_as_it_changes_and_to_a_newcomer(call: TabCall) -> None:
    ada = call.open_browser("chromium")
    assert isinstance(ada.browser, Browser)
    ada.browser.close()
    ada.browser = Browser(call.network, ada.state_dir, SHARES_SLIDE)
    call.enter(ada)
    (bo,) = call.meet("firefox")
    ada.evaluate("window.slide = open(''); slide.document.title = 'Slide'")
    paint = "void (slide.document.body.style.background = 'rgb{}')".format
    ada.press("#screen")
    for colour in (255, 0, 0), (0, 255, 0), (0, 0, 255):
        ada.evaluate(paint(colour))
        wait_for_colour(bo, *colour)
    for late in *call.meet("chromium"), call.enter(bo):
        wait_for_colour(late, *colour)
    ada.press("#screen")
    wait_until(lambda: "screen" not in bo.texts(".tile .note"), "the screen to go", PATIENCE_S)


def test_sound_comes_back_after_its_context_is_stopped_or_stalls(call: TabCall) -> None:
    tab = call.open_browser("chromium")
    tab.run_in_each_page("""window.contexts = [];
        AudioWorkletNode = class extends AudioWorkletNode {
          constructor(...all) { super(...all); contexts.push(all[0]); }
        }""")
    call.enter(tab)
    call.add_native("nat", audio_in="127.2.0.99:5002")
    send(call, "sine", "-c:a libopus", 5002)
    tab.wait_to_hear("nat")
    for lie in "", "Object.defineProperty(contexts[0], 'state', { value: 'running' });":
        tab.evaluate(f"{lie} contexts[0].suspend()")
        tab.wait_to_get("nat", "audio", 50)
    assert tab.evaluate("contexts.length") == 2
