"""A public meeting on the stock page: an audience, a question, captions and a vote."""

from typing import Any

from harness import wait_until
from harness.owner import run
from harness.tabs import Tab, TabCall
from harness.viewer import PATIENCE_S

# The harness knows only the packets that it has sent itself, and not those of a browser.
DEAF: dict[str, Any] = {"audio_out": None, "video_out": None, "screen_out": None}


def click(tab: Tab, selector: str) -> None:
    shown = f"document.querySelector('{selector}:not([hidden], :disabled)')"
    wait_until(lambda: bool(tab.evaluate(f"Boolean({shown})")), selector, PATIENCE_S)
    tab.evaluate(f"{shown}.click()")


def shows(tab: Tab, selector: str, text: str) -> None:
    wait_until(lambda: any(text in each for each in tab.texts(selector)), text, PATIENCE_S)


def test_an_audience_asks_a_question_reads_captions_and_votes(call: TabCall) -> None:
    call.camera = "testsrc2=160x90:5"
    ada, bo = call.open_browser("chromium"), call.open_browser("firefox")
    call.enter(ada)
    for limit in "speak", "record":
        click(ada, f"#limit-{limit}")
        ada.wait_for("applied", kind=f"who_may_{limit}")
    call.enter(bo)
    bot = call.add_native("scribe", service=True, **DEAF)
    shows(bo, "#audience", "Only moderators may speak")
    shows(bo, "#microphone", "Mic muted")
    assert bo.texts("#record:not([hidden])") == []
    shows(bo, "#roster .note", "service")
    assert sorted(bo.texts(".tile .name")) == ["ada", "bo"]
    bo.wait_to_hear("ada")
    assert ada.statistics("audio", "bo")["packetsReceived"] == 0

    click(bo, "#hand")
    click(ada, "#hands .give")
    shows(bo, "#audience", "You have the floor")
    assert bo.texts("#microphone") == ["Mic off"]
    click(bo, "#microphone")
    ada.wait_to_hear("bo")
    ada.resize(390, 840)  # an upright phone
    click(ada, "#side")
    talker = "document.querySelector('.tile.large')?.offsetHeight > innerWidth"
    wait_until(lambda: bool(ada.evaluate(talker)), "the talker to fill the screen", PATIENCE_S)
    ada.resize(1280, 760)

    bot.request("message", body='{"caption": "<b>Is there a shed?</b>"}').acked()
    shows(ada, "#captions .text", "<b>Is there a shed?</b>")
    click(ada, "#type-captions")
    ada.press("#caption", "Not yet")
    shows(bo, "#captions .text", "Not yet")

    click(ada, "#open-motion")
    ada.press("#motion-question", "A shed?")
    for tab in ada, bo:
        click(tab, "#choices-of-vote button")
    shows(ada, "#turnout", "2 of 2")
    click(ada, "#close-vote")
    shows(bo, "#vote-note", "Closed")
    click(ada, "#leave")
    click(ada, "#keepsakes [data-saves=signed_minutes]")
    [file] = wait_until(lambda: list(ada.downloads.glob("*.jsonl")), "the signed minutes")
    code, verdict = run("verify", file)
    assert code == 0 and "Yes: 2" in verdict and bo.texts("#vote-note")[0].split()[-1] in verdict


def test_a_crowd_can_be_searched_and_its_joins_bury_no_chat(call: TabCall) -> None:
    call.camera = "testsrc2=160x90:5"
    ada = call.open_browser("chromium")
    ada.in_preview = """new Promise((done) => setInterval(
        () => document.querySelector("#level").value > 0.5 && done(), 20))"""
    call.enter(ada)
    ada.request("chat", text="the agenda").acked()
    click(ada, "#open-naming")
    ada.press("#new-title", "Annual meeting")
    for name in "Zoë", "bo", "cy", "di", "ed", "flo":
        call.add_native(name, **DEAF).wait_for("meeting", title="Annual meeting")

    shows(ada, "#log .comings", "(3)")
    assert ada.evaluate("document.title") == "Annual meeting"
    assert ada.texts("#log .chat ~ .join:not([hidden]) .from") == ["di", "ed", "flo"]
    ada.press("#search", "zoe")
    assert ada.texts("#roster li:not([hidden]) .name") == ["Zoë"]

    click(ada, "#door [value=lobby]")
    ada.wait_for("applied", kind="door")
    namesake = call.add("BO", True, listen="0.0.0.0:0", **DEAF)
    shows(ada, "#knocking .admit", "Tell")
    click(ada, "#knocking .admit")
    assert "name is taken" in namesake.wait_for("error")["why"]
