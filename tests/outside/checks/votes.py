"""Votes, and their recount from signed minutes."""

from collections import Counter
from dataclasses import dataclass, field

from tests.outside.history import History
from tests.outside.record import Json
from tests.outside.tally import Tally


@dataclass
class Vote:
    opened: Json
    electorate: set[str]
    ballots: list[Json] = field(default_factory=list)
    closed: Json | None = None


def _votes(history: History) -> list[Vote]:
    present: set[str] = set()
    votes: list[Vote] = []
    for _, event in sorted(history.log.items()):
        match event["kind"]:
            case "join" if not event.get("service"):
                present.add(event["from"])
            case "leave" | "kick":
                present.discard(event.get("target", event["from"]))
            case "vote_opened":
                votes.append(Vote(event, set(present)))
            case "ballot":
                votes[-1].ballots.append(event)
            case "vote_closed":
                votes[-1].closed = event
    return votes


def ballots_count_once(history: History, tally: Tally) -> None:
    """Those who were present at the opening have one ballot each, as cast, before the closing."""
    cast = {(run.name, each.line["vote"], each.line["choice"]) for run in history.runs
            for each in run.asked("vote") if each.fate != "refused"}
    for vote in _votes(history):
        may_vote = set(vote.electorate)
        for ballot in vote.ballots:
            is_late = vote.closed and ballot["index"] > vote.closed["index"]
            tally.expect(ballot["from"] in may_vote and not is_late, ballot["t"],
                         f"{ballot['from']} had no ballot to cast at index {ballot['index']}")
            tally.expect((ballot["from"], vote.opened["index"], ballot["choice"]) in cast,
                         ballot["t"], f"nobody cast the ballot at index {ballot['index']}")
            may_vote.discard(ballot["from"])


def every_voter_is_counted(history: History, tally: Tally) -> None:
    """An acknowledged ballot is at its index, and a voter is refused only a second ballot."""
    votes = {vote.opened["index"]: vote for vote in _votes(history)}
    for run in history.runs:
        for request in run.asked("vote"):
            if not request.answers or not (vote := votes.get(request.line["vote"])):
                continue
            answer = request.answers[0]
            own = [(each["index"], each["choice"]) for each in vote.ballots
                   if each["from"] == run.name]
            was_late = vote.closed and vote.closed["t"] <= answer["t"]
            holds = ((answer["index"], request.line["choice"]) in own if request.fate == "acked"
                     else own or was_late or run.name not in vote.electorate)
            tally.expect(holds, answer["t"], f"{run} got {answer} for {request.line}")


def totals_are_true(history: History, tally: Tally) -> None:
    """Every vote closes, with the totals of its ballots and the size of its electorate."""
    for vote in _votes(history):
        counts = Counter(each["choice"] for each in vote.ballots)
        due = {"vote": vote.opened["index"], "electorate": len(vote.electorate),
               "totals": [counts[choice] for choice in vote.opened["choices"]]}
        told = {key: (vote.closed or {}).get(key) for key in due}
        tally.expect(told == due, vote.opened["t"], f"a vote closed with {told}, not {due}")


def minutes_recount(history: History, tally: Tally) -> None:
    """Signed minutes pass `verify` with each vote's fingerprint, and fail if a ballot is cut."""
    for recount in history.entries["recount"]:
        missing = [each["vote"] for each in history.logged("vote_closed")
                   if each["t"] < recount["t"] and each["fingerprint"] not in recount["output"]]
        tally.expect(recount["code"] == 0 and not missing, recount["t"],
                     f"the recount lacks the votes {missing}: {recount['output'][:200]!r}")
        tally.expect(recount["altered_code"] == 1, recount["t"], "altered minutes passed")
