"""Draws what happens to a call from a seed. Roles are filled only when a step is due."""

import random
from dataclasses import dataclass, replace
from itertools import cycle

LOSSES = (0, 10, 20)
SPEAKERS = 3  # One more than two faults can silence. Seat 0 also sends video.

# Acknowledged events are promised to outlive the loss of one voter's disk, and not of two.
DISK_FAULTS = ("restart_old", "restart_empty", "kill_for_good")
OTHER_FAULTS = ("restart_intact", "pause", "cut_in", "cut_out", "cut_both", "cut_link_in",
                "cut_link_out", "split", "split_in", "split_out", "disk_hung", "disk_full")
FAULTS = DISK_FAULTS + OTHER_FAULTS
DIVIDES = ("divide", "divide_in", "divide_out")  # These strike alone.
JUDGED_BY_SEATS = ("divide", "majority", "disks", "across", "overheard", "founding")
VICTIMS = ("host", "host", "host", "relay", "relay", "voter", "voter", "speaker", "anyone")
ORDERS = ("move", "move", "transfer", "transfer", "mute", "kick", "leave", "usurp")
PLANNED = ("move", "transfer", "leave", "sleep", "fibre", "crowd", "mute", "kick",
           "replace_invite")
EXPIRY_S = 30.0
TINY = 3  # Up to this size, every member is a voter and a moderator.

# The least and most that one seat's packets are delayed, in ms.
HOME_LINKS = (5, 35)
FAR_LINKS = (50, 78)
THIN_KBPS = 3000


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
    burst_ms: int = 0  # The loss comes in outages of this mean length. Needs `shaped_kbps`.

    def label(self) -> str:
        return " + ".join(f"{step.action}({step.role})" for step in self.steps)


@dataclass(frozen=True)
class Plan:
    seed: int
    size: int
    delay_ms: tuple[int, int] | None  # None is a LAN.
    episodes: tuple[Episode, ...]
    leaf_seats: tuple[int, ...] = ()  # These take no children, however few the others are.
    uplinks_kbps: tuple[int, ...] = (10_000, 20_000, 30_000)  # Each member claims one of these.
    shaped_kbps: tuple[int, ...] = ()  # Each seat's uplink really has one of these rates.
    cameras: int = 0  # So many seats send a camera in three sizes, in place of the plain video.

    @property
    def council(self) -> str:
        """The checks judge some steps by where the voters are, so those need members to vote."""
        steps = [step for episode in self.episodes for step in episode.steps]
        by_seats = any(word in step.action for step in steps for word in JUDGED_BY_SEATS)
        return "members" if by_seats or self.size <= TINY else "servers"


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
    return Plan(seed, size, HOME_LINKS if seed % 4 else None, tuple(episodes),
                (2, 5) if seed % 3 == 0 else ())


