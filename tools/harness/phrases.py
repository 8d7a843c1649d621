"""The page's English phrases, and its catalogues of them.

`python3 -m harness.phrases` prints what each catalogue lacks.
"""

import json
import re
from html.parser import HTMLParser

from .programs import ROOT

PAGE = ROOT / "meet/page"
# Names, and what shows only while no script runs.
UNTRANSLATED = re.compile(r"Lanternhall|English|Español.*|[^A-Za-z]*|This page (needs|has not).*")


class _Markup(HTMLParser):
    def __init__(self) -> None:
        super().__init__()
        self.phrases: list[str] = []

    def handle_starttag(self, tag: str, attrs: list[tuple[str, str | None]]) -> None:
        spoken = ("aria-label", "title", "placeholder")
        self.phrases += [value for name, value in attrs if name in spoken and value]

    def handle_data(self, data: str) -> None:
        self.phrases.append(" ".join(data.split()))


def of_the_page() -> list[str]:
    markup = _Markup()
    markup.feed((PAGE / "index.html").read_text())
    scripts = [path.read_text() for path in sorted(PAGE.rglob("*.js")) if path.name != "words.js"]
    tagged = re.findall(r"(?<![\w`])t`([^`]*)`", "\n".join(scripts))
    phrases = markup.phrases + [re.sub(r"\$\{[^}]*\}", "{}", each) for each in tagged]
    return list(dict.fromkeys(each for each in phrases if not UNTRANSLATED.fullmatch(each)))


def catalogues() -> dict[str, dict[str, str]]:
    """Each file is JSON between its braces."""
    texts = {path.stem: path.read_text() for path in sorted(PAGE.glob("languages/*.js"))}
    return {
        language: json.loads(text.partition("export default")[2].rstrip(";\n"))
        for language, text in texts.items()
    }


if __name__ == "__main__":
    for name, catalogue in catalogues().items():
        for phrase in of_the_page():
            if phrase not in catalogue:
                print(f"{name}: {phrase}")
