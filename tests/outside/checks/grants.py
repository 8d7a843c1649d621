"""Grants, the roles that they give, and the orders of a call's owner."""

from tests.outside.checks.events import OWNER
from tests.outside.history import History
from tests.outside.record import Json
from tests.outside.tally import Tally

SHOWS_THE_MEETING = ("applied", "unsaved", "message", "speakers", "showing")


def _may_enter(history: History, guest: Json) -> bool:
    return not guest["flaw"] or (guest["flaw"] == "missing" and not history.call["demands_grants"])


def flawed_grants_get_nothing(history: History, tally: Tally) -> None:
    """Someone whose grant is flawed, or is demanded and missing, gets nothing and is told why."""
    for guest in history.entries["guest"]:
        if _may_enter(history, guest):
            continue
        (run,) = history.lives(guest["name"])
        shown = [each for each in run.events if each["event"] in SHOWS_THE_MEETING]
        joined = any(each["from"] == run.name for each in history.logged("join"))
        tally.expect(not (shown or run.heard or joined or run.in_state("connected")), run.start,
                     f"{run}, whose grant was {guest['flaw']}, got {len(run.heard)} packets and "
                     f"{len(shown)} events, such as {shown[:1]}")
        stopped = run.end < guest["t"] and run.exit["code"] > 0 and run.exit["stderr"]
        tally.expect(stopped or run.printed("error") or run.in_state("kicked"), guest["t"],
                     f"{run}, whose grant was {guest['flaw']}, said {run.printed('state')[-1:]}")


def sound_grants_get_in(history: History, tally: Tally) -> None:
    """A guest with a sound grant gets in, and is out once the owner has kicked its account."""
    for guest in history.entries["guest"]:
        if _may_enter(history, guest):
            (run,) = history.lives(guest["name"])
            tally.expect(run.in_state("connected") and run.in_state("kicked"), guest["t"],
                         f"{run} said {run.printed('state')[-1:]} {run.printed('error')}")


def accounts_are_true(history: History, tally: Tally) -> None:
    """Each event names the accounts that its author and its target were granted, and no others."""
    accounts = {grant["name"]: grant["account"] for grant in history.entries["grant"]}
    for event in history.log.values():
        for name, account in ("from", "account"), ("target", "target_account"):
            if name in event:
                tally.expect(event.get(account) == accounts.get(event[name]), event["t"],
                             f"index {event['index']} has the {account} {event.get(account)}")


def roles_hold(history: History, tally: Tally) -> None:
    """A granted moderator may set the title, and the door if grants are demanded. No guest may."""
    moderators = {each["name"] for each in history.entries["grant"] if each["role"] == "moderator"}
    rights = ("title", "door") if history.call["demands_grants"] else ("title",)
    titles = {(each["from"], each["text"]) for each in history.logged("title")}
    for run in history.runs:
        for request in run.asked("title", "door", "replace_invite"):
            may = run.name in moderators and request.line["do"] in rights
            is_lost = may and "text" in request.line and (
                run.name, request.line["text"]) not in titles
            tally.expect(request.fate == ("acked" if may else "refused") and not is_lost,
                         request.sent[0], f"{run} got {request.answers} for {request.line}")
    for event in history.logged("title") + history.logged("door"):
        may = event["from"] in moderators and event["kind"] in rights
        tally.expect(may or event["from"] == OWNER, event["t"],
                     f"{event['from']} set the {event['kind']}")


def owners_orders_are_stored(history: History, tally: Tally) -> None:
    """An order that exits with 0 is logged once. One that fails met an outage, and says so."""
    for order in history.entries["order"]:
        kind, argument = order["words"]
        logged = [each for each in history.logged(kind) if each["from"] == OWNER
                  and each["t"] > order["t"] and order.get("target", argument) in each.values()]
        if kind == "door":  # Only these repeat each other.
            logged = [each for each in logged if each["t"] < order["until"] + 1]
        if order["code"] == 0:
            tally.expect(len(logged) == 1, order["until"],
                         f"the owner's {order['words']} is logged {len(logged)} times")
            continue
        had_no_quorum = any(not each["quorum"] and each["t"] < order["until"]
                            and order["t"] < each["until"] for each in history.entries["outage"])
        tally.expect(had_no_quorum and len(logged) <= ("refused" not in order["output"]),
                     order["until"], f"the owner's {order['words']} got {order['output']!r}")
