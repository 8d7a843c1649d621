"""Each check can fail: it passes a sound record, and catches the fault planted in one."""

from collections.abc import Callable
from typing import Any

import pytest

from tests.outside.checks.events import membership
from tests.outside.history import History
from tests.outside.judge import CHECKS, judge
from tests.outside.record import Json
from tests.outside.sample import (ADA, BO, CY, CY_AGAIN, DI, cut_record, divided_record, entry,
                                  event, gallery_record, held_leave_record, pair_record,
                                  sample_record)
from tests.outside.tally import Tally

Plant = Callable[[list[Json]], list[Json]]


def _matches(each: Json, where: Json) -> bool:
    return where.items() <= {**each, **each.get("line", {})}.items()


def add(*entries: Json) -> Plant:
    return lambda record: record + list(entries)


def drop(**where: Any) -> Plant:
    return lambda record: [each for each in record if not _matches(each, where)]


def change(to: Json, /, **where: Any) -> Plant:
    """Changes the fields of the matching entries, or of their lines if they have any."""
    def changed(each: Json) -> Json:
        return {**each, "line": {**each["line"], **to}} if "line" in each else {**each, **to}
    return lambda record: [changed(each) if _matches(each, where) else each for each in record]


def hear(t: float, seat: int, digest: str, track: str = "audio") -> Plant:
    return add(entry("heard", t, seat=seat, track=track, packets=[[t, digest]]))


def deafen(start: float, seconds: float) -> Plant:
    return lambda record: [each for each in record
                           if not (_matches(each, {"type": "heard", "seat": BO})
                                   and start < each["t"] < start + seconds)]


def _history(record: list[Json], *plants: Plant) -> History:
    for plant in plants:
        record = plant(record)
    return History(sorted(record, key=lambda each: float(each["t"])))


def verdicts(*plants: Plant) -> dict[str, Tally]:
    return judge(_history(sample_record(), *plants))


def verdict(record: list[Json], name: str, *plants: Plant) -> Tally:
    tally = Tally([])
    next(check for check in CHECKS if check.__name__ == name)(_history(record, *plants), tally)
    return tally


def held_leave_findings(*plants: Plant) -> list[str]:
    tally = Tally([])
    membership(_history(held_leave_record(), *plants), tally)
    return [text for _, text in tally.broken]


def retime(t: float, /, **where: Any) -> Plant:
    return lambda record: [{**each, "t": t} if _matches(each, where) else each for each in record]


def repack(position: int, value: object, /, **where: Any) -> Plant:
    """Changes one field of the packet in each matching entry."""
    return lambda record: [
        {**each, "packets": [[*packet[:position], value, *packet[position + 1:]]
                             for packet in each["packets"]]} if _matches(each, where) else each
        for each in record]


def both(first: Plant, second: Plant) -> Plant:
    return lambda record: second(first(record))


def unheeded_mute(*late: int) -> Plant:
    """Cy hears bo, who is muted, before the order has reached those runs."""
    plant = hear(12.6, CY, "1 at 12.505")
    for run in late:
        plant = both(plant, retime(12.7, event="applied", kind="mute", run=run))
    return plant


def overtaken(acked_at: float) -> Plant:
    """Ada's mute, which she asks for at 11.99, is applied before a line that she wrote earlier."""
    return add(entry("request", 11.9, run=ADA, line={"do": "chat", "request": "r", "text": "x"}),
               event(acked_at, ADA, "acked", request="r", index=7))


def delay_audio(seconds: float) -> Plant:
    return lambda record: [
        {**each, "packets": [[t + seconds, digest] for t, digest in each["packets"]]}
        if _matches(each, {"type": "heard", "seat": BO}) else each for each in record]


