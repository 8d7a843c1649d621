"""The quick half of tests/upgrade/test_rolling_upgrade.py."""

from tests.upgrade.next_release import edited_sources


def test_the_next_releases_edits_follow_the_code() -> None:
    assert edited_sources()
