"""Mute and kick really stop media, and one member cannot spoil the call for the others."""

import json
import shutil
import signal
import time

import pytest

from harness import Call, Kind, Peer, now, wait_until
from harness.meeting import Meeting

# Events and media reach the harness by different ways, so their times differ a little.
SLACK_S = 0.2


def applied_everywhere(call: Call, index: int) -> float:
    return float(max(peer.wait_for("applied", index=index)["at"] for peer in call.live()))


def test_a_mute_stops_all_media_across_a_change_of_host_until_unmuted(call: Call) -> None:
    meeting = Meeting(call)
    moderator, speaker = meeting.moderator, meeting.speaker
    host = meeting.bystander()
    moderator.request("transfer_host", to=host.name).acked()

    index = moderator.request("mute", target=speaker.name).acked()["index"]
    muted_at = applied_everywhere(call, index)
    speaker.wait_for("microphone_off")
    speaker.switch_on()  # so that only the mute holds its media back
    time.sleep(1)
    host.kill()
    call.settle()
    time.sleep(1)
    for peer in call.live():
        assert not peer.arrivals(meeting.floor, since=muted_at + SLACK_S)

    moderator.request("unmute", target=speaker.name).acked()
    meeting.assert_whole()


@pytest.mark.parametrize("is_saved", [True, False])
def test_a_mute_that_is_lifted_at_once_leaves_a_programs_devices_off_until_it_asks(
    call: Call, is_saved: bool
) -> None:
    call.council = "servers"
    ada, bo = call.gather(2)
    floor = call.speak(bo)
    call.wait_for_media(floor)
    if not is_saved:
        call.rendezvous.kill()
        ada.wait_for("state", now(), state="disconnected")
    for order in "mute", "unmute":
        ada.request(order, target=bo.name)
    bo.wait_for("microphone_off", by=ada.name, all_devices=True)
    muted_at = now()
    time.sleep(4)
    assert not ada.arrivals(floor, since=muted_at + SLACK_S)
    bo.switch_on()
    wait_until(lambda: ada.arrivals(floor, since=muted_at + SLACK_S), "sound again")
    if not is_saved:  # the same mute does not strike again as it is stored
        call.rendezvous.launch()
        ada.chat().acked()
        bo.chat().acked()
    bo.stop()
    bo.run.process.wait()
    call.restart(bo)  # nor as the next run applies it again
    bo.chat().acked()
    assert len(bo.events("microphone_off")) == 1


def test_an_unattended_feed_is_silent_for_as_long_as_an_order_stands(call: Call) -> None:
    (ada,) = call.gather(1)
    (feed,) = call.gather(1, unattended=True)
    floor = call.speak(feed)
    call.wait_for_media(floor)

    def assert_silenced_by(order: str, **fields: object) -> None:
        index = ada.request(order, target=feed.name, **fields).acked()["index"]
        silent_from = applied_everywhere(call, index) + SLACK_S
        time.sleep(1.5)
        assert not [each for each in ada.arrivals(floor, since=silent_from)
                    if each.packet.kind is Kind.AUDIO]

    assert_silenced_by("mute", tracks=["microphone"])
    assert_silenced_by("mute")
    lifted_at = now()
    ada.request("unmute", target=feed.name).acked()
    wait_until(lambda: Kind.AUDIO in {each.packet.kind for each in ada.arrivals(floor, lifted_at)},
               "sound again")


def test_a_kicked_member_gets_and_sends_nothing_even_after_a_restart(call: Call) -> None:
    meeting = Meeting(call)
    kicked = meeting.bystander()
    its_floor = call.speak(kicked)
    call.wait_for_media(its_floor)

    index = meeting.moderator.request("kick", target=kicked.name).acked()["index"]
    kicked.wait_for("state", state="kicked")
    kicked_at = applied_everywhere(call, index) + SLACK_S
    kicked.kill()
    call.restart(kicked)
    secret = meeting.speaker.chat().acked()["index"]
    time.sleep(2)
    kicked.run.stopped_at = now()  # it may rightly have given up by itself

    assert not kicked.arrivals(meeting.floor, since=kicked_at)
    assert kicked.events("applied", index=secret) == []
    for peer in call.live():
        assert not peer.arrivals(its_floor, since=kicked_at)
    meeting.assert_whole()


