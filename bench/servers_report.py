"""Sums up the seconds that the parts of the servers' benchmark have noted."""

from .servers_parts import Second
from .trials import Spread, print_table

PHASES = "calm", "one dead", "returning"
GAUGES = "keeper_records", "keeper_connections", "pages"


def samples(seconds: list[Second], name: str) -> list[int]:
    return [value for second in seconds for value, count in second.get("samples", {}).get(name, [])
            for _ in range(count)]


def spread(values: list[int]) -> str:
    whole = Spread.of(values)
    return f"{whole.p50} / {whole.p99} / {whole.max}" if values else ""


def by_part(seconds: list[Second], key: str) -> dict[str, list[Second]]:
    """Only the seconds that have this key."""
    parts: dict[str, list[Second]] = {}
    for second in seconds:
        if key in second:
            parts.setdefault(second["part"], []).append(second | second.get("metrics", {}))
    return {name: part for name, part in sorted(parts.items()) if len(part) > 1}


def rate(part: list[Second], *names: str) -> float:
    growth = sum(part[-1][name] - part[0][name] for name in names)
    return float(growth / (part[-1]["at"] - part[0]["at"]))


def members_row(phase: str, seconds: list[Second]) -> list[object]:
    loads = list(by_part(seconds, "samples").values())
    waits, joins, took = samples(seconds, "waits_ms"), samples(seconds, "joins_ms"), len(loads[0])
    return [phase, len(waits) // took, spread(waits), spread(samples(seconds, "takeovers_ms")),
            len(joins) // took, spread(joins), sum(samples(seconds, "failed")),
            f"{sum(rate(load, 'cpu_s') for load in loads):.1f}",
            spread(samples(seconds, "lags_ms"))]


def server_row(name: str, part: list[Second]) -> list[object]:
    first, last = part[0], part[-1]
    return [name, *(round(last[gauge]) for gauge in GAUGES),
            round(rate(part, "requests_total", "keeper_datagrams_total")),
            *(round(last[shed] - first[shed])
              for shed in ("shed_total", "keeper_shed_writes_total")),
            round(last["mib"]),
            *(f"{rate(part, time):.1f}" for time in ("cpu_s", "fronts_s", "idle_s", "stolen_s"))]


def print_return(seconds: list[Second]) -> None:
    began = min(second["at"] for second in seconds) - 1
    servers = by_part(seconds, "metrics")
    for words, name in ("serves", "keeper_serving"), ("has 99% of members", "keeper_connections"):
        after = [second["at"] - began for second in servers.get("server 1", [])
                 if second[name] >= 0.99 * servers["server 2"][-1][name]]
        print("The restarted server", words, f"after {after[0]:.0f} s" if after else "too late")


def report(seconds: list[Second]) -> None:
    phases = {phase: [each for each in seconds if each["phase"] == phase] for phase in PHASES}
    assert phases["calm"], "the calls did not open in time"
    print("Times are the median, the p99 and the longest, in ms. A round trip takes 40 or more.")
    print_table(["phase", "writes/s", "a write", "a takeover", "joins/s", "a join", "over 2 s",
                 "load's cores", "load's lag"],
                (members_row(phase, part) for phase, part in phases.items() if part))
    print_table(["", "records", "connections", "pages", "datagrams/s", "shed joins", "shed writes",
                 "MiB", "cores", "fronts'", "idle", "stolen"],
                (server_row(f"{phase}, {name}", part) for phase in PHASES
                 for name, part in by_part(phases[phase], "metrics").items()))
    if phases["returning"]:
        print_return(phases["returning"])
    lost = samples(seconds, "lost")
    print(f"Of {sum(samples(seconds, 'stored'))} entries, {sum(lost)} were lost")
    assert len(lost) == max(each.get("hosts", 1) for each in seconds), "some were not read back"
    assert not any(lost)
    assert not any(each.get("wrong") for each in seconds), "an answer was wrong"
