"""An application's users sign in, meet from another origin, and vote while the host is killed."""

import json
import signal
from typing import Any

from harness import Peer
from harness.apps import App
from harness.owner import Backend, run
from harness.tabs import LOADS_WITHIN_S, TabCall

PRESS_JOIN_IN_FRAMES = """if (parent !== window) setInterval(() => {
    if (document.body?.dataset.screen === "preview") document.querySelector("#join").click();
    parent.postMessage(document.querySelector("#ending-advice")?.textContent, "*");
}, 100)"""


def sign_in(app: App, backend: Backend, account: str, **claims: object) -> object:
    app.prepare(link=backend.call["link"])
    app.get(f"""void (window.ids = null, window.joining = call.join({{ name: "{app.tab.name}",
        grant: (ids) => new Promise((give) => Object.assign(window, {{ ids, give }})) }}))""")
    ids = app.wait_for("ids")
    assert ids["call"] == backend.call["call"]
    grant = backend.grant(ids["device"], account, app.tab.name, **claims)
    return app.get(f"(give({json.dumps(grant)}), joining)")


def sign_in_bot(call: TabCall, backend: Backend) -> Peer:
    call.invite = backend.call["invite"]
    grant = backend.grant(run("key", call.folder / "clerk.key")[1].strip(), "u0", "clerk")
    return call.add_native("clerk", service=True, grant=grant, audio_out=None, video_out=None)


def test_users_sign_in_and_vote_while_the_host_is_killed(call: TabCall) -> None:
    backend = Backend(call.network, call.folder, "127.0.0.1:7100", "--demand-grants")
    ada, bo, cy = (App(call.open_browser(kind)) for kind in ("chromium", "chromium", "firefox"))
    bo.prepare(link=backend.call["link"])
    assert bo.get("call.join({ name: 'bo', grant() { throw new RangeError('signed out'); } })") == {
        "threw": "RangeError", "why": "signed out"}
    assert "needs a grant" in bo.join(name="bo")["why"]
    assert sign_in(bo, backend, "u2") is None
    assert sign_in(ada, backend, "u1", role="moderator") is None
    assert sign_in(cy, backend, "u3") is None
    assert cy.get("call.members.map(({ account }) => account)") == ["u2", "u1", "u3"]

    assert ada.get("call.message('psst', { to: call.members[2] })") == {}
    assert ada.get("call.message('psst', { to: undefined })")["threw"] == "TypeError"
    assert cy.events("message", body="psst", private=True, account="u1")
    assert not bo.events("message")

    ada.get("call.request({ do: 'transfer_host', target: 'bo' })")
    ada.get("call.request({ do: 'open_vote', question: 'A shed?', choices: ['Yes', 'No'] })")
    for app in ada, bo, cy:
        app.wait_for("call.meeting.vote.open")
    assert "index" in bo.get("call.vote(call.meeting.vote, 'No')")
    assert ada.events("host")[-1]["name"] == "bo"
    bo.tab.signal(signal.SIGKILL)
    for app in ada, cy:
        app.get("void (window.casting = call.vote(call.meeting.vote, 'Yes'))")
    assert all("index" in app.get("casting") for app in (ada, cy))
    assert "voted already" in cy.get("call.vote(call.meeting.vote, 'No')")["why"]
    assert "index" in ada.get("call.request({ do: 'close_vote' })")

    file = call.folder / "minutes.jsonl"
    file.write_text(ada.get("call.signedMinutes()"))
    code, verdict = run("verify", file, "--call", backend.call["call"])
    assert code == 0, verdict
    assert "Yes: 2" in verdict and "No: 1\n    bo (account u2)" in verdict
    assert cy.wait_for("!call.meeting.vote.open && call.meeting.vote.fingerprint") in verdict
    assert "only a moderator" in cy.get("call.signedMinutes()")["why"]

    assert ada.get("[call.may.keep_door, call.may.govern]") == [True, False]
    for order in "order('kick', { name: 'bo' })", "order('unban', { name: 'bo' })":
        assert "threw" not in ada.get(f"call.{order}")
    assert backend.order("kick", "--account", "u3") == (0, "")
    assert cy.get("call.ended")["reason"] == "kicked"

    # The ban follows the account into the stock page, in a frame, where another account gets in.
    frame = f"""document.body.replaceChildren(sdk.meetingFrame({{ link: {backend.call["link"]!r},
        name: "dee", grant: (ids) => new Promise((give) => (window.asked = {{ ids, give }})) }}))"""
    cy.tab.signal(signal.SIGKILL)
    ada.get("call.leave()")
    bot = sign_in_bot(call, backend)
    ada.tab.run_in_each_page(PRESS_JOIN_IN_FRAMES)
    for account in "u3", "u4":
        ada.get(f"(window.asked = null, window.screens = [], {frame})")
        ada.get("void (onmessage = ({ data }) => screens.push(data))")
        grant = backend.grant(ada.wait_for("asked.ids.device"), account, "dee")
        assert ada.get("document.body.firstChild.clientWidth >= document.body.clientWidth")
        ada.get(f"asked.give({json.dumps(grant)})")
        if account == "u3":
            ada.wait_for("screens.some((text) => /removed this account/.test(text))")
    bot.wait_for("applied", timeout_s=LOADS_WITHIN_S, kind="join", account="u4")


def test_two_accounts_of_one_name_share_a_browser_and_nothing_else(call: TabCall) -> None:
    backend = Backend(call.network, call.folder, "127.0.0.1:7100", "--demand-grants")
    tab = call.open_browser("chromium")

    def visit(account: str) -> tuple[int, str]:
        """The number of meetings whose minutes it is offered, and the device that then joins."""
        app = App(tab)
        app.prepare(link=backend.call["link"])
        app.get("void (window.grant = (ids) => new Promise((give) => (asked = { ids, give })))")

        def with_grants(promise: str) -> Any:
            app.get(f"""void (window.asked = window.outcome = null, {promise}.then(
                (value = null) => (outcome = {{ value }}),
                ({{ message }}) => (outcome = {{ message }})))""")
            while "ids" in (step := app.wait_for("outcome ?? asked")):
                devices.append((step["ids"]["device"], account))
                grant = backend.grant(step["ids"]["device"], account, "Alex")
                app.get(f"{{ const {{ give }} = asked; asked = null; give({json.dumps(grant)}); }}")
            assert "message" not in step, step
            return step["value"]

        members = with_grants("call.visits(grant)")["members"]
        with_grants("call.join({ name: 'Alex', grant })")
        assert "index" in app.get("call.chat('my marks')")
        app.get("call.leave()")
        return sum(len(member["meetings"]) for member in members), devices[-1][0]

    devices: list[tuple[str, str]] = []
    first, other, first_again, other_again = map(visit, ("u1", "u2", "u1", "u2"))

    assert (first[0], other[0], first_again[0], other_again[0]) == (0, 0, 1, 1)
    assert first[1] == first_again[1] != other[1] == other_again[1]
    assert len(dict(devices)) == len(set(devices)), "a device was named for both accounts"


def test_minutes_that_are_signed_during_a_burst_of_chat_have_all_before_it(call: TabCall) -> None:
    app = App(call.open_browser("chromium"))
    app.prepare(server=call.server.url)
    assert app.join(name="ada") is None
    assert app.get("""{
        for (let round = 0; round < 5; ++round) {
            const lines = Array.from({ length: 20 }, (_, line) => call.chat(`${round} ${line}`));
            await lines[9];
            if (!(await call.signedMinutes()).includes(`"${round} 9"`)) return round;
            await Promise.all(lines);
        }
    }""") is None
