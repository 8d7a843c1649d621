"""A request that a program sends again, under its id, to the next run of its peer."""

import json
import resource
import shutil
from pathlib import Path

import pytest

from harness import Call, Event, Peer, now
from harness.clock import PATIENCE_S

VOTE: Event = {"do": "post", "request": "vote-17", "body": "aye"}


def send(peer: Peer, line: Event) -> float:
    since = now()
    peer.write(json.dumps(line).encode() + b"\n")
    return since


def acked(peer: Peer, line: Event) -> Event:
    return peer.wait_for("acked", send(peer, line), request=line["request"])


def crash(call: Call, peer: Peer) -> None:
    peer.kill()
    call.restart(peer)


def indexes(reader: Peer, author: Peer, **fields: object) -> list[int]:
    reader.wait_for("applied", index=author.chat().acked()["index"])
    return [event["index"] for event in reader.events("applied", 0, **fields)]


def vote_unread(call: Call) -> tuple[Peer, Peer, int]:
    """The host, a bot whose output the test must read by itself, and the index of its vote."""
    (ada,) = call.gather(1)
    bot = call.add("bot", read_output=False)
    send(bot, VOTE)
    return ada, bot, ada.wait_for("applied", kind="post")["index"]


def index_of_next_runs_vote(call: Call, bot: Peer) -> int:
    bot.run.process.wait(PATIENCE_S)
    call.restart(bot)
    return int(acked(bot, VOTE)["index"])


@pytest.mark.parametrize("line", [VOTE, {"do": "chat", "request": 17, "text": "aye"}])
def test_a_retry_after_a_crash_gets_the_first_answer(call: Call, line: Event) -> None:
    ada, bot = call.gather(2)
    index = acked(bot, line)["index"]
    for _ in range(2):
        crash(call, bot)
        assert acked(bot, line)["index"] == index
    content = {key: line[key] for key in ("body", "text") if key in line}
    assert indexes(ada, bot, **content) == [index]


def test_a_retried_order_does_not_undo_what_came_after_it(call: Call) -> None:
    chair, bo = call.gather(2)
    mute = {"do": "mute", "request": "m", "target": "bo"}
    index = acked(chair, mute)["index"]
    chair.request("unmute", target="bo").acked()
    crash(call, chair)
    assert acked(chair, mute)["index"] == index
    assert indexes(bo, chair, kind="mute") == [index]


def test_a_retry_is_known_though_the_next_run_starts_after_its_event(call: Call) -> None:
    ada, bot = call.gather(2, uplink_kbps=100_000)
    index = acked(bot, VOTE)["index"]
    [ada.request("chat", text="x" * 900) for _ in range(450)][-1].acked(60)
    bot.chat().acked()
    since = now()
    crash(call, bot)
    assert acked(bot, VOTE)["index"] == index
    assert indexes(ada, bot, kind="post") == [index]
    assert not bot.events("applied", since, index=index)


def test_a_request_that_the_crash_cut_off_takes_effect_at_its_retry(call: Call) -> None:
    ada, bot = call.gather(2)
    ada.kill()  # the host
    send(bot, VOTE)
    bot.stats()
    crash(call, bot)
    call.restart(ada)
    assert [acked(bot, VOTE)["index"]] == indexes(ada, bot, kind="post")


def test_a_retry_is_known_after_only_the_reader_crashed(call: Call) -> None:
    ada, bot, index = vote_unread(call)
    assert bot.run.process.stdout
    bot.run.process.stdout.close()
    ada.chat()
    assert index_of_next_runs_vote(call, bot) == index


def test_a_program_that_counts_from_one_again_is_not_retrying(call: Call) -> None:
    _, bot = call.gather(2)
    lines = [VOTE | {"request": 1}, VOTE | {"request": 2}, VOTE]
    before = [acked(bot, line)["index"] for line in lines]
    crash(call, bot)
    after = [acked(bot, line)["index"] for line in lines]
    assert before[2] == after[2] < after[0] < after[1]


def test_ids_are_free_again_after_a_run_that_left_in_good_order(call: Call) -> None:
    _, bot = call.gather(2)
    index = acked(bot, VOTE)["index"]
    bot.stop()
    assert index_of_next_runs_vote(call, bot) > index


def test_ids_are_free_again_though_the_program_exits_as_it_sends_leave(call: Call) -> None:
    ada, bot, index = vote_unread(call)
    ada.pause()  # so that the leave takes a while
    send(bot, {"do": "leave"})
    send(bot, {"do": "stats"})
    assert bot.run.process.stdout
    next(line for line in bot.run.process.stdout if b'"stats"' in line)
    bot.run.process.stdout.close()
    ada.resume()
    assert index_of_next_runs_vote(call, bot) > index


