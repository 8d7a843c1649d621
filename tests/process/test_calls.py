"""Calls of every size carry media and chat."""

import time

import pytest

from harness import Call, Profile, now
from harness.meeting import Meeting, assert_whole


def test_two_people_get_every_packet_of_each_other(call: Call) -> None:
    ada, bo = call.gather(2)
    floors = {bo: call.speak(ada), ada: call.speak(bo)}
    for floor in floors.values():
        call.wait_for_media(floor)
    start = now()
    time.sleep(2)
    end = now()
    time.sleep(0.5)

    for listener, floor in floors.items():
        heard = {packet for _, packet in listener.arrivals(floor)}
        sent = {packet for packet in floor.sent if start < packet.sent_at < end}
        assert len(sent) > 200 and sent <= heard
    assert_whole(call, floors[bo])


def test_everyone_hears_three_speakers_at_once(call: Call) -> None:
    peers = call.gather(8, max_children=3)
    floors = [call.speak(peer, Profile(video_kbps=300)) for peer in peers[::3]]
    for floor in floors:
        assert_whole(call, floor)


def test_the_host_of_two_leaves_the_call_to_the_other(call: Call) -> None:
    ada, bo = call.gather(2)
    ada.stop()
    ada.wait_for("state", state="left")
    bo.wait_for("host", name="bo")
    bo.chat().acked()

    call.add()
    assert_whole(call, call.speak(bo))


def test_sixty_people_hear_the_speaker_and_outlive_their_host(call: Call) -> None:
    peers = call.gather(60)
    floor = call.speak(peers[-1], Profile(video_kbps=100))
    assert_whole(call, floor)

    call.host().kill()
    assert_whole(call, floor)


def test_nobody_feeds_more_children_than_its_uplink_or_cap_allows(call: Call) -> None:
    host = call.add(max_children=2)
    thin = call.gather(3, uplink_kbps=800)
    others = call.gather(4, max_children=3)
    assert_whole(call, call.speak(host))

    deadline = now() + 20  # the bitrate has to be measured before children are shed
    while any(call.children(peer) for peer in thin) and now() < deadline:
        time.sleep(0.1)
    assert [child for peer in thin for child in peer.stats()["children"]] == []
    assert len(host.stats()["children"]) <= 2
    assert all(len(peer.stats()["children"]) <= 3 for peer in others)


@pytest.mark.council("members")
def test_a_call_recovers_with_no_rendezvous_and_admits_once_it_is_back(call: Call) -> None:
    meeting = Meeting(call)
    call.rendezvous.kill()
    call.host().kill()
    meeting.assert_whole()

    call.rendezvous.launch()
    call.add()
    meeting.assert_whole()
