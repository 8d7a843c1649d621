"""Clicks as a hand makes them: the button is down for a while, and the meeting goes on."""

import json
from collections.abc import Callable

from harness import wait_until
from harness.tabs import LOADS_WITHIN_S, Tab
from harness.user import MIDDLE


def middle_of(tab: Tab, selector: str) -> dict[str, float]:
    """Once it is on the screen, and at rest."""
    seen = [None]

    def at_rest() -> dict[str, float]:
        seen.append(tab.evaluate(f"{MIDDLE}({json.dumps(selector)})"))
        return dict(seen[-1] or {}) if seen[-1] == seen[-2] else {}

    return wait_until(at_rest, f"{selector} on {tab}'s screen", LOADS_WITHIN_S)


def press(tab: Tab, *selectors: str, meanwhile: Callable[[], object] = lambda: None) -> None:
    for selector in selectors:
        point = middle_of(tab, selector)
        tab.mouse(True, **point)
        meanwhile()
        tab.mouse(False, **point)
