"""A gap in a real call is measured whole, and the harness's own stalls are no part of it."""

import itertools
import threading
import time
from types import SimpleNamespace
from typing import cast

import pytest

from harness import Call, Kind, Profile, now, wait_until
from harness.media import Address, Arrival, Floor, Packet, Playout, pictures


def test_a_window_that_ends_while_the_harness_is_stuck_shows_no_gap(
    call: Call, monkeypatch: pytest.MonkeyPatch
) -> None:
    ada, bo = call.gather(2)
    floor = call.speak(ada)
    call.wait_for_media(floor)

    def stick_once(kind: Kind) -> Address:
        monkeypatch.undo()
        time.sleep(1)
        return ada.media_input(kind)

    monkeypatch.setattr(ada, "media_input", stick_once)
    assert call.gaps_ms(floor, [bo], now(), window_s=0.5)[bo] < 300


@pytest.mark.parametrize("reading", range(2))
def test_a_stall_after_any_reading_of_the_clock_is_noted(
    call: Call, monkeypatch: pytest.MonkeyPatch, reading: int
) -> None:
    (ada,) = call.gather(1)
    floor = call.speak(ada, Profile(audio=False, video_kbps=0))
    readings = itertools.count()

    def sticky_now() -> float:
        moment = now()
        time.sleep(0.3 * (next(readings) == reading))
        return moment

    monkeypatch.setattr("harness.media.now", sticky_now)
    wait_until(lambda: floor.stalls, "the stall to be noted")


def test_a_gap_that_outlasts_the_window_counts_in_full(call: Call) -> None:
    ada, bo = call.gather(2)
    floor = call.speak(ada)
    call.wait_for_media(floor)

    floor.holder = None
    threading.Timer(1, setattr, (floor, "holder", ada)).start()
    gap_ms = call.gaps_ms(floor, [bo], now(), window_s=0.2)[bo]
    assert gap_ms + 1000 * sum(end - start for start, end in floor.stalls) > 900


def test_a_picture_needs_every_packet_back_to_its_keyframe_in_time() -> None:
    floor = cast(Floor, object())

    def frame(number: int, *times: float, keyframe: bool = False) -> list[Arrival]:
        sent_at = number / 10
        return [
            Arrival(at, Packet(floor, "ada", Kind.VIDEO, number, 900, sent_at, keyframe, parts=2))
            for at in times
        ]

    arrivals = [
        *frame(0, 0.01, 0.02),  # before any keyframe
        *frame(1, 0.11, 0.12, keyframe=True),
        *frame(2, 0.21, 0.65),  # whole too late, but it still frees the next
        *frame(3, 0.31, 0.32),
        *frame(4, 0.41),  # never whole
        *frame(5, 0.51, 0.52),
        *frame(7, 0.71, 0.72, keyframe=True),
    ]
    assert pictures(arrivals, floor) == [0.12, 0.65, 0.72]


@pytest.mark.parametrize("late_s, lost_frames, missed, froze", [
    (0.19, 4, False, False), (0.21, 4, True, False), (None, 5, True, True),
])
def test_a_listener_notices_only_what_its_buffer_cannot_hide(
    late_s: float | None, lost_frames: int, missed: bool, froze: bool
) -> None:
    floor = cast(Floor, SimpleNamespace())
    sound = [Packet(floor, "ada", Kind.AUDIO, n, 80, n / 50) for n in range(50)]
    frames = [Packet(floor, "ada", Kind.VIDEO, n, 900, n / 30, keyframe=True) for n in range(30)]
    floor.sent = sound + frames
    audio = [Arrival(packet.sent_at + 0.1, packet) for packet in sound[1:]]
    audio += [Arrival(0.1 + late_s, sound[0])] if late_s else []
    video = [Arrival(each.sent_at + 0.1, each) for each in frames[:9] + frames[9 + lost_frames:]]

    playout = Playout(floor, audio, (0, 1))
    assert playout.misses_sound(["ada"]) == missed
    assert not playout.misses_sound(["bo"])
    assert playout.freezes(video) == froze


def test_an_obedient_floor_answers_a_request_for_a_keyframe(call: Call) -> None:
    ada, bo = call.gather(2)
    floor = call.speak(ada, Profile(fps=5, obedient=True))  # 18 s between keyframes
    call.wait_for_media(floor)
    time.sleep(1)

    asked_at = now()
    bo.request("keyframe", target=ada.name).acked()
    wait_until(lambda: any(p.keyframe and p.sent_at > asked_at for p in floor.sent), "it", 5)
