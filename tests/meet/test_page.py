"""The page, tried as a new user would. One member has a browser, and the rest are plain peers."""

import select
import signal
import time

import pytest

from harness import Call, Profile, wait_until
from harness.meet import PATIENCE_S, Attendee, small_camera
from harness.sitting import (
    CAPTURING, entry, guest, send, send_picture, sit_down, wait_for_entry, wait_to_capture,
)
from harness.user import User

pytestmark = pytest.mark.usefixtures("network")
PHONE = 360, 640
AUDIO_HZ = 48_000
OFF_S = 4


def test_only_a_press_that_is_meant_switches_a_device_on(call: Call) -> None:
    ada, user = sit_down(call)
    bo = guest(call, "bo")
    user.click("#microphone")
    user.click("#microphone", count=2)
    assert ada.browser.texts("#microphone") == ["Mic off"]
    user.click("#microphone")
    user.click("#microphone", count=2)  # which may switch it off again
    user.click("#camera")
    user.type(" mvs")
    user.click("#chat button")
    user.type("give me a sec")
    assert user.draft() == "give me a sec"
    bo.wait_for("applied", text=" mvs")
    assert ada.browser.texts("nav [aria-pressed=true]") == []
    assert ada.browser.evaluate(CAPTURING) == []
    wait_for_entry(bo, "ada", microphone=False, camera=False)

    user.press_alt("v")
    wait_to_capture(ada, "camera")
    user.press_alt("м", code="KeyV")
    wait_to_capture(ada)
    user.press_alt("v")
    wait_to_capture(ada, "camera")
    ada.signal(signal.SIGSTOP)
    user.click("#camera")
    wait_to_capture(ada)
    ada.signal(signal.SIGCONT)
    user.type("\n")
    bo.wait_for("applied", text="give me a sec")

    ada.signal(signal.SIGINT)
    user.wait_to_see("#ending", "You have left")
    ada.process.wait(PATIENCE_S)
    ada.browser.close()
    ada = Attendee(call, "ada")
    wait_for_entry(bo, "ada", away=False, microphone=False, camera=False)
    assert ada.browser.texts("nav [aria-pressed=true]") == []
    assert ada.browser.evaluate(CAPTURING) == []


def test_the_microphones_clock_runs_on_while_it_is_off(call: Call) -> None:
    ada, user = sit_down(call)
    player = call.network.open_socket()
    player.bind((call.rendezvous.machine.local_ip, 6002))
    player.settimeout(PATIENCE_S)
    guest(call, "bo", audio_out="%s:%d" % player.getsockname())

    def newest_stamp_s() -> float:
        packet = player.recv(1500)
        while select.select([player], [], [], 0)[0]:
            packet = player.recv(1500)
        return int.from_bytes(packet[4:8]) / AUDIO_HZ

    before = newest_stamp_s()
    user.click("#microphone")
    wait_to_capture(ada, "camera")
    time.sleep(OFF_S)
    while select.select([player], [], [], 0)[0]:
        before = newest_stamp_s()
    user.click("#microphone")
    assert (newest_stamp_s() - before) % (2**32 / AUDIO_HZ) > OFF_S / 2


def test_closing_the_browser_ends_the_share_and_shows_as_away(call: Call) -> None:
    ada, user = sit_down(call)
    bo = guest(call, "bo")
    bo.request("watch", tiles=1).acked()

    def gets_screen() -> bool:
        tracks = bo.run.latest.get("showing", {}).get("tracks", [])
        return any(each["track"] == "screen" for each in tracks)

    user.click("#screen")
    user.wait_to_see("#sharing", "You are sharing your screen")
    ada.wait_for(".tile .note", "your screen")
    wait_until(gets_screen, "the screen", PATIENCE_S)
    ada.browser.close()
    wait_until(lambda: not gets_screen(), "the share to end")
    wait_for_entry(bo, "ada", away=True, microphone=False, camera=False)


