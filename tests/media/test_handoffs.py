"""Real video, decoded at the bottom of the tree while the tree changes."""

import pytest

from harness import Call, Peer, wait_until
from tests.media.media_tools import FPS, NEVER, Encoder, Player, assert_unbroken, gather

# Players' ports are the same in every call, so each test needs a loopback of its own.
pytestmark = pytest.mark.usefixtures("network")

HOPS = 3


def hops_to(call: Call, peer: Peer) -> int:
    return sum(peer in call.subtree(above) for above in call.live()) - 1


def move_deep(call: Call, mover: Peer, viewer: Peer) -> None:
    """Moves the viewer, or a relay above it, to another parent that leaves it HOPS down or more."""

    def try_each_parent() -> bool:
        below_mover = hops_to(call, viewer) - hops_to(call, mover)
        return any(
            mover.request("move", to=parent.name).answer()["event"] == "acked"
            for parent in call.live()
            if parent.name != mover.parent_name
            and parent not in call.subtree(mover)
            and hops_to(call, parent) + 1 + below_mover >= HOPS
        )

    wait_until(try_each_parent, f"a deep parent for {mover}")


def test_every_frame_three_hops_down_survives_moves_and_a_host_transfer(call: Call) -> None:
    # Seven relays with two slots each fill the levels above the viewer, so it has no shorter way.
    relays = gather(call, 7, max_children=2)
    speaker, viewer = gather(call, 2, max_children=0)
    call.wait_for_council()
    # With no keyframe to start afresh from, one lost packet would damage every later frame.
    encoder = Encoder(call, speaker, "gstreamer", "h264", keyframe_every=NEVER)
    player = Player(call, viewer, speaker, "ffmpeg")
    player.watch(2 * FPS)
    keyframes = encoder.keyframes()

    for _ in range(2):
        move_deep(call, viewer, viewer)
        player.watch(FPS // 2)
        move_deep(call, call.peers[viewer.parent_name or ""], viewer)
        player.watch(FPS // 2)
    host = call.host()
    successor = next(peer for peer in relays if peer.parent_name == host.name)
    host.request("transfer_host", to=successor.name).acked()
    viewer.wait_for("host", name=successor.name)
    call.settle()
    move_deep(call, viewer, viewer)

    assert_unbroken(player.watch(FPS), encoder)
    assert encoder.keyframes() == keyframes


def test_the_picture_returns_after_the_host_is_killed(call: Call) -> None:
    ada, bo, cy, di = gather(call, 4)
    call.wait_for_council()
    encoder = Encoder(call, bo, "gstreamer", "vp8", keyframe_every=NEVER)
    player = Player(call, di, bo, "ffmpeg")
    player.watch(FPS)

    assert call.host() is ada
    ada.kill()
    call.settle()
    assert_unbroken(player.watch(4 * FPS)[-FPS:], encoder)
