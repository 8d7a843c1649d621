"""Whoever is cut off says so within 6 s, acknowledges nothing, and comes back by itself."""

import time

import pytest

from harness import Call, ImpairedNetwork, Peer, now, wait_until
from harness.media import RECOVERY_LIMIT_S
from harness.meeting import Meeting


def assert_says_disconnected(peer: Peer, cut_at: float) -> None:
    assert peer.wait_for("state", cut_at, state="disconnected")["at"] - cut_at < RECOVERY_LIMIT_S


@pytest.mark.parametrize("one_way", [False, True])
def test_the_host_is_cut_off(call: Call, network: ImpairedNetwork, one_way: bool) -> None:
    meeting = Meeting(call)
    old_host = call.host()
    others = [peer for peer in call.live() if peer is not old_host]
    partition = network.partition([old_host], one_way)
    cut_at = now()
    stranded = old_host.chat()

    meeting.speaker.chat().acked()
    gaps = call.gaps_ms(meeting.floor, others, cut_at)
    assert max(gaps.values()) < 1000 * RECOVERY_LIMIT_S, gaps
    assert_says_disconnected(old_host, cut_at)
    assert [answer for answer in stranded.answers if answer["event"] == "acked"] == []

    network.heal(partition)
    meeting.assert_whole()


def test_a_minority_misses_no_event_once_it_is_back(call: Call, network: ImpairedNetwork) -> None:
    meeting = Meeting(call)
    first = meeting.bystander()
    second = meeting.bystander(first)
    partition = network.partition([first, second])
    cut_at = now()

    missed = meeting.speaker.chat().acked()["index"]
    for peer in first, second:
        assert_says_disconnected(peer, cut_at)
    network.heal(partition)
    for peer in first, second:
        peer.wait_for("applied", index=missed)
    meeting.assert_whole()


def test_a_member_that_reaches_only_its_parent_takes_full_part(
    call: Call, network: ImpairedNetwork
) -> None:
    host, *_ = call.gather(5, max_children=2)
    wait_until(lambda: len(call.children(host)) == 2, "the host to be full")
    leaf, _ = call.gather(2, max_children=0)
    assert leaf.parent_name != host.name
    network.confine(leaf, to=call.peers[leaf.parent_name or ""])
    cut_at = now()

    while now() < cut_at + 8:
        leaf.wait_for("applied", timeout_s=2, index=host.chat().acked()["index"])
        leaf.chat().acked(timeout_s=RECOVERY_LIMIT_S)
        time.sleep(0.5)
    assert not leaf.events("state", cut_at, state="disconnected")

    host.request("kick", target=leaf.name).acked()
    leaf.wait_for("state", timeout_s=2, state="kicked")


def test_everyone_is_cut_off_from_everyone(call: Call, network: ImpairedNetwork) -> None:
    meeting = Meeting(call, size=5)
    blackout = network.impair(loss=1)
    cut_at = now()
    for peer in meeting.peers:
        assert_says_disconnected(peer, cut_at)

    network.heal(blackout)
    meeting.assert_whole()
