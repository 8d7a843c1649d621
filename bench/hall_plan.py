"""The timetable of one large call of real browsers, which every machine works out for itself."""

import argparse
import random
from dataclasses import dataclass
from typing import Self

ARRIVALS_S = 10
SETTLED_S = 40
BETWEEN_FAULTS_S = 14
DEAD_FOR_S = 4
# A gap counts for a fault if it ends within this long, which is the limit on a recovery.
WINDOW_S = 6
CHAT_EVERY_S = 30
QUIET_END_S = 12
TALKERS = 2
BETTER_PEER, ITS_SLOTS = "fibre", 8


@dataclass(frozen=True)
class Fault:
    kind: str  # "calm" does nothing, and shows what the other kinds add
    at_s: float
    number: int  # among those of its kind


@dataclass(frozen=True)
class Plan:
    tabs: int
    deaths: int
    culls: int
    seed: int

    @staticmethod
    def declare(parser: argparse.ArgumentParser) -> None:
        parser.add_argument("--deaths", type=int, default=20, help="of the host")
        parser.add_argument("--culls", type=int, default=4,
                            help="how often a tenth of the others are killed, relays among them")
        parser.add_argument("--seed", type=int, default=1)

    @classmethod
    def of(cls, options: argparse.Namespace, tabs: int) -> Self:
        return cls(tabs, options.deaths, options.culls, options.seed)

    def faults(self) -> list[Fault]:
        kinds = [("calm", 2), ("host", self.deaths), ("cull", self.culls), ("better peer", 1),
                 ("crowd", 1)]
        numbered = [(kind, number) for kind, count in kinds for number in range(count)]
        return [Fault(kind, SETTLED_S + turn * BETWEEN_FAULTS_S, number)
                for turn, (kind, number) in enumerate(numbered)]

    @property
    def end_s(self) -> float:
        return self.faults()[-1].at_s + BETWEEN_FAULTS_S + QUIET_END_S

    def arrival_s(self, tab: int) -> float:
        return random.Random(f"{self.seed} arrival {tab}").uniform(0, ARRIVALS_S)

    def chat_times_s(self, tab: int) -> list[float]:
        first = ARRIVALS_S + random.Random(f"{self.seed} chat {tab}").uniform(0, CHAT_EVERY_S)
        lines = int((self.end_s - QUIET_END_S - first) // CHAT_EVERY_S) + 1
        return [first + line * CHAT_EVERY_S for line in range(lines)]

    def talks(self, tab: int) -> bool:
        return tab >= self.tabs - TALKERS

    def chosen(self, fault: Fault) -> list[int]:
        """The tabs that a cull kills, or that contend for the better peer."""
        count = self.tabs // 2 if fault.kind == "crowd" else max(self.tabs // 10, 1)
        draw = random.Random(f"{self.seed} {fault.kind} {fault.number}")
        return draw.sample(range(self.tabs - TALKERS), count)


def name_of(tab: int) -> str:
    return f"tab{tab:02}"
