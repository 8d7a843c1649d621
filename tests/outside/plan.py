"""Draws what happens to a call from a seed. Roles are filled only when a step is due."""

import random
from dataclasses import dataclass

LOSSES = (0, 10, 20)
SPEAKERS = 3  # One more than two faults can silence. Seat 0 also sends video.

# Acknowledged events are promised to outlive the loss of one voter's disk, and not of two.
DISK_FAULTS = ("restart_old", "restart_empty", "kill_for_good")
OTHER_FAULTS = ("restart_intact", "pause", "cut_in", "cut_out", "cut_both", "cut_link_in",
                "cut_link_out", "split")
FAULTS = DISK_FAULTS + OTHER_FAULTS
VICTIMS = ("host", "host", "host", "relay", "relay", "voter", "voter", "speaker", "anyone")
ORDERS = ("move", "move", "transfer", "transfer", "mute", "kick", "leave", "usurp")
PLANNED = ("move", "transfer", "leave", "sleep", "fibre", "crowd", "mute", "kick",
           "replace_invite")
EXPIRY_S = 30.0


@dataclass(frozen=True)
class Step:
    action: str
    role: str = "anyone"
    at: float = 0.0
    seconds: float = 1.0


@dataclass(frozen=True)
class Episode:
    """Steps that overlap, after which the call must become whole again.

    The kind is `planned` if nothing fails, `aborted` for a move that must fail, or `faults`.
    """

    kind: str
    loss: int
    steps: tuple[Step, ...]

    def label(self) -> str:
        return " + ".join(f"{step.action}({step.role})" for step in self.steps)


@dataclass(frozen=True)
class Plan:
    seed: int
    size: int
    delayed: bool  # Home links, with round trips of 10 to 70 ms. Otherwise a LAN.
    episodes: tuple[Episode, ...]
    leaf_seats: tuple[int, ...] = ()  # These take no children, however few the others are.


def _fault(draw: random.Random, action: str, at: float) -> Step:
    # Around each timer: suspicion, the host's lease, `disconnected`, and expiry.
    seconds = draw.choices((0.1, 0.4, 1.2, 3.0, 7.0, EXPIRY_S + 2), (3, 4, 5, 5, 7, 1))[0]
    return Step(action, draw.choice(VICTIMS), at, seconds * draw.uniform(1.0, 1.3))


def _orders(draw: random.Random) -> list[Step]:
    # Most fall just before the first fault, so that it hits them half done.
    return [Step(action, draw.choice(VICTIMS), draw.choice((0.45, 0.49, 0.5, draw.uniform(0, 2))))
            for action in draw.sample(ORDERS, draw.randint(1, 3))]


def _faults(draw: random.Random, first: str, loss: int) -> Episode:
    steps = [_fault(draw, first, 0.5)]
    if draw.random() < 0.6:
        second = draw.choice(OTHER_FAULTS if first in DISK_FAULTS else FAULTS)
        steps.append(_fault(draw, second, 0.5 + draw.choice((0, 0.1, 0.3, draw.uniform(0, 2)))))
    return Episode("faults", loss, tuple(steps + _orders(draw)))


def full_plan(seed: int, size: int) -> Plan:
    """Every kind of fault and of planned change once, each at a drawn loss."""
    draw = random.Random(f"{seed}/{size}")
    episodes = [_faults(draw, action, draw.choice(LOSSES)) for action in FAULTS]
    episodes += [Episode("planned", draw.choice(LOSSES), (Step(action, draw.choice(VICTIMS)),))
                 for action in PLANNED]
    episodes += [
        Episode("aborted", 0, (Step("doomed_move"),)),
        Episode("faults", draw.choice(LOSSES), (Step("restart_intact", "host", seconds=3),)),
        Episode("faults", draw.choice(LOSSES), (Step("power_cut", "voter", 0.5),)),
    ]
    draw.shuffle(episodes)
    # When the log is longest, someone is away for long enough to be dropped, and returns.
    away = Step(draw.choice(("cut_both", "cut_in", "cut_out", "pause", "restart_old")),
                draw.choice(VICTIMS), 0.5, EXPIRY_S + 4)
    episodes.append(Episode("faults", draw.choice(LOSSES), (away, *_orders(draw))))
    episodes.append(Episode("faults", draw.choice(LOSSES), (
        Step("no_rendezvous", seconds=9), Step("move"), Step("pause", "host", 1, 8))))
    return Plan(seed, size, seed % 4 != 0, tuple(episodes), (2, 5) if seed % 3 == 0 else ())


def short_plan(seed: int) -> Plan:
    """The fewest episodes that put every check to the test."""
    return Plan(seed, 6, True, (
        Episode("planned", 0, (Step("move"), Step("mute", at=0.3), Step("transfer", at=0.6))),
        Episode("aborted", 0, (Step("doomed_move"),)),
        Episode("faults", 10, (Step("restart_empty", "host", 0.5), Step("move", at=0.45),
                               Step("usurp"))),
        Episode("faults", 20, (Step("cut_in", "host", 0.5, 6.5), Step("pause", "relay", 0.8))),
        Episode("planned", 10, (Step("kick"), Step("leave", "host", 1.0))),
    ))
