"""Sound and picture outlast what a computer's drivers and a browser's settings do to them."""

import array
import os
import signal
import time
from pathlib import Path

import pytest

from harness.browser import SHARES_SLIDE, SOFTWARE_GPU
from harness.sound_server import SoundServer
from harness.tabs import Tab, TabCall, family_of
from tests.pages.chaired_meeting import (PARTS_STORED, all_list, all_see, click, decoded, saved,
                                         until)
from tests.pages.hand import press
from tests.pages.talk import everyone_chats
from tests.pages.test_devices import CAMERA, onlooker, talker

GREEN = 40, 200, 40
SHARE_A_STILL_SLIDE = f"""void (navigator.mediaDevices.getDisplayMedia = async () => {{
  const slide = Object.assign(document.createElement("canvas"), {{ width: 640, height: 360 }});
  const stream = slide.captureStream();
  Object.assign(slide.getContext("2d"), {{ fillStyle: "rgb{GREEN}" }}).fillRect(0, 0, 640, 360);
  return stream;
}})"""
POSE_AS_AN_IPHONE = """{
  delete window.MediaStreamTrackProcessor;
  delete AudioContext.prototype.outputLatency;
  delete Element.prototype.requestFullscreen;
  delete Document.prototype.fullscreenEnabled;
  Object.defineProperties(navigator, { audioSession: { value: {} }, maxTouchPoints: { value: 5 } });
  navigator.storage.persist = async () => (window.askedToPersist = true);
  window.sounds = [];
  window.Audio = class extends Audio { noted = sounds.push(this); };
}"""
COLOUR_ON_THE_STAGE = """(() => {
  const shown = document.querySelector(".tile.large canvas");
  if (!shown?.width) return [];
  shown.addEventListener("contextlost", () => (window.wasWiped = true));
  const pen = new OffscreenCanvas(1, 1).getContext("2d", { willReadFrequently: true });
  pen.drawImage(shown, 0, 0, 1, 1);
  return [...pen.getImageData(0, 0, 1, 1).data.slice(0, 3)];
})()"""


def kill_helper_process(tab: Tab, mark: bytes) -> None:
    (pid,) = (pid for pid in family_of(tab.browser.process.pid)
              if mark in Path(f"/proc/{pid}/cmdline").read_bytes())
    os.kill(pid, signal.SIGKILL)


def wait_for_the_slide(tab: Tab) -> None:
    until(lambda: any(tab.evaluate(COLOUR_ON_THE_STAGE)), f"the slide at {tab}")
    assert tab.evaluate(COLOUR_ON_THE_STAGE) == pytest.approx(GREEN, abs=10)


@pytest.mark.parametrize("kind", ["chromium", "firefox"])
def test_a_tab_sends_while_its_loudspeaker_is_stalled_or_gone(call: TabCall, kind: str) -> None:
    call.sound = SoundServer(call.network)
    ada = call.enter(call.open_browser(kind))
    # A newcomer's connection has no stock of frames from before the fault.
    call.sound.stall()
    bo = onlooker(call, "bo")
    everyone_chats([ada, bo])
    call.sound.kill()
    everyone_chats([ada, bo, onlooker(call, "cy")])


def test_firefox_is_never_asked_for_a_delay_whose_answer_can_freeze_it(call: TabCall) -> None:
    ada = call.open_browser("firefox")
    ada.in_preview = """void Object.defineProperty(AudioContext.prototype, "outputLatency",
      { get: () => (window.wasAsked = 1) })"""
    call.enter(ada)
    until(lambda: ada.statistics("playout")["playoutDelay"], "the page to reckon the delay")
    assert not ada.evaluate("window.wasAsked")


def test_a_recording_keeps_its_sound_after_an_error_of_the_sound_device(call: TabCall) -> None:
    call.sound = SoundServer(call.network)
    ada = call.enter(call.open_browser("chromium"))
    call.sound = None
    call.enter(talker(call, "chromium"))
    ada.wait_to_hear("bo")
    click(ada, "#open-menu", "#record")
    until(lambda: ada.evaluate(PARTS_STORED), "the recording to begin")
    kill_helper_process(ada, b"audio.mojom.AudioService")
    time.sleep(3)
    ada.wait_to_hear("bo")
    time.sleep(4)
    click(ada, "#open-menu", "#record")
    recording = saved(ada, "recording*.webm")
    sound = array.array("h", decoded(recording, *"-ac 1 -ar 8k -f s16le".split()))
    assert len(sound) > 7 * 8000 and max(sound[-3 * 8000:]) > 300


