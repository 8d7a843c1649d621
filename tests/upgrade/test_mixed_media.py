"""Members of the last release and of this one carry each other's media over real distances."""

import pytest

from harness import Call, ImpairedNetwork, Kind, Profile, now, sleep_until
from harness.programs import is_sanitized
from tests.upgrade.test_last_release import NEW, OLD, use_old_server

pytestmark = pytest.mark.skipif(is_sanitized(), reason="the last release is built only once")

PACKAGES = {"o": OLD, "n": NEW}


@pytest.mark.cores(1)
@pytest.mark.parametrize("releases", ["oono", "onon", "noon", "nnoo"])
def test_everyone_hears_and_sees_a_distant_speaker(
    call: Call, network: ImpairedNetwork, releases: str
) -> None:
    """The letters are those of the root, the speaker and two listeners."""
    use_old_server(call)
    network.impair(delay_ms=60)
    peers = []
    for letter in releases:
        call.program = PACKAGES[letter].program
        peers += call.gather(1)
    floor = call.speak(peers[1], Profile(video_kbps=200))
    call.wait_for_media(floor)
    began = now()
    sleep_until(began + 7)  # a member whose speech seems late says so within 6 s

    for peer in peers:
        kinds = [each.packet.kind for each in peer.arrivals(floor, began)]
        assert peer is floor.holder or kinds.count(Kind.AUDIO) > 300 and Kind.VIDEO in kinds, peer
        assert not peer.events("state", state="disconnected"), peer
        assert peer.stats()["malformedDropped"] == 0, peer
