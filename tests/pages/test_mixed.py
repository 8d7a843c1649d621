"""Browsers and the program in one call."""

from harness.tabs import TabCall
from tests.pages.talk import all_chat, everyone_chats


def test_two_browsers_join_the_programs_call_and_take_it_back_after_its_crash(
    call: TabCall
) -> None:
    native = call.add_native("nat")
    assert call.invite.startswith(f"{call.server.url}#")
    tabs = call.meet("chromium", "firefox")
    everyone_chats([native, *tabs])
    native.kill()
    all_chat(tabs, rounds=1)
    call.restart(native)
    everyone_chats([native, *tabs])
