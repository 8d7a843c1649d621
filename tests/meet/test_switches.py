"""Off means off, and the buttons say what is sent."""

import signal
import time

import pytest

from harness import Call, ImpairedNetwork, Peer, wait_until
from harness.browser import SHARES_SLIDE
from harness.meet import PATIENCE_S, Attendee
from harness.sitting import CAPTURING, guest, sit_down, wait_for_entry, wait_to_capture
from harness.user import User

pytestmark = pytest.mark.usefixtures("network")
TONE = """<script>const sound = new AudioContext(), tone = sound.createOscillator();
          tone.connect(sound.destination); tone.start()</script>"""
LEVEL_AT = 17  # in an RTP packet, as decibels below the loudest
# A browser without a screen answers its own prompts, so this holds them open until allow().
PROMPTS = """{
  const answered = new Promise((resolve) => (window.allow = resolve));
  window.given = {};
  for (const name of ["getUserMedia", "getDisplayMedia"]) {
    const real = navigator.mediaDevices[name].bind(navigator.mediaDevices);
    navigator.mediaDevices[name] = async (wish) => {
      await answered;
      const stream = await real(wish);
      if (name === "getUserMedia") for (const one of stream.getTracks()) given[one.kind] = one;
      return stream;
    };
  }
}"""


def labels(attendee: Attendee) -> list[str]:
    return attendee.browser.texts("#microphone, #camera, #screen")


def wait_for_labels(attendee: Attendee, *wanted: str) -> None:
    wait_until(lambda: tuple(labels(attendee)) == wanted, f"the buttons {wanted}", PATIENCE_S)


def gets_screen(viewer: Peer) -> bool:
    tracks = viewer.run.latest.get("showing", {}).get("tracks", [])
    return any(each["track"] == "screen" for each in tracks)


def test_a_reload_loses_nothing_that_a_paused_program_never_took(call: Call) -> None:
    ada, user = sit_down(call)
    bo = guest(call, "bo")
    ada.signal(signal.SIGSTOP)
    user.type("one\ntwo\nthree\n")
    user.click("#microphone")
    wait_to_capture(ada, "camera")
    ada.browser.open("about:blank")
    ada.signal(signal.SIGCONT)
    ada.open()
    wait_for_labels(ada, "Mic off", "Camera on", "Share screen")
    wait_for_entry(bo, "ada", away=False, microphone=False, camera=True)
    user.type("four\n")
    bo.wait_for("applied", text="four")
    said = [event["text"] for event in bo.events("applied", kind="chat")]
    assert said == ["one", "two", "three", "four"]


def test_off_outlasts_a_program_that_hung_and_is_not_said_once_it_is_on(call: Call) -> None:
    ada, user = sit_down(call)
    user.click("#camera")
    user.type("stored\n")
    user.wait_to_see("#log .chat", "stored")
    ada.signal(signal.SIGSTOP)
    user.click("#microphone")
    wait_to_capture(ada)
    ada.signal(signal.SIGKILL)
    user.wait_to_see("#log .notice", "you switched the microphone off")
    ada.process.wait()
    ada.launch()
    ada.open()
    assert labels(ada) == ["Mic off", "Camera off", "Share screen"]

    user.click("#camera")
    wait_for_labels(ada, "Mic off", "Camera on", "Share screen")
    assert not any("off" in line for line in ada.browser.texts("#log p"))


def test_an_unmute_makes_nothing_live(call: Call) -> None:
    bo = guest(call, "bo")
    ada, user = sit_down(call)
    user.click("#screen")
    wait_to_capture(ada, "microphone", "camera", "screen")
    bo.request("mute", target="ada").acked()
    user.wait_to_see("#muted", "A moderator has muted you")
    user.click("#microphone")
    bo.request("unmute", target="ada").acked()
    user.wait_to_see("#log .unmuted", "unmuted you")
    assert labels(ada) == ["Mic off", "Camera off", "Share screen"]
    assert ada.browser.evaluate(CAPTURING) == []
    wait_for_entry(bo, "ada", microphone=False, camera=False)
    user.click("#microphone")
    wait_for_entry(bo, "ada", microphone=True, camera=False)


def test_a_mute_that_comes_together_with_its_unmute_switches_off_too(
    call: Call, network: ImpairedNetwork
) -> None:
    bo = guest(call, "bo")
    for name in "cy", "di":
        guest(call, name)
    ada, _ = sit_down(call)
    cut = network.partition([ada])
    for order in "mute", "unmute":
        bo.request(order, target="ada").acked()
    time.sleep(2)
    network.heal(cut)
    wait_for_labels(ada, "Mic off", "Camera off", "Share screen")


