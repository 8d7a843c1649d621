"""Measures the time that the machine takes from the recorder and from the peers.

No limit is widened for it. The judge uses it to tell a late peer from a starved one.
"""

from pathlib import Path

from tests.outside.record import RecordWriter, now

NOTICEABLE_S = 0.03


def note_lateness(record: RecordWriter, due: float, woke: float) -> None:
    if woke - due > NOTICEABLE_S:
        record.write("stall", who="recorder", t=due, until=woke)


class RunQueueWatch:
    """Notes how long the threads of a process were runnable and not running."""

    def __init__(self, record: RecordWriter, who: int | str, pid: int) -> None:
        self._record = record
        self._who = who
        self._threads = Path(f"/proc/{pid}/task")
        self._waited: dict[str, float] = {}

    def sample(self) -> None:
        try:
            waited = {thread.name: int((thread / "schedstat").read_text().split()[1]) / 1e9
                      for thread in self._threads.iterdir()}
        except (FileNotFoundError, ProcessLookupError):  # It has just ended.
            return
        worst = max((total - self._waited.get(thread, total) for thread, total in waited.items()),
                    default=0.0)
        self._waited = waited
        if worst > NOTICEABLE_S:
            self._record.write("stall", who=self._who, t=now() - worst, until=now())
