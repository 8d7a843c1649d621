"""What a person meets on a rendezvous's page, from its first screen to its last."""

from contextlib import suppress

from harness import wait_until
from harness.browser import Browser
from harness.tabs import LOADS_WITHIN_S, Tab, TabCall
from harness.user import User


def user_of(tab: Tab) -> User:
    assert isinstance(tab.browser, Browser)
    return User(tab.browser)


def visitor(call: TabCall, url: str, screen: str) -> tuple[Tab, User]:
    tab = call.open_browser("chromium")
    tab.visit(url)
    tab.wait_for_screen(screen)
    return tab, user_of(tab)


def wait_for_new_preview(tab: Tab, error: str = "") -> None:
    """The page reloads itself, and the browser refuses a question that this cuts off."""

    def is_there() -> bool:
        with suppress(AssertionError):
            return any(error in text and bool(error) == bool(text)
                       for text in tab.texts("[data-screen=preview] #entry-error"))
        return False

    wait_until(is_there, "a new preview", LOADS_WITHIN_S)


def start(call: TabCall) -> tuple[Tab, User]:
    ada, user = visitor(call, call.server.url, "welcome")
    user.click("#start")
    ada.wait_for_screen("preview")
    user.type("ada\n")
    user.wait_to_see("#state", "Connected")
    return ada, user


def test_each_screen_has_only_controls_that_work_and_no_barriers(call: TabCall) -> None:
    ada, user = visitor(call, call.server.url, "welcome")
    assert (user.controls(), user.barriers()) == (["Language", "Start a meeting"], [])
    user.click("#start")
    ada.press("#join")
    user.wait_to_see("#entry-error", "Enter the name")
    for device in "microphone", "camera":  # this browser denies both
        user.click(f"[aria-label='Dismiss the notice about your {device}']")
    assert user.controls() == [
        "Camera", "Camera off", "Data", "Join", "Language", "Mic off", "Microphone", "Your name"]
    assert user.barriers() == []

    ada.press("#name", "ada")
    user.wait_to_see("#state", "Connected")
    user.wait_to_see("#log .invite", ada.link)
    user.type("hello\n")
    user.wait_to_see("#log .chat", "hello")
    ada.press("#text", "(www.example.org/a_(b)), javascript:go() https://a.example@b.example "
              "and HTTP://example.org/?q=1.")
    user.wait_to_see("#log .chat", "javascript")
    assert ada.evaluate("[...document.links].map(({ href }) => href)") == [
        "https://www.example.org/a_(b)", "http://example.org/?q=1"]
    assert user.controls() == [
        "Camera off", "Chair", "Connection", "Copy link", "Grid", "Leave", "Message", "Mic off",
        "More", "People and chat", "Raise hand", "React", "Send", "Share screen"]
    assert user.barriers() == []

    user.click("#leave")
    user.wait_to_see("#ending", "You have left")
    assert user.barriers() == []
    user.click("#again")
    wait_for_new_preview(ada)
    assert ada.evaluate("document.getElementById('name').value") == "ada"


def test_a_guest_is_unknown_until_join_and_may_try_another_name(call: TabCall) -> None:
    ada, _ = start(call)
    guest, user = visitor(call, ada.link, "preview")
    ada.press("#text", "anyone?")
    wait_until(lambda: ada.texts("#log .chat"), "a round trip to the server", LOADS_WITHIN_S)
    # A member begins by opening its storage under a lock.
    assert guest.evaluate("navigator.locks.query()") == {"held": [], "pending": []}
    assert guest.evaluate("indexedDB.databases()") == [] and len(ada.texts("#log .join")) == 1
    user.type("ada\n")
    wait_for_new_preview(guest, "has that name")
    guest.press("#name", "m")
    user.wait_to_see("#state", "Connected")
    wait_until(lambda: len(ada.texts("#log .join")) == 2, "the guest's join")


