"""The promises, judged only by what the applications sent and got."""

import signal
from collections import Counter
from collections.abc import Iterator

from .call import Call
from .clock import now
from .media import RECOVERY_LIMIT_S, Kind
from .peer import Event, Peer, Run

_ORDERS = ("chat", "mute", "unmute", "kick")

Log = dict[int, Event]


def broken_promises(call: Call) -> list[str]:
    """Everything wrong in the call's history so far. It can be asked at any moment."""
    peers = list(call.peers.values())
    findings = broken_by_events(peers)
    if call.rendezvous.crashed:
        findings.append("the rendezvous exited by itself")
    for peer in peers:
        findings += _no_crash(peer)
        findings += _media_once_and_intact(peer)
        findings += _no_silent_failure(call, peer)
    return findings


def broken_by_events(peers: list[Peer]) -> list[str]:
    """The part that needs only the peers' events and requests, so a saved record will do."""
    log: Log = {}
    findings = [*_one_host_a_term(peers), *_one_request_an_index(peers)]
    for peer in peers:
        findings += _generations_rise(peer)
        findings += _no_index_skipped(peer)
        findings += _same_order(peer, log)
    for peer in peers:
        findings += _answers_are_true(peer, log)
    return findings


def _no_crash(peer: Peer) -> Iterator[str]:
    for run in peer.runs:
        code = run.process.poll()
        state = run.latest.get("state", {}).get("state")
        if run.stopped_at is None:
            if code is not None and state not in ("left", "kicked"):
                yield f"{peer} exited by itself with code {code}"
        elif code not in (None, 0, -signal.SIGKILL) and state != "kicked":
            yield f"{peer} failed on its way out, with code {code}"


def _media_once_and_intact(peer: Peer) -> Iterator[str]:
    """Promise 1 as an application sees it: a second parent or a stale feed delivers twice."""
    starts = [run.started_at for run in peer.runs]
    for kind, recorder in peer.heard.items():
        if recorder.unknown:
            yield f"{peer} got {len(recorder.unknown)} packets that nobody sent"
        if any(p.speaker == peer.name or p.kind is not kind for _, p in recorder.arrivals):
            yield f"{peer} got its own media back, or media on the wrong port"
        for start, end in zip(starts, [*starts[1:], float("inf")]):
            packets = [packet for at, packet in recorder.arrivals if start <= at < end]
            if repeats := len(packets) - len(set(packets)):
                yield f"{peer} got {repeats} packets twice"


def _one_host_a_term(peers: list[Peer]) -> Iterator[str]:
    hosts: dict[int, str] = {}
    for peer in peers:
        for event in peer.events("host"):
            if hosts.setdefault(event["term"], event["name"]) != event["name"]:
                yield f"term {event['term']} had hosts {hosts[event['term']]} and {event['name']}"


def _one_request_an_index(peers: list[Peer]) -> Iterator[str]:
    acked = Counter(event.get("index") for peer in peers for event in peer.events("acked"))
    for index, count in acked.items():
        if index is not None and count > 1:
            yield f"{count} requests were acknowledged at index {index}"


def _generations_rise(peer: Peer) -> Iterator[str]:
    """Promise 3: no authorization is revived, across restarts too."""
    generations = [event["generation"] for event in peer.events("parent")]
    for earlier, later in zip(generations, generations[1:]):
        if later <= earlier:
            yield f"{peer} went from generation {earlier} to {later}"


def _spans_of(event: Event) -> Iterator[tuple[int, int]]:
    """The first and last index that it stands for. A reopening skips too many to list."""
    if event["event"] == "applied":
        yield event["index"], event["index"]
    elif event["event"] == "forgotten":
        yield event["first"], event["last"]


def _no_index_skipped(peer: Peer) -> Iterator[str]:
    highest = 0
    for run in peer.runs:
        spans = [span for event in run.events for span in _spans_of(event)]
        for (_, earlier), (later, _) in zip(spans, spans[1:]):
            if later != earlier + 1:
                yield f"{peer} applied index {later} after {earlier}"
        if run.had_state and highest and spans and spans[0][0] > highest + 1:
            yield f"{peer} stopped at index {highest} and came back at {spans[0][0]}"
        highest = max([highest, *(last for _, last in spans)])


def _same_order(peer: Peer, log: Log) -> Iterator[str]:
    for event in peer.events("applied"):
        content = {key: value for key, value in event.items() if key != "at"}
        if log.setdefault(event["index"], content) != content:
            yield f"{peer} applied {content} where another applied {log[event['index']]}"


def _answers_are_true(peer: Peer, log: Log) -> Iterator[str]:
    """Promise 2: an acknowledged event is the one at its index, and none happens twice."""
    said = Counter(e["text"] for e in log.values() if (e["kind"], e["from"]) == ("chat", peer.name))
    allowed: Counter[object] = Counter()
    for request in list(peer.requests.values()):
        line, answers = request.line, request.answers
        if len(answers) > 1:
            yield f"{line} was answered {len(answers)} times"
        fate = answers[0]["event"] if answers else None
        if line["do"] == "chat" and fate != "refused":
            allowed[line["text"]] += 1
        if line["do"] in _ORDERS and fate == "acked" and (entry := log.get(answers[0]["index"])):
            details = {key: line[key] for key in ("text", "target") if key in line}
            if not ({"kind": line["do"], "from": peer.name} | details).items() <= entry.items():
                yield f"{line} was acknowledged, but its index holds {entry}"
    for text in said - allowed:
        yield f"{peer}'s chat {text!r} was applied twice, or although refused"


def _no_silent_failure(call: Call, peer: Peer) -> Iterator[str]:
    """Promise 4: a peer that others' audio misses for 6 s has said that it is disconnected."""
    own = [at for at, _ in peer.heard[Kind.AUDIO].arrivals]
    own += [event["at"] for event in peer.events("heard")]  # a tab has no port to record
    for run in peer.runs:
        for start, end in claims_of_service(run):
            moments = [start, *(at for at in own if start < at < end), end]
            for earlier, later in zip(moments, moments[1:]):
                if later - earlier > RECOVERY_LIMIT_S and _others_heard(call, peer, earlier, later):
                    yield f"{peer} heard nothing for {later - earlier:.1f} s without saying so"


def claims_of_service(run: Run) -> Iterator[tuple[float, float]]:
    """Spans in which the peer was awake, and said that it was connected or recovering."""
    changes = [(e["at"], e["state"]) for e in run.events if e["event"] == "state"]
    changes += [(start, "paused") for start, _ in run.pauses]
    end = run.stopped_at or now()
    since = None
    for at, state in [*sorted(change for change in changes if change[0] < end), (end, "ended")]:
        if state in ("connected", "recovering"):
            since = since or at
        elif since:
            yield since, at
            since = None


def _others_heard(call: Call, peer: Peer, start: float, end: float) -> bool:
    """Whether, for longer than the limit, the call carried audio that this peer should have got."""
    moments = [
        at
        for other in call.peers.values()
        for at, packet in other.heard[Kind.AUDIO].arrivals
        if start < at < end and packet.speaker != peer.name
    ]
    return bool(moments) and max(moments) - min(moments) > RECOVERY_LIMIT_S
