"""Fixtures for the tests of upgrades."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import ImpairedNetwork
from harness.tabs import TabCall, with_lan


@pytest.fixture
def tab_call(network: ImpairedNetwork, tmp_path: Path) -> Iterator[TabCall]:
    with TabCall(tmp_path, with_lan(network)) as made:
        yield made
        print(made.transcript())  # shown when the test fails