def test_an_unbanned_member_hears_and_is_heard_again(call: Call) -> None:
    meeting = Meeting(call)
    moderator, guest = meeting.moderator, meeting.bystander()
    moderator.request("kick", target=guest.name).acked()
    guest.wait_for("state", state="kicked")
    guest.kill()
    assert moderator.stats()["banned"] == [guest.name]

    moderator.request("unban", target=guest.name).acked()
    call.restart(guest)
    call.settle()
    call.wait_for_media(call.speak(guest))
    meeting.assert_whole()
    assert moderator.stats()["banned"] == []
    assert "is banned" in moderator.request("unban", target=guest.name).answer()["why"]


def test_a_kick_keeps_the_person_out_and_nobody_else(call: Call) -> None:
    meeting = Meeting(call, size=6)
    moderator = meeting.moderator
    away, kicked = [peer for peer in meeting.peers if peer not in (moderator, meeting.speaker)][:2]
    away.kill()
    moderator.request("kick", target=kicked.name).acked()
    new_invite = moderator.wait_for("invite")["invite"]

    disguised = call.add("disguised")
    kicked.run.stopped_at = disguised.run.started_at
    disguised.wait_for("state", state="waiting")
    moderator.wait_for("meeting", waiting=["disguised"])
    moderator.request("turn_away", target="disguised").acked()
    assert disguised.run.process.wait(60) == 1
    disguised.run.stopped_at = disguised.run.started_at
    assert "did not let you in" in disguised.log.read_text()
    assert not disguised.events("applied") and not disguised.arrivals(meeting.floor)

    call.restart(away)
    assert away.wait_for("invite")["invite"] == new_invite
    call.invite = new_invite
    call.wait_for_media(meeting.floor, [away, call.add("guest")])


def test_a_chair_runs_a_meeting_from_its_lobby_to_its_end(call: Call) -> None:
    ada, bo = call.gather(2)
    assert "`lobby`" in ada.request("door", to="ajar").answer()["why"]
    ada.request("door", to="lobby").acked()
    cy = call.add("cy")
    cy.wait_for("state", state="waiting")
    ada.wait_for("meeting", door="lobby", waiting=["cy"])
    ada.request("admit", target="cy").acked()
    cy.wait_for("state", state="connected")
    assert not ada.events("invite") and not cy.events("invite")

    for peer in cy, bo:
        peer.request("hand").acked()
    ada.wait_for("meeting", hands=["cy", "bo"])
    ada.request("hand", raised=False, target="cy").acked()
    cy.wait_for("meeting", hands=["bo"])
    cy.request("post", body="aye").acked()
    bo.wait_for("applied", kind="post", body="aye")
    ada.request("mute", target="cy", tracks=["microphone"]).acked()
    ada.wait_for("devices", name="cy", microphone=False, camera=True)
    assert "owner" in ada.request("unmute", target="cy", tracks=["microphone"]).answer()["why"]

    ada.request("mute_all").acked()
    bo.wait_for("microphone_off", by="ada")
    bo.request("devices", microphone=True).acked()
    bo.stop()
    bo.run.process.wait()
    call.restart(bo)
    bo.chat().acked()
    assert len(bo.events("microphone_off")) == 1

    ada.request("end").acked()
    for peer in ada, bo, cy:
        assert peer.run.process.wait(60) == 0
        peer.run.stopped_at = now()


def test_an_old_order_does_not_undo_a_switch_from_before_the_join(call: Call) -> None:
    ada, bo = call.gather(2)
    ada.request("mute_all").acked()
    bo.wait_for("microphone_off")
    bo.kill()
    shutil.rmtree(bo.state_dir)
    ada.pause()
    call.restart(bo)
    bo.request("devices", microphone=True).acked()
    assert "not a moderator" not in bo.request("moderator_link").answer()["why"]
    ada.resume()
    bo.chat().acked()
    assert len(bo.events("microphone_off")) == 1