def tiny_plan(seed: int, size: int) -> Plan:
    """A call of two or three, through each loss that docs/councils.md says it survives.

    So the host of two is never killed for good, one disk at most is bad at a time, and that disk
    holds nothing that its owner acknowledged alone. The host of two gets its own folder back after
    a bad one.
    """
    draw = random.Random(f"{seed}/{size}")
    restarts = ("restart_intact", "restart_old", "restart_empty")

    def fault(action: str, role: str) -> Step:
        if size == 2 and role == "host" and action in DISK_FAULTS:
            action = action.replace("restart_", "mislay_")
        return Step(action, role, 0.5, draw.choice((0.1, 0.4, 1.2, 3, 7)) * draw.uniform(1, 1.3))

    def companions(action: str, seconds: float) -> list[Step]:
        return [Step(action, "companion", 0.5 + 2 * turn, seconds - 2 * turn)
                for turn in range(size - 1)]

    faults = [[fault(action, role), Step(draw.choice(("mute", "move")), at=0.45)]
              for action in (*restarts, "pause", "cut_both") for role in ("host", "companion")]
    faults += [[fault("kill_for_good", role)] for role in ("companion", "host")[:size - 1]]
    # In the middle of a transfer, either of two may be the host.
    faults += [[fault(draw.choice(restarts) if size > 2 else "restart_intact", role),
                Step("transfer", "host", draw.choice((0.3, 0.45, 0.49)))]
               for role in ("host", "companion")]
    faults.append([Step("power_cut", "anyone" if size > 2 else "companion", 0.5)])
    faults.append([Step("restart_intact", "host", 0.5, 7)])
    # The host is left alone with requests coming in, and then dies too.
    alone = 2 * size
    # Absent voters keep their seats, so three resume from their disks although one is empty.
    returns = ("restart_intact", "mislay_empty" if size == 2 else "restart_empty")
    faults += [[*companions("restart_intact", alone + 1), Step(action, "host", alone)]
               for action in returns]
    faults.append([*companions("leave", alone + 1), Step("restart_intact", "host", alone)])
    faults.append([*companions("restart_intact", EXPIRY_S + 6),
                   Step(draw.choice(returns), "host", EXPIRY_S + 5)])
    planned = [[Step(action, role, seconds=3)]
               for action in ("leave", "kick") for role in ("host", "companion")]
    planned += [companions("leave", alone + 1), [Step("transfer", "host")]]
    episodes = [Episode(kind, draw.choice(LOSSES), tuple(steps))
                for kind, group in (("faults", faults), ("planned", planned)) for steps in group]
    draw.shuffle(episodes)
    return Plan(seed, size, HOME_LINKS if seed % 4 else None, tuple(episodes))


def disk_plan(seed: int, size: int) -> Plan:
    """Bad disks in a call of two or three, where the outside cannot tell whether it may resume.

    That depends on who was host at the instant, and on what the companion knew. So the call must
    either become whole, or stop altogether until the folder is found. No event may be lost.
    """
    draw = random.Random(f"{seed}/{size}")
    faults: list[list[Step]] = []
    for away in (2 * size + 1, 2 * size + 1, EXPIRY_S + 6):
        faults.append([*(Step("restart_intact", "companion", 0.5 + 2 * turn, away - 2 * turn)
                         for turn in range(size - 1)), Step("risk_old", "host", away - 1)])
    if size == 2:
        faults += [[Step(action, role, 0.5, draw.choice((0.1, 0.4, 1.2, 3, 7))),
                    Step("transfer", "host", draw.choice((0.3, 0.45, 0.49)))]
                   for action in ("risk_old", "risk_empty") for role in ("host", "companion")]
        faults += [[Step(action, "host", 0.5)] for action in ("blackout_old", "blackout_empty")]
    episodes = [Episode("faults", draw.choice(LOSSES), tuple(steps)) for steps in faults]
    draw.shuffle(episodes)
    return Plan(seed, size, HOME_LINKS if seed % 4 else None, tuple(episodes))


def thin_plan(seed: int, size: int) -> Plan:
    """Planned changes at each loss, with uplinks for two children and round trips of 100-160 ms."""
    draw = random.Random(f"{seed}/{size}")
    steps = (Step("move"), Step("move", "relay"), Step("transfer", "leaf"),
             Step("transfer", "relay"), Step("leave", "host"), Step("leave", "relay"))
    episodes = [Episode("planned", loss, (step,)) for step in 2 * steps for loss in LOSSES]
    draw.shuffle(episodes)
    return Plan(seed, size, FAR_LINKS, tuple(episodes), uplinks_kbps=(THIN_KBPS,))