def test_the_newest_line_is_in_view_unless_the_user_scrolled_back(call: Call) -> None:
    ada, user = sit_down(call)
    bo = guest(call, "bo")
    for number in range(30):
        bo.request("chat", text=f"line {number}")
    user.wait_to_see("#log p", "line 29")
    guest(call, "cy")
    user.wait_to_see("#log p", "cy joined")
    ada.open()
    user.wait_to_see("#log p", "cy joined")
    ada.browser.resize(*PHONE)
    bo.request("chat", text="on a phone")
    user.wait_to_see("#log p", "on a phone")

    ada.browser.evaluate("document.getElementById('lines').scrollTop = 0")
    user.wait_to_see("#log p:first-child", "Meeting of")
    bo.request("chat", text="unread")
    user.wait_to_see("#newer")
    assert user.sees("#log p:first-child")
    user.click("#newer")
    user.wait_to_see("#log p", "unread")

    ada.browser.evaluate("document.getElementById('text').value = 'half a pair \\ud83d'")
    user.click("#chat button")
    user.wait_to_see("#log p", "half a pair \ufffd")


def test_a_line_waits_in_sight_and_is_given_back_if_it_fails(call: Call) -> None:
    ada, user = sit_down(call)
    ada.signal(signal.SIGSTOP)
    user.type("paused\n")
    user.wait_to_see("#waiting p", "paused")
    user.wait_to_see("#why", "not answering")
    assert ada.browser.texts("#state") == ["Not connected"]
    ada.signal(signal.SIGCONT)
    user.wait_to_see("#log .chat", "paused")
    user.wait_until("!document.querySelector('#waiting p')")

    ada.browser.evaluate("""import("./requests.js").then(({ act }) =>
                              act({ do: "chat", text: "long".repeat(300) }))""")
    user.wait_to_see("#log .unsent button", "Edit")
    assert ada.browser.texts("#log .unsent .note")[0].startswith("Not sent: ")
    assert user.draft() == "long" * 300
    ada.browser.evaluate("document.getElementById('text').value = ''")

    call.rendezvous.kill()
    user.type("no host\n")
    user.wait_to_see("#state", "Disconnected")
    user.wait_to_see("#why", "The meeting cannot be reached")
    assert not user.sees("#cause")
    user.click("#cut-off summary")
    user.wait_to_see("#cause", ".")
    user.wait_to_see("#waiting p", "no host")
    ada.browser.resize(*PHONE)
    ada.signal(signal.SIGKILL)
    user.wait_to_see("#log .unsent", "no host")
    assert user.draft() == "no host"
    user.wait_to_see("#ending", "has stopped")
    assert user.sees("#state") and not user.sees("#leave")
    wait_to_capture(ada)


def test_orders_are_plain_to_those_whom_they_concern(call: Call) -> None:
    ada, user = sit_down(call)
    bo, cy = guest(call, "bo"), guest(call, "cy")
    user.click("[aria-label='More for cy']")
    user.click("[aria-label='Mute cy']")
    ada.wait_for("#roster .mute", "Unmute")
    user.click("[aria-label='Unmute cy']", count=2)
    user.type("after\n")
    cy.wait_for("applied", text="after")
    assert entry(bo, "cy")["muted"]

    user.click("#copy")
    user.wait_to_see("#log .invite", call.invite)
    user.click("[aria-label='Remove cy']")
    user.wait_to_see("#log .invite_changed", "The invite has changed")
    assert call.invite not in ada.browser.texts("body")[0]
    user.click("#copy")
    user.wait_to_see("#log .invite", bo.wait_for("invite")["invite"])

    ada.browser.evaluate("""import("./requests.js").then(({ act }) =>
                              act({ do: "promote", target: "bo" }))""")
    wait_for_entry(bo, "bo", moderator=True)
    bo.request("mute", target="ada").acked()
    user.wait_to_see("#muted", "A moderator has muted you")
    assert ada.browser.texts("nav .blocked") == ["Mic muted", "Camera muted", "Share screen"]
    assert ada.browser.texts(".tile.mirrored.dark .note") == ["you, muted by a moderator"]


def test_the_stage_goes_to_a_talker_and_not_to_a_fan_or_the_dead(call: Call) -> None:
    ada, user = sit_down(call)
    guest(call, "fan", audio_in="127.2.0.99:5002")
    talker = guest(call, "talker", audio_in="127.2.0.99:5004")
    send(call, "anoisesrc=c=brown:a=0.016", "-c:a libopus", 5002)
    ada.wait_to_get("fan", "audio", 100)
    send(call, "aevalsrc='0.2*sin(2*PI*220*t)*lt(mod(t,1),0.8)':s=48000", "-c:a libopus", 5004)
    ada.wait_for(".tile.large.talking .name", "talker")
    assert ada.browser.texts(".tile.talking .name").count("fan") == 0

    talker.kill()
    ada.wait_for(".tile:not(.large) .note", "not answering")
    assert ada.browser.texts("#roster .absent .name") == ["talker"]
    assert ada.browser.texts("#log .leave") == []


