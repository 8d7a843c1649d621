"""An application at another origin holds meetings with the package that `make sdk` builds."""

import shutil
import signal
import subprocess
from pathlib import Path
from typing import Any

import pytest

from harness import apps, wait_until
from harness.apps import ORIGIN, App
from harness.programs import ROOT
from harness.tabs import LOADS_WITHIN_S, Tab, TabCall

EXAMPLE = ROOT / "examples/own-page/index.html"
TOOLS = ROOT / "node_modules/.bin"
NOTE_HOST = """addEventListener("lanternhall", ({ detail }) => {
    const { event, name } = JSON.parse(detail);
    if (event === "host") window.host = name;
})"""


def enter_example(tab: Tab, url: str) -> str:
    tab.visit(url)
    wait_until(lambda: bool(tab.evaluate("Boolean(document.querySelector('#leave')?.onclick)")),
               "the example", LOADS_WITHIN_S)
    tab.evaluate(NOTE_HOST)
    tab.press("#name", tab.name)
    wait_until(lambda: tab.texts("#state") == ["connected"], f"{tab} to connect", LOADS_WITHIN_S)
    return str(tab.evaluate("location.href"))


def wait_to_meet(viewer: Tab, sender: Tab) -> None:
    viewer.wait_to_hear(sender.name)
    pixels = f"""(() => {{
        const picture = [...document.querySelectorAll("figure")]
            .find((tile) => tile.textContent === {sender.name!r})?.querySelector("video, canvas");
        if (!(picture?.videoWidth ?? picture?.width)) return "";
        const small = new OffscreenCanvas(32, 18).getContext("2d");
        small.drawImage(picture, 0, 0, 32, 18);
        return small.getImageData(0, 0, 32, 18).data.join();
    }})()"""
    seen = {""}

    def has_moved() -> bool:
        seen.add(viewer.evaluate(pixels))
        return len(seen) > 3

    wait_until(has_moved, f"{sender}'s picture at {viewer}", LOADS_WITHIN_S)


def test_the_example_survives_its_hosts_death(call: TabCall, folder: Path) -> None:
    assert len(EXAMPLE.read_text().splitlines()) <= 50
    shutil.copy(EXAMPLE, folder)
    call.camera = "testsrc2=160x90:15"
    tabs = [call.open_browser(kind) for kind in ("chromium", "firefox", "chromium")]
    url = f"{ORIGIN}/"
    for tab in tabs:
        url = enter_example(tab, url)
    tabs[1].press("#text", "before")
    wait_until(lambda: all(tab.texts("li") == ["bo: before"] for tab in tabs), "the first line")
    host = next(tab for tab in tabs if tab.name == tabs[2].evaluate("window.host"))

    host.signal(signal.SIGKILL)

    one, other = (tab for tab in tabs if tab is not host)
    one.press("#text", "after")
    for viewer, sender in (one, other), (other, one):
        wait_until(lambda: viewer.texts("li") == ["bo: before", f"{one.name}: after"], "both lines",
                   LOADS_WITHIN_S)
        wait_to_meet(viewer, sender)


def test_the_example_works_when_bundled(call: TabCall, folder: Path) -> None:
    path = "./node_modules/lanternhall-client/client/index.js"
    (folder / "index.html").write_text(EXAMPLE.read_text().replace(path, "lanternhall-client"))
    subprocess.run([TOOLS / "vite", "build", "--base", "./"], cwd=folder, check=True)
    shutil.rmtree(folder / "node_modules")
    call.camera = "testsrc2=160x90:15"
    ada, bo = call.open_browser("chromium"), call.open_browser("chromium")

    enter_example(bo, enter_example(ada, f"{ORIGIN}/dist/"))

    wait_to_meet(ada, bo)


@pytest.mark.cpu_bound
def test_typescript_knows_the_package(folder: Path) -> None:
    (folder / "app.ts").write_text("""
        import { Call, type Member } from "lanternhall-client";
        const call = new Call({ link: "" });
        const members: Member[] = call.members;
        call.on("applied", ({ index, from }) => index.toFixed() + from.trim());
        call.chat("hello").then(({ index }) => index?.toFixed());
        // @ts-expect-error
        call.order("behead", members[0]);
        // @ts-expect-error
        call.request({ do: "door", to: "ajar" });
        // @ts-expect-error
        call.devices.set("printer", true);""")
    subprocess.run([TOOLS / "tsc", "--strict", "--noEmit", "--module", "nodenext", "--target",
                    "es2022", "app.ts"], cwd=folder, check=True)


