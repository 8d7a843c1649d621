"""An hour in a page does not grow its memory. `-s` shows each minute's figures as they come."""

import re
import time
from contextlib import suppress
from pathlib import Path

import pytest

from harness.tabs import Tab, TabCall, family_of
from tests.pages.talk import everyone_chats


def megabytes(tab: Tab) -> int:
    """All that the browser's processes hold, but for files."""
    total = 0
    for pid in family_of(tab.browser.process.pid):
        with suppress(OSError):
            status = Path(f"/proc/{pid}/status").read_text()
            total += sum(map(int, re.findall(r"(?:RssAnon|RssShmem|VmSwap):\s*(\d+)", status)))
    return total // 1024


@pytest.mark.timeout(4500)
def test_an_hour_of_talk_chat_and_guests_does_not_grow_a_page(call: TabCall) -> None:
    call.camera = "testsrc2=160x90:10"
    tabs = call.meet("chromium", "firefox")
    minutes = []
    began = time.monotonic()
    for minute in range(1, 61):
        guest = call.add_native(f"guest{minute}", audio_out=None, video_out=None)
        everyone_chats([*tabs, guest])
        guest.stop() if minute % 2 else guest.kill()
        time.sleep(max(0, began + 60 * minute - time.monotonic()))
        for tab, other in zip(tabs, reversed(tabs)):
            tab.wait_to_get(other.name)
            tab.wait_to_get(other.name, "audio")
        minutes.append([megabytes(tab) for tab in tabs])
        print(f"minute {minute}: {minutes[-1]} MB", flush=True)
    # Garbage comes and goes, so the least of ten minutes is what is really held.
    for held in zip(*minutes):
        assert min(held[-10:]) < 1.1 * min(held[10:20])
