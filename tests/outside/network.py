"""Loss and partitions, in the private network namespace that the recorder runs in."""

import subprocess
from collections.abc import Iterable, Iterator
from contextlib import contextmanager

RENDEZVOUS = "10.200.0.1:7100"
NAMESPACE = ("unshare", "--map-root-user", "--net")

Pair = tuple[int, int]


def namespaces_allowed() -> bool:
    return subprocess.run([*NAMESPACE, "true"], capture_output=True).returncode == 0


def address(seat: int) -> str:
    return f"10.{seat + 1}.0.1"


class Network:
    """Peers talk over 10/8. Their applications use 127.0.0.1, which loses nothing."""

    def __init__(self) -> None:
        self._loss = 0
        self._cuts: list[set[Pair]] = []
        # With one segment a packet, a batch of datagrams is not lost as a whole.
        subprocess.run(["ip", "link", "set", "lo", "up", "gso_max_segs", "1"], check=True)
        subprocess.run(["ip", "address", "add", "10.0.0.1/8", "dev", "lo"], check=True)

    def set_loss(self, percent: int) -> None:
        self._loss = percent
        self._apply()

    @contextmanager
    def cut(self, pairs: Iterable[Pair]) -> Iterator[None]:
        """Drops everything from the first seat of each pair to the second."""
        cut = set(pairs)
        self._cuts.append(cut)
        self._apply()
        yield
        self._cuts.remove(cut)
        self._apply()

    def _apply(self) -> None:
        pairs = sorted({pair for cut in self._cuts for pair in cut})
        rules = [f"ip daddr 10.0.0.0/8 numgen random mod 100 < {self._loss} drop"]
        if pairs:
            listed = ", ".join(f"{address(a)} . {address(b)}" for a, b in pairs)
            rules.append(f"ip saddr . ip daddr {{ {listed} }} drop")
        chain = "; ".join(["type filter hook input priority 0", *rules])
        script = f"flush ruleset\ntable ip outside {{ chain input {{ {chain}; }}; }}\n"
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