PLANTED: dict[str, dict[str, Plant]] = {
    "exact_and_once": {
        "twice": hear(2.1, BO, "0 at 2.005"),
        "altered": hear(2.1, BO, "never sent"),
        "echo": hear(2.1, BO, "1 at 2.005"),
        "wrong port": change({"track": "video"}, type="heard", t=2.005),
    },
    "one_tree": {
        "two parents": change({"children": ["di"]}, event="stats", run=BO),
        "orphan": change({"children": []}, event="stats", run=ADA),
        "loop": lambda record: change({"parent": "bo"}, event="stats", run=ADA)(
            change({"children": ["ada"]}, event="stats", run=BO)(record)),
        "never back": change({"state": "disconnected"}, event="stats", run=CY_AGAIN),
    },
    "one_host": {
        "two in a term": change({"name": "bo"}, event="host", run=BO),
        "term falls": add(event(3, BO, "host", name="cy", term=0)),
    },
    "one_root_an_epoch": {
        "two names": change({"name": "bo"}, event="root", run=DI),
        "two runs": add(*(event(t, run, "root", name="cy", epoch=[1, 2, 3])
                          for t, run in ((3, CY), (17, CY_AGAIN)))),
    },
    "epochs_rise": {"falls": add(event(3, BO, "root", name="cy", epoch=[1, 0, 9]))},
    "one_root_in_the_end": {
        "two": add(event(21, BO, "root", name="bo", epoch=[1, 2, 2])),
        "none": change({"name": None}, event="root"),
        "one that has gone": change({"name": "di"}, event="root"),
    },
    "connected_hears_its_root": {"a second of silence": deafen(21, 1.1)},
    "connected_gets_events": {"6 s late": retime(23.1, event="applied", run=ADA, index=12),
                              "never": drop(event="applied", run=ADA, index=12)},
    "connected_is_answered": {"6 s late": retime(23.1, event="acked", index=12),
                              "never": drop(event="acked", index=12)},
    "connected_has_a_root": {"none": add(event(21, BO, "root", name=None, epoch=[1, 1, 1]))},
    "one_history": {
        "unannounced": retime(0.5, event="history", run=BO),
        "two at once": add(event(17, BO, "history", id="b")),
        "there and back": add(event(17, BO, "history", id="b"), event(18, BO, "history", id="a")),
    },
    "history_has_cause": {"no restart": add(event(22, BO, "history", id="b"))},
    "kick_changes_invite": {
        "one is not told": drop(event="invite", run=BO),
        "the same again": change({"invite": "first"}, event="invite"),
        "two": change({"invite": "third"}, event="invite", run=BO),
        "the kicked has it": add(event(14, DI, "invite", invite="second")),
    },
    "audio_in_time": {"a queue": delay_audio(0.41)},
    "never_overbooked": {"one too many": change({"reserved": 1}, event="stats", run=ADA)},
    "one_order": {"fork": change({"text": "other"}, event="applied", run=DI, index=5)},
    "no_gaps": {
        "skip": drop(event="applied", run=DI, index=5),
        "forgotten after its join": change({"event": "forgotten", "first": 5, "last": 5},
                                           event="applied", run=DI, index=5),
        "skip over a restart": drop(event="applied", run=CY_AGAIN, index=11),
        "an empty folder starts after its join": both(
            change({"state": "empty"}, type="started", run=CY_AGAIN),
            drop(event="applied", run=CY_AGAIN, index=11)),
        "start after own join": lambda record: [
            each for each in record
            if not (each.get("run") == BO and each.get("line", {}).get("index", 9) <= 2)],
    },
    "acked_survives": {
        "replaced": change({"text": "other"}, event="applied", index=5),
        "lost": drop(event="applied", index=12),
        "one peer stuck": drop(event="applied", run=ADA, index=12),
    },
    "at_most_once": {
        "twice": change({"text": "one"}, event="applied", index=6),
        "though refused": change({"event": "refused"}, event="acked", index=5),
    },
    "one_answer": {
        "none": drop(event="acked", index=5),
        "two": add(event(3, BO, "acked", request="at 2.0", index=5)),
    },
    "senders_order": {"swapped": change({"index": 7}, event="acked", index=5),
                      "an order passes an acknowledged line": overtaken(11.95)},
    "membership": {
        "false death": drop(type="signal", run=CY),
        "a meeting ends though its members are connected": lambda record: change(
            {"begins_meeting": True}, event="applied", kind="join")(
            drop(type="signal", run=CY)(record)),
        "lost leave": drop(event="applied", kind="leave"),
        "lost join": drop(event="applied", index=2),
    },
    "moderators_only": {
        "usurped": change({"event": "acked", "index": 9}, event="refused", run=DI),
        "rights lost": change({"event": "refused", "why": "not a moderator"}, event="acked",
                              index=7),
    },
    "mute_holds": {
        "leak": hear(12.6, ADA, "1 at 12.505"),
        "only the speaker knew": unheeded_mute(ADA, CY),
        "only the root knew": unheeded_mute(BO, CY),
        "only the listener knew": unheeded_mute(ADA, BO),
    },
    "kick_holds": {
        "media": hear(14.2, DI, "0 at 14.005"),
        "event": add(event(14, DI, "applied", index=10, kind="leave", **{"from": "cy"})),
        "not told": change({"code": 0}, type="exited", run=DI),
    },
    "generations_rise": {
        "revived": add(event(3, BO, "parent", name="cy", generation=[2, 1])),
        "over a restart": change({"generation": [1, 9]}, event="parent", run=CY_AGAIN),
    },
    "moves_are_real": {"never moved": change({"to": "di"}, do="move", to="ada")},
    "failed_move_stays": {
        "moved": add(event(6, BO, "parent", name="di", generation=[2, 3])),
        "acked": change({"event": "acked"}, event="refused", run=BO),
    },
    "planned_gap": {"300 ms": deafen(3, 0.3)},
    "nothing_lost": {
        "audio": deafen(3, 0.05),
        "video": add(entry("sent", 3, seat=ADA, track="video", packets=[[3, "a frame", 1000]])),
    },
    "recovers_or_says_so": {"6 s": deafen(21, 6), "for ever": deafen(21, 99)},
    "no_crash": {
        "abort": change({"code": -6}, type="exited", run=BO),
        "sanitizer": change({"stderr": "ERROR: LeakSanitizer"}, type="exited", run=CY),
        "garbage": add(entry("garbage", 3, run=BO, text="?")),
    },
    "leaves_in_time": {"slow": change({"t": 18.1}, type="exited", run=CY)},
    "counters_rise": {"reset": change({"values": {"bytes_total": 0}}, type="metrics", t=9.9)},
    "leave_is_logged": {"silent leave": drop(event="applied", kind="leave")},
    "no_false_alarm": {"cried wolf": add(event(3, BO, "state", state="disconnected"))},
    "plan_finished": {
        "stopped early": drop(type="episode", kind="faults"),
        "not whole at the end": change({"whole": False}, type="episode", kind="faults"),
        "30 s, in a record without `whole`": lambda record: drop(kind="faults")(record) + [
            entry("episode", 20, healed=21, until=51.1, kind="faults", label="", loss=0)],
    },
}

