"""The gaps in sound that pages suffer when their host dies or hands over."""

import argparse
import os
import time
from contextlib import suppress
from pathlib import Path

from harness import now, wait_until
from harness.tabs import Tab, TabCall, family_of

from .browser_janus import RECEIVES
from .browser_rig import SETTLE_S, WINDOW_S, Load, Results, janus, meeting, switch_off

# A call whose cores are busier than this measures them, and not the system.
MOST_BUSY_PERCENT = 80
STARVED_PAGES, STARVED_CORES = 5, 2
# A dead host's browser starts again on these, as on a machine of its own, so it holds nobody up.
SPARE_CORES = 2


def gather(call: TabCall, pages: int, cameras: bool = False) -> list[Tab]:
    """The last two talk, so that one goes on whoever is struck."""
    tabs = [call.open_browser("chromium") for _ in range(pages)]
    for tab in tabs:
        tab.in_preview = switch_off(*["camera"] * (not cameras),
                                    *["microphone"] * (tab not in tabs[-2:]))
        call.enter(tab)
    return tabs


def audio_gaps_ms(tabs: list[Tab]) -> list[float]:
    """The longest of each listener and talker among them, since the last call."""
    names = {tab.name for tab in tabs}
    return [1000 * row["longestPacketGap"] for tab in tabs
            for (track, name), row in tab.all_statistics().items()
            if track == "audio" and name in names and row["packetsReceived"]]


def confine(tab: Tab, cores: list[int]) -> None:
    for pid in family_of(tab.browser.process.pid):
        with suppress(OSError):
            for thread in Path(f"/proc/{pid}/task").iterdir():
                os.sched_setaffinity(int(thread.name), cores)


def deaths(case: str, count: int, pages: int, cameras: bool = False, cores: int = 0) -> Results:
    """In one call. Each dead host comes back before the next dies. `cores` confines the pages."""
    results: Results = {}
    ours = sorted(os.sched_getaffinity(0))
    shared, spare = ours[:-SPARE_CORES] or ours, ours[-SPARE_CORES:]
    os.sched_setaffinity(0, shared)
    with meeting(0.1) as call:
        tabs = gather(call, pages, cameras)
        time.sleep(SETTLE_S / 2)
        for _ in range(count):
            for tab in tabs:
                confine(tab, shared[:cores or None])
            time.sleep(SETTLE_S / 2)
            audio_gaps_ms(tabs)
            load = Load()
            time.sleep(WINDOW_S / 3)
            calm = audio_gaps_ms(tabs)
            is_busy = load.percent() > MOST_BUSY_PERCENT and not cores
            host = next(tab for tab in tabs if tab is call.host())
            others = [tab for tab in tabs if tab is not host]
            audio_gaps_ms(others)
            orphans = [tab for tab in others if tab.parent_name == host.name]
            began = host.kill()
            stopped_at = now()
            time.sleep(WINDOW_S / 3)
            name = f"Audio gap of {pages} pages {case}{' (too busy to count)' * is_busy}"
            results.setdefault(f"{name}, with no fault, ms", []).extend(calm)
            results.setdefault(f"{name}, the host killed, ms", []).extend(audio_gaps_ms(others))
            results.setdefault(f"{name}, until an orphan has a new parent, ms", []).extend(
                1000 * (tab.wait_for("parent", began)["at"] - stopped_at) for tab in orphans)
            os.sched_setaffinity(0, spare)
            host.start_browser()
            os.sched_setaffinity(0, shared)
            call.enter(host)
    return results


def host_killed(options: argparse.Namespace) -> Results:
    return deaths("at 10% loss", options.deaths, options.pages)


def host_killed_with_cameras(options: argparse.Namespace) -> Results:
    return deaths("with cameras at 10% loss", options.deaths, options.pages, cameras=True)


def host_killed_when_starved(options: argparse.Namespace) -> Results:
    return deaths(f"on {STARVED_CORES} cores at 10% loss", options.deaths, STARVED_PAGES,
                  cores=STARVED_CORES)


def janus_killed(options: argparse.Namespace) -> Results:
    return {"Audio gap of 2 pages that move to a spare Janus at 10% loss, ms":
            [janus_reconnection_ms() for _ in range(options.trials)]}


def janus_reconnection_ms() -> float:
    """They move as soon as a browser says that it is disconnected. Signalling takes no time."""
    with meeting(0.1) as call:
        talker, listener = (call.open_browser("chromium") for _ in range(2))
        first, spare = janus(call, "first", talker, listener), janus(call, "spare")
        first.connect(talker, listener, audio=True)
        time.sleep(SETTLE_S)
        first.process.kill()
        struck_at = now()
        wait_until(lambda: {talker.evaluate("sending.connectionState"),
                            listener.evaluate("receiving.connectionState")} != {"connected"}, "it")
        spare.connect(talker, listener, audio=True)
        wait_until(lambda: bool(listener.evaluate(RECEIVES)), "sound")
        return 1000 * (now() - struck_at)


def handoffs(options: argparse.Namespace) -> Results:
    gaps: list[float] = []
    with meeting(0.2) as call:
        tabs = gather(call, 5)
        time.sleep(SETTLE_S)
        audio_gaps_ms(tabs)
        for _ in range(3 * options.trials):
            host = next(tab for tab in tabs if tab is call.host())
            host.request("transfer_host", to=tabs[tabs.index(host) - 1].name).acked()
            time.sleep(3)
            gaps += audio_gaps_ms(tabs)
    return {"Audio gap of 5 pages at 20% loss, the host's role moved, ms": gaps}
