"""The checks of a service call pass a right record, and each reports a fault planted in it."""

import pytest

from tests.outside.history import History
from tests.outside.judge import MIXED_CHECKS, SERVICE_CHECKS
from tests.outside.record import Json
from tests.outside.tally import Tally
from tests.outside.test_mixed_judge import printed

# The others have their planted faults in test_judge.py and test_mixed_judge.py.
OWN_CHECKS = [check for check in SERVICE_CHECKS
              if check not in MIXED_CHECKS and check.__name__ != "mute_holds"]
ACCOUNTS = {"ada": "u1", "bo": "u2", "cy": "u3"}


def entry(type_: str, t: float, **fields: object) -> Json:
    return {"type": type_, "t": t, **fields}


def started(t: float, run: int, name: str, release: str = "next") -> Json:
    return entry("started", t, run=run, name=name, seat=run, state="new", max_children=8,
                 release=release)


def applied(t: float, index: int, kind: str, name: str, **fields: object) -> Json:
    usual: Json = {"from": name, "account": ACCOUNTS.get(name),
                   "target_account": ACCOUNTS.get(str(fields.get("target")))}
    return printed(t, 0, "applied", index=index, kind=kind, **usual | fields)


def asked(t: float, run: int, request: str, do: str, **fields: object) -> Json:
    line: Json = {"do": do, "request": request}
    return entry("request", t, run=run, line=line | fields)


def closing(**fields: object) -> Json:
    usual: Json = {"vote": 3, "totals": [1, 0], "electorate": 2, "fingerprint": "f00d"}
    return applied(9, 9, "vote_closed", "ada", **usual | fields)


def census(t: float, page: str, calls: str = "c0") -> Json:
    return entry("census", t, name="s", group=0, page=page, calls=calls.split())


def finalise(t: float, code: int, *releases: str, struck: str = "") -> Json:
    return entry("finalise", t, group=0, code=code, releases=releases, struck=struck.split())


def order(t: float, code: int, *words: str, **fields: object) -> Json:
    return entry("order", t, until=t + 1, code=code, words=words, output="", **fields)


