"""A share through Chromium's own picker, which a mouse and a keyboard work on a virtual screen."""

from harness.desktop import Desktop
from harness.tabs import TabCall
from tests.pages.chaired_meeting import all_list, all_see, until
from tests.pages.hand import press
from tests.pages.test_hardware import GREEN, wait_for_the_slide

SLIDE = f"""data:text/html,<title>Slide</title><body style="background: rgb{GREEN}"><script>
    const sound = new AudioContext(), tone = sound.createOscillator();
    tone.connect(sound.destination);
    tone.start()</script>"""
TITLE, FIRST_TAB, SHARE = (640, 115), (520, 198), (847, 649)  # places in the picker
NOTE_SHARES = """{
  const real = navigator.mediaDevices.getDisplayMedia.bind(navigator.mediaDevices);
  window.shares = [];
  navigator.mediaDevices.getDisplayMedia = (wish) => real(wish).then(
    (stream) => (shares.push(stream), stream));
}"""


def test_a_tab_is_picked_and_heard_unless_that_is_cancelled_or_forbidden(call: TabCall) -> None:
    ada = call.open_browser("chromium")
    desktop = Desktop(call.network)
    call.chromium_flags = [f"display={desktop.display}", "window-size=1280,900",
                           "window-position=0,0", "no-startup-window",
                           "autoplay-policy=no-user-gesture-required"]
    bo = call.open_browser("chromium")
    slide = bo.command("Target.createTarget", url=SLIDE, background=True)
    for tab in ada, bo:
        call.enter(tab)
    bo.evaluate(NOTE_SHARES)

    def open_picker() -> None:
        bo.command("Page.bringToFront")
        press(bo, "#screen")
        all_list([bo], "#screen", ["Choosing…"])

    # Nothing tells when the picker is on the screen, so a gesture is repeated until it has worked.
    def pick(count: int) -> None:
        until(lambda: bo.evaluate("shares.length") == count or desktop.do(
            "mousemove", *FIRST_TAB, "click", 1, "sleep", 0.7,
            "mousemove", *SHARE, "click", 1, "sleep", 1), "a share")

    open_picker()
    until(lambda: bo.texts("#screen") == ["Share screen"] or desktop.do(
        "mousemove", *TITLE, "click", 1, "key", "Escape", "sleep", 0.5), "the picker to close")
    all_see([bo], "body", "that was cancelled")

    open_picker()
    ada.evaluate("document.querySelector('#limit-share').click()")
    all_see([bo], "body", "Only moderators may share a screen in")
    pick(1)
    until(lambda: not bo.evaluate("shares[0].active"), "the forbidden share to be released")
    assert ada.statistics("screen", "bo")["framesDecoded"] == 0
    assert ada.statistics("audio", "bo")["totalAudioEnergy"] == 0

    ada.evaluate("document.querySelector('#limit-share').click()")
    until(lambda: "may share a screen in" not in bo.evaluate("document.body.innerText"), "the lift")
    open_picker()
    pick(2)
    all_see([bo], "#sharing", "your screen and its sound")
    wait_for_the_slide(ada)
    until(lambda: ada.statistics("audio", "bo")["totalAudioEnergy"] > 0.1, "the slide's tone")
    assert bo.texts("#microphone") == ["Mic off"]

    bo.command("Target.closeTarget", **slide)
    all_see([bo], "body", "no longer being shared")
    all_list([ada], ".tile.large canvas", [])
