"""The host's choice among real encoders, by the audio level in their RTP."""

from harness import Call, Peer, wait_until
from tests.media.media_tools import Encoder, gather

SEATS = 8
LOUD, SOFT, FAINT = 0.8, 0.2, 0.01


def wait_for_speakers(listener: Peer, expected: list[Peer]) -> None:
    names = sorted(peer.name for peer in expected)
    wait_until(lambda: listener.run.latest.get("speakers", {}).get("names") == names, f"{names}")


def test_a_louder_sender_takes_the_seat_of_the_faintest(call: Call) -> None:
    _, listener, faint, loud, *others = gather(call, SEATS + 3)
    for peer in [faint, *others]:
        Encoder(call, peer, "gstreamer", None, volume=FAINT if peer is faint else SOFT)
    wait_for_speakers(listener, [faint, *others])

    shouting = Encoder(call, loud, "gstreamer", None, volume=LOUD)
    wait_for_speakers(listener, [loud, *others])
    shouting.stop()
    wait_for_speakers(listener, [faint, *others])
