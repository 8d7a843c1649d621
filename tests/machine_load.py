"""How much of this process's cores is in use, by anyone."""

import os
import time
from pathlib import Path

IDLE_COLUMNS = slice(3, 5)  # of /proc/stat: idle, and waiting for the disk
STOLEN_COLUMN = 7
# A virtual core that its host holds back stops for tens of milliseconds at a time, so a little
# stolen time disturbs a timer as much as a lot of our own work does.
STOLEN_WEIGHT = 4


def load_over(seconds: float) -> float:
    """0 for idle cores, and 1 for busy ones. Time stolen by a host can take it past 1."""
    before = ticks()
    time.sleep(seconds)
    spent = [after - earlier for earlier, after in zip(before, ticks())]
    busy = sum(spent) - sum(spent[IDLE_COLUMNS]) + (STOLEN_WEIGHT - 1) * spent[STOLEN_COLUMN]
    return busy / max(sum(spent), 1)


def ticks() -> list[int]:
    ours = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    return [sum(int(row[1 + column]) for row in rows if row[0] in ours)
            for column in range(STOLEN_COLUMN + 1)]
