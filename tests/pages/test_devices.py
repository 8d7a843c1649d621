"""What the buttons say is what the others get."""

import itertools
import json

import pytest

from harness import Peer
from harness.browser import Browser
from harness.sitting import wait_for_entry
from harness.tabs import Tab, TabCall
from tests.pages.chaired_meeting import all_list, all_see, come_without, named, until
from tests.pages.hand import middle_of, press

CAMERA = "testsrc2=160x90:5"
# It waits for every write that the page has begun.
WRITTEN = """indexedDB.databases().then((all) => Promise.all(all.map(({ name }) => new Promise(
  (done) => indexedDB.open(name).onsuccess = ({ target: { result } }) =>
    result.transaction(result.objectStoreNames).objectStore(result.objectStoreNames[0])
      .count().onsuccess = () => done()))))"""


def switches_say(tab: Tab, *labels: str) -> None:
    all_list([tab], "#microphone, #camera", list(labels))


def talker(call: TabCall, kind: str) -> Tab:
    call.camera = CAMERA
    tab = call.open_browser(kind)
    come_without(tab, "#camera")
    return tab


def onlooker(call: TabCall, name: str) -> Peer:
    """It has no player, since the harness can judge only media that it has made."""
    return call.add_native(name, audio_out=None, video_out=None)


def wait_until_it_sends_sound(tab: Tab) -> None:
    enough = tab.statistics("audio")["packetsSent"] + 20
    until(lambda: tab.statistics("audio")["packetsSent"] >= enough, f"{tab}'s sound")


@pytest.mark.parametrize("kind", ["chromium", "firefox"])
def test_a_click_counts_though_the_page_changes_under_it(call: TabCall, kind: str) -> None:
    ada = call.enter(talker(call, kind))
    bo = onlooker(call, "bo")
    numbers = itertools.count()

    def chat_arrives() -> None:
        text = f"line {next(numbers)}"
        bo.request("chat", text=text)
        all_see([ada], "#log .chat", text)

    switches_say(ada, "Mic on", "Camera off")
    press(ada, "#microphone", "#camera", meanwhile=chat_arrives)
    switches_say(ada, "Mic off", "Camera on")
    press(ada, "#camera", "#hand", meanwhile=chat_arrives)
    wait_for_entry(bo, "ada", microphone=False, camera=False)
    all_list([ada], "#hands .name", ["ada"])

    def the_button_moves_away() -> None:
        bo.request("recording", to="on")
        all_see([ada], "#recorded", "bo")

    press(ada, named("Lower ada's hand"), meanwhile=the_button_moves_away)
    all_list([ada], "#hands .name", [])

    ada.mouse(True, **middle_of(ada, "#microphone"))
    ada.mouse(False, **middle_of(ada, "#gallery"))  # which takes the click back
    chat_arrives()
    assert ada.texts("#microphone") == ["Mic off"]


def test_a_chair_in_firefox_is_heard_while_she_is_asked(call: TabCall) -> None:
    ada = call.enter(talker(call, "firefox"))
    bo, cy = onlooker(call, "bo"), onlooker(call, "cy")
    press(ada, named("More for bo"), named("Remove bo"))
    all_see([ada], "#question", "Remove bo?")
    wait_until_it_sends_sound(ada)
    press(ada, "#decline", named("More for cy"), named("Make moderator: cy"), "#agree")
    wait_for_entry(cy, "cy", moderator=True)
    assert bo.state != "kicked" and not cy.events("applied", kind="kick")


def test_off_outlasts_a_crash_and_a_housemate_and_the_server_hears_no_name(call: TabCall) -> None:
    call.camera = CAMERA
    ada = call.enter(call.open_browser("chromium"))

    def come(name: str, *switches: str) -> None:
        ada.visit(call.invite)
        ada.wait_for_screen("preview")
        press(ada, *switches)
        ada.evaluate("document.querySelector('#name').value = ''")
        ada.press("#name", name)
        all_see([ada], "#state", "Connected")

    def leave() -> None:
        press(ada, "#leave")
        all_see([ada], "#ending", "You have left")

    switches_say(ada, "Mic on", "Camera on")
    press(ada, "#camera")
    ada.evaluate(WRITTEN)
    ada.kill()
    ada.start_browser()
    come("ada")
    switches_say(ada, "Mic on", "Camera off")
    leave()
    come("bo", "#camera")
    switches_say(ada, "Mic on", "Camera on")
    leave()
    come("Ada")
    switches_say(ada, "Mic on", "Camera off")
    assert ada.evaluate("document.cookie") == ""


