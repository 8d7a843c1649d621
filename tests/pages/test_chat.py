"""Real browsers as full members, through the page that the rendezvous serves."""

import shutil
import time

import pytest

from harness import ImpairedNetwork, now, wait_until
from harness.tabs import Tab, TabCall
from tests.pages.talk import all_chat, chat_at


@pytest.mark.parametrize(("loss", "kinds"), [
    (0.1, ["chromium", "firefox", "chromium", "firefox"]),
    (0.2, ["firefox", "chromium", "chromium", "chromium"]),
])
def test_chat_keeps_one_order_through_a_killed_host(
    call: TabCall, network: ImpairedNetwork, loss: float, kinds: list[str]
) -> None:
    network.impair(loss=loss, delay_ms=20)
    tabs = call.meet(*kinds)
    all_chat(tabs)
    host = call.host()
    others = [tab for tab in tabs if tab is not host]
    under_way = [tab.chat() for tab in others]
    host.kill()
    all_chat(others)
    assert all(request.acked() for request in under_way)
    assert call.host() is not host
    assert all(chat_at(tab) == chat_at(others[0]) for tab in others)
    assert network.traffic().udp_payload_bytes > 100_000  # it did cross the lossy network


@pytest.mark.parametrize("kind", ["chromium", "firefox"])
def test_a_moderator_keeps_her_chat_and_rights_through_a_reload_and_a_crash(
    call: TabCall, kind: str
) -> None:
    ada, bo, cy = call.meet(kind, "chromium", "chromium")
    all_chat([ada, bo, cy], rounds=1)
    call.enter(ada)
    wait_until(lambda: chat_at(ada) == chat_at(bo), "the earlier chat")
    ada.request("mute", target=bo.name).acked()
    wait_until(lambda: "muted you" in bo.texts("#muted")[0], "the notice of the mute")

    ada.kill()
    ada.start_browser()
    call.enter(ada)
    ada.request("kick", target=cy.name).acked()
    wait_until(lambda: cy.texts("#ending-title") == ["A moderator removed you"], "cy's ending")
    all_chat([ada], rounds=1)


def test_a_host_that_leaves_hands_over_and_can_come_back(call: TabCall) -> None:
    tabs = call.meet("chromium", "firefox", "chromium")
    host = next(tab for tab in tabs if tab is call.host())
    others = [tab for tab in tabs if tab is not host]
    since = now()
    host.press("#leave")
    wait_until(lambda: host.texts("#ending-title") == ["You have left"], "the ending")
    for tab in others:
        tab.wait_for_member("leave", host)
        wait_until(lambda: tab.host_name != host.name, "the new host")
        assert not tab.events("state", since, state="disconnected")
    all_chat(others, rounds=1)
    all_chat([call.enter(host), *others], rounds=1)


def test_a_second_tab_is_another_member_only_under_another_name(call: TabCall) -> None:
    (ada,) = call.meet("chromium")
    ada.evaluate(f"void (window.second = open({ada.link!r}))")
    wait_until(lambda: str(ada.evaluate("second.document.body?.dataset.screen")) == "preview",
               "the second tab")

    def join_as(name: str) -> None:
        ada.evaluate(f"second.document.querySelector('#name').value = {name!r}")
        ada.evaluate("second.document.querySelector('#join').click()")

    join_as(ada.name)
    error = "second.document.querySelector('#entry-error').textContent"
    wait_until(lambda: "in another tab" in ada.evaluate(error), "the refusal")
    join_as("bo")
    # A script's click does not let the carrier's audio start.
    shown = "second.document.body.innerText"
    wait_until(lambda: "click anywhere" in ada.evaluate(shown), "the advice")
    ada.press_key_in_popup()
    wait_until(lambda: ada.texts("#roster .name") == ["ada", "bo"], "the second member")


def test_a_browser_that_was_frozen_catches_up(call: TabCall) -> None:
    tabs = call.meet("chromium", "chromium", "chromium", "chromium")
    all_chat(tabs, rounds=1)
    sleeper: Tab = next(tab for tab in tabs if tab is not call.host())
    others = [tab for tab in tabs if tab is not sleeper]
    sleeper.pause()
    others[0].wait_for_member("leave", sleeper, timeout_s=90)
    all_chat(others, rounds=1)
    time.sleep(5)  # by now the others' browsers have given its connections up
    sleeper.resume()
    all_chat(tabs, rounds=1)
    assert chat_at(sleeper) == chat_at(others[0])


def test_the_meeting_is_found_again_after_its_server_restarts(call: TabCall) -> None:
    ada, bo = call.meet("chromium", "firefox")
    late = call.open_browser("chromium")
    call.server.kill()
    call.server.launch()
    all_chat([ada, bo, call.enter(late)], rounds=1)


def test_a_moderator_reopens_a_meeting_whose_lines_were_not_yet_saved(call: TabCall) -> None:
    ada, bo = call.meet("chromium", "chromium")
    all_chat([ada, bo], rounds=1)
    call.rendezvous.kill()
    shutil.rmtree(next(call.folder.rglob("keeper.key")).parent)
    call.rendezvous.launch()
    waiting = bo.request("chat", text="meanwhile")
    for tab in (ada, bo):
        wait_until(lambda: tab.texts("#waiting p") == [f"{bo.name} meanwhile Not yet saved"],
                   f"the unsaved line on {tab}'s screen")

    wait_until(lambda: ada.texts("#lost:not([hidden])"), "the offer to reopen")
    ada.press("#reopen")
    waiting.acked()
    wait_until(lambda: chat_at(ada)[2:] == ["meanwhile"], "the saved line")
    assert ada.texts("#waiting p") == []


def test_a_moderator_sees_whom_a_reopening_waits_for_and_goes_on_without_them(
    call: TabCall
) -> None:
    ada, bo = call.meet("firefox", "chromium")
    all_chat([ada, bo], rounds=1)
    call.rendezvous.kill()
    bo.pause()
    shutil.rmtree(next(call.folder.rglob("keeper.key")).parent)
    call.rendezvous.launch()
    wait_until(lambda: ada.texts("#lost:not([hidden])"), "the offer to reopen")
    ada.press("#reopen")
    wait_until(lambda: bo.name in str(ada.texts("#awaited:not([hidden])")), "the absent one's name")
    assert not ada.texts("#lost:not([hidden])")

    ada.press("#force-reopen")
    ada.press("#agree")
    wait_until(lambda: "was reopened here" in ada.texts("#log")[0], "the note in the chat")
    wait_until(lambda: not ada.texts("#awaited:not([hidden])"), "the notice to go")
    bo.resume()
