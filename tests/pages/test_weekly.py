"""One link serves a group week after week, for people who come late or from another browser."""

import pytest

from harness.tabs import Tab, TabCall
from tests.pages.chaired_meeting import all_see, click, say, until
from tests.pages.test_record import minutes
from tests.pages.test_screens import wait_for_new_preview

THAI_NAME = "สมชายวงศ์สวัสดิ์ชัยมงคลดี"


def try_name(tab: Tab, name: str) -> None:
    tab.evaluate("document.querySelector('#name').value = ''")
    tab.press("#name", name)


def test_the_next_meeting_is_set_apart_and_nobody_is_said_to_have_unmuted(call: TabCall) -> None:
    ada, bo = call.meet("chromium", "chromium")
    ada.request("mute", target="bo").acked()
    all_see([bo], "#muted")
    click(ada, "#open-moderating", "#end")
    all_see([ada, bo], "#ending", "The meeting has ended")
    for tab in ada, bo:
        call.enter(tab)
    ada.chat().acked()
    all_see([bo], "#log .chat")
    kinds = bo.evaluate("[...document.querySelectorAll('#log p')].map((line) => line.className)")
    assert "unmuted" not in kinds
    assert [kind for kind in kinds if kind in ("meeting", "mute", "end", "chat")] == [
        "meeting", "mute", "end", "meeting", "chat"]
    year = str(bo.evaluate("new Date().getFullYear()"))
    assert all(year in title for title in bo.texts("#log .meeting"))


def test_a_deletion_spares_earlier_minutes_unless_it_is_of_all_meetings(call: TabCall) -> None:
    (ada,) = call.meet("chromium")
    say(ada, "Carried")
    all_see([ada], "#log .chat", "Carried")
    click(ada, "#open-moderating", "#end")
    all_see([ada], "#ending", "The meeting has ended")
    call.enter(ada)
    say(ada, "Libel")
    all_see([ada], "#log .chat", "Libel")
    earlier = "#open-menu", "#menu [data-saves=earlier_minutes]"

    click(ada, "#open-moderating", "#delete-chat")
    all_see([ada], "#log .chat_deleted")
    call.enter(ada)
    assert "Libel" not in minutes(ada, "#open-menu", "#save-minutes")
    assert "Carried" in minutes(ada, *earlier)

    ada.resize(360, 640)
    click(ada, "#open-moderating")
    click(ada, "#delete-all-chat")
    all_see([ada], "#log .chat_deleted", "of all meetings")
    kept = minutes(ada, *earlier)
    assert "Carried" not in kept and "has since deleted this meeting's chat" in kept


def test_a_latecomer_is_told_that_earlier_lines_are_missing(call: TabCall) -> None:
    chair = call.add_native("bo")
    for request in [chair.request("chat", text="x" * 800) for _ in range(60)]:
        request.acked()
    ada = call.enter(call.open_browser("chromium"))
    all_see([ada], "#log .chat")
    assert len(ada.texts("#log .chat")) < 60
    assert "before this point are not shown" in ada.texts("#log p")[0]


@pytest.mark.cores(2)
def test_only_a_moderators_name_is_kept_whatever_its_capitals(call: TabCall) -> None:
    chair = call.add_native("bo")
    guest, deputy = call.add_native("Max"), call.add_native("Di")
    chair.request("promote", target="Di").acked()
    for gone in guest, deputy:
        gone.kill()
    tab = call.open_browser("chromium")
    tab.visit(call.invite)
    tab.wait_for_screen("preview")
    try_name(tab, THAI_NAME * 2)
    all_see([tab], "#entry-error", "first 32 characters")
    try_name(tab, "Bo")
    wait_for_new_preview(tab, "Someone else in this meeting has that name")
    until(lambda: len(chair.events("applied", kind="leave")) == 2, "both to be dropped")
    try_name(tab, "Di")
    wait_for_new_preview(tab, "kept for one of this meeting's moderators")
    for name in "Max", THAI_NAME:
        try_name(tab, name)
        all_see([tab], "#state", "Connected")
        assert name in tab.texts("#roster .name")
        tab.visit(call.invite)
        tab.wait_for_screen("preview")
