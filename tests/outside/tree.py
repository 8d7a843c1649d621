"""What a whole call looks like in its members' `stats`."""

from tests.outside.record import Json


def tree_defect(stats: dict[str, Json]) -> str | None:
    """Says why these members are not one tree under one host, on which both ends agree."""
    for name, own in stats.items():
        if own.get("state") != "connected":
            return f"{name} is {own.get('state', 'silent')}"
        feeders = [other for other in stats if name in stats[other].get("children", ())]
        if feeders != ([own["parent"]] if own["parent"] else []):
            return f"{name} has the parent {own['parent']} and is fed by {feeders}"
    for name, own in stats.items():
        top = name
        for _ in stats:
            top = stats[top]["parent"] or top
        if top != own["host"] or stats[top]["parent"]:
            return f"{name} is not below its host {own['host']}"
    hosts = {own["host"] for own in stats.values()}
    return f"there are several hosts: {sorted(hosts)}" if len(hosts) > 1 else None