def aftermath_plan(seed: int, size: int) -> Plan:
    """Each fault, short and long, and next a change with no loss, which shows what it left behind.

    The `struck` member is the fault's victim, or the newcomer in its seat.
    """
    draw = random.Random(f"{seed}/{size}")
    changes = [Episode("planned", 0, (Step(action, role),)) for action, role in (
        ("transfer", "struck"), ("transfer", "struck"), ("transfer", "host"), ("leave", "host"),
        ("kick", "host"), ("adopt", "struck"), ("move", "struck"), ("leave", "struck"),
        ("leave", "relay"))]
    changes += 2 * [Episode("faults", 0, (Step("restart_intact", "host", seconds=3),))]
    faults = [Step(action, draw.choice(("host", "relay", "voter", "speaker")), 0.5,
                   draw.choice(lengths) * draw.uniform(1, 1.3))
              for action in FAULTS for lengths in ((0.1, 0.4, 1.2), (3, 3, 7))]
    draw.shuffle(faults)
    episodes: list[Episode] = []
    for fault, change in zip(faults, cycle(changes)):
        episodes += [Episode("faults", draw.choice(LOSSES), (fault,)), change]
    return Plan(seed, size, HOME_LINKS if seed % 4 else None, tuple(episodes))


def majority_plan(seed: int, size: int) -> Plan:
    """The call is divided, or loses most of its voters, for longer than anyone may stay silent.

    First the founder comes back on the folder that it had while it was alone.
    """
    draw = random.Random(f"{seed}/{size}")
    steps = [Step(action, role, 0.5, draw.uniform(7, 11))
             for action in ("divide", "kill_majority", "freeze_majority")[size < 4:]
             for role in ("host", "host", "voter")]
    steps += [Step("divide", "host", 0.5, EXPIRY_S + 4)] * (size >= 4)
    steps += [Step("cut_both", role, 0.5, 4) for role in ("relay", "voter")]
    draw.shuffle(steps)
    episodes = [Episode("faults", draw.choice(LOSSES), (step,))
                for step in (Step("founding_disk", seconds=draw.choice((0.1, 3))), *steps)]
    return Plan(seed, size, HOME_LINKS if seed % 4 else None, tuple(episodes))


def one_way_plan(seed: int, size: int) -> Plan:
    """A group is cut off in one direction, and orders must cross a cut."""
    draw = random.Random(f"{seed}/{size}")
    steps = [Step(action, role, 0.5, draw.uniform(7, 11))
             for action in ("divide_in", "divide_out", "kick_across") for role in ("host", "voter")]
    steps += [Step(action, "speaker", 0.5, draw.uniform(6, 9))
              for action in ("mute_overheard", "mute_missed")]
    steps += [Step("leave_cut_off", role, 0.5, draw.choice((0.1, 1.2, 6)))
              for role in ("host", "relay")]
    steps.append(Step(draw.choice(("divide_in", "divide_out")), "host", 0.5, EXPIRY_S + 4))
    draw.shuffle(steps)
    episodes = [Episode("faults", draw.choice(LOSSES), (step,)) for step in steps]
    return Plan(seed, size, HOME_LINKS if seed % 4 else None, tuple(episodes))


def failing_disk_plan(seed: int, size: int) -> Plan:
    """One disk, or those of most voters, hang or are full. Or one hangs as its owner leaves."""
    draw = random.Random(f"{seed}/{size}")
    steps = [Step(f"{whose}_{how}", role, 0.5, draw.uniform(7, 11))
             for whose in ("disk", "most_disks") for how in ("hung", "full")
             for role in ("host", "voter")]
    steps += [Step("leave_hung", role, 0.5, draw.choice((0.1, 1.2, 6)))
              for role in ("host", "voter")]
    draw.shuffle(steps)
    episodes = [Episode("faults", draw.choice(LOSSES), (step,)) for step in steps]
    return Plan(seed, size, HOME_LINKS if seed % 4 else None, tuple(episodes))


