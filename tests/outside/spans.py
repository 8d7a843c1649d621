"""Arithmetic on stretches of time."""

from collections.abc import Iterable

Span = tuple[float, float]


def without(span: Span, holes: Iterable[Span]) -> list[Span]:
    """The pieces of the span that no hole covers."""
    start, end = span
    pieces = []
    for low, high in sorted(hole for hole in holes if hole[0] < end and hole[1] > start):
        if low > start:
            pieces.append((start, low))
        start = max(start, high)
    return pieces + [(start, end)] if start < end else pieces


def covered(span: Span, holes: Iterable[Span]) -> float:
    return span[1] - span[0] - sum(end - start for start, end in without(span, holes))


def within(t: float, spans: Iterable[Span]) -> bool:
    return any(start <= t <= end for start, end in spans)
