"""Fixtures for every test of real processes."""

import os
import random
from collections.abc import Iterator
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest

from harness import Call, ImpairedNetwork, Loopback, Network
from harness.network import namespace_refusal

pytest_plugins = ["tests.core_budget", "tests.one_build"]


@pytest.fixture(autouse=True)
def own_home(tmp_path_factory: pytest.TempPathFactory, monkeypatch: pytest.MonkeyPatch) -> None:
    """What peers keep outside their state folders neither outlives a test nor reaches another."""
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path_factory.mktemp("home")))


@pytest.fixture(autouse=True)
def own_seed(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> None:
    """A test draws the same victims, payloads and losses in every run, unless FIRST_SEED is set."""
    random.seed(f"{os.environ.get('FIRST_SEED', 1)} {request.node.nodeid}")
    monkeypatch.setenv("IMPAIR_SEED", str(random.getrandbits(32)))


@pytest.fixture
def network() -> Iterator[ImpairedNetwork]:
    if refusal := namespace_refusal():
        pytest.skip(f"needs a user namespace: {refusal}")
    with ImpairedNetwork() as made:
        yield made


@pytest.fixture
def council(request: pytest.FixtureRequest) -> str | None:
    """What the test's `council` mark names. With none, its call has the program's default."""
    marker = request.node.get_closest_marker("council")
    return str(marker.args[0]) if marker else None


@pytest.fixture
def own_machine_memory(monkeypatch: pytest.MonkeyPatch) -> Iterator[None]:
    """A server files its notes in the machine's memory under its key. Tests that unpack one archive
    have the same key and call, and each would be told who had hosted in the others."""
    with TemporaryDirectory(dir="/dev/shm") as folder:
        monkeypatch.setenv("RUNTIME_DIRECTORY", folder)
        yield


@pytest.fixture
def call(request: pytest.FixtureRequest, tmp_path: Path, council: str | None,
         own_machine_memory: None) -> Iterator[Call]:
    """An empty call: on `network` if the test asks for that too, or else on plain loopback."""
    with Loopback() as loopback:
        impaired = "network" in request.fixturenames
        chosen: Network = request.getfixturevalue("network") if impaired else loopback
        with Call(tmp_path, chosen) as made:
            made.council = council
            yield made
            print(made.transcript())  # shown when the test fails