def test_a_moderator_who_mistypes_her_name_keeps_her_link_until_she_is_in(call: TabCall) -> None:
    ada, _ = start(call)
    for_guests = ada.link
    own = ada.evaluate('import("./bundle/page.js").then((all) => all.currentView().moderator_link)')
    call.invite = for_guests
    call.add_native("bo")
    second, user = visitor(call, f"{call.server.url}#{own}", "preview")
    user.wait_to_see("#name-hint", "the name that you had")
    user.type("ad\n")
    wait_for_new_preview(second, "another name")
    second.evaluate("document.getElementById('name').value = ''")
    second.press("#name", "ada")
    user.wait_to_see("#state", "Connected")
    assert second.link == for_guests


def test_a_link_that_was_cut_short_and_a_script_that_is_lost_are_explained(call: TabCall) -> None:
    ada, user = start(call)
    link = ada.link
    ada.visit(link[:-9])
    ada.wait_for_screen("preview")
    user.wait_to_see("#entry-error", "damaged")
    ada.press("#join")
    user.wait_to_see("#entry-error", "damaged")
    ada.browser.open(link)  # which differs only in its fragment
    wait_for_new_preview(ada)

    assert isinstance(ada.browser, Browser) and not user.sees("#unloaded")
    ada.browser.command("Network.enable")
    ada.browser.command("Network.setBlockedURLs", urls=["*/bundle/page.js"])
    ada.visit(link)
    user.wait_to_see("#unloaded", "reload")


def test_the_preview_needs_two_files_and_each_worker_one(call: TabCall) -> None:
    ada, _ = start(call)
    wait_until(ada.all_statistics, "sound and picture")
    files = ada.evaluate("""performance.getEntriesByType("resource").map(
      ({ name }) => name.slice(document.baseURI.length)).filter((name) => !/clock/.test(name))""")
    assert sorted(files[:2]) == ["bundle/page.css", "bundle/page.js"]
    assert sorted(files[2:]) == ["media/worker/worker.js", "peer/worker/worker.js"]


def test_the_preview_offers_the_name_that_makes_you_the_same_member(call: TabCall) -> None:
    ada, user = start(call)
    link = ada.link
    ada.evaluate('import("./bundle/page.js").then((all) => addEventListener("pagehide", '
                 '() => all.noteWaiting(["for the first meeting"])))')
    ada.visit(call.server.url)
    ada.wait_for_screen("welcome")
    user.click("#start")
    ada.wait_for_screen("preview")
    ada.press("#name", "m")
    user.wait_to_see("#state", "Connected")
    assert ada.texts("#roster .name") != ["ada"]
    assert "for the first meeting" not in ada.texts("#log")[0] + user.draft()

    ada.visit(link)
    ada.wait_for_screen("preview")
    assert ada.evaluate("document.getElementById('name').value") == "ada"
    ada.press("#join")
    user.wait_to_see("#roster .note", "you, moderator")

    ada.evaluate(f"void (window.second = open({link!r}))")
    wait_until(lambda: str(ada.evaluate("second.document.body?.dataset.screen")) == "preview",
               "the second tab", LOADS_WITHIN_S)
    ada.evaluate("second.document.querySelector('#name').value = 'bo'")
    ada.evaluate("second.document.querySelector('#join').click()")
    ada.press_key_in_popup()
    wait_until(lambda: ada.texts("#roster .name") == ["ada", "bo"], "the second member",
               LOADS_WITHIN_S)
    listed = "second.document.querySelectorAll('#roster li').length"
    wait_until(lambda: bool(ada.evaluate(listed) == 2), "the second tab's list of people")
    ada.evaluate("second.close()")
    ada.evaluate("location.reload()")
    wait_for_new_preview(ada)
    assert ada.evaluate("document.getElementById('name').value") == "ada"


def test_stacked_accents_do_not_paint_over_earlier_lines(call: TabCall) -> None:
    ada, user = start(call)
    user.type("hello\n")
    user.wait_to_see("#log .chat", "hello")
    box = ada.evaluate("document.querySelector('#log .chat').getBoundingClientRect().toJSON()")
    clip = {side: box[side] for side in ("x", "y", "width", "height")} | {"scale": 1}

    def picture() -> str:
        assert isinstance(ada.browser, Browser)
        return str(ada.browser.command("Page.captureScreenshot", clip=clip)["data"])

    before = picture()
    ada.press("#text", "z" + "\N{COMBINING ACUTE ACCENT}" * 200)
    user.wait_to_see("#log .chat", "z")
    assert picture() == before