def test_a_program_may_retry_first_and_then_count_from_one(call: Call) -> None:
    _, bot = call.gather(2)
    before = [acked(bot, VOTE | {"request": number})["index"] for number in (1, 2)]
    crash(call, bot)
    assert acked(bot, VOTE | {"request": 2})["index"] == before[1]
    assert acked(bot, VOTE | {"request": 1})["index"] > before[1]


def test_a_stored_line_that_is_retried_in_an_outage_is_not_shown_again(call: Call) -> None:
    ada, bot = call.gather(2)
    line = {"do": "chat", "request": "aye", "text": "aye"}
    index = acked(bot, line)["index"]
    bot.chat().acked()
    call.rendezvous.kill()
    crash(call, bot)
    assert acked(bot, line)["index"] == index
    ada.wait_for("unsaved", text=bot.chat().line["text"])
    assert not ada.events("unsaved", text="aye")


def test_a_retry_that_took_effect_is_not_refused_though_its_run_is(call: Call) -> None:
    ada, bot = call.gather(2)
    acked(bot, VOTE)
    bot.kill()
    ada.request("kick", target=bot.name).acked()
    ada.pause()  # so that the retry comes before the refusal
    call.rendezvous.kill()
    call.restart(bot)
    since = send(bot, VOTE)
    bot.stats()
    ada.resume()
    call.rendezvous.launch()
    bot.wait_for("state", since, state="kicked")
    assert bot.events("acked", since) or bot.events("unknown", since)


def test_a_wrong_request_is_refused_though_the_run_has_not_caught_up(call: Call) -> None:
    (bot,) = call.gather(1)
    call.rendezvous.kill()
    crash(call, bot)
    assert bot.request("chat", text="x" * 901).answer()["event"] == "refused"


def test_a_retry_is_known_though_the_crashed_readers_peer_was_then_stopped(call: Call) -> None:
    ada, bot, index = vote_unread(call)
    assert bot.run.process.stdout
    next(line for line in bot.run.process.stdout if b'"acked"' in line)
    bot.run.process.stdout.close()
    bot.stop()
    assert index_of_next_runs_vote(call, bot) == index


def test_a_retried_change_of_council_does_not_undo_a_later_one(call: Call) -> None:
    (chair,) = call.gather(1)
    change = {"do": "set_council", "request": "c", "council": "members"}
    acked(chair, change)
    chair.request("set_council", council="servers").acked()
    crash(call, chair)
    acked(chair, change)
    assert chair.stats()["council"] == "servers"


def test_a_retry_is_not_refused_while_its_first_entry_may_yet_be_stored(call: Call) -> None:
    ada, _, bot = call.gather(3)
    bot.chat().acked()
    call.rendezvous.kill()
    send(bot, VOTE)
    ada.wait_for("unsaved", text=bot.chat().line["text"])
    crash(call, bot)
    since = send(bot, VOTE)
    ada.wait_for("unsaved", text=bot.chat().line["text"])  # the others have vouched for it
    bot.stop()
    bot.wait_for("unknown", since, request=VOTE["request"])


def test_a_retried_change_of_council_is_not_acknowledged_before_it_holds(call: Call) -> None:
    chair, bo, *_ = call.gather(4)
    chair.request("promote", target="bo").acked()
    chair.request("set_council", council="members").acked()
    call.wait_for_voters(3)
    call.rendezvous.kill()
    change = {"do": "set_council", "request": "c", "council": "servers"}
    send(chair, change)
    chair.chat().acked()
    crash(call, chair)
    since = send(chair, change)
    chair.chat().acked()
    bo.request("set_council", council="members").acked()
    chair.wait_for("refused", since, request="c")


def test_a_retry_is_known_after_a_leave_that_could_not_print_the_answer(call: Call) -> None:
    (ada,) = call.gather(1)
    bot = call.add("bot", read_output=False)
    ada.wait_for("applied", kind="join", index=2)
    [ada.request("chat", text="x" * 900) for _ in range(100)][-1].acked(60)
    send(bot, VOTE)
    index = ada.wait_for("applied", kind="post")["index"]
    bot.stop()
    assert index_of_next_runs_vote(call, bot) == index


def test_ids_are_free_again_though_the_reader_was_behind_on_chat(call: Call) -> None:
    ada, bot, index = vote_unread(call)
    [ada.request("chat", text="x" * 900) for _ in range(200)][-1].acked(60)
    bot.stop()
    assert index_of_next_runs_vote(call, bot) > index


