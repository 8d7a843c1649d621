"""Parents, hosts, generations and slots."""

from itertools import pairwise

from tests.outside.history import History
from tests.outside.record import Json
from tests.outside.spans import within
from tests.outside.tally import Tally
from tests.outside.tree import tree_defect


def generations_rise(history: History, tally: Tally) -> None:
    """A member's generations only rise, across restarts with any state too."""
    for name in {run.name for run in history.runs}:
        parents = [(run, event) for run in history.lives(name) for event in run.printed("parent")]
        for (_, before), (run, event) in pairwise(parents):
            tally.expect(before["generation"] < event["generation"], event["t"],
                         f"{run}, with {run.state} state, went from generation "
                         f"{before['generation']} to {event['generation']}")


def one_host(history: History, tally: Tally) -> None:
    """A term has one host, and the terms that a peer reports only rise."""
    hosts: dict[int, str] = {}
    for run in history.runs:
        term = 0
        for event in run.printed("host"):
            tally.expect(event["term"] > term, event["t"], f"{run} went from {term} to {event}")
            term = event["term"]
            tally.expect(hosts.setdefault(term, event["name"]) == event["name"], event["t"],
                         f"term {term} has the hosts {hosts[term]} and {event['name']}")


def one_tree(history: History, tally: Tally) -> None:
    """After every episode all come back by themselves, each with one parent and with no loop."""
    for episode in history.episodes:
        stats: dict[str, Json] = {}
        for run in history.running(episode["until"]):
            reports = reversed(run.printed("stats", episode["until"]))
            stats[run.name] = next((each for each in reports if each["t"] >= episode["healed"]), {})
        defect = tree_defect(stats)
        tally.expect(defect is None, episode["until"], str(defect))


def never_overbooked(history: History, tally: Tally) -> None:
    """Children and reserved slots together stay within `--max-children`."""
    for run in history.runs:
        for stats in run.printed("stats"):
            tally.expect(len(stats["children"]) + stats["reserved"] <= run.max_children, stats["t"],
                         f"{run} has {stats['children']} and {stats['reserved']} reserved, "
                         f"with room for {run.max_children}")


def moves_are_real(history: History, tally: Tally) -> None:
    """An acknowledged move or transfer happened."""
    for run in history.runs:
        for request in run.asked("move", "transfer_host"):
            if request.fate != "acked":
                continue
            kind = "parent" if request.line["do"] == "move" else "host"
            answered = request.answers[0]["t"]
            since = max(len(run.printed(kind, request.sent[0])) - 1, 0)
            names = [event["name"] for event in run.printed(kind, answered + 1)[since:]]
            tally.expect(request.line["to"] in names, answered,
                         f"{run} had {request.line} acked, but its {kind} was {names}")


def failed_move_stays(history: History, tally: Tally) -> None:
    """A move to a frozen peer is refused, and leaves the mover on its old parent."""
    for episode in history.episodes:
        for run in history.runs if episode["kind"] == "aborted" else ():
            for request in run.asked("move"):
                if (episode["t"] <= request.sent[0] <= episode["healed"]
                        and within(request.sent[0], history.faults(request.line["to"], "pause"))):
                    before = run.printed("parent", request.sent[0])[-1]
                    after = run.printed("parent", episode["healed"])[-1]
                    tally.expect(request.fate == "refused", request.sent[0],
                                 f"{run} got {request.answers} for a move to a frozen peer")
                    tally.expect_unless_stalled(before == after, (episode["t"], episode["healed"]),
                                                f"{run} went from {before} to {after}")


def no_false_alarm(history: History, tally: Tally) -> None:
    """While nothing fails nobody says `disconnected`, which would excuse its gaps."""
    for episode in history.episodes:
        for run in history.running(episode["t"]) if episode["kind"] == "planned" else ():
            alarms = [t for t, _ in run.in_state("disconnected")
                      if episode["t"] < t < episode["until"]]
            tally.expect(not alarms, min(alarms, default=0), f"{run} said `disconnected`")
