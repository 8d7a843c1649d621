"""What a member chooses to see and to send, through the JSON lines."""

import contextlib
import itertools
import random
import struct
import time

import pytest

from harness import Call, Kind, Peer, wait_until


def arrives(peer: Peer, kind: Kind) -> bool:
    before = len(peer.heard[kind].arrivals)
    time.sleep(0.5)
    return len(peer.heard[kind].arrivals) > before


@pytest.mark.parametrize("device, kind", [("microphone", Kind.AUDIO), ("camera", Kind.VIDEO)])
def test_a_member_stops_its_own_device_and_all_see_it(call: Call, device: str, kind: Kind) -> None:
    ada, bo = call.gather(2)
    call.speak(bo)
    bo.request("devices", **{device: False}).acked()
    ada.wait_for("devices", name=bo.name, **{device: False})
    (cy,) = call.gather(1)
    cy.wait_for("devices", name=bo.name, **{device: False})
    for peer in (ada, cy):
        wait_until(lambda: [one for one in Kind if not arrives(peer, one)] == [kind], "the other")
    for peer in (ada, bo, cy):
        assert [one["name"] for one in peer.stats()["members"] if not one[device]] == [bo.name]

    bo.request("devices", **{device: True}).acked()
    wait_until(lambda: arrives(cy, kind), f"{kind} again")


def test_a_switch_that_is_read_after_a_stall_holds_for_what_came_behind_it(call: Call) -> None:
    player = call.network.open_socket()
    player.bind(("127.0.0.1", 0))
    player.settimeout(0.02)
    call.gather(1, audio_out=f"127.0.0.1:{player.getsockname()[1]}")
    (bo,) = call.gather(1)
    numbers = itertools.count()

    def talk(word: bytes) -> None:
        number = next(numbers)
        header = struct.pack("!BBHII", 0x80, 0, number, number * 160, 7)
        noise = random.Random(number).randbytes(154)
        player.sendto(header + word + noise, bo.media_input(Kind.AUDIO))

    def is_heard(word: bytes) -> bool:
        talk(word)
        with contextlib.suppress(TimeoutError):
            while word not in (packet := player.recv(2000)):
                assert b"secret" not in packet
            return True
        return False

    for stall in range(10):
        wait_until(lambda: is_heard(b"open-%d" % stall), "open talk")
        bo.pause()
        bo.request("devices", microphone=False)
        for _ in range(4):
            talk(b"secret")
        switched_on = bo.request("devices", microphone=True)
        bo.resume()
        switched_on.acked()


def test_a_member_who_restarts_keeps_its_switches(call: Call) -> None:
    ada, bo, cy = call.gather(3)
    cy.request("devices", camera=False).acked()
    ada.wait_for("devices", name=cy.name, camera=False)
    cy.chat().acked()
    cy.kill()
    call.restart(cy)
    cy.wait_for("warning", why="your camera is still switched off")
    call.speak(cy)
    wait_until(lambda: [one for one in Kind if arrives(ada, one)] == [Kind.AUDIO], "only sound")
    cy.request("devices", camera=True).acked()
    ada.wait_for("devices", name=cy.name, camera=True)


@pytest.mark.parametrize("ending", ["request", "goodbye"])
def test_a_still_screen_is_shown_until_its_sharing_ends(call: Call, ending: str) -> None:
    (ada,) = call.gather(1)
    (bo,) = call.gather(1, screen_in="127.0.0.1:0")
    ip, port = bo.wait_for("ready")["screen_in"].split(":")
    encoder = call.network.open_socket()
    encoder.connect((ip, int(port)))
    shown = [{"name": bo.name, "track": "screen", "layer": 0}]

    def tiles() -> list[object]:
        return list(ada.run.latest.get("showing", {}).get("tracks", []))

    def show_slide(number: int) -> None:
        header = struct.pack("!BBHII", 0x80, 0x80 | 96, number, number * 90_000, 7)
        encoder.send(header + b"\x10\x10\0\0\x9d\x01\x2a")
        wait_until(lambda: tiles() == shown, "the slide")

    show_slide(0)
    time.sleep(3)
    assert tiles() == shown
    if ending == "request":
        bo.request("devices", screen=False).acked()
    else:
        encoder.send(struct.pack("!BBHI", 0x81, 203, 1, 7))
    wait_until(lambda: not tiles(), "the slide to go")
    if ending == "request":
        bo.request("devices", screen=True).acked()
    show_slide(1)


def test_a_field_that_watch_leaves_out_keeps_its_value(call: Call) -> None:
    ada, bo = call.gather(2)
    call.speak(bo)
    ada.wait_for("showing", tracks=[{"name": bo.name, "track": "camera", "layer": 0}])
    ada.request("watch", tiles=0).acked()
    wait_until(lambda: not arrives(ada, Kind.VIDEO), "the video to stop")
    assert ada.run.latest["showing"]["tracks"] == []
    ada.request("watch", max_kbps=5000).acked()
    assert arrives(ada, Kind.AUDIO) and not arrives(ada, Kind.VIDEO)
    ada.request("watch", tiles=None).acked()
    wait_until(lambda: arrives(ada, Kind.VIDEO), "the video to return")


def test_sound_alone_stops_the_video_until_data_is_normal_again(call: Call) -> None:
    ada, bo = call.gather(2)
    call.speak(bo)
    wait_until(lambda: arrives(ada, Kind.VIDEO), "the video")
    ada.request("watch", data="sound").acked()
    wait_until(lambda: not arrives(ada, Kind.VIDEO), "the video to stop")
    assert arrives(ada, Kind.AUDIO)
    ada.request("watch", data=None).acked()
    wait_until(lambda: arrives(ada, Kind.VIDEO), "the video to return")


def test_a_wrong_wish_is_refused_with_its_cause(call: Call) -> None:
    (ada,) = call.gather(1)
    wrong: list[tuple[str, dict[str, object], str]] = [
        ("watch", {"tiles": 50}, "from 0 to 49"),
        ("watch", {"tiles": 1.5}, "whole number"),
        ("watch", {"max_kbps": -1}, "'max_kbps'"),
        ("watch", {"data": "less"}, "normal, saver, sound or none"),
        ("watch", {"tile_height": -1}, "'tile_height'"),
        ("watch", {"pin": "bo"}, "list of names"),
        ("watch", {"pin": [" "]}, "a member's name"),
        ("watch", {"pin": [str(number) for number in range(50)]}, "at most 49"),
        ("devices", {"camera": "off"}, "true or false"),
        ("devices", {"mic": False}, "takes 'microphone'"),
    ]
    for verb, fields, cause in wrong:
        assert cause in ada.request(verb, **fields).answer()["why"]
