"""A tab that is closed says goodbye, and one that is only reloaded loses nothing by it."""

import time

import pytest

from harness import now, wait_until
from harness.tabs import Tab, TabCall
from tests.pages.talk import all_chat

CONNECTION_SETTLES_S = 2  # until it has spare frames in which to send at once
LONGER_THAN_A_RELOAD_MAY_TAKE_S = 8


def limit_chat(chair: Tab) -> None:
    order = "{do: 'who_may_chat', to: 'moderators'}"
    chair.evaluate(f"import('./bundle/page.js').then(({{ act }}) => act({order}))")
    chair.wait_for("applied", kind="who_may_chat")


@pytest.mark.parametrize("kind", ["chromium", "firefox"])
@pytest.mark.parametrize("hosts", [False, True])
def test_a_closed_tabs_tile_goes_within_seconds(call: TabCall, kind: str, hosts: bool) -> None:
    tabs = call.meet(*([kind, "chromium"] if hosts else ["chromium", kind]))
    closing, staying = tabs if hosts else reversed(tabs)
    wait_until(lambda: closing.name in staying.texts("#gallery")[0], "the tile")
    all_chat(tabs)
    time.sleep(CONNECTION_SETTLES_S)

    closing.close_page()

    wait_until(lambda: closing.name not in staying.texts("#gallery")[0], "the tile to go", 15)
    staying.wait_for_member("leave", closing)


def test_two_closed_tabs_leave_a_stranger_neither_chat_nor_limit(call: TabCall) -> None:
    ada, bo = call.meet("chromium", "chromium")
    bo.request("chat", text="in confidence").acked()
    limit_chat(ada)
    for tab in bo, ada:
        tab.close_page()
        time.sleep(1)

    stranger = call.add_native("stranger")

    stranger.request("chat", text="hello").acked()
    assert [line["text"] for line in stranger.events("applied", kind="chat")] == ["hello"]
    assert stranger.events("applied")[0]["begins_meeting"]


def test_a_lone_chair_who_reloads_keeps_her_meeting_its_agenda_and_its_limit(call: TabCall) -> None:
    [ada] = call.meet("chromium")
    ada.request("chat", text="the agenda").acked()
    limit_chat(ada)
    since = now()

    ada.visit("about:blank")
    time.sleep(LONGER_THAN_A_RELOAD_MAY_TAKE_S)
    call.enter(ada)
    bo = call.add_native("bo")

    bo.wait_for("applied", text="the agenda")
    bo.wait_for("meeting", who_may_chat="moderators")
    assert not ada.events("applied", since, kind="leave")