def test_large_tiles_are_sharp_and_a_screen_keeps_its_room(call: Call) -> None:
    ada, user = sit_down(call)
    guest(call, "bo", video_in=["127.2.0.99:5002", "127.2.0.99:5004"], screen_in="127.2.0.99:5006")
    send_picture(call, 5002)
    send_picture(call, 5004, "320x180")
    user.wait_until("document.querySelector('.tile.large video')?.videoHeight === 180")

    send_picture(call, 5006)
    ada.wait_for(".tile.large .note", "screen")
    size = "document.querySelector('.tile.large').getBoundingClientRect().toJSON()"
    before = ada.browser.evaluate(size)
    user.click("#roster [aria-label='Pin bo']")
    user.wait_to_see("#roster [aria-pressed=true]")
    assert ada.browser.evaluate(size) == before

    for name in "cy", "di", "ed", "flo":
        guest(call, name)
    ada.browser.resize(*PHONE)
    user.wait_to_see("#more", "+2 not shown")
    assert len(ada.browser.texts(".tile .pin:not([hidden])")) == 3

    user.click("#more")
    user.wait_to_see("#page-number", "Page 1 of")
    on_pages = []
    for _ in range(int(ada.browser.texts("#page-number")[0].split()[-1])):
        on_pages += ada.browser.texts(".tile .name")
        user.click("#page-after")
    assert sorted(on_pages) == ["ada", "bo", "cy", "di", "ed", "flo"]


def test_a_picture_that_has_no_room_is_explained(call: Call) -> None:
    ada, _ = sit_down(call)
    call.speak(guest(call, "bo", uplink_kbps=400), Profile(video_kbps=900))
    ada.wait_for("#no-room", "You cannot see bo's camera: their upload is too slow for it.")
    as_bo = ada.browser.evaluate("""Promise.all([import("./page.js"), import("./status.js")])
      .then(([{ currentView }, { noRoomNotice }]) =>
        noRoomNotice({ ...currentView(), name: "bo" }))""")
    assert as_bo.startswith("Others may not see your camera: your upload is too slow")


def test_the_talker_stays_large_beside_a_pin(call: Call) -> None:
    ada, user = sit_down(call)
    guest(call, "bo")
    guest(call, "talker", audio_in="127.2.0.99:5004")
    send(call, "aevalsrc='0.2*sin(2*PI*220*t)*lt(mod(t,1),0.8)':s=48000", "-c:a libopus", 5004)
    ada.wait_for(".tile.large.talking .name", "talker")
    user.click("#roster [aria-label='Pin bo']")
    ada.wait_for(".tile.large .name", "bo")
    assert sorted(ada.browser.texts(".tile.large .name")) == ["bo", "talker"]


def test_a_refusal_is_in_view_though_lines_are_waiting(call: Call) -> None:
    ada, user = sit_down(call)
    ada.browser.resize(*PHONE)
    ada.signal(signal.SIGSTOP)
    user.type("".join(f"{number}\n" for number in range(10)))
    ada.browser.press("#text", "long " * 200)
    user.wait_to_see("#log .notice", "too long")
    ada.browser.evaluate("document.getElementById('text').value = ''")
    user.type("short\n")
    user.wait_to_see("#waiting p", "short")


def test_a_share_plays_on_after_a_click_in_full_screen(call: Call) -> None:
    ada, user = sit_down(call)
    guest(call, "bo", screen_in="127.2.0.99:5006")
    send_picture(call, 5006)
    user.wait_until("document.querySelector('.tile.large canvas')?.width")
    user.click(".tile.large .enlarge")
    user.wait_until("Boolean(document.fullscreenElement)")
    user.click(".tile.large canvas")
    ada.wait_to_see("bo")


def test_the_user_is_heard_again_after_the_browsers_stop(call: Call) -> None:
    ada, _ = sit_down(call)
    bo = guest(call, "bo")
    wait_for_entry(bo, "ada", away=False)
    ada.browser.command("Page.stopLoading")
    ada.browser.evaluate("window.stop()")
    time.sleep(3)  # the program gives up on a page sooner
    wait_for_entry(bo, "ada", away=False, microphone=True)