def test_a_still_slide_keeps_its_colours_and_outlasts_a_graphics_reset(call: TabCall) -> None:
    ada = call.open_browser("chromium")
    call.chromium_flags = SOFTWARE_GPU
    bo, cy = call.open_browser("chromium"), call.open_browser("firefox")
    for tab in ada, bo, cy:
        call.enter(tab)
    ada.evaluate(SHARE_A_STILL_SLIDE)
    press(ada, "#screen")

    def stands_still() -> bool:
        before = bo.statistics("screen", "ada")["framesDecoded"]
        time.sleep(3)
        return bo.statistics("screen", "ada")["framesDecoded"] == before

    wait_for_the_slide(cy)
    wait_for_the_slide(bo)
    until(stands_still, "the slide to stand still")
    bo.command("Browser.crashGpuProcess")
    until(lambda: bo.evaluate("window.wasWiped"), "the reset")
    wait_for_the_slide(bo)


@pytest.mark.parametrize("flags", [[], SOFTWARE_GPU], ids=["without_gpu", "with_gpu"])
def test_a_shared_tab_keeps_its_colours(call: TabCall, flags: list[str]) -> None:
    ada = call.open_browser("chromium")
    call.camera, call.chromium_flags = CAMERA, [SHARES_SLIDE, *flags]
    bo = call.open_browser("chromium")
    slide = f"data:text/html,<title>Slide</title><body style='background: rgb{GREEN}'>"
    bo.command("Target.createTarget", url=slide, background=True)
    for tab in ada, bo:
        call.enter(tab)
    press(bo, "#screen")
    wait_for_the_slide(ada)


def test_a_firefox_that_lets_nothing_play_by_itself_sends_its_camera(call: TabCall) -> None:
    ada = call.open_browser("chromium")
    call.camera = CAMERA
    call.firefox_preferences = {"media.autoplay.default": 5, "media.autoplay.blocking_policy": 2}
    bo = call.open_browser("firefox")
    for tab in ada, bo:
        call.enter(tab)
    ada.wait_to_see("bo")
    all_list([bo], "#no-room", [])


def test_echo_stops_where_only_what_comes_by_webrtc_is_cancelled(call: TabCall) -> None:
    ada = call.enter(talker(call, "chromium"))
    call.sound = SoundServer(call.network)
    call.chromium_flags = ["disable-features=ChromeWideEchoCancellation"]
    bo = call.enter(talker(call, "chromium"))

    def echo() -> float:
        """The share of Ada's beeps that comes back to her, by energy."""
        ends = (ada, "bo"), (bo, "ada")
        before = [tab.statistics("audio", name)["totalAudioEnergy"] for tab, name in ends]
        time.sleep(2)
        back, played = (tab.statistics("audio", name)["totalAudioEnergy"] - earlier
                        for (tab, name), earlier in zip(ends, before))
        return back / played if played else 1

    ada.wait_to_hear("bo")
    until(lambda: echo() > 0.01, "the echo")
    until(lambda: echo() < 0.0001, "its end")
    assert call.sound.is_playing()


def test_the_ways_of_an_iphone_work_in_a_chromium_that_poses_as_one(call: TabCall) -> None:
    call.camera = CAMERA
    ada, bo = call.open_browser("chromium"), call.open_browser("chromium")
    ada.run_in_each_page(POSE_AS_AN_IPHONE)
    call.enter(ada)
    # While she is alone, since the way round an echo would add as much.
    until(lambda: ada.statistics("playout")["playoutDelay"] >= 0.06, "time for a wireless headset")
    call.enter(bo)
    until(lambda: ada.evaluate("sounds.some((sound) => sound.currentTime > 0)"), "an element")
    assert ada.evaluate("window.askedToPersist")
    bo.wait_to_see("ada")

    bo.evaluate(SHARE_A_STILL_SLIDE)
    press(bo, "#screen")
    all_see([ada], ".tile.large .note", "screen")
    width = "document.querySelector('.tile.large').offsetWidth === innerWidth"
    for fills_window in True, False:
        press(ada, ".tile.large .enlarge")
        assert ada.evaluate(width) == fills_window
