"""A bot that resumes with `--after` is told all that a bot which kept running was told."""

import json
from itertools import pairwise

import pytest

from harness import Call, Event, Peer, wait_until
from harness.owner import run
from tests.owner.test_owner import connected


def outgrow_a_snapshot(author: Peer) -> int:
    """Returns the last line's index."""
    lines = [author.request("chat", text=850 * "x") for _ in range(470)]
    return int([line.acked() for line in lines][-1]["index"])


def leave(peer: Peer) -> None:
    peer.stop()
    peer.run.process.wait()


def resume(call: Call, bot: Peer, after: int) -> list[Event]:
    bot.launch([call.program, "join", call.invite, "--json", "--service", "--after", after,
                "--state-dir", bot.state_dir, "--identity", bot.identity])
    wait_until(lambda: bot.run.latest.get("live"), "the mark", 60)
    return list(bot.run.events)


@pytest.mark.parametrize("was_present", [True, False])
def test_a_deletion_among_the_missed_events_is_told_once(call: Call, was_present: bool) -> None:
    [ada] = call.gather(1)
    bot = connected(call.add("bot", service=True))
    held = ada.request("chat", text="a private address").acked()["index"]
    bot.wait_for("applied", index=held)
    if not was_present:
        leave(bot)
    ada.request("delete_chat").acked()
    outgrow_a_snapshot(ada)
    last = ada.chat().acked()["index"]
    if was_present:
        bot.wait_for("applied", index=last)
        leave(bot)

    lines = resume(call, bot, held)

    [deletion] = [line for line in lines if line["event"] == "chat_deleted"]
    assert held <= deletion["through"] < last - 470
    leave(bot)
    assert not [line for line in resume(call, bot, last) if line["event"] == "chat_deleted"]
    leave(bot)
    assert "chat_deleted" not in run("events", "--state-dir", bot.state_dir)[1]


def test_the_indexes_that_a_reopening_skips_are_told_from_the_folder_too(call: Call) -> None:
    [ada] = call.gather(1)
    ada.chat().acked()
    call.rendezvous.kill()
    [folder] = [file.parent for file in call.folder.rglob("keeper.db")]
    assert run("rendezvous", "--listen=127.0.0.1:0", "--state-dir", folder, "--restore")[0] == 0
    call.rendezvous.launch()
    ada.wait_for("forgotten", 0, 60, by_reopening=True)
    outgrow_a_snapshot(ada)
    leave(ada)
    stored = [json.loads(line) for line in
              run("events", "--state-dir", ada.state_dir)[1].splitlines()]
    minutes = call.folder / "minutes.jsonl"
    minutes.write_text(run("export", "--state-dir", ada.state_dir, "--identity", ada.identity)[1])
    assert json.loads(run("verify", minutes, "--json")[1])["forgotten"] == 0

    for lines in stored, resume(call, ada, 1):
        assert sum("by_reopening" in line for line in lines) == 1
        spans = [(line.get("first") or line["index"], line.get("last") or line["index"])
                 for line in lines if line["event"] in ("applied", "forgotten")]
        assert all(later[0] == earlier[1] + 1 for earlier, later in pairwise(spans))
