"""check.html leads a volunteer through a phone's trials, and says what happened in each."""

import json
import signal
import time

from harness.tabs import TabCall
from tests.pages.chaired_meeting import saved, until


def test_the_trials_tell_a_page_that_stopped_from_one_that_went_on(call: TabCall) -> None:
    call.camera = "testsrc2=160x90:15"
    ada = call.open_browser("chromium")
    ada.visit(call.server.url + "check.html")
    until(lambda: ada.evaluate("document.readyState") == "complete", "the page")

    def is_asked(words: str) -> None:
        until(lambda: words in "".join(ada.texts("#step:not([hidden]) #instruction")), words)

    ada.press("#phone")
    is_asked("five minutes")
    ada.press("#done")
    is_asked("Lock your screen")
    ada.signal(signal.SIGSTOP)
    time.sleep(8)
    ada.signal(signal.SIGCONT)
    ada.press("#done")
    is_asked("Switch to an app")
    time.sleep(3)
    ada.press("#done")
    is_asked("mobile data")
    ada.press("#done")
    is_asked("headphones")
    ada.press("#skip")
    ada.press("#save")

    text = saved(ada, "lanternhall-check.json").read_text()
    locked, other_app, network = json.loads(text)["results"]
    assert locked["outcome"] == "failed" and locked["chat_s"] is not None
    for device in "microphone", "loudspeaker":
        assert locked[f"{device}_stopped_s"] >= 7 > other_app[f"{device}_stopped_s"]
    # The page was never hidden, which proves nothing about a phone.
    assert other_app["outcome"] != "passed" and other_app["away_s"] == 0
    assert network["chat_s"] is not None
    assert "lh3" not in text.lower() and call.server.host_name not in text
