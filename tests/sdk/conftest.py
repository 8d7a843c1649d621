from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import ImpairedNetwork, apps
from harness.tabs import TabCall, with_lan


@pytest.fixture
def folder(tmp_path: Path) -> Path:
    return apps.install(tmp_path / "app")


@pytest.fixture
def call(network: ImpairedNetwork, tmp_path: Path, folder: Path) -> Iterator[TabCall]:
    """A server that lists the application's origin, and the application's own web server."""
    made = TabCall(tmp_path, with_lan(network))
    made.server.options = "--allow-origin", apps.ORIGIN
    with made:
        apps.serve(network, folder)
        yield made
        print(made.transcript())  # shown when the test fails
