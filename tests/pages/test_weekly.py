"""One link serves a group week after week, for people who come late or from another browser."""

import pytest

from harness.tabs import Tab, TabCall
from tests.pages.chaired_meeting import all_see, until
from tests.pages.test_screens import wait_for_new_preview

THAI_NAME = "สมชายวงศ์สวัสดิ์ชัยมงคลดี"


def try_name(tab: Tab, name: str) -> None:
    tab.evaluate("document.querySelector('#name').value = ''")
    tab.press("#name", name)


def test_the_next_meeting_is_set_apart_and_nobody_is_said_to_have_unmuted(call: TabCall) -> None:
    ada, bo = call.meet("chromium", "chromium")
    ada.request("mute", target="bo").acked()
    all_see([bo], "#muted")
    ada.evaluate("""import("./requests.js").then(({ act }) => act({ do: "end" }))""")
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
