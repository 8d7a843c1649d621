"""Relays and hosts die or sleep without a word. Media is back within 6 s, and no event is lost."""

import os
import time

import pytest

from harness import Call, ImpairedNetwork, Request, now, wait_until
from harness.media import RECOVERY_LIMIT_S
from harness.meeting import Meeting
from harness.strikes import Strike, kill, some_relay


def chat_for(call: Call, seconds: float) -> list[Request]:
    """Keeps messages from everyone in flight."""
    requests = []
    end = now() + seconds
    while now() < end:
        requests += [peer.chat() for peer in call.live()]
        time.sleep(0.25)
    return requests


def assert_recovers(meeting: Meeting, strike: Strike) -> None:
    call = meeting.call
    call.settle(peer for peer in call.live() if not peer.paused)
    call.wait_for_media(meeting.floor, strike.affected)
    gaps = strike.gaps_ms(call, meeting.floor, now() - strike.at)
    assert max(gaps.values()) < 1000 * RECOVERY_LIMIT_S, gaps


@pytest.mark.parametrize("loss", [0, 0.2])
def test_a_relay_and_then_the_host_are_killed_amid_chat(
    call: Call, network: ImpairedNetwork, loss: float
) -> None:
    network.impair(loss=loss, delay_ms=20)
    meeting = Meeting(call, size=9)
    for choose in lambda: some_relay(call, meeting.floor), call.host:
        chat_for(call, 0.5)
        victim = choose()
        in_flight = [peer.chat() for peer in call.live() if peer is not victim]
        # Every survivor is judged, since the victim's children may have moved after it was chosen.
        strike = Strike(kill(call, meeting.floor, victim).at, call.live())
        in_flight += chat_for(call, 0.5)
        assert_recovers(meeting, strike)
        for request in in_flight:
            request.acked()
    meeting.assert_whole()


def test_the_dead_are_announced_as_gone_within_a_minute(call: Call) -> None:
    meeting = Meeting(call, size=6)
    dead = [meeting.bystander(), call.host()]
    for victim in dead:
        victim.kill()
        meeting.assert_whole()
    for victim in dead:
        meeting.speaker.wait_for_member("leave", victim, timeout_s=60)
    meeting.assert_whole()


def test_a_host_that_wakes_after_being_replaced_does_no_harm(call: Call) -> None:
    meeting = Meeting(call)
    sleeper = call.host()
    others = [peer for peer in call.live() if peer is not sleeper]
    strike = Strike(sleeper.pause(), others)
    unread = sleeper.chat()
    assert_recovers(meeting, strike)
    meeting.speaker.chat().acked()

    woke_at = now()
    sleeper.resume()
    unread.answer()
    meeting.assert_whole()
    gaps = call.gaps_ms(meeting.floor, others, woke_at, now() - woke_at)
    assert max(gaps.values()) < 300, gaps


def test_a_sleeping_relay_loses_its_children_and_comes_back(call: Call) -> None:
    meeting = Meeting(call, size=9)
    sleeper = some_relay(call, meeting.floor)
    below = call.subtree(sleeper)[1:]
    assert_recovers(meeting, Strike(sleeper.pause(), below))
    assert call.children(sleeper) == []

    sleeper.resume()
    meeting.assert_whole()


@pytest.mark.parametrize("who", ["speaker", "host", "backup"])
def test_nobody_hears_what_waited_in_a_frozen_peers_sockets(call: Call, who: str) -> None:
    meeting = Meeting(call, size=5, max_children=8)
    host = call.host()

    def standbys() -> list[str]:
        return [name for peer in call.children(host) if (name := peer.stats()["standby"])]

    backup = call.peers[wait_until(standbys, "a standby")[0]]
    sleeper = {"speaker": meeting.speaker, "host": host, "backup": backup}[who]
    # A stop between a packet's last check and its sending leaves that packet in hand.
    in_hand_from = sleeper.pause() - 0.1
    os.waitid(os.P_PID, sleeper.run.process.pid, os.WSTOPPED | os.WNOWAIT)
    frozen_at = now()
    time.sleep(3)
    if sleeper is backup:
        host.kill()
    sleeper.resume()
    time.sleep(3)

    delays = [each.delay_s for peer in call.live() for each in peer.arrivals(meeting.floor)
              if not in_hand_from <= each.packet.sent_at <= frozen_at]
    assert delays and max(delays) < 2
