"""Prints a stretch of a record, without its chat and media: `timeline RECORD FROM UNTIL`."""

import sys
from collections.abc import Iterator
from pathlib import Path

from tests.outside.record import Json, read_record

NOISE = {"sent", "heard", "metrics", "stats", "chat", "speakers", "keyframe_wanted", "send",
         "moderators"}


def timeline(record: list[Json], start: float, end: float) -> Iterator[str]:
    names = {entry["run"]: entry["name"] for entry in record if entry["type"] == "started"}
    chats = {(entry["run"], entry["line"]["request"]) for entry in record
             if entry["type"] == "request" and entry["line"]["do"] == "chat"}
    for entry in sorted(record, key=lambda each: float(each["t"])):
        fields = {**entry, **entry.get("line", {})}
        fields.pop("line", None)
        t, run = fields.pop("t"), fields.pop("run", None)
        noisy = NOISE & {fields.get(key) for key in ("type", "event", "do", "kind")}
        if (start <= fields.get("until", t) and t <= end and not noisy
                and (run, fields.get("request")) not in chats):
            who = "" if run is None else f"{names[run]} (run {run})"
            yield f"{t:.3f} {who:14}" + " ".join(f"{key}={value}" for key, value in fields.items())


if __name__ == "__main__":
    print(*timeline(list(read_record(Path(sys.argv[1]))), *map(float, sys.argv[2:])), sep="\n")
