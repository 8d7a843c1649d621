"""A public meeting, in steps that press only the page's own controls and read only its screen."""

import csv
import json
import subprocess
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from harness import now, wait_until
from harness.peer import Request
from harness.tabs import LOADS_WITHIN_S, Tab, TabCall
from tests.pages.talk import chat_at

FORMULA = '=HYPERLINK("https://example.org/agenda")'
PARTS_STORED = """import("./recording/shelf.js").then(async ({ shelf }) => {
  const { held } = await navigator.locks.query();
  const lock = held.find(({ name }) => name.startsWith("recording"));
  return lock ? (await shelf.read(Number(lock.name.split(" ")[1]))).length : 0;
})"""


def until(done: Callable[[], object], what: str) -> None:
    wait_until(done, what, LOADS_WITHIN_S)


def shown(tab: Tab, selector: str) -> list[str]:
    return list(tab.evaluate(f"""[...document.querySelectorAll({json.dumps(selector)})]
        .filter((each) => each.checkVisibility()).map((each) => each.textContent)"""))


def all_see(tabs: Sequence[Tab], selector: str, words: str = "") -> None:
    for tab in tabs:
        until(lambda: any(words in text for text in shown(tab, selector)),
              f"{words!r} in {selector} at {tab}")


def all_list(tabs: Sequence[Tab], selector: str, texts: list[str]) -> None:
    for tab in tabs:
        until(lambda: shown(tab, selector) == texts, f"{texts} in {selector} at {tab}")


def click(tab: Tab, *selectors: str) -> None:
    for selector in selectors:
        all_see([tab], selector)
        tab.evaluate(f"document.querySelector({json.dumps(selector)}).click()")
        tab.agree()


def say(tab: Tab, text: str) -> None:
    """Tab.chat() finds its answer by counting requests, and does not know of those of buttons."""
    tab.requests[text] = Request({"do": "chat", "request": text, "text": text}, now())
    tab.press("#text", text)


def come_without(tab: Tab, switches: str) -> None:
    on = json.dumps(f":is({switches})[aria-pressed=true]")
    tab.in_preview = f"document.querySelectorAll({on}).forEach((each) => each.click())"


def named(label: str) -> str:
    return f'[aria-label="{label}"]'


def saved(tab: Tab, pattern: str) -> Path:
    def whole() -> list[Path]:
        return [path for path in tab.downloads.glob(pattern) if path.stat().st_size]

    until(whole, f"{pattern} among {tab}'s downloads")
    return max(whole())


def decoded(recording: Path, *options: str) -> bytes:
    return subprocess.run(["ffmpeg", "-nostdin", "-v", "error", "-i", recording, *options, "-"],
                          check=True, capture_output=True).stdout