PLANTED_IN_A_PAIR: dict[str, dict[str, Plant]] = {
    "outlives_its_fellow": {
        "late while the other is dead": retime(14.1, event="acked", index=2),
        "late while the other is frozen": retime(19.1, event="acked", index=3),
        "never": drop(event="acked", index=2),
    },
    "outlives_hosts_disk": {
        "waits": drop(state="connected", run=4),
        "gives up": add(event(27.5, 3, "state", state="disconnected")),
    },
    "alone_by_right": {
        "held until the other is back": retime(5.1, event="acked", index=1),
        "never": drop(event="acked", index=1),
    },
    "admits_hostless": {
        "late": retime(26.1, state="disconnected"),
        "never": drop(state="disconnected"),
    },
}

PLANTED_IN_A_DIVIDED_CALL: dict[str, dict[str, Plant]] = {
    "no_root_alone": {"crowned": add(event(23, CY, "root", name="cy", epoch=[1, 3, 3]))},
    "each_part_has_media": {
        "silent, though it says so": lambda record: [
            each for each in record if not (_matches(each, {"type": "heard", "seat": DI})
                                            and 2 <= each["t"] < 9)],
        "two roots": change({"name": "cy"}, event="root", run=CY),
        "none for a second": add(event(11.5, CY, "root", name=None, epoch=[1, 2, 2]),
                                 event(12.5, CY, "root", name="bo", epoch=[1, 2, 2])),
        "a root in the other part": drop(event="root", name="bo"),
    },
    "parts_meet_again": {"7 s later": deafen(11.9, 7)},
    "minority_says_so": {
        "late": retime(8.1, state="disconnected", run=DI),
        "takes it back": add(event(10, DI, "state", state="connected")),
    },
    "minority_settles_nothing": {
        "acked": retime(9, event="acked"),
        "applied": add(event(9, ADA, "applied", index=1, kind="chat", text="held")),
        "elected": add(event(9, DI, "host", name="di", term=2)),
    },
}

