"""What happens at the stated limits."""

import json
from contextlib import suppress

from tests.outside.network import RENDEZVOUS, address
from tests.outside.trials.peer import Peer, wait
from tests.outside.trials.stage import Stage, assert_heard, assert_one_log, assert_whole

MEMBERS = 500
HELD = 2048
MIB = 1 << 20


def member_cap(stage: Stage) -> None:
    """Of ten who ask for the last five of 500 places, five get in. A leave frees one."""
    stage.rendezvous()
    peers = [stage.start("p0")]
    peers += [stage.join(f"p{number}").connected() for number in range(1, MEMBERS - 5)]
    rivals = [stage.join(f"rival{number}") for number in range(10)]
    wait("each rival is in or out",
         lambda: all(each.ended or each.printed("state", state="connected") for each in rivals))
    turned_away = [each for each in rivals if each.ended]
    peers += [each for each in rivals if each not in turned_away]
    assert len(peers) == MEMBERS, f"{len(peers)} members got in"
    for peer in turned_away:
        assert peer.exit_code() == 1 and "full" in peer.stderr, f"one was told {peer.stderr!r}"
    assert_whole(peers)
    leaver = peers.pop(1)
    leaver.process.terminate()
    peers[0].expect("applied", 0, **{"kind": "leave", "from": leaver.name})
    peers.append(stage.join("lucky").connected())
    assert stage.join("unlucky").exit_code() == 1, "a full call let another in"
    host = next(each for each in peers if each.name == peers[0].last("host")["name"])
    host.kill()
    peers.remove(host)
    assert_whole(peers)


def held_requests(stage: Stage) -> None:
    """A cut-off peer holds 2,048 requests and refuses more. Each then applies once, in order."""
    stage.rendezvous()
    peers = [stage.start("ada", RENDEZVOUS, listen=f"{address(0)}:7000")]
    peers += [stage.join(name, listen=f"{address(seat)}:7000")
              for seat, name in ((1, "bo"), (2, "cy"))]
    assert_whole(peers)
    cy = peers[2]
    with stage.network.cut([(2, 0), (2, 1), (0, 2), (1, 2)]):
        requests = [cy.request("chat", text=f"#{number}") for number in range(HELD + 10)]
        cy.stats()
        cy.answer(requests[-1])
        refused = [each["request"] for each in cy.printed("refused")]
        assert refused == requests[HELD:], f"it refused {len(refused)}, from {refused[0]}"
    cy.answer(requests[HELD - 1])
    assert_whole(peers)
    for peer in peers:
        held = [each for each in peer.printed("applied", kind="chat") if each["text"][0] == "#"]
        assert [each["text"] for each in held] == [f"#{number}" for number in range(HELD)], (
            f"{peer.name} did not apply each held request once and in order")
    acked = [(each["request"], each["index"]) for each in cy.printed("acked")][1:-1]
    assert acked == [(request, each["index"]) for request, each in zip(requests, held)], (
        "the acknowledgements do not match the log")


def _flood(peer: Peer, size: int) -> int:
    """Stops reading, and has the peer print about that many bytes. Returns how many lines."""
    lines = size // len(json.dumps(peer.stats(), separators=(",", ":")))
    peer.reading.clear()
    peer.write(b'{"do":"stats"}\n' * lines)
    return lines


def _stop_reading(stage: Stage, size: int) -> list[Peer]:
    ada, bo, cy = stage.call("ada", "bo", "cy")
    due = len(ada.printed("stats")) + 1 + _flood(ada, size)
    ada.request("chat", text="behind the flood")
    bo.expect("applied", text="behind the flood")
    bo.do("chat", text="unread")
    assert_heard(bo, [ada, cy])
    ada.reading.set()
    ada.expect("applied", text="unread")
    assert len(ada.printed("stats")) == due, "lines that waited were lost"
    assert_whole([ada, bo, cy])
    return [ada, bo, cy]


def slow_reader(stage: Stage) -> None:
    """A host whose stdout is not read goes on with chat and media, and loses no line."""
    _stop_reading(stage, 2 * MIB)


def absent_reader(stage: Stage) -> None:
    """60 MiB wait for the reader. With 68 the peer leaves, with exit code 1 and no gap."""
    ada, bo, cy = _stop_reading(stage, 60 * MIB)
    with suppress(BrokenPipeError):  # It need not read the rest.
        _flood(ada, 68 * MIB)
    bo.expect("applied", 0, **{"kind": "leave", "from": "ada"})
    ada.reading.set()
    assert ada.exit_code() == 1 and ada.stderr, f"it ended with {ada.process.returncode}"
    assert_one_log([ada, bo, cy])
    assert_whole([bo, cy])
