"""Small made-up records in which every promise holds, to plant faults in."""

from itertools import product
from typing import Any

from tests.outside.record import Json

NAMES = ("ada", "bo", "cy", "di")  # Each one's first run and its seat have its position.
ADA, BO, CY, DI, CY_AGAIN = range(5)
MUTED = (12.0, 13.0)
KICKED = 14.0
END = 30.0

# Time, who asks, what, and its text or target.
LOG = [(0.0, run, "join", "") for run in (ADA, BO, CY, DI)] + [
    (2.0, BO, "chat", "one"), (2.5, BO, "chat", "two"), (MUTED[0], ADA, "mute", "bo"),
    (MUTED[1], ADA, "unmute", "bo"), (KICKED, ADA, "kick", "di"), (15.0, CY, "leave", ""),
    (16.0, CY_AGAIN, "join", ""), (17.0, BO, "chat", "three")]
LIVES = {ADA: (0.0, END + 1), BO: (0.0, END + 1), CY: (0.0, 15.0), DI: (0.0, KICKED),
         CY_AGAIN: (16.0, END + 1)}
SEATS = {ADA: 0, BO: 1, CY: 2, DI: 3, CY_AGAIN: 2}


def entry(type_: str, t: float, **fields: Any) -> Json:
    return {"type": type_, "t": t, **fields}


def event(t: float, run: int, kind: str, /, **fields: Any) -> Json:
    return entry("event", t, run=run, line={"event": kind, **fields})


def _request(t: float, run: int, line: Json, fate: str, **answer: Any) -> list[Json]:
    return [entry("request", t - 0.01, run=run, line={"request": f"at {t}", **line}),
            event(t, run, fate, request=f"at {t}", **answer)]


def _life(run: int) -> list[Json]:
    start, end = LIVES[run]
    record = [
        entry("started", start, run=run, name=NAMES[SEATS[run]], seat=SEATS[run], max_children=3,
              state="intact" if start else "new"),
        event(start, run, "ready", invite="first"), event(start, run, "history", id="a"),
        event(start, run, "host", name="ada", term=1),
        event(start, run, "root", name=None, epoch=[0, 0, 0]),
        event(start, run, "root", name="ada", epoch=[1, 1, 1]),
        event(start, run, "parent", name="ada" if run else None, generation=[run + 1, 1]),
        event(start, run, "state", state="connected")]
    for t in (4.9, 9.9, 19.9, END - 0.1):
        if start < t < end:
            children = [NAMES[SEATS[each]] for each, life in LIVES.items()
                        if each and not run and life[0] < t < life[1]]
            record += [event(t, run, "stats", state="connected", host="ada", reserved=0,
                             parent="ada" if run else None, children=children),
                       entry("metrics", t, run=run, values={"bytes_total": t})]
    signal, state, code = {CY: ("TERM", "left", 0), DI: (None, "kicked", 3)}.get(
        run, ("KILL", None, -9))
    record += [entry("signal", end - 0.01, run=run, signal=signal)] if signal else []
    record += [event(end, run, "state", state=state)] if state else []
    return record + [entry("exited", end + 0.01, run=run, code=code, stderr="")]


def _events() -> list[Json]:
    record = _request(3, BO, {"do": "move", "to": "ada"}, "acked")
    record += _request(4, DI, {"do": "kick", "target": "bo"}, "refused", why="not a moderator")
    record += _request(6, BO, {"do": "move", "to": "cy"}, "refused", why="no answer")
    record += [event(KICKED + 0.1, run, "invite", invite="second") for run in (ADA, BO, CY)]
    for index, (t, asker, kind, argument) in enumerate(LOG, 1):
        detail = {"text" if kind == "chat" else "target": argument} if argument else {}
        record += [event(t, run, "applied", index=index, kind=kind, **detail,
                         **{"from": NAMES[SEATS[asker]]})
                   for run, (start, end) in LIVES.items() if start <= t <= end]
        if argument:
            record += _request(t, asker, {"do": kind, **detail}, "acked", index=index)
    return record


