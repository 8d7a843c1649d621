"""A planned handoff interrupts media for under 300 ms, and a failed one changes nothing."""

import time

from harness import Call, ImpairedNetwork, Peer, Profile, now
from harness.clock import PATIENCE_S
from harness.media import RECOVERY_LIMIT_S
from harness.meeting import Meeting, assert_whole
from harness.strikes import Strike, kill, move_someone, possible_moves, some_relay, transfer_host

PLANNED_LIMIT_MS = 300
WINDOW_S = 2


def assert_barely_interrupted(meeting: Meeting, strike: Strike) -> None:
    gaps = strike.gaps_ms(meeting.call, meeting.floor, now() - strike.at + WINDOW_S)
    assert max(gaps.values()) < PLANNED_LIMIT_MS, gaps


def harmless_move(meeting: Meeting) -> tuple[Peer, Peer]:
    """A peer, and a possible parent that neither it nor the speaker depends on."""
    call = meeting.call
    return next(
        (mover, target)
        for mover, target in possible_moves(call)
        if {mover, meeting.speaker}.isdisjoint(call.subtree(target))
    )


def test_moves_and_transfers_at_20_percent_loss(call: Call, network: ImpairedNetwork) -> None:
    network.impair(loss=0.2, delay_ms=10)
    meeting = Meeting(call)
    assert_barely_interrupted(meeting, move_someone(call, meeting.floor))
    assert_barely_interrupted(meeting, transfer_host(call))
    meeting.assert_whole()


def test_a_relay_and_then_the_host_hand_over_on_sigterm(call: Call) -> None:
    meeting = Meeting(call, size=9)
    for leaver in some_relay(call, meeting.floor), call.host():
        stopped_at = leaver.stop()
        assert leaver.run.process.wait(timeout=30) == 0
        assert_barely_interrupted(meeting, Strike(stopped_at, call.live()))
        meeting.speaker.wait_for_member("leave", leaver)
    meeting.assert_whole()


def test_a_move_to_an_unreachable_peer_keeps_the_old_parent(
    call: Call, network: ImpairedNetwork
) -> None:
    meeting = Meeting(call)
    mover, target = harmless_move(meeting)
    strike = Strike(now(), [mover])
    cut = network.partition([target], one_way=True)

    assert mover.request("move", to=target.name).answer()["event"] == "refused"
    assert_barely_interrupted(meeting, strike)
    assert mover.events("parent", since=strike.at, name=target.name) == []
    network.heal(cut)
    meeting.assert_whole()


def test_two_peers_that_move_under_each_other_form_no_loop(call: Call) -> None:
    meeting = Meeting(call)
    moves = possible_moves(call)
    left, right = next((a, b) for a, b in moves if (b, a) in moves)
    strike = Strike(now(), call.live())

    requests = [left.request("move", to=right.name), right.request("move", to=left.name)]
    for request in requests:
        request.answer()
    assert_barely_interrupted(meeting, strike)
    meeting.assert_whole()


def test_a_child_whose_new_parent_dies_at_once_moves_on(call: Call) -> None:
    meeting = Meeting(call)
    mover, target = harmless_move(meeting)
    mover.request("move", to=target.name).acked()
    strike = kill(call, meeting.floor, target)

    meeting.assert_whole()
    assert max(strike.gaps_ms(call, meeting.floor, WINDOW_S).values()) < 1000 * RECOVERY_LIMIT_S


def test_a_transfer_to_a_sleeping_peer_leaves_the_host_in_place(call: Call) -> None:
    meeting = Meeting(call)
    host = call.host()
    sleeper = meeting.bystander(*call.relays())
    strike = Strike(sleeper.pause(), [peer for peer in call.live() if peer is not sleeper])

    assert host.request("transfer_host", to=sleeper.name).answer()["event"] == "refused"
    assert_barely_interrupted(meeting, strike)
    assert call.host() is host
    sleeper.resume()
    meeting.assert_whole()


def test_thirty_peers_ask_for_eight_slots_at_once(call: Call) -> None:
    host = call.add(max_children=4)
    crowd = call.gather(30, max_children=4)
    floor = call.speak(host, Profile(video_kbps=100))
    (candidate,) = call.gather(1, max_children=8)
    assert_whole(call, floor)
    time.sleep(2)  # for everyone to find a path to the newcomer

    began_at = now()
    movers = [peer for peer in crowd if candidate not in call.subtree(peer)]
    requests = [peer.request("move", to=candidate.name) for peer in movers]
    while not all(request.answers for request in requests):
        stats = candidate.stats()
        assert len(stats["children"]) + stats["reserved"] <= 8
        assert now() < began_at + PATIENCE_S

    assert len(candidate.stats()["children"]) == 8
    gaps = call.gaps_ms(floor, call.live(), began_at, now() - began_at + 1)
    assert max(gaps.values()) < PLANNED_LIMIT_MS, gaps
    assert_whole(call, floor)


def test_the_host_role_moves_to_a_clearly_better_newcomer(call: Call) -> None:
    peers = call.gather(4, uplink_kbps=4000)
    floor = call.speak(peers[1])
    call.wait_for_media(floor)

    joined_at = now()
    fibre = call.add(uplink_kbps=500_000)
    fibre.wait_for("host", name=fibre.name)
    gaps = call.gaps_ms(floor, peers, joined_at, now() - joined_at + 1)
    assert max(gaps.values()) < PLANNED_LIMIT_MS, gaps
    assert_whole(call, floor)
