"""Minutes and recordings cannot be made again, so nothing loses them unsaid."""

import json
import subprocess
import time
from typing import Any

import pytest

from harness import now
from harness.tabs import Tab, TabCall
from tests.pages.chaired_meeting import PARTS_STORED, all_see, saved, until
from tests.pages.hand import press

NOTE_RECORDERS = """{
  const { start } = MediaRecorder.prototype;
  window.recorders = [];
  MediaRecorder.prototype.start = function (...given) {
    recorders.push(this);
    return start.apply(this, given);
  };
}"""
# As when its last part is still being stored.
SLOW_TO_FINISH = """{
  const { request } = LockManager.prototype;
  const finished = new Promise((resolve) => (window.finish = resolve));
  LockManager.prototype.request = function (name, ...given) {
    const held = request.call(this, name, ...given);
    return name.startsWith("recording") ? held.then(() => finished) : held;
  };
}"""
CUES = bytes.fromhex("1c53bb6b")
LONGER_THAN_A_MEETING_WAITS_S = 35


def minutes(tab: Tab, *buttons: str) -> str:
    for old in tab.downloads.glob("minutes-*.txt"):
        old.unlink()
    press(tab, *buttons)
    return saved(tab, "minutes-*.txt").read_text()


def test_minutes_outlast_a_reload_the_last_screen_and_joining_again(call: TabCall) -> None:
    chair = call.add_native("bo")
    ada = call.enter(call.open_browser("chromium"))
    lines = [f"line {number} " + "x" * 880 for number in range(330)]
    for line in lines:
        chair.request("chat", text=line)
    all_see([ada], "#log .chat:last-child", lines[-1])
    call.enter(ada)
    chair.request("end")
    all_see([ada], "#ending", "The meeting has ended")
    whole = minutes(ada, "#ending [data-saves=minutes]")
    assert sum(line in whole for line in lines) == len(lines)

    ada.visit(call.invite)
    assert minutes(ada, "#save-kept") == whole
    call.enter(ada)
    ada.chat().acked()
    assert lines[0] not in minutes(ada, "#open-menu", "#save-minutes")
    assert minutes(ada, "#open-menu", "#menu [data-saves=earlier_minutes]") == whole


@pytest.mark.parametrize("lines", [0, 300])
def test_what_the_browser_drops_during_a_meeting_is_stored_again(call: TabCall, lines: int) -> None:
    chair = call.add_native("bo")
    ada = call.enter(call.open_browser("chromium"))
    chair.request("chat", text="Carried")
    all_see([ada], "#log .chat", "Carried")
    for _ in range(lines):  # which are being stored as it happens
        chair.chat()
    ada.drop_databases()
    ada.chat().acked()
    chair.request("end")
    all_see([ada], "#ending", "The meeting has ended")
    call.enter(ada)
    ada.chat().acked()
    assert "Carried" in minutes(ada, "#open-menu", "#menu [data-saves=earlier_minutes]")


def test_a_recording_that_the_browser_ends_is_told_of_and_goes_on(call: TabCall) -> None:
    ada = call.open_browser("chromium")
    ada.run_in_each_page(NOTE_RECORDERS)
    call.enter(ada)
    press(ada, "#open-menu", "#record")
    until(lambda: ada.evaluate(PARTS_STORED), "a part of the recording")
    ada.evaluate("recorders[0].stop()")  # a real freeze does this only now and then
    all_see([ada], "#log .notice", "stopped the recording, so it goes on")
    saved(ada, "recording-*.webm")
    until(lambda: ada.evaluate("recorders[1]?.state") == "recording", "the next file")
    all_see([ada], "#recorded", "recorded by you")


@pytest.mark.parametrize("kind", ["chromium", "firefox"])
def test_a_recording_has_a_duration_and_an_index(call: TabCall, kind: str) -> None:
    call.camera = "testsrc2=160x90:5"
    ada = call.enter(call.open_browser(kind))
    press(ada, "#open-menu", "#record")
    until(lambda: ada.evaluate(PARTS_STORED), "a part of the recording")
    time.sleep(10)
    press(ada, "#open-menu", "#record")
    file = saved(ada, "recording-*.webm")
    entries = ["-show_entries", "format=duration:packet=pts_time,flags"]

    def probe(*more: str) -> Any:
        done = subprocess.run(["ffprobe", "-v", "warning", "-of", "json", *entries, *more, file],
                              capture_output=True, text=True, check=True)
        assert done.stderr == ""
        return json.loads(done.stdout)

    whole = probe()
    last = max(float(each["pts_time"]) for each in whole["packets"])
    assert last > 10 and float(whole["format"]["duration"]) == pytest.approx(last, abs=0.1)
    pictures = probe("-select_streams", "v")["packets"]
    keyframe = [each for each in pictures if "K" in each["flags"]][-1]
    there = f"{keyframe['pts_time']}%+#1"
    assert probe("-select_streams", "v", "-read_intervals", there)["packets"] == [keyframe]
    assert file.read_bytes().index(CUES) < 1000