def _audio() -> list[Json]:
    record = []
    for t in (0.005 + tick / 20 for tick in range(int(END) * 20)):
        present = [SEATS[run] for run, (start, end) in LIVES.items() if start <= t <= end]
        for speaker in range(3):
            packets = [[t, f"{speaker} at {t:.3f}"]]
            record.append(entry("sent", t, seat=speaker, track="audio",
                                packets=[[*packets[0], 92]]))
            if speaker in present and not (speaker == BO and MUTED[0] < t < MUTED[1]):
                record += [entry("heard", t, seat=seat, track="audio", packets=packets)
                           for seat in present if seat != speaker]
    return record


def sample_record() -> list[Json]:
    episodes = [entry("episode", start, healed=end - 1, until=end, kind=kind, label=kind, loss=0,
                      whole=True)
                for kind, start, end in (("planned", 1, 5), ("aborted", 5, 10),
                                         ("planned", 10, 20), ("faults", 20, END))]
    lives = [each for run in LIVES for each in _life(run)]
    frozen = entry("fault", 5.9, until=6.1, kind="pause", names=["cy"])
    call = entry("call", 0, seed=0, size=4, uplink_kbps=10_000, episodes=len(episodes) - 1)
    return sorted([call, *lives, *_events(), *_audio(), *episodes, frozen],
                  key=lambda each: float(each["t"]))


def pair_record() -> list[Json]:
    """A call of two. Bo leaves, is killed, is frozen, and at last outlives ada, the host.

    Ada then comes back with an empty folder, and again with her own.
    """
    record = [entry("call", 0, seed=0, size=2, uplink_kbps=10_000),
              entry("episode", 0, healed=5, until=6, kind="planned", label="", loss=0),
              entry("episode", 6, healed=END - 1, until=END, kind="faults", label="", loss=0),
              entry("fault", 12, until=14, kind="pause", names=["bo"]),
              event(25, 3, "state", state="disconnected"),
              event(27, 3, "host", name="bo", term=2),
              *(event(27, run, "state", state="connected") for run in (3, 4))]
    for run, (seat, start, end, signal) in enumerate((
            (ADA, 0, 20, "KILL"), (BO, 0, 1, "TERM"), (BO, 5, 7, "KILL"),
            (BO, 10, END + 1, "KILL"))):
        record += [
            entry("started", start, run=run, name=NAMES[seat], seat=seat, max_children=3,
                  state="intact"),
            event(start, run, "host", name="ada", term=1),
            event(start, run, "state", state="connected"),
            event(start, run, "stats", voter=True, children=[], reserved=0),
            entry("signal", end, run=run, signal=signal),
            entry("exited", end, run=run, code=0, stderr="")]
    for run, start, end, state in ((4, 21, 28, "empty"), (5, 28, END + 1, "found")):
        record += [
            entry("started", start, run=run, name="ada", seat=ADA, max_children=3, state=state),
            entry("exited", end, run=run, code=0, stderr="")]
    for index, (sent, acked) in enumerate(((2, 2.1), (8, 10.5), (13, 14.1)), 1):
        line = {"do": "chat", "request": f"r{index}", "text": f"at {sent}"}
        record += [entry("request", sent, run=ADA, line=line),
                   event(acked, ADA, "acked", request=line["request"], index=index)]
    return sorted(record, key=lambda each: float(each["t"]))


def _settled(run: int, seat: int) -> list[Json]:
    return [entry("started", 0, run=run, name=NAMES[seat], seat=seat, max_children=3, state="new"),
            event(0, run, "root", name="ada", epoch=[1, 1, 1]),
            event(0, run, "state", state="connected"),
            event(0, run, "stats", voter=run != ADA)]


def divided_record() -> list[Json]:
    """From 2 to 12 s, ada and di have one of three seats. Later cy is cut off from all."""
    record = [entry("call", 0, seed=0, size=4),
              entry("episode", 0, healed=12, until=20, kind="faults", label="", loss=0),
              entry("fault", 2, until=12, kind="divide", names=["ada", "di"]),
              entry("fault", 21, until=24, kind="cut_both", names=["cy"]),
              entry("request", 4, run=DI, line={"do": "chat", "request": "r", "text": "held"}),
              event(13, DI, "acked", request="r", index=1)]
    for run in (ADA, BO, CY, DI):
        record += _settled(run, run)
    for run in (ADA, DI):
        record += [event(7, run, "state", state="disconnected"),
                   event(13, run, "state", state="connected")]
    record += [event(2.2, run, "root", name="bo", epoch=[1, 2, 2]) for run in (BO, CY)]
    for t, speaker in product(range(1, 20), range(3)):
        packet = [t + 0.5, f"{speaker} at {t}"]
        record.append(entry("sent", t, seat=speaker, track="audio", packets=[[*packet, 92]]))
        record += [entry("heard", t, seat=seat, track="audio", packets=[packet])
                   for seat in range(4) if seat != speaker
                   and (not 2 <= t < 12 or (seat in (ADA, DI)) == (speaker == ADA))]
    return record