PLANTED_IN_A_GALLERY: dict[str, dict[str, Plant]] = {
    "pictures_decode": {
        "half a frame": drop(type="heard", t=2.25),
        "a frame is missing": both(drop(type="heard", t=5), drop(type="heard", t=5.25)),
        "a keyframe from the past": lambda record: [
            each for each in repack(4, 1, type="sent", t=4)(record) if each["t"] <= 4],
        "a new size with no keyframe": repack(7, 3, type="sent", t=4),
    },
    "pictures_run_on": {
        "another SSRC": repack(2, 8, type="heard", t=4),
        "a hole": repack(3, 99, type="heard", t=9.25),
        "time goes back": repack(4, 0, type="heard", t=4),
        "picture ids jump": repack(5, 99, type="heard", t=4),
    },
    "watch_is_obeyed": {
        "a tile too many": change({"tiles": 0}, do="watch"),
        "a tile too few": change({"tiles": 1}, do="watch"),
        "no talker on a thin link": both(change({"uplink_kbps": 3000}, type="call"),
                                         drop(type="heard")),
        "a small pin": repack(3, 1, type="sent"),
        "over the cap": change({"max_kbps": 5}, do="watch", pin=["ada"]),
    },
    "showing_is_true": {
        "unsaid": drop(event="showing"),
        "unseen": drop(type="heard"),
        "another size": repack(3, 1, type="sent"),
    },
}

PLANTED_BEHIND_A_CUT: dict[str, dict[str, Plant]] = {
    "mute_reaches_receivers": {"heard": hear(6, CY, "1 at 6")},
    "kick_binds_who_knows": {"it hears": hear(13, BO, "0 at 13"),
                             "it is heard": hear(13, ADA, "1 at 13")},
    "outlives_a_disk": {"7 s without events": drop(kind="chat")},
}

SAMPLES = {check: (make, faults) for make, planted in (
    (sample_record, PLANTED), (pair_record, PLANTED_IN_A_PAIR),
    (divided_record, PLANTED_IN_A_DIVIDED_CALL), (gallery_record, PLANTED_IN_A_GALLERY),
    (cut_record, PLANTED_BEHIND_A_CUT))
    for check, faults in planted.items()}

PLANTED_IN_A_HELD_LEAVE: dict[str, Plant] = {
    "a short silence": retime(13, type="fault"),
    "no silence": drop(type="fault"),
    "another's silence": change({"names": ["cy"]}, type="fault"),
    "the host had company": add(entry("started", 0, run=3, name="cy", seat=CY, max_children=3,
                                      state="new")),
    "logged after the return": retime(46.001, type="request", text="before"),
    "applied after the call was whole": retime(50.1, kind="leave"),
    "applied long after the rest": retime(48, kind="leave"),
    "twice for one silence": lambda record: drop(text="after")(record) + [
        event(46.008, ADA, "applied", index=6, kind="leave", **{"from": "bo"})],
}


@pytest.mark.parametrize("check", CHECKS)
def test_a_sound_record_passes(check: Callable[..., None]) -> None:
    make, faults = SAMPLES[check.__name__]
    tally = verdict(make(), check.__name__)
    assert tally.cases and not tally.broken and not tally.unjudged
    assert faults, "it has no planted fault"


@pytest.mark.parametrize("check, fault", [(check, fault) for check, (_, faults) in SAMPLES.items()
                                          for fault in faults])
def test_a_planted_fault_is_caught(check: str, fault: str) -> None:
    make, faults = SAMPLES[check]
    assert verdict(make(), check, faults[fault]).broken


def test_thin_uplinks_excuse_video_and_not_audio() -> None:
    thin = change({"uplink_kbps": 3000}, type="call")
    assert not verdicts(thin, PLANTED["nothing_lost"]["video"])["nothing_lost"].broken
    assert verdicts(thin, PLANTED["nothing_lost"]["audio"])["nothing_lost"].broken


def test_a_mute_binds_only_those_whom_it_has_reached() -> None:
    assert not verdict(sample_record(), "mute_holds", unheeded_mute(ADA, BO, CY)).broken


@pytest.mark.parametrize("t, answer, broken", [
    (12.5, {"event": "refused", "why": "only another moderator can lift this mute"}, False),
    (13.5, {"event": "refused", "why": "only another moderator can lift this mute"}, True),
    (12.5, {"event": "refused", "why": "not a moderator"}, True),
    (12.9, {"event": "acked", "index": 8}, True)])
def test_only_anothers_mute_binds_a_moderator(t: float, answer: Json, broken: bool) -> None:
    asked = add(entry("request", 1, run=ADA, line={"do": "promote", "request": 1, "target": "bo"}),
                entry("request", t, run=BO, line={"do": "unmute", "request": 1, "target": "bo"}),
                entry("event", t + 0.1, run=BO, line={"request": 1, **answer}))
    assert bool(verdict(sample_record(), "moderators_only", asked).broken) == broken