def test_someone_succeeds_the_last_moderator(call: Call) -> None:
    creator, *rest = call.gather(3)
    muted = rest[0]
    creator.request("mute", target=muted.name).acked()
    creator.stop()
    creator.run.process.wait()
    muted.wait_for("moderators", names=[rest[1].name])
    rest[1].request("unmute", target=muted.name).acked()

    call.restart(creator)
    creator.request("mute", target=muted.name).acked()


def test_a_relay_only_member_is_listed_has_no_say_and_leaves_with_the_last_person(
    call: Call,
) -> None:
    (organiser,) = call.gather(1)
    (relay,) = call.gather(1, relay_only=True, audio_in=None, video_in=None, screen_in=None)
    members = organiser.stats()["members"]
    assert [each["name"] for each in members if each["relay_only"]] == [relay.name]
    assert "only relays" in relay.chat().answer()["why"]
    organiser.stop(signal.SIGTERM)
    assert relay.run.process.wait(20) == 0


def test_a_guest_and_not_the_recorder_stands_in_until_the_organiser_is_back(call: Call) -> None:
    (organiser,) = call.gather(1)
    (recorder,) = call.gather(1, audio_in=None, video_in=None)
    (guest,) = call.gather(1)
    organiser.stop()
    organiser.run.process.wait()
    recorder.wait_for("moderators", names=[guest.name])
    guest.request("mute", target=recorder.name).acked()
    assert [each["name"] for each in guest.stats()["members"] if each["stand_in"]] == [guest.name]
    assert "stand-in" in guest.request("kick", target=organiser.name).answer()["why"]

    call.restart(organiser)
    organiser.chat().acked()
    assert guest.request("kick", target=organiser.name).answer()["why"] == "not a moderator"


def test_hosting_gives_no_right_to_mute_or_kick(call: Call) -> None:
    meeting = Meeting(call, size=4)
    host = meeting.bystander()
    meeting.moderator.request("transfer_host", to=host.name).acked()

    for order in "mute", "kick":
        assert host.request(order, target=meeting.speaker.name).answer()["event"] == "refused"
    meeting.assert_whole()


def assert_undisturbed(meeting: Meeting, culprit: Peer, since: float) -> None:
    others = [peer for peer in meeting.call.live() if peer is not culprit]
    gaps = meeting.call.gaps_ms(meeting.floor, others, since, now() - since)
    assert max(gaps.values()) < 300, gaps


def test_a_flood_of_chat_and_moves_leaves_the_others_their_media_and_chat(call: Call) -> None:
    meeting = Meeting(call)
    flooder = meeting.bystander()
    began_at = now()
    for _ in range(30):
        for _ in range(50):
            flooder.chat()
        for target in meeting.peers:
            flooder.request("move", to=target.name)
        time.sleep(0.05)

    meeting.speaker.chat().acked(timeout_s=3)
    assert_undisturbed(meeting, flooder, began_at)
    meeting.assert_whole()


def test_a_relay_whose_output_is_never_read_keeps_forwarding(call: Call) -> None:
    call.add(max_children=1)
    clogged = call.add(read_output=False, max_children=4)
    call.host().wait_for_member("join", clogged)
    wait_until(lambda: clogged.name in call.host().stats()["children"], "the only slot to fill")
    listener = call.add(max_children=0)
    listener.wait_for("parent", name=clogged.name)
    floor = call.speak(call.host())
    call.wait_for_media(floor, [listener])

    began_at = now()
    clogged.write((json.dumps({"do": "stats"}) + "\n").encode() * 1000)  # overfills its pipe
    assert call.gaps_ms(floor, [listener], began_at, window_s=2)[listener] < 300
    assert listener.parent_name == clogged.name


def test_the_keeper_lets_an_unbanned_member_host_with_its_old_invite(call: Call) -> None:
    moderator = call.add(council="servers")
    guest = call.add()
    call.settle()
    moderator.request("kick", target=guest.name).acked()
    guest.wait_for("state", state="kicked")
    guest.kill()
    moderator.request("unban", target=guest.name).acked()
    moderator.kill()

    call.restart(guest)
    guest.request("chat", text="anyone?").acked()
