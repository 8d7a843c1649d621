"""One background thread that reads every process's output and paces every source of media."""

import os
import select
import threading
from collections.abc import Callable
from typing import Self

from .clock import now

_LONGEST_WAIT_S = 0.02


class Pump:
    def __init__(self) -> None:
        self._poll = select.epoll()
        self._readers: dict[int, Callable[[], None]] = {}
        self._timers: list[Callable[[], float]] = []
        self._running = True
        self._thread = threading.Thread(target=self._run, daemon=True)

    def __enter__(self) -> Self:
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._running = False
        self._thread.join()
        self._poll.close()

    def watch(self, descriptor: int, on_readable: Callable[[], None]) -> None:
        self._readers[descriptor] = on_readable
        self._poll.register(descriptor, select.EPOLLIN)

    def unwatch(self, descriptor: int) -> None:
        self._poll.unregister(descriptor)

    def watch_lines(self, descriptor: int, on_line: Callable[[bytes], None]) -> None:
        unfinished = b""

        def read() -> None:
            nonlocal unfinished
            chunk = os.read(descriptor, 1 << 16)
            if not chunk:
                self.unwatch(descriptor)
            *lines, unfinished = (unfinished + chunk).split(b"\n")
            for line in lines:
                on_line(line)

        self.watch(descriptor, read)

    def add_timer(self, do_what_is_due: Callable[[], float]) -> None:
        """The function is called often, and returns when it must next be called."""
        self._timers.append(do_what_is_due)

    def _run(self) -> None:
        while self._running:
            deadline = min((timer() for timer in self._timers), default=float("inf"))
            for descriptor, _ in self._poll.poll(max(0, min(deadline - now(), _LONGEST_WAIT_S))):
                self._readers[descriptor]()
