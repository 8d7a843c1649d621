from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import Call
from harness.internet import Internet
from harness.network import Host, namespace_refusal


@pytest.fixture
def internet(tmp_path: Path) -> Iterator[Internet]:
    if refusal := namespace_refusal():
        pytest.skip(f"needs a user namespace: {refusal}")
    with Internet(tmp_path) as made:
        yield made


@pytest.fixture
def call(internet: Internet, tmp_path: Path, council: str | None) -> Iterator[Call]:
    """Its invite gives the rendezvous by a host name, which has an IPv4 and an IPv6 address."""
    with Call(tmp_path, internet) as made:
        made.council = council
        named = made.rendezvous.machine
        made.rendezvous.kill()
        made.rendezvous.machine = Host(0, "[::]", "")
        made.rendezvous.launch()
        made.rendezvous.machine = named
        yield made
        print(made.transcript())
