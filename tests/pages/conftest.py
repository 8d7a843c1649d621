from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import ImpairedNetwork, broken_promises
from harness.tabs import TabCall, with_lan


@pytest.fixture
def call(network: ImpairedNetwork, tmp_path: Path) -> Iterator[TabCall]:
    """What `make serve` starts, on a network of its own. Every promise must hold at the end."""
    with TabCall(tmp_path, with_lan(network)) as made:
        yield made
        print(made.transcript())  # shown when the test fails
        assert broken_promises(made) == []