def test_an_applications_own_track_is_followed_and_its_recording_announced(call: TabCall) -> None:
    call.camera = "testsrc2=160x90:5"
    chair = call.add_native("chair", audio_out=None)
    app = App(call.open_browser("chromium"))
    app.prepare(link=call.invite)
    assert app.join(name="ada") is None
    assert app.get("call.post({ x: 1 })")["threw"] == "TypeError"

    assert app.get("""navigator.mediaDevices.getUserMedia({ audio: true }).then(
        (stream) => call.devices.set("microphone", (window.own = stream.getTracks()[0])))""")
    app.get("call.devices.choose('microphone', 'default')")
    # Nothing else runs between the steps, as when a dialog follows.
    assert app.get("""{
        const { track } = call.devices.get("microphone");
        own.enabled = false;
        const { enabled } = track;
        own.stop();
        return [enabled, track.readyState];
    }""") == [False, "ended"]
    app.wait_for("!call.self.microphone")

    record = "call.request({ do: 'record', on: true }).then(() => call.meeting.recording)"
    assert app.get(record) == ["ada"]
    chair.request("who_may_record", to="moderators").acked()
    app.wait_for("!call.may.record")
    assert app.get(record)["threw"] == "Refused"


def test_choosing_a_camera_does_not_replace_a_track_that_has_ended(call: TabCall) -> None:
    call.camera = "testsrc2=160x90:5"
    app = App(call.open_browser("chromium"))
    app.prepare(server=call.server.url)
    assert app.join(name="ada") is None
    assert app.get("""call.devices.set("camera",
        (window.blurred = new MediaStreamTrackGenerator({ kind: "video" })))""")
    app.get("blurred.writable.close()")
    app.wait_for("!call.devices.get('camera').on")

    assert app.get("call.devices.choose('camera', '').then(() => call.devices.get('camera').on)") \
        is False


def test_a_glance_at_another_tab_while_the_member_loads_does_no_harm(call: TabCall) -> None:
    app = App(call.open_browser("chromium"))
    assert app.get(f"""{{
        const call = new sdk.Call({{ server: "{call.server.url}" }});
        const joining = call.join({{ name: "ada" }});
        document.dispatchEvent(new Event("visibilitychange"));
        return joining;
    }}""") is None


def test_requests_get_their_fates_and_a_page_can_join_again(call: TabCall) -> None:
    call.camera = "testsrc2=160x90:15"
    chair = call.add_native("chair")
    app = App(call.open_browser("chromium"))
    assert app.get("new sdk.Call({})")["threw"] == "TypeError"
    app.prepare(link=call.invite)
    assert "leave that one" in app.get("new sdk.Call({ server: origin })")["why"]
    assert "too long" in app.join(name="a" * 200)["why"]
    assert "has that name" in app.join(name="Chair")["why"]

    app.prepare(link=call.invite)
    assert app.join(name="ada") is None
    assert app.get("call.members.map(({ name }) => name)") == ["chair", "ada"]
    index = app.get("call.post('{\"x\": 1}')")["index"]
    chair.wait_for("applied", index=index, kind="post", body='{"x": 1}')
    assert app.get("call.order('kick', call.members[0])") == {
        "threw": "Refused", "why": "not a moderator"}
    assert "900 bytes" in app.get("call.post('x'.repeat(901))")["why"]
    assert app.get("call.request({ do: 'dance' })")["threw"] == "Refused"

    assert app.get("call.devices.set('camera', true)")
    app.get("void (window.track = call.devices.get('camera').track)")
    chair.request("mute", target="ada").acked()
    app.wait_for("track.readyState === 'ended'")
    assert not app.get("call.devices.set('camera', true)")
    chair.request("unmute", target="ada").acked()
    assert app.get("call.leave()")["reason"] == "left"
    assert app.get("call.chat('too late')")["threw"] == "Refused"

    app.prepare(link=call.invite)
    assert app.join(name="ada") is None
    assert app.get("call.devices.set('microphone', true)")
    wait_until(lambda: app.tab.statistics("audio")["packetsSent"] > 10, "sound in the second call")
    chair.request("kick", target="ada").acked()
    assert app.get("call.ended")["reason"] == "kicked"
    app.prepare(link=call.invite)
    assert app.join(name="ada") == {
        "threw": "Refused", "why": "A moderator has removed you from the meeting."}


def test_an_origin_that_is_not_listed_is_told_so(call: TabCall, folder: Path) -> None:
    apps.serve(call.network, folder, 8001)
    app = App(call.open_browser("chromium"), "http://127.0.0.1:8001")
    app.prepare(server=call.server.url)

    assert "does not list http://127.0.0.1:8001" in app.join(name="ada")["why"]


def test_a_listed_origin_frames_the_stock_page(call: TabCall, folder: Path) -> None:
    chair = call.add_native("chair")
    (folder / "frame.html").write_text(f"""<iframe src="{call.invite}" width="1000" height="700"
        allow="camera; microphone; display-capture; autoplay"></iframe>""")
    tab = call.open_browser("chromium")
    tab.run_in_each_page("""if (parent !== window) setInterval(() => {
        if (document.body?.dataset.screen !== "preview") return;
        document.querySelector("#name").value = "framed";
        document.querySelector("#join").click();
    }, 100)""")

    tab.visit(f"{ORIGIN}/frame.html")

    framed: dict[str, Any] = {"kind": "join", "from": "framed"}
    chair.wait_for("applied", timeout_s=LOADS_WITHIN_S, **framed)