def test_one_of_three_voters_may_wait_only_while_the_third_is_listed() -> None:
    late = retime(14.1, event="acked", index=2)
    third = add(
        entry("started", 0, run=6, name="cy", seat=CY, max_children=3, state="new"),
        event(0, 6, "stats", voter=True), entry("signal", 6, run=6, signal="KILL"),
        entry("exited", 6, run=6, code=-9, stderr=""),
        event(0, ADA, "applied", index=1, kind="join", **{"from": "cy"}))
    dropped = add(event(6.5, ADA, "applied", index=2, kind="leave", **{"from": "cy"}))
    assert not verdict(pair_record(), "outlives_its_fellow", late, third).broken
    assert verdict(pair_record(), "outlives_its_fellow", late, third, dropped).broken


def test_a_dead_third_voter_excuses_nothing_once_the_keeper_could_take_its_seat() -> None:
    late = retime(14.1, event="acked", index=2)
    long_dead = add(
        entry("started", -3, run=6, name="cy", seat=CY, max_children=3, state="new"),
        event(-3, 6, "stats", voter=True), entry("signal", -2, run=6, signal="KILL"),
        entry("exited", -2, run=6, code=-9, stderr=""),
        event(0, ADA, "applied", index=1, kind="join", **{"from": "cy"}))
    together = retime(0.5, run=2, t=5)
    outage = add(entry("fault", 2, until=4, kind="no_rendezvous", names=[]))
    faults = late, long_dead
    assert not verdict(pair_record(), "outlives_its_fellow", *faults).broken
    assert verdict(pair_record(), "outlives_its_fellow", *faults, together).broken
    assert not verdict(pair_record(), "outlives_its_fellow", *faults, together, outage).broken


@pytest.mark.parametrize("kind, settled, broken", [
    ("divide_in", 8, False), ("divide_in", 10, True),
    ("divide_out", 8, True), ("divide", 8, True)])
def test_only_a_part_that_is_heard_may_learn_what_the_majority_settled(
        kind: str, settled: float, broken: bool) -> None:
    tally = verdict(divided_record(), "minority_settles_nothing", retime(9, event="acked"),
                    change({"kind": kind}, kind="divide"),
                    add(event(settled, BO, "applied", index=1, kind="chat", text="held")))
    assert bool(tally.broken) == broken


def test_an_order_may_pass_chat_that_waits() -> None:
    assert not verdict(sample_record(), "senders_order", overtaken(12.1)).broken


def test_a_held_leave_may_be_applied_after_the_member_is_connected() -> None:
    assert not held_leave_findings()


@pytest.mark.parametrize("fault", PLANTED_IN_A_HELD_LEAVE)
def test_a_late_leave_without_cause_is_caught(fault: str) -> None:
    found = held_leave_findings(PLANTED_IN_A_HELD_LEAVE[fault])
    assert len(found) == 1 and found[0].startswith("bo was dropped")


def test_saying_disconnected_keeps_the_promise_only_within_6_s() -> None:
    for said, broken in ((26.9, False), (27.1, True)):
        tally = verdicts(deafen(21, 8), add(event(said, BO, "state", state="disconnected")))
        assert bool(tally["recovers_or_says_so"].broken) == broken


def test_a_stall_explains_only_its_own_length() -> None:
    stall = add(entry("stall", 3, until=3.2, who="recorder"))
    explained = verdicts(deafen(3, 0.4), stall)["planned_gap"]
    assert explained.unjudged and not explained.broken
    assert verdicts(deafen(3, 0.5), stall)["planned_gap"].broken


@pytest.mark.parametrize("seat, direction, until, moved_at, broken", [
    (BO, "down", 3.3, 99, False), (ADA, "up", 3.3, 99, False),
    (BO, "down", 3.1, 99, True),  # The burst is too short to explain it.
    (DI, "up", 3.5, 99, True),
    (DI, "up", 3.5, 2.9, True),  # Only the move put di in the way.
    (DI, "up", 3.5, 2, False)])
def test_a_burst_explains_only_what_would_have_been_lost_without_the_handoff(
        seat: int, direction: str, until: float, moved_at: float, broken: bool) -> None:
    tally = verdicts(deafen(3, 0.5), change({"burst_ms": 100}, type="episode"),
                     add(entry("burst", 3, seat=seat, direction=direction, until=until),
                         event(moved_at, BO, "parent", name="di", generation=[2, 3])))
    assert bool(tally["planned_gap"].broken) == broken