@pytest.mark.parametrize("whose", [{}, {"target": "bo"}])
def test_a_hand_stays_down_when_its_raising_and_lowering_are_both_retried(
    call: Call, whose: Event
) -> None:
    ada, bot = call.gather(2)
    lines = [{"do": "hand", "request": str(up), "raised": up} for up in (True, False)]
    lines[1] |= whose
    for line in lines:
        acked(bot, line)
    crash(call, bot)
    raised, lowered = (acked(bot, line)["index"] for line in lines)
    assert raised < lowered == indexes(ada, bot, kind="hand_lowered")[-1]


def test_a_line_that_both_runs_sent_in_an_outage_is_not_called_lost(call: Call) -> None:
    ada, bo, bot = call.gather(3)
    bot.chat().acked()
    call.rendezvous.kill()
    line = {"do": "chat", "request": "aye", "text": "aye"}
    ada.wait_for("unsaved", send(bot, line), text="aye")
    crash(call, bot)
    since = send(bot, line)
    bo.wait_for("unsaved", since, text="aye", fate="waiting")
    call.rendezvous.launch()
    index = bot.wait_for("acked", since, request="aye")["index"]
    assert indexes(bo, bot, text="aye") == [index]
    assert not bo.events("unsaved", fate="lost")
    saved_at = [event["at"] for event in bo.events("unsaved", fate="saved", text="aye")]
    assert len(saved_at) == len(bo.events("unsaved", fate="waiting", text="aye"))
    assert max(saved_at) <= bo.wait_for("applied", index=index)["at"]


def test_a_count_from_one_is_new_in_an_old_copy_of_the_folder(call: Call, tmp_path: Path) -> None:
    _, bot = call.gather(2)
    bot.chat().acked()
    bot.kill()
    copy = shutil.copytree(bot.state_dir, tmp_path / "copy")
    call.restart(bot)
    index = acked(bot, VOTE | {"request": 1})["index"]
    bot.kill()
    shutil.rmtree(bot.state_dir)
    shutil.copytree(copy, bot.state_dir)
    call.restart(bot)
    acked(bot, VOTE)  # so it has caught up
    assert acked(bot, VOTE | {"request": 1})["index"] > index


def test_a_retry_is_known_though_the_disk_failed_as_its_count_began(call: Call) -> None:
    _, bot = call.gather(2)
    bot.chat().acked()
    resource.prlimit(bot.run.process.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    index = [acked(bot, VOTE | {"request": number})["index"] for number in (1, 2)][-1]
    crash(call, bot)
    assert acked(bot, VOTE | {"request": 2})["index"] == index


@pytest.mark.parametrize("disk_recovers", [False, True])
def test_a_count_that_begins_anew_after_a_crash_waits_for_the_disk(
    call: Call, disk_recovers: bool,
) -> None:
    ada, bot = call.gather(2)
    crash(call, bot)
    bot.chat().acked()
    limit = (bot.run.process.pid, resource.RLIMIT_FSIZE)
    resource.prlimit(*limit, (0, resource.RLIM_INFINITY))
    since = now()
    for number in 1, 2:
        send(bot, VOTE | {"request": number})
    bot.wait_for("warning", since)
    if disk_recovers:
        resource.prlimit(*limit, (resource.RLIM_INFINITY, resource.RLIM_INFINITY))
        bot.wait_for("acked", since, request=2)
    ada.chat().acked()
    crash(call, bot)
    for number in 2, 3:
        acked(bot, VOTE | {"request": number})
    assert len(indexes(ada, bot, kind="post")) == (3 if disk_recovers else 2)


def test_a_retried_deletion_is_not_refused_though_a_new_one_would_be(call: Call) -> None:
    chair, _ = call.gather(2)
    deletion = {"do": "delete_chat", "request": "d"}
    acked(chair, deletion)
    chair.request("set_council", council="members").acked()
    crash(call, chair)
    chair.chat().acked()
    acked(chair, deletion)


def test_a_peer_that_has_not_joined_does_not_call_a_member_unknown(call: Call) -> None:
    (ada,) = call.gather(1)
    ada.pause()
    call.rendezvous.kill()
    assert "not joined" in call.add("bo").request("transfer_host", to="ada").answer()["why"]


def test_a_newcomers_retry_is_known_though_its_disk_never_took_the_log(call: Call) -> None:
    (ada,) = call.gather(1)
    ada.request("door", to="lobby").acked()
    bot = call.add("bot")
    ada.wait_for("meeting", waiting=["bot"])
    send(bot, VOTE)
    resource.prlimit(bot.run.process.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    ada.request("admit", target="bot").acked()
    index = ada.wait_for("applied", kind="post")["index"]
    ada.request("delete_chat").acked()
    crash(call, bot)
    assert acked(bot, VOTE)["index"] == index
