"""A whole public meeting in real browsers. test_chair.py is its short form."""

import array
import time
from pathlib import Path

import pytest

from harness.tabs import TabCall
from tests.pages.chaired_meeting import (
    PARTS_STORED, ChairedMeeting, all_list, all_see, click, come_without, decoded, named, saved,
    until,
)


def seconds_of(recording: Path) -> list[tuple[bool, bytes]]:
    """For each second, whether it has sound, and a small copy of its picture."""
    sound = array.array("h", decoded(recording, "-ac", "1", "-ar", "8000", "-f", "s16le"))
    frames = decoded(recording, "-vf", "fps=1,scale=32:18,format=gray", "-f", "rawvideo")
    return [(max(sound[8000 * at:8000 * (at + 1)]) > 30, frames[576 * at:576 * (at + 1)])
            for at in range(len(sound) // 8000)]


def assert_alive(seconds: list[tuple[bool, bytes]]) -> None:
    assert any(loud for loud, _ in seconds)
    assert len({picture for _, picture in seconds if picture}) > 2


@pytest.mark.timeout(1200)
def test_twelve_meet_through_two_killed_hosts_and_again_under_the_same_link(call: TabCall) -> None:
    call.camera = "testsrc2=160x90:10"
    meeting = ChairedMeeting(call, 3 * ["chromium"] + 2 * ["firefox"] + 7 * ["chromium"])
    chair, presenter = meeting.chair, meeting.deputy
    # One machine runs all the browsers, so most of the audience only listens.
    for tab in meeting.guests[1:-1]:
        come_without(tab, "#microphone, #camera")
    for tab in meeting.everyone[5:]:
        tab.resize(360, 640)
    stranger = call.open_browser("chromium", name="mo")
    meeting.gather_through_the_lobby()
    meeting.knock(stranger)
    click(chair, named("Refuse mo"))
    all_see([stranger], "#ending", "moderator")
    meeting.record(chair)
    recording_since = time.monotonic()
    meeting.call_to_order()
    meeting.kill_as_host(meeting.deputy)

    meeting.knock(stranger)
    all_see([stranger], "#ending", "locked")
    presenter.press("#screen")
    all_see([chair, *meeting.guests], ".tile.large .note", "screen")
    meeting.kill_as_host(meeting.guests[0])
    presenter.press("#screen")

    viewer = meeting.guests[-2]
    click(viewer, "#grid", "#page-after")
    all_see([viewer], "#page-number", "Page 2")
    for _ in meeting.everyone:
        if meeting.heckler.name not in viewer.texts(".tile .name"):
            click(viewer, "#page-after")
    viewer.wait_to_see(meeting.heckler.name)
    meeting.take_a_question()
    meeting.remove_the_heckler()
    meeting.report_on_the_connection()
    time.sleep(10)
    recorded_s = time.monotonic() - recording_since
    seconds = seconds_of(meeting.end())
    assert len(seconds) > 0.9 * recorded_s
    assert_alive(seconds[:10])
    assert_alive(seconds[-10:])
    meeting.meet_again()


@pytest.mark.parametrize("kind", ["chromium", "firefox"])
def test_a_recording_of_the_others_outlives_its_browser(call: TabCall, kind: str) -> None:
    call.camera = "testsrc2=160x90:10"
    ada, bo = call.meet("chromium", kind)
    for button in "#microphone", "#camera", "#open-menu", "#record":
        bo.press(button)
    until(lambda: bo.evaluate(PARTS_STORED) > 5, "ten seconds of it")
    bo.kill()
    bo.start_browser()
    call.enter(bo)
    all_list([ada, bo], "#recorded", [])
    click(bo, "#kept .save")
    assert_alive(seconds_of(saved(bo, "recording-*.webm")))
    click(bo, "#kept .discard")
    all_list([bo], "#kept p", [])


def test_a_recording_goes_on_in_a_hidden_tab(call: TabCall) -> None:
    call.camera = "testsrc2=160x90:10"
    ada, _ = call.meet("chromium", "chromium")
    for button in "#microphone", "#camera", "#open-menu", "#record":
        ada.press(button)
    ada.evaluate("void open('about:blank')")
    until(lambda: ada.evaluate("document.hidden"), "the tab to be hidden")
    until(lambda: ada.evaluate(PARTS_STORED) > 10, "twenty seconds of it")
    click(ada, "#open-menu", "#record")
    assert_alive(seconds_of(saved(ada, "recording-*.webm"))[-8:])
