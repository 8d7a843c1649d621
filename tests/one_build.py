"""A pytest plugin that spares the optimised build the browser tests that the sanitized one runs.

Both builds serve the same page, and browsers take most of the time of the tests of real processes.
A few tests still run in both, so that the program that users get meets real browsers too.
"""

import pytest

WITH_BROWSERS = ("tests/pages/", "tests/meet/")
IN_BOTH_BUILDS = ("tests/pages/test_mixed.py", "tests/pages/test_three_servers.py",
                  "tests/meet/test_meeting.py", "tests/meet/test_program.py")


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--beside-sanitized", action="store_true",
                     help="leave most browser tests to a run of the sanitized build")


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    if config.getoption("beside_sanitized"):
        config.hook.pytest_deselected(items=list(filter(is_left_to_sanitized, items)))
        items[:] = [item for item in items if not is_left_to_sanitized(item)]


def is_left_to_sanitized(item: pytest.Item) -> bool:
    """A test that is skipped on some condition may be one that the sanitized build skips."""
    return (item.nodeid.startswith(WITH_BROWSERS) and not item.nodeid.startswith(IN_BOTH_BUILDS)
            and not item.get_closest_marker("skipif"))