@pytest.mark.parametrize("namesake", [True, False])
def test_remove_falls_only_on_the_person_that_it_asked_about(call: Call, namesake: bool) -> None:
    ada, user = sit_down(call)
    cy, sam = guest(call, "cy"), guest(call, "sam")
    user.click("[aria-label='More for sam']")
    user.wait_to_see("[aria-label='Remove sam']")
    ada.browser.command("Page.enable")
    # The button is found now, since sam may have left by the time that the timer runs.
    ada.browser.evaluate("setTimeout((button) => button.click(), 0,"
                         " document.querySelector(`[aria-label='Remove sam']`))")
    sam.stop()
    cy.wait_for("applied", kind="leave")
    if namesake:
        call.network.spawn([call.program, "join", call.invite, "--name", "sam", "--state-dir",
                            call.folder / "other", "--listen", f"{sam.machine.ip}:7100"])
        wait_until(lambda: [each["from"] for each in cy.events("applied", kind="join")].count(
            "sam") == 2, "another sam")

    def confirms() -> bool:
        try:
            ada.browser.command("Page.handleJavaScriptDialog", accept=True)
        except AssertionError as error:
            assert "No dialog is showing" in str(error)
            return False
        return True

    wait_until(confirms, "the question", PATIENCE_S)
    if namesake:
        user.wait_to_see("#log .refused", "someone else has taken the name")
        assert not cy.events("applied", kind="kick")
    else:
        cy.wait_for("applied", kind="kick", target="sam")


def test_the_page_has_no_barriers_whatever_it_has_to_say(call: Call) -> None:
    bo = guest(call, "bo")
    ada = Attendee(call, "ada", small_camera(call.folder), joins=False)
    user = User(ada.browser)
    ada.wait_for("#camera", "Camera on")
    assert {"Your name", "Microphone", "Camera", "Join"} < set(user.controls())
    assert user.barriers() == []
    ada.join()
    bo.request("promote", target="ada").acked()
    bo.request("mute", target="ada").acked()
    user.wait_to_see("#muted")
    user.click("[aria-label='More for bo']")
    assert {"Copy invite", "Leave", "Remove bo"} < set(user.controls())
    assert user.barriers() == []
    for dialog in "moderating", "quality", "react", "menu":
        user.click(f"#open-{dialog}")
        assert user.barriers() == []
        user.click(f"#{dialog} .close")
    user.click("#open-menu")
    user.click("#open-settings")
    assert (user.controls(), user.barriers()) == (["Camera", "Data", "Done", "Microphone"], [])


def test_pins_never_hide_the_talker_and_outlast_an_absence(call: Call) -> None:
    ada, user = sit_down(call)
    pinned = [guest(call, name) for name in ("bo", "cy", "di")]
    guest(call, "talker", audio_in="127.2.0.99:5004")
    send(call, "aevalsrc='0.2*sin(2*PI*220*t)*lt(mod(t,1),0.8)':s=48000", "-c:a libopus", 5004)
    ada.wait_for(".tile.large.talking .name", "talker")
    for peer in pinned:
        ada.browser.press(f"#roster [aria-label='Pin {peer.name}']")
    ada.browser.resize(*PHONE)
    user.wait_to_see("#more", "+1 not shown")
    assert "talker" in ada.browser.texts(".tile .name")

    pinned[0].stop()
    ada.wait_for("#people", "People (4)")
    pinned[0].run.process.wait(PATIENCE_S)  # until then it holds its ports
    call.restart(pinned[0])
    ada.wait_for("#roster [aria-label='Pin bo'][aria-pressed=true]", "Pin")


def test_a_moderator_allows_back_someone_who_was_removed(call: Call) -> None:
    ada, user = sit_down(call)
    bo = guest(call, "bo")
    user.click("[aria-label='More for bo']")
    user.click("[aria-label='Remove bo']")
    bo.run.process.wait(PATIENCE_S)
    user.wait_to_see("#banned .name", "bo")
    assert user.barriers() == []
    user.click("[aria-label='Allow back bo']")
    user.wait_until("document.getElementById('banned').hidden")
    call.restart(bo)
    bo.wait_for("state", bo.run.started_at, state="connected")
