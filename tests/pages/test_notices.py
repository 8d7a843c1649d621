"""What the page has to say is true, and is where its user can see it."""

import re

from harness.tabs import Tab, TabCall
from tests.pages.chaired_meeting import all_list, all_see, named, saved, say, until
from tests.pages.hand import middle_of, press
from tests.pages.test_devices import onlooker, talker
from tests.pages.test_record import minutes

BE_BUSY = "void setTimeout(() => { for (const end = Date.now() + 1500; Date.now() < end;); })"
LEAVE_LINES_UNANSWERED = """import("./bundle/page.js").then(
  (all) => addEventListener("pagehide", () => all.noteWaiting(["sent", "in doubt"], [], 1)))"""


def wait_for_focus(tab: Tab, element: str) -> None:
    until(lambda: tab.evaluate("document.activeElement.id") == element, f"the focus on {element}")


def test_a_refusal_stays_in_view_and_orders_are_marked_while_lines_wait(call: TabCall) -> None:
    ada = call.enter(call.open_browser("chromium"))
    call.add_native("bo")
    ada.resize(360, 640)
    call.server.kill()
    for number in range(8):
        say(ada, f"is anyone there? {number}")
    ada.press("#text", "é" * 453)
    all_see([ada], "#waiting .unsaved", "is anyone there? 7")
    middle_of(ada, "#log .notice")
    assert ada.texts("#log .notice") == ["That is too long for one message, by 3 characters."]
    press(ada, "#open-moderating", "#door [value=locked]")
    all_see([ada], "#orders", "not yet saved")
    all_see([ada], "#waiting", "The door: locked")
    press(ada, "#moderating .close", "#hand")
    all_see([ada], "#waiting", "Raise your hand")
    press(ada, "#hand")
    all_see([ada], "#waiting", "Lower your hand")
    press(ada, "#open-moderating")
    assert ada.evaluate("document.querySelector('#door :checked').value") == "locked"

    press(ada, "#moderating .close", "#leave")
    all_see([ada], "#ending", "You have left")
    assert re.search("ada: from .* until 2", minutes(ada, "#ending [data-saves=minutes]"))
    ada.visit("about:blank")
    ada.resize(1280, 760)
    call.server.launch()
    ada.visit(call.invite)
    all_see([ada], "#save-kept")
    for old in ada.downloads.glob("minutes-*.txt"):
        old.unlink()
    ada.press("#save-kept")  # by keyboard, since the preview's notices still move the button
    assert "still there" not in saved(ada, "minutes-*.txt").read_text()


def test_a_reload_tells_of_the_orders_that_were_waiting(call: TabCall) -> None:
    ada = call.enter(call.open_browser("chromium"))
    call.add_native("bo")
    call.server.kill()
    press(ada, "#open-moderating", "#door [value=locked]")
    all_see([ada], "#waiting", "The door: locked")
    ada.visit("about:blank")
    call.server.launch()
    call.enter(ada)
    all_see([ada], "#log .unsent", "may not have been saved: The door: locked")


def test_a_reload_keeps_the_draft_and_shows_what_may_not_have_been_sent(call: TabCall) -> None:
    bo = call.add_native("bo")
    ada = call.enter(call.open_browser("chromium"))
    for number in range(60):
        bo.request("chat", text=f"line {number}")
    all_see([ada], "#log .chat", "line 59")
    say(ada, "sent")
    all_see([ada], "#log .chat", "sent")
    ada.evaluate(LEAVE_LINES_UNANSWERED)
    ada.evaluate("document.querySelector('#text').value = 'half typed'")
    ada.visit(call.invite)
    wait_for_focus(ada, "join")
    call.enter(ada)
    all_see([ada], "#log .chat", "line 59")
    assert ada.evaluate("document.querySelector('#text').value") == "half typed"
    middle_of(ada, "#log .unsent")
    assert ada.texts("#log .unsent .text") == ["in doubt"]

    ada.evaluate(LEAVE_LINES_UNANSWERED)
    ada.visit(call.invite)
    ada.wait_for_screen("preview")
    ada.press("#name", "m")
    all_see([ada], "#state", "Connected")
    assert ada.evaluate("document.querySelector('#text').value") == ""
    assert not ada.texts("#log .unsent")