class ChairedMeeting:
    def __init__(self, call: TabCall, kinds: list[str]) -> None:
        self.call = call
        self.everyone = [call.open_browser(kind) for kind in kinds]
        self.chair, self.deputy, *self.guests = self.everyone
        self.heckler = self.guests[-1]
        self.hands: list[str] = []

    def rule(self, *selectors: str) -> None:
        click(self.chair, "#open-moderating", *selectors, "#moderating .close")

    def order(self, label: str, target: Tab) -> None:
        more = named(f"More for {target.name}")
        if not shown(self.chair, f"{more}[aria-expanded=true]"):
            click(self.chair, more)
        click(self.chair, named(f"{label} {target.name}"))

    def knock(self, tab: Tab) -> None:
        tab.join(self.call.invite)
        self.call.peers[tab.name] = tab

    def gather_through_the_lobby(self) -> None:
        chair, *others = self.everyone
        self.link = self.call.enter(chair).link
        self.rule("[value=lobby]")
        all_see([chair], "#log .door", "switched the lobby on")
        for tab in others:
            self.knock(tab)
            all_see([tab], "#outside", "Please wait")
        say(chair, FORMULA)
        all_list([chair], "#log .chat a[target=_blank]", ["https://example.org/agenda"])
        for tab in others:
            all_see([chair], named(f"Admit {tab.name}"))
            assert tab.texts("#log .chat, #log .join, #roster li") == []
            assert not any(sender for _, sender in tab.all_statistics())
        click(chair, "#admit-all")
        all_see(self.everyone, "#people", f"({len(self.everyone)})")
        self.order("Make moderator:", self.deputy)
        all_see([self.deputy], "#open-moderating")

    def record(self, recorder: Tab) -> None:
        for button in "#open-menu", "#record":
            recorder.press(button)
        all_see([tab for tab in self.everyone if tab is not recorder], "#recorded", recorder.name)

    def call_to_order(self) -> None:
        for tab in *reversed(self.guests), self.chair:
            tab.press("#hand")
            self.hands.append(tab.name)
            all_list([tab], "#hands .name", self.hands)
        all_see([self.heckler], "#microphone", "Mic on")
        self.rule("[value=locked]", "#limit-chat", "#limit-share")
        click(self.chair, "#open-moderating", "#mute-all")
        all_see(self.guests, "#microphone", "Mic off")
        all_see(self.guests, "#text:read-only")
        click(self.heckler, "#screen")
        all_see([self.heckler], "#troubles", "Only moderators may share")

    def kill_as_host(self, victim: Tab) -> None:
        """It then comes back through the locked door, and finds all as it was."""
        transfer = json.dumps({"do": "transfer_host", "target": victim.name})
        answers: list[int] = []

        def hosts() -> bool:
            answered = len(self.chair.events("acked") + self.chair.events("refused"))
            if victim.host_name != victim.name and answered not in answers:
                answers.append(answered)
                self.chair.evaluate(
                    f'import("./bundle/page.js").then(({{ act }}) => act({transfer}))')
            return victim.host_name == victim.name

        until(hosts, f"{victim} to host")
        victim.kill()
        say(self.chair, f"after {victim.name}")
        others = [tab for tab in self.everyone if tab is not victim]
        all_see(others, "#log .chat", f"after {victim.name}")
        victim.start_browser()
        self.call.enter(victim)
        all_see([victim], "#recorded", self.chair.name)
        if victim.name in self.hands:  # which it keeps only if it is back before it is dropped
            self.hands.remove(victim.name)
            lower = json.dumps(named(f"Lower {victim.name}'s hand"))
            self.chair.evaluate(f"document.querySelector({lower})?.click()")
        all_list(self.everyone, "#hands .name", self.hands)
        all_see(self.guests, "#text:read-only")

    def take_a_question(self) -> None:
        chair, asker = self.chair, self.heckler
        asker.press("#microphone")
        chair.wait_to_hear(asker.name)
        click(chair, named(f"Lower {asker.name}'s hand"),
              named(f"Switch off {asker.name}'s microphone"))
        self.hands.remove(asker.name)
        all_list(self.everyone, "#hands .name", self.hands)
        all_see([asker], "#microphone", "Mic off")

        for tab in self.everyone:  # a reaction soon leaves the screen
            tab.evaluate("""new MutationObserver(([{ target, addedNodes }]) =>
                target.dataset.seen ??= addedNodes[0].textContent
              ).observe(document.getElementById("reactions"), { childList: true })""")

        def thanks_reach_all() -> bool:  # a page that is disconnected just then shows none
            click(asker, "#open-react", "[value=thanks]")
            time.sleep(1)
            return all(tab.texts(f"[data-seen='{asker.name} Thanks']") for tab in self.everyone)

        until(thanks_reach_all, "a reaction on every screen")
        self.rule("#limit-chat")
        all_see([asker], "#text:read-write")
        say(asker, "rubbish")
        all_see(self.everyone, "#log .chat", "rubbish")
        assert all(chat_at(tab) == chat_at(chair) for tab in self.everyone)

    def remove_the_heckler(self) -> None:
        self.order("Remove", self.heckler)
        all_see([self.heckler], "#ending", "A moderator removed you")
        self.everyone.remove(self.heckler)

    def report_on_the_connection(self) -> None:
        click(self.deputy, "#open-quality")
        all_see([self.deputy], "#figures", " ms")
        click(self.deputy, "#save-quality", "#quality .close")
        text = saved(self.deputy, "connection-*.json").read_text()
        assert any("host" in change for change in json.loads(text)["changes"])
        assert "rubbish" not in text and self.link.split("#")[1] not in text

    def end(self) -> Path:
        """The chair saves the minutes afterwards. Returns her recording."""
        until(lambda: self.chair.evaluate(PARTS_STORED) > 1, "parts of the recording on disk")
        click(self.chair, "#open-moderating", "#end")
        all_see(self.everyone, "#ending", "The meeting has ended")
        click(self.chair, "#ending [data-saves=minutes]")
        assert f"{self.chair.name}: {FORMULA}" in saved(self.chair, "minutes-*.txt").read_text()
        with saved(self.chair, "minutes-*.csv").open(encoding="utf-8-sig", newline="") as file:
            rows = list(csv.reader(file))[1:]
        assert all(time for time, *_ in rows)
        assert {name for _, left, name, event, _ in rows if event == "attended" and left} == {
            tab.name for tab in (*self.everyone, self.heckler)}
        assert "'" + FORMULA in [text for *_, text in rows]
        return saved(self.chair, "recording-*.webm")

    def meet_again(self) -> None:
        """Without the chair at first, and under the link that was sent out."""
        assert self.call.invite == self.link
        for tab in self.everyone[1:]:
            self.call.enter(tab)
        all_list([self.deputy], "#banned .name", [self.heckler.name])
        all_list(self.everyone[1:], "#hands .name, #recorded", [])
        self.knock(self.heckler)
        all_see([self.heckler], "#ending", "removed you")
        click(self.deputy, named(f"Allow back {self.heckler.name}"),
              "#open-moderating", "[value=open]", "#moderating .close")
        all_see([self.deputy], "#log .door", "opened the door")
        self.call.enter(self.heckler)
