"""A chair deletes only the chat that her page has shown."""

import time

from harness.tabs import TabCall
from tests.pages.chaired_meeting import all_see, click

# As the browser's own question, it stops the page. A guest writes during its three seconds.
SLOW_TO_AGREE = """void (window.confirm = () => {
    for (const until = Date.now() + 3000; Date.now() < until;);
    return true;
}, setTimeout(() => document.querySelector("#delete-chat").click(), 200))"""


def test_she_is_asked_again_if_a_line_came_while_she_was_asked(call: TabCall) -> None:
    [ada] = call.meet("chromium")
    bo = call.add_native("bo", audio_out=None, video_out=None)
    bo.request("chat", text="spam").acked()
    all_see([ada], "#log .chat", "spam")
    ada.evaluate(SLOW_TO_AGREE)
    time.sleep(1)
    line = bo.request("chat", text="I object").acked()["index"]

    all_see([ada], "#question", "More messages")
    all_see([ada], "#log .chat", "I object")
    assert not bo.events("chat_deleted")
    click(ada, "#agree")
    bo.wait_for("chat_deleted", through=line)