def test_a_busy_floor_leaves_a_phone_its_talker_and_the_keyboard_its_focus(call: TabCall) -> None:
    ada, bo = talker(call, "chromium"), talker(call, "chromium")
    call.enter(ada)
    cy = onlooker(call, "cy")
    cy.request("raise_hand")
    cy.request("recording", to="on")
    press(ada, "#open-moderating", "#door [value=lobby]", "#moderating .close")
    all_see([ada], "#log .door", "lobby")
    bo.join(call.invite)
    call.add("Wolfeschlegelsteinhausen", True, listen="0.0.0.0:0")
    call.add("Cy", True, listen="0.0.0.0:0")
    ada.resize(360, 640)
    all_see([ada], "#admit-all", "Admit all 3")
    assert ada.evaluate("""[...document.querySelectorAll("#knocking .name")]
        .every((name) => name.scrollWidth <= name.clientWidth)""")
    assert [row.split()[0] for row in ada.texts("#knocking li") if "is taken" in row] == ["Cy"]
    ada.resize(740, 360)
    height = "document.querySelector('.tile.large').getBoundingClientRect().height"
    until(lambda: ada.evaluate(height) > 120, "a tile in which a face can be seen")

    ada.press(named("Admit bo"))
    all_see([bo], "#state", "Connected")
    wait_for_focus(ada, "knocking")
    wait_for_focus(bo, "gallery")


def test_the_grid_tells_of_a_screen_and_a_lifted_limit_takes_its_notice(call: TabCall) -> None:
    ada, bo = talker(call, "chromium"), talker(call, "chromium")
    for tab in ada, bo:
        call.enter(tab)
    press(ada, "#open-moderating", "#limit-share")
    all_see([bo], "#log .order", "only moderators")
    press(bo, "#screen")
    all_see([bo], "#troubles", "Only moderators")
    press(ada, "#limit-share", "#moderating .close")
    all_list([bo], "#troubles p", [])
    press(bo, "#screen")
    all_see([ada], ".tile .note", "screen")
    press(ada, "#grid", "#show-screen")
    all_see([ada], ".tile.large .note", "screen")


def test_a_removed_guest_may_try_again_and_a_housemate_may_join(call: TabCall) -> None:
    chair = onlooker(call, "bo")
    ada = call.enter(talker(call, "chromium"))
    all_list([ada], "#microphone", ["Mic on"])
    # A busy page learns in one step that its devices were switched off and that it was removed.
    ada.evaluate(BE_BUSY)
    chair.chat().acked()
    chair.request("mute", target="ada").acked()
    chair.request("kick", target="ada").acked()
    chair.request("door", to="open").acked()
    middle_of(ada, "#again")
    assert not ada.texts("#log .notice")
    ada.visit(call.invite)
    ada.wait_for_screen("preview")
    ada.evaluate("document.querySelector('#name').value = ''")
    ada.press("#name", "cy")
    all_see([ada], "#entry-error", "removed ada")
    press(ada, "#someone-else")
    all_list([ada], "#roster .name", ["bo", "cy"])


def test_the_check_does_not_blame_a_guest_for_the_servers_token(call: TabCall) -> None:
    call.server.kill()
    (call.folder / "tokens").write_text("a-token-for-the-test\n")
    call.server.options = ("--token-file", call.folder / "tokens")
    call.server.launch()
    ada = call.open_browser("chromium")
    ada.visit(call.server.url + "check.html")
    until(lambda: ada.evaluate("Boolean(document.querySelector('#check')?.onclick)"), "the page")
    press(ada, "#check")
    all_see([ada], "#verdict", "You need no token to join")
