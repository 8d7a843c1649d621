"""The page in other languages than English."""

import re

import pytest

from harness import phrases
from harness.programs import ROOT
from harness.tabs import TabCall
from tests.pages.chaired_meeting import all_see, until
from tests.pages.hand import press

# Everything that the page has to read, or that a screen reader says, shown or not.
WORDS = """[document.body.cloneNode(true)].flatMap((body) => {
  body.querySelectorAll("noscript, #unloaded, #language, h1, time, .meeting, .invite, #choices")
    .forEach((each) => each.remove());
  const walk = document.createTreeWalker(body, NodeFilter.SHOW_TEXT | NodeFilter.SHOW_ELEMENT);
  const words = [];
  for (let node; (node = walk.nextNode());)
    words.push(node.data ?? [node.ariaLabel, node.title, node.placeholder].join(" "));
  return words;
}).join(" ")"""
CHOOSE_SPANISH = """setTimeout(
  () => Object.assign(document.querySelector("#language"), { value: "es" }).onchange())"""


@pytest.mark.parametrize("language", ["es", "ar"])
def test_a_catalogue_has_every_phrase_with_its_values_and_no_stale_one(language: str) -> None:
    catalogue = phrases.catalogues()[language]
    own = phrases.of_the_page()
    assert [phrase for phrase in own if phrase not in catalogue] == []
    for english, phrase in catalogue.items():
        assert len(re.findall(r"\{\d?\}", phrase)) == english.count("{}"), english

    files = [path for path in phrases.PAGE.rglob("*.js") if path.parent.name != "languages"]
    files += [path for part in ("room", "browser") for path in (ROOT / "src" / part).rglob("*.*")]
    sources = re.sub(r'"\s+"', "", "".join(path.read_text() for path in files)).lower()
    pieced = re.compile(r".*connection|Your (microphone|camera|screen)")  # of parts, at run time
    told = [phrase for phrase in catalogue if phrase not in own and not pieced.match(phrase)]
    assert [phrase for phrase in told if phrase.strip("….: ").lower() not in sources] == []


def test_each_member_reads_the_meeting_in_their_own_language(call: TabCall) -> None:
    call.camera = "testsrc2=160x90:5"
    ada, bo = call.open_browser("chromium"), call.open_browser("firefox")
    ada.run_in_each_page("Object.defineProperty(navigator, 'languages', {value: ['sw', 'ar-EG']})")
    call.enter(ada)
    bo.visit(call.invite)
    bo.wait_for_screen("preview")
    bo.evaluate(CHOOSE_SPANISH)
    until(lambda: bo.evaluate("document.documentElement.lang") == "es", "the page in Spanish")
    call.enter(bo)

    bo.request("chat", text="Leave")  # which the catalogues have, but is his own word
    ada.request("mute", target="bo")
    all_see([ada, bo], "#log .chat .text", "Leave")
    all_see([bo], "#log .mute", "ada silenció a bo")
    all_see([bo], "#muted", "Un moderador te ha silenciado")
    all_see([bo], "#log .meeting", " de 20")  # The date too, in an English browser.
    press(ada, "#open-quality")
    until(lambda: ada.texts("#figures dt"), "the figures")
    assert ada.evaluate("document.documentElement.lang + document.dir") == "arrtl"
    latin = set(re.findall(r"[A-Za-z]{2,}", ada.evaluate(WORDS)))
    assert latin <= {"ada", "bo", "Leave", "Alt", "ms"}
    left = "document.querySelector('%s').getBoundingClientRect().left"
    assert ada.evaluate(left % "aside") < ada.evaluate(left % "#gallery")
