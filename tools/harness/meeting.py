"""The call that most tests begin with, and the check that they end with."""

from .call import Call
from .media import Floor
from .peer import Peer
from .promises import broken_promises


class Meeting:
    """A call with relays and a council, in which the last to join is speaking."""

    def __init__(self, call: Call, size: int = 7, max_children: int = 3) -> None:
        self.call = call
        self.peers = call.gather(size, max_children=max_children)
        self.moderator = self.peers[0]
        self.speaker = self.peers[-1]
        self.floor = call.speak(self.speaker)
        call.wait_for_media(self.floor)
        call.wait_for_council(3 if size >= 3 else 1)

    def bystander(self, *others: Peer) -> Peer:
        """A live peer that is not the host, the moderator, the speaker or one of `others`."""
        taken = [self.call.host(), self.moderator, self.floor.holder, *others]
        return next(peer for peer in reversed(self.call.live()) if peer not in taken)

    def assert_whole(self) -> None:
        assert_whole(self.call, self.floor)


def assert_whole(call: Call, floor: Floor) -> None:
    """The call is one tree, media and chat reach everyone, and no promise was ever broken."""
    call.settle()
    call.wait_for_media(floor)
    live = call.live()
    for peer in live:
        for request in peer.requests.values():
            if request.sent_at > peer.run.started_at:
                request.answer()
    index = live[0].chat().acked()["index"]
    for peer in live:
        peer.wait_for("applied", index=index)
    findings = broken_promises(call)
    assert not findings, "\n".join(findings)