def test_a_mute_that_the_last_run_never_saw_switches_off_once(call: Call) -> None:
    bo = guest(call, "bo")
    for name in "cy", "di":
        guest(call, name)
    ada, user = sit_down(call)

    def come_back() -> None:
        ada.launch()
        ada.open()
        wait_until(lambda: bool(ada.browser.texts("#log .unmute")), "the orders", PATIENCE_S)

    ada.signal(signal.SIGKILL)
    ada.process.wait()
    for order in "mute", "unmute":
        bo.request(order, target="ada").acked()
    come_back()
    wait_for_labels(ada, "Mic off", "Camera off", "Share screen")
    wait_for_entry(bo, "ada", microphone=False, camera=False)

    user.click("#microphone")
    wait_for_entry(bo, "ada", microphone=True)
    ada.signal(signal.SIGTERM)
    ada.process.wait()
    come_back()
    wait_for_labels(ada, "Mic on", "Camera off", "Share screen")


def test_the_page_works_in_a_browser_that_keeps_no_site_data(call: Call) -> None:
    profile = call.folder / "ada.browser" / "Default"
    profile.mkdir(parents=True)
    (profile / "Preferences").write_text(
        '{"profile": {"default_content_setting_values": {"cookies": 2}}}')
    ada, user = sit_down(call)
    user.type("hello\n")
    user.wait_to_see("#log .chat", "hello")
    ada.signal(signal.SIGSTOP)
    user.click("#microphone")
    ada.signal(signal.SIGKILL)
    user.wait_to_see("#log .notice", "Nothing remembers that you switched the microphone off")


def test_tracks_that_end_as_the_tab_closes_switch_nothing_off(call: Call) -> None:
    ada, _ = sit_down(call)
    bo = guest(call, "bo")
    # The order in which a closing tab gets these is the browser's, and this one is the worst.
    ada.browser.evaluate("""import("./media/media.js").then(({ media }) => {
      media.sent("microphone").dispatchEvent(new Event("ended"));
      dispatchEvent(new PageTransitionEvent("pagehide"));
    })""")
    time.sleep(1)
    ada.open()
    wait_for_labels(ada, "Mic on", "Camera on", "Share screen")
    wait_for_entry(bo, "ada", away=False, microphone=True)


def test_nothing_is_said_to_be_on_while_the_browser_is_asking(call: Call) -> None:
    ada, user = sit_down(call)
    ada.browser.command("Page.enable")
    ada.browser.command("Page.addScriptToEvaluateOnNewDocument", source=PROMPTS)
    ada.open()
    wait_for_labels(ada, "Mic starting…", "Camera starting…", "Share screen")
    user.click("#microphone")
    wait_for_labels(ada, "Mic off", "Camera starting…", "Share screen")
    user.click("#screen")
    wait_for_labels(ada, "Mic off", "Camera starting…", "Choosing…")
    assert ada.browser.evaluate(CAPTURING) == [] and not user.sees("#sharing")

    ada.browser.evaluate("allow()")
    wait_for_labels(ada, "Mic off", "Camera on", "Stop sharing")
    user.wait_until("given.audio?.readyState === 'ended'")


def test_a_shared_tab_is_seen_and_heard_until_the_browser_ends_it(call: Call) -> None:
    ada = Attendee(call, "ada", SHARES_SLIDE, "autoplay-policy=no-user-gesture-required")
    player = call.network.open_socket()
    player.bind((call.rendezvous.machine.local_ip, 6002))
    player.settimeout(PATIENCE_S)
    bo = guest(call, "bo", audio_out="%s:%d" % player.getsockname())
    bo.request("watch", tiles=1).acked()
    slide = ada.browser.command("Target.createTarget", background=True,
                                url="data:text/html,<title>Slide</title><h1>One" + TONE)
    wait_until(lambda: "'Slide'" in str(ada.browser.command("Target.getTargetInfo", **slide)),
               "the slide's title", PATIENCE_S)
    User(ada.browser).click("#screen")
    wait_for_labels(ada, "Mic off", "Camera off", "Stop sharing")
    wait_until(lambda: gets_screen(bo), "the screen", PATIENCE_S)
    wait_until(lambda: player.recv(1500)[LEVEL_AT] & 127 < 40, "the tab's sound", PATIENCE_S)
    wait_for_entry(bo, "ada", away=False, microphone=False)
    ada.browser.command("Target.closeTarget", **slide)
    wait_for_labels(ada, "Mic off", "Camera off", "Share screen")
    wait_until(lambda: not gets_screen(bo), "the share to end", PATIENCE_S)
    assert ada.browser.texts("#sharing") == [""]


def test_shortcuts_go_by_the_letter_on_the_key(call: Call) -> None:
    ada, user = sit_down(call)
    wait_for_labels(ada, "Mic on", "Camera on", "Share screen")
    user.press_alt("m", code="Semicolon")  # AZERTY
    wait_for_labels(ada, "Mic off", "Camera on", "Share screen")
    for key, code in (",", "KeyM"), (";", "KeyS"), (".", "KeyV"), ("é", "KeyM"), ("Dead", "KeyM"):
        user.press_alt(key, code=code)
        assert labels(ada) == ["Mic off", "Camera on", "Share screen"], key
    user.press_alt("ь", code="KeyM")  # Russian
    wait_for_labels(ada, "Mic on", "Camera on", "Share screen")
