"""The short form of soak_chair.py."""

from harness.tabs import TabCall
from tests.pages.chaired_meeting import ChairedMeeting, come_without, decoded


def test_a_chair_runs_a_meeting_through_a_killed_host(call: TabCall) -> None:
    call.camera = "testsrc2=160x90:5"
    meeting = ChairedMeeting(call, 3 * ["chromium"])
    for tab in meeting.everyone:  # pictures would take most of this test's time
        come_without(tab, "#camera")
    meeting.gather_through_the_lobby()
    meeting.call_to_order()
    meeting.record(meeting.chair)
    meeting.kill_as_host(meeting.deputy)
    meeting.take_a_question()
    meeting.remove_the_heckler()
    meeting.report_on_the_connection()
    recording = meeting.end()
    assert any(decoded(recording, "-f", "s16le"))
    assert decoded(recording, "-frames:v", "1", "-f", "rawvideo")
    meeting.meet_again()
