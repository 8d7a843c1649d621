"""Adds up the verdicts and gaps of many records."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field

from tests.outside.history import History
from tests.outside.silences import streams
from tests.outside.tally import Tally


@dataclass
class Summary:
    counts: Counter[tuple[str, str]] = field(default_factory=Counter)
    # In seconds, by what was measured.
    samples: dict[str, list[float]] = field(default_factory=lambda: defaultdict(list))

    @staticmethod
    def of(history: History, tallies: dict[str, Tally]) -> "Summary":
        summary = Summary()
        for name, tally in tallies.items():
            summary.counts[name, "cases"] = tally.cases
            summary.counts[name, "broken"] = len(tally.broken)
            summary.counts[name, "unjudged"] = len(tally.unjudged)
        for stall in history.entries["stall"]:
            who = "a peer" if isinstance(stall["who"], int) else f"the {stall['who']}"
            summary.samples[f"stall of {who}"].append(stall["until"] - stall["t"])
        for episode in () if history.call.get("mixed") else history.episodes[1:]:
            summary.samples["from healed to whole"].append(episode["until"] - episode["healed"])
            window = episode["t"], episode["until"]
            kind = episode["kind"]
            if episode["label"] == "restart_intact(host)":
                kind = "host killed"
            if episode.get("burst_ms"):
                kind += ", bursts"
            for stream in streams(history):
                if stream.listener.start < window[0] and window[1] < stream.listener.stop:
                    start, end = stream.longest(window)
                    summary.samples[f"gap, {kind}"].append(max(end - start, 0.02))
        return summary

    def add(self, other: "Summary") -> None:
        self.counts.update(other.counts)
        for name, samples in other.samples.items():
            self.samples[name] += samples

    def broken(self) -> bool:
        return any(count for (_, column), count in self.counts.items() if column == "broken")

    def __str__(self) -> str:
        columns = ("cases", "broken", "unjudged")
        lines = [f"{'check':26}" + "".join(f"{column:>12}" for column in columns)]
        for name in dict.fromkeys(name for name, _ in self.counts):
            lines.append(f"{name:26}" + "".join(f"{self.counts[name, c]:12,}" for c in columns))
        lines.append(f"\n{'ms':26}{'samples':>12}{'p50':>12}{'p99':>12}{'worst':>12}")
        for name, samples in sorted(self.samples.items()):
            ranked = sorted(samples)
            lines.append(f"{name:26}{len(ranked):12,}" + "".join(
                f"{ranked[int(share * (len(ranked) - 1))] * 1000:12.0f}"
                for share in (0.5, 0.99, 1)))
        return "\n".join(lines)
