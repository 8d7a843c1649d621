"""How soon sound and picture return. These need a calm machine, so `make soak-pages` runs them."""

from collections.abc import Callable

import pytest

from harness import Call, ImpairedNetwork
from tests.meet import test_outages as outages

pytestmark = pytest.mark.usefixtures("network")


@pytest.mark.parametrize("outage", [
    outages.test_cuts_of_3_to_40_s_heal,
    outages.test_the_page_finds_its_program_again,
    outages.test_no_line_is_lost_when_the_host_is_killed_during_typing,
])
def test_every_view_is_back_within_ten_seconds_of_frames(
    call: Call, network: ImpairedNetwork, outage: Callable[[Call, ImpairedNetwork, float], None]
) -> None:
    outage(call, network, 10 * outages.FPS)
