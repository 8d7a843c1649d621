"""What one check found in one record."""

from dataclasses import dataclass, field

from tests.outside.spans import Span, covered

Finding = tuple[float, str]


@dataclass
class Tally:
    stalls: list[Span]
    cases: int = 0
    broken: list[Finding] = field(default_factory=list)
    # Over the limit by less than the machine's measured stalls: neither held nor broken.
    unjudged: list[Finding] = field(default_factory=list)

    def expect(self, holds: object, t: float, otherwise: str) -> None:
        self.cases += 1
        if not holds:
            self.broken.append((t, otherwise))

    def expect_shorter(self, span: Span, limit: float, what: str) -> None:
        length = span[1] - span[0]
        if length < limit:
            self.cases += 1
            return
        stalled = covered(span, self.stalls)
        finding = f"{what} {length * 1000:.0f} ms, with {stalled * 1000:.0f} ms of stalls"
        if length - stalled < limit:
            self.unjudged.append((span[0], finding))
        else:
            self.expect(False, span[0], finding)

    def expect_unless_stalled(self, holds: object, span: Span, otherwise: str) -> None:
        """For what is promised only while no peer freezes, as a starved one does."""
        if not holds and (stalled := covered(span, self.stalls)) > 1e-6:
            self.unjudged.append((span[1], f"{otherwise}, with {stalled * 1000:.0f} ms of stalls"))
        else:
            self.expect(holds, span[1], otherwise)
