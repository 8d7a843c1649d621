"""What a person does to a page, with real mouse and key events, and what they can see of it."""

import json

from .browser import Browser
from .clock import wait_until
from .meet import PATIENCE_S
from .programs import ROOT

_ALT = 1
# The middle of the last such element, if that is what a click there would hit.
MIDDLE = """((selector) => {
  const element = [...document.querySelectorAll(selector)].at(-1);
  const box = element?.getBoundingClientRect();
  if (!box?.width || element.disabled) return null;
  const [x, y] = [box.x + box.width / 2, box.y + box.height / 2];
  return element.contains(document.elementFromPoint(x, y)) ? { x, y } : null;
})"""

_AUDIT = """axe.run({ runOnly: ["wcag2a", "wcag2aa", "wcag21a", "wcag21aa", "wcag22aa"] }).then(
  ({ violations }) => violations.flatMap(
    ({ id, nodes }) => nodes.map(({ html }) => `${id}: ${html}`)))"""
_TWO_FRAMES = "new Promise((done) => requestAnimationFrame(() => requestAnimationFrame(done)))"


class User:
    def __init__(self, browser: Browser) -> None:
        self._browser = browser

    def sees(self, selector: str) -> bool:
        """Whether the last such element is on screen, and neither covered nor scrolled away."""
        return bool(self._middle(selector))

    def wait_to_see(self, selector: str, words: str = "") -> None:
        def seen() -> bool:
            return self.sees(selector) and words in "".join(self._browser.texts(selector)[-1:])

        wait_until(seen, f"{words!r} in {selector} on screen", PATIENCE_S)

    def wait_until(self, expression: str) -> None:
        wait_until(lambda: bool(self._browser.evaluate(expression)), expression, PATIENCE_S)

    def click(self, selector: str, count: int = 1) -> None:
        """A `count` of 2 is the second half of a double click."""
        point = wait_until(lambda: self._at_rest(selector), f"{selector} on screen", PATIENCE_S)
        assert point
        for kind in "mousePressed", "mouseReleased":
            self._browser.command(
                "Input.dispatchMouseEvent", type=kind, button="left", clickCount=count, **point)

    def type(self, text: str) -> None:
        """Into whatever has the focus. A new line is Enter."""
        for letter in text:
            key, code = ("Enter", 13) if letter == "\n" else (letter, ord(letter.upper()))
            self._key(key=key, text=letter.replace("\n", "\r"), windowsVirtualKeyCode=code)

    def press_alt(self, letter: str, code: str = "") -> None:
        self._key(key=letter, code=code, modifiers=_ALT)

    def barriers(self) -> list[str]:
        """What axe-core finds against WCAG 2.2 AA, on a phone and then on a desktop."""
        self._browser.evaluate((ROOT / "node_modules/axe-core/axe.min.js").read_text() + ";0")
        found = []
        for width, height in (360, 640), (1280, 760):
            self._browser.resize(width, height)
            self._browser.evaluate(_TWO_FRAMES)
            found += self._browser.evaluate(_AUDIT)
            if self._browser.evaluate("document.documentElement.scrollWidth") > width:
                found.append(f"it is wider than {width} px")
        return found

    def controls(self) -> list[str]:
        """The names that a screen reader gives to the buttons and boxes."""
        nodes = self._browser.command("Accessibility.getFullAXTree")["nodes"]
        return sorted(node["name"]["value"] for node in nodes if not node["ignored"]
                      and node["role"]["value"] in ("button", "textbox", "combobox"))

    def draft(self) -> str:
        return str(self._browser.evaluate("document.getElementById('text').value"))

    def _key(self, **key: object) -> None:
        for kind in "keyDown", "keyUp":
            self._browser.command("Input.dispatchKeyEvent", type=kind, **key)

    def _at_rest(self, selector: str) -> dict[str, float] | None:
        point = self._middle(selector)
        self._browser.evaluate(_TWO_FRAMES)
        return point if point == self._middle(selector) else None

    def _middle(self, selector: str) -> dict[str, float] | None:
        point: dict[str, float] | None = self._browser.evaluate(
            f"{MIDDLE}({json.dumps(selector)})")
        return point
