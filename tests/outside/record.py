"""The record: one file of JSON lines, which the recorder writes and the judge reads.

Each line has a `type` and a time `t` on the monotonic clock. A run is one life of one process. A
seat is an address and its media ports, which a newcomer takes over from a member who has gone.

    call      seed, size, uplink_kbps: the least that a member has, episodes: in its plan,
              cameras: how many seats send one in several sizes, far: its round trips are long
    uplink    seat, kbps, queue_ms, burst_kb, mtu          if links are shaped
    started   run, name, seat, max_children, uplink_kbps: its claim,
              state: new, intact, old, founding, empty or found
    request   run, line          what was written to its stdin
    event     run, line          what it printed
    garbage   run, text          a printed line that is not an ASCII JSON object
    metrics   run, values        one scrape
    signal    run, signal        KILL or TERM
    exited    run, code, stderr
    fault     kind, names, until
    episode   kind, label, loss, burst_ms, healed, until, whole: false if the recorder gave up
    burst     seat, direction, until     that seat's link lost everything, `up` or `down`
    view                         every listener has kept its wish for some seconds
    sent      seat, track, packets: [[t, digest, length], ...], and its Slice for a `camera`
    heard     seat, track, packets: [[t, digest], ...], and its Numbers for a `camera`
    stall     who, until         the recorder, the network or a run was waiting for a processor
    overflow  seat               the recorder's own socket dropped packets

A `mixed` call has pages, whose `stats` are what their screens show. Its record also has these:

    server    name, state        it was started on such a disk
    outage    until, spared: the members that no fault struck, quorum: most servers were spared
    visit     name, answer: admit, turn_away, or none at a locked door
    playing   name, tracks: [[track, sender], ...], which that page has just played

A `service` call is a mixed one that a backend owns. Its `call` has `group`, which was to store it,
and `demands_grants`. A `started` or `server` has its `release`, which is `this` or `next`, and an
`outage` has `stranded`: the spared members whom no TURN server could serve. It also has these:

    created   group: the one that had the weight, call: its id
    grant     name, account, role, flaw     what the backend signed
    guest     name, flaw         it has come with such a grant, and had its answer
    order     words, until, code, output    the owner's command
    finalise  group, until, code, output, releases and struck: of that group's servers
    census    name, group, release, page: whose page it gives out, calls: the ids that it stores
    recount   code, output, altered_code    `verify` on signed minutes, and on an altered copy
"""

import json
import os
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

Json = dict[str, Any]


def now() -> float:
    return round(time.monotonic(), 5)


class RecordWriter:
    """Appends whole lines, so that several processes can share the file."""

    def __init__(self, path: Path) -> None:
        self._file = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)

    def write(self, type_: str, **fields: Any) -> None:
        line = json.dumps({"type": type_, "t": now(), **fields}, separators=(",", ":"))
        os.write(self._file, line.encode() + b"\n")


def read_record(path: Path) -> Iterator[Json]:
    with path.open() as lines:
        yield from map(json.loads, lines)
