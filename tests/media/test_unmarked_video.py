"""Video whose frames are never seen to end."""

import struct
import time

from harness import Call, Kind, wait_until

PACKETS = 45


def test_every_packet_reaches_those_above_and_below_its_sender(call: Call) -> None:
    top = call.add(max_children=1)
    (sender,) = call.gather(1, max_children=1)
    (below,) = call.gather(1, max_children=0)
    sent = [struct.pack("!BBHII", 0x80, 96, n, n * 6000, 77) + bytes(300) for n in range(PACKETS)]
    with call.network.open_socket() as encoder:
        for packet in sent:
            encoder.sendto(packet, sender.media_input(Kind.VIDEO))
            time.sleep(0.07)
    for peer in (top, below):
        heard = peer.heard[Kind.VIDEO].unknown
        wait_until(lambda: sorted(heard[:]) == sent, f"every packet at {peer.name}")