def cut_record() -> list[Json]:
    """Bo is muted while it and cy only receive, and later kicked. Then cy's disk hangs."""
    record = [entry("call", 0, seed=0, size=3),
              entry("episode", 0, healed=28, until=END, kind="faults", label="", loss=0),
              entry("fault", 2, until=9, kind="overhear", names=["bo", "cy"]),
              entry("fault", 20, until=27, kind="disk", names=["cy"]),
              *_settled(ADA, ADA), *_settled(BO, BO), *_settled(CY, CY)]
    record += [event(t, ADA, "applied", index=index, kind=kind, target="bo")
               for index, (t, kind) in enumerate(((3, "mute"), (11, "kick"), (23, "chat")), 1)]
    record += [entry("sent", t, seat=seat, track="audio", packets=[[t, f"{seat} at {t}", 92]])
               for t, seat in product(range(1, 20), (ADA, BO))]
    return record + [entry("heard", 4, seat=CY, track="audio", packets=[[4, "1 at 4"]])]


def gallery_record() -> list[Json]:
    """Ada's camera makes a frame of two packets each second. Bo pins it, and cy wants no video."""
    record = [entry("call", 0, seed=0, size=3, cameras=1, uplink_kbps=10_000), entry("view", 9),
              entry("episode", 0, healed=9, until=10, kind="planned", label="", loss=0),
              *_settled(ADA, ADA), *_settled(BO, BO), *_settled(CY, CY),
              *_request(1, BO, {"do": "watch", "pin": ["ada"]}, "acked"),
              *_request(1, CY, {"do": "watch", "tiles": 0}, "acked"),
              event(4, BO, "showing", tracks=[{"name": "ada", "track": "camera", "layer": 2}])]
    for frame, part in product(range(1, 10), range(2)):
        t, digest = frame + part / 4, f"{frame}.{part}"
        piece = [2 * (frame >= 4), frame, part, 2, None if frame in (1, 4) else frame - 1]
        record += [entry("sent", t, seat=ADA, track="camera", packets=[[t, digest, 1000, *piece]]),
                   entry("heard", t, seat=BO, track="camera",
                         packets=[[t, digest, 7, 2 * frame + part, 3000 * frame, frame]])]
    return record


def held_leave_record() -> list[Json]:
    """Bo is dead for 36 s, and needs 9 s more to connect. Ada, alone, holds the log until then."""
    record = [entry("call", 0, seed=0, size=2, uplink_kbps=10_000),
              entry("episode", 0, healed=46, until=50, kind="faults", label="", loss=0),
              entry("episode", 50, healed=59, until=60, kind="planned", label="", loss=0),
              entry("fault", 1, until=37, kind="restart_intact", names=["bo"]),
              entry("signal", 1, run=BO, signal="KILL"),
              entry("exited", 1, run=BO, code=-9, stderr="")]
    for run, (seat, start, connected) in enumerate(((ADA, 0, 0), (BO, 0, 0), (BO, 37, 46))):
        record += [entry("started", start, run=run, name=NAMES[seat], seat=seat, max_children=3,
                         state="intact"),
                   event(connected, run, "state", state="connected")]
    for text, asked in (("before", 20), ("after", 46.002)):
        line = {"do": "chat", "request": text, "text": text}
        record.append(entry("request", asked, run=ADA, line=line))
    log = ((0, "join", "ada", None), (0, "join", "bo", None), (46.007, "chat", "ada", "before"),
           (46.007, "leave", "bo", None), (46.007, "join", "bo", None),
           (46.007, "chat", "ada", "after"))
    return record + [event(t, ADA, "applied", index=index, kind=kind, text=text, **{"from": name})
                     for index, (t, kind, name, text) in enumerate(log, 1)]
