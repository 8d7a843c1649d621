"""Nothing is sent before the person says so, and the page says when that stops by itself."""

import select

import pytest

from harness import Call, wait_until
from harness.meet import PATIENCE_S, Attendee, small_camera
from harness.sitting import CAPTURING, guest, sit_down, wait_for_entry, wait_to_capture
from harness.user import User

pytestmark = pytest.mark.usefixtures("network")
# A page that sends is heard sooner than this after it has its microphone.
LISTEN_S = 5
MIRROR_SHOWS = "document.querySelector('#mirror video').videoWidth"
REFUSES = """navigator.mediaDevices.%s = async () => { throw new DOMException("%s", "%s"); }"""


def on_track(attendee: Attendee, device: str, statement: str) -> None:
    attendee.browser.evaluate(f"""import("./media/media.js").then(({{ media }}) => {{
      const track = media.sent("{device}");
      {statement};
    }})""")


def wait_for_trouble(attendee: Attendee, words: str) -> None:
    wait_until(lambda: words in "".join(attendee.browser.texts("#notices")), words, PATIENCE_S)
    assert User(attendee.browser).sees("#troubles p")


def test_nothing_is_sent_before_join_at_any_visit(call: Call) -> None:
    player = call.network.open_socket()
    player.bind((call.rendezvous.machine.local_ip, 6002))
    port = "%s:%d" % player.getsockname()
    bo = call.add("bo", True, audio_out=port, video_out=port)
    bo.wait_for("state", state="connected")
    ada = Attendee(call, "ada", small_camera(call.folder), joins=False)
    user = User(ada.browser)

    def gets_media(within_s: float) -> bool:
        return bool(select.select([player], [], [], within_s)[0] and player.recv(1500))

    for visit in "first", "reload":
        if visit == "reload":
            ada.preview()
            wait_for_entry(bo, "ada", away=True)
            while gets_media(1):
                pass
        ada.wait_for("#microphone", "Mic on")
        assert not gets_media(LISTEN_S)
        user.wait_until(MIRROR_SHOWS)
        wait_for_entry(bo, "ada", away=True)
        user.click("#join")
        assert gets_media(PATIENCE_S)


def test_the_preview_chooses_what_is_sent(call: Call) -> None:
    bo = guest(call, "bo")
    ada = Attendee(call, "ada", "use-fake-device-for-media-stream=device-count=2", joins=False)
    user = User(ada.browser)
    ada.wait_for("#microphone", "Mic on")
    user.click("#microphone")
    user.wait_until(f"{MIRROR_SHOWS} && document.getElementById('which-camera').length === 2")
    second = ada.browser.texts("#which-camera option")[1]
    ada.browser.evaluate("""{ const list = document.getElementById("which-camera");
                              list.selectedIndex = 1; list.dispatchEvent(new Event("change")); }""")
    for come_in in ada.join, ada.open:
        come_in()
        wait_to_capture(ada, "camera")
        wait_for_entry(bo, "ada", away=False, microphone=False, camera=True)
        assert second == ada.browser.evaluate(
            'import("./media/media.js").then(({ media }) => media.sent("camera").label)')


def test_a_mute_during_the_preview_holds_after_join(call: Call) -> None:
    bo = guest(call, "bo")
    ada = Attendee(call, "ada", small_camera(call.folder), joins=False)
    ada.wait_for("#camera", "Camera on")
    wait_for_entry(bo, "ada", away=True)
    for order in "mute", "unmute":
        bo.request(order, target="ada").acked()
    ada.join()
    User(ada.browser).wait_until("Boolean(document.querySelector('#log .unmuted'))")
    assert ada.browser.evaluate(CAPTURING) == []
    wait_for_entry(bo, "ada", away=False, microphone=False, camera=False)


@pytest.mark.parametrize("ending", ["You have left", "A moderator removed you"])
def test_a_muted_person_who_goes_is_not_told_of_an_unmute(call: Call, ending: str) -> None:
    bo = guest(call, "bo")
    ada, user = sit_down(call)
    bo.request("mute", target="ada").acked()
    user.wait_to_see("#muted", "A moderator has muted you")
    if ending == "You have left":
        user.click("#leave")
    else:
        bo.request("kick", target="ada").acked()
    user.wait_to_see("#ending", ending)
    assert "unmuted" not in ada.browser.texts("#log")[0]


@pytest.mark.parametrize("device", ["microphone", "camera"])
def test_a_device_that_is_unplugged_is_told_of_and_not_remembered_as_off(
    call: Call, device: str
) -> None:
    bo = guest(call, "bo")
    ada, user = sit_down(call)
    on_track(ada, device, "track.stop(); track.dispatchEvent(new Event('ended'))")
    wait_for_trouble(ada, f"your {device} was unplugged")
    wait_for_entry(bo, "ada", **{device: False})
    ada.open()
    wait_to_capture(ada, "microphone", "camera")
    wait_for_entry(bo, "ada", **{device: True})


def test_a_microphone_that_the_system_silences_is_told_of_meanwhile(call: Call) -> None:
    ada, user = sit_down(call)
    change = """Object.defineProperty(track, "muted", { value: %s, configurable: true });
                track.dispatchEvent(new Event("%s"))"""
    on_track(ada, "microphone", change % ("true", "mute"))
    wait_for_trouble(ada, "Nobody can hear you")
    on_track(ada, "microphone", change % ("false", "unmute"))
    assert "Nobody can hear you" not in ada.browser.texts("#notices")[0]


def test_a_share_that_is_refused_says_why(call: Call) -> None:
    ada, user = sit_down(call)
    for name, message, words in (
        ("NotAllowedError", "Permission denied by system", "privacy settings"),
        ("NotAllowedError", "Permission denied", "cancelled, or is not allowed"),
        ("AbortError", "", "could not open it"),
    ):
        ada.browser.evaluate(REFUSES % ("getDisplayMedia", message, name))
        user.click("#screen")
        wait_for_trouble(ada, words)
    user.click("[aria-label='Dismiss the notice about your screen']")
    assert "screen" not in ada.browser.texts("#troubles")[0]


def test_a_denied_device_is_explained_and_asked_for_again_next_time(call: Call) -> None:
    bo = guest(call, "bo")
    ada = Attendee(call, "ada", small_camera(call.folder), joins=False)
    ada.browser.command("Page.enable")
    denial = ada.browser.command("Page.addScriptToEvaluateOnNewDocument",
                                 source=REFUSES % ("getUserMedia", "", "NotAllowedError"))
    ada.preview()
    wait_for_trouble(ada, "Your microphone could not be started")
    ada.join()
    wait_for_entry(bo, "ada", away=False, microphone=False, camera=False)
    wait_for_trouble(ada, "Your camera could not be started")
    ada.browser.command("Page.removeScriptToEvaluateOnNewDocument", **denial)
    ada.open()
    wait_to_capture(ada, "microphone", "camera")
