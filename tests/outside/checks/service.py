"""Groups of servers, a rolling upgrade, and TURN."""

from math import inf

from tests.outside.checks.media import RECOVERY_LIMIT_S
from tests.outside.history import History
from tests.outside.spans import without
from tests.outside.tally import Tally


def calls_stay_in_their_groups(history: History, tally: Tally) -> None:
    """Each server of the group that had the weight stores the call, and no other server does."""
    for census in history.entries["census"]:
        due = [each["call"] for each in history.entries["created"]
               if each["group"] == census["group"]]
        refusal = census.get("refusal")
        tally.expect(census["calls"] == due and not refusal, census["t"],
                     f"{census['name']} listed {refusal or census['calls']}, not {due}")


def finalising_waits_for_all(history: History, tally: Tally) -> None:
    """`finalise` succeeds if, and only if, the whole group is up and runs the next release."""
    for attempt in history.entries["finalise"]:
        is_due = not attempt["struck"] and set(attempt["releases"]) == {"next"}
        tally.expect((attempt["code"] == 0) == is_due, attempt["t"], f"finalising went {attempt}")


def _finalised_at(history: History, group: int) -> float:
    return min((each["t"] for each in history.entries["finalise"]
                if each["group"] == group and each["code"] == 0), default=inf)


def page_follows_finalising(history: History, tally: Tally) -> None:
    """A server gives out the earlier page until finalising, if its disk has ever held that page."""
    for census in history.entries["census"]:
        starts = [each for each in history.entries["server"]
                  if each["name"] == census["name"] and each["t"] < census["t"]]
        has_copy = False
        for start in starts:
            has_copy = (start["release"] == "this" or start["state"] == "old"
                        or (has_copy and start["state"] != "empty"))
        is_final = _finalised_at(history, census["group"]) < census["t"]
        due = "this" if has_copy and not is_final else "next"
        tally.expect(census["page"] == due, census["t"],
                     f"{census['name']} gives out the page of {census['page']}, not of {due}")


def new_rules_wait_for_all(history: History, tally: Tally) -> None:
    """The next release's own event comes only once the servers and all members have it."""
    finalised = _finalised_at(history, history.call["group"])
    members: set[str] = set()
    for _, event in sorted(history.log.items()):
        if event["kind"] == "join":
            members.add(event["from"])
        elif event["kind"] == "kick":
            members.discard(event["target"])
        elif event["kind"] == "other":
            releases = {run.name: run.release for run in history.runs
                        if run.name in members and run.start < event["t"]}
            tally.expect(finalised < event["t"] and set(releases.values()) == {"next"}, event["t"],
                         f"index {event['index']} is of the next release, among {releases}")
    last = history.episodes[-1]
    if finalised < last["t"] and all(run.release == "next" for run in history.running(last["t"])):
        tally.expect(history.logged("other"), last["until"], "the call never took up the new rules")


def stranded_says_so(history: History, tally: Tally) -> None:
    """A page that needs TURN says `disconnected` within 6 s of losing every TURN server."""
    for outage in history.entries["outage"]:
        for run in history.running(outage["t"]):
            if run.name in outage["stranded"]:
                for span in without((outage["t"], outage["until"]), run.in_state("disconnected")):
                    tally.expect_shorter(span, RECOVERY_LIMIT_S, f"{run} admitted nothing for")