def test_an_empty_second_file_is_not_called_a_lost_recording(call: TabCall) -> None:
    ada = call.open_browser("chromium")
    ada.run_in_each_page(NOTE_RECORDERS)
    call.enter(ada)
    press(ada, "#open-menu", "#record")
    until(lambda: ada.evaluate(PARTS_STORED), "a part of the recording")
    ada.evaluate("MediaRecorder.prototype.start = () => {}; recorders[0].stop()")
    saved(ada, "recording-*.webm")
    press(ada, "#open-menu", "#record")
    until(lambda: ada.evaluate("onbeforeunload === null"), "the end of the recording")
    assert "Nothing was recorded" not in "".join(ada.texts("#log .notice"))


def test_a_recording_that_the_browser_ends_does_not_go_on_in_the_next_meeting(
    call: TabCall,
) -> None:
    chair = call.add_native("bo")
    ada = call.open_browser("chromium")
    ada.run_in_each_page(NOTE_RECORDERS)
    ada.run_in_each_page(SLOW_TO_FINISH)
    call.enter(ada)
    press(ada, "#open-menu", "#record")
    until(lambda: ada.evaluate(PARTS_STORED), "a part of the recording")
    ada.evaluate("recorders[0].stop()")
    ada.pause()
    chair.pause()
    time.sleep(LONGER_THAN_A_MEETING_WAITS_S)
    woke_at = now()
    chair.resume()
    chair.wait_for("applied", woke_at, begins_meeting=True)
    ada.resume()
    all_see([ada], "#log .notice, #log .warning", "You were away from the meeting")
    ada.evaluate("finish()")
    saved(ada, "recording-*.webm")
    chair.wait_for("applied", text=ada.chat().line["text"])
    assert ada.texts("#record") == ["Record the meeting"]
    assert ada.evaluate("recorders.length") == 1
    assert not chair.events("applied", woke_at, kind="recording", to="on")


def test_a_recording_that_the_browser_deletes_is_told_of_and_begins_again(call: TabCall) -> None:
    ada = call.enter(call.open_browser("chromium"))
    press(ada, "#open-menu", "#record")
    until(lambda: ada.evaluate(PARTS_STORED), "a part of the recording")
    ada.drop_databases()
    all_see([ada], "#log .notice", "has deleted what was recorded, so a new file begins")
    until(lambda: ada.evaluate(PARTS_STORED) > 1, "parts of the next file")


def test_in_an_outage_the_page_says_whether_it_records(call: TabCall) -> None:
    call.add_native("reporter").request("recording", to="on").acked()
    ada, bo = (call.enter(call.open_browser("chromium")) for _ in range(2))
    press(bo, "#open-menu", "#record")
    until(lambda: bo.evaluate(PARTS_STORED), "a part of the recording")
    call.server.kill()
    press(ada, "#open-menu", "#record")
    all_see([ada], "#recorded", "Your recording waits")
    press(ada, "#open-menu", "#record")
    all_see([ada], "#log .notice", "Nothing was recorded")
    press(bo, "#open-menu", "#record")
    all_see([bo], "#recorded", "You have stopped")
    assert "you." not in bo.texts("#recorded")[0]


def test_a_microphone_stays_off_though_the_browser_dropped_that_note(call: TabCall) -> None:
    call.camera = "testsrc2=160x90:5"
    ada = call.enter(call.open_browser("chromium"))
    all_see([ada], "#microphone", "Mic on")
    press(ada, "#microphone")
    all_see([ada], "#microphone", "Mic off")
    ada.chat().acked()
    ada.evaluate("localStorage.clear()")
    ada.drop_databases()
    until(lambda: ada.evaluate("""import("./switch_notes.js?anew").then(async (notes) => {
      await notes.loadSwitchNotes();
      return notes.switchNotes.has("ada", "microphone", "off");
    })"""), "the note to be stored again")
