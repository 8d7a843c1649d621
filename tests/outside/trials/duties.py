"""Who hosts, feeds and votes."""

import time
from collections import Counter

from tests.outside.network import RENDEZVOUS
from tests.outside.trials.peer import WATCH_S, wait
from tests.outside.trials.stage import Stage, assert_heard, assert_whole


def sleeping_host(stage: Stage) -> None:
    """By `ready_to_sleep` it neither hosts nor feeds anyone, and it goes on receiving."""
    ada, *rest = stage.call("ada", "bo", "cy", "di")
    ada.write(b'{"do":"sleep"}\n')
    ada.expect("ready_to_sleep")
    stats = ada.stats()
    assert stats["host"] != "ada" and not stats["children"], f"others depend on it: {stats}"
    assert_heard(rest[0], [ada, *rest[1:]])
    ada.do("network_changed")
    assert_whole([ada, *rest])


def outclassed_host(stage: Stage) -> None:
    """A newcomer with fibre becomes the host of a call on thin links, unasked."""
    peers = stage.call("ada", "bo", "cy", "di", uplink_kbps=3000)
    peers.append(stage.join("fibre", uplink_kbps=200_000))
    for peer in peers:
        peer.expect("host", name="fibre")
    assert_whole(peers)


def replaced_voter(stage: Stage) -> None:
    """Once a newcomer has a dead voter's seat, a call of three outlives a restart again."""
    ada, bo, cy = stage.call("ada", "bo", "cy")
    wait("all vote", lambda: all(each.stats()["voter"] for each in (ada, bo, cy)))
    cy.kill()
    di = stage.join("di")
    wait("di votes", lambda: di.stats()["voter"])
    time.sleep(WATCH_S)  # Over twice the silence after which a voter is replaced.
    assert_whole([ada, bo, di])
    ada.kill()
    assert_whole([stage.join("ada"), bo, di])


def lost_region(stage: Stage) -> None:
    """The five seats are spread, so the call outlives the region of its host and first members."""
    regions = ["north"] * 5 + ["east", "west"] * 2
    stage.rendezvous()
    peers = [stage.start("p0", RENDEZVOUS, region=regions[0])]
    peers += [stage.join(f"p{number}", region=region).connected()
              for number, region in enumerate(regions[1:], 1)]
    assert_whole(peers)

    def spread() -> bool:
        seats = Counter(region for peer, region in zip(peers, regions) if peer.stats()["voter"])
        return seats.total() == 5 and max(seats.values()) == 2

    wait("no region has a majority", spread)
    assert_whole(peers)  # Its chat is committed behind the last change of seat.
    for peer in peers[:5]:
        peer.process.kill()
    assert_whole(peers[5:])
