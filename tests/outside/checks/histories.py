"""Which history a call is in, and who may enter it."""

from itertools import pairwise

from tests.outside.history import History
from tests.outside.tally import Tally


def one_history(history: History, tally: Tally) -> None:
    """`history` precedes `applied` and never goes back. A call that is whole has one."""
    for run in history.runs:
        kinds = [each["event"] for each in run.events if each["event"] in ("history", "applied")]
        tally.expect(kinds[:1] != ["applied"], run.start, f"{run} applied events of no history")
        ids = [each["id"] for each in run.printed("history")]
        tally.expect(len(ids) == len(set(ids)), run.start, f"{run} went through {ids}")
    for episode in history.episodes:
        end = episode["until"]
        held = {run.name: each["id"] for run in history.running(end)
                for each in run.printed("history", end)}
        tally.expect(len(set(held.values())) == 1, end, f"the histories are {held}")


def history_has_cause(history: History, tally: Tally) -> None:
    """Only a member that has restarted from a folder in this episode begins a new history."""
    printed = sorted(((each["t"], each["id"]) for run in history.runs
                      for each in run.printed("history")), reverse=True)
    first_seen = {id_: t for t, id_ in printed}
    for number, t in enumerate(sorted(first_seen.values())):
        restarted = any(run.state != "new" and run.start >= history.episode_at(t)["t"]
                        for run in history.running(t))
        tally.expect(number == 0 or restarted, t, "a new history began, and nobody had restarted")


def kick_changes_invite(history: History, tally: Tally) -> None:
    """All who see a kick and stay get one new invite, which the kicked member never prints."""
    for kick in history.logged("kick"):
        episode = history.episode_at(kick["t"])
        known = {each.get("invite") for run in history.runs for each in run.events
                 if each["t"] < episode["t"] or run.name == kick["target"]}
        stayed = [run for run in history.running(episode["t"])
                  if run.stop > episode["until"] and run.name != kick["target"]]
        newest = {run: next((each["invite"] for each in
                             run.printed("invite", episode["until"])[-1:]), None) for run in stayed}
        for run, invite in newest.items():
            tally.expect(invite and invite not in known, kick["t"],
                         f"{run} has no invite that {kick['target']} lacks")
        for one, other in pairwise(stayed):
            tally.expect(newest[one] == newest[other], kick["t"],
                         f"{one} and {other} have different invites")
