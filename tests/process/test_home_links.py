"""Real processes behind shapers and small MTUs, with no word of what their links carry."""

import statistics
import time

from harness import Call, ImpairedNetwork, Link
from harness.media import Profile
from harness.meeting import assert_whole


def test_a_call_forms_and_plays_through_shapers_with_an_mtu_of_1200(
    call: Call, network: ImpairedNetwork
) -> None:
    network.impair(delay_ms=15)
    for machine in network.next_hosts(5):
        network.shape([machine], Link(kbps=8000, burst_kb=64, mtu=1200), Link(mtu=1200))
    peers = call.gather(5, region=None, uplink_kbps=None)
    floor = call.speak(peers[-1], Profile())
    time.sleep(5)

    assert_whole(call, floor)
    # A busy machine can mistime any one peer's trains. The bucket alone would read far faster.
    rates = [peer.stats()["availableOutgoingBitrate"] for peer in peers]
    assert statistics.median(rates) <= 1.3 * 8_000_000, rates