# The moderator ada and the guest bo hold a vote, for which cy comes too late. Wes has a flawed
# grant. The one server is upgraded, and then bo's TURN servers fail.
RIGHT: dict[str, Json] = {
    "call": entry("call", 0, mixed=True, service=True, group=0, demands_grants=True),
    "created": entry("created", 0, group=0, call="c0"),
    "server": entry("server", 0, name="s", state="new", release="this"),
    **{f"{name}'s grant": entry("grant", 0, name=name, account=account,
                                role="moderator" if name == "ada" else "guest")
       for name, account in ACCOUNTS.items()},
    "ada": started(0, 0, "ada"), "bo": started(0, 1, "bo"), "cy": started(4, 2, "cy", "this"),
    "wes": started(4, 3, "wes"),
    "ada joins": applied(1, 1, "join", "ada"), "bo joins": applied(1, 2, "join", "bo"),
    "opening": applied(2, 3, "vote_opened", "ada", choices=["Yes", "No"]),
    "yes": asked(3, 1, "yes", "vote", vote=3, choice="Yes"),
    "ballot": applied(3, 4, "ballot", "bo", choice="Yes"),
    "yes acked": printed(3, 1, "acked", request="yes", index=4),
    "no": asked(3, 1, "no", "vote", vote=3, choice="No"),
    "no refused": printed(3, 1, "refused", request="no"),
    "cy joins": applied(5, 5, "join", "cy"), "cy is in": printed(5, 2, "state", state="connected"),
    "late": asked(5, 2, "late", "vote", vote=3, choice="No"),
    "late refused": printed(5, 2, "refused", request="late"),
    "kick": order(5.5, 0, "kick", "--account=u3", target="cy"),
    "kicked": applied(6, 6, "kick", "(owner)", target="cy"),
    "cy is out": printed(6, 2, "state", state="kicked"),
    "cy ends": entry("exited", 6, run=2, code=3, stderr=""),
    "cy's visit": entry("guest", 7, name="cy", flaw=None),
    "wes is told": printed(5, 3, "error", why="expired"),
    "wes ends": entry("exited", 6, run=3, code=1, stderr=""),
    "wes's visit": entry("guest", 7, name="wes", flaw="expired"),
    "title": asked(7, 0, "title", "title", text="ada's"),
    "titled": applied(7, 7, "title", "ada", text="ada's"),
    "title acked": printed(7, 0, "acked", request="title", index=7),
    "bo's title": asked(7, 1, "title", "title", text="bo's"),
    "bo's title refused": printed(7, 1, "refused", request="title"),
    "owner's title": order(7.5, 0, "title", "theirs"),
    "owner's titled": applied(8, 8, "title", "(owner)", text="theirs"),
    "closing": closing(),
    "recount": entry("recount", 10, code=0, output="Fingerprint f00d", altered_code=1),
    "too soon": finalise(10, 1, "next", "this"),
    "upgraded": entry("server", 11, name="s", state="intact", release="next"),
    "census": census(12, "this"), "finalised": finalise(13, 0, "next", "next"),
    "later census": census(14, "next"),
    "first episode": entry("episode", 0, healed=14, until=14.5, whole=True),
    "new event": applied(15, 10, "other", "ada"),
    "no turn": entry("outage", 16, until=24, quorum=True, spared=[], stranded=["bo"]),
    "alarm": printed(21, 1, "state", state="disconnected"),
    "episode": entry("episode", 15, healed=24, until=25, whole=True),
}
FAULTS: list[tuple[str, Json]] = [
    ("flawed_grants_get_nothing", {"more": printed(5, 3, "unsaved", text="a secret")}),
    ("flawed_grants_get_nothing",
     {"more": {"type": "heard", "seat": 3, "track": "audio", "packets": [[5, "x"]]}}),
    ("flawed_grants_get_nothing", {"wes is told": printed(5, 3, "state", state="joining")}),
    ("flawed_grants_get_nothing", {"cy's visit": entry("guest", 7, name="cy", flaw="missing")}),
    ("sound_grants_get_in", {"wes's visit": entry("guest", 7, name="wes", flaw=None)}),
    ("sound_grants_get_in", {"cy is out": printed(6, 2, "state", state="connected")}),
    ("accounts_are_true", {"bo joins": applied(1, 2, "join", "bo", account="u1")}),
    ("accounts_are_true",
     {"kicked": applied(6, 6, "kick", "(owner)", target="cy", target_account=None)}),
    ("roles_hold", {"bo's title refused": printed(7, 1, "acked", request="title", index=7)}),
    ("roles_hold", {"title acked": printed(7, 0, "refused", request="title")}),
    ("roles_hold", {"more": applied(16, 11, "title", "bo", text="bo's")}),
    ("roles_hold", {"more": applied(16, 11, "door", "bo", to="locked")}),
    ("roles_hold", {"more": applied(16, 11, "door", "ada", to="locked"),
                    "call": RIGHT["call"] | {"demands_grants": False}}),
    ("roles_hold", {"titled": applied(7, 7, "post", "ada")}),
    ("roles_hold", {"more": asked(7, 0, "new", "replace_invite"),
                    "answer": printed(7, 0, "acked", request="new")}),
    ("owners_orders_are_stored", {"owner's titled": applied(8, 8, "post", "ada")}),
    ("owners_orders_are_stored", {"more": applied(16, 11, "title", "(owner)", text="theirs")}),
    ("owners_orders_are_stored", {"owner's title": order(7.5, 1, "title", "theirs")}),
    ("ballots_count_once", {"bo joins": applied(1, 2, "join", "bo", service=True),
                            "closing": closing(electorate=1)}),
    ("ballots_count_once", {"more": applied(16, 11, "ballot", "bo", choice="Yes"),
                            "closing": closing(totals=[2, 0])}),
    ("ballots_count_once", {"cy joins": applied(5, 5, "ballot", "ada", choice="No"),
                            "closing": closing(totals=[1, 1])}),
    ("every_voter_is_counted", {"no refused": printed(3, 1, "acked", request="no", index=4)}),
    ("every_voter_is_counted", {"more": asked(3, 0, "own", "vote", vote=3, choice="No"),
                                "answer": printed(3, 0, "refused", request="own")}),
    ("totals_are_true", {"closing": closing(totals=[0, 1])}),
    ("totals_are_true", {"closing": closing(electorate=3)}),
    ("totals_are_true", {"closing": applied(9, 9, "post", "ada")}),
    ("minutes_recount", {"closing": closing(fingerprint="beef")}),
    ("minutes_recount", {"recount": RIGHT["recount"] | {"code": 1}}),
    ("minutes_recount", {"recount": RIGHT["recount"] | {"altered_code": 0}}),
    ("calls_stay_in_their_groups", {"census": census(12, "this", "")}),
    ("calls_stay_in_their_groups", {"census": census(12, "this", "c0 c1")}),
    ("calls_stay_in_their_groups", {"more": census(12, "this", "") | {"group": 1, "refusal": "1"}}),
    ("finalising_waits_for_all", {"finalised": finalise(13, 0, "next", "this")}),
    ("finalising_waits_for_all", {"finalised": finalise(13, 0, "next", "next", struck="s")}),
    ("finalising_waits_for_all", {"too soon": finalise(10, 1, "next", "next")}),
    ("page_follows_finalising", {"census": census(12, "next")}),
    ("page_follows_finalising", {"later census": census(14, "this")}),
    ("new_rules_wait_for_all", {"new event": applied(12, 10, "other", "ada")}),
    ("new_rules_wait_for_all", {"bo": started(0, 1, "bo", "this")}),
    ("new_rules_wait_for_all", {"new event": applied(15, 10, "post", "ada")}),
    ("stranded_says_so", {"alarm": printed(23, 1, "state", state="disconnected")}),
]


def broken(record: dict[str, Json]) -> list[str]:
    history, tallies = History(record.values()), {check: Tally([]) for check in OWN_CHECKS}
    for check, tally in tallies.items():
        check(history, tally)
    return [check.__name__ for check, tally in tallies.items() if tally.broken]


def test_a_right_record_breaks_nothing() -> None:
    assert broken(RIGHT) == []


@pytest.mark.parametrize(("check", "fault"), FAULTS)
def test_a_planted_fault_breaks_its_check(check: str, fault: Json) -> None:
    assert broken(RIGHT | fault) == [check]


def test_every_check_has_a_planted_fault() -> None:
    assert {name for name, _ in FAULTS} == {check.__name__ for check in OWN_CHECKS}
