"""A device is live only by its user's wish, whatever orders and restarts come between."""

import shutil
import time

from harness import Call, Floor, Kind, Peer, now, wait_until


def is_heard(listener: Peer, floor: Floor) -> bool:
    """Judged while its picture comes, so the sound has had the same time to arrive."""
    since = now()
    wait_until(lambda: sum(each.packet.kind is Kind.VIDEO
                           for each in listener.arrivals(floor, since)) > 100, "the picture")
    return any(each.packet.kind is Kind.AUDIO for each in listener.arrivals(floor, since))


def unattended_feed(call: Call) -> tuple[Peer, Peer, Floor]:
    (ada,) = call.gather(1)
    (feed,) = call.gather(1, unattended=True)
    floor = call.speak(feed)
    call.wait_for_media(floor)
    assert is_heard(ada, floor)
    return ada, feed, floor


def test_a_limit_on_speech_does_not_switch_a_muted_microphone_on(call: Call) -> None:
    ada, feed, floor = unattended_feed(call)
    ada.request("mute", target=feed.name, tracks=["microphone"]).acked()
    for who in "moderators", "everyone":
        feed.wait_for("applied", index=ada.request("who_may_speak", to=who).acked()["index"])
        time.sleep(0.5)

    assert not is_heard(ada, floor)


def test_an_unmute_does_not_switch_on_what_the_operator_switched_off(call: Call) -> None:
    ada, feed, floor = unattended_feed(call)
    ada.request("mute_all").acked()
    feed.wait_for("microphone_off")
    feed.request("devices", microphone=False).acked()
    for order in "mute", "unmute":
        feed.wait_for("applied", index=ada.request(order, target=feed.name).acked()["index"])
        time.sleep(0.5)

    assert not is_heard(ada, floor)


def test_a_mute_that_a_new_device_inherits_switches_its_devices_off(call: Call) -> None:
    ada, bo = call.gather(2)
    ada.request("mute", target=bo.name).acked()
    bo.stop()
    bo.run.process.wait()
    shutil.rmtree(bo.state_dir)
    bo.identity.unlink()
    call.restart(bo)
    bo.wait_for("state", bo.run.started_at, state="connected")
    floor = call.speak(bo)
    bo.wait_for("applied", index=ada.request("unmute", target=bo.name).acked()["index"])
    time.sleep(1)
    assert not ada.arrivals(floor)

    bo.switch_on()
    call.wait_for_media(floor)


def test_a_mute_of_all_does_not_hide_a_limit_that_came_and_went_unseen(call: Call) -> None:
    ada, bo = call.gather(2)
    bo.pause()
    ada.request("who_may_speak", to="moderators").acked()
    ada.request("mute_all").acked()
    lifted = ada.request("who_may_speak", to="everyone").acked()["index"]
    bo.kill()
    call.restart(bo)
    bo.wait_for("applied", index=lifted)

    bo.wait_for("microphone_off", all_devices=True)