def test_off_outlasts_a_visit_though_the_browsers_storage_is_full(call: TabCall) -> None:
    call.camera = CAMERA
    ada = call.open_browser("chromium")
    call.add_native("bo")
    assert isinstance(ada.browser, Browser)
    ada.browser.command("Storage.overrideQuotaForOrigin", origin=call.server.url[:-1], quotaSize=1)
    ada.visit(call.invite)
    switches_say(ada, "Mic on", "Camera on")
    press(ada, "#camera")
    ada.visit(call.invite)
    switches_say(ada, "Mic on", "Camera off")


def test_what_release_0_5_0_kept_in_cookies_is_obeyed_and_moved(call: TabCall) -> None:
    call.camera = CAMERA
    ada = call.open_browser("chromium")
    call.add_native("bo")
    ada.visit(call.server.url + "licences.txt")
    ada.evaluate(f"localStorage.name = {json.dumps(json.dumps('Ada L'))}")
    ada.evaluate("document.cookie = 'lanternhall-camera-Ada%20L=off; Path=/; SameSite=Strict'")
    for _ in range(2):
        ada.visit(call.invite)
        switches_say(ada, "Mic on", "Camera off")
        assert ada.evaluate("document.cookie") == ""


def test_whoever_joins_while_the_server_restarts_hears_and_is_heard(call: TabCall) -> None:
    ada, bo = talker(call, "chromium"), talker(call, "chromium")
    call.enter(ada)
    call.server.kill()
    call.server.options = ("--token-file", call.folder / "tokens")  # which it tells each page
    (call.folder / "tokens").write_text("a-token-for-the-test\n")
    call.server.launch()
    bo.run_in_each_page('addEventListener("lanternhall", () => (window.welcomed = true))')
    bo.visit(call.invite)
    bo.wait_for_screen("preview")
    bo.all_statistics()  # which answers once sound and picture have loaded
    press(bo, "#camera")
    until(lambda: bo.evaluate("window.welcomed"), "the member to have loaded too")
    call.server.kill()
    bo.press("#name", "bo")
    bo.wait_for_screen("meeting")
    call.server.launch()
    ada.wait_to_hear("bo")
    bo.wait_to_hear("ada")


def test_sound_that_did_not_load_is_not_called_on_and_comes_later(call: TabCall) -> None:
    def refuse_the_module(change: str) -> None:
        rule = (f"/usr/sbin/iptables {change} INPUT --protocol tcp --dport 8080 --match string "
                "--algo bm --string media.wasm --jump REJECT --reject-with tcp-reset")
        assert call.network.spawn(rule.split()).wait() == 0

    refuse_the_module("--insert")
    ada = talker(call, "chromium")
    call.enter(ada)
    all_see([ada], "#no-room", "Sound and picture")
    switches_say(ada, "Mic starting…", "Camera off")
    refuse_the_module("--delete")
    switches_say(ada, "Mic on", "Camera off")
    wait_until_it_sends_sound(ada)
    all_list([ada], "#no-room", [])


def test_choosing_a_microphone_does_not_undo_a_moderators_order(call: TabCall) -> None:
    chair = onlooker(call, "bo")
    ada = call.enter(talker(call, "chromium"))
    switches_say(ada, "Mic on", "Camera off")
    chair.request("mute_all")
    switches_say(ada, "Mic off", "Camera off")
    ada.evaluate("document.querySelector('#which-microphone').dispatchEvent(new Event('change'))")
    assert ada.texts("#microphone") == ["Mic off"]