def shaped_plan(seed: int, size: int) -> Plan:
    """Links with real rates, queues and small packets, which lose nothing, or lose in bursts."""
    draw = random.Random(f"{seed}/{size}")
    changes = (Step("move"), Step("transfer", "leaf"), Step("leave", "host"),
               Step("leave", "relay"), Step("idle", seconds=4))
    faults = (Step("restart_intact", "host", seconds=3), Step("restart_empty", "relay", seconds=3),
              Step("pause", "host", seconds=1.2), Step("cut_out", "relay", seconds=3),
              Step("divide", "host", seconds=8))
    episodes = [Episode("planned", 0, (step,)) for step in changes]
    episodes += [Episode(kind, draw.choice((10, 15)), (step,), draw.choice((30, 60, 100)))
                 for kind, steps in (("planned", (*changes, Step("mute"), Step("kick"))),
                                     ("faults", faults)) for step in steps]
    draw.shuffle(episodes)
    learning = Episode("faults", 0, (Step("idle", seconds=5),))  # Some claims are false.
    return Plan(seed, size, HOME_LINKS, (learning, *episodes),
                shaped_kbps=(5000, 8000, 12_000, 20_000))


def gallery_plan(seed: int, size: int) -> Plan:
    """Cameras in three sizes on ample links. After each fault or change, listeners choose anew."""
    draw = random.Random(f"{seed}/{size}")
    events = [("planned", Step(action, role)) for action, role in (
        ("move", "relay"), ("transfer", "leaf"), ("leave", "host"), ("mute", "speaker"),
        ("kick", "speaker"))]
    events += [("faults", Step(action, role, 0.5, draw.choice((0.4, 1.2, 3)))) for action, role in (
        ("restart_intact", "host"), ("restart_empty", "relay"), ("pause", "host"),
        ("cut_both", "speaker"), ("split", "host"))]
    draw.shuffle(events)
    episodes: list[Episode] = []
    for kind, step in events:
        episodes += [Episode(kind, draw.choice(LOSSES), (step,)),
                     Episode("planned", 0, (Step("watch", seconds=6),))]
    return Plan(seed, size, HOME_LINKS if seed % 4 else None, tuple(episodes),
                uplinks_kbps=(100_000,), cameras=min(size, 6))


def thin_gallery_plan(seed: int, size: int) -> Plan:
    """The same on uplinks that carry the talkers, but not at their best."""
    return replace(gallery_plan(seed, size), delay_ms=HOME_LINKS,
                   shaped_kbps=(THIN_KBPS, 4000, 6000))


def short_plan(seed: int) -> Plan:
    """With the three below, the fewest episodes that put every check to the test."""
    return Plan(seed, 6, HOME_LINKS, (
        Episode("planned", 0, (Step("move"), Step("mute", at=0.3), Step("transfer", at=0.6))),
        Episode("aborted", 0, (Step("doomed_move"),)),
        Episode("faults", 10, (Step("restart_empty", "host", 0.5), Step("move", at=0.45),
                               Step("usurp"))),
        Episode("faults", 20, (Step("cut_in", "host", 0.5, 6.5), Step("pause", "relay", 0.8))),
        Episode("planned", 10, (Step("kick"), Step("leave", "host", 1.0))),
    ))


def short_gallery_plan(seed: int) -> Plan:
    return Plan(seed, 4, HOME_LINKS, (
        Episode("faults", 10, (Step("divide", "host", seconds=7),), burst_ms=30),
        Episode("faults", 0, (Step("cut_both", "leaf", seconds=2),)),
        Episode("planned", 0, (Step("watch", seconds=5),)),
    ), shaped_kbps=(100_000,), cameras=3)


def short_pair_plan(seed: int) -> Plan:
    return Plan(seed, 2, HOME_LINKS, (
        Episode("planned", 0, (Step("leave", "companion", seconds=2),)),
        Episode("faults", 10, (Step("restart_intact", "companion", seconds=2),
                               Step("mislay_empty", "host", 1.5, 0.1))),
    ))


def short_one_way_plan(seed: int) -> Plan:
    return Plan(seed, 6, HOME_LINKS, (
        Episode("faults", 0, (Step("mute_overheard", "speaker", seconds=6),)),
        Episode("faults", 10, (Step("disk_hung", "host", seconds=7),)),
        Episode("faults", 0, (Step("kick_across", "voter", seconds=5),)),
    ))
